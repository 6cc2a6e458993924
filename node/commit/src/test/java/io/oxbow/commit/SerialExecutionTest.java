package io.oxbow.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.commit.state.SessionRecord;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.executor.WriteExecutor;
import io.oxbow.engine.record.Execution;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.row.SessionMarks;
import io.oxbow.engine.write.Write;
import io.oxbow.replication.Verdict;
import io.oxbow.replication.state.Effect;
import io.oxbow.testkit.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Sites contend for stock while members fail; the result must be one sequential run. */
final class SerialExecutionTest {
  private static final int SITE_COUNT = 3;
  private static final int SESSION_COUNT = 3;
  private static final int ROUND_COUNT = 30;

  private TestGroup group;
  private RandomGenerator random;
  private final List<ScriptedSite> sites = new ArrayList<>();
  private final Map<String, List<Write>> writesBySession = new TreeMap<>();
  private int reservationCount;

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("seeds", 12));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void verdictsAndStateEqualASequentialRun(long seed) {
    TestSettings settings =
        seed % 2 == 0 ? new TestSettings() : new TestSettings().withShortRaftLog();
    group = new TestGroup(seed, settings);
    random = group.simulation.getRandom();
    for (int index = 1; index <= SITE_COUNT; index++) {
      sites.add(group.addSite("site-" + index));
    }
    for (int round = 0; round < ROUND_COUNT; round++) {
      for (ScriptedSite site : sites) {
        addWrites(site, random.nextInt(4) == 0 ? 100 : random.nextInt(8));
      }
      group.simulation.runFor(random.nextInt(60));
      if (random.nextInt(6) == 0) {
        injectFault();
      }
    }
    drainSites();

    NavigableMap<RecordKey, Effect> expected = runSequentially();
    for (ScriptedSite site : sites) {
      for (String partition : List.of(site.name, "global")) {
        RecordKey prefix = RecordKey.of(partition, "");
        assertThat(site.listRecords(prefix))
            .filteredOn(record -> !SessionMarks.isMark(record.key()))
            .containsExactlyElementsOf(
                expected.values().stream().filter(each -> each.key().startsWith(prefix)).toList());
      }
      for (String partition : site.position.getPartitionsList()) {
        for (String member : TestGroup.MEMBERS) {
          assertThat(group.listRecords(member, partition))
              .isEqualTo(site.listRecords(RecordKey.of(partition, "")));
        }
      }
    }
    for (String member : TestGroup.MEMBERS) {
      assertThat(group.listRecords(member, SessionRecord.PARTITION))
          .isEqualTo(group.listRecords("hq-1", SessionRecord.PARTITION));
    }
  }

  private void addWrites(ScriptedSite site, int count) {
    for (int index = 0; index < count; index++) {
      String session = site.name + "/" + random.nextInt(SESSION_COUNT);
      List<Write> writes = writesBySession.computeIfAbsent(session, _ -> new ArrayList<>());
      String partition = random.nextBoolean() ? "global" : site.name;
      String sku = "sku-" + random.nextInt(1 + random.nextInt(40));
      long sequence = writes.size() + 1L;
      Write write =
          switch (random.nextInt(4)) {
            case 0 ->
                site.createWrite(
                    session,
                    sequence,
                    "receive_stock",
                    Map.of("partition", partition, "sku", sku, "quantity", 6L));
            case 1 ->
                site.createWrite(
                    session,
                    sequence,
                    "release_stock",
                    Map.of(
                        "partition",
                        partition,
                        "reservation_id",
                        "r" + random.nextInt(reservationCount + 1)));
            default ->
                site.createWrite(
                    session,
                    sequence,
                    "reserve_stock",
                    Map.of(
                        "partition",
                        partition,
                        "sku",
                        sku,
                        "reservation_id",
                        "r" + ++reservationCount,
                        "quantity",
                        4L,
                        "min_quantity",
                        1L));
          };
      writes.add(write);
      site.addEntry(write);
      if (random.nextInt(20) == 0) {
        site.addEntry(writes.get(random.nextInt(writes.size())));
      }
    }
  }

  private void injectFault() {
    String leader = group.getLeader();
    String name =
        leader != null && random.nextBoolean() ? leader : TestGroup.MEMBERS.get(random.nextInt(5));
    SimulatedNode node = group.simulation.getNode(name);
    switch (random.nextInt(4)) {
      case 0 -> node.setBackgroundDelayMillis(random.nextInt(5));
      case 1 -> sites.get(random.nextInt(SITE_COUNT)).resubscribe();
      default -> {
        group.waitUntil(
            () ->
                TestGroup.MEMBERS.stream()
                    .allMatch(each -> group.getMember(each).getStatus().ready()));
        node.crash();
        if (random.nextInt(4) == 0) {
          node.getDisk().wipe();
        }
        sites.forEach(site -> addWrites(site, 60));
        group.simulation.runFor(random.nextInt(4000));
        group.startMember(name);
      }
    }
  }

  /** A member that was rebuilt from a checkpoint has no log, and asks for a snapshot. */
  private void drainSites() {
    group.waitUntil(
        () -> {
          for (ScriptedSite site : sites) {
            if (site.snapshotTarget != null) {
              site.snapshotTarget = null;
              site.resubscribe();
            }
          }
          long csn = group.getMember("hq-1").getStatus().csn();
          return sites.stream().allMatch(site -> site.isDrained() && site.position.getCsn() == csn);
        });
    group.waitUntilReady();
  }

  private NavigableMap<RecordKey, Effect> runSequentially() {
    NavigableMap<Long, Map.Entry<Write, Verdict>> order = new TreeMap<>();
    writesBySession.forEach(
        (session, writes) -> {
          ScriptedSite site =
              sites.stream()
                  .filter(each -> session.startsWith(each.name))
                  .findFirst()
                  .orElseThrow();
          List<Verdict> verdicts = site.listVerdicts(session);
          assertThat(verdicts).hasSameSizeAs(writes);
          for (Verdict verdict : verdicts) {
            Write write = writes.get((int) verdict.sequence() - 1);
            assertThat(order.put(verdict.csn(), Map.entry(write, verdict))).isNull();
          }
        });
    Catalog catalog = group.getMember("hq-1").getCatalog();
    WriteExecutor executor = WriteExecutor.createForCommitGroup();
    NavigableMap<RecordKey, Effect> state = new TreeMap<>();
    order.forEach(
        (csn, pair) -> {
          Execution execution =
              executor.execute(
                  catalog,
                  pair.getKey(),
                  key -> state.containsKey(key) ? state.get(key).value() : null);
          assertThat(pair.getValue().outcome()).isEqualTo(execution.getOutcome());
          assertThat(pair.getValue().detail())
              .isEqualTo(
                  execution.getOutcome() == Outcome.CONFLICT
                      ? execution.getReason()
                      : execution.getResult());
          for (int index = 0; index < execution.getEffectCount(); index++) {
            Effect effect =
                new Effect(execution.getEffectKey(index), csn, execution.getEffectValue(index));
            state.compute(effect.key(), (_, _) -> effect.isDeletion() ? null : effect);
          }
        });
    assertThat(order.values().stream().map(pair -> pair.getValue().outcome()))
        .contains(Outcome.APPLIED, Outcome.MERGED, Outcome.CONFLICT);
    return state;
  }
}
