package io.oxbow.simulator;

import static io.oxbow.simulator.RecoveryCluster.NODE_A;
import static io.oxbow.simulator.RecoveryCluster.NODE_B;
import static io.oxbow.simulator.RecoveryCluster.NODE_C;
import static io.oxbow.simulator.RecoveryCluster.SITE;
import static io.oxbow.simulator.RecoveryCluster.createReceipt;
import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.service.NodeStatus;
import io.oxbow.service.ReadView;
import io.oxbow.storage.DamageMarker;
import io.oxbow.storage.DamagedDataException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A node that is removed during a cut may stop as soon as it meets the manual's condition. */
final class RemovalDuringCutTest extends RecoveryTestBase {

  /** Node a has the only copy of the receipts, in the log that its repair sets aside. */
  @Test
  void removedNodeImportsTheLogOfItsRepairBeforeItIsDrained() {
    startFleet(SETTINGS);
    network.isolate(List.of(NODE_A));
    for (int sequence = 1; sequence <= 10; sequence++) {
      fleet.submitWrite(NODE_A, createReceipt("a", sequence, 1), 0);
    }
    fleet.killNodes(List.of(NODE_A));
    DamageMarker.writeMarker(fleet.getDisk(NODE_A), new DamagedDataException("a store's block"));
    fleet.cluster.getCsnMonitor().recordDiskLoss(NODE_A);
    Map<String, Object> site = new HashMap<>(fleet.cluster.describeSite(SITE, false, List.of()));
    site.put("nodes", List.of(NODE_B, NODE_C));
    commitCall("hq-1", "put_site", site);
    fleet.simulation.runFor(5000);
    network.healAll();
    fleet.cluster.startNode(NODE_A);
    fleet.simulation.runFor(100);
    fleet.waitUntil(() -> isDrained(fleet.getStatus(NODE_A)));

    assertThat(fleet.readStock("hq-1", ReadView.LATEST)).isEqualTo(110);

    restoreGroup();
    commitCall("hq-1", "put_site", site);
    confirmGap(20);

    assertThat(fleet.readStock("hq-1", ReadView.LATEST)).isEqualTo(110);
    assertThat(listWrites()).allMatch(write -> write.startsWith("unknown"));
  }

  private static boolean isDrained(NodeStatus status) {
    return status.tentativeCount() == 0 && status.details().get("logs_to_salvage").equals(0);
  }
}
