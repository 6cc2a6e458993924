package io.oxbow.commit.execution.flush;

import io.oxbow.commit.cache.CacheWindow;
import io.oxbow.commit.cache.EntrySorter;
import io.oxbow.commit.cache.FlushUnit;
import io.oxbow.commit.cache.PartitionChanges;
import io.oxbow.commit.cache.Prefetching;
import io.oxbow.commit.feed.ChunkEncoder;
import io.oxbow.commit.feed.FeedLog;
import io.oxbow.commit.log.BatchWriter;
import io.oxbow.commit.log.RunInliner;
import io.oxbow.commit.settings.PipelineSettings;
import io.oxbow.commit.settings.RetentionSettings;
import io.oxbow.commit.state.AppliedState;
import io.oxbow.commit.state.CommitState;
import io.oxbow.commit.state.StoreClock;
import io.oxbow.commit.state.StoreMetadata;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.replication.state.CommittedStore;
import io.oxbow.replication.state.Effect;
import io.oxbow.replication.state.EffectBatch;
import io.oxbow.replication.state.EffectRuns;
import io.oxbow.replication.wire.Position;
import io.oxbow.runtime.Clock;
import io.oxbow.runtime.Environment;
import io.oxbow.runtime.EventLoop;
import io.oxbow.runtime.Metrics;
import io.oxbow.storage.KeyValueStore;
import io.oxbow.storage.StoreOptions;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Writes closed flush units to the write log, the feed log and the store. Workers sort and encode
 * ranges of partitions in parallel; the flush loop, which makes every change to the store,
 * completes the flush units in order. Its methods may be called from any thread.
 */
public final class UnitFlusher {
  /** A table file is written in batches that stay in the processor's cache. */
  private static final int RUN_BATCH_BYTES = 128 << 10;

  /** More parts would flush no faster than execution fills flush units, and add table files. */
  private static final int MAX_PART_COUNT = 2;

  /** Each part adds files to level 0, and their number starts compactions. */
  private static final long MIN_PART_BYTES = 32 << 20;

  /** A deferral ends here, since a scan reads a block of each file of level 0 in its range. */
  private static final int MAX_DEFERRED_FILE_COUNT =
      16 * StoreOptions.COMMIT_NODE_LEVEL0_FILE_COUNT;

  /**
   * Backlog waits beyond this, three quarters of the count at which the store stops live writes
   * too.
   */
  private static final int MAX_LEVEL0_FILE_COUNT = 24 * StoreOptions.COMMIT_NODE_LEVEL0_FILE_COUNT;

  private final Clock clock;
  private final StoreClock storeClock;
  private final EventLoop loop;
  private final Executor workers;
  private final PipelineSettings settings;
  private final RetentionSettings retention;
  private final CommitState state;
  private final FeedLog feedLog;
  private final PipelineHost host;
  private final CommandLogger logger;
  private final RunInliner inliner;
  private final Metrics.Counter referencedRuns;
  private final Queue<Step> steps = new ArrayDeque<>();
  private long lastDurableMillis;
  private volatile long compactionDeferredUntilMillis = Long.MIN_VALUE;
  private volatile long compactionDebtBytes;
  private volatile long level0FileCount;
  private volatile KeyValueStore.ReadStatistics readStatistics = KeyValueStore.ReadStatistics.NONE;

  /** An action that runs once its parts, and all earlier steps, are complete. */
  private static final class Step {
    final Runnable action;
    int pendingPartCount;

    Step(int pendingPartCount, Runnable action) {
      this.pendingPartCount = pendingPartCount;
      this.action = action;
    }
  }

  /** Adjacent partitions of a flush unit. A worker fills it, and the flush loop then reads it. */
  private static final class Part {
    final List<PartitionChanges> partitions = new ArrayList<>();
    final SequencedMap<String, List<byte[]>> chunks = new LinkedHashMap<>();
    long sizeBytes;
    @Nullable EffectBatch batch;
    @Nullable EffectRuns run;
  }

  public UnitFlusher(
      Environment environment,
      PipelineSettings settings,
      RetentionSettings retention,
      CommitState state,
      FeedLog feedLog,
      PipelineHost host) {
    this.clock = environment.getClock();
    this.storeClock = new StoreClock(clock, state.getStore());
    this.loop = environment.createLoop("commit-flush");
    this.workers = environment.createBackgroundPool("commit-sort", settings.flushThreadCount());
    this.settings = settings;
    this.retention = retention;
    this.state = state;
    this.feedLog = feedLog;
    this.host = host;
    this.logger = new CommandLogger(environment, state, host);
    this.inliner = new RunInliner(environment.getMetrics());
    this.referencedRuns =
        environment
            .getMetrics()
            .getCounter(
                "commit_referenced_verdict_runs",
                "Verdict runs stored as references to the write log");
    this.lastDurableMillis = clock.getMonotonicMillis();
    environment
        .getMetrics()
        .registerGauge(
            "commit_level0_files",
            "Table files that await their first compaction",
            () -> level0FileCount);
    registerReadGauges(environment.getMetrics());
    loop.execute(this::runUpkeep);
  }

