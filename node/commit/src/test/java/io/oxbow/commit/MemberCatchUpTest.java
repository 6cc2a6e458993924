package io.oxbow.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.api.LogFilter;
import io.oxbow.commit.feed.FeedLog;
import io.oxbow.commit.settings.LogSettings;
import io.oxbow.commit.settings.WriteLogSettings;
import io.oxbow.commit.state.CommitState;
import io.oxbow.commit.state.SessionRecord;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.service.HistoryPage;
import io.oxbow.service.HistoryRequest;
import io.oxbow.service.LogPage;
import io.oxbow.service.LogRequest;
import io.oxbow.service.RequestContext;
import io.oxbow.service.SessionToken;
import io.oxbow.service.WriteStatus;
import io.oxbow.testkit.SimulatedDisk;
import io.oxbow.testkit.SimulatedNode;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A member that returns from behind the Raft log. */
final class MemberCatchUpTest {
  private static final String MEMBER = "hq-5";
  private static final RecordKey STOCK_KEY = RecordKey.of("global", "stock/A");
  private static final String FETCHED = "consensus_checkpoints_fetched";
  private static final String INCREMENTAL = "consensus_incremental_checkpoints";
  private static final String IMPORTED = "commit_imported_generations";

  private final TestSettings settings = new TestSettings().withShortRaftLog();
  private TestGroup group;
  private ScriptedSite site;
  private SimulatedNode node;
  private long nextSequence;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void memberInstallsOnlyTheChangesAndKeepsItsLogsWhole(long seed) {
    startGroup(seed);
    node.crash();
    group.putSite("site-2", List.of("site-2"));
    group.runAdminWrite(
        "put_records", Map.of("partition", "global", "records", createDeletion("record/0")));
    addReceipts(1_000);
    group.startMember(MEMBER);
    group.waitUntilReady();

    assertThat(getCount(INCREMENTAL)).isPositive().isEqualTo(getCount(FETCHED));
    assertThat(group.getMember(MEMBER).getCatalog().getSite("site-2")).isNotNull();
    assertThat(group.getMember(MEMBER).getStatus().details()).containsEntry("log_start_csn", 0L);
    assertEqualsOtherMembers();
    assertThat(listLoggedCsns(MEMBER)).hasSize(1_040).isEqualTo(listLoggedCsns("hq-1"));
    assertThat(listHistoryCsns(MEMBER)).hasSizeGreaterThan(800).isEqualTo(listHistoryCsns("hq-1"));
  }

  @Test
  void retryOfAMissedWriteIsADuplicate() {
    startGroup(4);
    node.crash();
    List<WriteRequest> requests =
        List.of(
            WriteRequest.createCall(
                "retried",
                1,
                "receive_stock",
                Map.of("partition", "global", "sku", "retried", "quantity", 1)));
    WriteStatus first =
        (WriteStatus) group.submit("hq-1", TestGroup.ADMIN, requests).value().getFirst();
    addReceipts(1_000);
    group.startMember(MEMBER);
    group.waitUntilReady();

    WriteStatus second =
        (WriteStatus) group.submit(MEMBER, TestGroup.ADMIN, requests).value().getFirst();

    assertThat(getCount(INCREMENTAL)).isPositive();
    assertThat(second.csn()).isEqualTo(first.csn());
    assertEqualsOtherMembers();
  }

  @Test
  void sameChangesCostTheSameInTenTimesTheData() {
    long smallBytes = measureSentBytes(100);
    long largeBytes = measureSentBytes(1_000);

    assertThat(largeBytes).isBetween(1L, smallBytes * 3 / 2);
  }

