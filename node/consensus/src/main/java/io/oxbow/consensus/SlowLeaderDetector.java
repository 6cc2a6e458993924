package io.oxbow.consensus;

import static io.oxbow.consensus.MemberContext.HEARTBEATS_PER_LEADER_TIMEOUT;

import com.google.protobuf.UnsafeByteOperations;
import io.oxbow.consensus.wire.Envelope;
import io.oxbow.consensus.wire.Membership;
import io.oxbow.consensus.wire.Probe;
import io.oxbow.consensus.wire.Report;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.Set;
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

  private static final int REQUIRED_SPEEDUP = 5;
  private static final int MIN_BACKOFF_TICKS = HEARTBEATS_PER_LEADER_TIMEOUT / 2;
  private static final int MAX_BACKOFF_TICKS = 30 * HEARTBEATS_PER_LEADER_TIMEOUT;

  private final MemberContext context;
  private final Messenger messenger;
  private final PeerReports reports;

  /** The total received from the leader, at each tick of the last leader timeout. */
  private final Deque<Long> receivedByteCounts = new ArrayDeque<>();

  private final Set<String> probeReceivers = new HashSet<>();
  private int term;
  private long echoedTick;
  private long probeTick;
  private long probeDeadlineMillis = Long.MIN_VALUE;
  private int backoffTicks;

  SlowLeaderDetector(MemberContext context, Messenger messenger, PeerReports reports) {
    this.context = context;
    this.messenger = messenger;
    this.reports = reports;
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
      probeDeadlineMillis = Long.MIN_VALUE;
      backoffTicks = 0;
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
    if (reports.getTickCount() >= probeTick + backoffTicks && isQuorumDelayed(membership)) {
      sendProbe(leader, membership);
    }
  }

  /** Returns the term whose leader this reply proves slow, or 0. */
  int handleProbeReply(String sender, long probeId, Membership membership) {
    if (probeId != probeTick || context.getMonotonicMillis() > probeDeadlineMillis) {
      return 0;
    }
    probeReceivers.add(sender);
    return Quorums.isQuorum(membership, probeReceivers::contains) ? getDelayedTerm() : 0;
  }

  private boolean isQuorumDelayed(Membership membership) {
    return getDelayedTerm() == term
        && Quorums.isQuorum(
            membership,
            voter ->
                voter.equals(context.name())
                    || reports.hasRecentReport(voter, report -> report.getDelayedTerm() == term));
  }

  private void sendProbe(String leader, Membership membership) {
    boolean isRetry = reports.getTickCount() - probeTick <= 2L * MAX_BACKOFF_TICKS;
    backoffTicks =
        Math.clamp(isRetry ? 2L * backoffTicks : 0, MIN_BACKOFF_TICKS, MAX_BACKOFF_TICKS);
    probeTick = reports.getTickCount();
    ConsensusSettings settings = context.settings();
    probeDeadlineMillis =
        context.getMonotonicMillis() + settings.leaderTimeoutMillis() / REQUIRED_SPEEDUP;
    probeReceivers.clear();
    probeReceivers.add(context.name());
    long receivedBytes = receivedByteCounts.getLast() - receivedByteCounts.getFirst();
    byte[] padding = new byte[Math.clamp(receivedBytes, 0, settings.maxBatchBytes())];
    Probe.Builder probe =
        Probe.newBuilder().setId(probeTick).setPadding(UnsafeByteOperations.unsafeWrap(padding));
    for (String voter : membership.getVotersList()) {
      if (!voter.equals(leader) && !voter.equals(context.name())) {
        messenger.send(voter, Envelope.newBuilder().setProbe(probe));
      }
    }
    context.incrementCounter("consensus_link_probes", "Comparisons with a delayed leader's links");
  }
}
