package io.oxbow.client.core;

import com.fasterxml.jackson.databind.JsonNode;
import io.oxbow.api.ApiJson;
import io.oxbow.api.WriteReply;
import io.oxbow.api.WriteReply.Outcome;
import io.oxbow.api.WriteReply.Prediction;
import org.jspecify.annotations.Nullable;

/**
 * Compares a verdict with the acknowledgement that the application got. A node compares it with the
 * prediction of the copy that committed, which after a failover can be another one.
 */
final class Predictions {
  private static final JsonNode WITHHELD = ApiJson.MAPPER.createObjectNode().put("withheld", true);

  private Predictions() {}

  /** Returns the prediction that the application gets with {@code reply}, or null if none. */
  static @Nullable Prediction findPrediction(ChainedWrite write, WriteReply reply) {
    // A binding conflict is either withheld, or certain to be the verdict.
    return reply.outcome() == Outcome.DEFERRED
            || ((write.rejectsOnConflict || write.hasConflictStorageFailed)
                && reply.outcome() == Outcome.CONFLICT)
        ? null
        : new Prediction(reply.outcome(), reply.result());
  }

  /** Returns {@code verdict}, with {@code changed} relative to the stored {@code prediction}. */
  static WriteReply compareVerdict(WriteReply verdict, @Nullable Prediction prediction) {
    if (prediction == null || isWithheld(verdict)) {
      return verdict;
    }
    boolean isSame = prediction.equals(new Prediction(verdict.outcome(), verdict.result()));
    return verdict.withPredicted(isSame ? null : prediction);
  }

  private static boolean isWithheld(WriteReply verdict) {
    return WITHHELD.equals(
        verdict.reason() == null ? verdict.result() : verdict.reason().details());
  }
}
