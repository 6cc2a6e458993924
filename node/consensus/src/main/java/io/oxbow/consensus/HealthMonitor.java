package io.oxbow.consensus;

import static io.oxbow.consensus.MemberContext.HEARTBEATS_PER_LEADER_TIMEOUT;

/**
 * Derives a member's {@link MemberHealth} from one observation in each heartbeat interval. Lag is
 * measured against what a majority has achieved, so a group that is slow as a whole has no lagging
 * member. Lag counts ticks, which stop with the process, so pauses of the process are measured too.
 * Owned by the Raft loop.
 */
final class HealthMonitor {
  static final int MAX_LAG_TICKS = HEARTBEATS_PER_LEADER_TIMEOUT * 3 / 2;

  /** Lower than the limit, so that a member near the limit does not alternate. */
  private static final int RECOVERY_LAG_TICKS = HEARTBEATS_PER_LEADER_TIMEOUT / 2;

  private static final int MAX_LEADERLESS_TICKS = HEARTBEATS_PER_LEADER_TIMEOUT;
  private static final int MAX_TICKS_WITHOUT_COMMIT = 5 * HEARTBEATS_PER_LEADER_TIMEOUT;

  /** Covers an election, and the time in which a deposed leader's lag as a follower shows. */
  private static final int DEPOSED_TICKS = 2 * MAX_LAG_TICKS;

  /** A machine that was too slow to lead usually still is for this long. */
  static final int DEFERRED_CANDIDACY_TICKS = 120 * HEARTBEATS_PER_LEADER_TIMEOUT;

  /** Exceeds an election, which such a member then loses unless no other member can win it. */
  static final int CANDIDACY_DELAY_TICKS = HEARTBEATS_PER_LEADER_TIMEOUT / 2;

  /** This member's index in one stage, and the index that a majority has reached in it. */
  record Progress(long ownIndex, long majorityIndex) {}

  record Observation(
      boolean hasLeader, long lastIndex, long commitIndex, Progress synced, Progress applied) {}

  private final LagDetector syncLag = new LagDetector();
  private final LagDetector applyLag = new LagDetector();

  /** The time, in tick intervals, for which the process has recently not run. */
  private long stalledTicks;

  private long previousStalledTicks;
  private boolean isStalled;
  private boolean hasSteadyQuorum;
  private long leaderlessTicks;
  private long ticksWithoutCommit;
  private long commitIndex;
  private int remainingDeposedTicks;
  private int remainingDeferralTicks;

  void recordObservation(Observation observation) {
    syncLag.recordProgress(observation.synced());
    applyLag.recordProgress(observation.applied());
    leaderlessTicks = observation.hasLeader() ? 0 : leaderlessTicks + 1;
    boolean awaitsCommit =
        observation.commitIndex() == commitIndex && observation.lastIndex() > commitIndex;
    ticksWithoutCommit = awaitsCommit ? ticksWithoutCommit + 1 : 0;
    commitIndex = observation.commitIndex();
    remainingDeposedTicks = Math.max(0, remainingDeposedTicks - 1);
    remainingDeferralTicks = Math.max(0, remainingDeferralTicks - 1);
  }

  /**
   * Records the intervals that the process has missed. A tick without any pays one back.
   *
   * @param hasSteadyQuorum whether the others form a quorum without stalls, and so can serve better
   */
  void recordPauses(long missedTicks, boolean hasSteadyQuorum) {
    previousStalledTicks = stalledTicks;
    long changeTicks = missedTicks == 0 ? -1 : missedTicks;
    stalledTicks = Math.clamp(stalledTicks + changeTicks, 0, DEPOSED_TICKS);
    isStalled = stalledTicks > (isStalled ? RECOVERY_LAG_TICKS : MAX_LAG_TICKS);
    this.hasSteadyQuorum = hasSteadyQuorum;
  }

  /** Returns the recently missed intervals, unless the other members have stalled too. */
  long getOwnStalledTicks() {
    return hasSteadyQuorum ? stalledTicks : 0;
  }

  /** Starts before this member counts as lagging and ends later, so a common stall is no lag. */
  boolean isStalling() {
    return stalledTicks > 1;
  }

  /** Returns whether the process has just resumed, so that the others' reports predate a pause. */
  boolean hasJustResumed() {
    return isStalled && previousStalledTicks <= RECOVERY_LAG_TICKS;
  }

  /** Makes a deposed leader, or a follower that failed a probe, count as lagging for a while. */
  void recordSlowness() {
    remainingDeposedTicks = DEPOSED_TICKS;
    remainingDeferralTicks = DEFERRED_CANDIDACY_TICKS;
  }

  /** Names the conditions that make this member count as lagging, for the log. */
  String describeLag() {
    return "sync_lag=%b apply_lag=%b slow_links=%b stalled=%b"
        .formatted(syncLag.isLagging, applyLag.isLagging, remainingDeposedTicks > 0, isStalled);
  }

  MemberHealth getHealth() {
    if (isLagging()) {
      return MemberHealth.LAGGING;
    }
    return leaderlessTicks > MAX_LEADERLESS_TICKS || ticksWithoutCommit > MAX_TICKS_WITHOUT_COMMIT
        ? MemberHealth.NO_QUORUM
        : MemberHealth.HEALTHY;
  }

  /**
   * A member that lags, or has recently been slow, lets the others try first. It may still hold the
   * only electable log.
   */
  boolean permitsCandidacy() {
    if (isLagging()) {
      return leaderlessTicks > MAX_LEADERLESS_TICKS;
    }
    return remainingDeferralTicks == 0 || leaderlessTicks > CANDIDACY_DELAY_TICKS;
  }

  private boolean isLagging() {
    return syncLag.isLagging
        || applyLag.isLagging
        || remainingDeposedTicks > 0
        || (isStalled && hasSteadyQuorum);
  }

  private static final class LagDetector {
    private final long[] majorityIndexes = new long[MAX_LAG_TICKS + 1];
    private long tickCount;
    private boolean isLagging;

    void recordProgress(Progress progress) {
      majorityIndexes[getSlot(++tickCount)] = progress.majorityIndex();
      long comparedTick = tickCount - (isLagging ? RECOVERY_LAG_TICKS : MAX_LAG_TICKS);
      isLagging = progress.ownIndex() < majorityIndexes[getSlot(comparedTick)];
    }

    private int getSlot(long tick) {
      return Math.floorMod(tick, majorityIndexes.length);
    }
  }
}
