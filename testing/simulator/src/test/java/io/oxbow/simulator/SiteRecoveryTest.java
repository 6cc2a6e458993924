package io.oxbow.simulator;

import static io.oxbow.simulator.RecoveryCluster.NODE_A;
import static io.oxbow.simulator.RecoveryCluster.NODE_B;
import static io.oxbow.simulator.RecoveryCluster.NODE_C;
import static io.oxbow.simulator.RecoveryCluster.SITE;
import static io.oxbow.simulator.RecoveryCluster.createReceipt;
import static io.oxbow.simulator.RestoreRunbook.MEMBERS;
import static io.oxbow.simulator.RestoreRunbook.SITE_NODES;
import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.api.ErrorCode;
import io.oxbow.commit.CommitSettings;
import io.oxbow.commit.archive.ArchiveReplay;
import io.oxbow.commit.settings.AdmissionSettings;
import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.replication.ExceptionRecord;
import io.oxbow.service.NodeService;
import io.oxbow.service.ReadView;
import io.oxbow.service.RequestContext;
import io.oxbow.service.Responder;
import io.oxbow.service.SessionToken;
import io.oxbow.service.WriteResult;
import io.oxbow.service.WriteStatus;
import io.oxbow.service.WriteSubmission;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Recovery from the sites. The backup holds a stock of 100. */
final class SiteRecoveryTest extends RecoveryTestBase {
  /** Site by site, either site's first reservation or its second would find too little stock. */
  @Test
  void runsTheSitesWritesInTheirOldOrder() {
    startFleet(SETTINGS);
    fleet.commitWrite(NODE_A, createReceipt("a", 1, 50));
    fleet.commitWrite(OTHER_NODE, createReservation("b", 1, 150));
    fleet.commitWrite(OTHER_NODE, createReceipt("b", 2, 30));
    fleet.commitWrite(NODE_A, createReservation("a", 2, 25));
    runbook.waitForCommonStock();

    recoverGroup(600);

    assertThat(runbook.waitForCommonStock()).isEqualTo(5);
    assertThat(getStatus())
        .containsEntry("missing_nodes", List.of())
        .containsEntry("incomplete_nodes", List.of());
    assertThat(listWrites()).isEmpty();

    assertThat(fleet.commitWrite(NODE_B, createReservation("a", 2, 25)).csn())
        .isGreaterThan(1L << 45);
  }

  @Test
  void rejectedWriteStaysRejectedAndAWriteOfHeadquartersIsAMissingCsn() {
    startFleet(SETTINGS);
    long missingCsn = fleet.commitWrite("hq-1", createReservation("hq", 1, 100)).csn();
    WriteStatus rejection = fleet.submitWrite(NODE_A, createReservation("a", 1, 60), 10_000);
    assertThat(rejection.isRejected()).isTrue();

    recoverGroup(600);

    assertThat(runbook.waitForCommonStock()).isEqualTo(100);
    assertThat(fleet.submitWrite(NODE_A, createReservation("a", 1, 60), 10_000).detail())
        .isEqualTo(rejection.detail());
    assertThat(listWrites()).isEmpty();
    assertThat(getStatus())
        .containsEntry("lost_csns", List.of(List.of(missingCsn, (1L << 45) - 1)));

    recoverGroup(600);

    assertThat(getStatus())
        .containsEntry("lost_csns", List.of(List.of(missingCsn, (2L << 45) - 1)));
  }

  @Test
  void lateReportRunsASequenceBelowTheSessionsMarkAndAChangedVerdictIsListed() {
    startFleet(SETTINGS);
    fleet.commitWrite(NODE_A, createReceipt("roaming", 1, 50));
    runbook.waitForCommonStock();
    fleet.commitWrite(OTHER_NODE, createReservation("roaming", 2, 120));
    fleet.cutSite(SITE);

    recoverGroup(3);
    assertThat(getStatus()).containsEntry("missing_nodes", SimulatedCluster.getNodeNames(SITE));

    network.healAll();

    assertThat(runbook.waitForCommonStock()).isEqualTo(150);
    assertThat(listWrites()).containsExactly("verdict_changed roaming 2");

    List<ExceptionRecord> exceptions =
        fleet.sendRequest(
            OTHER_NODE,
            (service, responder) -> service.listExceptions(NodePair.CONTEXT, 0, 10, responder));
    assertThat(exceptions).hasSize(1);
    assertThat(Values.toJson(exceptions.getFirst().causes().getLast())).contains("verdict_changed");
  }