  @Test
  void powerLossAtAnyStepOfAnIncrementalCheckpointIsRecovered() {
    startGroup(5);
    node.crash();
    addReceipts(1_000);
    SimulatedDisk oldDisk = node.getDisk().copy();
    int partialImportCount = 0;
    int operationCount = 0;
    for (boolean crashed = true; crashed; ) {
      node.getDisk().restoreFrom(oldDisk);
      long importedCount = getCount(IMPORTED);
      group.startMember(MEMBER);
      node.getDisk().crashAfterOperations(++operationCount);
      group.waitUntil(() -> !node.isRunning() || group.getMember(MEMBER).getStatus().ready());
      crashed = !node.isRunning();
      node.getDisk().clearFaults();
      if (crashed) {
        long countAtCrash = getCount(IMPORTED);
        group.startMember(MEMBER);
        group.waitUntilReady();
        partialImportCount +=
            importedCount < countAtCrash && countAtCrash < getCount(IMPORTED) ? 1 : 0;
      }
      assertEqualsOtherMembers();
      assertThat(listLoggedCsns(MEMBER)).hasSize(1_040);
      node.crash();
    }

    assertThat(partialImportCount).isGreaterThan(10);
    assertThat(getCount(INCREMENTAL)).isEqualTo(getCount(FETCHED));
  }

  @Test
  void memberThatLosesItsStoreDuringAnInstallationTakesAFullCopy() {
    startGroup(6);
    node.crash();
    addReceipts(1_000);
    group.startMember(MEMBER);
    group.simulation.runUntil(() -> getCount(IMPORTED) > 0, TestGroup.TIMEOUT_MILLIS);
    node.crash();
    node.getDisk().delete(CommitState.STORE_NAME);
    group.startMember(MEMBER);
    group.waitUntilReady();

    assertThat(getCount(FETCHED)).isEqualTo(getCount(INCREMENTAL) + 1);
    assertEqualsOtherMembers();
  }

  @Test
  void onlyMemberWithTheChangesServesThem() {
    startGroup(7);
    node.crash();
    addReceipts(1_000);
    group.simulation.runFor(3_000);
    List<String> others = List.of("hq-1", "hq-2", "hq-3");
    // A restarted member needs the reports of three others.
    for (String name : others) {
      group.simulation.getNode(name).kill();
      group.simulation.getNode(name).getDisk().delete(FeedLog.DIRECTORY);
      group.startMember(name);
      group.waitUntilReady();
    }
    group.startMember(MEMBER);
    group.waitUntilReady();

    assertThat(getCount(INCREMENTAL)).isPositive().isEqualTo(getCount(FETCHED));
    assertEqualsOtherMembers();
  }

  @Test
  void fullCopyReplacesTheStateOnADiskWithoutRoomForBoth() {
    settings.writeLog = new WriteLogSettings(Long.MAX_VALUE, 1_000, 0);
    startGroup(8);
    putRecords(1_000);
    addReceipts(200);
    group.simulation.runFor(3_000);
    node.crash();
    addReceipts(1_000);
    group.simulation.runFor(5_000);
    SimulatedDisk disk = node.getDisk();
    disk.setCapacityBytes(disk.getUsedBytes("") + disk.getUsedBytes(CommitState.STORE_NAME) / 2);
    group.startMember(MEMBER);
    group.waitUntilReady();

    assertThat(getCount("consensus_discarded_states")).isOne();
    assertThat(getCount(INCREMENTAL)).isZero();
    addReceipts(40);
    assertEqualsOtherMembers();
  }

  /** The changes take about 2.5 MB, and their installation as much again. */
  @ParameterizedTest
  @ValueSource(ints = {3_000_000, 4_000_000, 5_000_000})
  void memberWithoutRoomToInstallTheChangesTakesAFullCopy(int freeBytes) {
    missLargeRecords();
    node.getDisk().setCapacityBytes(node.getDisk().getUsedBytes("") + freeBytes);

    group.startMember(MEMBER);

    assertEqualsOtherMembers();
    assertThat(getCount(INCREMENTAL)).isZero();
  }

  @Test
  void memberThatRestartsWithoutRoomToFinishAnInstallationTakesAFullCopy() {
    missLargeRecords();
    group.startMember(MEMBER);
    group.simulation.runUntil(() -> getCount(IMPORTED) > 0, TestGroup.TIMEOUT_MILLIS);
    node.crash();
    node.getDisk().setCapacityBytes(node.getDisk().getUsedBytes("") + 1_000_000);

    group.startMember(MEMBER);

    assertEqualsOtherMembers();
    assertThat(getCount(FETCHED)).isEqualTo(getCount(INCREMENTAL) + 1);
  }

