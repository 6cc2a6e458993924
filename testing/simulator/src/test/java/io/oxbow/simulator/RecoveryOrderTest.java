package io.oxbow.simulator;

import static io.oxbow.simulator.RecoveryCluster.NODE_A;
import static io.oxbow.simulator.RecoveryCluster.NODE_B;
import static io.oxbow.simulator.RecoveryCluster.NODE_C;
import static io.oxbow.simulator.RecoveryCluster.OTHER_SITE;
import static io.oxbow.simulator.RecoveryCluster.SITE;
import static io.oxbow.simulator.RecoveryCluster.createReceipt;
import static io.oxbow.simulator.RestoreRunbook.MEMBERS;
import static io.oxbow.simulator.RestoreRunbook.createRecovery;
import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.api.ErrorCode;
import io.oxbow.commit.PendingRestore;
import io.oxbow.engine.WriteLink;
import io.oxbow.engine.WriteRequest;
import io.oxbow.service.ReadView;
import io.oxbow.service.Refusal;
import io.oxbow.service.WriteResult;
import io.oxbow.service.WriteSubmission;
import io.oxbow.site.log.SingleDiskRange;
import io.oxbow.testkit.ExpectedFailure;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A session keeps its order although the nodes that hold its writes report at different times. */
final class RecoveryOrderTest extends RecoveryTestBase {
  private static final WriteRequest RECEIPT = createReceipt("a", 1, 50);

  /** Only the receipt makes it possible. */
  private static final WriteRequest RESERVATION = createReservation("a", 2, 120);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void writeWaitsForThePredecessorThatOnlyAMissingNodeHolds(boolean changesLeader) {
    commitReceiptAtNodeAAlone();
    fleet.commitWrite(NODE_B, RESERVATION);
    fleet.commitWrite(OTHER_NODE, createReceipt("b", 1, 1));

    recoverGroup(3);
    fleet.waitUntil(() -> fleet.getStatus(OTHER_NODE).csn() > 1L << 45);
    assertThat(fleet.readStock("hq-1", ReadView.LATEST)).isEqualTo(101);
    assertThat(getStatus()).containsEntry("held_replica_sets", List.of(SITE));
    if (changesLeader) {
      fleet.killNodes(MEMBERS);
      fleet.startNodes(MEMBERS);
    }
    fleet.simulation.runFor(20_000);
    fleet.cluster.startNode(NODE_A);

    assertRecoveredInOrder(31);
  }

  @Test
  void newWriteDoesNotOvertakeThePredecessorThatOnlyAMissingNodeHolds() {
    commitReceiptAtNodeAAlone();
    recoverGroup(3);

    assertThat(fleet.submitWrite(NODE_B, RESERVATION, 20_000).isTentative()).isTrue();
    fleet.cluster.startNode(NODE_A);

    assertRecoveredInOrder(30);
  }

