package io.oxbow.simulator;

import static io.oxbow.simulator.RecoveryCluster.NODE_A;
import static io.oxbow.simulator.RecoveryCluster.NODE_B;
import static io.oxbow.simulator.RecoveryCluster.createReceipt;
import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.engine.write.WriteRequest;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A recovery keeps a session's order although its verdicts, and so its CSNs, have expired. */
final class ExpiredVerdictOrderTest extends RecoveryTestBase {
  /** The receipt is sorted behind an unexpired write of its node, and the others behind none. */
  @ParameterizedTest
  @ValueSource(strings = {NODE_B, OTHER_NODE})
  void writeAtAnotherNodeFollowsItsPredecessor(String secondNode) {
    startFleetWithExpiringVerdicts();
    fleet.commitWrite(NODE_A, createReceipt("unacknowledged", 1, 1));
    fleet.commitWrite(NODE_A, createReceipt("a", 1, 500));
    runbook.waitForCommonStock();
    int lastSequence = 11;
    for (int sequence = 2; sequence < lastSequence; sequence++) {
      fleet.commitWrite(secondNode, createReservation("a", sequence, 60));
    }
    for (String node : new String[] {NODE_A, secondNode}) {
      fleet.simulation.runFor(30_000);
      fleet.commitWrite(
          node,
          WriteRequest.createCall("a", lastSequence, "noop", Map.of())
              .withAcknowledgedSequence(lastSequence - 1));
    }
    fleet.simulation.runFor(120_000);

    recoverGroup(600);

    assertThat(listWrites()).contains("unknown a 1", "unknown a 2");
    assertThat(runbook.waitForCommonStock()).isEqualTo(601 - 9 * 60);
  }
}
