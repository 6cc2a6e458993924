package io.oxbow.simulator;

import static io.oxbow.simulator.RecoveryCluster.NODE_A;
import static io.oxbow.simulator.RecoveryCluster.NODE_B;
import static io.oxbow.simulator.RecoveryCluster.NODE_C;
import static io.oxbow.simulator.RecoveryCluster.OTHER_SITE;
import static io.oxbow.simulator.RecoveryCluster.SITE;
import static io.oxbow.simulator.RecoveryCluster.createReceipt;
import static io.oxbow.testkit.ExpectedFailure.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.api.ErrorCode;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.runtime.Channel;
import io.oxbow.service.ReadView;
import io.oxbow.service.WriteResult;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A reservation is recovered after the receipt that it needs, although both verdicts have expired.
 * The receipt follows a verdict of its origin that has not.
 */
final class ExpiredOrderTest extends RecoveryTestBase {
  private static final WriteRequest RETAINED = createReceipt("unacknowledged", 1, 1);
  private static final WriteRequest RECEIPT = createReceipt("a", 1, 500);
  private static final String LAST_OTHER_NODE = "site-002-c";

  @BeforeEach
  void setUp() {
    startFleetWithExpiringVerdicts();
  }

  @ParameterizedTest
  @ValueSource(strings = {NODE_B, OTHER_NODE})
  void writeFollowsACommitThatItsNodeHadSeen(String node) {
    fleet.commitWrite(NODE_A, RETAINED);
    fleet.commitWrite(NODE_A, RECEIPT);
    runbook.waitForCommonStock();
    WriteRequest reservation = createReservation("b", 1, 601);
    fleet.commitWrite(node, reservation);
    expireVerdicts(NODE_C, RECEIPT);
    expireVerdicts(node, reservation);

    assertReservationIsRecovered();
  }

  /** Node b's copy arrives after the successor, and is listed if its prediction differs. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void writeWithALateCopyKeepsItsPosition(boolean isCopyListed) {
    network.isolate(List.of(NODE_B));
    fleet.commitWrite(NODE_A, RECEIPT);
    WriteRequest reservation = createReservation("b", 1, isCopyListed ? 600 : 100);
    fleet.submitWrite(NODE_B, reservation, 0);
    fleet.commitWrite(NODE_A, reservation);
    WriteRequest successor = createReceipt("b", 2, 1);
    fleet.commitWrite(NODE_A, successor);
    network.healAll();
    long stock = runbook.waitForCommonStock();
    expireVerdicts(NODE_A, successor);
    assertThat(listExceptions(NODE_A)).hasSize(isCopyListed ? 1 : 0);

    recoverGroup(600);

    assertThat(runbook.waitForCommonStock()).isEqualTo(stock);
    List<String> causes = listCauseCodes(NODE_A).stream().flatMap(List::stream).toList();
    if (isCopyListed) {
      expectFailure(
          "gap-reorders-write-with-listed-copy",
          () -> assertThat(causes).doesNotContain("late_write"));
    } else {
      assertThat(causes).isEmpty();
    }
  }

  @Test
  void writeFollowsATentativeWriteThatItsNodeHadSeen() {
    fleet.cutSite(SITE);
    fleet.submitWrite(NODE_A, RETAINED, 0);
    fleet.submitWrite(NODE_A, RECEIPT, 0);
    fleet.simulation.runFor(2000);
    WriteRequest reservation = createReservation("b", 1, 601);
    fleet.submitWrite(NODE_B, reservation, 0);
    network.healAll();
    runbook.waitForCommonStock();
    expireVerdicts(NODE_C, RECEIPT);
    expireVerdicts(NODE_C, reservation);

    assertReservationIsRecovered();
  }

  /** The reservation's site is cut, and so has seen none of the session's earlier writes. */
  @Test
  void sessionKeepsItsOrderAcrossManyLostWrites() {
    ScriptedScanner scanner = new ScriptedScanner(fleet.cluster);
    fleet.cutSite(OTHER_SITE);
    fleet.commitWrite(NODE_A, RETAINED);
    scanner.decideWrite(NODE_A, RECEIPT);
    for (int sequence = 2; sequence < 100; sequence++) {
      scanner.logWrite("hq-1", WriteRequest.createCall("a", sequence, "noop", Map.of()));
    }
    WriteRequest reservation = createReservation("a", 100, 601);
    scanner.logWrite(OTHER_NODE, reservation);
    network.healAll();
    runbook.waitForCommonStock();
    expireVerdicts(OTHER_NODE, reservation);

    assertReservationIsRecovered();
  }

