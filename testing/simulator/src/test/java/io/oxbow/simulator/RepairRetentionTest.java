package io.oxbow.simulator;

import static io.oxbow.simulator.RecoveryCluster.NODE_A;
import static io.oxbow.simulator.RecoveryCluster.NODE_B;
import static io.oxbow.simulator.RecoveryCluster.NODE_C;
import static io.oxbow.simulator.RecoveryCluster.SITE;
import static io.oxbow.simulator.RecoveryCluster.createReceipt;
import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.service.ReadView;
import io.oxbow.site.SiteSettings;
import io.oxbow.storage.DamageMarker;
import io.oxbow.storage.DamagedDataException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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
  void removedNodeCopiesTheCommittedWritesOfItsRepair() {
    commitReceiptsAtLoneNode();
    damageNode(NODE_A);
    fleet.startNodes(List.of(NODE_B, NODE_C));
    Map<String, Object> site = new HashMap<>(fleet.cluster.describeSite(SITE, false, List.of()));
    site.put("nodes", List.of(NODE_B, NODE_C));
    commitCall("hq-1", "put_site", site);
    fleet.simulation.runFor(5000);
    fleet.cluster.startNode(NODE_A);
    fleet.simulation.runFor(100);
    fleet.waitUntil(
        () -> Boolean.FALSE.equals(fleet.getStatus(NODE_A).details().get("has_uncopied_writes")));
    fleet.cluster.removeNode(NODE_A);

    var restore = restoreGroup();
    commitCall("hq-1", "put_site", site);
    recoverHistory(restore, 20);

    assertThat(fleet.readStock("hq-1", ReadView.LATEST)).isEqualTo(130);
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

  @Test
  void writesThatWereGivenUpDoNotReturnAfterARepairOfEveryNode() {
    commitReceiptsAtLoneNode();
    fleet.startNodes(List.of(NODE_B, NODE_C));
    runbook.authorizeHistory(restoreGroup());
    fleet.simulation.runFor(20_000);
    assertThat(runbook.waitForCommonStock()).isEqualTo(100);
    RestoreRunbook laterRunbook = RestoreRunbook.takeBackup(fleet, backup.resolve("later"));
    fleet.commitWrite(NODE_A, createReceipt("later", 1, 7));
    repairNodes(NODES);

    recoverHistory(laterRunbook.restoreGroup(), 600);

    assertThat(runbook.waitForCommonStock()).isEqualTo(107);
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
