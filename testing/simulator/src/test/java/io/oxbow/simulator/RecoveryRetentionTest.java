package io.oxbow.simulator;

import static io.oxbow.simulator.RecoveryCluster.NODE_A;
import static io.oxbow.simulator.RecoveryCluster.SITE;
import static io.oxbow.simulator.RecoveryCluster.createReceipt;
import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.commit.CommitSettings;
import io.oxbow.commit.settings.RetentionSettings;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.service.WriteResult;
import io.oxbow.service.WriteSubmission;
import java.util.ArrayList;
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
    expireException();

    recoverGroup(600);

    assertThat(runbook.waitForCommonStock()).isEqualTo(100);
  }

  @Test
  void commitOfAPredictedRejectionOutlivesItsResolvedException() {
    startFleetWithShortRetention();
    fleet.cutSite(SITE);
    fleet.commitWrite(OTHER_NODE, createReceipt("b", 1, 50));
    fleet.simulation.runFor(10_000);
    assertThat(fleet.submitWrite(NODE_A, createReservation("a", 1, 120), 0).outcome())
        .isEqualTo(Outcome.CONFLICT);
    network.healAll();
    assertThat(runbook.waitForCommonStock()).isEqualTo(30);
    expireException();

    recoverGroup(600);

    assertThat(runbook.waitForCommonStock()).isEqualTo(30);
  }

  /** Only the copy that arrives first is listed, and the one with the earlier stamp runs first. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rejectionOfAnUnlistedCopyOutlivesItsVerdict(boolean isReversed) {
    startFleetWithShortRetention();
    fleet.simulation.runFor(2000);
    fleet.cutSite(RecoveryCluster.OTHER_SITE);
    fleet.cutSite(SITE);
    fleet.commitWrite("hq-1", createReservation("hq", 1, 100));
    for (String node : List.of(NODE_A, OTHER_NODE)) {
      fleet.submitWrite(node, createReservation("a", 1, 60), 0);
    }
    network.healAll();
    fleet.cutSite(isReversed ? SITE : RecoveryCluster.OTHER_SITE);
    fleet.simulation.runFor(3000);
    network.healAll();
    fleet.simulation.runFor(120_000);
    assertThat(listExceptions(NODE_A).size() + listExceptions(OTHER_NODE).size()).isOne();

    recoverGroup(600);

    assertThat(runbook.waitForCommonStock()).isEqualTo(100);
  }

  @Test
  void recoveredWritesOutliveTheirVerdicts() {
    startFleetWithShortRetention();
    fleet.commitWrite(NODE_A, createReceipt("a", 1, 10));
    recoverGroup(600);
    fleet.simulation.runFor(120_000);

    recoverGroup(600);

    assertThat(runbook.waitForCommonStock()).isEqualTo(110);
  }

  @Test
  void reportOutlivesFurtherRestores() {
    startFleet(SETTINGS);
    fleet.commitWrite("hq-1", createReceipt("hq", 1, 50));
    runbook.waitForCommonStock();
    fleet.commitWrite(NODE_A, createReservation("a", 1, 120));
    RestoreRunbook.MEMBERS.forEach(member -> fleet.simulation.getNode(member).pause());
    fleet.submitWrite(NODE_A, createReceipt("a", 2, 1), 0);
    fleet.simulation.runFor(500);

    for (int count = 0; count < 3; count++) {
      recoverGroup(600);

      assertThat(runbook.waitForCommonStock()).isEqualTo(101);
      assertThat(listWrites()).containsExactly("verdict_changed a 1");
    }
  }

  /** Node b's copy of the count has the earlier stamp, and has not observed the receipt. */
  @Test
  void firstCopyRunsAgainAlthoughABudgetInterruptedItsEntry() {
    CommitSettings settings = RecoveryCluster.COMMIT_SETTINGS;
    startFleetWithComponent(
        "admission",
        SettingsRecords.replaceComponents(
            settings.admission(), Map.of("commandMemoryBytes", 2L << 10)));
    List<WriteSubmission> batch = new ArrayList<>();
    Map<String, ?> count = Map.of("partition", "global", "sku", "bolt", "counted", 10);
    batch.add(new WriteSubmission(WriteRequest.createCall("a", 1, "count_stock", count)));
    for (int sequence = 2; sequence <= 40; sequence++) {
      Map<String, ?> receipt = Map.of("partition", "global", "sku", "s" + sequence, "quantity", 1);
      batch.add(
          new WriteSubmission(WriteRequest.createCall("a", sequence, "receive_stock", receipt)));
    }
    network.isolate(List.of(RecoveryCluster.NODE_B));
    fleet.simulation.runFor(10_000);
    for (int sequence = 1; sequence <= 5; sequence++) {
      fleet.commitWrite(NODE_A, createReceipt("b", sequence, 10));
    }
    for (String node : List.of(NODE_A, RecoveryCluster.NODE_B)) {
      fleet.<List<WriteResult>>sendRequest(
          node,
          (service, responder) -> service.submitWrites(NodePair.CONTEXT, batch, 5000, responder));
    }
    network.healAll();
    assertThat(runbook.waitForCommonStock()).isEqualTo(10);

    recoverGroup(600);

    assertThat(runbook.waitForCommonStock()).isEqualTo(10);
  }

  private void expireException() {
    long csn = listExceptions(NODE_A).getFirst().verdict().csn();
    commitCall(NODE_A, "resolve_exceptions", Map.of("csns", List.of(csn)));
    fleet.simulation.runFor(120_000);
    assertThat(listExceptions(NODE_A)).isEmpty();
  }

  /** Starts a fleet whose verdicts and resolved exceptions expire after five seconds. */
  private void startFleetWithShortRetention() {
    startFleetWithComponent("retention", createShortRetention());
  }

  private static RetentionSettings createShortRetention() {
    return SettingsRecords.replaceComponents(
        RecoveryCluster.COMMIT_SETTINGS.retention(),
        Map.of(
            "verdictMillis",
            5000L,
            "acknowledgedVerdictMillis",
            5000L,
            "resolvedExceptionMillis",
            5000L,
            "sweepMillis",
            100));
  }

  private void startFleetWithComponent(String name, Object component) {
    runbook =
        RestoreRunbook.startFleetAndBackUp(
            1,
            SETTINGS,
            SettingsRecords.replaceComponents(
                RecoveryCluster.COMMIT_SETTINGS, Map.of(name, component)),
            backup);
    fleet = runbook.fleet();
    network = fleet.simulation.getNetwork();
  }

  private void rejectPredictedReservation() {
    startFleetWithShortRetention();
    fleet.cutSite(SITE);
    fleet.commitWrite("hq-1", createReservation("hq", 1, 100));
    assertThat(fleet.submitWrite(NODE_A, createReservation("a", 1, 60), 0).outcome())
        .isEqualTo(Outcome.APPLIED);
    network.healAll();
    runbook.waitForCommonStock();
  }
}