  /** The cut site predicts a rejection, since it has not seen the receipt that commits first. */
  @Test
  void writeWithAnUnpredictedVerdictKeepsItsPosition() {
    fleet.cutSite(OTHER_SITE);
    fleet.commitWrite(NODE_A, RETAINED);
    fleet.commitWrite(NODE_A, RECEIPT);
    WriteRequest reservation = createReservation("b", 1, 601);
    fleet.submitWrite(OTHER_NODE, reservation, 0);
    network.healAll();
    runbook.waitForCommonStock();
    expireVerdicts(NODE_C, RECEIPT);
    expireVerdicts(OTHER_NODE, reservation);

    assertReservationIsRecovered();
  }

  /** The cut site's reservation is accepted first and commits last, as it was predicted. */
  @Test
  void writeOfACutSiteKeepsItsPosition() {
    commitAndExpireWriteOfCutSite(() -> {});

    assertNoVerdictChanges();
  }

  @Test
  void replacedDisksKeepThePosition() {
    commitAndExpireWriteOfCutSite(() -> {});
    for (String node : SimulatedCluster.getNodeNames(OTHER_SITE)) {
      fleet.wipeNode(node);
      fleet.startNodes(List.of(node));
      fleet.waitUntil(
          () -> fleet.getStatus(node).details().get("has_uncopied_writes").equals(false));
    }

    assertNoVerdictChanges();
  }

  /** The node holds the write, and is down from before its commit until after its expiry. */
  @Test
  void nodeThatNeverSawTheVerdictKeepsThePosition() {
    commitAndExpireWriteOfCutSite(() -> fleet.killNodes(List.of(LAST_OTHER_NODE)));
    // The new disks have no frames, so the node catches up by a snapshot.
    for (String node : List.of(OTHER_NODE, "site-002-b")) {
      fleet.wipeNode(node);
      fleet.startNodes(List.of(node));
      fleet.simulation.runFor(10_000);
    }
    fleet.startNodes(List.of(LAST_OTHER_NODE));
    fleet.simulation.runFor(10_000);

    assertNoVerdictChanges();
  }

  @Test
  void damagedCommitOrderIsCopiedAgain() {
    commitAndExpireWriteOfCutSite(() -> {});
    flushSiteStores();
    fleet.killNodes(List.of(LAST_OTHER_NODE));
    var _ = fleet.getDisk(LAST_OTHER_NODE).flipRandomBit("commit-order/progress");
    fleet.startNodes(List.of(LAST_OTHER_NODE));
    fleet.simulation.runFor(10_000);

    assertNoVerdictChanges();
  }

  /** No peer has the commit order, as after an upgrade, so the store's verdicts supply it. */
  @Test
  void commitOrderIsFilledFromTheStoredVerdicts() {
    WriteRequest lastReservation = commitWriteOfCutSite(() -> {});
    List<String> nodes = SimulatedCluster.getNodeNames(OTHER_SITE);
    flushSiteStores();
    fleet.killNodes(nodes);
    nodes.forEach(node -> fleet.getDisk(node).delete("commit-order"));
    fleet.startNodes(nodes);
    expireVerdicts(OTHER_NODE, lastReservation);

    assertNoVerdictChanges();
  }

  /** A restart then applies none of the earlier frames again. */
  private void flushSiteStores() {
    commitFillers("flushed", 300);
    fleet.simulation.runFor(30_000);
  }

  private void commitAndExpireWriteOfCutSite(Runnable beforeHeal) {
    expireVerdicts(OTHER_NODE, commitWriteOfCutSite(beforeHeal));
  }

