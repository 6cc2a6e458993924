package io.oxbow.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.commit.state.SessionRecord;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.value.ValueNode;
import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.VersionVector;
import io.oxbow.engine.write.Write;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.replication.BlockBuilder;
import io.oxbow.replication.Entry;
import io.oxbow.replication.Verdict;
import io.oxbow.runtime.ByteWriter;
import io.oxbow.service.Refusal;
import io.oxbow.service.WriteResult;
import io.oxbow.service.WriteStatus;
import io.oxbow.testkit.ExpectedFailure;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Sections that exceed one command's step budget, which the leader proposes in parts. */
final class CostlyBacklogTest {
  /** A call counts itself, and takes over a third of the budget if {@code is_costly}. */
  private static final String COUNT_CALL =
      """
      {"name": "count_call", "parameters": {"is_costly": "bool"},
       "let": {"days": "is_costly ? utc_days('2027-01-01T00:00:00Z', '2028-01-01T00:00:00Z') : []"},
       "check": "days.all(a, days.all(b, b != ''))",
       "update": [{"put": {"partition": "'global'", "key": "'calls'",
         "value": {"count": "get_field(read('global', 'calls'), 'count', 0) + 1"}}}]}
      """;

  /** A call takes few evaluator steps for each record that it changes. */
  private static final String COPY_RECORD =
      """
      {"name": "copy_record", "parameters": {"key": "string"},
       "update": [{"put": {"partition": "'global'", "key": "key",
         "value": "read('global', 'large')"}}]}
      """;

  private TestGroup group;
  private long initialProposedCount;

  @Test
  void writesOfACostlyEntryAreNeitherProposedNorRunRepeatedly() {
    ScriptedSite site = startGroup(1);
    int writeCount = 60;
    long startCsn = getCsn();

    site.addEntry(createCalls(site, 1, writeCount, /* costlyPeriod= */ 1));
    site.waitUntilDrained();

    assertThat(readCallCount()).isEqualTo(writeCount);
    assertThat(getCsn() - startCsn).isEqualTo(writeCount);
    // The first proposal shows the cost.
    assertThat(countProposedWrites()).isLessThan(2L * writeCount);
    ExpectedFailure.expectFailure(
        "costly-block-is-logged-repeatedly",
        () -> assertThat(countProposedWrites()).isEqualTo(writeCount));
  }

  @Test
  void blocksAfterTheFirstInterruptionAreProposedOnce() {
    ScriptedSite site = startGroup(2);
    site.addEntry(createCalls(site, 1, 10, /* costlyPeriod= */ 1));
    site.waitUntilDrained();
    long startCount = countProposedWrites();

    for (int sequence = 11; sequence <= 90; sequence += 20) {
      site.addEntry(createCalls(site, sequence, 20, /* costlyPeriod= */ 1));
    }
    long startMillis = group.simulation.getNowMillis();
    site.waitUntilDrained();

    assertThat(countProposedWrites() - startCount).isEqualTo(80);
    assertThat(readCallCount()).isEqualTo(90);
    assertThat(group.simulation.getNowMillis() - startMillis)
        .as("the preparer must not wait for a block that was split")
        .isLessThan(3_000);
  }

  @Test
  void costlyBatchAtHeadquartersIsProposedAtMostThreeTimes() {
    startGroup(3);
    List<WriteRequest> batch =
        LongStream.rangeClosed(1, 60).mapToObj(sequence -> createCall(sequence, true)).toList();

    List<WriteResult> results = group.submit("hq-2", TestGroup.ADMIN, batch).value();

    assertThat(results).hasSize(60).hasOnlyElementsOfType(WriteStatus.class);
    assertThat(results.stream().map(result -> ((WriteStatus) result).csn()).toList()).isSorted();
    assertThat(countProposedWrites()).isLessThanOrEqualTo(3 * 60);
    group.waitUntilReady();
    assertThat(readCallCount()).isEqualTo(60);
    ExpectedFailure.expectFailure(
        "costly-block-is-logged-repeatedly",
        () -> assertThat(countProposedWrites()).isLessThan(2 * 60));
  }

