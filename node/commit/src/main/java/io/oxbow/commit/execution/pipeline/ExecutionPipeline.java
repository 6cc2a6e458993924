package io.oxbow.commit.execution.pipeline;

import io.oxbow.commit.cache.FlushUnit;
import io.oxbow.commit.cache.RecordCache;
import io.oxbow.commit.execution.CommandJob;
import io.oxbow.commit.execution.CommandOutcome;
import io.oxbow.commit.execution.CommandResult;
import io.oxbow.commit.execution.ExecutionMetrics;
import io.oxbow.commit.execution.flush.ChangeImporter;
import io.oxbow.commit.execution.flush.IncrementalCheckpoint;
import io.oxbow.commit.execution.flush.PipelineHost;
import io.oxbow.commit.execution.flush.UnitFlusher;
import io.oxbow.commit.execution.pipeline.SpeculationQueue.QueuedCommand;
import io.oxbow.commit.execution.prepare.BlockPreparer;
import io.oxbow.commit.execution.prepare.HintProducer;
import io.oxbow.commit.execution.records.StoreFetcher;
import io.oxbow.commit.execution.supply.ValueSupplier;
import io.oxbow.commit.feed.Epoch;
import io.oxbow.commit.feed.FeedLog;
import io.oxbow.commit.log.VerdictDigest;
import io.oxbow.commit.settings.PipelineSettings;
import io.oxbow.commit.settings.RetentionSettings;
import io.oxbow.commit.state.AppliedState;
import io.oxbow.commit.state.CommitState;
import io.oxbow.commit.state.SessionRecord;
import io.oxbow.commit.state.StoreMetadata;
import io.oxbow.consensus.CommittedEntry;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.catalog.FeatureVersion;
import io.oxbow.replication.state.CommittedStore;
import io.oxbow.replication.state.Effect;
import io.oxbow.replication.state.EffectChunks;
import io.oxbow.runtime.Clock;
import io.oxbow.runtime.Environment;
import io.oxbow.runtime.EventLoop;
import io.oxbow.runtime.Invariants;
import io.oxbow.runtime.Metrics;
import io.oxbow.storage.Disk;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * The serial stage: it commits speculated commands in log order into the cache, and hands the
 * changes on, as epochs to the feed and as flush units to the flusher. Where epochs and flush units
 * end depends on timing; the state after each command does not. Owned by the executor loop.
 */
public final class ExecutionPipeline {
  /** What the pipeline works with. {@code onApplied} is called on the executor loop. */
  public record Components(
      EventLoop loop,
      CommitState state,
      FeedLog feedLog,
      PipelineHost host,
      Consumer<CommandResult> onApplied) {}

  /** Where a checkpoint stands in the log and in the commit order. */
  public record CheckpointPosition(long index, long csn) {}

  /** A flush unit with this many large blocks belongs to a drain, even if it did not fill up. */
  private static final int MIN_BACKLOG_BLOCK_COUNT = 96;

  /** Previews cost a wake-up for each round, so they end this long after the last backlog. */
  private static final long PREVIEW_TIMEOUT_MILLIS = 1_000;

  private final Clock clock;
  private final PipelineSettings settings;
  private final Components components;
  private final EventLoop loop;
  private final CommitState state;
  private final Executor workers;
  private final StoreFetcher fetcher;
  private final UnitFlusher flusher;
  private final BlockPreparer preparer;
  private final HintLoader hints;
  private final ExecutionMetrics metrics;
  private final Metrics nodeMetrics;
  private final StageMetrics stages;
  private final ExecutionDelay executionDelay = new ExecutionDelay();
  private SpeculationQueue queue;

  /** The log counts deliveries by the batch, so only a batch's end is worth waking its loop. */
  private final Queue<Long> batchEndIndexes = new ArrayDeque<>();

  /** The unflushed flush units, oldest first. The last one is open. */
  private List<FlushUnit> flushUnits = List.of(new FlushUnit(SessionRecord.PARTITION));