  /** Returns that write. The other site's verdicts have expired by then. */
  private WriteRequest commitWriteOfCutSite(Runnable beforeHeal) {
    runbook.waitForCommonStock();
    fleet.cutSite(OTHER_SITE);
    WriteRequest lastReservation = createReservation("b", 1, 100);
    fleet.submitWrite(OTHER_NODE, lastReservation, 0);
    commitFillers("before", 1);
    fleet.commitWrite(NODE_A, createReservation("a", 1, 100));
    WriteRequest receipt = createReceipt("a", 2, 100);
    fleet.commitWrite(NODE_A, receipt);
    fleet.simulation.runFor(2000);
    beforeHeal.run();
    network.healAll();
    fleet.waitUntil(() -> fleet.readStock(NODE_A, ReadView.COMMITTED) == 0);
    expireVerdicts(NODE_A, receipt);
    return lastReservation;
  }

  private void assertNoVerdictChanges() {
    assertReservationIsRecovered();
    assertThat(listWrites()).noneMatch(write -> write.startsWith("verdict_changed"));
  }

  /**
   * The first recovery gives the listed rejection a CSN of its generation, which must not move the
   * site's receipt behind the other site's reservation.
   */
  @Test
  void secondRecoveryKeepsTheOrderAfterAListedRejection() {
    fleet.cutSite(SITE);
    fleet.submitWrite(NODE_A, createReservation("loser", 1, 100), 0);
    fleet.submitWrite(NODE_A, RECEIPT, 0);
    fleet.commitWrite(OTHER_NODE, createReservation("b", 1, 100));
    network.healAll();
    runbook.waitForCommonStock();
    WriteRequest reservation = createReservation("b", 2, 500);
    fleet.commitWrite(OTHER_NODE, reservation);
    assertReservationIsRecovered();
    expireVerdicts(NODE_C, createReservation("loser", 1, 100));
    expireVerdicts(NODE_C, RECEIPT);
    expireVerdicts(OTHER_NODE, reservation);

    assertReservationIsRecovered();
  }

  /**
   * Node c's write has an earlier stamp than the receipt, but commits after the other site has seen
   * that.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lateCommitOfAPeerKeepsTheOrderOfTwoSites(boolean truncatesLog) {
    WriteRequest reservation = commitReservationBeforeLateBacklog();
    commitFillers("after", truncatesLog ? 200 : 0);
    expireVerdicts(NODE_A, RECEIPT);
    expireVerdicts(OTHER_NODE, reservation);

    assertReservationIsRecovered();
  }

  @Test
  void lateCommitOfAPeerKeepsTheOrderAfterTheOtherNodesRestart() {
    WriteRequest reservation = commitReservationBeforeLateBacklog();
    for (List<String> nodes : List.of(List.of(NODE_A, NODE_B), List.of(NODE_B, NODE_A))) {
      fleet.killNodes(nodes);

      for (String node : nodes) {
        fleet.startNodes(List.of(node));
        fleet.simulation.runFor(30_000);
      }
    }
    expireVerdicts(NODE_A, RECEIPT);
    expireVerdicts(OTHER_NODE, reservation);
    assertReservationIsRecovered();
  }

  /** Node c returns after the receipt has committed, and so receives only the reservation. */
  @Test
  void writeFollowsATentativeWriteThatAnotherNodeMissed() {
    fleet.killNodes(List.of(NODE_C));
    fleet.simulation.runFor(10_000);
    network.interceptMessages(Channel.FEED, (_, _) -> {});
    fleet.submitWrite(NODE_A, RETAINED, 0);
    fleet.submitWrite(NODE_A, RECEIPT, 0);
    fleet.waitUntil(() -> fleet.readStock("hq-1", ReadView.LATEST) == 601);
    network.interceptMessages(Channel.UPLOAD, (_, _) -> {});
    WriteRequest reservation = createReservation("b", 1, 601);
    fleet.submitWrite(NODE_A, reservation, 0);
    fleet.cutSite(SITE);
    fleet.simulation.runFor(30_000);
    network.interceptMessages(Channel.FEED, (message, send) -> send.accept(message));
    network.healAll();
    fleet.waitUntil(() -> fleet.readStock(NODE_A, ReadView.COMMITTED) == 601);
    fleet.startNodes(List.of(NODE_C));
    assertThat(fleet.getStatus(NODE_C).tentativeCount()).isOne();
    network.interceptMessages(Channel.UPLOAD, (message, send) -> send.accept(message));
    runbook.waitForCommonStock();
    expireVerdicts(NODE_A, RECEIPT);
    expireVerdicts(NODE_A, reservation);

    assertNoVerdictChanges();
  }