  private void registerReadGauges(Metrics metrics) {
    metrics.registerGauge(
        "commit_store_block_reads",
        "Blocks that point reads have taken from the store's files since it was opened",
        () -> readStatistics.blockReadCount());
    metrics.registerGauge(
        "commit_store_slow_reads",
        "Point reads that RocksDB had to answer since the store was opened",
        () -> readStatistics.fallbackCount());
    metrics.registerGauge(
        "commit_store_metadata_bytes",
        "The store's filters and indexes on the heap",
        () -> readStatistics.metadataBytes());
  }

  public CommandLogger getLogger() {
    return logger;
  }

  public boolean isCompactionDeferred() {
    return clock.getMonotonicMillis() < compactionDeferredUntilMillis;
  }

  public boolean isCompactionLagging() {
    return compactionDebtBytes > settings.maxCompactionDebtBytes()
        || level0FileCount > MAX_LEVEL0_FILE_COUNT;
  }

  public long getCompactionDebtBytes() {
    return compactionDebtBytes;
  }

  /** Runs {@code action} on the flush loop, after the flush units submitted so far. */
  public void runInOrder(Runnable action) {
    loop.execute(
        () -> {
          steps.add(new Step(0, action));
          runReadySteps();
        });
  }

  /** Leaves the processors to a backlog that is filling flush units. */
  public void deferCompaction() {
    loop.execute(
        () -> {
          compactionDeferredUntilMillis =
              clock.getMonotonicMillis() + settings.compactionDeferralMillis();
          updateCompaction();
        });
  }

  /** Flushes {@code flushUnit}, which ends at {@code end}, and calls back on the flush loop. */
  public void flushChanges(FlushUnit flushUnit, AppliedState end, Runnable onFlushed) {
    CompletableFuture<Optional<BatchWriter.Result>> commands = logger.finishBatch();
    loop.execute(
        () -> {
          boolean ingest = flushUnit.getSizeBytes() >= settings.ingestBytes();
          List<Part> parts =
              splitPartitions(
                  flushUnit, ingest ? Math.min(MAX_PART_COUNT, settings.flushThreadCount()) : 1);
          Step step =
              new Step(
                  parts.size() + 1,
                  () -> {
                    commands.resultNow().ifPresent(this::commitCommands);
                    storeParts(parts, end);
                    onFlushed.run();
                  });
          steps.add(step);
          var _ =
              commands.thenRun(
                  () ->
                      loop.execute(
                          () -> {
                            Map<Long, Effect> references =
                                commands
                                    .resultNow()
                                    .map(BatchWriter.Result::referencesByVersion)
                                    .orElse(Map.of());
                            for (Part part : parts) {
                              workers.execute(
                                  () -> {
                                    preparePart(part, end, ingest, references);
                                    loop.execute(() -> completePart(step));
                                  });
                            }
                            completePart(step);
                          }));
        });
  }

  private void completePart(Step step) {
    step.pendingPartCount--;
    runReadySteps();
  }

  private void commitCommands(BatchWriter.Result commands) {
    state.getWriteLog().commitBatch(commands, storeClock.getMillis(state.getStore()));
    referencedRuns.add(commands.referencesByVersion().size());
  }

  private void runReadySteps() {
    while (!steps.isEmpty() && steps.peek().pendingPartCount == 0) {
      steps.remove().action.run();
    }
  }

  private static List<Part> splitPartitions(FlushUnit flushUnit, int maxPartCount) {
    List<PartitionChanges> partitions = flushUnit.listPartitions();
    long totalBytes = partitions.stream().mapToLong(PartitionChanges::getSizeBytes).sum();
    long partBytes =
        Math.ceilDiv(totalBytes, Math.clamp(totalBytes / MIN_PART_BYTES, 1, maxPartCount));
    List<Part> parts = new ArrayList<>();
    for (PartitionChanges changes : partitions) {
      if (parts.isEmpty() || parts.getLast().sizeBytes >= partBytes) {
        parts.add(new Part());
      }
      parts.getLast().partitions.add(changes);
      parts.getLast().sizeBytes += changes.getSizeBytes();
    }
    return parts;
  }

