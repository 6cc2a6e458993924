package io.oxbow.replication;

import io.oxbow.engine.record.Execution;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The verdicts of a write that names earlier writes in {@code requires}. A null session is the
 * write's own.
 */
public final class Dependencies {
  private Dependencies() {}

  public static Execution createRejection(@Nullable String session, long sequence) {
    return createConflict("dependency_rejected", session, sequence, " was rejected");
  }

  public static Execution createUnknown(@Nullable String session, long sequence) {
    return createConflict(
        "dependency_unknown", session, sequence, " has not run, or its outcome is no longer kept");
  }

  private static Execution createConflict(
      String code, @Nullable String session, long sequence, String problem) {
    return session == null
        ? Execution.createConflict(
            code, "required write " + sequence + problem, Map.of("sequence", sequence))
        : Execution.createConflict(
            code,
            "required write " + sequence + " of session " + session + problem,
            Map.of("session", session, "sequence", sequence));
  }
}
