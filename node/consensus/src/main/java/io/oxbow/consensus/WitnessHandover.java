package io.oxbow.consensus;

import io.oxbow.consensus.wire.Report;
import io.oxbow.consensus.wire.WitnessPolicy;
import io.oxbow.witness.WitnessProbe;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Moves the leadership to a member that reaches the witnesses. A leader may be cut off from them,
 * or have a topology file that lacks them. While it says so, its followers probe the witnesses and
 * report the result. An outage of the witnesses causes no election. Owned by the Raft loop.
 */
final class WitnessHandover {
  /** Exceeds the delay of a member that has recently been deposed, and an election. */
  private static final int CANDIDACY_DELAY_TICKS = 3 * MemberContext.HEARTBEATS_PER_LEADER_TIMEOUT;

  /** At the end of an outage, a follower may reach the witnesses shortly before its leader. */
  private static final int RESIGNATION_DELAY_TICKS =
      2 * MemberContext.HEARTBEATS_PER_LEADER_TIMEOUT;

  private final MemberContext context;
  private final EntryLog log;
  private final WitnessGate gate;
  private final PeerReports reports;
  private @Nullable WitnessProbe probe;
  private long leaderlessTicks;
  private long ticksWithBetterLeader;

  WitnessHandover(MemberContext context, EntryLog log, WitnessGate gate, PeerReports reports) {
    this.context = context;
    this.log = log;
    this.gate = gate;
    this.reports = reports;
  }

  /** Runs once per heartbeat interval. Returns whether this member leads, and should resign. */
  boolean runTick(boolean isLeader, boolean hasLeader) {
    leaderlessTicks = hasLeader ? 0 : leaderlessTicks + 1;
    if (isLeader || !gate.isLeaderDisconnected() || gate.isFenced()) {
      close();
    } else if (probe == null) {
      probe = new WitnessProbe(context.environment(), context.raftLoop(), this::listWitnesses);
    }
    ticksWithBetterLeader = isLeader && hasBetterLeader() ? ticksWithBetterLeader + 1 : 0;
    return ticksWithBetterLeader > RESIGNATION_DELAY_TICKS;
  }

  /** A member that does not reach the witnesses lets one that does try first. */
  boolean permitsCandidacy() {
    return reachesWitnesses() || leaderlessTicks > CANDIDACY_DELAY_TICKS || !hasBetterLeader();
  }

  boolean reachesWitnesses() {
    return probe != null && probe.reachesQuorum();
  }

  void close() {
    if (probe != null) {
      probe.close();
      probe = null;
    }
  }

  private boolean hasBetterLeader() {
    return gate.isLeaderDisconnected()
        && log.getLatestMembership().getVotersList().stream()
            .anyMatch(voter -> reports.hasRecentReport(voter, this::isBetterLeader));
  }

  private boolean isBetterLeader(Report report) {
    return report.getReachesWitnesses()
        && (report.getCanLead() || report.getLastIndex() == log.getLastIndex());
  }

  private List<String> listWitnesses() {
    WitnessTopology topology = context.witnesses().getTopology();
    WitnessPolicy policy = log.findPolicy(log.getLastIndex());
    return policy == null
            || policy.getWitnessesCount() == 0
            || topology.revision() > policy.getTopologyRevision()
        ? topology.names()
        : topology.names().stream().filter(policy.getWitnessesList()::contains).toList();
  }
}
