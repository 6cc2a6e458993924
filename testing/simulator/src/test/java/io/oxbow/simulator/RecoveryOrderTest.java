package io.oxbow.simulator;

import static io.oxbow.simulator.RecoveryCluster.NODE_A;
import static io.oxbow.simulator.RecoveryCluster.NODE_B;
import static io.oxbow.simulator.RecoveryCluster.NODE_C;
import static io.oxbow.simulator.RecoveryCluster.OTHER_SITE;
import static io.oxbow.simulator.RecoveryCluster.SITE;
import static io.oxbow.simulator.RecoveryCluster.createReceipt;
import static io.oxbow.simulator.RestoreRunbook.MEMBERS;
import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.engine.write.WriteRequest;
import io.oxbow.service.ReadView;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The nodes that hold a session's writes resubmit at different times, or from other generations.
 */
final class RecoveryOrderTest extends RecoveryTestBase {
  private static final WriteRequest RECEIPT = createReceipt("a", 1, 50);

  /** Only the receipt makes it possible. */
  private static final WriteRequest RESERVATION = createReservation("a", 2, 120);

  /** Node a holds the receipt without its verdict, and reports before it hears from its peers. */
  @Test
  void writeWhoseHolderLacksItsVerdictRunsLastAndIsListed() {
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

    restoreGroup();
    runbook.submitConfirmation(600);
    fleet.waitUntil(() -> getStatus().get("missing_nodes").equals(List.of()));
    network.healAll();

    assertReorderingIsListed(2);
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

  /**
   * Sequence 1 has a verdict only in generation 1, sequence 3 only in 0, and sequence 2 is lost.
   */
  @Test
  void writeOfAnOlderGenerationThatOvertakesAnEarlierWriteIsListed() {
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

    assertReorderingIsListed(3);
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

  @Test
  void forkedNodeOfACutSiteServesOnlyOnceItsPeersDoNot() {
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

    assertThat(fleet.cluster.isReady(NODE_C)).isFalse();
    fleet.killNodes(List.of(NODE_A, NODE_B));
    fleet.waitUntil(() -> fleet.cluster.isReady(NODE_C));
  }

  private void recoverWithRetiredSite() {
    fleet.simulation.runFor(10_000);
    recoverGroup(600);
    commitCall("hq-1", "remove_site", Map.of("site", OTHER_SITE));
  }

  private void assertReorderingIsListed(long reservationSequence) {
    assertThat(runbook.waitForCommonStock()).isEqualTo(150);
    assertThat(listWrites()).contains("verdict_changed a " + reservationSequence);
    assertThat(listCauseCodes(NODE_A)).contains(List.of("late_write"));
  }
}
