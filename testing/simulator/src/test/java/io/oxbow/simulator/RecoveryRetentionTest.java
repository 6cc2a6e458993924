package io.oxbow.simulator;

import static io.oxbow.simulator.RecoveryCluster.NODE_A;
import static io.oxbow.simulator.RecoveryCluster.SITE;
import static io.oxbow.simulator.RecoveryCluster.createReceipt;
import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.commit.CommitSettings;
import io.oxbow.commit.settings.RetentionSettings;
import io.oxbow.engine.Outcome;
import io.oxbow.testkit.ExpectedFailure;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a recovery needs outlives a site's disks, the verdicts and an earlier recovery. */
final class RecoveryRetentionTest extends RecoveryTestBase {
  /** Headquarters' reservation is lost, so both of the site's would now find the stock. */
  @Test
  void rejectionsOutliveTheirVerdicts() {
    rejectPredictedReservation();
    assertThat(fleet.submitWrite(NODE_A, createReservation("a", 2, 30), 0).outcome())
        .isEqualTo(Outcome.CONFLICT);
    fleet.simulation.runFor(120_000);

    recoverGroup(600);

    assertThat(runbook.waitForCommonStock()).isEqualTo(100);
    assertThat(listWrites()).contains("unknown a 2");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void writesOutliveTheReplacementOfEveryDisk(boolean wereGivenUp) {
    startFleet(SETTINGS);
    for (int sequence = 1; sequence <= 200; sequence++) {
      fleet.commitWrite(NODE_A, createReceipt("a", sequence, 1));
    }
    if (wereGivenUp) {
      runbook.authorizeHistory(restoreGroup());
      runbook.waitForCommonStock();
    }
    fleet.commitWrite(NODE_A, createReceipt("later", 1, 7));
    for (String node : SimulatedCluster.getNodeNames(SITE)) {
      fleet.wipeNode(node);
      fleet.startNodes(List.of(node));
      fleet.simulation.runFor(10_000);
    }

    recoverGroup(600);

    assertThat(runbook.waitForCommonStock()).isEqualTo(wereGivenUp ? 107 : 307);
    assertThat(getStatus()).containsEntry("incomplete_nodes", List.of());
    assertThat(listWrites()).isEmpty();
  }

  /** Only node a is up when the reservation is rejected, and its disk is lost with the group's. */
  @Test
  void verdictThatOnlyALostDiskKnewIsListedAsUnknown() {
    startFleet(SETTINGS);
    fleet.cutSite(SITE);
    fleet.commitWrite("hq-1", createReservation("hq", 1, 100));
    fleet.simulation.runFor(10_000);
    fleet.submitWrite(NODE_A, createReservation("a", 1, 60), 0);
    fleet.simulation.runFor(10_000);
    List<String> otherNodes = List.of(RecoveryCluster.NODE_B, RecoveryCluster.NODE_C);
    fleet.killNodes(otherNodes);
    network.healAll();
    assertThat(fleet.submitWrite(NODE_A, createReservation("a", 1, 60), 20_000).isRejected())
        .isTrue();
    fleet.wipeNode(NODE_A);
    RestoreRunbook.MEMBERS.forEach(fleet::wipeNode);
    fleet.startNodes(otherNodes);
    fleet.cluster.startNode(NODE_A);

    recoverGroup(600);

    assertThat(runbook.waitForCommonStock()).isEqualTo(40);
    assertThat(listWrites()).containsExactly("unknown a 1");
  }

  @Test
  void changedVerdictStaysListedThroughASecondRestore() {
    startFleet(SETTINGS);
    fleet.commitWrite("hq-1", createReceipt("hq", 1, 50));
    runbook.waitForCommonStock();
    fleet.commitWrite(NODE_A, createReservation("a", 1, 120));

    for (int count = 0; count < 2; count++) {
      recoverGroup(600);

      assertThat(runbook.waitForCommonStock()).isEqualTo(100);
      assertThat(listExceptions(NODE_A))
          .singleElement()
          .extracting(RecoveredState::listCauseCodes)
          .isEqualTo(List.of("verdict_changed"));
    }
  }

  @Test
  void rejectionOutlivesItsResolvedException() {
    rejectPredictedReservation();
    long csn = listExceptions(NODE_A).getFirst().verdict().csn();
    commitCall(NODE_A, "resolve_exceptions", Map.of("csns", List.of(csn)));
    fleet.simulation.runFor(120_000);
    assertThat(listExceptions(NODE_A)).isEmpty();

    recoverGroup(600);

    long stock = runbook.waitForCommonStock();
    ExpectedFailure.expectFailure(
        "recovery-forgets-resolved-rejection", () -> assertThat(stock).isEqualTo(100));
  }

  @Test
  void reportOutlivesASecondRestore() {
    startFleet(SETTINGS);
    fleet.commitWrite("hq-1", createReceipt("hq", 1, 50));
    runbook.waitForCommonStock();
    fleet.commitWrite(NODE_A, createReservation("a", 1, 120));
    recoverGroup(600);
    runbook.waitForCommonStock();
    assertThat(listWrites()).containsExactly("changed a 1");

    recoverGroup(600);

    List<String> listed = listWrites();
    ExpectedFailure.expectFailure(
        "second-restore-loses-report", () -> assertThat(listed).containsExactly("changed a 1"));
  }

  /** Starts a fleet whose verdicts and resolved exceptions expire after five seconds. */
  private void rejectPredictedReservation() {
    CommitSettings settings = RecoveryCluster.COMMIT_SETTINGS;
    RetentionSettings retention =
        SettingsRecords.replaceComponents(
            settings.retention(),
            Map.of(
                "verdictMillis",
                5000L,
                "acknowledgedVerdictMillis",
                5000L,
                "resolvedExceptionMillis",
                5000L,
                "sweepMillis",
                100));
    runbook =
        RestoreRunbook.startFleetAndBackUp(
            1,
            SETTINGS,
            SettingsRecords.replaceComponents(settings, Map.of("retention", retention)),
            backup);
    fleet = runbook.fleet();
    network = fleet.simulation.getNetwork();
    fleet.cutSite(SITE);
    fleet.commitWrite("hq-1", createReservation("hq", 1, 100));
    assertThat(fleet.submitWrite(NODE_A, createReservation("a", 1, 60), 0).outcome())
        .isEqualTo(Outcome.APPLIED);
    network.healAll();
    runbook.waitForCommonStock();
  }
}
