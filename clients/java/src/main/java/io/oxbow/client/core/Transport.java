package io.oxbow.client.core;

import io.oxbow.api.Problem;
import io.oxbow.api.WriteReply;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Carries requests to single nodes. It never calls back from within one of its methods, and needs
 * no timeouts of its own.
 */
public interface Transport {
  /** Calls {@code onResponse} at most once. */
  <T> Attempt sendRequest(
      int nodeIndex,
      Request<T> request,
      BearerCredential credential,
      List<String> sessionTokens,
      Consumer<Response<T>> onResponse);

  /** Follows the verdicts and changed predictions of {@code session}. */
  Cancellable openStream(
      int nodeIndex,
      String session,
      long afterSequence,
      BearerCredential credential,
      List<String> sessionTokens,
      StreamHandler handler);

  /** One request to one node. */
  interface Attempt extends Cancellable {
    /** Returns the time since a part of either body was transferred, or the maximum if unknown. */
    default long getIdleNanos() {
      return Long.MAX_VALUE;
    }
  }

  /** Receives the events of one stream. */
  interface StreamHandler {
    /** Takes a run of verdicts, with the token that covers them. */
    void onVerdicts(List<WriteReply> verdicts, String sessionToken);

    void onPrediction(WriteReply prediction);

    /** Shows that the stream is alive. A node causes it at least every 5 s. */
    void onHeartbeat();

    void onEnd(@Nullable Problem problem);
  }
}
