package io.oxbow.simulator;

import static io.oxbow.simulator.RecoveryCluster.NODE_A;
import static io.oxbow.simulator.RecoveryCluster.SITE;
import static io.oxbow.simulator.RecoveryCluster.createReceipt;
import static io.oxbow.simulator.RestoreRunbook.MEMBERS;
import static io.oxbow.simulator.SimulatedCluster.WITNESSES;
import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.commit.restore.RestoreReport;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.replication.ExceptionRecord;
import io.oxbow.replication.MessageLink;
import io.oxbow.replication.wire.Envelope;
import io.oxbow.replication.wire.RecoveryMessage;
import io.oxbow.runtime.Channel;
import io.oxbow.runtime.Environment;
import io.oxbow.service.ReadView;
import io.oxbow.service.WriteResult;
import io.oxbow.service.WriteStatus;
import io.oxbow.service.WriteSubmission;
import io.oxbow.site.peer.ReconnectingLink;
import io.oxbow.witness.WitnessSettings;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The commit group loses its witnesses, goes on committing, and then loses its disks. */
final class UnwitnessedCommitTest {
  private WitnessedFleet steps;
  private RecoveryCluster fleet;
  private RestoreRunbook runbook;

  @BeforeEach
  void startFleetAndStopWitnesses(@TempDir Path directory) {
    steps = new WitnessedFleet(directory, SettingsRecords.SMALL_CACHE, WitnessSettings.DEFAULTS);
    fleet = steps.fleet;
    runbook = new RestoreRunbook(fleet, steps.takeBackup());
    fleet.killNodes(WITNESSES);
    steps.suspendProtection();
  }

  @Test
  void lostRevocationBlocksTheSitesUntilItIsRepeated() {
    assertThat(submitAsAna(createReceipt("a", 1, 50), 20_000).csn()).isPositive();
    fleet.cutSite(SITE);
    submitAsAna(createReceipt("a", 2, 7), 0);
    revokeAna("before-restore");
    fleet.simulation.runFor(2000);

    assertThat(restoreGroup().hasGap()).isTrue();
    fleet.simulation.getNetwork().healAll();
    runbook.submitConfirmation(600);
    fleet.simulation.runFor(20_000);

    assertThat(readGapStatus()).containsEntry("serves_sites", false);
    assertThat(readGapStatus().get("catalog_changes").toString()).contains("ana");
    assertThat(fleet.readStock("hq-1", ReadView.LATEST)).isEqualTo(100);

    fleet.commitWrite(
        "hq-1",
        WriteRequest.createCall(
            "weaker", 1, "revoke", Map.of("principal", "ana", "all_pending_writes", false)));
    fleet.simulation.runFor(20_000);
    assertThat(readGapStatus()).containsEntry("serves_sites", false);

    revokeAna("after-restore");

    assertThat(steps.waitForCommonStock()).isEqualTo(150);
    assertThat(listExceptions())
        .extracting(exception -> exception.write().getSequence())
        .containsExactly(2L);
  }

  @Test
  void siteThatProvesTheGapAfterTheRestoreWaitsForTheConfirmation() {
    fleet.cutSite(RecoveryCluster.OTHER_SITE);
    fleet.cutSite(RestoreRunbook.THIRD_SITE);
    steps.addStock(NODE_A, 50);
    fleet.simulation.runFor(1000);
    fleet.killNodes(SimulatedCluster.getNodeNames(SITE));
    fleet.simulation.getNetwork().healAll();
    assertThat(restoreGroup().hasGap()).isFalse();
    steps.addStock(RecoveryCluster.OTHER_SITE + "-a", 1);

    SimulatedCluster.getNodeNames(SITE).forEach(fleet.cluster::startNode);
    fleet.simulation.runFor(20_000);

    assertThat(readGapStatus())
        .containsEntry("unconfirmed_nodes", SimulatedCluster.getNodeNames(SITE));
    assertThat(fleet.readStock(NODE_A, ReadView.TENTATIVE)).isEqualTo(150);
    assertThat(fleet.readStock("hq-1", ReadView.LATEST)).isEqualTo(101);

    runbook.submitConfirmation(0);

    assertThat(steps.waitForCommonStock()).isEqualTo(151);
    assertThat(listExceptions()).isEmpty();
  }

  /** A node of release 0.6.0 sends only its CSN, and keeps its state until it gets an answer. */
  @Test
  void forkedNodeOfThePreviousReleaseIsNotReleasedUntilItIsUpgraded() {
    steps.addStock(NODE_A, 50);
    fleet.simulation.runFor(1000);
    long forkedCsn = fleet.getStatus(NODE_A).csn();
    fleet.killNodes(List.of(NODE_A));
    assertThat(restoreGroup().hasGap()).isTrue();
    List<Envelope> answers = offerCsnAtNodeA(forkedCsn);

    runbook.confirmGap(3);
    fleet.simulation.runFor(20_000);

    assertThat(readGapStatus()).containsEntry("outdated_nodes", List.of(NODE_A));
    assertThat(answers).isEmpty();

    fleet.killNodes(List.of(NODE_A));
    fleet.startNodes(List.of(NODE_A));

    assertThat(steps.waitForCommonStock()).isEqualTo(150);
    assertThat(readGapStatus()).containsEntry("outdated_nodes", List.of());
  }

  /** Returns the list that collects the leader's messages. */
  private List<Envelope> offerCsnAtNodeA(long csn) {
    List<Envelope> answers = new ArrayList<>();
    MessageLink.Handler handler =
        new MessageLink.Handler() {
          @Override
          public void onOpen(MessageLink link) {
            link.send(
                Envelope.newBuilder().setRecovery(RecoveryMessage.newBuilder().setOfferedCsn(csn)));
          }

          @Override
          public void onMessage(MessageLink link, Envelope message) {
            answers.add(message);
          }

          @Override
          public void onClose(MessageLink link) {}
        };
    Environment environment = fleet.simulation.getNode(NODE_A).start();
    environment
        .getMainLoop()
        .execute(
            () ->
                new ReconnectingLink(environment, Channel.RESUBMISSION, () -> MEMBERS, 0, handler)
                    .setEnabled(true));
    return answers;
  }

  private RestoreReport restoreGroup() {
    steps.destroyGroup();
    WITNESSES.forEach(fleet.cluster::startNode);
    RestoreReport report = steps.runRestore(runbook.backup(), null, /* acceptsGap= */ false);
    steps.startMembers();
    return report;
  }

  private void revokeAna(String session) {
    fleet.commitWrite(
        "hq-1",
        WriteRequest.createCall(
            session, 1, "revoke", Map.of("principal", "ana", "all_pending_writes", true)));
  }

  private WriteStatus submitAsAna(WriteRequest request, long waitMillis) {
    List<WriteResult> results =
        fleet.sendRequest(
            NODE_A,
            (service, responder) ->
                service.submitWrites(
                    RecoveryEnvironmentTest.ANA,
                    List.of(new WriteSubmission(request)),
                    waitMillis,
                    responder));
    return (WriteStatus) results.getFirst();
  }

  private List<ExceptionRecord> listExceptions() {
    return fleet.sendRequest(
        NODE_A,
        (service, responder) -> service.listExceptions(NodePair.CONTEXT, 0, 100, responder));
  }

  private Map<String, Object> readGapStatus() {
    return runbook.runCommand("gap-status", Map.of());
  }
}
