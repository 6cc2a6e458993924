package io.oxbow.simulator;

import static io.oxbow.simulator.RecoveryCluster.createReceipt;
import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.service.ReadView;
import io.oxbow.site.SiteSettings;
import io.oxbow.testkit.SimulatedNetwork;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Peer sites of which one node has not followed a restore. */
final class PeerSiteRestoreTest {
  private static final List<String> FIRST_NODES = SimulatedCluster.getNodeNames("site-002");
  private static final List<String> SECOND_NODES = SimulatedCluster.getNodeNames("site-003");
  private static final List<String> ALL_NODES =
      Stream.concat(FIRST_NODES.stream(), SECOND_NODES.stream()).toList();

  private final RecoveryCluster fleet =
      new RecoveryCluster(
          1,
          SiteSettings.DEFAULTS,
          RecoveryCluster.COMMIT_SETTINGS,
          /* hasPeerSites= */ true,
          "site-002",
          "site-003");

  @Test
  void commitsBypassANodeOfTheLostHistory(@TempDir Path backup) {
    fleet.startNodes(ALL_NODES);
    fleet.commitWrite(FIRST_NODES.getFirst(), createReceipt("before", 1, 1));
    fleet.simulation.runFor(2000);
    RestoreRunbook runbook = RestoreRunbook.takeBackup(fleet, backup);
    cutUplinks(List.of(SECOND_NODES.getFirst()));
    runbook.startRestore(/* generation= */ 1);
    fleet.startNodes(RestoreRunbook.MEMBERS);
    runbook.submitConfirmation(5);
    fleet.simulation.runFor(30_000);
    assertThat(fleet.getStatus(FIRST_NODES.getFirst()).csn())
        .isEqualTo(fleet.getStatus("hq-1").csn());

    cutUplinks(FIRST_NODES);
    fleet.commitWrite("hq-1", createReceipt("after", 1, 1));
    fleet.simulation.runFor(10_000);

    assertThat(FIRST_NODES).map(node -> fleet.readStock(node, ReadView.COMMITTED)).containsOnly(2L);
  }

  private void cutUplinks(List<String> nodes) {
    SimulatedNetwork network = fleet.simulation.getNetwork();
    network.isolate(nodes);
    nodes.forEach(node -> ALL_NODES.forEach(peer -> network.heal(node, peer)));
  }
}
