package io.oxbow.consensus;

import static io.oxbow.consensus.MemberContext.HEARTBEATS_PER_LEADER_TIMEOUT;

import io.oxbow.consensus.wire.Membership;
import io.oxbow.consensus.wire.Report;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * Lets a follower tell a leader with slow links from a slow network. The followers decide, because
 * a request of the leader would wait behind its queued entries. Owned by the Raft loop.
 *
 * <p>The leader's reports echo the follower's ticks, which measures that queue. Once it delays a
 * quorum by a leader timeout, the follower sends each other follower as many bytes as the leader
 * has delivered in that time. The leader is slow if a quorum receives them five times as fast.
 */
final class SlowLeaderDetector {
  /** On an idle link, an echo is up to two ticks old. */
  private static final int MAX_ECHO_AGE_TICKS = HEARTBEATS_PER_LEADER_TIMEOUT + 2;

  private final MemberContext context;
  private final Messenger messenger;
  private final PeerReports reports;

  /** The total received from the leader, at each tick of the last leader timeout. */
  private final Deque<Long> receivedByteCounts = new ArrayDeque<>();

  private final LinkProbe probe;
  private int term;
  private long echoedTick;

  SlowLeaderDetector(MemberContext context, Messenger messenger, PeerReports reports) {
    this.context = context;
    this.messenger = messenger;
    this.reports = reports;
    this.probe = new LinkProbe(context, messenger, reports);
  }

  /** Returns the term whose leader's messages reach this member late, or 0. */
  int getDelayedTerm() {
    return reports.getTickCount() - echoedTick > MAX_ECHO_AGE_TICKS ? term : 0;
  }

  /**
   * Runs once per heartbeat interval.
   *
   * @param leader null unless this member follows a leader and could succeed it
   */
  void runTick(int currentTerm, @Nullable String leader, Membership membership) {
    if (leader == null || currentTerm != term) {
      term = currentTerm;
      echoedTick = reports.getTickCount();
      receivedByteCounts.clear();
      probe.reset();
      return;
    }
    receivedByteCounts.addLast(messenger.links().getReceivedBytes(leader));
    if (receivedByteCounts.size() > HEARTBEATS_PER_LEADER_TIMEOUT + 1) {
      receivedByteCounts.removeFirst();
    }
    Report leaderReport = reports.findRecentReport(leader);
    if (leaderReport != null) {
      echoedTick = Math.max(echoedTick, leaderReport.getEchoedTick());
    }
    if (probe.isBackoffOver() && isQuorumDelayed(membership)) {
      probe.sendProbe(membership, voter -> !voter.equals(leader), getRecentLeaderBytes());
      context.incrementCounter(
          "consensus_link_probes", "Comparisons with a delayed leader's links");
    }
  }

  /** Returns the bytes that the leader has delivered in the last leader timeout. */
  long getRecentLeaderBytes() {
    return receivedByteCounts.isEmpty()
        ? 0
        : receivedByteCounts.getLast() - receivedByteCounts.getFirst();
  }

  /** Returns the term whose leader this reply proves slow, or 0. */
  int handleProbeReply(String sender, long probeId, Membership membership) {
    return probe.recordReply(sender, probeId) && Quorums.isQuorum(membership, probe::isFast)
        ? getDelayedTerm()
        : 0;
  }

  private boolean isQuorumDelayed(Membership membership) {
    return getDelayedTerm() == term
        && Quorums.isQuorum(
            membership,
            voter ->
                voter.equals(context.name())
                    || reports.hasRecentReport(voter, report -> report.getDelayedTerm() == term));
  }
}
