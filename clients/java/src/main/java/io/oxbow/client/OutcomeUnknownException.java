package io.oxbow.client;

import io.oxbow.api.Problem;
import io.oxbow.api.WriteBody;
import org.jspecify.annotations.Nullable;

/**
 * A write has no known outcome, because its verdict has expired or the application abandoned it. It
 * may have taken effect.
 */
public final class OutcomeUnknownException extends OxbowException {
  private static final long serialVersionUID = 1;

  private final transient Problem problem;

  OutcomeUnknownException(WriteBody write, Problem problem) {
    this(write.sequence(), problem);
  }

  OutcomeUnknownException(@Nullable Long sequence, Problem problem) {
    super("the outcome of sequence " + sequence + " is unknown: " + problem.detail());
    this.problem = problem;
  }

  public Problem getProblem() {
    return problem;
  }
}
