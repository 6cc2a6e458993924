package io.oxbow.client.core;

import io.oxbow.api.WriteReply;
import java.util.Base64;
import org.jspecify.annotations.Nullable;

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

  /** The value that makes a conflict only a prediction. Without the field, a conflict binds. */
  public static final String SUBMIT = "submit";

  static final String POLICY_FIELD = "on_predicted_conflict";

  /** The format version of the observations of a write that has made a choice. */
  private static final int CHOICE_FORMAT = 2;

  private BindingConflicts() {}

  /** Returns whether another copy of the write can void {@code reply} to its first attempt. */
  public static boolean needsOnlyCopy(WriteReply reply, @Nullable String policy) {
    return hasChoice(reply) || (isPredictedConflict(reply) && !SUBMIT.equals(policy));
  }

  private static boolean hasChoice(WriteReply reply) {
    String observations = reply.observations();
    return !reply.hasVerdict()
        && observations != null
        && observations.length() >= 2
        && Base64.getUrlDecoder().decode(observations.substring(0, 2))[0] == CHOICE_FORMAT;
  }

  static boolean isPredictedConflict(WriteReply reply) {
    return !reply.hasVerdict() && reply.outcome() == WriteReply.Outcome.CONFLICT;
  }

  /** Returns {@code reply}, with {@code deferred} in place of a predicted conflict. */
  public static WriteReply deferConflict(WriteReply reply) {
    return isPredictedConflict(reply) ? deferPrediction(reply) : reply;
  }

  /** Returns {@code reply}, with {@code deferred} in place of any prediction. */
  public static WriteReply deferPrediction(WriteReply reply) {
    return !reply.hasVerdict()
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
            hasChoice(reply) ? null : reply.observations())
        : reply;
  }
}
