package io.oxbow.consensus;

import static io.oxbow.consensus.MemberContext.HEARTBEATS_PER_LEADER_TIMEOUT;

import io.oxbow.consensus.wire.Membership;
import io.oxbow.consensus.wire.Report;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the slow end of a link on which another follower forwards proposals. Such a link limits the
 * log to its own rate, so no member lags and no Raft link is delayed. Owned by the Raft loop.
 *
 * <p>This follower probes the leader. If that link is fast, and this follower's own forwarding is
 * not delayed, the other follower is slow. Otherwise it probes the followers too. The leader is
 * slow if a quorum of them is fast while the leader does not answer. A busy leader delays every
 * follower's forwarding but answers probes, so it gets nobody blamed.
 */
final class ForwardingDelayCheck {
  private static final int FAST_ANSWER_TICKS =
      HEARTBEATS_PER_LEADER_TIMEOUT / LinkProbe.REQUIRED_SPEEDUP;

  /** A link that limits the log needs a whole leader timeout for a probe. */
  private static final int DURATION_TICKS = HEARTBEATS_PER_LEADER_TIMEOUT * 4 / 5;

  private final MemberContext context;
  private final PeerReports reports;
  private final LinkProbe leaderProbe;
  private final LinkProbe followerProbe;

  /** The followers that have been delayed throughout the check, while this one has not. */
  private final List<String> suspectedFollowers = new ArrayList<>();

  private int term;
  private boolean isRunning;
  private boolean isOwnForwardingDelayed;

  ForwardingDelayCheck(MemberContext context, Messenger messenger, PeerReports reports) {
    this.context = context;
    this.reports = reports;
    leaderProbe = new LinkProbe(context, messenger, reports);
    followerProbe = new LinkProbe(context, messenger, reports);
  }

  boolean isOwnForwardingDelayed() {
    return isOwnForwardingDelayed;
  }

  void setOwnForwardingDelayed(boolean isDelayed) {
    isOwnForwardingDelayed = isDelayed;
  }

  /**
   * Runs once per heartbeat interval, and returns the voters that have just proved slow.
   *
   * @param leader null unless this member follows a leader whose messages reach it in time
   * @param probeBytes what the leader has delivered in the last leader timeout
   */
  List<String> runTick(
      int currentTerm, @Nullable String leader, Membership membership, long probeBytes) {
    if (currentTerm != term) {
      term = currentTerm;
      leaderProbe.reset();
      isRunning = false;
    }
    if (leader == null) {
      isRunning = false;
      return List.of();
    }
    List<String> delayedFollowers =
        membership.getVotersList().stream()
            .filter(voter -> reports.hasRecentReport(voter, Report::getIsForwardingDelayed))
            .toList();
    if (!isRunning && !delayedFollowers.isEmpty() && leaderProbe.isBackoffOver()) {
      isRunning = true;
      suspectedFollowers.clear();
      suspectedFollowers.addAll(delayedFollowers);
      followerProbe.reset();
      leaderProbe.sendProbe(membership, leader::equals, probeBytes);
      context.incrementCounter(
          "consensus_forwarding_checks", "Checks of a delayed forwarding link");
    }
    suspectedFollowers.retainAll(isOwnForwardingDelayed ? List.of() : delayedFollowers);
    if (isRunning
        && leaderProbe.getAgeTicks() == FAST_ANSWER_TICKS
        && !leaderProbe.isFast(leader)) {
      followerProbe.sendProbe(membership, voter -> !voter.equals(leader), probeBytes);
    }
    if (!isRunning || leaderProbe.getAgeTicks() < DURATION_TICKS) {
      return List.of();
    }
    isRunning = false;
    if (leaderProbe.isFast(leader)) {
      return List.copyOf(suspectedFollowers);
    }
    return !leaderProbe.hasAnswered(leader) && Quorums.isQuorum(membership, followerProbe::isFast)
        ? List.of(leader)
        : List.of();
  }

  void handleProbeReply(String sender, long probeId) {
    leaderProbe.recordReply(sender, probeId);
    followerProbe.recordReply(sender, probeId);
  }
}
