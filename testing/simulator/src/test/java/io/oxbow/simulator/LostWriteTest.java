package io.oxbow.simulator;

import static io.oxbow.simulator.RecoveryCluster.NODE_A;
import static io.oxbow.simulator.RecoveryCluster.NODE_B;
import static io.oxbow.simulator.RecoveryCluster.NODE_C;
import static io.oxbow.simulator.RecoveryCluster.SITE;
import static io.oxbow.simulator.RecoveryCluster.createReceipt;
import static io.oxbow.simulator.RestoreRunbook.MEMBERS;
import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.commit.CommitNode;
import io.oxbow.engine.schedule.Seal;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.runtime.Channel;
import io.oxbow.service.ReadView;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** After a gap, the nodes that have a write's verdict do not hold the write. */
final class LostWriteTest extends RecoveryTestBase {
  private static final WriteRequest RECEIPT = createReceipt("a", 1, 50);

  @BeforeEach
  void startFleet() {
    startFleet(SETTINGS);
  }

  @Test
  void writeOfADestroyedDiskIsListedThroughFurtherGaps() {
    decideAtNodeAAlone(RECEIPT);
    fleet.wipeNode(NODE_A);
    fleet.startNodes(List.of(NODE_A));

    for (int count = 0; count < 2; count++) {
      recoverGroup(600);

      assertThat(runbook.waitForCommonStock()).isEqualTo(100);
      assertListedAsLost();
    }
    assertThat(fleet.commitWrite(NODE_B, createReceipt("b", 1, 1)).isRejected()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void writeOfALateNodeReplacesItsListing(boolean changesLeader) {
    decideAtNodeAAlone(RECEIPT);
    recoverGroup(3);
    fleet.waitUntil(() -> !listExceptions(NODE_B).isEmpty());
    assertListedAsLost();
    if (changesLeader) {
      fleet.killNodes(MEMBERS);
      fleet.startNodes(MEMBERS);
    }

    fleet.startNodes(List.of(NODE_A));

    assertThat(runbook.waitForCommonStock()).isEqualTo(150);
    assertThat(listWrites()).isEmpty();
    assertThat(listExceptions(NODE_B)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {NODE_B, OTHER_NODE, "hq-1"})
  void writeThatItsClientSendsAgainReplacesItsListing(String node) {
    decideAtNodeAAlone(RECEIPT);
    recoverGroup(3);
    fleet.waitUntil(() -> !listExceptions(NODE_B).isEmpty());

    fleet.commitWrite(node, RECEIPT);

    assertThat(listWrites()).isEmpty();
    fleet.startNodes(List.of(NODE_A));
    assertThat(runbook.waitForCommonStock()).isEqualTo(150);
    assertThat(listExceptions(NODE_B)).isEmpty();
  }

  /** Headquarters' reservation is lost, so the site's would now find the stock. */
  @Test
  void rejectionIsRepeatedWhenItsWriteArrivesLater() {
    fleet.commitWrite("hq-1", createReservation("hq", 1, 100));
    runbook.waitForCommonStock();
    WriteRequest reservation = createReservation("a", 1, 60);
    decideAtNodeAAlone(reservation);
    recoverGroup(3);
    assertThat(listWrites()).containsExactly("write_lost a 1");

    assertThat(fleet.submitWrite("hq-1", reservation, 0).isRejected()).isTrue();

    assertThat(listWrites()).isEmpty();
    assertThat(fleet.readStock("hq-1", ReadView.LATEST)).isEqualTo(100);
  }

  @Test
  void supervisorWhoResolvedTheLossLearnsThatTheWriteHasRun() {
    decideAtNodeAAlone(RECEIPT);
    recoverGroup(3);
    fleet.waitUntil(() -> !listExceptions(NODE_B).isEmpty());
    long csn = listExceptions(NODE_B).getFirst().verdict().csn();
    commitCall(NODE_B, "resolve_exceptions", Map.of("csns", List.of(csn)));

    fleet.startNodes(List.of(NODE_A));

    assertThat(runbook.waitForCommonStock()).isEqualTo(150);
    assertThat(listCauseCodes(NODE_B)).contains(List.of("lost_write_returned"));
  }

  @Test
  void successorRunsBeforeTheWriteOfALateNodeAndBothAreListed() {
    decideAtNodeAAlone(RECEIPT);
    fleet.commitWrite(NODE_B, createReservation("a", 2, 120));
    recoverGroup(3);

    fleet.startNodes(List.of(NODE_A));

    assertThat(runbook.waitForCommonStock()).isEqualTo(150);
    assertThat(listWrites()).containsExactly("verdict_changed a 2");
    assertThat(listCauseCodes(NODE_B))
        .containsExactly(List.of("verdict_changed"), List.of("late_write"));
  }

  /**
   * Node a is not forked, and holds the receipt as tentative. Its peers' vector then covers the
   * stamp, so only its search for open stamps can bring the write back.
   */
  @Test
  void nodeThatIsNotForkedSubmitsItsOpenStampsBeforeItsSealMarker() {
    fleet.killNodes(List.of(NODE_B, NODE_C));
    fleet.simulation.runFor(10_000);

    MEMBERS.forEach(member -> network.cutOneWay(member, NODE_A));
    fleet.submitWrite(NODE_A, RECEIPT, 0);
    fleet.waitUntil(() -> fleet.readStock("hq-1", ReadView.LATEST) == 150);
    fleet.killNodes(List.of(NODE_A));
    MEMBERS.forEach(member -> network.resetLinks(member, NODE_A));
    network.healAll();
    fleet.startNodes(List.of(NODE_B, NODE_C));
    fleet.waitUntil(() -> fleet.readStock(NODE_C, ReadView.COMMITTED) == 150);
    recoverGroup(3);
    commitCall("hq-1", "revoke", Map.of("principal", "ana", "all_pending_writes", false));
    fleet.waitUntil(() -> readSeal().markerCsns().size() == 2);
    network.interceptMessages(Channel.RESUBMISSION, (_, _) -> {});

    fleet.cluster.startNode(NODE_A);
    fleet.simulation.runFor(20_000);

    assertThat(fleet.getStatus(NODE_A).details()).containsEntry("has_open_stamps", true);
    assertThat(readSeal().markerCsns()).containsOnlyKeys(NODE_B, NODE_C);
    assertThat(readSeal().round()).isZero();
    network.interceptMessages(Channel.RESUBMISSION, (message, send) -> send.accept(message));
    MEMBERS.forEach(member -> network.resetLinks(member, NODE_A));
    fleet.waitUntil(() -> readSeal().round() > 0);
    assertThat(runbook.waitForCommonStock()).isEqualTo(150);
    assertThat(listWrites()).isEmpty();
  }

  private Seal readSeal() {
    return ((CommitNode) fleet.cluster.findService("hq-1"))
        .readState(view -> Seal.readFrom(view::readValue, SITE));
  }

  private void assertListedAsLost() {
    assertThat(listWrites()).containsExactly("write_lost a 1");
    assertThat(listCauseCodes(NODE_B)).containsExactly(List.of("write_lost"));
  }

  /** Nodes b and c get only the write's effects and verdict. Node a then goes down. */
  private void decideAtNodeAAlone(WriteRequest write) {
    fleet.killNodes(List.of(NODE_B, NODE_C));
    fleet.simulation.runFor(10_000);
    assertThat(fleet.submitWrite(NODE_A, write, 20_000).isTentative()).isFalse();
    fleet.startNodes(List.of(NODE_B, NODE_C));
    runbook.waitForCommonStock();
    fleet.killNodes(List.of(NODE_A));
    fleet.simulation.runFor(10_000);
  }
}
