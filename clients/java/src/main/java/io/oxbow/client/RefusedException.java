package io.oxbow.client;

import io.oxbow.api.ErrorCode;
import io.oxbow.api.Problem;
import io.oxbow.client.core.Failure;

/** A node refused the request, which had no effect. */
public final class RefusedException extends OxbowException {
  private static final long serialVersionUID = 1;

  private final transient Problem problem;

  RefusedException(Problem problem) {
    super(Failure.ofProblem(problem).message());
    this.problem = problem;
  }

  public Problem getProblem() {
    return problem;
  }

  public boolean hasCode(ErrorCode code) {
    return problem.hasCode(code);
  }
}
