package io.oxbow.replication.snapshot;

import io.oxbow.replication.state.StateCursor;
import io.oxbow.replication.state.StateView;
import io.oxbow.replication.wire.SnapshotChunk;
import io.oxbow.replication.wire.SnapshotRequest.Range;
import io.oxbow.runtime.Environment;
import io.oxbow.runtime.EventLoop;
import io.oxbow.runtime.Metrics;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntUnaryOperator;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Serves a node's snapshots. Its senders take turns, a chunk each, within one budget of threads and
 * bytes a second, so that many returning sites cannot starve other work. Owned by one loop.
 */
public final class SnapshotSource {
  /** How far scans may run ahead of the rate, so that timers need not be precise. */
  private static final long MAX_BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private final Environment environment;
  private final EventLoop loop;
  private final Executor workers;
  private final SnapshotSettings settings;
  private final LongFunction<CompletableFuture<StateView>> openViewAtLeast;
  private final PinnedViews pinnedViews;
  private final Metrics.Counter sentBytes;
  private final Metrics.Counter scannedBytes;
  private final Metrics.Counter indexedChunks;
  private final Queue<Runnable> waitingScans = new ArrayDeque<>();
  private ChangeIndex changeIndex = ChangeIndex.NONE;
  private LongSupplier appliedCsn = () -> -1;
  private int runningScanCount;
  private long finishedScanCount;
  private int releaseCount;
  private long paidUntilNanos;
  private boolean throttled;

  /**
   * Creates the source.
   *
   * @param workers runs the scans, which block on the disk
   * @param openViewAtLeast is called on {@code loop} with a CSN, and yields a view at or after it.
   *     The source closes the view. The future may complete on any thread, late or never.
   */
  public SnapshotSource(
      Environment environment,
      EventLoop loop,
      Executor workers,
      SnapshotSettings settings,
      LongFunction<CompletableFuture<StateView>> openViewAtLeast) {
    this.environment = environment;
    this.loop = loop;
    this.workers = workers;
    this.settings = settings;
    this.openViewAtLeast = openViewAtLeast;
    pinnedViews = new PinnedViews(loop, settings.idleTimeoutMillis());
    paidUntilNanos = environment.getClock().getMonotonicNanos();
    Metrics metrics = environment.getMetrics();
    sentBytes = metrics.getCounter("snapshot_sent_bytes", "Snapshot chunk bytes sent");
    scannedBytes = metrics.getCounter("snapshot_scanned_bytes", "Record bytes read for snapshots");
    indexedChunks =
        metrics.getCounter("snapshot_indexed_chunks", "Chunks built without a scan of the store");
  }

  /** Makes incremental chunks come from {@code index} where it can. Call it before any sender. */
  public void setChangeIndex(ChangeIndex index) {
    changeIndex = index;
  }

  /**
   * Supplies the CSN up to which a view only waits for a flush. Call it before any sender, on a
   * node whose store lags its state.
   */
  public void setAppliedCsn(LongSupplier supplier) {
    appliedCsn = supplier;
  }

  /**
   * Returns the sender for one link. The arguments are called on the loop.
   *
   * @param limitChunkBytes maps the configured size of a chunk to the size that suits the link
   */
  public SnapshotSender openSender(
      Predicate<String> isPartitionAllowed,
      IntUnaryOperator limitChunkBytes,
      Consumer<SnapshotChunk> send) {
    return new SnapshotSender(
        this,
        isPartitionAllowed,
        limitChunkBytes,
        chunk -> {
          sentBytes.add(chunk.getSerializedSize());
          send.accept(chunk);
        });
  }

  /** Call it before closing the store. Rounds that are in progress end with a refusal. */
  public void releaseViews() {
    releaseCount++;
    pinnedViews.revokeViews();
  }

  EventLoop getLoop() {
    return loop;
  }

  SnapshotSettings getSettings() {
    return settings;
  }

  long getFinishedScanCount() {
    return finishedScanCount;
  }

