package io.oxbow.commit.execution.replay;

import io.oxbow.commit.cache.ValueBatch;
import io.oxbow.commit.execution.flush.PipelineHost;
import io.oxbow.commit.execution.pipeline.ExecutionPipeline;
import io.oxbow.commit.feed.Epoch;
import io.oxbow.commit.feed.FeedLog;
import io.oxbow.commit.hints.HintStore;
import io.oxbow.commit.log.VerdictDigest;
import io.oxbow.commit.settings.LogSettings;
import io.oxbow.commit.settings.PipelineSettings;
import io.oxbow.commit.settings.RetentionSettings;
import io.oxbow.commit.settings.WriteLogSettings;
import io.oxbow.commit.state.AppliedState;
import io.oxbow.commit.state.CommitState;
import io.oxbow.consensus.CommittedEntry;
import io.oxbow.replication.wire.Hint;
import io.oxbow.replication.wire.Position;
import io.oxbow.runtime.Environment;
import io.oxbow.runtime.EventLoop;
import io.oxbow.runtime.Metrics;
import io.oxbow.storage.DamagedDataException;
import io.oxbow.storage.Disk;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/**
 * Runs log entries of one generation on the state of a stopped member, through the members' {@link
 * ExecutionPipeline}. The write log and the feed log continue with them. Verdicts that differ from
 * a logged {@link VerdictDigest} stop the process.
 */
public final class PipelineReplay implements PipelineHost {
  /** One batch executes while the next is prepared. */
  private static final int MAX_QUEUED_BATCH_COUNT = 2;

  /**
   * What a replay did.
   *
   * @param digestCount the digests that it compared, all of which were equal
   */
  public record Totals(long csnCount, long digestCount) {
    public static final Totals ZERO = new Totals(0, 0);

    public Totals add(Totals other) {
      return new Totals(csnCount + other.csnCount, digestCount + other.digestCount);
    }
  }

  private final StoppableEnvironment environment;
  private final Executor callerLoop;
  private final EventLoop loop;
  private final CommitState state;
  private final FeedLog feedLog;
  private final ExecutionPipeline pipeline;
  private final HintStore noHints;
  private final Position start;
  private final Supplier<CompletableFuture<List<CommittedEntry>>> source;
  private final CompletableFuture<Totals> completion = new CompletableFuture<>();
  private final AtomicLong digestCount = new AtomicLong();

  /** Owned by the executor loop, like the fields below. */
  private int queuedBatchCount;

  private boolean isReading;
  private boolean hasEnded;

  private PipelineReplay(
      Environment parent,
      Disk disk,
      PipelineSettings settings,
      LogSettings logSettings,
      WriteLogSettings writeLogSettings,
      RetentionSettings retention,
      Supplier<CompletableFuture<List<CommittedEntry>>> source) {
    this.source = source;
    noHints = new HintStore(/* maxBytes= */ 0, () -> 0, disk, Runnable::run, Metrics.DISCARDING);
    environment = new StoppableEnvironment(parent);
    callerLoop = parent.getMainLoop();
    loop = environment.createLoop("commit-executor");
    state = new CommitState(disk, settings, writeLogSettings, Metrics.DISCARDING);
    start = state.getStore().getPosition();
    feedLog = new FeedLog(disk, logSettings, start.getCsn());
    pipeline =
        new ExecutionPipeline(
            environment,
            settings,
            retention,
            new ExecutionPipeline.Components(loop, state, feedLog, this, _ -> {}));
  }

  /**
   * Executes the batches of {@code source}, which continue the state on {@code disk}, until one is
   * empty. {@code source} is called, and the result completes, on the main loop. The state is then
   * durable and closed.
   */
  public static CompletableFuture<Totals> replayEntries(
      Environment environment,
      Disk disk,
      PipelineSettings settings,
      LogSettings logSettings,
      WriteLogSettings writeLogSettings,
      RetentionSettings retention,
      Supplier<CompletableFuture<List<CommittedEntry>>> source) {
    PipelineReplay replay =
        new PipelineReplay(
            environment, disk, settings, logSettings, writeLogSettings, retention, source);
    replay.loop.execute(replay::continueReplay);
    return replay.completion;
  }

  @Override
  public long getHistoryId() {
    return start.getHistoryId();
  }

  @Override
  public void acknowledgeDelivery(long index) {
    loop.execute(
        () -> {
          queuedBatchCount--;
          continueReplay();
        });
  }

  @Override
  public void markStateDurable(long index) {}

  @Override
  public void addEpoch(Epoch epoch) {}

  @Override
  public void suspendFeed(Runnable onSuspended) {
    onSuspended.run();
  }

  @Override
  public void resumeFeed(AppliedState resumed) {}

  @Override
  public HintStore getHintStore() {
    return noHints;
  }

  @Override
  public CompletableFuture<Void> publishHint(Hint.Builder hint, String replicaSet) {
    return CompletableFuture.allOf();
  }

  @Override
  public void publishValues(ValueBatch batch) {}

  @Override
  public void reportComparison(VerdictDigest logged, boolean isEqual) {
    if (!isEqual) {
      throw new DamagedDataException(
          "the replay gives CSNs (%d, %d] other verdicts than the group did; use another backup"
              .formatted(logged.fromCsn(), logged.toCsn()));
    }
    digestCount.incrementAndGet();
  }

  private void continueReplay() {
    if (hasEnded && queuedBatchCount == 0) {
      finishReplay();
    } else if (!hasEnded && !isReading && queuedBatchCount < MAX_QUEUED_BATCH_COUNT) {
      isReading = true;
      var _ =
          CompletableFuture.completedFuture(source)
              .thenComposeAsync(Supplier::get, callerLoop)
              .whenComplete(
                  (entries, failure) -> {
                    if (failure == null) {
                      loop.execute(() -> addBatch(entries));
                    } else {
                      closeState(() -> completion.completeExceptionally(failure));
                    }
                  });
    }
  }

  private void addBatch(List<CommittedEntry> entries) {
    isReading = false;
    hasEnded = entries.isEmpty();
    if (!hasEnded) {
      queuedBatchCount++;
      pipeline.addEntries(entries);
    }
    continueReplay();
  }

  /** The flush follows the write log's loop, so every digest has been compared by then. */
  private void finishReplay() {
    pipeline.runAfterFlush(
        () -> {
          state.getStore().flush();
          AppliedState end = state.getApplied();
          long csnCount = end.catalog().getRestores().countCsns(start.getCsn(), end.csn());
          closeState(() -> completion.complete(new Totals(csnCount, digestCount.get())));
        });
  }

  private void closeState(Runnable onClosed) {
    var _ =
        environment
            .stopTasks()
            .thenRun(
                () ->
                    callerLoop.execute(
                        () -> {
                          feedLog.close();
                          state.close();
                          onClosed.run();
                        }));
  }
}
