package io.oxbow.site.replica;

import io.oxbow.engine.record.Execution;
import io.oxbow.engine.write.Write;

/** The only changes that a request may make to a replica. Main loop only. */
public interface WriteAcceptor {
  /** Runs {@code write} on the published view, and changes nothing. */
  Execution predictWrite(Write write);

  /**
   * Accepts the write that was just predicted, and returns how many the open entry holds. The
   * caller closes the entry before it is full, and before the loop's task ends.
   *
   * @param followsInsertion whether the running rebase inserts a predecessor. That rebase then runs
   *     the write, and {@code execution} must be {@link Execution#DEFERRED}.
   */
  int acceptWrite(SessionState session, Write write, Execution execution, boolean followsInsertion);

  /** Appends the accepted writes to the tail as one entry. */
  void closeEntry();

  /** Returns the evaluator steps of all executions since the start. */
  long getTotalCostSteps();
}