  private final List<Epoch.CommandRange> epochCommands = new ArrayList<>();
  private long flushUnitStartIndex;
  private long flushUnitLargeBlockCount;
  private long unflushedAddress;
  private long epochStartCsn;
  private long epochStartAddress;
  private long epochStartMillis;
  private boolean epochTimerSet;
  private boolean hasLiveChanges;
  private boolean installing;
  private boolean hasYielded;
  private long previewEndMillis = Long.MIN_VALUE;
  private volatile long unflushedBytes;

  public ExecutionPipeline(
      Environment environment,
      PipelineSettings settings,
      RetentionSettings retention,
      Components components) {
    this.clock = environment.getClock();
    this.settings = settings;
    this.components = components;
    this.loop = components.loop();
    this.state = components.state();
    workers = environment.createWorkerPool("commit-worker", settings.workerThreadCount());
    fetcher = createFetcher(environment, "commit-fetch", state, settings);
    flusher =
        new UnitFlusher(
            environment, settings, retention, state, components.feedLog(), components.host());
    nodeMetrics = environment.getMetrics();
    metrics = new ExecutionMetrics(nodeMetrics);
    stages = new StageMetrics(clock, nodeMetrics);
    hints =
        new HintLoader(
            state,
            components.host().getHintStore(),
            settings.preparedBlockBytes(),
            environment.getMetrics());
    // With threads of its own, so that no ordered command's reads queue behind those of backlog.
    StoreFetcher prefetcher = createFetcher(environment, "commit-prefetch", state, settings);
    preparer =
        new BlockPreparer(
            environment,
            settings,
            new HintProducer(state, prefetcher, metrics, components.host()::publishHint),
            executionDelay::getMicros,
            new ValueSupplier(environment, state, fetcher, components.host()::publishValues)
                ::addBlock);
    queue = createQueue();
    startFromApplied();
    loop.schedule(settings.flushUnitMillis(), this::closeAgedFlushUnit);
  }

  /** Returns whether flushing or compaction lags, so that backlog should wait. Any thread. */
  public boolean isStorageLagging() {
    return isFlushLagging() || flusher.isCompactionLagging();
  }

  /** Returns whether a backlog has recently filled a flush unit. Any thread may call this. */
  public boolean isDraining() {
    return flusher.isCompactionDeferred();
  }

  /** Returns whether execution is close to waiting for a flush. Any thread may call this. */
  public boolean isFlushLagging() {
    return unflushedBytes >= getMaxUnflushedBytes() - settings.getFlushUnitLimitBytes() / 4;
  }

  /** Any thread may call this. */
  public long getUnflushedBytes() {
    return unflushedBytes;
  }

  /** Any thread may call this. */
  public long getCompactionDebtBytes() {
    return flusher.getCompactionDebtBytes();
  }

  /**
   * Returns how long commands have recently waited here after their commit. Any thread may call
   * this.
   */
  public int getExecutionDelayMicros() {
    return executionDelay.getMicros();
  }

  /** Returns the stage that uploads pass before they are ordered. Any thread may call this. */
  public BlockPreparer getPreparer() {
    return preparer;
  }

  /** Completes with the digest of the verdicts that no digest covers yet, if any. Any thread. */
  public CompletableFuture<Optional<VerdictDigest>> takeVerdictDigest() {
    return flusher.getLogger().takeDigest();
  }

  public void addEntries(List<CommittedEntry> entries) {
    batchEndIndexes.add(entries.getLast().index());
    long nowNanos = clock.getMonotonicNanos();
    entries.forEach(entry -> queue.add(entry, nowNanos));
    applyPreparedCommands();
  }

  public boolean usesPreviews() {
    return clock.getMonotonicMillis() < previewEndMillis;
  }

  /** Lets workers start on entries that may be committed next. */
  public void previewEntries(List<CommittedEntry> entries) {
    if (!installing) {
      entries.forEach(queue::preview);
    }
  }

  /** Flushes what has been applied, and then runs {@code action} on the flush loop. Any thread. */
  public void runAfterFlush(Runnable action) {
    loop.execute(
        () -> {
          closeFlushUnit();
          flusher.runInOrder(action);
        });
  }

