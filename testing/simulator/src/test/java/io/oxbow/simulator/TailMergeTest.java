package io.oxbow.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.commit.CommitSettings;
import io.oxbow.service.WriteResult;
import io.oxbow.service.WriteStatus;
import io.oxbow.service.WriteSubmission;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Two sides of a split site accept long tails on one record, and then rejoin. */
final class TailMergeTest extends SessionTestBase {
  private static final int SIDE_WRITE_COUNT = 40_000;
  private static final int BATCH_WRITE_COUNT = 1_000;

  private int answeredBatchCount;

  @Test
  void mergeReplaysEachWriteAtMostOnce() {
    startCluster(CommitSettings.DEFAULTS);
    isolateNodes(SITE_NODES);
    isolateNodes(List.of(NODE_C));
    acceptTail(NODE_A);
    acceptTail(NODE_C);

    cluster.getSimulation().getNetwork().healAll();
    cluster.getSimulation().getNetwork().isolate(SITE_NODES);
    cluster.getSimulation().runFor(30_000);

    for (String node : SITE_NODES) {
      assertThat(readStock(node)).isEqualTo(2L * SIDE_WRITE_COUNT);
      assertThat(
              cluster.getSimulation().getNode(node).getMetrics().readGauge("site_replayed_writes"))
          .as(node)
          .isLessThanOrEqualTo(SIDE_WRITE_COUNT);
    }
  }

  private void acceptTail(String node) {
    for (long first = 1; first <= SIDE_WRITE_COUNT; first += BATCH_WRITE_COUNT) {
      List<WriteSubmission> batch =
          LongStream.range(first, first + BATCH_WRITE_COUNT)
              .mapToObj(sequence -> new WriteSubmission(createReceipt(node, sequence, 1)))
              .toList();
      int expectedCount = answeredBatchCount + 1;
      cluster.<List<WriteResult>>sendRequest(
          node,
          NodePair.TIMEOUT_MILLIS,
          (service, responder) -> service.submitWrites(NodePair.CONTEXT, batch, 0, responder),
          answer -> {
            assertThat(answer.value()).hasOnlyElementsOfType(WriteStatus.class);
            answeredBatchCount++;
          });
      cluster
          .getSimulation()
          .runUntil(() -> answeredBatchCount == expectedCount, NodePair.TIMEOUT_MILLIS);
    }
  }
}