  @Test
  void headquartersRefusesScannersUntilTheRecoveryHasEnded() {
    startFleet(SETTINGS);
    fleet.commitWrite(NODE_A, createReservation("a", 1, 100));
    runbook.restoreGroup();
    RequestContext context = new RequestContext(RunContext.createCaller("ana"), SessionToken.EMPTY);
    List<WriteSubmission> competitor = List.of(new WriteSubmission(createReservation("h", 1, 100)));
    BiConsumer<NodeService, Responder<List<WriteResult>>> request =
        (service, responder) -> service.submitWrites(context, competitor, 0, responder);

    SessionTestBase.assertRefused(
        new ScriptedScanner(fleet.cluster).sendRequest("hq-1", request).refusal(),
        ErrorCode.NOT_READY);

    runbook.submitConfirmation(600);
    assertThat(runbook.waitForCommonStock()).isZero();
    WriteStatus verdict = (WriteStatus) fleet.sendRequest("hq-1", request).getFirst();
    assertThat(Values.toJavaMap(verdict.detail())).containsEntry("code", "insufficient_stock");
  }

  /**
   * Node c gets the writes' effects only, and the other two have long dropped them from the log.
   */
  @Test
  void recoversTwiceFromOneBackupWhileTheAcceptingNodeIsDown() {
    startFleet(SETTINGS);
    fleet.killNodes(List.of(NODE_C));
    commitReceipts(200);
    fleet.startNodes(List.of(NODE_C));
    fleet.killNodes(List.of(NODE_A));

    for (int count = 0; count < 2; count++) {
      recoverGroup(8);
      fleet.waitUntil(() -> fleet.getStatus(NODE_C).csn() == fleet.getStatus("hq-1").csn());
      assertThat(fleet.readStock(NODE_C, ReadView.COMMITTED)).isEqualTo(300);
      fleet.commitWrite(NODE_B, createReservation("b", count + 1, 1));
      fleet.commitWrite(NODE_B, createReceipt("c", count + 1, 1));
      fleet.simulation.runFor(5000);
    }
    fleet.startNodes(SITE_NODES);

    assertThat(runbook.waitForCommonStock()).isEqualTo(300);
    assertThat(listWrites()).isEmpty();
    assertThat(getStatus()).containsEntry("missing_nodes", List.of());
  }

  @Test
  void recoversAWriteWhoseVerdictCameInASnapshot() {
    startFleet(SETTINGS);
    commitWithoutVerdictAtSite();
    long snapshotCount = fleet.simulation.getCounterTotal("site_installed_snapshots");
    fleet.commitWrite(
        "hq-1",
        WriteRequest.createCall(
            "admin", 1, "put_site", fleet.cluster.describeSite(SITE, true, List.of())));
    fleet.simulation.runFor(10_000);
    SimulatedCluster.getNodeNames(SITE)
        .forEach(node -> MEMBERS.forEach(member -> network.resetLinks(node, member)));
    assertThat(fleet.getStatus(NODE_A).tentativeCount()).isEqualTo(1);
    network.healAll();
    assertThat(runbook.waitForCommonStock()).isEqualTo(110);
    assertThat(fleet.simulation.getCounterTotal("site_installed_snapshots"))
        .isGreaterThan(snapshotCount);

    restoreGroup();
    runbook.confirmGapWithoutCatalogChanges(600);

    assertThat(runbook.waitForCommonStock()).isEqualTo(110);
    assertThat(listWrites()).isEmpty();
  }

