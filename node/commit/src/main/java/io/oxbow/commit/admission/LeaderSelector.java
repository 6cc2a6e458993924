package io.oxbow.commit.admission;

import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the follower that would lead best, and whether the leader of a storm stalls so much more
 * that it should hand over. Such a leader has no sites, so its execution delay can be short, while
 * each round waits for it several times. See journal/member-failover.md. Owned by the main loop.
 */
final class LeaderSelector {
  /** The excess, in percent of the time, that repays an election. */
  static final int MIN_EXCESS_STALL_PERCENT = 15;

  static final int MIN_STALLED_TICK_COUNT = 10;

  /** A member's speed. */
  record Candidate(String name, int stallPercent, int executionDelayMicros) {
    /** A percent of stalls counts as a millisecond of delay. */
    long computeCostMicros() {
      return 1_000L * stallPercent + executionDelayMicros;
    }
  }

  /** The ticks in which the leader has had that excess, less the others. */
  private int stalledTickCount;

  private @Nullable Candidate successor;

  /**
   * Runs once per tick.
   *
   * @param leader null without a storm
   * @param followers the ready ones that are not demoted
   */
  void handleTick(@Nullable Candidate leader, List<Candidate> followers) {
    successor =
        followers.stream().min(Comparator.comparingLong(Candidate::computeCostMicros)).orElse(null);
    boolean isStalled =
        leader != null
            && successor != null
            && leader.stallPercent() - successor.stallPercent() >= MIN_EXCESS_STALL_PERCENT;
    stalledTickCount =
        Math.clamp(stalledTickCount + (isStalled ? 1 : -1), 0, MIN_STALLED_TICK_COUNT);
  }

  boolean isLeaderStalled() {
    return stalledTickCount == MIN_STALLED_TICK_COUNT;
  }

  /** Returns the best follower, or an empty string without any. */
  String getSuccessorName() {
    return successor == null ? "" : successor.name();
  }
}
