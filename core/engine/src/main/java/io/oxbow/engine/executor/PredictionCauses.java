package io.oxbow.engine.executor;

import io.oxbow.engine.record.ExceptionCause;
import io.oxbow.engine.record.Execution;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.write.Write;
import io.oxbow.engine.write.WriteExtension;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Lists a write whose verdict equals its prediction, if its worker may still be misinformed. */
public final class PredictionCauses {
  private static final ExceptionCause OUTDATED_CONFLICT =
      ExceptionCause.create(
          "conflict_outdated",
          "the write would have succeeded at its commit, but its node lacked a change and had"
              + " reported a conflict; retry it only if the goods have moved",
          Map.of());

  private static final ExceptionCause UNSEEN_ALTERNATIVE =
      ExceptionCause.create(
          "alternative_unseen",
          "the write waited on its device, so its worker was not told of the alternative",
          Map.of());

  private PredictionCauses() {}

  /**
   * Returns {@code conflict}, which binds {@code write}, with a cause if it prevents a success.
   *
   * @param unboundRun runs the write as if its conflict did not bind. Its effects are discarded.
   */
  static Execution checkBindingConflict(
      Write write, Execution conflict, Supplier<Execution> unboundRun) {
    if (write.isRejectOnPredictedConflict()) {
      return conflict;
    }
    Execution unbound = unboundRun.get();
    if (unbound.getOutcome() == Outcome.DEFERRED) {
      return unbound;
    }
    return unbound.isSuccess() ? conflict.withCause(OUTDATED_CONFLICT) : conflict;
  }

  /** Returns {@code execution}, with a cause if it takes an alternative that no worker has seen. */
  static Execution checkAlternative(Write write, Execution execution) {
    ExceptionCause cause = findUnseenAlternative(write, execution.getOutcome());
    return cause == null ? execution : execution.withCause(cause);
  }

  /** Returns the cause that {@code copy} gives its write's {@code outcome}, or null. */
  public static @Nullable ExceptionCause findUnseenAlternative(Write copy, Outcome outcome) {
    return outcome == Outcome.MERGED && copy.findExtension(WriteExtension.UNATTENDED) != null
        ? UNSEEN_ALTERNATIVE
        : null;
  }
}