  @Test
  void costlyBatchWithARefusalIsProposedAtMostThreeTimes() {
    startGroup(6);
    List<WriteRequest> batch = new ArrayList<>();
    batch.add(WriteRequest.createCall("gap", 2, "count_call", Map.of("is_costly", false)));
    LongStream.rangeClosed(1, 60).forEach(sequence -> batch.add(createCall(sequence, true)));

    List<WriteResult> results = group.submit("hq-2", TestGroup.ADMIN, batch).value();

    assertThat(results.getFirst()).isInstanceOf(Refusal.class);
    assertThat(results.subList(1, 61)).hasOnlyElementsOfType(WriteStatus.class);
    group.waitUntilReady();
    assertThat(readCallCount()).isEqualTo(60);
    ExpectedFailure.expectFailure(
        "costly-block-is-logged-repeatedly",
        () -> assertThat(countProposedWrites()).isLessThanOrEqualTo(3L * batch.size()));
  }

  /** Execution takes no simulated time, so this counts only the costly lane's round trips. */
  @Test
  void duplicatesDrainAboutAsFastAsNewWrites() {
    ScriptedSite site = startGroup(7);
    ScriptedSite otherSite = group.addSite("site-2");

    long newMillis = measureDrainMillis(site);
    long duplicateMillis = measureDrainMillis(otherSite);

    assertThat(readCallCount()).isEqualTo(4_000);
    ExpectedFailure.expectFailure(
        "duplicates-are-not-charged", () -> assertThat(duplicateMillis).isLessThan(2 * newMillis));
  }

  @Test
  void changedBytesCountInTheStepBudget() {
    ScriptedSite site = startGroup(4);
    register(COPY_RECORD);
    group.runAdminWrite(
        "put_records",
        Map.of(
            "partition",
            "global",
            "records",
            Map.of("large", Map.of("text", "x".repeat(100_000)))));

    site.addEntry(
        IntStream.rangeClosed(1, 30)
            .mapToObj(
                sequence ->
                    site.createWrite(
                        "s", sequence, "copy_record", Map.of("key", "copy-" + sequence)))
            .toArray(Write[]::new));
    site.waitUntilDrained();

    assertThat(group.simulation.getCounterTotal("commit_interrupted_sections")).isPositive();
    assertThat(site.listVerdicts("s")).hasSize(30);
  }

  @Test
  void siteThatSendsAPartialEntryIsDisconnected() {
    ScriptedSite site = startGroup(5);
    BlockBuilder builder = new BlockBuilder(VersionVector.EMPTY);
    builder.addEntry(Entry.fromWrites(site.originId, 1, List.of(createCalls(site, 1, 1, 2))));

    site.sendBlock(builder.build(false).toBuilder().setHasPartialEntry(true).build());
    group.waitUntil(() -> site.closedUploadCount > 0);

    assertThat(site.listVerdicts("s")).isEmpty();
  }

