package io.oxbow.replication.snapshot;

import static io.oxbow.replication.snapshot.SnapshotCluster.createPosition;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.replication.snapshot.SnapshotCluster.Receiver;
import io.oxbow.replication.snapshot.SnapshotCluster.Sender;
import io.oxbow.replication.state.Effect;
import io.oxbow.replication.state.EffectChunks;
import io.oxbow.replication.state.KeyRange;
import io.oxbow.replication.state.StateView;
import io.oxbow.replication.wire.Position;
import io.oxbow.replication.wire.SnapshotRequest;
import io.oxbow.runtime.MalformedDataException;
import io.oxbow.testkit.Simulation;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class SnapshotTransferTest {
  private static final int RECORD_COUNT = 500;
  private static final int VALUE_BYTES = 100;
  private static final int TOTAL_BYTES = RECORD_COUNT * VALUE_BYTES;

  private final SnapshotCluster cluster =
      new SnapshotCluster(1, SnapshotSettings.DEFAULTS.withChunkBytes(1000));
  private final Simulation simulation = cluster.simulation;
  private final Receiver receiver = cluster.receiver;
  private Sender sender;

  @BeforeEach
  void loadSender() {
    for (int index = 0; index < RECORD_COUNT; index++) {
      commitRandomValue(cluster, "a", "key" + index);
    }
    commitRandomValue(cluster, "b", "key");
    sender = cluster.addSender("sender");
    simulation.getNetwork().setDelayMillis("sender", "receiver", 25);
  }

  @Test
  void sendsOnlyChangesAndKeepsOldViewsValid() {
    receiver.runTransfer(sender, createTarget("a"));
    StateView oldView = receiver.store.openView();
    long bytesBefore = getReceivedBytes();
    cluster.commit("a", "key1", null);
    commitRandomValue(cluster, "a", "key2");
    sender.advanceTo(cluster.history.size());

    receiver.runTransfer(sender, createTarget("a"));

    assertThat(receiver.installed.getLast()).isEqualTo(createTarget("a"));
    assertThat(getReceivedBytes() - bytesBefore).isLessThan(TOTAL_BYTES / 20);
    receiver.checkState();
    cluster.checkView(oldView);
    assertThat(receiver.node.getDisk().exists(SnapshotReceiver.STAGING_DIRECTORY)).isFalse();
  }

  @Test
  void replacesEverythingOnceTombstonesAreGone() {
    receiver.runTransfer(sender, createTarget("a"));
    cluster.commit("a", "key1", null);
    sender.advanceTo(cluster.history.size());
    sender.store.sweepTombstones(sender.getCsn(), 100);

    receiver.runTransfer(sender, createTarget("a"));

    assertThat(receiver.store.get(RecordKey.of("a", "key1"))).isNull();
    receiver.checkState();
  }

  @Test
  void addsAndDropsPartitions() {
    receiver.runTransfer(sender, createTarget("a"));
    receiver.runTransfer(sender, createTarget("b"));
    assertThat(receiver.store.getPosition().getPartitionsList()).containsExactly("b");
    receiver.checkState();
  }

  @Test
  void replacesAnotherHistoryEvenIfItIsAhead() {
    Position foreign = createPosition(9000, "a", "c").toBuilder().setHistoryId(99).build();
    receiver.store.apply(
        List.of(
            new Effect(RecordKey.of("a", "foreign"), 9000, new byte[1]),
            new Effect(RecordKey.of("c", "foreign"), 8000, null)),
        foreign);
    receiver.runTransfer(sender, createTarget("a"));
    assertThat(receiver.store.getPosition()).isEqualTo(createTarget("a"));
    receiver.checkState();
  }

  @Test
  void resumesAfterACrashFromAnotherSenderAtALaterCsn() {
    stageHalf();
    receiver.node.crash();
    receiver.startProcess();
    cluster.commit("a", "key0", null);
    Sender other = cluster.addSender("other");

    receiver.runTransfer(other, createTarget("a"));

    assertThat(receiver.installed).containsExactly(createTarget("a"));
    assertThat(getReceivedBytes()).isLessThan(TOTAL_BYTES * 3 / 2);
    receiver.checkState();
  }

  @Test
  void finishesOverALinkThatNeverLastsForOneScan() {
    simulation.getNetwork().setBandwidth("sender", "receiver", 20_000);
    int attemptCount = 0;
    while (receiver.installed.isEmpty() && attemptCount++ < 20) {
      // Rewriting everything means that a new view would void all progress.
      for (int index = 0; index < RECORD_COUNT; index++) {
        commitRandomValue(cluster, "a", "key" + index);
      }
      sender.advanceTo(cluster.history.size());
      receiver.connect(sender, createTarget("a"));
      simulation.runFor(600);
    }
    assertThat(receiver.installed).hasSize(1);
    assertThat(attemptCount).isGreaterThan(3);
    receiver.checkState();
  }

  @Test
  void dropsStagedChunksThatTheOnlySenderIsBehind() {
    Sender lagging = cluster.addSender("lagging");
    Position laggingTarget = createTarget("a");
    cluster.commit("a", "key0", null);
    sender.advanceTo(cluster.history.size());
    stageHalf();

    receiver.runTransfer(lagging, laggingTarget);

    assertThat(receiver.installed).containsExactly(laggingTarget);
    receiver.checkState();
  }

  @Test
  void fetchesAgainWhenStagedChunksAreDamaged() {
    stageHalf();
    simulation.runFor(100);
    receiver.node.getDisk().flipBit("snapshot/0000000000000000.log", 8000);
    receiver.runTransfer(sender, createTarget("a"));
    assertThat(receiver.installed).hasSize(1);
    receiver.checkState();
  }

  @ParameterizedTest
  @CsvSource({"a, false", "b, true"})
  void keepsStagedChunksOnlyWhileFramesLackTheirPartition(String heldPartition, boolean isKept) {
    stageHalf();
    receiver.node.crash();
    receiver.startProcess();
    commitRandomValue(cluster, heldPartition, "key");
    Position position = createTarget(heldPartition);
    receiver.store.apply(cluster.listEffects(0, position), position);
    simulation.runFor(2 * cluster.settings.idleTimeoutMillis());
    assertThat(receiver.node.getDisk().exists(SnapshotReceiver.STAGING_DIRECTORY))
        .isEqualTo(isKept);
  }

  @Test
  void stopsBeforeTheDiskIsFullAndResumesOnceThereIsSpace() {
    receiver.node.getDisk().setCapacityBytes(TOTAL_BYTES);
    receiver.runTransfer(sender, createTarget("a"));
    assertThat(receiver.refusals).singleElement().asString().contains("free bytes");
    assertThat(receiver.node.getDisk().getFreeBytes()).isGreaterThan(TOTAL_BYTES / 2);

    receiver.node.getDisk().clearFaults();
    receiver.runTransfer(sender, createTarget("a"));
    assertThat(receiver.installed).hasSize(1);
    receiver.checkState();
  }

  @Test
  void senderWhoseScansBlockEndsTheRound() {
    sender.node.setBackgroundDelayMillis(3_600_000);
    receiver.runTransfer(sender, createTarget("a"));
    assertThat(receiver.refusals).singleElement().asString().contains("no scan");
  }

  @Test
  void refusesAPartitionThatIsNotAllowed() {
    sender.isAllowed = "a"::equals;
    receiver.runTransfer(sender, createTarget("a", "b"));
    assertThat(receiver.refusals).containsExactly("partition b is not served");
    assertThat(getReceivedBytes()).isZero();
    assertThat(receiver.snapshots.isActive()).isFalse();
  }

  @Test
  void refusesARangeThatLeavesItsPartition() {
    SnapshotRequest request =
        SnapshotRequest.newBuilder()
            .addRanges(WireRanges.createRange("a", KeyRange.ofPartition("b"), 0))
            .build();
    assertThatThrownBy(
            () -> sender.source.openSender(_ -> true, bytes -> bytes, _ -> {}).onRequest(request))
        .isInstanceOf(MalformedDataException.class);
  }

  @Test
  void refusesARecordOutsideItsChunkRange() {
    byte[] foreign = EffectChunks.encode(List.of(new Effect(RecordKey.of("b", "x"), 1, null)));
    sender.alterChunk = chunk -> chunk.toBuilder().setEffects(ByteString.copyFrom(foreign)).build();
    receiver.runTransfer(sender, createTarget("a"));
    assertThat(receiver.refusals).singleElement().asString().contains("invalid chunk");
    assertThat(receiver.store.getPosition().getCsn()).isZero();
  }

  @Test
  void refusesAChunkWhoseKeysDoNotAscend() {
    sender.alterChunk =
        chunk -> {
          byte[] reversed = EffectChunks.encode(EffectChunks.decode(chunk.getEffects()).reversed());
          return chunk.toBuilder().setEffects(ByteString.copyFrom(reversed)).build();
        };
    receiver.runTransfer(sender, createTarget("a"));
    assertThat(receiver.refusals).singleElement().asString().contains("do not ascend");
    assertThat(receiver.store.getPosition().getCsn()).isZero();
  }

  @Test
  void refusesInsteadOfFailingWhenTheSenderClosesItsStore() {
    receiver.connect(sender, createTarget("a"));
    simulation.runUntil(() -> getReceivedBytes() > 0, 10_000);
    sender.source.releaseViews();
    sender.store.close();
    simulation.runUntil(() -> !receiver.refusals.isEmpty(), 10_000);
    assertThat(receiver.refusals).containsExactly("the sender is replacing its state");
  }

  @Test
  void releasesTheViewWhenFinishedOrAbandoned() {
    receiver.runTransfer(sender, createTarget("b"));
    simulation.runFor(100);
    sender.advanceTo(sender.getCsn());
    assertThat(sender.node.getDisk().getOpenSnapshotCount()).isEqualTo(1);

    stageHalf();
    sender.advanceTo(sender.getCsn());
    assertThat(sender.node.getDisk().getOpenSnapshotCount()).isEqualTo(2);
    simulation.runFor(cluster.settings.idleTimeoutMillis() + 1000);
    assertThat(sender.node.getDisk().getOpenSnapshotCount()).isEqualTo(1);
  }

  /** Times are virtual, so this checks the flow control and not the machine. */
  @Test
  void fillsALongLinkWithAShortQueue() {
    long bytesPerSecond = 2_500_000;
    SnapshotCluster large = new SnapshotCluster(1, SnapshotSettings.DEFAULTS);
    for (int index = 0; index < 10_000; index++) {
      byte[] value = new byte[1000];
      large.simulation.getRandom().nextBytes(value);
      large.commit("a", "key" + index, value);
    }
    Sender largeSender = large.addSender("sender");
    large.simulation.getNetwork().setDelayMillis("sender", "receiver", 25);
    large.simulation.getNetwork().setBandwidth("sender", "receiver", bytesPerSecond);
    large.receiver.connect(largeSender, createPosition(10_000, "a"));
    long maxInFlightBytes = 0;
    while (large.receiver.installed.isEmpty() && large.simulation.getNowMillis() < 60_000) {
      large.simulation.runFor(5);
      maxInFlightBytes =
          Math.max(
              maxInFlightBytes,
              large.simulation.getCounterTotal("snapshot_sent_bytes")
                  - large.simulation.getCounterTotal("snapshot_received_bytes"));
    }
    long transmissionMillis =
        large.simulation.getCounterTotal("snapshot_sent_bytes") * 1000 / bytesPerSecond;
    assertThat(large.simulation.getNowMillis()).isLessThan(transmissionMillis * 11 / 10);
    assertThat(maxInFlightBytes).isLessThan(bytesPerSecond / 2);
  }

  private void stageHalf() {
    receiver.connect(sender, createTarget("a"));
    simulation.runUntil(() -> receiver.snapshots.getProgress().stagedRecordCount() > 250, 10_000);
    receiver.disconnect();
  }

  private Position createTarget(String... partitions) {
    return createPosition(cluster.history.size(), partitions);
  }

  private long getReceivedBytes() {
    return simulation.getCounterTotal("snapshot_received_bytes");
  }

  private static void commitRandomValue(SnapshotCluster cluster, String partition, String key) {
    byte[] value = new byte[VALUE_BYTES];
    cluster.simulation.getRandom().nextBytes(value);
    cluster.commit(partition, key, value);
  }
}