  /** Node a holds the receipt without its verdict, and reports before it hears from its peers. */
  @Test
  void recoveryWaitsForALaggingNodeToLearnItsVerdicts() {
    startFleet(SETTINGS);
    fleet.killNodes(List.of(NODE_B, NODE_C));
    fleet.simulation.runFor(10_000);
    fleet.submitWrite(NODE_A, RECEIPT, 0);
    MEMBERS.forEach(member -> network.cutOneWay(member, NODE_A));
    fleet.waitUntil(() -> fleet.readStock("hq-1", ReadView.LATEST) == 150);
    network.isolate(List.of(NODE_A));
    fleet.startNodes(List.of(NODE_B, NODE_C));
    fleet.simulation.runFor(5000);
    fleet.commitWrite(NODE_B, RESERVATION);
    MEMBERS.forEach(fleet::wipeNode);
    MEMBERS.forEach(member -> network.heal(member, NODE_A));

    fleet.commitWrite("hq-1", createRecovery(restoreGroup(), 600));
    fleet.waitUntil(() -> getStatus().get("missing_nodes").equals(List.of()));
    fleet.simulation.runFor(5000);
    network.healAll();

    assertRecoveredInOrder(30);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void heldSetFollowsOnceTheMissingNodeIsReplacedOrGivenUp(boolean replacesDisk) {
    commitReceiptAtNodeAAlone();
    fleet.commitWrite(NODE_B, createReceipt("a", 2, 5));
    PendingRestore restore = restoreGroup();
    recoverHistory(restore, 3);
    assertThat(getStatus()).containsEntry("held_replica_sets", List.of(SITE));

    if (replacesDisk) {
      fleet.wipeNode(NODE_A);
      fleet.cluster.startNode(NODE_A);
    } else {
      fleet.commitWrite("hq-1", createRecovery(restore, 0));
    }

    fleet.waitUntil(() -> fleet.getStatus(NODE_B).csn() > 1L << 45);
    assertThat(fleet.readStock("hq-1", ReadView.LATEST)).isEqualTo(105);
    assertThat(getStatus()).containsEntry("held_replica_sets", List.of());
  }

  /** Each late write requires its predecessor, which is far behind the session's mark by then. */
  @Test
  void lateReportFillsAnyNumberOfGaps() {
    startFleet(SETTINGS);
    int writeCount = 1200;
    for (long sequence = 1; sequence <= writeCount; sequence++) {
      WriteRequest receipt = createReceipt("roaming", sequence, 1);
      boolean isLate = sequence % 2 == 0;
      fleet.commitWrite(
          isLate ? OTHER_NODE : NODE_A,
          isLate ? receipt.withRequires(List.of(sequence - 1)) : receipt);
    }
    fleet.cutSite(OTHER_SITE);
    recoverGroup(3);

    network.healAll();

    assertThat(runbook.waitForCommonStock()).isEqualTo(100 + writeCount);
    assertThat(listWrites()).isEmpty();
  }

  @Test
  void siteThatMissedARecoveryReportsAfterARestoreWithoutOne(@TempDir Path laterBackup) {
    startFleet(SETTINGS);
    fleet.commitWrite(NODE_A, RECEIPT);
    fleet.cutSite(SITE);
    recoverGroup(3);
    fleet.simulation.runFor(5000);
    runbook = RestoreRunbook.takeBackup(fleet, laterBackup);
    fleet.commitWrite(OTHER_NODE, createReceipt("mistake", 1, 999));
    runbook.authorizeHistory(restoreGroup());
    assertThat(getStatus()).containsEntry("missing_nodes", SimulatedCluster.getNodeNames(SITE));

    network.healAll();

    assertThat(runbook.waitForCommonStock()).isEqualTo(150);
    assertThat(getStatus()).containsEntry("missing_nodes", List.of());
  }

  /**
   * Sequence 1 has a verdict only in generation 1, sequence 3 only in 0, and sequence 2 is lost.
   */
  @Test
  void writeOfAnOlderGenerationFollowsAnEarlierWriteAcrossALostSequence() {
    startFleet(SETTINGS);
    WriteRequest last = createReservation("a", 3, 120);
    fleet.commitWrite(NODE_A, RECEIPT);
    fleet.commitWrite("hq-1", createReceipt("a", 2, 1));
    runbook.waitForCommonStock();
    fleet.commitWrite(OTHER_NODE, last);
    fleet.cutSite(OTHER_SITE);
    recoverGroup(5);
    fleet.simulation.runFor(10_000);
    MEMBERS.forEach(fleet::wipeNode);
    network.healAll();

    recoverGroup(600);

    assertThat(runbook.waitForCommonStock()).isEqualTo(30);
    assertThat(getVerdict(RECEIPT).csn()).isLessThan(getVerdict(last).csn());
  }

  /**
   * The session alternates between three sites, of which only the first follows generation 1. The
   * third is late in the second recovery.
   */
  @Test
  void lateWriteOfAnOlderGenerationPrecedesItsPostponedSuccessors() {
    startFleet(SETTINGS);
    List<WriteRequest> writes = new ArrayList<>();
    for (int siteIndex : new int[] {0, 2, 1, 0, 1, 2, 1}) {
      writes.add(createReceipt("a", writes.size() + 1, 1));
      fleet.commitWrite(SimulatedCluster.SITES.get(siteIndex) + "-a", writes.getLast());
      runbook.waitForCommonStock();
    }
    fleet.cutSite(SITE);
    fleet.commitWrite("hq-1", createRecovery(restoreGroup(), 600));
    fleet.waitUntil(() -> getStatus().get("reported_node_count").equals(6));
    network.healAll();
    fleet.cutSite(OTHER_SITE);
    fleet.cutSite(RestoreRunbook.THIRD_SITE);
    fleet.simulation.runFor(20_000);
    assertThat(fleet.getStatus(NODE_A).csn()).isGreaterThan(1L << 45);
    MEMBERS.forEach(fleet::wipeNode);
    network.healAll();
    fleet.cutSite(RestoreRunbook.THIRD_SITE);

    recoverGroup(5);
    network.healAll();

    assertThat(runbook.waitForCommonStock()).isEqualTo(107);
    assertThat(writes.stream().map(write -> getVerdict(write).csn())).isSorted();
  }

  /** The other session's reservation needs the roaming session's second receipt. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void roamingSessionKeepsItsOrderAlthoughASiteIsLate(boolean changesLeader) {
    startFleet(SETTINGS);
    fleet.commitWrite(NODE_A, RECEIPT);
    runbook.waitForCommonStock();
    fleet.commitWrite(OTHER_NODE, RESERVATION);
    fleet.commitWrite(OTHER_NODE, createReceipt("a", 3, 500));
    fleet.commitWrite(OTHER_NODE, createReservation("b", 1, 500));
    fleet.cutSite(SITE);

    recoverGroup(3);
    assertThat(getStatus()).containsEntry("held_replica_sets", List.of(OTHER_SITE));
    if (changesLeader) {
      fleet.killNodes(MEMBERS);
      fleet.startNodes(MEMBERS);
    }
    assertThat(fleet.submitWrite(OTHER_NODE, createReservation("a", 4, 30), 20_000).isTentative())
        .isTrue();
    network.healAll();

    assertRecoveredInOrder(0);
  }

  @Test
  void writeOfAThirdSetWaitsForTheHeldWriteThatItRead() {
    startFleet(SETTINGS);
    fleet.commitWrite("hq-1", RECEIPT);
    runbook.waitForCommonStock();
    fleet.commitWrite(OTHER_NODE, WriteRequest.createCall("a", 2, "noop", Map.of()));
    fleet.commitWrite(OTHER_NODE, createReceipt("b", 1, 500));
    fleet.commitWrite(RestoreRunbook.THIRD_SITE + "-a", createReservation("c", 1, 590));
    fleet.killNodes(List.of(NODE_C));
    recoverGroup(3);

    fleet.startNodes(List.of(NODE_C));

    assertThat(runbook.waitForCommonStock()).isEqualTo(10);
    assertThat(listWrites()).isEmpty();
  }

  /** The predecessor was headquarters', so no report fills the gap. */
  @Test
  void heldSetFollowsOnceTheMissingNodeOfAnotherSetIsReplaced() {
    startFleet(SETTINGS);
    fleet.commitWrite("hq-1", RECEIPT);
    runbook.waitForCommonStock();
    fleet.commitWrite(OTHER_NODE, createReceipt("a", 2, 5));
    fleet.wipeNode(NODE_C);
    recoverGroup(3);
    fleet.simulation.runFor(10_000);
    assertThat(getStatus()).containsEntry("held_replica_sets", List.of(OTHER_SITE));

    fleet.cluster.startNode(NODE_C);
    fleet.simulation.runFor(1000);

    assertThat(runbook.waitForCommonStock()).isEqualTo(105);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void newWriteAtAnotherSiteDoesNotOvertakeALateSite(boolean changesLeader) {
    PendingRestore restore = loseReceiptOfACutSite();
    fleet.submitWrite(OTHER_NODE, RESERVATION, 0);
    recoverHistory(restore, 3);
    fleet.simulation.runFor(10_000);
    if (changesLeader) {
      fleet.killNodes(MEMBERS);
      fleet.startNodes(MEMBERS);
    }
    for (int sequence = 1; sequence <= 3; sequence++) {
      fleet.commitWrite(RestoreRunbook.THIRD_SITE + "-a", createReceipt("c", sequence, 1));
    }
    fleet.simulation.runFor(60_000);
    assertThat(getStatus()).containsEntry("held_replica_sets", List.of(OTHER_SITE));

    network.healAll();

    assertRecoveredInOrder(33);
  }

  /** The backup shows that a site has served the session. */
  @Test
  void newWriteAtHeadquartersWaitsForALateSite() {
    startFleet(SETTINGS);
    WriteRequest receipt = createReceipt("s", 2, 50);
    fleet.commitWrite(NODE_A, receipt);
    ScriptedScanner application = new ScriptedScanner(fleet.cluster);
    WriteRequest lostReceipt = createReceipt("lost-at-hq", 1, 1);
    application.logWrite("hq-1", lostReceipt);
    fleet.cutSite(SITE);
    recoverGroup(3);
    WriteRequest reservation = createSuccessor(receipt, 120);

    SessionTestBase.assertRefused(sendToHeadquarters(reservation).refusal(), ErrorCode.NOT_READY);
    assertThat(application.decideWrite("hq-1", createSuccessor(lostReceipt, 1)).isRejected())
        .isFalse();
    network.healAll();
    runbook.waitForCommonStock();

    fleet.commitWrite("hq-1", reservation);
    assertThat(runbook.waitForCommonStock()).isEqualTo(29);
  }

  /** Every write of the session is at the late site. */
  @Test
  void newWriteAtHeadquartersDoesNotOvertakeASessionThatOnlyALateSiteKnows() {
    recoverHistory(loseReceiptOfACutSite(), 3);

    Refusal refusal = sendToHeadquarters(createSuccessor(RECEIPT, 120)).refusal();

    SessionTestBase.assertRefused(refusal, ErrorCode.NOT_READY);
  }

  /** The predecessor was headquarters'. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void siteThatIsAddedAfterACompleteRecoveryHoldsNoUpload(boolean changesLeader) {
    fleet = new RecoveryCluster(1, SETTINGS, SITE, OTHER_SITE);
    fleet.startSite(SITE);
    fleet.startSite(OTHER_SITE);
    fleet.commitWrite(NODE_A, createReceipt("s", 1, 100));
    runbook = RestoreRunbook.takeBackup(fleet, backup);
    fleet.commitWrite("hq-1", RECEIPT);
    recoverGroup(600);
    fleet.simulation.runFor(10_000);

    commitCall(
        "hq-1",
        "put_site",
        fleet.cluster.describeSite(RestoreRunbook.THIRD_SITE, false, List.of()));
    if (changesLeader) {
      fleet.killNodes(MEMBERS);
      fleet.startNodes(MEMBERS);
    }
    fleet.simulation.runFor(5000);

    fleet.commitWrite(NODE_A, createSuccessor(RECEIPT, 10));
  }

  /** The node never reports, and the next leader cannot see that it follows the history. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void nodeWithAnEmptyDiskDoesNotReopenACompleteRecovery(boolean isWipedBeforeRecovery) {
    startFleet(SETTINGS);
    fleet.commitWrite("hq-1", RECEIPT);
    if (isWipedBeforeRecovery) {
      fleet.wipeNode(NODE_C);
    }
    recoverGroup(3);
    fleet.simulation.runFor(10_000);
    fleet.wipeNode(NODE_C);
    fleet.startNodes(List.of(NODE_C));
    fleet.simulation.runFor(10_000);

    fleet.cutSite(SITE);
    fleet.killNodes(MEMBERS);
    fleet.startNodes(MEMBERS);
    fleet.simulation.runFor(5000);

    fleet.commitWrite(OTHER_NODE, createSuccessor(RECEIPT, 10));
  }

  @Test
  void heldUploadContinuesOnceTheLateSiteIsGivenUp() {
    PendingRestore restore = loseReceiptOfACutSite();
    WriteRequest receipt = createReceipt("a", 2, 5);
    fleet.submitWrite(OTHER_NODE, receipt, 0);
    recoverHistory(restore, 3);
    assertThat(fleet.submitWrite(OTHER_NODE, receipt, 20_000).isTentative()).isTrue();

    fleet.commitWrite("hq-1", createRecovery(restore, 0));

    fleet.commitWrite(OTHER_NODE, receipt);
    fleet.simulation.runFor(3000);
    assertThat(getStatus()).containsEntry("held_replica_sets", List.of());
  }

  /** The first write's site is late in the first recovery, or retired before two. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void writeThatReusedASequenceDoesNotReplaceTheFirst(boolean isRetired) {
    startFleet(SETTINGS);
    fleet.cutSite(SITE);
    fleet.commitWrite(OTHER_NODE, RECEIPT);
    fleet.submitWrite(NODE_A, createReceipt("a", 1, 7), 0);
    network.healAll();
    runbook.waitForCommonStock();
    if (isRetired) {
      commitCall("hq-1", "remove_site", Map.of("site", OTHER_SITE));
      recoverWithRetiredSite();
      recoverWithRetiredSite();
    } else {
      fleet.cutSite(OTHER_SITE);
      recoverGroup(3);
      network.healAll();
    }
    fleet.simulation.runFor(20_000);

    assertThat(fleet.readStock("hq-1", ReadView.LATEST)).isEqualTo(150);
  }

  /** The cut site's copy of the count has not observed the receipt. */
  @Test
  void retiredSitesCopyRunsAgainAlthoughAnotherSiteHasANewerVerdict() {
    startFleet(SETTINGS);
    runbook.waitForCommonStock();
    WriteRequest count =
        WriteRequest.createCall(
            "b", 1, "count_stock", Map.of("partition", "global", "sku", "bolt", "counted", 10));
    fleet.cutSite(SITE);
    fleet.commitWrite(OTHER_NODE, RECEIPT);
    fleet.commitWrite(OTHER_NODE, count);
    fleet.submitWrite(NODE_A, count, 0);
    network.healAll();
    runbook.waitForCommonStock();
    commitCall("hq-1", "remove_site", Map.of("site", OTHER_SITE));

    recoverWithRetiredSite();
    recoverWithRetiredSite();

    assertThat(fleet.readStock("hq-1", ReadView.LATEST)).isEqualTo(10);
  }

  /** The retired nodes stay in generation 0, and the receipt's site moves on. */
  @Test
  void retiredSiteKeepsItsPositionThroughFurtherRestores() {
    startFleet(SETTINGS);
    fleet.commitWrite(NODE_A, RECEIPT);
    runbook.waitForCommonStock();
    fleet.commitWrite(OTHER_NODE, createReservation("b", 1, 120));
    commitCall("hq-1", "remove_site", Map.of("site", OTHER_SITE));

    for (int count = 0; count < 3; count++) {
      recoverWithRetiredSite();

      assertThat(fleet.readStock("hq-1", ReadView.LATEST)).isEqualTo(30);
    }
  }

  @Test
  void nodeThatMissedTheRecoveryServesWhileItsSiteIsCut() {
    startFleet(SETTINGS);
    fleet.commitWrite(NODE_A, RECEIPT);
    runbook.waitForCommonStock();
    fleet.killNodes(List.of(NODE_C));
    recoverGroup(3);
    fleet.simulation.runFor(10_000);
    assertThat(fleet.getStatus(NODE_A).csn()).isGreaterThan(1L << 45);
    fleet.cutSite(SITE);

    fleet.cluster.startNode(NODE_C);
    fleet.simulation.runFor(30_000);

    ExpectedFailure.expectFailure(
        "unreported-node-not-ready", () -> assertThat(fleet.cluster.isReady(NODE_C)).isTrue());
    fleet.killNodes(List.of(NODE_A, NODE_B));
    fleet.waitUntil(() -> fleet.cluster.isReady(NODE_C));
  }

  /** Returns the session's next write, from a client that has the verdict of {@code previous}. */
  private static WriteRequest createSuccessor(WriteRequest previous, long reservedQuantity) {
    return createReservation(previous.session(), previous.sequence() + 1, reservedQuantity)
        .withLink(WriteLink.createAfter(previous.session(), previous.sequence()))
        .withAcknowledgedSequence(previous.sequence());
  }

  private SimulatedCluster.Answer<List<WriteResult>> sendToHeadquarters(WriteRequest request) {
    return new ScriptedScanner(fleet.cluster)
        .sendRequest(
            "hq-1",
            (service, responder) ->
                service.submitWrites(
                    NodePair.CONTEXT, List.of(new WriteSubmission(request)), 0, responder));
  }

  /** The other sites have seen the receipt's verdict, and do not follow the restore yet. */
  private PendingRestore loseReceiptOfACutSite() {
    startFleet(SETTINGS);
    fleet.commitWrite(NODE_A, RECEIPT);
    runbook.waitForCommonStock();
    fleet.cutSite(SITE);
    PendingRestore restore = restoreGroup();
    fleet.simulation.runFor(10_000);
    return restore;
  }

  /** Nodes b and c get only the receipt's effects and verdict. Node a then goes down. */
  private void commitReceiptAtNodeAAlone() {
    startFleet(SETTINGS);
    fleet.killNodes(List.of(NODE_B, NODE_C));
    fleet.simulation.runFor(10_000);
    fleet.commitWrite(NODE_A, RECEIPT);
    // As after a power loss before the node has recorded that its peers need a copy.
    fleet.killNodes(List.of(NODE_A));
    SingleDiskRange.EMPTY.write(fleet.getDisk(NODE_A));
    fleet.startNodes(List.of(NODE_A, NODE_B, NODE_C));
    runbook.waitForCommonStock();
    fleet.killNodes(List.of(NODE_A));
    fleet.simulation.runFor(10_000);
  }

  private void recoverWithRetiredSite() {
    fleet.simulation.runFor(10_000);
    PendingRestore restore = restoreGroup();
    commitCall("hq-1", "remove_site", Map.of("site", OTHER_SITE));
    recoverHistory(restore, 600);
  }

  private void assertRecoveredInOrder(long expectedStock) {
    fleet.simulation.runFor(1000);
    assertThat(runbook.waitForCommonStock()).isEqualTo(expectedStock);
    assertThat(getVerdict(RECEIPT).csn()).isLessThan(getVerdict(RESERVATION).csn());
    assertThat(listWrites()).isEmpty();
    assertThat(getStatus()).containsEntry("held_replica_sets", List.of());
  }
}