  /** Returns whether scans run, and none has finished since there were {@code finishedCount}. */
  boolean areScansBlocked(long finishedCount) {
    return runningScanCount > 0 && finishedScanCount == finishedCount;
  }

  boolean hasApplied(long csn) {
    return appliedCsn.getAsLong() >= csn;
  }

  /** Passes a pin at or after {@code minimumCsn} to {@code onPinned}, at once or later. */
  void pinView(long historyId, long minimumCsn, Consumer<PinnedViews.Pin> onPinned) {
    PinnedViews.Pin retained = pinnedViews.retainView(historyId, minimumCsn);
    if (retained != null) {
      onPinned.accept(retained);
      return;
    }
    int releaseCountAtRequest = releaseCount;
    Consumer<StateView> pinOpenedView =
        view -> {
          if (releaseCount == releaseCountAtRequest) {
            onPinned.accept(pinnedViews.addView(view));
          } else {
            view.close();
          }
        };
    // Without a view, for whatever reason, the round ends by its timeout.
    var _ =
        openViewAtLeast
            .apply(minimumCsn)
            .thenAccept(view -> loop.execute(() -> pinOpenedView.accept(view)));
  }

  /** Queues one scan. {@code onChunk} gets its chunk on the loop, or null if the pin is revoked. */
  void scanChunk(
      PinnedViews.Pin pin,
      Range range,
      int chunkBytes,
      Consumer<SnapshotChunk.@Nullable Builder> onChunk) {
    pin.retain();
    waitingScans.add(
        () -> {
          ChunkScan scan = scanUnlessRevoked(pin, range, chunkBytes);
          loop.execute(
              () -> {
                pin.release();
                chargeScan(scan == null ? 0 : scan.scannedBytes());
                onChunk.accept(scan == null ? null : scan.chunk());
                startScans();
              });
        });
    startScans();
  }

  private @Nullable ChunkScan scanUnlessRevoked(PinnedViews.Pin pin, Range range, int chunkBytes) {
    try {
      return pin.isRevoked() ? null : scanRange(pin.getView(), range, chunkBytes);
    } catch (IllegalStateException e) {
      if (pin.isRevoked()) {
        return null;
      }
      throw e;
    }
  }

  private ChunkScan scanRange(StateView view, Range requested, int chunkBytes) {
    Range range =
        requested.getSinceCsn() < view.getTombstoneHorizon()
            ? requested.toBuilder().clearSinceCsn().build()
            : requested;
    Function<StateCursor, ChunkScan> reader =
        cursor -> ChunkScan.scanRange(cursor, view, range, chunkBytes, settings.chunkScanBytes());
    ChunkScan indexed =
        range.getSinceCsn() == 0 ? null : changeIndex.readChanges(view, range, reader);
    if (indexed != null) {
      indexedChunks.increment();
      return indexed;
    }
    try (StateCursor cursor =
        view.openCursor(WireRanges.parseKeys(range), StateCursor.Direction.ASCENDING)) {
      return reader.apply(cursor);
    }
  }

  private void chargeScan(long byteCount) {
    scannedBytes.add(byteCount);
    runningScanCount--;
    finishedScanCount++;
    paidUntilNanos =
        Math.max(paidUntilNanos, environment.getClock().getMonotonicNanos() - MAX_BURST_NANOS)
            + TimeUnit.SECONDS.toNanos(byteCount) / settings.scanBytesPerSecond();
  }

  private void startScans() {
    while (!throttled && !waitingScans.isEmpty() && runningScanCount < settings.concurrentScans()) {
      long waitMillis =
          TimeUnit.NANOSECONDS.toMillis(
              paidUntilNanos - environment.getClock().getMonotonicNanos());
      if (waitMillis > 0) {
        throttled = true;
        loop.schedule(waitMillis, this::endThrottling);
      } else {
        runningScanCount++;
        workers.execute(waitingScans.remove());
      }
    }
  }

  private void endThrottling() {
    throttled = false;
    startScans();
  }
}
