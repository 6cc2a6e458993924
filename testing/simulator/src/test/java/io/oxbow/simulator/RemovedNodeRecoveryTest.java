package io.oxbow.simulator;

import static io.oxbow.simulator.RecoveryCluster.NODE_A;
import static io.oxbow.simulator.RecoveryCluster.SITE;
import static io.oxbow.simulator.RecoveryCluster.createReceipt;
import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.engine.WriteRequest;
import io.oxbow.service.NodeStatus;
import io.oxbow.service.ReadView;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A recovery needs no node that was removed from its site as the manual says. */
final class RemovedNodeRecoveryTest extends RecoveryTestBase {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void writesThatOnlyTheRemovedNodeAcceptedAreRecovered(boolean losesPower) {
    startFleet(SETTINGS);
    network.isolate(List.of(NODE_A));
    for (int sequence = 1; sequence <= 200; sequence++) {
      fleet.submitWrite(NODE_A, createReceipt("a", sequence, 1), 0);
    }
    fleet.cluster.unregisterNode(NODE_A);
    commitRemoval("before-restore");
    if (losesPower) {
      fleet.simulation.getNode(NODE_A).crash();
      fleet.cluster.startNode(NODE_A);
    }
    fleet.simulation.runFor(5000);
    network.healAll();
    fleet.waitUntil(
        () -> {
          NodeStatus status = fleet.getStatus(NODE_A);
          return status.tentativeCount() == 0
              && !Boolean.TRUE.equals(status.details().get("has_uncopied_writes"));
        });
    fleet.cluster.removeNode(NODE_A);

    var restore = restoreGroup();
    commitRemoval("after-restore");
    recoverHistory(restore, 600);

    assertThat(fleet.readStock("hq-1", ReadView.LATEST)).isEqualTo(300);
  }

  private void commitRemoval(String session) {
    fleet.commitWrite(
        "hq-1",
        WriteRequest.createCall(
            session, 1, "put_site", fleet.cluster.describeSite(SITE, false, List.of())));
  }
}
