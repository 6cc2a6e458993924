package io.oxbow.client.core;

import io.oxbow.api.ErrorCode;
import io.oxbow.api.Problem;

/** A call requires a write that a refusal has blocked, so the store could not order the two. */
public final class BlockedDependencyException extends RuntimeException {
  private static final long serialVersionUID = 1;

  BlockedDependencyException(long sequence) {
    super("required sequence " + sequence + " is blocked, and has no verdict yet");
  }

  public Problem getProblem() {
    ErrorCode code = ErrorCode.FAILED_PRECONDITION;
    return new Problem(
        code.getHttpStatus(),
        code.getCode(),
        String.valueOf(getMessage()),
        "requires",
        false,
        null);
  }
}
