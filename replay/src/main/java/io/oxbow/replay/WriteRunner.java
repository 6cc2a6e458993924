package io.oxbow.replay;

import io.oxbow.engine.Execution;
import io.oxbow.engine.RecordReader;
import io.oxbow.engine.Write;

/** Executes tentative writes for a {@link TentativeView}. */
@FunctionalInterface
public interface WriteRunner {
  /**
   * Runs {@code write} without side effects and without calling the view. The view applies the
   * returned effects whatever the outcome.
   *
   * <p>A write runs again only when a value that it read through {@code reader} differs. If
   * anything else that decides executions changes, such as the held partitions, use a rebase with
   * {@link Rebase#isFullReplay}.
   */
  Execution run(Write write, RecordReader reader);
}
