package io.oxbow.commit.restore;

import io.oxbow.witness.WitnessSurvey;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;

/** Polls the witnesses, briefly if two answer. A poll waits for all three until its timeout. */
final class WitnessPolls {
  private static final long SHORT_WAIT_MILLIS = 1500;
  private static final long LONG_WAIT_MILLIS = 10_000;

  private WitnessPolls() {}

  /** {@code poll} gets the time to wait. */
  static CompletableFuture<WitnessSurvey> pollWitnesses(
      LongFunction<CompletableFuture<WitnessSurvey>> poll) {
    return poll.apply(SHORT_WAIT_MILLIS)
        .thenCompose(
            survey ->
                survey.hasQuorum() || survey.isRefused()
                    ? CompletableFuture.completedFuture(survey)
                    : poll.apply(LONG_WAIT_MILLIS));
  }
}