  private void missLargeRecords() {
    settings.writeLog = new WriteLogSettings(Long.MAX_VALUE, Long.MAX_VALUE, 0);
    startGroup(10);
    node.crash();
    putRecords(1_000);
    addReceipts(1_000);
    group.simulation.runFor(5_000);
  }

  private void startGroup(long seed) {
    group = new TestGroup(seed, settings);
    site = group.addSite("site-1");
    node = group.simulation.getNode(MEMBER);
    nextSequence = 1;
    putRecords(10);
    addReceipts(40);
    group.simulation.runFor(3_000);
  }

  private long measureSentBytes(int recordCount) {
    settings.log = new LogSettings(512 << 10, Long.MAX_VALUE, 0);
    settings.writeLog = new WriteLogSettings(512 << 10, Long.MAX_VALUE, 0);
    startGroup(9);
    putRecords(recordCount);
    addReceipts(200);
    group.simulation.runFor(3_000);
    node.crash();
    long sentBytes = group.simulation.getCounterTotal("consensus_checkpoint_sent_bytes");
    long fetchedCount = getCount(FETCHED) - getCount(INCREMENTAL);
    putRecords(200);
    addReceipts(1_000);
    group.startMember(MEMBER);
    group.waitUntilReady();
    assertThat(getCount(FETCHED) - getCount(INCREMENTAL)).isEqualTo(fetchedCount);
    return group.simulation.getCounterTotal("consensus_checkpoint_sent_bytes") - sentBytes;
  }

  /** Writes records of 1 KB that do not compress. */
  private void putRecords(int count) {
    SplittableRandom random = new SplittableRandom(count);
    for (int start = 0; start < count; start += 10) {
      Map<String, Object> records = new TreeMap<>();
      for (int index = start; index < start + 10; index++) {
        byte[] text = new byte[1_000];
        random.nextBytes(text);
        records.put("record/" + index, Map.of("text", Base64.getEncoder().encodeToString(text)));
      }
      group.runAdminWrite("put_records", Map.of("partition", "global", "records", records));
    }
  }

  private static Map<String, Object> createDeletion(String key) {
    Map<String, Object> records = new HashMap<>();
    records.put(key, null);
    return records;
  }

  private void addReceipts(int count) {
    WriteLogTest.addReceipts(group, site, nextSequence, count);
    nextSequence += count;
  }

  private void assertEqualsOtherMembers() {
    group.waitUntilReady();
    for (String partition :
        List.of("_system", SessionRecord.PARTITION, "_set.hq", "_set.site-1", "global")) {
      assertThat(group.listRecords(MEMBER, partition))
          .isNotEmpty()
          .isEqualTo(group.listRecords("hq-1", partition));
    }
  }

  private List<Long> listLoggedCsns(String member) {
    RequestContext context = new RequestContext(TestGroup.ADMIN, SessionToken.EMPTY);
    List<Long> csns = new ArrayList<>();
    for (int count = -1; count < csns.size(); ) {
      count = csns.size();
      LogRequest request =
          new LogRequest(
              csns.isEmpty() ? 0 : csns.getLast(), 1_000, 0, new LogFilter(null, "site-1", null));
      group
          .<LogPage>call(
              responder ->
                  group.getMember(member).readLog(context, request, page -> page, responder))
          .value()
          .writes()
          .forEach(logged -> csns.add(logged.verdict().csn()));
    }
    return csns;
  }

  private List<Long> listHistoryCsns(String member) {
    RequestContext context = new RequestContext(TestGroup.ADMIN, SessionToken.EMPTY);
    HistoryRequest request = new HistoryRequest(STOCK_KEY, Long.MAX_VALUE, 1_000);
    return group
        .<HistoryPage>call(
            responder ->
                group.getMember(member).readHistory(context, request, page -> page, responder))
        .value()
        .writes()
        .stream()
        .map(logged -> logged.verdict().csn())
        .toList();
  }

  private long getCount(String counter) {
    return node.getMetrics().getCount(counter);
  }
}
