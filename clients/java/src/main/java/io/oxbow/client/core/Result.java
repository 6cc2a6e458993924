package io.oxbow.client.core;

import io.oxbow.api.ErrorCode;
import io.oxbow.api.Problem;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * How a request ended after failover. It has either a value or a failure.
 *
 * @param nodeIndex the node that answered, or else the first one asked
 * @param latencyNanos the duration of the attempt that answered
 * @param unansweredNodes the nodes that may have received the request without answering it
 */
public record Result<T>(
    @Nullable T value,
    @Nullable Failure failure,
    int nodeIndex,
    long latencyNanos,
    BitSet unansweredNodes) {
  public @Nullable Problem findProblem() {
    return failure == null ? null : failure.problem();
  }

  public boolean hasCode(ErrorCode code) {
    Problem problem = findProblem();
    return problem != null && problem.hasCode(code);
  }
}
