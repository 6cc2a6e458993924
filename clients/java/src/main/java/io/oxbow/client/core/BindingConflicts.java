package io.oxbow.client.core;

import io.oxbow.api.WriteReply;

/**
 * The client's part in making a predicted conflict binding. Only the client knows whether another
 * attempt may have left a copy that can still commit, and says so in a write's {@code attempt}.
 */
public final class BindingConflicts {
  public static final String ATTEMPT_FIELD = "attempt";

  /** No node can hold another copy of the write. */
  public static final String FIRST_ATTEMPT = "first";

  /** The application was told of the conflict, so this copy must be rejected too. */
  public static final String AFTER_CONFLICT = "after_conflict";

  /** The value of {@code on_predicted_conflict} that asks for a binding conflict. */
  public static final String REJECT = "reject";

  private BindingConflicts() {}

  static boolean isPredictedConflict(WriteReply reply) {
    return !reply.hasVerdict() && reply.outcome() == WriteReply.Outcome.CONFLICT;
  }

  /** Returns {@code reply}, with {@code deferred} in place of a predicted conflict. */
  public static WriteReply deferConflict(WriteReply reply) {
    return isPredictedConflict(reply)
        ? new WriteReply(
            reply.session(),
            reply.sequence(),
            reply.status(),
            null,
            reply.durability(),
            WriteReply.Outcome.DEFERRED,
            null,
            null,
            WriteReply.ConflictScope.FLEET,
            reply.observations())
        : reply;
  }
}
