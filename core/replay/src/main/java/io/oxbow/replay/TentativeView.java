package io.oxbow.replay;

import io.oxbow.engine.record.Execution;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.transaction.ExecutionFilter;
import io.oxbow.engine.write.Promotion;
import io.oxbow.engine.write.Stamp;
import io.oxbow.engine.write.Write;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/**
 * The effects and predictions of running the tail of tentative writes, in stamp order, over a base
 * of committed state. Owned by one thread.
 *
 * <p>Reads and predictions use the <em>published</em> view. A {@link Rebase} computes the next view
 * in bounded steps and replaces the published one atomically. A step handles one change, removal or
 * write, and typically takes a few microseconds plus its reads of the base. After an exception from
 * the runner, the base or the disk, the view can only be closed.
 */
public interface TentativeView extends AutoCloseable {
  /** Runs {@code write} after the whole published tail, and changes nothing. */
  Execution predict(Write write);

  /**
   * Appends the write of the last {@link #predict} call without running it again. It is visible at
   * once. A running rebase includes it, and advances by two steps so that it always ends.
   *
   * @param stamp greater than every stamp appended or inserted so far
   * @param write that write as it is logged, so with the result of {@link Write#withPrediction}:
   *     replays must see a prediction that the client made binding
   * @throws IllegalStateException if the view was modified or stepped since that call
   */
  void appendPredicted(Stamp stamp, Write write);

  /**
   * Appends a write that must follow the running rebase's insertions. The published view lists it
   * as deferred and has none of its effects; the rebase runs it. The last {@link #predict} call
   * only estimates its cost.
   */
  void appendUnexecuted(Stamp stamp, Write write);

  /** Returns whether the write came by {@link #appendUnexecuted} during the running rebase. */
  boolean isUnexecuted(Stamp stamp);

  /** Returns whether the write is a {@linkplain Write#isFallback fallback}, or is becoming one. */
  boolean isFallback(Stamp stamp);

  /** Returns the write's promotion, which the running rebase may have added. */
  Promotion getPromotion(Stamp stamp);

  /** Returns null if no tentative write wrote {@code key}, so that the base has its value. */
  @Nullable TentativeValue get(RecordKey key);

  /**
   * Returns the tentative values and deletions from {@code from} on, in key order and across
   * partitions. The iterator is lazy, and valid until the view is modified or stepped.
   */
  Iterator<TentativeValue> scan(RecordKey from);

  /** Returns null if the published tail has no write with {@code stamp}. */
  @Nullable Prediction getPrediction(Stamp stamp);

  /** Returns the length of the published tail. */
  long getWriteCount();

  ReplayCounters getCounters();

  /**
   * Returns about the share of the tail that a rebase with {@code filter} must run again, from 0 to
   * 1. The view must not be rebasing.
   */
  default double estimateReplayRatio(ExecutionFilter filter) {
    return 1;
  }

  /** Starts {@code rebase} in constant time. The previous one must have been published. */
  void beginRebase(Rebase rebase);

  /** Returns whether a rebase has begun and is not yet published. */
  boolean isRebasing();

  /**
   * Does at most {@code stepBudget} steps, starting with any cleanup left from the last rebase. It
   * stops early once its writes have cost {@link WriteRunner#SLICE_COST_STEPS}.
   *
   * @return true if this call published the rebase; the old base is then never read again
   */
  boolean stepRebase(int stepBudget);

  /**
   * Does at most {@code stepBudget} steps of the work that follows a publication: calling the
   * {@link PredictionListener}, and returning memory and disk space. Call it until it returns true
   * or the next rebase begins.
   *
   * @return true if nothing is left to do
   */
  boolean stepCleanup(int stepBudget);

  /** Releases memory and scratch files. The bases belong to the caller. */
  @Override
  void close();
}
