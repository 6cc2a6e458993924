package io.oxbow.client;

import io.oxbow.api.Problem;
import io.oxbow.api.WriteBody;

/**
 * A write has left the outbox without a known outcome, because its verdict has expired or the
 * application abandoned it. It may have taken effect.
 */
public final class OutcomeUnknownException extends OxbowException {
  private static final long serialVersionUID = 1;

  private final transient Problem problem;

  OutcomeUnknownException(WriteBody write, Problem problem) {
    super("the outcome of sequence " + write.sequence() + " is unknown: " + problem.detail());
    this.problem = problem;
  }

  public Problem getProblem() {
    return problem;
  }
}
