package io.oxbow.replication.snapshot;

import io.oxbow.replication.state.CommittedStore;
import io.oxbow.replication.wire.Position;
import io.oxbow.replication.wire.SnapshotChunk;
import io.oxbow.replication.wire.SnapshotRequest;
import io.oxbow.runtime.Clock;
import io.oxbow.runtime.Environment;
import io.oxbow.runtime.EventLoop;
import io.oxbow.runtime.MalformedDataException;
import io.oxbow.runtime.Metrics;
import io.oxbow.storage.DamagedDataException;
import io.oxbow.storage.Disk;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The half of {@link SnapshotReceiver} that decodes and uses the disk. Owned by the store loop. */
final class SnapshotDownload {
  private static final Logger LOG = LoggerFactory.getLogger(SnapshotDownload.class);

  /** The installation writes the staged records to the store, where compaction copies them. */
  private static final int FREE_BYTES_PER_STAGED_BYTE = 2;

  /** One attempt over one link. Its methods are called on the store loop. */
  interface Attempt {
    Position getTarget();

    /** Returns whether it fetches only what the store lacks entirely, and installs nothing. */
    boolean isPrefetch();

    void onPrefetched();

    void sendRequest(SnapshotRequest request);

    /** Every range is durably staged at the CSN of {@code position}. */
    void onStaged(Position position);

    void onSpaceShortage(long neededFreeBytes);

    void onRefused(String reason);
  }

  private final Clock clock;
  private final Disk disk;
  private final CommittedStore store;
  private final EventLoop storeLoop;
  private final SnapshotSettings settings;
  private final Metrics.Counter receivedBytes;
  private final Metrics.Counter resumedRounds;
  private volatile SnapshotProgress progress = SnapshotProgress.NONE;
  private @Nullable StagedSnapshot staged;
  private @Nullable Round round;
  private EventLoop.@Nullable Timer cleanupTimer;
  private long lastRequestId;

  SnapshotDownload(
      Environment environment,
      Disk disk,
      CommittedStore store,
      EventLoop storeLoop,
      SnapshotSettings settings) {
    this.clock = environment.getClock();
    this.disk = disk;
    this.store = store;
    this.storeLoop = storeLoop;
    this.settings = settings;
    Metrics metrics = environment.getMetrics();
    receivedBytes = metrics.getCounter("snapshot_received_bytes", "Snapshot chunk bytes staged");
    resumedRounds =
        metrics.getCounter("snapshot_resumed_rounds", "Snapshot rounds built on staged chunks");
  }

  /** Any thread may call it. */
  SnapshotProgress getProgress() {
    return progress;
  }

  /** Watches what an earlier process staged, if no attempt resumes it soon. */
  void scheduleAdoption() {
    if (disk.exists(StagingLog.DIRECTORY)) {
      cleanupTimer = storeLoop.schedule(settings.idleTimeoutMillis(), this::adoptLeftovers);
    }
  }

  void startAttempt(Attempt attempt) {
    cancelCleanup();
    // Incremental chunks build on this position, so a crash must not take the store behind it.
    if (!attempt.isPrefetch()) {
      store.flush();
    }
    Position base = store.getPosition();
    long historyId = attempt.getTarget().getHistoryId();
    if (staged == null || !staged.continueAt(base, historyId)) {
      if (staged != null) {
        staged.getLog().sync();
        staged.close();
      }
      staged = StagedSnapshot.open(disk, store, historyId);
    }
    round = null;
    if (!finishIfStaged(attempt, staged)) {
      startRound(attempt, staged);
    }
  }

  /** Keeps the staged chunks, and checks now and then whether frames have superseded them. */
  void stopAttempt() {
    round = null;
    cancelCleanup();
    if (staged == null) {
      return;
    }
    if (staged.isEmpty() || staged.isSupersededBy(store.getPosition())) {
      discardChunks();
    } else {
      staged.getLog().sync();
      cleanupTimer = storeLoop.schedule(settings.idleTimeoutMillis(), this::stopAttempt);
    }
  }

  void handleChunk(SnapshotChunk chunk) {
    Round current = round;
    if (current == null || staged == null || chunk.getRequestId() != current.requestId()) {
      return;
    }
    Attempt attempt = current.attempt();
    switch (chunk.getRefusal()) {
      case NONE -> stageChunk(current, staged, chunk);
      case EXPIRED -> startAttempt(attempt);
      case BEHIND -> {
        // This may be the only sender in reach, so chunks that are ahead of it have to go.
        if (staged.getHighestChunkCsn() > attempt.getTarget().getCsn()) {
          discardChunks();
          startAttempt(attempt);
        } else {
          refuseAttempt(attempt, chunk.getRefusalDetail());
        }
      }
      default -> refuseAttempt(attempt, chunk.getRefusalDetail());
    }
  }