  /**
   * Completes with the position of a checkpoint in {@code directory} that includes everything
   * applied so far. Any thread may call this.
   *
   * @param includesFeed whether the cursors of the change feeds must continue from the checkpoint
   */
  public CompletableFuture<CheckpointPosition> createCheckpoint(
      String directory, boolean includesFeed) {
    CompletableFuture<CheckpointPosition> created = new CompletableFuture<>();
    runAfterFlush(
        () -> {
          CommittedStore store = state.getStore();
          state.createCheckpoint(directory);
          if (includesFeed
              && state.getApplied().catalog().hasFeatureVersion(FeatureVersion.RELEASE_0_8)) {
            components.feedLog().addToCheckpoint(directory);
          }
          long index = StoreMetadata.decode(store.getMetadata()).appliedIndex();
          created.complete(new CheckpointPosition(index, store.getPosition().getCsn()));
        });
    return created;
  }

  /** Drops the queued commands, and replaces the state by the checkpoint in {@code directory}. */
  public CompletableFuture<Void> installCheckpoint(String directory) {
    CompletableFuture<Void> installed = new CompletableFuture<>();
    suspendExecution(
        () -> {
          state.installCheckpoint(directory);
          components.feedLog().installCheckpoint(state.getApplied().csn());
          loop.execute(() -> resumeExecution(installed));
        });
    return installed;
  }

  /**
   * Drops the queued commands, and durably applies the {@link IncrementalCheckpoint} in {@code
   * directory}, as far as it is intact and continues the state.
   */
  public CompletableFuture<Void> importChanges(Disk disk, String directory) {
    CompletableFuture<Void> imported = new CompletableFuture<>();
    ChangeImporter importer =
        new ChangeImporter(
            disk, directory, state, loop, workers, nodeMetrics, new ImportTarget(imported));
    suspendExecution(() -> loop.execute(importer::start));
    return imported;
  }

  /** Calls {@code onSuspended} on the flush loop, once everything applied has been flushed. */
  private void suspendExecution(Runnable onSuspended) {
    queue = createQueue();
    batchEndIndexes.clear();
    closeFlushUnit();
    installing = true;
    // The second pass through this loop follows the last flush's callback, so after it nothing
    // here refers to the old state.
    components.host().suspendFeed(() -> runAfterFlush(() -> runAfterFlush(onSuspended)));
  }

  private void resumeExecution(CompletableFuture<Void> resumed) {
    startFromApplied();
    components.host().resumeFeed(state.getApplied());
    resumed.complete(null);
  }

  private static StoreFetcher createFetcher(
      Environment environment, String poolName, CommitState state, PipelineSettings settings) {
    int threadCount = settings.fetchThreadCount();
    return new StoreFetcher(
        state, environment.createWorkerPool(poolName, threadCount), threadCount);
  }

  private SpeculationQueue createQueue() {
    return new SpeculationQueue(
        clock, loop, workers, fetcher, settings, state, hints, this::applyPreparedCommands);
  }

  private void startFromApplied() {
    AppliedState applied = state.getApplied();
    flushUnits = List.of(new FlushUnit(SessionRecord.PARTITION));
    installing = false;
    flushUnitStartIndex = applied.index();
    unflushedAddress = applied.endAddress();
    epochStartCsn = applied.csn();
    epochStartAddress = applied.endAddress();
  }

  private void applyPreparedCommands() {
    if (hasYielded) {
      return;
    }
    for (QueuedCommand next; (next = queue.peek()) != null && next.job != null; ) {
      if (unflushedBytes >= getMaxUnflushedBytes() && flushUnits.size() > 1) {
        metrics.stalls().increment();
        break;
      }
      FlushUnit flushUnit = flushUnits.getLast();
      applyCommand(next, next.job, flushUnit);
      if (flushUnit.getSizeBytes() >= settings.getFlushUnitLimitBytes()
          || flushUnit.getLargestPartitionBytes() >= settings.flushUnitPartitionBytes()) {
        closeBacklogFlushUnit();
      }
      closeEpochIfDue();
      if (next.isBacklog) {
        previewEndMillis = clock.getMonotonicMillis() + PREVIEW_TIMEOUT_MILLIS;
        QueuedCommand following = queue.peek();
        if (following != null && following.job != null) {
          yieldToEvents();
          return;
        }
      }
    }
    stages.recordWait(queue.peek());
  }

