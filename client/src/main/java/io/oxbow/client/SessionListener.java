package io.oxbow.client;

import io.oxbow.api.Problem;
import io.oxbow.api.WriteBody;
import io.oxbow.api.WriteReply;

/**
 * Receives the events of a {@link Session}, one at a time, on the session's callback thread.
 *
 * <p>Each write ends with {@link #onVerdict} or {@link #onRefusal}. It leaves the outbox only after
 * that call has returned, so the call can be repeated after a crash, but is never missed.
 */
public interface SessionListener {
  /** The write was committed or rejected. Verdicts arrive in sequence order. */
  void onVerdict(WriteBody write, WriteReply verdict);

  /**
   * The write was invalid or forbidden, and had no effect. The code {@code expired} is the one
   * exception: that write got a verdict, which the store no longer keeps.
   */
  default void onRefusal(WriteBody write, Problem problem) {}

  /** A pending write's outcome or result now differs from what was last reported. */
  default void onPredictionChanged(WriteBody write, WriteReply prediction) {}

  /** Sending failed, for example on an expired token. Writes are kept, and are sent again. */
  default void onError(RuntimeException failure) {
    System.getLogger(Session.class.getName())
        .log(System.Logger.Level.WARNING, "Oxbow session will retry: {0}", failure.getMessage());
  }
}
