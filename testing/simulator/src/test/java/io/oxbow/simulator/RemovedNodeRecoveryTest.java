package io.oxbow.simulator;

import static io.oxbow.simulator.RecoveryCluster.NODE_A;
import static io.oxbow.simulator.RecoveryCluster.NODE_B;
import static io.oxbow.simulator.RecoveryCluster.NODE_C;
import static io.oxbow.simulator.RecoveryCluster.SITE;
import static io.oxbow.simulator.RecoveryCluster.createReceipt;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.InvalidProtocolBufferException;
import io.oxbow.engine.WriteRequest;
import io.oxbow.replication.CommittedOrigins;
import io.oxbow.replication.wire.Envelope;
import io.oxbow.runtime.Channel;
import io.oxbow.service.NodeStatus;
import io.oxbow.service.ReadView;
import io.oxbow.site.log.RetainedCopy;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A recovery needs no node that was removed from its site as the manual says. */
final class RemovedNodeRecoveryTest extends RecoveryTestBase {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void writesThatOnlyTheRemovedNodeAcceptedAreRecovered(boolean losesPower) {
    startFleet(SETTINGS);
    network.isolate(List.of(NODE_A));
    for (int sequence = 1; sequence <= 200; sequence++) {
      fleet.submitWrite(NODE_A, createReceipt("a", sequence, 1), 0);
    }
    fleet.cluster.unregisterNode(NODE_A);
    commitRemoval("before-restore");
    if (losesPower) {
      fleet.simulation.getNode(NODE_A).crash();
      fleet.cluster.startNode(NODE_A);
    }
    fleet.simulation.runFor(5000);
    network.healAll();
    fleet.waitUntil(
        () -> {
          NodeStatus status = fleet.getStatus(NODE_A);
          return status.tentativeCount() == 0
              && !Boolean.TRUE.equals(status.details().get("has_uncopied_writes"));
        });
    fleet.cluster.removeNode(NODE_A);

    var restore = restoreGroup();
    commitRemoval("after-restore");
    recoverHistory(restore, 600);

    assertThat(fleet.readStock("hq-1", ReadView.LATEST)).isEqualTo(300);
  }

  /**
   * The new nodes start after the removal, so they copy only from each other. One loses its disk.
   */
  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void writesOutliveTheReplacementOfEveryNode(int newNodeCount) {
    startFleet(SETTINGS);
    for (int sequence = 1; sequence <= 200; sequence++) {
      fleet.commitWrite(NODE_A, createReceipt("a", sequence, 1));
    }
    fleet.simulation.runFor(10_000);
    List<String> oldNodes = SimulatedCluster.getNodeNames(SITE);
    List<String> newNodes = List.of(SITE + "-d", SITE + "-e", SITE + "-f").subList(0, newNodeCount);
    Map<String, Object> site = replaceNodes(oldNodes, newNodes);
    if (newNodeCount > 1) {
      fleet.wipeNode(newNodes.getFirst());
      fleet.startNodes(List.of(newNodes.getFirst()));
    }

    var restore = restoreGroup();
    commitCall("hq-1", "put_site", site);
    recoverHistory(restore, 20);

    assertThat(fleet.readStock("hq-1", ReadView.LATEST)).isEqualTo(300);
  }

  /** Node c misses the first 200 receipts. The quota holds all 400 once. */
  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void writesThatTheRemainingNodeMissedAreRecovered(int newNodeCount) {
    startFleet(
        SettingsRecords.replaceComponents(SETTINGS, Map.of("siteRetainedWriteBytes", 72L << 10)));
    fleet.simulation.runFor(10_000);
    fleet.killNodes(List.of(NODE_C));
    for (int sequence = 1; sequence <= 400; sequence++) {
      fleet.commitWrite(NODE_A, createReceipt("a", sequence, 1));
      if (sequence == 200) {
        fleet.simulation.runFor(10_000);
        fleet.startNodes(List.of(NODE_C));
        fleet.simulation.runFor(10_000);
      }
    }
    fleet.simulation.runFor(10_000);
    List<String> nodes = List.of(NODE_C, SITE + "-d", SITE + "-e").subList(0, 1 + newNodeCount);
    Map<String, Object> site = replaceNodes(List.of(NODE_A, NODE_B), nodes);

    var restore = restoreGroup();
    commitCall("hq-1", "put_site", site);
    recoverHistory(restore, 20);

    assertThat(fleet.readStock("hq-1", ReadView.LATEST)).isEqualTo(500);
    assertThat(getStatus()).containsEntry("incomplete_nodes", List.of());
  }