  @Test
  void secondGapKeepsTheOrderAfterAnUnexpiredVerdict() {
    fleet.commitWrite(NODE_A, RETAINED);
    fleet.commitWrite(NODE_A, RECEIPT);
    runbook.waitForCommonStock();
    WriteRequest reservation = createReservation("b", 1, 601);
    fleet.commitWrite(OTHER_NODE, reservation);
    assertReservationIsRecovered();
    expireVerdicts(NODE_A, RECEIPT);
    expireVerdicts(OTHER_NODE, reservation);

    assertNoVerdictChanges();
  }

  /** Both writes must sort by their CSNs of the second generation. */
  @ParameterizedTest
  @ValueSource(strings = {NODE_A, OTHER_NODE})
  void secondGapKeepsAnExpiredWriteBehindAnUnexpiredOne(String node) {
    recoverAndExpireReservation(node);

    assertNoVerdictChanges();
  }

  private void recoverAndExpireReservation(String node) {
    WriteRequest reservation = submitReceiptAtCutSite();
    network.healAll();
    runbook.waitForCommonStock();
    fleet.commitWrite(node, reservation);
    assertReservationIsRecovered();
    expireVerdicts(node, reservation);
  }

  /** Returns a reservation that needs the receipt, whose verdict is never acknowledged. */
  private WriteRequest submitReceiptAtCutSite() {

    commitFillers("before", 1);
    fleet.cutSite(SITE);
    fleet.submitWrite(NODE_A, RECEIPT, 0);
    fleet.simulation.runFor(15_000);
    return createReservation("b", 1, 600);
  }

  private void commitFillers(String session, int writeCount) {
    for (int sequence = 1; sequence <= writeCount; sequence++) {
      fleet.commitWrite(NODE_A, WriteRequest.createCall(session, sequence, "noop", Map.of()));
    }
  }

  /** Acknowledges the session's verdicts through {@code last}, and waits until they are gone. */
  private void expireVerdicts(String node, WriteRequest last) {
    fleet.simulation.runFor(30_000);
    fleet.commitWrite(
        node,
        WriteRequest.createCall(last.session(), last.sequence() + 1, "noop", Map.of())
            .withAcknowledgedSequence(last.sequence()));
    fleet.simulation.runFor(120_000);
    WriteResult result = new ScriptedScanner(fleet.cluster).lookUpWrite("hq-1", last, 0);
    SessionTestBase.assertRefused(result, ErrorCode.EXPIRED);
  }

  private void assertReservationIsRecovered() {
    assertThat(runbook.waitForCommonStock()).isZero();

    recoverGroup(600);

    assertThat(runbook.waitForCommonStock()).isZero();
  }

  private WriteRequest commitReservationBeforeLateBacklog() {
    network.isolate(List.of(NODE_C));
    fleet.simulation.runFor(10_000);
    fleet.submitWrite(NODE_C, createReceipt("backlog", 1, 1), 0);
    commitFillers("before", 3);
    fleet.commitWrite(NODE_A, RECEIPT);
    fleet.waitUntil(() -> fleet.readStock(OTHER_NODE, ReadView.COMMITTED) == 600);
    WriteRequest reservation = createReservation("b", 1, 600);
    fleet.commitWrite(OTHER_NODE, reservation);

    network.healAll();
    fleet.simulation.runFor(45_000);

    fleet.commitWrite(NODE_A, createReservation("rest", 1, 1));
    return reservation;
  }
}