  /** Returns the keys that changed, or null if they are not known. */
  @Nullable ChangedKeys installSnapshot(Position position) {
    cancelCleanup();
    StagedSnapshot complete = Objects.requireNonNull(staged);
    staged = null;
    complete.install(disk, store, position);
    progress = SnapshotProgress.NONE;
    return complete.getChangedKeys(position);
  }

  private void adoptLeftovers() {
    Position base = store.getPosition();
    if (base.getHistoryId() != 0) {
      staged = StagedSnapshot.open(disk, store, base.getHistoryId());
      stopAttempt();
    }
  }

  private void startRound(Attempt attempt, StagedSnapshot snapshot) {
    Position target = attempt.getTarget();
    if (!snapshot.isEmpty()) {
      resumedRounds.increment();
    }
    round =
        new Round(
            attempt, ++lastRequestId, new ReceiveWindow(settings, clock.getMonotonicMillis()));
    attempt.sendRequest(
        round
            .createCredit()
            .setHistoryId(target.getHistoryId())
            .setMinimumCsn(getMinimumCsn(attempt, snapshot))
            .addAllRanges(
                attempt.isPrefetch()
                    ? snapshot.listMissingRanges(target)
                    : snapshot.listRanges(target))
            .build());
  }

  private static long getMinimumCsn(Attempt attempt, StagedSnapshot snapshot) {
    return attempt.isPrefetch()
        ? snapshot.getPrefetchCsn(attempt.getTarget())
        : snapshot.getMinimumCsn(attempt.getTarget());
  }

  private void stageChunk(Round current, StagedSnapshot snapshot, SnapshotChunk chunk) {
    Attempt attempt = current.attempt();
    Position target = attempt.getTarget();
    long neededBytes =
        FREE_BYTES_PER_STAGED_BYTE * (snapshot.getLog().getSizeBytes() + chunk.getSerializedSize());
    long freeBytes = disk.getFreeBytes() - snapshot.getLog().getUnsyncedBytes();
    if (freeBytes < neededBytes) {
      String reason =
          "staging and installing the snapshot needs at least %d free bytes, but the disk has %d"
              .formatted(neededBytes, freeBytes);
      LOG.warn("{}", reason);
      attempt.onSpaceShortage(neededBytes);
      refuseAttempt(attempt, reason);
      return;
    }
    try {
      if (chunk.getCsn() < getMinimumCsn(attempt, snapshot)
          || !target.getPartitionsList().contains(chunk.getRange().getPartition())) {
        throw new MalformedDataException("its CSN or its partition was not requested");
      }
      snapshot.stageChunk(chunk);
    } catch (MalformedDataException e) {
      refuseAttempt(attempt, "the sender sent an invalid chunk: " + e.getMessage());
      return;
    }
    receivedBytes.add(chunk.getSerializedSize());
    // Credit is granted here and not on arrival, so a slow disk slows the sender.
    current.window().recordChunk(chunk.getSerializedSize(), clock.getMonotonicMillis());
    attempt.sendRequest(current.createCredit().build());
    if (snapshot.getLog().getUnsyncedBytes() >= settings.stagingSyncBytes()) {
      snapshot.getLog().sync();
    }
    var _ = finishIfStaged(attempt, snapshot);
  }

  /** Returns whether no further round is needed from the caller. */
  private boolean finishIfStaged(Attempt attempt, StagedSnapshot snapshot) {
    progress = snapshot.getProgress(attempt.getTarget());
    if (attempt.isPrefetch()
        ? !snapshot.listMissingRanges(attempt.getTarget()).isEmpty()
        : progress.completePartitionCount() < progress.partitionCount()) {
      return false;
    }
    if (round != null) {
      attempt.sendRequest(round.createCredit().setFinished(true).build());
      round = null;
    }
    snapshot.getLog().sync();
    if (attempt.isPrefetch()) {
      attempt.onPrefetched();
      return true;
    }
    try {
      // Damage that is found now costs a transfer; during the installation it costs the store.
      snapshot.getLog().visitChunks((_, _) -> {});
    } catch (DamagedDataException e) {
      LOG.warn("fetching the snapshot again: {}", e.getMessage());
      discardChunks();
      startAttempt(attempt);
      return true;
    }
    attempt.onStaged(attempt.getTarget().toBuilder().setCsn(progress.csn()).build());
    return true;
  }

  private void refuseAttempt(Attempt attempt, String reason) {
    stopAttempt();
    attempt.onRefused(reason);
  }

  private void discardChunks() {
    if (staged != null) {
      staged.close();
      staged = null;
    }
    StagingLog.deleteLog(disk);
    progress = SnapshotProgress.NONE;
  }

  private void cancelCleanup() {
    if (cleanupTimer != null) {
      cleanupTimer.cancel();
      cleanupTimer = null;
    }
  }

  private record Round(Attempt attempt, long requestId, ReceiveWindow window) {
    SnapshotRequest.Builder createCredit() {
      return SnapshotRequest.newBuilder()
          .setRequestId(requestId)
          .setLimitBytes(window.getLimitBytes());
    }
  }
}
