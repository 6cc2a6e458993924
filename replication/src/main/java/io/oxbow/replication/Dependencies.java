package io.oxbow.replication;

import io.oxbow.engine.Execution;
import java.util.Map;

/** The rule for a write that names earlier writes of its session in {@code requires}. */
public final class Dependencies {
  private Dependencies() {}

  /** Returns the execution of a write whose {@code requiredSequence} was rejected. */
  public static Execution createRejection(long requiredSequence) {
    return Execution.createConflict(
        "dependency_rejected",
        "required write " + requiredSequence + " was rejected",
        Map.of("sequence", requiredSequence));
  }
}
