package io.oxbow.simulator;

import static io.oxbow.simulator.RecoveryCluster.NODE_A;
import static io.oxbow.simulator.RecoveryCluster.NODE_B;
import static io.oxbow.simulator.RecoveryCluster.NODE_C;
import static io.oxbow.simulator.RecoveryCluster.SITE;
import static io.oxbow.simulator.RecoveryCluster.createReceipt;
import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.site.SiteSettings;
import io.oxbow.storage.DamageMarker;
import io.oxbow.storage.DamagedDataException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A repair keeps the committed writes of the live segments, which are too small to truncate. */
final class RepairRetentionTest extends RecoveryTestBase {
  private static final List<String> NODES = SimulatedCluster.getNodeNames(SITE);

  @Test
  void writesThatOnlyTheRepairedNodeLoggedAreRecovered() {
    commitReceiptsAtLoneNode();
    damageNode(NODE_A);
    fleet.startNodes(List.of(NODE_B, NODE_C));
    startDamagedNodes(List.of(NODE_A));

    recoverGroup(600);

    assertThat(runbook.waitForCommonStock()).isEqualTo(130);
    assertThat(getStatus()).containsEntry("incomplete_nodes", List.of());
  }

  @Test
  void recoveredWritesOutliveARepairOfEveryNode() {
    commitReceiptsAtLoneNode();
    fleet.startNodes(List.of(NODE_B, NODE_C));
    recoverGroup(600);
    assertThat(runbook.waitForCommonStock()).isEqualTo(130);
    repairNodes(NODES);
    assertThat(runbook.waitForCommonStock()).isEqualTo(130);

    recoverGroup(600);

    assertThat(runbook.waitForCommonStock()).isEqualTo(130);
  }

  private void commitReceiptsAtLoneNode() {
    startFleet(SiteSettings.DEFAULTS);
    fleet.killNodes(List.of(NODE_B, NODE_C));
    for (int sequence = 1; sequence <= 30; sequence++) {
      fleet.commitWrite(NODE_A, createReceipt("a", sequence, 1));
    }
    fleet.simulation.runFor(10_000);
  }

  private void damageNode(String node) {
    fleet.killNodes(List.of(node));
    DamageMarker.writeMarker(fleet.getDisk(node), new DamagedDataException("injected damage"));
    fleet.cluster.getCsnMonitor().recordDiskLoss(node);
  }

  private void repairNodes(List<String> nodes) {
    nodes.forEach(this::damageNode);
    startDamagedNodes(nodes);
  }

  private void startDamagedNodes(List<String> nodes) {
    nodes.forEach(fleet.cluster::startNode);
    fleet.simulation.runFor(30_000);
    for (String node : nodes) {
      assertThat(fleet.getStatus(node).details()).containsEntry("logs_to_salvage", 0);
    }
  }
}
