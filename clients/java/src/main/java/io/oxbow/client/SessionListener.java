package io.oxbow.client;

import io.oxbow.api.Problem;
import io.oxbow.api.WriteBody;
import io.oxbow.api.WriteReply;
import java.util.logging.Level;
import java.util.logging.Logger;

/**
 * Receives the events of a {@link Session}, one at a time, on the session's callback thread.
 *
 * <p>Each write ends with {@link #onVerdict}, {@link #onRefusal} or {@link #onOutcomeUnknown}. It
 * leaves the outbox only after that call has returned, so the call can be repeated after a crash,
 * but is never missed. If the call throws, {@link #onError} gets the exception, and the call is
 * repeated before any later outcome is delivered.
 */
public interface SessionListener {
  /**
   * The write was committed or rejected. Verdicts arrive in sequence order, except for blocked
   * writes.
   */
  void onVerdict(WriteBody write, WriteReply verdict);

  /** The write was invalid or forbidden, and had no effect. */
  default void onRefusal(WriteBody write, Problem problem) {}

  /** The write may have taken effect: its verdict has expired, or it was abandoned. */
  default void onOutcomeUnknown(WriteBody write, Problem problem) {
    onError(new OutcomeUnknownException(write, problem));
  }

  /** A pending write's outcome or result now differs from what was last reported. */
  default void onPredictionChanged(WriteBody write, WriteReply prediction) {}

  /** Sending failed, for example on an expired token, or a callback threw. Writes are kept. */
  default void onError(RuntimeException failure) {
    Throwable trace = failure instanceof OxbowException ? null : failure;
    Logger.getLogger(Session.class.getName())
        .log(Level.WARNING, "Oxbow session: " + failure.getMessage(), trace);
  }
}
