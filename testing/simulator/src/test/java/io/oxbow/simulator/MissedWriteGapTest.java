package io.oxbow.simulator;

import static io.oxbow.simulator.RecoveryCluster.NODE_A;
import static io.oxbow.simulator.RecoveryCluster.NODE_B;
import static io.oxbow.simulator.RecoveryCluster.NODE_C;
import static io.oxbow.simulator.RecoveryCluster.createReceipt;
import static io.oxbow.testkit.ExpectedFailure.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** A gap after writes that committed while the other nodes of their site were down. */
final class MissedWriteGapTest extends RecoveryTestBase {
  private static final int RECEIPT_COUNT = 20;

  @Test
  void writesOfALoneNodeReturnFromItsDisk() {
    commitReceiptsAtLoneNode();

    recoverGroup(600);

    assertThat(runbook.waitForCommonStock()).isEqualTo(100 + RECEIPT_COUNT);
    assertThat(listWrites()).isEmpty();
  }

  @Test
  void writesOfALoneNodeOutliveItsDiskOnceItsPeersHaveReturned() {
    commitReceiptsAtLoneNode();
    fleet.wipeNode(NODE_A);
    fleet.startNodes(List.of(NODE_A));
    fleet.waitUntil(
        () -> !Boolean.TRUE.equals(fleet.getStatus(NODE_A).details().get("has_uncopied_writes")));

    recoverGroup(600);

    long lostCount =
        listWrites().stream().filter(write -> write.startsWith("write_lost a ")).count();
    assertThat(runbook.waitForCommonStock()).isEqualTo(100 + RECEIPT_COUNT - lostCount);
    expectFailure("gap-loses-write-that-peers-missed", () -> assertThat(lostCount).isZero());
  }

  private void commitReceiptsAtLoneNode() {
    startFleet(SETTINGS);
    List<String> peers = List.of(NODE_B, NODE_C);
    fleet.killNodes(peers);
    for (int sequence = 1; sequence <= RECEIPT_COUNT; sequence++) {
      fleet.commitWrite(NODE_A, createReceipt("a", sequence, 1));
    }
    fleet.startNodes(peers);
    fleet.simulation.runFor(60_000);
  }
}
