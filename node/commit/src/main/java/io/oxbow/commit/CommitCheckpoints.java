package io.oxbow.commit;

import io.oxbow.commit.execution.flush.IncrementalCheckpoint;
import io.oxbow.commit.execution.pipeline.ExecutionPipeline;
import io.oxbow.commit.feed.FeedLog;
import io.oxbow.commit.state.CommitState;
import io.oxbow.commit.state.StoreMetadata;
import io.oxbow.consensus.CheckpointStore;
import io.oxbow.engine.catalog.RestoreRecord;
import io.oxbow.replication.state.CommittedStore;
import io.oxbow.runtime.Clock;
import io.oxbow.runtime.Progress;
import io.oxbow.runtime.TransferControl;
import io.oxbow.storage.DamagedDataException;
import io.oxbow.storage.Disk;
import io.oxbow.storage.StoreOptions;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** A member's state as the replicated log transfers it. Its positions are CSNs. */
final class CommitCheckpoints implements CheckpointStore {
  private static final String EMPTY_STORE_NAME = CommitState.STORE_NAME + ".empty";

  private final Disk disk;
  private final CommitState state;
  private final FeedLog feedLog;
  private final Supplier<ExecutionPipeline> pipeline;
  private final TransferControl transfers;
  private final Clock clock;

  /** Takes a supplier, because the pipeline is created after the log that calls this. */
  CommitCheckpoints(
      Disk disk,
      CommitState state,
      FeedLog feedLog,
      Supplier<ExecutionPipeline> pipeline,
      TransferControl transfers,
      Clock clock) {
    this.transfers = transfers;
    this.clock = clock;
    this.disk = disk;
    this.state = state;
    this.feedLog = feedLog;
    this.pipeline = pipeline;
  }

  /** A member that may have diverged is no source for a rebuild until the group has voted. */
  @Override
  public CompletableFuture<Long> createCheckpoint(String directory) {
    return state
        .getPeerDifferences()
        .awaitVotes()
        .thenCompose(_ -> pipeline.get().createCheckpoint(directory, hasRestoredFeed()))
        .thenApply(ExecutionPipeline.CheckpointPosition::index);
  }

  /**
   * The other members of a restored group get the feed log from its founder. Any other rebuild
   * omits it, since the remaining members serve the older cursors.
   */
  private boolean hasRestoredFeed() {
    RestoreRecord restore = state.getApplied().catalog().getRestores().findLatestFounding();
    return restore != null && feedLog.getStartCsn() < restore.getStartCsn();
  }

  @Override
  public CompletableFuture<OptionalLong> createIncrementalCheckpoint(
      String directory, long afterCsn) {
    CompletableFuture<OptionalLong> created = new CompletableFuture<>();
    pipeline
        .get()
        .runAfterFlush(
            () ->
                created.complete(
                    IncrementalCheckpoint.writeCheckpoint(
                        disk, directory, state, feedLog, afterCsn)));
    return created;
  }

  @Override
  public CompletableFuture<Long> installCheckpoint(String directory, long appliedIndex) {
    if (IncrementalCheckpoint.isIncremental(disk, directory)) {
      long startCsn = state.getApplied().csn();
      Progress progress =
          new Progress(
              "catch-up",
              "CSNs",
              readEndCsn(directory) - startCsn,
              () -> state.getApplied().csn() - startCsn,
              clock::getMonotonicNanos);
      transfers.addProgress(progress);
      return pipeline
          .get()
          .importChanges(disk, directory)
          .whenComplete((_, _) -> transfers.removeProgress(progress))
          .thenApply(_ -> state.getApplied().index());
    }
    return pipeline
        .get()
        .installCheckpoint(directory)
        .thenApply(
            _ -> {
              CommitRepair.checkInstalledIndex(state.getApplied().index(), appliedIndex);
              return appliedIndex;
            });
  }

  /** The importer reports a damaged descriptor. */
  private long readEndCsn(String directory) {
    try {
      return Objects.requireNonNull(IncrementalCheckpoint.readDescriptor(disk, directory)).csn();
    } catch (DamagedDataException _) {
      return state.getApplied().csn();
    }
  }

  @Override
  public TransferControl getTransferControl() {
    return transfers;
  }

  @Override
  public CompletableFuture<Void> discardState() {
    CommitRepair.listDamagedStores(disk).forEach(disk::delete);
    disk.delete(EMPTY_STORE_NAME);
    disk.openStore(EMPTY_STORE_NAME, StoreOptions.forSiteNode()).close();
    return pipeline.get().installCheckpoint(EMPTY_STORE_NAME);
  }

  @Override
  public long getDurablePosition() {
    return state.getStore().getDurablePosition().getCsn();
  }

  @Override
  public long readAppliedIndex(String directory) {
    IncrementalCheckpoint.Descriptor changes =
        IncrementalCheckpoint.readDescriptor(disk, directory);
    if (changes != null) {
      return changes.index();
    }
    try (CommittedStore checkpoint = new CommittedStore(disk.openCheckpoint(directory))) {
      return StoreMetadata.decode(checkpoint.getMetadata()).appliedIndex();
    }
  }

  @Override
  public long getStateBytes() {
    return state.useStore(
        store -> store.getKeyValueStore().getSizeBytes() + state.getWriteLog().getSizeBytes());
  }

  /** A store that was set aside as damaged cannot be opened for its size, and may be any size. */
  @Override
  public long getDiscardableBytes() {
    return CommitRepair.listDamagedStores(disk).isEmpty()
        ? getStateBytes() + feedLog.getSizeBytes()
        : Long.MAX_VALUE;
  }
}
