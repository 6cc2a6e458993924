package io.oxbow.client.core;

import io.oxbow.api.Problem;
import org.jspecify.annotations.Nullable;

/**
 * Why a request or a session makes no progress.
 *
 * @param problem a node's refusal, which had no effect
 * @param cause a failure of the storage or of the token supplier
 */
public record Failure(String message, @Nullable Problem problem, @Nullable Exception cause) {
  public static Failure ofProblem(Problem problem) {
    String field = problem.field() == null ? "" : " (" + problem.field() + ")";
    return new Failure(problem.code() + field + ": " + problem.detail(), problem, null);
  }

  static Failure ofCause(Exception cause) {
    return new Failure(cause.toString(), null, cause);
  }
}
