package io.oxbow.simulator;

import static io.oxbow.simulator.RecoveryCluster.NODE_A;
import static io.oxbow.simulator.RecoveryCluster.SITE;
import static io.oxbow.simulator.RecoveryCluster.createReceipt;
import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.service.ReadView;
import io.oxbow.service.WriteResult;
import io.oxbow.service.WriteStatus;
import io.oxbow.service.WriteSubmission;
import io.oxbow.site.node.SiteNode;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Execution takes no simulated time, so the tests count the costly writes that others wait for. */
class CostlyBatchTest {
  private static final int WRITE_COUNT = 10;

  /** Takes 1,200,000 steps, and then adds 1 to the stock of {@link RecoveryCluster#readStock}. */
  private static final String REGISTRATION =
      """
      {"definition": {"name": "costly",
        "let": {"days": "utc_days('2027-01-01T00:00:00Z', '2028-10-01T00:00:00Z')"},
        "check": "days.all(a, days.all(b, b != ''))",
        "update": [{"put": {"partition": "'global'", "key": "'stock/bolt'",
          "value": {"available": "get_field(read('global', 'stock/bolt'), 'available', 0) + 1"}}}]}}
      """;

  private final RecoveryCluster fleet = new RecoveryCluster(1, SITE);
  private long maxExecutionsPerTask;

  @BeforeEach
  void startFleet() {
    fleet.waitUntil(() -> fleet.cluster.isReady("hq-1"));
    fleet.commitWrite(
        "hq-1",
        WriteRequest.createCall("setup", 1, "register_procedure", Values.fromJson(REGISTRATION)));
    fleet.startSite(SITE);
  }

  @Test
  void cheapWriteOvertakesCostlyBatchesAndRequests() {
    submitBatch(NODE_A, "batch", WRITE_COUNT / 2);
    for (int index = 0; index < WRITE_COUNT / 2; index++) {
      submitBatch(NODE_A, "single-" + index, 1);
    }
    long startCsn = fleet.getStatus("hq-1").csn();
    assertThat(fleet.commitWrite(NODE_A, createReceipt("cheap", 1, 1)).csn())
        .isLessThanOrEqualTo(startCsn + 3);
  }

  @Test
  void taskOfASiteNodeAcceptsReceivesOrReplaysOneCostlyWrite() {
    fleet.cutSite(SITE);
    fleet.simulation.getNetwork().isolate(List.of(RecoveryCluster.NODE_B));
    fleet.submitWrite(RecoveryCluster.NODE_B, createReceipt("earlier", 1, 100), 0);
    fleet.submitWrite(NODE_A, WriteRequest.createCall("later", 1, "noop", Map.of()), 0);
    fleet.simulation.runFor(1000);
    List<WriteResult> results = submitBatch(NODE_A, "batch", WRITE_COUNT);
    countExecutionsUntil(() -> !results.isEmpty());
    // The third node has no clients, so it runs the batch only at its next tick.
    countExecutionsUntil(() -> countSiteExecutions() >= 2 * (WRITE_COUNT + 1) + 1);
    fleet.simulation.getNetwork().healAll();
    fleet.cutSite(SITE);
    // Each node runs every write, and two of them replay the batch after the receipt.
    countExecutionsUntil(() -> countSiteExecutions() >= 3 * (WRITE_COUNT + 2) + 2 * WRITE_COUNT);

    assertThat(maxExecutionsPerTask).as("with the two cheap writes").isLessThanOrEqualTo(3);
  }

  @Test
  void cheapWriteCommitsBetweenTheWritesOfACostlyBlock() {
    fleet.cutSite(SITE);
    List<WriteResult> results = submitBatch(NODE_A, "batch", WRITE_COUNT);
    fleet.waitUntil(() -> !results.isEmpty());
    fleet.simulation.getNetwork().healAll();
    assertThatReceiptOvertakesBatch();

    fleet.waitUntil(() -> fleet.getStatus(NODE_A).tentativeCount() == 0);
    assertThat(fleet.readStock(NODE_A, ReadView.COMMITTED)).isEqualTo(WRITE_COUNT + 100);
    assertThat(fleet.simulation.getCounterTotal("site_uploaded_writes")).isEqualTo(WRITE_COUNT);
  }

