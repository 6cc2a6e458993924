package io.oxbow.simulator;

import static io.oxbow.simulator.RecoveryCluster.NODE_A;
import static io.oxbow.simulator.RecoveryCluster.createReceipt;
import static io.oxbow.simulator.RestoreRunbook.MEMBERS;
import static io.oxbow.simulator.RestoreRunbook.SITE_NODES;
import static io.oxbow.simulator.RestoreRunbook.createRecovery;
import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.commit.PendingRestore;
import io.oxbow.engine.Histories;
import java.util.List;
import org.junit.jupiter.api.Test;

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
      PendingRestore restore = restoreGroup();
      putSites();
      recoverHistory(restore, 600);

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
    PendingRestore restore = runbook.startRestore(1);
    fleet.startNodes(MEMBERS);

    fleet.commitWrite("hq-1", createRecovery(restore, 3));

    fleet.simulation.runFor(20_000);
    assertThat(getStatus()).containsEntry("authorized", false);
    assertThat(getStatus().get("blockers").toString()).contains("--generation 2");
  }

  private void putSites() {
    for (String site : SimulatedCluster.SITES) {
      commitCall("hq-1", "put_site", fleet.cluster.describeSite(site, false, List.of()));
    }
  }
}
