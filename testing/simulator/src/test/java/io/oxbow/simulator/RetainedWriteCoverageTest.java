package io.oxbow.simulator;

import static io.oxbow.simulator.RecoveryCluster.NODE_A;
import static io.oxbow.simulator.RecoveryCluster.SITE;
import static io.oxbow.simulator.RecoveryCluster.createReceipt;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.InstanceOfAssertFactories.LIST;

import io.oxbow.storage.DamageMarker;
import io.oxbow.storage.DamagedDataException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which committed writes a site node retains, and what a recovery reports about the others. */
final class RetainedWriteCoverageTest extends RecoveryTestBase {
  private static final List<String> NODES = SimulatedCluster.getNodeNames(SITE);

  @Test
  void nodesThatDeletedSegmentsBeforeAnUpgradeAreIncomplete() {
    startFleetWithoutRetainedSegments();

    recoverGroup(600);

    assertThat(runbook.waitForCommonStock()).isLessThan(300);
    assertThat(getStatus()).extractingByKey("incomplete_nodes", LIST).contains(NODE_A);
  }

  @Test
  void recoveryFromABackupAfterTheUpgradeIsComplete(@TempDir Path laterBackup) {
    startFleetWithoutRetainedSegments();
    RestoreRunbook laterRunbook = RestoreRunbook.takeBackup(fleet, laterBackup);
    commitReceipts("later");
    fleet.killNodes(NODES);
    fleet.startNodes(NODES);

    laterRunbook.restoreGroup();
    confirmGap(600);

    assertThat(runbook.waitForCommonStock()).isEqualTo(500);
    assertThat(getStatus()).containsEntry("incomplete_nodes", List.of());
  }

  /** A repair keeps the retained writes, which the quota holds once. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repairedNodesKeepEveryWriteThatFitsTheQuota(boolean wereRecovered) {
    startFleet(
        SettingsRecords.replaceComponents(SETTINGS, Map.of("siteRetainedWriteBytes", 96L << 10)));
    // At a cut site, every node logs the receipts before they commit.
    fleet.cutSite(SITE);
    for (int sequence = 1; sequence <= 400; sequence++) {
      fleet.submitWrite(NODE_A, createReceipt("a", sequence, 1), 0);
    }
    fleet.simulation.runFor(5000);
    network.healAll();
    runbook.waitForCommonStock();
    fleet.simulation.runFor(5000);
    if (wereRecovered) {
      recoverGroup(600);
      runbook.waitForCommonStock();
    }
    for (String node : NODES) {
      fleet.killNodes(List.of(node));
      DamageMarker.writeMarker(fleet.getDisk(node), new DamagedDataException("injected damage"));
      fleet.cluster.getCsnMonitor().recordDiskLoss(node);
      fleet.startNodes(List.of(node));
      fleet.simulation.runFor(20_000);
    }

    recoverGroup(600);

    assertThat(runbook.waitForCommonStock()).isEqualTo(500);
    assertThat(getStatus()).containsEntry("incomplete_nodes", List.of());
  }

  /** Leaves the site's disks as release 0.1.0 did, which deleted the truncated segments. */
  private void startFleetWithoutRetainedSegments() {
    startFleet(SETTINGS);
    commitReceipts("a");
    fleet.killNodes(NODES);
    NODES.forEach(node -> fleet.getDisk(node).delete("retained-writes"));
    fleet.startNodes(NODES);
  }

  private void commitReceipts(String session) {
    for (int sequence = 1; sequence <= 200; sequence++) {
      fleet.commitWrite(NODE_A, createReceipt(session, sequence, 1));
    }
    fleet.simulation.runFor(5000);
  }
}
