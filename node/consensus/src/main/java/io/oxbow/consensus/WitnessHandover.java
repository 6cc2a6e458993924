package io.oxbow.consensus;

import io.oxbow.consensus.wire.Report;
import io.oxbow.consensus.wire.WitnessPolicy;
import io.oxbow.witness.WitnessProbe;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Moves the leadership to a member that reaches the witnesses. A leader may be cut off from them,
 * or have a topology file that lacks them. While it says so, its followers probe the witnesses and
 * report the result. An outage of the witnesses causes no election.
 *
 * <p>A leader that they answer slowly probes them too, since its queries wait behind its appends.
 * It hands over if a follower's probe is much faster than its own. Owned by the Raft loop.
 */
final class WitnessHandover {
  /** A shorter round trip to two witnesses does not repay an election. */
  static final long SLOW_ROUND_TRIP_MILLIS = 1_000;

  /** The factor by which the round trip of a slow leader exceeds that of its successor. */
  private static final long MIN_SPEEDUP = 4;

  /**
   * A leader's own appends can congest its path. So the successor of a slow leader does not hand
   * over for this long.
   */
  private static final long SLOW_HANDOVER_INTERVAL_TICKS =
      300 * MemberContext.HEARTBEATS_PER_LEADER_TIMEOUT;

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
  private long ticksWithFasterLeader;
  private long minSlowHandoverTick;

  WitnessHandover(MemberContext context, EntryLog log, WitnessGate gate, PeerReports reports) {
    this.context = context;
    this.log = log;
    this.gate = gate;
    this.reports = reports;
  }

  /** Runs once per heartbeat interval. Returns whether this member leads, and should resign. */
  boolean runTick(boolean isLeader, boolean hasLeader) {
    leaderlessTicks = hasLeader ? 0 : leaderlessTicks + 1;
    boolean needsProbe = gate.isLeaderSlow() || (!isLeader && gate.isLeaderDisconnected());
    if (!needsProbe || gate.isFenced()) {
      close();
    } else if (probe == null) {
      probe = new WitnessProbe(context.environment(), context.raftLoop(), this::listWitnesses);
    }
    if (probe != null && gate.isLeaderSlow()) {
      probe.repeatQueries();
      if (!isLeader) {
        minSlowHandoverTick = reports.getTickCount() + SLOW_HANDOVER_INTERVAL_TICKS;
      }
    }
    ticksWithFasterLeader = isLeader && findFasterVoter() != null ? ticksWithFasterLeader + 1 : 0;
    ticksWithBetterLeader = isLeader && hasBetterLeader() ? ticksWithBetterLeader + 1 : 0;
    return ticksWithBetterLeader > RESIGNATION_DELAY_TICKS;
  }

  /** Returns the voter to which this member should hand over for its slow paths, or null. */
  @Nullable String findFasterLeader() {
    return ticksWithFasterLeader > RESIGNATION_DELAY_TICKS
            && reports.getTickCount() >= minSlowHandoverTick
        ? findFasterVoter()
        : null;
  }

  /** Returns the value of {@code Report.witness_round_trip_millis}. */
  long getRoundTripMillis() {
    return probe != null && gate.isLeaderSlow() && probe.reachesQuorum()
        ? Math.max(1, probe.getRoundTripMillis())
        : 0;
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

  private @Nullable String findFasterVoter() {
    long ownMillis = probe == null ? 0 : probe.getRoundTripMillis();
    if (ownMillis < SLOW_ROUND_TRIP_MILLIS) {
      return null;
    }
    String fastestVoter = null;
    long fastestMillis = ownMillis / MIN_SPEEDUP;
    for (String voter : log.getLatestMembership().getVotersList()) {
      Report report = reports.findRecentReport(voter);
      long millis = report == null || !report.getCanLead() ? 0 : report.getWitnessRoundTripMillis();
      if (millis > 0 && millis < fastestMillis) {
        fastestVoter = voter;
        fastestMillis = millis;
      }
    }
    return fastestVoter;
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
