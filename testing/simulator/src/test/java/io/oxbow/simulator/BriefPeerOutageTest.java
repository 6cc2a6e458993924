package io.oxbow.simulator;

import static io.oxbow.simulator.RecoveryCluster.NODE_A;
import static io.oxbow.simulator.RecoveryCluster.NODE_B;
import static io.oxbow.simulator.RecoveryCluster.NODE_C;
import static io.oxbow.simulator.RecoveryCluster.createReceipt;
import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.service.Responders;
import io.oxbow.service.WriteSubmission;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A node's only peer restarts before its failure is detected. */
final class BriefPeerOutageTest extends RecoveryTestBase {
  @Test
  void writeThatCommittedMeanwhileOutlivesTheAcceptingDisk() {
    startFleet(SETTINGS);
    fleet.killNodes(List.of(NODE_C));
    fleet.simulation.runFor(10_000);

    fleet.simulation.getNode(NODE_B).crash();
    List<WriteSubmission> receipt = List.of(new WriteSubmission(createReceipt("a", 1, 50)));
    fleet
        .cluster
        .findService(NODE_A)
        .submitWrites(NodePair.CONTEXT, receipt, 0, Responders.create((_, _) -> {}, _ -> {}));
    long csn = fleet.getStatus(NODE_A).csn();
    fleet.waitUntil(() -> fleet.getStatus(NODE_A).csn() > csn);
    fleet.startNodes(List.of(NODE_B, NODE_C));
    assertThat(runbook.waitForCommonStock()).isEqualTo(150);
    fleet.simulation.runFor(10_000);
    fleet.wipeNode(NODE_A);
    fleet.startNodes(List.of(NODE_A));

    recoverGroup(600);

    assertThat(runbook.waitForCommonStock()).isEqualTo(150);
  }
}