  /** Node c has dropped nothing itself, but it missed the receipts that the others dropped. */
  @Test
  void remainingNodeIsListedForWritesThatRemovedNodesDropped() {
    startFleet(
        SettingsRecords.replaceComponents(SETTINGS, Map.of("siteRetainedWriteBytes", 16L << 10)));
    fleet.simulation.runFor(10_000);
    fleet.killNodes(List.of(NODE_C));
    for (int sequence = 1; sequence <= 400; sequence++) {
      fleet.commitWrite(NODE_A, createReceipt("a", sequence, 1));
    }
    fleet.simulation.runFor(10_000);
    fleet.startNodes(List.of(NODE_C));
    fleet.simulation.runFor(10_000);
    Map<String, Object> site = replaceNodes(List.of(NODE_A, NODE_B), List.of(NODE_C));

    var restore = restoreGroup();
    commitCall("hq-1", "put_site", site);
    recoverHistory(restore, 20);

    assertThat(fleet.readStock("hq-1", ReadView.LATEST)).isLessThan(500);
    assertThat(getStatus()).containsEntry("incomplete_nodes", List.of(NODE_C));
  }

  @Test
  void removalDoesNotDuplicateWritesOfPrunedOrigins() {
    startFleetWithQuotaForOneCopy();
    for (int sequence = 1; sequence <= CommittedOrigins.MAX_ORIGIN_COUNT; sequence++) {
      fleet.killNodes(List.of(NODE_A));
      fleet.startNodes(List.of(NODE_A));
      fleet.commitWrite(NODE_A, createReceipt("restart", sequence, 1));
    }

    removeNodeAndRecover();

    assertThat(fleet.readStock("hq-1", ReadView.LATEST))
        .isEqualTo(500 + CommittedOrigins.MAX_ORIGIN_COUNT);
    assertThat(getStatus()).containsEntry("incomplete_nodes", List.of());
  }

  @Test
  void removalDoesNotDuplicateRecoveredWrites() {
    startFleetWithQuotaForOneCopy();
    recoverGroup(600);
    fleet.simulation.runFor(10_000);

    removeNodeAndRecover();

    assertThat(fleet.readStock("hq-1", ReadView.LATEST)).isEqualTo(500);
    assertThat(getStatus()).containsEntry("incomplete_nodes", List.of());
  }

  /**
   * Node b's new disk copies node c while the receipt is tentative there, and stops before that
   * reaches its own log. The receipt commits after the later backup.
   */
  @Test
  void copyOfATentativeWriteDoesNotStandForItsCommit(@TempDir Path laterBackup) {
    startFleet(SETTINGS);
    fleet.cutSite(SITE);
    fleet.wipeNode(NODE_B);
    fleet.startNodes(List.of(NODE_B));
    fleet.waitUntil(
        () -> RetainedCopy.read(fleet.getDisk(NODE_B)).getNextCsn(NODE_A) == Long.MAX_VALUE);
    fleet.simulation.runFor(700);
    network.cut(NODE_A, NODE_B);
    fleet.submitWrite(NODE_A, createReceipt("a", 1, 10), 0);
    network.interceptMessages(Channel.PEER, (_, _) -> {});
    fleet.simulation.runFor(400);
    fleet.killNodes(List.of(NODE_B));
    network.interceptMessages(Channel.PEER, (message, send) -> send.accept(message));
    network.resetLinks(NODE_A, NODE_C);
    fleet.commitWrite("hq-1", createReceipt("hq", 1, 7));
    RestoreRunbook laterRunbook = RestoreRunbook.takeBackup(fleet, laterBackup);
    network.healAll();
    fleet.simulation.runFor(20_000);
    fleet.startNodes(List.of(NODE_B));
    fleet.simulation.runFor(10_000);
    Map<String, Object> site = replaceNodes(List.of(NODE_A, NODE_C), List.of(NODE_B));

    var restore = laterRunbook.restoreGroup();
    fleet.commitWrite("hq-1", WriteRequest.createCall("after-restore", 1, "put_site", site));
    recoverHistory(restore, 20);

    assertThat(fleet.readStock("hq-1", ReadView.LATEST)).isEqualTo(117);
  }

