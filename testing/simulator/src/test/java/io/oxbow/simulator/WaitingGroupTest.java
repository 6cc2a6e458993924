package io.oxbow.simulator;

import static io.oxbow.simulator.RecoveryCluster.NODE_A;
import static io.oxbow.simulator.RecoveryCluster.createReceipt;
import static io.oxbow.simulator.SimulatedCluster.COMMIT_NODES;
import static io.oxbow.simulator.SimulatedCluster.WITNESSES;
import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.commit.settings.BackupSettings;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.service.ReadView;
import io.oxbow.service.RecordResult;
import io.oxbow.service.WriteResult;
import io.oxbow.service.WriteSubmission;
import io.oxbow.simulator.SimulatedCluster.Answer;
import io.oxbow.witness.WitnessSettings;
import io.oxbow.witness.WitnessStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A commit group with the default settings that lacks two of its witnesses. */
final class WaitingGroupTest {
  @TempDir private Path directory;
  private WitnessedFleet steps;
  private RecoveryCluster fleet;
  private int receiptCount;

  @Test
  void sitesStayWritableAndGetTheirVerdictsLater() {
    startFleet(WitnessSettings.DEFAULTS);
    fleet.killNodes(WITNESSES.subList(0, 2));
    fleet.simulation.runFor(2_000);
    for (String name : COMMIT_NODES) {
      assertThat(WitnessAudit.getDetails(fleet.getStatus(name), "protection").get("state"))
          .isEqualTo("waiting");
      assertThat(
              fleet.simulation.getNode(name).getMetrics().readGauge("commit_waiting_for_witnesses"))
          .isEqualTo(1);
    }

    assertThat(fleet.submitWrite(NODE_A, createReceipt("late", 1, 5), 0).isTentative()).isTrue();
    fleet.simulation.runFor(60_000);
    assertThat(fleet.readStock(NODE_A, ReadView.TENTATIVE)).isEqualTo(105);
    assertThat(fleet.readStock("hq-1", ReadView.COMMITTED)).isEqualTo(100);
    assertThat(COMMIT_NODES).allMatch(fleet.cluster::isReady);

    fleet.cluster.startNode(WITNESSES.getFirst());
    assertThat(steps.waitForCommonStock()).isEqualTo(105);
  }

  @Test
  void replacedGroupGivesNoVerdictAndNoLatestRead() {
    startFleet(WitnessSettings.DEFAULTS);
    Path backup = steps.takeBackup();
    // An entry that waits at the gate, such as a verdict digest, would stop the reads by itself.
    fleet.simulation.runFor(5_000);
    for (String member : COMMIT_NODES) {
      WITNESSES.forEach(witness -> fleet.simulation.getNetwork().cut(member, witness));
    }
    fleet.cluster.replaceMembers(List.of("hq-11", "hq-12", "hq-13", "hq-14", "hq-15"));
    var _ = steps.runRestore(backup, null, /* acceptsGap= */ false);
    steps.startMembers();
    steps.addStock("hq-11", 1);

    List<Answer<RecordResult>> answers = new ArrayList<>();
    for (String member : COMMIT_NODES) {
      fleet.cluster.<RecordResult>sendRequest(
          member,
          60_000,
          (service, responder) ->
              service.getRecord(
                  NodePair.CONTEXT,
                  RecordKey.of("global", "stock/bolt"),
                  ReadView.LATEST,
                  responder),
          answers::add);
    }
    long csn = fleet.getStatus("hq-1").csn();
    submitReceipts("hq-1");
    fleet.simulation.runFor(30_000);

    assertThat(answers).hasSize(5).allMatch(answer -> answer.refusal() != null);
    assertThat(fleet.getStatus("hq-1").csn()).isEqualTo(csn);
  }

  @Test
  void restartedGroupFreesItsFullWitnessesWithBackups() throws IOException {
    fillWitnessesWithoutBackupDirectory();

    Files.createDirectory(getBackupDirectory());

    fleet.waitUntil(() -> COMMIT_NODES.stream().allMatch(fleet.cluster::isReady));
    steps.waitUntilProtected();
    assertThat(fleet.cluster.findService("hq-1").isUnprotected(steps.addStock("hq-1", 1).csn()))
        .isFalse();
  }

  @Test
  void suspensionOpensTheGateOfFullWitnessesWithoutBackups() {
    fillWitnessesWithoutBackupDirectory();

    steps.suspendProtection();

    fleet.waitUntil(() -> COMMIT_NODES.stream().allMatch(fleet.cluster::isReady));
    assertThat(fleet.cluster.findService("hq-1").isUnprotected(steps.addStock("hq-1", 1).csn()))
        .isTrue();
  }

  /** Ends with a restart, after which no member is ready. */
  private void fillWitnessesWithoutBackupDirectory() {
    startFleet(new WitnessSettings(1 << 20, 4 << 10));
    fleet.cluster.setBackupDirectory(getBackupDirectory());
    while (!WITNESSES.stream()
        .map(name -> Objects.requireNonNull(fleet.cluster.findWitnessStatus(name)))
        .allMatch(WitnessStatus::isFull)) {
      assertThat(receiptCount).isLessThan(100_000);
      submitReceipts("hq-2");
      fleet.simulation.runFor(400);
    }
    fleet.killNodes(COMMIT_NODES);
    COMMIT_NODES.forEach(fleet.cluster::startNode);
    fleet.simulation.runFor(20_000);
    assertThat(COMMIT_NODES).noneMatch(fleet.cluster::isReady);
  }

  private Path getBackupDirectory() {
    return directory.resolve("scheduled");
  }

  private void submitReceipts(String member) {
    List<WriteSubmission> batch = new ArrayList<>();
    while (batch.size() < 100) {
      batch.add(new WriteSubmission(createReceipt("batch", ++receiptCount, 1)));
    }
    fleet.cluster.<List<WriteResult>>sendRequest(
        member,
        1_000,
        (service, responder) -> service.submitWrites(NodePair.CONTEXT, batch, 0, responder),
        _ -> {});
  }

  private void startFleet(WitnessSettings witnessSettings) {
    steps =
        new WitnessedFleet(
            directory,
            SettingsRecords.replaceComponents(
                SettingsRecords.SMALL_CACHE, Map.of("backup", new BackupSettings(3_600_000, 2))),
            witnessSettings);
    fleet = steps.fleet;
  }
}
