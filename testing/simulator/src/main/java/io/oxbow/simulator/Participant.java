package io.oxbow.simulator;

/** A client, an operator or a check that acts during a run. It starts when it is created. */
interface Participant {
  /** Starts no more work, because the faults have ended. */
  void stop();

  /** Returns whether the started work has ended. A run that times out prints {@code toString}. */
  boolean isFinished();

  /**
   * Runs once the cluster has converged. Requests that it sends are answered before the run ends.
   */
  default void checkFinalState() {}
}
