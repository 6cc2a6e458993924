package io.oxbow.replay;

import io.oxbow.engine.record.Execution;
import io.oxbow.engine.record.RecordReader;
import io.oxbow.engine.write.Stamp;
import io.oxbow.engine.write.Write;
import io.oxbow.replay.memory.Archive;
import io.oxbow.runtime.Invariants;
import org.jspecify.annotations.Nullable;

/**
 * The call protocol of a {@link TentativeView}, apart from any replay algorithm: which calls are
 * legal when, step budgets, and counters. Owned by one thread.
 *
 * <p>A rebase is first <em>waiting</em> for the cleanup of the previous one, then runs as a
 * <em>pass</em>, and is then published.
 */
abstract class AbstractView implements TentativeView {
  /** An append adds one step to a running pass, so paying for two makes the pass end. */
  private static final int STEPS_PER_APPEND = 2;

  /** An append pays for replays as if it had cost at least this much. */
  private static final long MIN_APPEND_COST_STEPS = 4096;

  private final WriteRunner runner;
  private RecordReader publishedBase;
  private @Nullable Rebase rebase;

  /** Null unless a pass is running. */
  private @Nullable TailEdits passEdits;

  private @Nullable Execution predictedExecution;
  private Stamp greatestStamp = new Stamp(0, 0, 0);
  private Stamp greatestStampAtRebase = greatestStamp;
  private long predictionCostSteps;
  private int lastCatalogUses;

  /** The cost of replays that appends have run and not yet paid for. */
  private long unpaidCostSteps;

  private long executionCount;
  private long replayCount;
  private long shiftCount;
  private long stepCount;
  private long rebaseCount;

  AbstractView(WriteRunner runner, RecordReader base) {
    this.runner = runner;
    publishedBase = base;
  }

  /** Returns the reader for one prediction. */
  abstract RecordReader openPublishedReader();

  /** Appends the write that has just run on {@link #openPublishedReader}. */
  abstract void appendWrite(Stamp stamp, Write write, Execution execution);

  /** Appends a write without effects, which the running rebase must run. */
  abstract void appendUnexecutedWrite(Stamp stamp, Write write);

  abstract void startPass(Rebase rebase, TailEdits edits);

  /** Does one step of the running pass, or returns false if the pass is ready to publish. */
  abstract boolean stepPass();

  abstract void publishPass();

  /** Does one step that must precede the next pass, or returns false if there is none. */
  abstract boolean stepAfterPublication();

  /** Does one bounded piece of optional work, or returns false if there is none. */
  abstract boolean reclaimSpace();

  /** Saves or loads the state of a view that is not rebasing. */
  void transferState(Archive archive) {
    Invariants.check(rebase == null, "a checkpoint began during a rebase");
    greatestStamp = archive.transferStamp(greatestStamp);
  }

  final RecordReader getPublishedBase() {
    return publishedBase;
  }

  final Stamp getGreatestStamp() {
    return greatestStamp;
  }

  final boolean isAppendedDuringRebase(Stamp stamp) {
    return rebase != null && stamp.compareTo(greatestStampAtRebase) > 0;
  }

  /** The shift of a run counts as one replay, whatever its length, and as no execution. */
  final void countShiftedRuns(int count) {
    replayCount += count;
    shiftCount += count;
  }

  final Execution runWrite(Write write, RecordReader reader, boolean isReplay) {
    executionCount++;
    if (isReplay) {
      replayCount++;
    }
    Execution execution = runner.run(write, reader);
    lastCatalogUses = runner.takeCatalogUses();
    return execution;
  }

  /** Returns the catalog uses of the last run or prediction. */
  final int getLastCatalogUses() {
    return lastCatalogUses;
  }

  @Override
  public final Execution predict(Write write) {
    long startCostSteps = runner.getTotalCostSteps();
    executionCount++;
    predictedExecution = runner.predict(write, openPublishedReader());
    lastCatalogUses = runner.takeCatalogUses();
    predictionCostSteps = runner.getTotalCostSteps() - startCostSteps;
    return predictedExecution;
  }

