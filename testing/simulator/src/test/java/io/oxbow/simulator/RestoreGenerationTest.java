package io.oxbow.simulator;

import static io.oxbow.simulator.RecoveryCluster.NODE_A;
import static io.oxbow.simulator.RecoveryCluster.createReceipt;
import static io.oxbow.simulator.RestoreRunbook.MEMBERS;
import static io.oxbow.simulator.RestoreRunbook.SITE_NODES;
import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.engine.catalog.Histories;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Two restores never share a generation unnoticed. */
final class RestoreGenerationTest extends RecoveryTestBase {
  @Test
  void backupThatPrecedesTheSitesGetsANewGenerationEachTime() {
    fleet = new RecoveryCluster(1);
    runbook = RestoreRunbook.takeBackup(fleet, backup);
    putSites();
    fleet.startNodes(SITE_NODES);

    for (int generation = 1; generation <= 2; generation++) {
      fleet.commitWrite(NODE_A, createReceipt("a", generation, 1));
      restoreGroup();
      putSites();
      confirmGap(600);

      assertThat(Histories.getGeneration(fleet.getStatus("hq-1").csn())).isEqualTo(generation);
      assertThat(runbook.waitForCommonStock()).isEqualTo(generation);
    }
  }

  @Test
  void recoveryRefusesAGenerationThatASiteAlreadyFollows() {
    startFleet(SETTINGS);
    recoverGroup(600);
    fleet.commitWrite(NODE_A, createReceipt("a", 1, 1));
    runbook.waitForCommonStock();
    runbook.startRestore(1);
    fleet.startNodes(MEMBERS);

    runbook.submitConfirmation(3);

    fleet.simulation.runFor(20_000);
    assertThat(getStatus()).containsEntry("serves_sites", false);
    assertThat(getStatus()).containsEntry("unrelated_nodes", SITE_NODES);
  }

  /** Only the cut site knows of the first restore, so nothing can refuse its generation. */
  @Test
  void furtherRestoreRecoversASiteWhoseGenerationWasReused(@TempDir Path laterBackup) {
    startFleet(SETTINGS);
    fleet.cutSite(RecoveryCluster.OTHER_SITE);
    fleet.cutSite(RestoreRunbook.THIRD_SITE);
    recoverWithFirstGeneration();
    fleet.commitWrite(NODE_A, createReceipt("a", 1, 7));
    fleet.simulation.runFor(2000);
    MEMBERS.forEach(fleet::wipeNode);
    network.healAll();
    fleet.cutSite(RecoveryCluster.SITE);
    recoverWithFirstGeneration();
    for (int sequence = 1; sequence <= 50; sequence++) {
      fleet.commitWrite(OTHER_NODE, createReceipt("b", sequence, 10));
    }
    network.healAll();
    fleet.simulation.runFor(20_000);
    String details = fleet.getStatus(NODE_A).details().toString();

    runbook = RestoreRunbook.takeBackup(fleet, laterBackup);
    recoverGroup(600);

    assertThat(runbook.waitForCommonStock()).isEqualTo(607);
    assertThat(details).contains("--generation 2");
  }

  private void recoverWithFirstGeneration() {
    runbook.startRestore(1);
    fleet.startNodes(MEMBERS);
    confirmGap(3);
  }

  private void putSites() {
    for (String site : SimulatedCluster.SITES) {
      commitCall("hq-1", "put_site", fleet.cluster.describeSite(site, false, List.of()));
    }
  }
}
