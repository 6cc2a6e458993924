package io.oxbow.replay;

import io.oxbow.engine.record.Execution;
import io.oxbow.engine.record.RecordReader;
import io.oxbow.engine.write.Write;

/** Executes tentative writes for a {@link TentativeView}. */
@FunctionalInterface
public interface WriteRunner {
  /** The cost after which work on a view yields its thread: about 1.5 ms of execution. */
  long SLICE_COST_STEPS = 250_000;

  /**
   * Runs {@code write} without side effects and without calling the view. The view applies the
   * returned effects whatever the outcome.
   *
   * <p>A write runs again only when a value that it read through {@code reader} differs. If
   * anything else that decides executions changes, such as the held partitions, use a rebase with
   * {@link Rebase#isFullReplay} or a {@link Rebase#filter}.
   */
  Execution run(Write write, RecordReader reader);

  /** Like {@link #run}, but on the published view, which a running rebase has not changed yet. */
  default Execution predict(Write write, RecordReader reader) {
    return run(write, reader);
  }

  /** Returns the {@link io.oxbow.engine.record.CatalogUse} bits of the runs since the last call. */
  default int takeCatalogUses() {
    return 0;
  }

  /** Returns the evaluator steps of all runs so far, or 0 if they are not counted. */
  default long getTotalCostSteps() {
    return 0;
  }
}
