package io.oxbow.simulator;

import static io.oxbow.simulator.RecoveryCluster.NODE_A;
import static io.oxbow.simulator.RecoveryCluster.createReceipt;
import static io.oxbow.simulator.SimulatedCluster.COMMIT_NODES;
import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.commit.CommitNode;
import io.oxbow.engine.catalog.Histories;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Without witnesses and a backup directory, only the sites can record an override's generation. */
final class UnwitnessedOverrideTest extends RecoveryTestBase {
  private static final List<String> SURVIVORS = COMMIT_NODES.subList(0, 3);

  @BeforeEach
  void setUp() {
    startFleet(SETTINGS);
  }

  /** The restore's majority shares only the second site with that of the override. */
  @Test
  void groupCommitsOnlyOnceAMajorityOfTheSitesHasTheGeneration() {
    SimulatedCluster.SITES.forEach(fleet::cutSite);
    overrideSurvivors();
    network.healAll();
    fleet.cutSite(RecoveryCluster.OTHER_SITE);
    fleet.cutSite(RestoreRunbook.THIRD_SITE);
    fleet.submitWrite(NODE_A, createReceipt("waiting", 1, 30), 0);
    fleet.simulation.runFor(30_000);
    assertThat(fleet.getStatus("hq-1").csn()).isEqualTo(Histories.getStartCsn(1));

    network.healAll();
    fleet.cutSite(RestoreRunbook.THIRD_SITE);
    fleet.waitUntil(() -> fleet.getStatus(NODE_A).tentativeCount() == 0);
    restoreWithoutFirstSite();

    assertThat(Histories.getGeneration(fleet.getStatus("hq-1").csn())).isEqualTo(2);
  }

  /** The sites follow no generation before the confirmation, which is itself a commit. */
  @Test
  void sitesRecordAnOverrideWhileTheyWaitForAConfirmation() {
    fleet.commitWrite(NODE_A, createReceipt("lost", 1, 30));
    restoreGroup();
    overrideSurvivors();
    commitCall(
        "hq-1",
        "put_site",
        Map.of("site", "new-site", "subscriptions", List.of(), "writable_partitions", List.of()));
    assertThat(Histories.getGeneration(lastCsn)).isEqualTo(2);

    restoreGroup();

    assertThat(Histories.getGeneration(fleet.getStatus("hq-1").csn())).isEqualTo(3);
    confirmGap(600);
    assertThat(runbook.waitForCommonStock()).isEqualTo(130);
  }

  private void restoreWithoutFirstSite() {
    COMMIT_NODES.forEach(fleet::wipeNode);
    fleet.killNodes(SimulatedCluster.getNodeNames(RecoveryCluster.SITE));
    network.healAll();
    restoreGroup();
  }

  private void overrideSurvivors() {
    fleet.killNodes(COMMIT_NODES);
    SURVIVORS.forEach(fleet.cluster::startNode);
    fleet.simulation.runFor(3000);
    for (String name : SURVIVORS) {
      fleet.<Map<String, Object>>sendRequest(
          name,
          (service, responder) ->
              ((CommitNode) service).runAdminCommand("override-restart-rule", Map.of(), responder));
    }
    fleet.waitUntil(() -> SURVIVORS.stream().allMatch(fleet.cluster::isReady));
  }
}