  @Override
  public final void appendPredicted(Stamp stamp, Write write) {
    appendWrite(stamp, write, beginAppend(stamp));
    advancePassForAppend();
  }

  @Override
  public final void appendUnexecuted(Stamp stamp, Write write) {
    Invariants.check(rebase != null, "appended %s unexecuted without a rebase", stamp);
    beginAppend(stamp);
    appendUnexecutedWrite(stamp, write);
    advancePassForAppend();
  }

  /** Returns the execution of the last prediction. */
  private Execution beginAppend(Stamp stamp) {
    Execution execution = predictedExecution;
    if (execution == null) {
      throw new IllegalStateException("append of " + stamp + " does not follow a prediction");
    }
    Invariants.check(
        stamp.compareTo(greatestStamp) > 0, "appended %s after %s", stamp, greatestStamp);
    predictedExecution = null;
    greatestStamp = stamp;
    return execution;
  }

  /** Spreads a costly replay over many cheap appends, so that few of them wait for one. */
  private void advancePassForAppend() {
    if (passEdits == null) {
      return;
    }
    unpaidCostSteps -= STEPS_PER_APPEND * Math.max(MIN_APPEND_COST_STEPS, predictionCostSteps);
    long startCostSteps = runner.getTotalCostSteps();
    advancePass(STEPS_PER_APPEND, -unpaidCostSteps);
    unpaidCostSteps = Math.max(0, unpaidCostSteps + runner.getTotalCostSteps() - startCostSteps);
  }

  @Override
  public final void beginRebase(Rebase newRebase) {
    Invariants.check(rebase == null, "a rebase began before the previous one was published");
    predictedExecution = null;
    rebase = newRebase;
    greatestStampAtRebase = greatestStamp;
    if (!newRebase.insertions().isEmpty()) {
      Stamp lastStamp = newRebase.insertions().getLast().stamp();
      greatestStamp = lastStamp.compareTo(greatestStamp) > 0 ? lastStamp : greatestStamp;
    }
  }

  @Override
  public final boolean isRebasing() {
    return rebase != null;
  }

  @Override
  public final boolean stepRebase(int stepBudget) {
    if (rebase == null) {
      throw new IllegalStateException("stepRebase was called without a rebase");
    }
    predictedExecution = null;
    int remainingBudget = stepBudget;
    if (passEdits == null) {
      remainingBudget -= advanceCleanup(stepBudget);
      if (remainingBudget == 0) {
        return false;
      }
      // Space must shrink even if rebases follow one another with no call to stepCleanup.
      reclaimSpace();
      passEdits = new TailEdits(rebase);
      startPass(rebase, passEdits);
    }
    passEdits.refill();
    if (!advancePass(remainingBudget, WriteRunner.SLICE_COST_STEPS)) {
      return false;
    }
    publishPass();
    // A continuation may have inserted writes after the end of the tail.
    if (passEdits.getGreatestStamp().compareTo(greatestStamp) > 0) {
      greatestStamp = passEdits.getGreatestStamp();
    }
    publishedBase = rebase.base();
    rebase = null;
    passEdits = null;
    rebaseCount++;
    return true;
  }

  @Override
  public final boolean stepCleanup(int stepBudget) {
    predictedExecution = null;
    return passEdits != null || (advanceCleanup(stepBudget) < stepBudget && !reclaimSpace());
  }

  /** Returns whether the pass is ready to publish. */
  private boolean advancePass(int stepBudget, long maxCostSteps) {
    long endCostSteps = runner.getTotalCostSteps() + maxCostSteps;
    for (int step = 0; step < stepBudget && runner.getTotalCostSteps() < endCostSteps; step++) {
      if (!stepPass()) {
        return true;
      }
      stepCount++;
    }
    return false;
  }

  /** Returns the number of steps done, which is below {@code stepBudget} if none is left. */
  private int advanceCleanup(int stepBudget) {
    int doneCount = 0;
    while (doneCount < stepBudget && stepAfterPublication()) {
      doneCount++;
    }
    return doneCount;
  }

  @Override
  public final ReplayCounters getCounters() {
    return new ReplayCounters(executionCount, replayCount, shiftCount, stepCount, rebaseCount);
  }
}
