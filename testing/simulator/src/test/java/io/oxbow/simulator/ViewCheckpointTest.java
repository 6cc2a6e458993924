package io.oxbow.simulator;

import static io.oxbow.simulator.RecoveryCluster.NODE_A;
import static io.oxbow.simulator.RecoveryCluster.SITE;
import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.replay.ReplaySettings;
import io.oxbow.service.ReadView;
import io.oxbow.service.WriteResult;
import io.oxbow.service.WriteStatus;
import io.oxbow.service.WriteSubmission;
import io.oxbow.site.replica.ViewCheckpointer;
import io.oxbow.storage.DamageMarker;
import io.oxbow.testkit.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Restarts of a cut node whose tail is long enough for a checkpoint. */
final class ViewCheckpointTest {
  private static final int BATCH_SIZE = 512;
  private static final long SAVED_COUNT = 4096;

  private final RecoveryCluster fleet =
      new RecoveryCluster(
          1,
          LongTailTest.createSettings(1L << 30, new ReplaySettings(1 << 20, 1 << 20, SAVED_COUNT)),
          SITE);
  private final SimulatedNode node = fleet.simulation.getNode(NODE_A);
  private long lastSequence;

  private void saveCheckpoint() {
    fleet.startSite(SITE);
    fleet.cutSite(SITE);
    fleet.killNodes(SimulatedCluster.getNodeNames(SITE).subList(1, 3));
    while (lastSequence < SAVED_COUNT) {
      submitBatch();
    }
    fleet.waitUntil(() -> node.getDisk().exists(ViewCheckpointer.DIRECTORY + "/manifest"));
  }

  @Test
  void restartExecutesOnlyTheLaterWrites() {
    saveCheckpoint();
    submitBatch();
    node.kill();
    node.getDisk().crash();
    fleet.startNodes(List.of(NODE_A));

    assertThat(node.getMetrics().getCount("site_restored_writes")).isEqualTo(SAVED_COUNT);
    assertThat(fleet.readStock(NODE_A, ReadView.TENTATIVE)).isEqualTo(lastSequence);
    // The restored session recognizes a retry.
    fleet.submitWrite(NODE_A, RecoveryCluster.createReceipt("scanner", 7, 1), 0);
    submitBatch();
    assertThat(fleet.readStock(NODE_A, ReadView.TENTATIVE)).isEqualTo(lastSequence);

    fleet.simulation.getNetwork().healAll();
    fleet.waitUntil(() -> fleet.getStatus(NODE_A).tentativeCount() == 0);
    assertThat(fleet.readStock(NODE_A, ReadView.TENTATIVE)).isEqualTo(lastSequence);
    fleet.waitUntil(() -> node.getDisk().listFiles(ViewCheckpointer.DIRECTORY).isEmpty());
  }

  @Test
  void checkpointOfAnEarlierPrefixIsDiscarded() {
    saveCheckpoint();
    fleet.commitWrite("hq-1", RecoveryCluster.createReceipt("office", 1, 1_000_000));
    fleet.simulation.getNetwork().healAll();
    fleet.waitUntil(() -> fleet.readStock(NODE_A, ReadView.COMMITTED) > 0);
    node.kill();
    assertThat(node.getDisk().exists(ViewCheckpointer.DIRECTORY + "/manifest")).isTrue();
    fleet.cutSite(SITE);
    fleet.startNodes(List.of(NODE_A));

    assertThat(node.getMetrics().getCount("site_restored_writes")).isZero();
    assertThat(fleet.readStock(NODE_A, ReadView.TENTATIVE)).isEqualTo(1_000_000 + lastSequence);
  }

  @Test
  void drainWithLongRebaseIntervalsTakesNoCheckpoint() {
    fleet.commitWrite("hq-1", PartlyContendedDrainTest.createStockIndex());
    saveCheckpoint();
    while (lastSequence < 48_000) {
      submitBatch();
    }
    // Without recent writes, replaying this tail delays the next rebase by over 2 s.
    fleet.simulation.runFor(11_000);
    long checkpointCount = node.getMetrics().getCount("site_view_checkpoints");
    for (String member : SimulatedCluster.COMMIT_NODES) {
      fleet.simulation.getNetwork().setBandwidth(NODE_A, member, 8 << 10);
    }

    fleet.simulation.getNetwork().healAll();
    for (int sequence = 1; sequence <= 30; sequence++) {
      fleet.commitWrite("hq-1", RecoveryCluster.createReceipt("office", sequence, 1));
      fleet.simulation.runFor(200);
    }

    assertThat(node.getMetrics().readGauge("site_replayed_writes"))
        .isGreaterThan((double) lastSequence);
    assertThat(fleet.getStatus(NODE_A).tentativeCount()).isGreaterThan(SAVED_COUNT);
    assertThat(node.getMetrics().getCount("site_view_checkpoints")).isEqualTo(checkpointCount);
    assertThat(node.getDisk().exists(ViewCheckpointer.DIRECTORY + "/manifest")).isFalse();
  }

  @Test
  void damagedPageCostsOnlyTheView() {
    saveCheckpoint();
    submitBatch();
    node.kill();
    node.getDisk()
        .getFileSizes(ViewCheckpointer.DIRECTORY + "/0.pages")
        .forEach(
            (path, sizeBytes) -> {
              for (long offset = 0; offset < sizeBytes; offset += 16 << 10) {
                node.getDisk().flipBit(path, offset * Byte.SIZE);
              }
            });
    List<Throwable> failures = new ArrayList<>();
    node.setFailureHandler(failures::add);
    fleet.cluster.startNode(NODE_A);
    fleet.waitUntil(() -> !failures.isEmpty());
    DamageMarker.recordFailure(node.getDisk(), failures.getFirst());

    // No peer and no commit node is reachable, so the node must have kept its store and its log.
    fleet.startNodes(List.of(NODE_A));
    assertThat(node.getMetrics().getCount("site_repairs")).isOne();
    assertThat(fleet.readStock(NODE_A, ReadView.TENTATIVE)).isEqualTo(lastSequence);
  }

  private void submitBatch() {
    List<WriteSubmission> batch =
        Stream.generate(() -> RecoveryCluster.createReceipt("scanner", ++lastSequence, 1))
            .limit(BATCH_SIZE)
            .map(WriteSubmission::new)
            .toList();
    List<WriteResult> results =
        fleet.sendRequest(
            NODE_A,
            (service, responder) -> service.submitWrites(NodePair.CONTEXT, batch, 0, responder));
    assertThat(results).allMatch(WriteStatus.class::isInstance);
  }
}