  @Test
  void nodeThatLearnsOfOldCommitsAfterItsOfferOffersAgain() {
    startFleet(SETTINGS);
    fleet.cutSite(SITE);
    fleet.simulation.runFor(10_000);
    fleet.submitWrite(NODE_B, createReceipt("b", 1, 10), 0);
    fleet.simulation.runFor(1000);
    network.healAll();
    network.isolate(List.of(NODE_B));
    fleet.waitUntil(() -> fleet.getStatus(NODE_A).tentativeCount() == 0);
    fleet.killNodes(List.of(NODE_A, NODE_C));
    MEMBERS.forEach(fleet::wipeNode);
    network.healAll();
    runbook.restoreGroup();
    runbook.submitConfirmation(600);
    fleet.simulation.runFor(15_000);
    assertThat((List<?>) getStatus().get("forked_nodes"))
        .map(Object::toString)
        .doesNotContain(NODE_B);

    MEMBERS.forEach(member -> network.cutOneWay(NODE_A, member));
    fleet.startNodes(List.of(NODE_A));

    fleet.waitUntil(() -> ((List<?>) getStatus().get("forked_nodes")).contains(NODE_B));
    confirmGap(1);
    assertThat(fleet.readStock("hq-1", ReadView.LATEST)).isEqualTo(110);
    assertThat(listWrites()).isEmpty();
  }

  @Test
  void stepThatABudgetInterruptsRunsEachWriteOnce() {
    CommitSettings settings = RecoveryCluster.COMMIT_SETTINGS;
    AdmissionSettings admission =
        SettingsRecords.replaceComponents(
            settings.admission(), Map.of("commandMemoryBytes", 2L << 10));
    runbook =
        RestoreRunbook.startFleetAndBackUp(
            1,
            SETTINGS,
            SettingsRecords.replaceComponents(settings, Map.of("admission", admission)),
            backup);
    fleet = runbook.fleet();
    network = fleet.simulation.getNetwork();
    commitReceipts(400);
    runbook.restoreGroup();

    runbook.submitConfirmation(600);

    assertThat(runbook.waitForCommonStock()).isEqualTo(500);
    assertThat(listWrites()).isEmpty();
  }

  @Test
  void quotaBoundsTheRetainedWritesAndTheReportSaysSo() {
    startFleet(
        SettingsRecords.replaceComponents(SETTINGS, Map.of("siteRetainedWriteBytes", 8L << 10)));
    commitReceipts(400);

    recoverGroup(600);

    long lostCount = 500 - runbook.waitForCommonStock();
    assertThat(lostCount).isBetween(1L, 399L);
    assertThat(listWrites())
        .hasSize((int) lostCount)
        .allMatch(write -> write.startsWith("write_lost many"));
    assertThat((List<?>) getStatus().get("incomplete_nodes")).isNotEmpty();
  }

  @Test
  void noSiteFollowsUntilEveryNodeHasReportedOrTheAdminEndsTheWait() {
    startFleet(SETTINGS);
    fleet.commitWrite(OTHER_NODE, createReceipt("b", 1, 10));
    fleet.killNodes(List.of(NODE_C));
    runbook.restoreGroup();
    runbook.submitConfirmation(600);
    fleet.simulation.runFor(20_000);

    assertThat(fleet.getStatus(OTHER_NODE).csn()).isLessThan(1L << 45);
    fleet.killNodes(MEMBERS);
    fleet.startNodes(MEMBERS);

    runbook.submitConfirmation(0);

    fleet.waitUntil(() -> fleet.getStatus(OTHER_NODE).csn() > 1L << 45);
    assertThat(fleet.readStock(OTHER_NODE, ReadView.COMMITTED)).isEqualTo(110);
  }

  /** Only node a sees the reservation rejected, and it misses the generation that commits it. */
  @Test
  void rejectionOfAnOlderGenerationStandsAndTheNewerCommitIsListed() {
    startFleet(SETTINGS);
    fleet.cutSite(SITE);
    fleet.commitWrite("hq-1", createReservation("hq", 1, 100));
    fleet.submitWrite(NODE_A, createReservation("a", 1, 60), 0);
    fleet.simulation.runFor(1000);
    fleet.killNodes(List.of(NODE_B, NODE_C));
    network.healAll();
    assertThat(fleet.submitWrite(NODE_A, createReservation("a", 1, 60), 20_000).isRejected())
        .isTrue();
    fleet.commitWrite(NODE_A, createReceipt("a", 2, 5));
    fleet.simulation.runFor(5000);
    fleet.killNodes(List.of(NODE_A));
    MEMBERS.forEach(fleet::wipeNode);
    fleet.startNodes(List.of(NODE_B, NODE_C));
    recoverGroup(5);
    fleet.waitUntil(() -> fleet.getStatus(NODE_B).tentativeCount() == 0);
    assertThat(fleet.readStock(NODE_B, ReadView.COMMITTED)).isEqualTo(40);
    MEMBERS.forEach(fleet::wipeNode);
    fleet.cluster.startNode(NODE_A);

    recoverGroup(600);

    assertThat(runbook.waitForCommonStock()).isEqualTo(105);
    assertThat(listWrites()).contains("verdict_changed a 1");
  }

