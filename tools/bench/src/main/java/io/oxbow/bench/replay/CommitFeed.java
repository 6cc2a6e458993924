package io.oxbow.bench.replay;

import io.oxbow.bench.replay.ReservationWorkload.Base;
import io.oxbow.engine.executor.WriteExecutor;
import io.oxbow.engine.record.Execution;
import io.oxbow.engine.write.Write;
import io.oxbow.replay.Rebase;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Stands in for the commit group. On its own thread, it executes foreign writes and the initial
 * tail at their rates, and emits the effects as frames whether or not the view keeps up.
 */
final class CommitFeed implements Runnable {
  private static final long FRAME_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final int THROTTLE_DIVISOR = 100;

  /**
   * The effects of one interval.
   *
   * @param committedCount how many writes of the tail have committed in all
   */
  record Frame(long arrivalNanos, int committedCount, Base base, List<Rebase.Change> changes) {}

  private final ReplayOptions options;
  private final ReservationWorkload workload;
  private final WriteExecutor executor = WriteExecutor.createForCommitGroup();
  private final Queue<Frame> frames = new ConcurrentLinkedQueue<>();
  private Base base;

  CommitFeed(ReplayOptions options) {
    this.options = options;
    workload = new ReservationWorkload(options);
    base = workload.createInitialBase();
  }

  /** Returns the oldest frame not yet taken, if any. Any thread may call this. */
  @Nullable Frame pollFrame() {
    return frames.poll();
  }

  @Override
  public void run() {
    SplittableRandom random = new SplittableRandom(options.seed());
    long startNanos = System.nanoTime();
    int committedCount = 0;
    int foreignCount = 0;
    for (long elapsedNanos = FRAME_INTERVAL_NANOS;
        committedCount < options.tailLength() && !Thread.currentThread().isInterrupted();
        elapsedNanos += FRAME_INTERVAL_NANOS) {
      LockSupport.parkNanos(startNanos + elapsedNanos - System.nanoTime());
      List<Rebase.Change> changes = new ArrayList<>();
      while (foreignCount < options.foreignRate() * (elapsedNanos / 1e9)) {
        commitWrite(workload.createForeignWrite(foreignCount++, random), changes);
      }
      long dueCount = computeDueCount(elapsedNanos);
      while (committedCount < dueCount) {
        commitWrite(workload.createWrite(committedCount++), changes);
      }
      if (workload.isHotKey()) {
        // A frame coalesces the versions of one key.
        changes.add(new Rebase.Change(ReservationWorkload.HOT_KEY, base.hotStock()));
      }
      frames.add(new Frame(System.nanoTime(), committedCount, base, changes));
    }
  }

  private long computeDueCount(long elapsedNanos) {
    long throttledNanos = Math.min(elapsedNanos, options.throttleDuration().toNanos());
    long effectiveNanos = elapsedNanos - throttledNanos + throttledNanos / THROTTLE_DIVISOR;
    return Math.min(options.tailLength(), (long) (options.commitRate() * (effectiveNanos / 1e9)));
  }

  private void commitWrite(Write write, List<Rebase.Change> changes) {
    Execution execution = executor.execute(ReservationWorkload.CATALOG, write, base);
    for (int index = 0; index < execution.getEffectCount(); index++) {
      if (execution.getEffectKey(index).equals(ReservationWorkload.HOT_KEY)) {
        base = new Base(Objects.requireNonNull(execution.getEffectValue(index)));
      } else {
        changes.add(
            new Rebase.Change(execution.getEffectKey(index), execution.getEffectValue(index)));
      }
    }
  }
}
