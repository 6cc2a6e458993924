package io.oxbow.replay;

import io.oxbow.engine.record.Execution;
import io.oxbow.engine.record.Outcome;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The outcome of a tentative write, with the result or reason of its {@link Execution}. */
public record Prediction(Outcome outcome, byte @Nullable [] result, byte @Nullable [] reason) {
  public static Prediction of(Execution execution) {
    return new Prediction(execution.getOutcome(), execution.getResult(), execution.getReason());
  }

  /** Ignores the reason, whose details change with every replay of a hot key. */
  boolean hasSameOutcomeAndResult(Prediction other) {
    return outcome == other.outcome && Arrays.equals(result, other.result);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Prediction prediction
        && hasSameOutcomeAndResult(prediction)
        && Arrays.equals(reason, prediction.reason);
  }

  @Override
  public int hashCode() {
    return Objects.hash(outcome.getCode(), Arrays.hashCode(result), Arrays.hashCode(reason));
  }
}
