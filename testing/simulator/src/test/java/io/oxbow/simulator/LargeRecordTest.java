package io.oxbow.simulator;

import static io.oxbow.simulator.RecoveryCluster.NODE_A;
import static io.oxbow.simulator.RecoveryCluster.SITE;
import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.service.ChangePage;
import io.oxbow.service.ReadView;
import io.oxbow.service.RecordPage;
import io.oxbow.service.RecordResult;
import io.oxbow.service.ScanRequest;
import java.util.Collections;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What clients see of records that are stored as a head and a body. */
class LargeRecordTest {
  private static final String PARTITION = "global";
  private static final int TEXT_ENTROPY_BYTES = 5000;

  private final RecoveryCluster fleet = new RecoveryCluster(1, SITE);
  private final Random random = new Random(1);
  private final Map<String, Map<String, Object>> expected = new HashMap<>();
  private long sequence;

  @Test
  void healOfMovesSendsNoText() {
    int palletCount = 100;
    for (int index = 0; index < palletCount; index++) {
      fleet.commitWrite("hq-1", createPut("pallet/p" + index, createPallet()));
    }
    fleet.startSite(SITE);
    fleet.cutSite(SITE);
    for (int index = 0; index < palletCount; index++) {
      fleet.submitWrite(NODE_A, createMove("p" + index), 0);
    }
    assertRecords(NODE_A, ReadView.TENTATIVE);
    long startBytes = countDownloadedBytes();

    fleet.simulation.getNetwork().healAll();
    fleet.waitUntil(() -> fleet.getStatus(NODE_A).tentativeCount() == 0);

    assertThat((countDownloadedBytes() - startBytes) / palletCount)
        .isLessThan(TEXT_ENTROPY_BYTES / 20);
    assertRecords(NODE_A, ReadView.COMMITTED);
    assertRecords("hq-2", ReadView.LATEST);
  }

  @Test
  void recordWithTheLongestKeyIsWholeInEveryView() {
    fleet.startSite(SITE);
    fleet.cutSite(SITE);
    fleet.submitWrite(NODE_A, createPut("k".repeat(RecordKey.MAX_KEY_BYTES), createPallet()), 0);
    assertRecords(NODE_A, ReadView.TENTATIVE);

    fleet.simulation.getNetwork().healAll();
    fleet.waitUntil(() -> fleet.getStatus(NODE_A).tentativeCount() == 0);
    assertRecords(NODE_A, ReadView.COMMITTED);
  }

  /** With the longer pause each body reaches the store, and with the shorter one most do not. */
  @ParameterizedTest
  @CsvSource({"hq-2, 0", "hq-2, 6000", "site-001-b, 0", "site-001-b, 1000"})
  void laggingChangeFeedShowsEachMoveWithTheTextOfItsMoment(String node, long pauseMillis) {
    fleet.startSite(SITE);
    TreeMap<Long, Map<String, Map<String, Object>>> statesByCsn = new TreeMap<>();
    statesByCsn.put(fleet.getStatus(node).csn(), Map.of());
    for (String step : List.of("put", "move", "put", "move", "delete", "put", "move")) {
      WriteRequest request =
          step.equals("move")
              ? createMove("p")
              : createPut("pallet/p", step.equals("put") ? createPallet() : null);
      statesByCsn.put(fleet.commitWrite("hq-1", request).csn(), Map.copyOf(expected));
      fleet.simulation.runFor(pauseMillis);
    }
    fleet.simulation.runFor(500);

    Map<String, Map<String, Object>> copy = new HashMap<>();
    int pageCount = 0;
    for (long csn = statesByCsn.firstKey(); csn < statesByCsn.lastKey(); pageCount++) {
      long afterCsn = csn;
      ChangePage page =
          fleet.sendRequest(
              node,
              (service, responder) ->
                  service.listChanges(NodePair.CONTEXT, PARTITION, afterCsn, 1, 1000, responder));
      applyRecords(page.changes(), copy);
      csn = page.toCsn();
      assertThat(copy).isEqualTo(statesByCsn.floorEntry(csn).getValue());
    }
    assertThat(pageCount).isGreaterThanOrEqualTo(pauseMillis == 0 ? 1 : 7);
  }

  private void assertRecords(String node, ReadView view) {
    ScanRequest scan = new ScanRequest(PARTITION, "", null, 1000, view);
    RecordPage page =
        fleet.sendRequest(
            node, (service, responder) -> service.scanRecords(NodePair.CONTEXT, scan, responder));
    Map<String, Map<String, Object>> scanned = new HashMap<>();
    applyRecords(page.records(), scanned);
    assertThat(scanned).isEqualTo(expected);

    RecordResult first = page.records().getFirst();
    RecordResult read =
        fleet.sendRequest(
            node,
            (service, responder) ->
                service.getRecord(NodePair.CONTEXT, first.key(), view, responder));
    assertThat(read.value()).isEqualTo(first.value());
  }

  private static void applyRecords(
      List<RecordResult> records, Map<String, Map<String, Object>> copy) {
    for (RecordResult record : records) {
      byte[] value = record.value();
      copy.compute(record.key().getKey(), (_, _) -> value == null ? null : Values.toJavaMap(value));
    }
  }

  private long countDownloadedBytes() {
    long byteCount = 0;
    for (String member : SimulatedCluster.COMMIT_NODES) {
      for (String node : SimulatedCluster.getNodeNames(SITE)) {
        byteCount += fleet.simulation.getNetwork().getSentBytes(member, node);
      }
    }
    return byteCount;
  }

  private Map<String, Object> createPallet() {
    byte[] entropy = new byte[TEXT_ENTROPY_BYTES];
    random.nextBytes(entropy);
    return Map.of("location", "dock", "notes", HexFormat.of().formatHex(entropy));
  }

  private WriteRequest createPut(String key, Map<String, Object> record) {
    expected.compute(key, (_, _) -> record);
    return WriteRequest.createCall(
        "import",
        ++sequence,
        "put_records",
        Map.of("partition", PARTITION, "records", Collections.singletonMap(key, record)));
  }

  private WriteRequest createMove(String id) {
    expected.compute(
        "pallet/" + id, (_, pallet) -> Map.of("location", "bay", "notes", pallet.get("notes")));
    return WriteRequest.createCall(
        "move-" + random.nextLong(),
        1,
        "move_pallet",
        Map.of("partition", PARTITION, "pallet_id", id, "from", "dock", "to", "bay"));
  }
}
