package io.oxbow.client.core;

import io.oxbow.api.Problem;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * How one attempt at one node ended.
 *
 * @param validationScope the scope in which the node now validates writes, if it named one
 * @param description why the node gave neither a value nor a problem
 * @param wasRepeated whether the transport sent the request again, because its connection broke
 */
public record Response<T>(
    Kind kind,
    @Nullable T value,
    @Nullable Problem problem,
    @Nullable String sessionToken,
    @Nullable String validationScope,
    long retryAfterNanos,
    String description,
    boolean wasRepeated) {
  /** Whether the node answered, and otherwise whether the request may have reached it. */
  public enum Kind {
    ANSWERED,
    NOT_SENT,
    /** Not sent, for a cause that a quick retry does not cure, such as an untrusted certificate. */
    UNUSABLE_NODE,
    UNANSWERED
  }

  public static <T> Response<T> ofValue(T value, @Nullable String sessionToken) {
    return new Response<>(Kind.ANSWERED, value, null, sessionToken, null, 0, "", false);
  }

  public static <T> Response<T> ofProblem(Problem problem, @Nullable String sessionToken) {
    return new Response<>(Kind.ANSWERED, null, problem, sessionToken, null, 0, "", false);
  }

  public static <T> Response<T> ofFailure(Kind kind, String description) {
    return new Response<>(kind, null, null, null, null, 0, description, false);
  }

  public Response<T> withRetryAfter(Duration delay) {
    return new Response<>(
        kind,
        value,
        problem,
        sessionToken,
        validationScope,
        delay.toNanos(),
        description,
        wasRepeated);
  }

  public Response<T> withValidationScope(@Nullable String scope) {
    return new Response<>(
        kind, value, problem, sessionToken, scope, retryAfterNanos, description, wasRepeated);
  }

  public Response<T> withRepetition() {
    return new Response<>(
        kind, value, problem, sessionToken, validationScope, retryAfterNanos, description, true);
  }
}