  /**
   * Node b's new disk copies the receipt from node a, which has yet to follow the restored history,
   * and stops before the receipt reaches its own log. That commits after the later backup.
   */
  @Test
  void copyFromAnotherHistoryDoesNotStandForTheCommit(@TempDir Path laterBackup) {
    startFleet(SETTINGS);
    network.isolate(List.of(NODE_A));
    runbook.authorizeHistory(restoreGroup());
    fleet.submitWrite(NODE_A, createReceipt("a", 1, 10), 0);
    fleet.simulation.runFor(10_000);
    fleet.wipeNode(NODE_B);
    fleet.startNodes(List.of(NODE_B));
    network.interceptMessages(
        Channel.PEER,
        (message, send) -> {
          if (!hasEntriesOrRelease(message)) {
            send.accept(message);
          }
        });
    network.heal(NODE_A, NODE_B);
    fleet.waitUntil(() -> !RetainedCopy.read(fleet.getDisk(NODE_B)).isPending());
    fleet.killNodes(List.of(NODE_B));
    network.interceptMessages(Channel.PEER, (message, send) -> send.accept(message));
    fleet.commitWrite("hq-1", createReceipt("hq", 1, 7));
    assertThat(fleet.readStock("hq-1", ReadView.LATEST)).isEqualTo(107);
    RestoreRunbook laterRunbook = RestoreRunbook.takeBackup(fleet, laterBackup);
    network.healAll();
    fleet.simulation.runFor(20_000);
    fleet.startNodes(List.of(NODE_B));
    assertThat(runbook.waitForCommonStock()).isEqualTo(117);
    Map<String, Object> site = replaceNodes(List.of(NODE_A, NODE_C), List.of(NODE_B));

    var restore = laterRunbook.restoreGroup();
    fleet.commitWrite("hq-1", WriteRequest.createCall("after-restore", 1, "put_site", site));
    recoverHistory(restore, 20);

    assertThat(fleet.readStock("hq-1", ReadView.LATEST)).isEqualTo(117);
  }

  /** Commits 400 receipts, which the quota holds once. */
  private void startFleetWithQuotaForOneCopy() {
    startFleet(
        SettingsRecords.replaceComponents(SETTINGS, Map.of("siteRetainedWriteBytes", 72L << 10)));
    for (int sequence = 1; sequence <= 400; sequence++) {
      fleet.commitWrite(NODE_A, createReceipt("a", sequence, 1));
    }
    fleet.simulation.runFor(10_000);
  }

  private void removeNodeAndRecover() {
    Map<String, Object> site = replaceNodes(List.of(NODE_B), List.of(NODE_A, NODE_C));
    fleet.simulation.runFor(10_000);
    var restore = restoreGroup();
    commitCall("hq-1", "put_site", site);
    recoverHistory(restore, 20);
  }

  /** Makes {@code nodes} the site's, drains {@code oldNodes}, and returns the site's entry. */
  private Map<String, Object> replaceNodes(List<String> oldNodes, List<String> nodes) {
    List<String> newNodes = new ArrayList<>(nodes);
    newNodes.removeAll(SimulatedCluster.getNodeNames(SITE));
    newNodes.forEach(node -> fleet.simulation.addNode(node, SITE));
    Map<String, Object> site = new HashMap<>(fleet.cluster.describeSite(SITE, false, List.of()));
    site.put("nodes", nodes);
    commitCall("hq-1", "put_site", site);
    fleet.simulation.runFor(5000);
    fleet.startNodes(newNodes);
    fleet.waitUntil(
        () ->
            oldNodes.stream()
                .allMatch(
                    node ->
                        Boolean.FALSE.equals(
                            fleet.getStatus(node).details().get("has_uncopied_writes"))));
    oldNodes.forEach(fleet.cluster::removeNode);
    return site;
  }

  private static boolean hasEntriesOrRelease(byte[] message) {
    try {
      Envelope envelope = Envelope.parseFrom(message);
      return envelope.hasBlock() || envelope.getRecovery().hasReleasedHistoryId();
    } catch (InvalidProtocolBufferException e) {
      throw new AssertionError("a peer sent no envelope", e);
    }
  }

  private void commitRemoval(String session) {
    fleet.commitWrite(
        "hq-1",
        WriteRequest.createCall(
            session, 1, "put_site", fleet.cluster.describeSite(SITE, false, List.of())));
  }
}
