package io.oxbow.simulator;

import static io.oxbow.simulator.RecoveryCluster.NODE_A;
import static io.oxbow.simulator.RecoveryCluster.NODE_B;
import static io.oxbow.simulator.RecoveryCluster.NODE_C;
import static io.oxbow.simulator.RecoveryCluster.SITE;
import static io.oxbow.simulator.RecoveryCluster.createReceipt;
import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.runtime.Channel;
import io.oxbow.site.SiteSettings;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A new disk copies the committed writes that its site retains, so a gap loses none of them. */
final class ReplacedDiskGapTest extends RecoveryTestBase {
  private static final List<String> NODES = SimulatedCluster.getNodeNames(SITE);

  @Test
  void siteResubmitsAWriteAfterItsDisksWereReplacedInTurn() {
    startFleet(SiteSettings.DEFAULTS);
    fleet.commitWrite(NODE_A, createReceipt("s", 2, 30));
    fleet.simulation.runFor(5000);
    NODES.forEach(this::replaceDisk);

    recoverGroup(3);

    assertThat(runbook.waitForCommonStock()).isEqualTo(130);
    assertThat(listWrites()).isEmpty();
  }

  /** Each node lacks the writes that committed while it was down. */
  @Test
  void newDiskTakesTheWritesOfBothPeers() {
    startFleet(SETTINGS);
    commitReceiptsWithout(NODE_B, "first");
    commitReceiptsWithout(NODE_C, "second");
    replaceDisk(NODE_A);
    fleet.wipeNode(NODE_B);
    fleet.wipeNode(NODE_C);
    fleet.startNodes(List.of(NODE_B, NODE_C));

    recoverGroup(600);

    assertThat(runbook.waitForCommonStock()).isEqualTo(300);
    assertThat(listWrites()).isEmpty();
  }

  /** The quota has room for one copy of the receipts, and not for two. */
  @Test
  void repeatedReplacementsStoreNoEntryTwice() {
    startFleet(
        SettingsRecords.replaceComponents(SETTINGS, Map.of("siteRetainedWriteBytes", 96L << 10)));
    fleet.cutSite(SITE);
    for (int sequence = 1; sequence <= 400; sequence++) {
      fleet.submitWrite(NODE_A, createReceipt("a", sequence, 1), 0);
    }
    fleet.simulation.runFor(5000);
    network.healAll();
    runbook.waitForCommonStock();
    NODES.forEach(this::replaceDisk);
    NODES.forEach(this::replaceDisk);

    recoverGroup(600);

    assertThat(runbook.waitForCommonStock()).isEqualTo(500);
    assertThat(getStatus()).containsEntry("incomplete_nodes", List.of());
  }

  @Test
  void copyContinuesAfterARestart() {
    startFleet(SETTINGS);
    fleet.commitWrite(NODE_A, createReceipt("s", 2, 30));
    network.interceptMessages(Channel.RETAINED_WRITES, (_, _) -> {});
    fleet.wipeNode(NODE_A);
    fleet.startNodes(List.of(NODE_A));
    fleet.simulation.runFor(10_000);
    fleet.killNodes(List.of(NODE_A));
    fleet.startNodes(List.of(NODE_A));
    assertThat(hasUncopiedWrites(NODE_A)).isTrue();

    network.interceptMessages(Channel.RETAINED_WRITES, (message, send) -> send.accept(message));
    fleet.waitUntil(() -> !hasUncopiedWrites(NODE_A));
    fleet.wipeNode(NODE_B);
    fleet.wipeNode(NODE_C);
    fleet.startNodes(List.of(NODE_B, NODE_C));
    recoverGroup(600);

    assertThat(runbook.waitForCommonStock()).isEqualTo(130);
  }

  /** The first gap has opened the stamps of the copied entries. */
  @Test
  void disksThatWereReplacedBetweenTwoGapsRunEachWriteOnce() {
    startFleet(SETTINGS);
    commitReceiptsWithout(NODE_C, "first");
    recoverGroup(600);
    NODES.forEach(this::replaceDisk);
    assertThat(runbook.waitForCommonStock()).isEqualTo(200);

    recoverGroup(600);

    assertThat(runbook.waitForCommonStock()).isEqualTo(200);
    assertThat(listWrites()).isEmpty();
  }

  private void commitReceiptsWithout(String stoppedNode, String session) {
    fleet.killNodes(List.of(stoppedNode));
    fleet.simulation.runFor(3000);
    for (int sequence = 1; sequence <= 100; sequence++) {
      fleet.commitWrite(NODE_A, createReceipt(session, sequence, 1));
    }
    fleet.startNodes(List.of(stoppedNode));
    fleet.simulation.runFor(3000);
  }

  private void replaceDisk(String node) {
    fleet.wipeNode(node);
    fleet.startNodes(List.of(node));
    fleet.waitUntil(() -> !hasUncopiedWrites(node));
  }

  private boolean hasUncopiedWrites(String node) {
    return Boolean.TRUE.equals(fleet.getStatus(node).details().get("has_uncopied_writes"));
  }
}
