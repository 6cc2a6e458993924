package io.oxbow.cluster.proxy;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A change to the link conditions of nodes or sites. A null component stays as it is.
 *
 * @param bitsPerSecond 0 for no limit
 * @param direction null for both
 * @param peers if not null, only the links between the targets and these nodes or sites change
 */
public record ConditionChange(
    List<String> targets,
    @Nullable Boolean cut,
    @Nullable Long roundTripMicros,
    @Nullable Long bitsPerSecond,
    @Nullable Direction direction,
    @Nullable List<String> peers) {

  /** What the targets send, or what they receive. */
  public enum Direction {
    OUT,
    IN
  }

  public ConditionChange(
      List<String> targets,
      @Nullable Boolean cut,
      @Nullable Long roundTripMicros,
      @Nullable Long bitsPerSecond) {
    this(targets, cut, roundTripMicros, bitsPerSecond, null, null);
  }
}
