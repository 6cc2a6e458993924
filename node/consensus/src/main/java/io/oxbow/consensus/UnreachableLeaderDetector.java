package io.oxbow.consensus;

import static io.oxbow.consensus.MemberContext.HEARTBEATS_PER_LEADER_TIMEOUT;

import io.oxbow.consensus.wire.Membership;
import io.oxbow.consensus.wire.Report;

/**
 * Detects that this member reaches a quorum, but not its leader. Only the leader sends entries, so
 * a member that refuses its links cannot learn of its reinstatement before another member leads.
 * Owned by the Raft loop.
 */
final class UnreachableLeaderDetector {
  private static final long MIN_DELAY_TICKS = 20 * HEARTBEATS_PER_LEADER_TIMEOUT;

  /** There may be no member that all others reach, so each detection multiplies the delay. */
  private static final long DELAY_FACTOR = 4;

  private static final long MAX_DELAY_TICKS = 3_600 * HEARTBEATS_PER_LEADER_TIMEOUT;

  private final String name;
  private final PeerReports reports;
  private final SilenceDetector silence;
  private long delayTicks = MIN_DELAY_TICKS;
  private long unreachableTicks;
  private long lastDetectionTick;

  UnreachableLeaderDetector(String name, PeerReports reports, SilenceDetector silence) {
    this.name = name;
    this.reports = reports;
    this.silence = silence;
  }

  /** Runs once per heartbeat interval. Returns whether to depose the leader of {@code term}. */
  boolean runTick(int term, boolean hasLeader, Membership membership) {
    boolean isUnreachable = !hasLeader && hasQuorumWithUnheardLeader(term, membership);
    unreachableTicks = isUnreachable ? unreachableTicks + 1 : 0;
    if (hasLeader && reports.getTickCount() - lastDetectionTick > MAX_DELAY_TICKS) {
      delayTicks = MIN_DELAY_TICKS;
    }
    if (unreachableTicks < delayTicks) {
      return false;
    }
    unreachableTicks = 0;
    lastDetectionTick = reports.getTickCount();
    delayTicks = Math.min(DELAY_FACTOR * delayTicks, MAX_DELAY_TICKS);
    return true;
  }

  private boolean hasQuorumWithUnheardLeader(int term, Membership membership) {
    return Quorums.isQuorum(
        membership,
        voter ->
            voter.equals(name)
                || (reports.isReachable(voter)
                    && reports.hasRecentReport(voter, report -> hasUnheardLeader(report, term))));
  }

  private boolean hasUnheardLeader(Report report, int term) {
    return report.getTerm() == term
        && report.getCanLead()
        && silence.getUnheardPeers().contains(report.getLeader());
  }
}