  private void preparePart(
      Part part, AppliedState end, boolean ingest, Map<Long, Effect> referencesByVersion) {
    CacheWindow window = end.cache().getWindow();
    EffectRuns run = ingest ? new EffectRuns(state.getStore()) : null;
    long batchBytes = ingest ? Math.min(part.sizeBytes, 2 * RUN_BATCH_BYTES) : part.sizeBytes;
    EffectBatch batch = new EffectBatch(Math.toIntExact(batchBytes));
    for (PartitionChanges changes : part.partitions) {
      long[] sorted = EntrySorter.sortLatest(window, changes.copyAddresses(0, end.endAddress()));
      boolean hasVerdicts = changes.getPartition().startsWith(Catalog.getSetPartition(""));
      // Sites that keep up get the changes of a drain from memory, and not from these chunks.
      ChunkEncoder chunks =
          new ChunkEncoder(changes.getPartition(), /* prefersSpeed= */ isCompactionDeferred());
      for (int index = 0; index < sorted.length; index++) {
        Prefetching.loadEntryBatch(window, sorted, index);
        long address = sorted[index];
        chunks.addEntry(window, address);
        Effect reference = hasVerdicts ? referencesByVersion.get(window.getVersion(address)) : null;
        if (reference != null && window.hasKey(address, reference.key().getEncoded())) {
          batch.add(reference);
        } else {
          window.copyTo(address, batch);
        }
        if (run != null && batch.getSizeBytes() >= RUN_BATCH_BYTES) {
          run.addBatch(batch);
          batch.clear();
        }
      }
      part.chunks.put(changes.getPartition(), chunks.finishChunks());
    }
    if (run != null) {
      run.addBatch(batch);
      run.finishRun();
      part.run = run;
    } else {
      part.batch = batch;
    }
  }

  private void storeParts(List<Part> parts, AppliedState end) {
    long nowMillis = storeClock.getMillis(state.getStore());
    SequencedMap<String, List<byte[]>> chunks = new LinkedHashMap<>();
    List<EffectRuns> runs = new ArrayList<>();
    EffectBatch batch = new EffectBatch(256);
    for (Part part : parts) {
      chunks.putAll(part.chunks);
      if (part.run != null) {
        runs.add(part.run);
      } else if (part.batch != null) {
        batch = part.batch;
      }
    }
    if (end.csn() > feedLog.getEndCsn()) {
      feedLog.append(end.csn(), end.index(), nowMillis, chunks);
    }
    CommittedStore store = state.getStore();
    Position position =
        Position.newBuilder()
            .setHistoryId(end.catalog().getRestores().getHistoryId(host.getHistoryId()))
            .setCsn(end.csn())
            .build();
    byte[] metadata =
        StoreMetadata.decode(store.getMetadata())
            .advance(end.index(), new StoreMetadata.Sample(nowMillis, end.csn()), retention)
            .withWriteLogRange(state.getWriteLog().getRange())
            .encode();
    if (runs.isEmpty()) {
      store.apply(batch, position, metadata);
    } else {
      store.ingest(runs, position, metadata);
      reportDurable(end.index());
    }
    feedLog.truncate(nowMillis);
    updateCompaction();
  }

  /** Samples what compaction has to do, and pauses it while a deferral has room. */
  private void updateCompaction() {
    KeyValueStore store = state.getStore().getKeyValueStore();
    store.releaseObsoleteFiles();
    readStatistics = store.getReadStatistics();
    compactionDebtBytes = store.getCompactionDebtBytes();
    level0FileCount = store.getLevel0FileCount();
    store.setCompactionPaused(
        isCompactionDeferred()
            && level0FileCount < MAX_DEFERRED_FILE_COUNT
            && compactionDebtBytes < settings.maxCompactionDebtBytes() / 2);
  }

  private void reportDurable(long index) {
    lastDurableMillis = clock.getMonotonicMillis();
    host.markStateDurable(index);
    state.getWriteLog().truncatePrefix();
  }

  private void runUpkeep() {
    CommittedStore store = state.getStore();
    StoreMetadata metadata = StoreMetadata.decode(store.getMetadata());
    if (clock.getMonotonicMillis() - lastDurableMillis >= settings.durableMillis()) {
      store.flush();
      reportDurable(metadata.appliedIndex());
    }
    long nowMillis = storeClock.getMillis(store);
    feedLog.truncate(nowMillis);
    updateCompaction();
    boolean hasMore =
        store.sweepTombstones(
            metadata.findCsnOlderThan(nowMillis, retention.tombstoneMillis()),
            retention.sweepRecordCount());
    hasMore |= store.sweepReplacedBodies(feedLog.getStartCsn(), retention.sweepRecordCount());
    if (!isCompactionDeferred()) {
      hasMore |=
          store.compactVerdicts(
              nowMillis, retention.tombstoneMillis(), retention.sweepRecordCount());
    }
    hasMore |=
        inliner.inlineExpiredRuns(
            state.getWriteLog(),
            store,
            nowMillis,
            range -> StoreMetadata.decode(store.getMetadata()).withWriteLogRange(range).encode());
    hasMore |= state.getWriteLog().getHistorySummaries().buildSummaries(isCompactionDeferred());
    loop.schedule(retention.getSweepDelayMillis(hasMore), this::runUpkeep);
  }
}
