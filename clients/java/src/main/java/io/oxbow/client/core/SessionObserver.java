package io.oxbow.client.core;

import io.oxbow.api.Problem;
import io.oxbow.api.WriteReply;

/**
 * Receives the events of a {@link SessionCore}. Each write ends with {@link #onVerdict}, {@link
 * #onRefusal} or {@link #onOutcomeUnknown}, and stays in the outbox until {@link
 * SessionCore#confirmDelivery}. That is the only change that an observer may make during a call.
 */
public interface SessionObserver {
  /** A node holds the write. Called once for each opening of the outbox, before the verdict. */
  void onAcknowledged(StoredWrite write, WriteReply reply);

  void onPredictionChanged(StoredWrite write, WriteReply prediction);

  void onVerdict(StoredWrite write, WriteReply verdict);

  void onRefusal(StoredWrite write, Problem problem);

  /** The verdict has expired, or the application abandoned the write. */
  void onOutcomeUnknown(StoredWrite write, Problem problem);

  /** The writes stay in the outbox, and are sent again. */
  void onError(Failure failure);

  /** Confirmed writes have left the outbox. */
  default void onWritesFinished() {}
}
