package io.oxbow.client;

import io.oxbow.api.ErrorCode;
import io.oxbow.api.Problem;

/** A node refused the request, which had no effect. */
public final class RefusedException extends OxbowException {
  private static final long serialVersionUID = 1;

  private final transient Problem problem;

  RefusedException(Problem problem) {
    super(describeProblem(problem));
    this.problem = problem;
  }

  public Problem getProblem() {
    return problem;
  }

  public boolean hasCode(ErrorCode code) {
    return problem.hasCode(code);
  }

  static String describeProblem(Problem problem) {
    String field = problem.field() == null ? "" : " (" + problem.field() + ")";
    return problem.code() + field + ": " + problem.detail();
  }
}