  /** Lets commands that have arrived meanwhile reach the workers, which would otherwise idle. */
  private void yieldToEvents() {
    hasYielded = true;
    loop.execute(
        () -> {
          hasYielded = false;
          applyPreparedCommands();
        });
  }

  private void applyCommand(QueuedCommand queued, CommandJob job, FlushUnit flushUnit) {
    AppliedState before = state.getApplied();
    Invariants.check(
        queued.index == before.index() + 1,
        "entry %s follows entry %s",
        queued.index,
        before.index());
    stages.recordApplicationStart(queued);
    CommandOutcome outcome = job.commit(flushUnit, metrics);
    flusher.getLogger().addCommand(queued.index, before.csn(), queued.command, outcome);
    // The write log holds the command on the heap until the flush unit is flushed.
    queued.command.sections().forEach(section -> flushUnit.addCleanBytes(section.payload().length));
    publishState(queued.index, outcome.csn(), outcome.catalog());
    if (outcome.csn() > before.csn()) {
      epochCommands.add(
          new Epoch.CommandRange(before.csn(), outcome.csn(), state.getApplied().endAddress()));
    }
    queue.removeApplied();
    hasLiveChanges |= !queued.isBacklog;
    stages.recordApplicationEnd(queued);
    preparer.reportApplied(queued.blockDigests);
    while (!batchEndIndexes.isEmpty() && batchEndIndexes.peek() <= queued.index) {
      components.host().acknowledgeDelivery(batchEndIndexes.remove());
    }
    executionDelay.addSample(queued.deliveryNanos, clock.getMonotonicNanos());
    flushUnitLargeBlockCount += queued.blockDigests.size();
    metrics.storeReads().add(outcome.storeReadCount());
    metrics.verdicts().add(outcome.verdictCount());
    metrics.duplicates().add(outcome.duplicateCount());
    outcome.sections().forEach(metrics::recordSection);
    components
        .onApplied()
        .accept(
            new CommandResult(
                queued.command.sections().isEmpty() ? 0 : queued.term,
                outcome.sections(),
                outcome.directResults()));
  }

  private long getMaxUnflushedBytes() {
    return settings.cacheBytes() / 4 * 3;
  }

  private void publishState(long index, long csn, Catalog catalog) {
    state.publishApplied(captureState(index, csn, catalog));
  }

  private AppliedState captureState(long index, long csn, Catalog catalog) {
    RecordCache cache = state.getCache();
    long totalBytes = 0;
    for (FlushUnit flushUnit : flushUnits) {
      totalBytes += flushUnit.getSizeBytes();
    }
    unflushedBytes = totalBytes;
    return new AppliedState(
        index, csn, catalog, cache, unflushedAddress, cache.getEndAddress(), flushUnits);
  }

  private void closeEpochIfDue() {
    if (installing || state.getApplied().csn() == epochStartCsn) {
      return;
    }
    long ageMillis = clock.getMonotonicMillis() - epochStartMillis;
    // A round's live commands precede its backlog, for which their verdicts need not wait.
    QueuedCommand next = queue.peek();
    boolean isUrgent = next == null || (hasLiveChanges && next.isBacklog);
    if (ageMillis >= (isUrgent ? settings.minEpochMillis() : settings.maxEpochMillis())) {
      closeEpoch();
    } else if (!epochTimerSet) {
      epochTimerSet = true;
      loop.schedule(
          Math.max(1, settings.minEpochMillis()),
          () -> {
            epochTimerSet = false;
            closeEpochIfDue();
          });
    }
  }

