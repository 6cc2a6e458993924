package io.oxbow.client.core;

import io.oxbow.api.ErrorCode;
import io.oxbow.api.Problem;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * How a request ended after failover. It has either a value or a failure.
 *
 * @param nodeIndex the node that answered, or else the first one asked
 * @param latencyNanos the duration of the attempt that answered
 * @param unanswered where the request may have been accepted without an answer that says so
 * @param answering the destination of the answer, unless the node's scope was another
 * @param isOnlyCopy whether the answering attempt was sent as the first, and no other can be held
 * @param wasRetried whether the answer came only after an attempt at every node had failed
 */
public record Result<T>(
    @Nullable T value,
    @Nullable Failure failure,
    @Nullable String sessionToken,
    int nodeIndex,
    long latencyNanos,
    Set<Destination> unanswered,
    @Nullable Destination answering,
    boolean isOnlyCopy,
    boolean wasRetried) {
  public @Nullable Problem findProblem() {
    return failure == null ? null : failure.problem();
  }

  public boolean hasCode(ErrorCode code) {
    Problem problem = findProblem();
    return problem != null && problem.hasCode(code);
  }
}
