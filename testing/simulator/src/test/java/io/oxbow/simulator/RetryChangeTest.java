package io.oxbow.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.commit.CommitSettings;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.replication.ResultChange;
import io.oxbow.replication.Verdict;
import io.oxbow.service.WriteStatus;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * A reservation commits as one copy predicted. A node with another view has told its retry that it
 * conflicts, or that it gets less. The look-ups have no token, so only the copies show that.
 */
final class RetryChangeTest extends SessionTestBase {
  private final WriteRequest reservation =
      WriteRequest.createCall(
          "s",
          1,
          "reserve_stock",
          Map.of(
              "partition",
              PARTITION,
              "sku",
              "A",
              "reservation_id",
              "r",
              "quantity",
              5,
              "min_quantity",
              1));

  private ResultChange expectedChange;

  /** Node C and the other site miss the second receipt. */
  @BeforeEach
  void createTwoViews() {
    startCluster(CommitSettings.DEFAULTS);
    commitAtHeadquarters("receive_stock", createReceiptArguments());
    isolateNodes(List.of(NODE_C));
    isolateNodes(OTHER_SITE_NODES);
    commitAtHeadquarters("receive_stock", createReceiptArguments());
  }

  @Test
  void retryAfterTheCommitIsReportedBeforeAndAfterItsCopyCommits() {
    assertThat(scanner.decideWrite(NODE_A, reservation).change()).isEqualTo(ResultChange.NONE);
    retryAt(NODE_C);
    blockUploads();
    healNetwork();
    assertChangedAt(SITE_NODES);
    restartNode(NODE_C);
    assertChangedAt(List.of(NODE_C));
    unblockUploads();
    assertChangedAt(SITE_NODES);
    assertChangedAt(List.of(findLeader(), OTHER_SITE_NODE));
  }

  @Test
  void copiesOfOneTailAreCompared() {
    isolateNodes(List.of(NODE_A, NODE_B));
    assertThat(scanner.logWrite(NODE_A, reservation).outcome()).isEqualTo(Outcome.APPLIED);
    // The later timestamp sorts the retry's copy second.
    for (long sequence = 1; sequence <= 3; sequence++) {
      new ScriptedScanner(cluster).logWrite(NODE_C, createPallet("other", sequence, PARTITION));
    }
    retryAt(NODE_C);
    cluster.getSimulation().getNetwork().healAll();
    cluster.getSimulation().getNetwork().isolate(SITE_NODES);
    cluster.getSimulation().runFor(8000);
    healNetwork();
    assertChangedAt(List.of(NODE_A, NODE_C, findLeader()));
  }

  @Test
  void retryAtAnotherSiteIsReportedWithoutItsResultWhereTheWriteCommitted() {
    scanner.decideWrite(NODE_A, reservation);
    retryAt(OTHER_SITE_NODE);
    blockUploads();
    healNetwork();
    assertChangedAt(OTHER_SITE_NODES);
    unblockUploads(OTHER_SITE_NODES);
    assertThat(cluster.findService(OTHER_SITE_NODE).getStatus().tentativeCount()).isZero();
    assertChangedAt(OTHER_SITE_NODES);
    expectedChange = new ResultChange(Outcome.MERGED, Verdict.encodeWithheld());
    assertChangedAt(List.of(NODE_A, findLeader()));
  }

  private void retryAt(String node) {
    WriteStatus prediction = new ScriptedScanner(cluster).logWrite(node, reservation);
    assertThat(prediction.outcome()).isEqualTo(Outcome.MERGED);
    expectedChange = new ResultChange(prediction.outcome(), prediction.detail());
  }

  private void restartNode(String node) {
    cluster.getSimulation().getNode(node).crash();
    cluster.startNode(node);
    cluster.getSimulation().runFor(8000);
  }

  /** Asks each node with a look-up, a list and a further retry. */
  private void assertChangedAt(List<String> nodes) {
    for (String node : nodes) {
      ScriptedScanner client = new ScriptedScanner(cluster);
      List<WriteStatus> listed =
          client.requestValue(
              node,
              (service, responder) ->
                  service.listVerdicts(client.getContext(), "s", 0, 10, 0, responder));
      WriteStatus found = client.awaitVerdict(node, reservation);
      assertThat(found.outcome()).isEqualTo(Outcome.APPLIED);
      assertThat(List.of(listed.getFirst().change(), found.change()))
          .as(node)
          .usingRecursiveFieldByFieldElementComparator()
          .containsOnly(expectedChange);
      assertThat(client.logWrite(node, reservation).change().predictedOutcome())
          .as(node)
          .isEqualTo(Outcome.MERGED);
    }
  }

  private static Map<String, Object> createReceiptArguments() {
    return Map.of("partition", PARTITION, "sku", "A", "quantity", 3);
  }
}