  /**
   * The second site misses generation 1, so sequence 2 has a verdict only in generation 0, and
   * sequences 1 and 3 have one in generation 1. Node a reports their older copies if it misses that
   * generation too.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void writeOfAnOlderGenerationKeepsItsOrderOnlyWithOlderCopiesOfTheOthers(boolean hasOlderCopies) {
    startFleet(SETTINGS);
    List<WriteRequest> writes =
        List.of(
            createReceipt("roaming", 1, 50),
            createReservation("roaming", 2, 120),
            createReceipt("roaming", 3, 5));
    for (int index = 0; index < writes.size(); index++) {
      fleet.commitWrite(index == 1 ? OTHER_NODE : NODE_A, writes.get(index));
      runbook.waitForCommonStock();
    }
    fleet.cutSite(RecoveryCluster.OTHER_SITE);
    if (hasOlderCopies) {
      fleet.killNodes(List.of(NODE_A));
    }
    recoverGroup(5);
    fleet.waitUntil(() -> fleet.getStatus(NODE_B).csn() > 1L << 45);
    fleet.simulation.runFor(5000);
    MEMBERS.forEach(fleet::wipeNode);
    network.healAll();
    if (hasOlderCopies) {
      fleet.cluster.startNode(NODE_A);
    }

    recoverGroup(600);

    assertThat(runbook.waitForCommonStock()).isEqualTo(hasOlderCopies ? 35 : 155);
    assertThat(listWrites())
        .isEqualTo(hasOlderCopies ? List.of() : List.of("verdict_changed roaming 2"));
  }

  @Test
  void archiveReplaysARecovery(@TempDir Path archive) {
    startFleetWithArchive(archive);
    commitReceipts(20);
    recoverGroup(600);
    // A site may follow only after its feed's stall timeout of 5 s and a new subscription.
    fleet.simulation.runFor(7000);
    long csn = fleet.getStatus("hq-1").csn();

    assertThat(restoreFromArchive(new ArchiveReplay(archive, 0)).forkCsn()).isEqualTo(csn);

    assertThat(runbook.waitForCommonStock()).isEqualTo(120);
    assertThat(listWrites()).isEmpty();
  }

  /** Nodes b and c are released, but cannot get the restored state from headquarters. */
  @Test
  void nodeThatHasResubmittedFollowsItsPeerWhileTheSiteIsCut() {
    startFleet(SETTINGS);
    fleet.commitWrite(NODE_A, createReceipt("a", 1, 10));
    recoverGroup(600);
    fleet.simulation.runFor(30);
    assertThat(fleet.getStatus(NODE_B).csn()).isLessThan(1L << 45);
    fleet.killNodes(List.of(NODE_B, NODE_C));
    fleet.waitUntil(() -> fleet.getStatus(NODE_A).csn() > 1L << 45);
    fleet.cutSite(SITE);

    fleet.startNodes(List.of(NODE_B, NODE_C));

    assertThat(fleet.getStatus(NODE_B).csn()).isGreaterThan(1L << 45);
    assertThat(fleet.readStock(NODE_C, ReadView.COMMITTED)).isEqualTo(110);
  }

  /** Commits a receipt of 10, whose verdict a one-way cut keeps from the site. */
  private void commitWithoutVerdictAtSite() {
    long stock = fleet.readStock("hq-1", ReadView.LATEST);
    fleet.submitWrite(NODE_A, createReceipt("a", 1, 10), 0);
    fleet.simulation.runFor(15);
    for (String member : MEMBERS) {
      SimulatedCluster.getNodeNames(SITE).forEach(node -> network.cutOneWay(member, node));
    }
    fleet.waitUntil(() -> fleet.readStock("hq-1", ReadView.LATEST) == stock + 10);
  }

  private void commitReceipts(int count) {
    for (int sequence = 1; sequence <= count; sequence++) {
      fleet.submitWrite(NODE_A, createReceipt("many", sequence, 1), 0);
      fleet.simulation.runFor(20);
    }
    fleet.simulation.runFor(5000);
  }
}