  /** A second site sends copies of the same writes, and leaders fail between the parts. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void splitBlocksRunEachWriteOnceAndInOrder(long seed) {
    ScriptedSite site = startGroup(seed);
    ScriptedSite otherSite = group.addSite("site-2");
    RandomGenerator random = group.simulation.getRandom();
    int writeCount = 0;
    for (int round = 0; round < 25; round++) {
      int count = random.nextInt(1 << random.nextInt(1, 6));
      int costlyPeriod = random.nextInt(1, 12);
      for (ScriptedSite sender : List.of(site, otherSite)) {
        addEntry(sender, createCalls(sender, writeCount + 1, count, costlyPeriod), random);
      }
      writeCount += count;
      group.simulation.runFor(random.nextInt(30));
      if (random.nextInt(8) == 0) {
        group.waitUntil(() -> group.getLeader() != null);
        String leader = group.getLeader();
        group.simulation.getNode(leader).crash();
        group.startMember(leader);
        group.waitUntil(() -> group.getMember(leader).getStatus().ready());
      }
    }
    site.waitUntilDrained();
    otherSite.waitUntilDrained();
    group.waitUntilReady();

    assertThat(readCallCount()).isEqualTo(writeCount);
    List<Long> csns = site.listVerdicts("s").stream().map(Verdict::csn).toList();
    assertThat(csns).hasSize(writeCount).isSorted();
    assertThat(otherSite.listVerdicts("s").stream().map(Verdict::csn).toList()).isEqualTo(csns);
    assertThat(group.simulation.getCounterTotal("commit_split_sections")).isPositive();
    for (String partition : List.of("_set.site-1", "_set.site-2", SessionRecord.PARTITION)) {
      for (String member : TestGroup.MEMBERS) {
        assertThat(group.listRecords(member, partition))
            .isNotEmpty()
            .isEqualTo(group.listRecords("hq-1", partition));
      }
    }
  }

  private ScriptedSite startGroup(long seed) {
    group = new TestGroup(seed, new TestSettings());
    register(COUNT_CALL);
    ScriptedSite site = group.addSite("site-1");
    group.waitUntilReady();
    initialProposedCount = group.simulation.getCounterTotal("commit_proposed_writes");
    return site;
  }

  private long measureDrainMillis(ScriptedSite site) {
    group.waitUntil(() -> site.getUploadMember() != null);
    long startMillis = group.simulation.getNowMillis();
    for (int sequence = 1; sequence <= 4_000; sequence += 200) {
      site.addEntry(createCalls(site, sequence, 200, /* costlyPeriod= */ Integer.MAX_VALUE));
    }
    site.waitUntilDrained();
    long drainMillis = group.simulation.getNowMillis() - startMillis;
    group.waitUntilReady();
    return drainMillis;
  }

  private long countProposedWrites() {
    return group.simulation.getCounterTotal("commit_proposed_writes") - initialProposedCount;
  }

  private void register(String definition) {
    group.runAdminWrite(
        "register_procedure", Map.of("definition", Values.toJavaMap(Values.fromJson(definition))));
  }

  /** Adds malformed writes at random, and always to an entry without other writes. */
  private static void addEntry(ScriptedSite site, Write[] writes, RandomGenerator random) {
    List<byte[]> encoded = new ArrayList<>();
    for (Write write : writes) {
      encoded.add(write.getEncoded());
    }
    if (encoded.isEmpty() || random.nextInt(4) == 0) {
      encoded.add(random.nextInt(encoded.size() + 1), new byte[] {9, 9});
    }
    ByteWriter body = new ByteWriter(64);
    encoded.forEach(body::writeBytes);
    long timestamp = site.entries.size() + 1L;
    site.addEntry(
        new Entry(site.originId, timestamp, encoded.size(), body.getBuffer(), 0, body.getLength()));
  }

  private static Write[] createCalls(
      ScriptedSite site, int firstSequence, int count, int costlyPeriod) {
    return IntStream.range(firstSequence, firstSequence + count)
        .mapToObj(sequence -> site.createWrite(createCall(sequence, sequence % costlyPeriod == 0)))
        .toArray(Write[]::new);
  }

  private static WriteRequest createCall(long sequence, boolean isCostly) {
    return WriteRequest.createCall("s", sequence, "count_call", Map.of("is_costly", isCostly));
  }

  private long getCsn() {
    return group.getMember(group.getLeader()).getStatus().csn();
  }

  private long readCallCount() {
    RecordKey key = RecordKey.of("global", "calls");
    byte[] value =
        group.listRecords(group.getLeader(), "global").stream()
            .filter(record -> record.key().equals(key))
            .findFirst()
            .orElseThrow()
            .getLiveValue();
    return ValueNode.decode("calls", value).getField("count").getLong(0, Long.MAX_VALUE);
  }
}