  @Test
  void costlyBatchAtHeadquartersIsOvertakenAndAnsweredInFull() {
    List<WriteResult> results = submitBatch("hq-1", "batch", WRITE_COUNT);
    assertThatReceiptOvertakesBatch();

    fleet.waitUntil(() -> !results.isEmpty());
    assertThat(results).hasSize(WRITE_COUNT).hasOnlyElementsOfType(WriteStatus.class);
    assertThat(fleet.readStock("hq-1", ReadView.COMMITTED)).isEqualTo(WRITE_COUNT + 100);
  }

  @Test
  void blockOfCostlyWritesIsLoggedOnce() {
    int noteBytes = 3000;
    Map<String, Object> definition =
        new HashMap<>(
            Values.toJavaMap(
                Values.fromJava(
                    Values.toJavaMap(Values.fromJson(REGISTRATION)).get("definition"))));
    definition.putAll(Map.of("name", "costly_note", "parameters", Map.of("note", "string")));
    fleet.commitWrite(
        "hq-1",
        WriteRequest.createCall(
            "setup", 2, "register_procedure", Map.of("definition", definition)));
    fleet.simulation.runFor(5000);
    fleet.cutSite(SITE);
    fleet.simulation.runFor(10_000);
    for (int sequence = 1; sequence <= WRITE_COUNT; sequence++) {
      byte[] note = new byte[noteBytes];
      fleet.simulation.getRandom().nextBytes(note);
      Map<String, ?> arguments = Map.of("note", Base64.getEncoder().encodeToString(note));
      fleet.submitWrite(
          NODE_A, WriteRequest.createCall("s", sequence, "costly_note", arguments), 0);
    }
    long initialBytes = readWriteLogBytes();

    fleet.simulation.getNetwork().healAll();
    fleet.waitUntil(() -> fleet.getStatus(NODE_A).tentativeCount() == 0);
    fleet.simulation.runFor(5000);

    assertThat(fleet.readStock(NODE_A, ReadView.COMMITTED)).isEqualTo(WRITE_COUNT);
    double copyCount = (double) (readWriteLogBytes() - initialBytes) / (WRITE_COUNT * noteBytes);
    assertThat(copyCount).isLessThan(2);
  }

  private long readWriteLogBytes() {
    return (long) fleet.simulation.getNode("hq-1").getMetrics().readGauge("commit_write_log_bytes");
  }

  private void assertThatReceiptOvertakesBatch() {
    String leader =
        SimulatedCluster.COMMIT_NODES.stream()
            .filter(name -> fleet.getStatus(name).leader())
            .findFirst()
            .orElseThrow();
    long startCsn = fleet.getStatus(leader).csn();
    fleet.simulation.runUntil(
        () -> fleet.getStatus(leader).csn() > startCsn, RecoveryCluster.TIMEOUT_MILLIS);
    assertThat(fleet.commitWrite(leader, createReceipt("cheap", 1, 100)).csn())
        .isLessThanOrEqualTo(startCsn + 3);
  }

  /** Returns a list that receives the results. */
  private List<WriteResult> submitBatch(String node, String session, int writeCount) {
    List<WriteSubmission> submissions =
        LongStream.rangeClosed(1, writeCount)
            .mapToObj(sequence -> WriteRequest.createCall(session, sequence, "costly", Map.of()))
            .map(WriteSubmission::new)
            .toList();
    List<WriteResult> results = new ArrayList<>();
    fleet.cluster.<List<WriteResult>>sendRequest(
        node,
        RecoveryCluster.TIMEOUT_MILLIS,
        (service, responder) -> service.submitWrites(NodePair.CONTEXT, submissions, 0, responder),
        answer -> results.addAll(answer.value()));
    return results;
  }

  private void countExecutionsUntil(BooleanSupplier condition) {
    while (!condition.getAsBoolean()) {
      long startCount = countSiteExecutions();
      fleet.simulation.runUntil(
          () -> condition.getAsBoolean() || countSiteExecutions() > startCount,
          RecoveryCluster.TIMEOUT_MILLIS);
      maxExecutionsPerTask = Math.max(maxExecutionsPerTask, countSiteExecutions() - startCount);
    }
  }

  private long countSiteExecutions() {
    return SimulatedCluster.getNodeNames(SITE).stream()
        .map(name -> ((SiteNode) fleet.cluster.findService(name)).readPublishedView())
        .mapToLong(published -> published.view().getCounters().executionCount())
        .sum();
  }
}
