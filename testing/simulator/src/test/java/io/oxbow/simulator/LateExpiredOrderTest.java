package io.oxbow.simulator;

import static io.oxbow.simulator.RecoveryCluster.NODE_A;
import static io.oxbow.simulator.RecoveryCluster.NODE_B;
import static io.oxbow.simulator.RecoveryCluster.SITE;
import static io.oxbow.simulator.RecoveryCluster.createReceipt;
import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.engine.write.WriteRequest;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class LateExpiredOrderTest extends RecoveryTestBase {
  /** The session's second write runs in the first round, and the other two in a late one. */
  @Test
  void lateWritesKeepTheirOrderAcrossAWriteThatHasRun() throws Exception {
    startFleetWithExpiringVerdicts();
    List<WriteRequest> writes =
        List.of(
            createReceipt("a", 1, 500), createReceipt("a", 2, 1), createReservation("a", 3, 500));
    List<String> nodes = List.of(NODE_A, OTHER_NODE, NODE_B);
    fleet.commitWrite(NODE_A, createReceipt("unacknowledged", 1, 1));
    for (int index = 0; index < writes.size(); index++) {
      fleet.commitWrite(nodes.get(index), writes.get(index));
      runbook.waitForCommonStock();
    }
    fleet.simulation.runFor(30_000);
    fleet.commitWrite(
        NODE_A, WriteRequest.createCall("a", 4, "noop", Map.of()).withAcknowledgedSequence(3));
    fleet.simulation.runFor(120_000);

    fleet.cutSite(SITE);
    restoreGroup();
    confirmGap(0);
    fleet.simulation.runFor(20_000);
    network.healAll();

    assertThat(runbook.waitForCommonStock()).isEqualTo(102);
  }
}