  private void closeEpoch() {
    hasLiveChanges = false;
    AppliedState applied = state.getApplied();
    if (applied.csn() > epochStartCsn) {
      components
          .host()
          .addEpoch(
              new Epoch(
                  epochStartAddress,
                  applied,
                  flushUnits.getLast().getEpochPartitions().takePartitions(applied.endAddress()),
                  applied.cache().getWindow(),
                  List.copyOf(epochCommands)));
      epochCommands.clear();
      epochStartCsn = applied.csn();
      epochStartMillis = clock.getMonotonicMillis();
    }
    epochStartAddress = applied.endAddress();
  }

  private void closeBacklogFlushUnit() {
    flusher.deferCompaction();
    closeFlushUnit();
  }

  private void closeAgedFlushUnit() {
    if (flushUnitLargeBlockCount >= MIN_BACKLOG_BLOCK_COUNT) {
      closeBacklogFlushUnit();
    } else {
      closeFlushUnit();
    }
    loop.schedule(settings.flushUnitMillis(), this::closeAgedFlushUnit);
  }

  private void closeFlushUnit() {
    if (!installing && state.getApplied().index() != flushUnitStartIndex) {
      closeEpoch();
      flushOpenUnit();
    }
  }

  private void flushOpenUnit() {
    AppliedState end = state.getApplied();
    flusher.flushChanges(
        flushUnits.getLast(), end, () -> loop.execute(() -> releaseFlushUnit(end)));
    flushUnits =
        Stream.concat(flushUnits.stream(), Stream.of(new FlushUnit(SessionRecord.PARTITION)))
            .toList();
    flushUnitStartIndex = end.index();
    flushUnitLargeBlockCount = 0;
  }

  private void releaseFlushUnit(AppliedState end) {
    flushUnits = List.copyOf(flushUnits.subList(1, flushUnits.size()));
    unflushedAddress = end.endAddress();
    state.getCache().markFlushed(unflushedAddress);
    AppliedState applied = state.getApplied();
    publishState(applied.index(), applied.csn(), applied.catalog());
    applyPreparedCommands();
  }

  /** Applies the steps of an incremental checkpoint, while no command runs and no epoch ends. */
  private final class ImportTarget implements ChangeImporter.Target {
    private final CompletableFuture<Void> imported;

    ImportTarget(CompletableFuture<Void> imported) {
      this.imported = imported;
    }

    @Override
    public boolean isStorageLagging() {
      return ExecutionPipeline.this.isStorageLagging();
    }

    @Override
    public void applyStep(IncrementalCheckpoint.Step step) {
      FlushUnit flushUnit = flushUnits.getLast();
      boolean hasSystemChanges = false;
      for (byte[] chunk : step.chunks()) {
        List<Effect> effects = EffectChunks.decode(chunk);
        hasSystemChanges |=
            effects.getFirst().key().getPartition().equals(Catalog.SYSTEM_PARTITION);
        effects.forEach(effect -> putEffect(effect, flushUnit));
      }
      flusher.getLogger().addStep(step);
      step.records().forEach(record -> flushUnit.addCleanBytes(record.bytes().length));
      state.publishImported(
          captureState(step.index(), step.toCsn(), state.getApplied().catalog()), hasSystemChanges);
      // The next step may be a full flush unit, so this one ends at half of the limits.
      if (flushUnit.getSizeBytes() >= settings.getFlushUnitLimitBytes() / 2
          || flushUnit.getLargestPartitionBytes() >= settings.flushUnitPartitionBytes() / 2) {
        flushOpenUnit();
      }
    }

    @Override
    public void finishImport(long index) {
      AppliedState applied = state.getApplied();
      publishState(index, applied.csn(), applied.catalog());
      flushOpenUnit();
      flusher.runInOrder(
          () -> {
            state.getStore().flush();
            loop.execute(() -> resumeExecution(imported));
          });
    }

    private void putEffect(Effect effect, FlushUnit flushUnit) {
      long address = state.getCache().put(effect.key(), effect.version(), effect.value(), true);
      flushUnit.addChange(
          effect.key(), address, RecordCache.getEntryBytes(effect.key(), effect.value()));
    }
  }
}
