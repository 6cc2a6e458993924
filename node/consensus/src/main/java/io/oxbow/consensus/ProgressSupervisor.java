package io.oxbow.consensus;

import io.oxbow.consensus.HealthMonitor.Observation;
import io.oxbow.consensus.HealthMonitor.Progress;
import io.oxbow.consensus.wire.Membership;
import io.oxbow.consensus.wire.Report;
import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares this member's progress with the reports of the others, and deposes a slow leader. A
 * leader deposes itself when it lags, and a follower deposes one whose links are slow or silent.
 * Reports spread the deposed term, every member treats that term's leader as dead, and an ordinary
 * election follows, so a wrong decision costs only time. Owned by the Raft loop.
 */
final class ProgressSupervisor {
  private static final Logger LOG = LoggerFactory.getLogger(ProgressSupervisor.class);

  /** Only a named successor stands for election in this time, which covers its first attempt. */
  private static final int SUCCESSOR_TICKS = 2;

  /** Bounds the elections that pauses shorter than the leader timeout can cause. */
  private static final int EARLY_ELECTION_INTERVAL_TICKS =
      30 * MemberContext.HEARTBEATS_PER_LEADER_TIMEOUT;

  private final MemberContext context;
  private final EntryLog log;
  private final PeerReports reports;
  private final HealthMonitor monitor = new HealthMonitor();
  private final SlowLeaderDetector slowLeader;
  private final ForwardingDelayCheck forwarding;
  private final SilenceDetector silence;
  private final LaggingPeers laggingPeers;
  private final UnreachableLeaderDetector unreachableLeader;
  private long nextEarlyElectionTick;
  private List<String> slowVoters = List.of();
  private boolean canLead;
  private int deposedTerm;
  private int reportedDeposedTerm;
  private String successor = "";
  private long successorEndTick;
  private long lastTimelyTick;

  ProgressSupervisor(
      MemberContext context, EntryLog log, Messenger messenger, PeerReports reports) {
    this.context = context;
    this.log = log;
    this.reports = reports;
    this.slowLeader = new SlowLeaderDetector(context, messenger, reports);
    this.forwarding = new ForwardingDelayCheck(context, messenger, reports);
    this.silence = new SilenceDetector(context.name(), messenger.links(), reports);
    this.laggingPeers = new LaggingPeers(reports);
    this.unreachableLeader = new UnreachableLeaderDetector(context.name(), reports, silence);
  }

  List<String> getLaggingPeers() {
    return laggingPeers.getNames();
  }

  List<String> getSilentMembers() {
    return silence.getSilentMembers();
  }

  long getOwnStalledTicks() {
    return monitor.getOwnStalledTicks();
  }

  MemberHealth getHealth() {
    return monitor.getHealth();
  }

  /** See {@link ReplicatedLog#getQuorumWallClockMillis}. */
  long computeQuorumWallClockMillis() {
    return Quorums.getQuorumValue(log.getLatestMembership(), this::getWallClockMillis);
  }

  private long getWallClockMillis(String voter) {
    if (voter.equals(context.name())) {
      return context.environment().getClock().getWallClockMillis();
    }
    Report report = reports.findRecentReport(voter);
    return report == null ? 0 : report.getWallClockMillis();
  }

  void setForwardingDelayed(boolean isDelayed) {
    forwarding.setOwnForwardingDelayed(isDelayed);
  }

  boolean permitsCandidacy() {
    return reports.getTickCount() < successorEndTick ? isSuccessor() : monitor.permitsCandidacy();
  }

  boolean isSuccessor() {
    return successor.equals(context.name());
  }

  boolean isDeposed(int term) {
    return term == deposedTerm;
  }

  /**
   * Runs once per heartbeat interval.
   *
   * @param isActive whether the member is in phase {@code ACTIVE}
   * @param missedTicks see {@link PauseDetector}
   */
  void runTick(RaftCore core, boolean isActive, long missedTicks) {
    Membership membership = log.getLatestMembership();
    MemberHealth previousHealth = getHealth();
    monitor.recordPauses(missedTicks, hasSteadyQuorum(membership));
    monitor.recordObservation(createObservation(core, membership));
    if (isActive && getHealth() != previousHealth) {
      LOG.info(
          "the health of {} changes from {} to {}", context.name(), previousHealth, getHealth());
    }
    boolean isLagging = getHealth() == MemberHealth.LAGGING;
    canLead = isActive && !isLagging;
    String leader = isActive && !core.isLeader() ? core.getLeader() : null;
    slowLeader.runTick(core.getTerm(), leader, membership);
    slowVoters =
        forwarding.runTick(
            core.getTerm(),
            slowLeader.getDelayedTerm() == 0 ? leader : null,
            membership,
            slowLeader.getRecentLeaderBytes());
    if (leader != null && slowVoters.contains(leader)) {
      deposeLeader(core, core.getTerm(), "it did not answer a probe that its followers answered");
    }
    checkPeers(core, leader);
    if (reports.getTickCount() == successorEndTick && isDeposed(core.getTerm())) {
      core.startPreVote();
    }
    if (core.isLeader() && isLagging && !monitor.hasJustResumed()) {
      resignLeadership(
          core, /* successor= */ "", "it lags behind its followers, with " + monitor.describeLag());
    }
  }

  /** {@code leader} is null unless this member follows a leader and could succeed it. */
  private void checkPeers(RaftCore core, @Nullable String leader) {
    Membership membership = reports.findLatestMembership(log.getLatestMembership());
    List<String> peers =
        RaftModels.listMembers(membership).stream()
            .filter(member -> !member.equals(context.name()))
            .toList();
    silence.runTick(membership, peers);
    laggingPeers.runTick(context.listener().getAppliedIndex(), peers);
    if (leader != null
        && getSilentMembers().contains(leader)
        && reports.getTickCount() >= nextEarlyElectionTick) {
      deposeLeader(core, core.getTerm(), "a quorum receives nothing from it");
    }
    if (unreachableLeader.runTick(core.getTerm(), core.getLeader() != null, membership)) {
      deposeLeader(core, core.getTerm(), "this member reaches a quorum, but not the leader");
    }
  }

  /** Deposes this member if it leads, and a quorum of the others can succeed it. */
  void resignLeadership(RaftCore core, String successor, String reason) {
    if (core.isLeader()
        && Quorums.isQuorum(
            log.getLatestMembership(), peer -> reports.hasRecentReport(peer, Report::getCanLead))) {
      deposeLeader(core, core.getTerm(), successor, reason);
    }
  }

  void addToReport(Report.Builder report) {
    report
        .setAppliedIndex(context.listener().getAppliedIndex())
        .setWallClockMillis(context.environment().getClock().getWallClockMillis())
        .setCanLead(canLead)
        .setIsStalling(monitor.isStalling())
        .setDelayedTerm(slowLeader.getDelayedTerm())
        .setIsForwardingDelayed(forwarding.isOwnForwardingDelayed())
        .addAllSlowVoters(slowVoters)
        .addAllUnheardPeers(silence.getUnheardPeers())
        .setSuccessor(successor)
        .setDeposedTerm(deposedTerm);
  }

  /** Returns whether {@code report} has deposed this member's leader. */
  boolean handleReport(RaftCore core, String sender, Report report) {
    int previousDeposedTerm = deposedTerm;
    postponeEarlyElection(report.getDeposedTerm());
    if (report.getDeposedTerm() > deposedTerm) {
      deposeLeader(
          core, report.getDeposedTerm(), report.getSuccessor(), sender + " reports it as slow");
    }
    if (report.getSlowVotersList().contains(context.name())) {
      monitor.recordSlowness();
    }
    return deposedTerm != previousDeposedTerm;
  }

  void handleProbeReply(RaftCore core, String sender, long probeId) {
    forwarding.handleProbeReply(sender, probeId);
    int slowTerm = slowLeader.handleProbeReply(sender, probeId, log.getLatestMembership());
    deposeLeader(core, slowTerm, "its links are slower than those between its followers");
  }

  /** Ends {@code term}, if that is the current one. */
  void deposeLeader(RaftCore core, int term, String reason) {
    deposeLeader(core, term, /* namedSuccessor= */ "", reason);
  }

  private void deposeLeader(RaftCore core, int term, String namedSuccessor, String reason) {
    if (term <= deposedTerm || term != core.getTerm()) {
      return;
    }
    LOG.warn("{} deposes the leader of term {}: {}", context.name(), term, reason);
    context.incrementCounter("consensus_deposed_leaders", "Terms that ended for a slow leader");
    deposedTerm = term;
    successor = namedSuccessor;
    successorEndTick = successor.isEmpty() ? 0 : reports.getTickCount() + SUCCESSOR_TICKS;
    postponeEarlyElection(term);
    if (core.isLeader()) {
      monitor.recordSlowness();
    }
    core.abandonLeader();
  }

  /** A paused leader learns that it was deposed only once it is in a later term. */
  private void postponeEarlyElection(int reportedTerm) {
    if (reportedTerm > reportedDeposedTerm) {
      reportedDeposedTerm = reportedTerm;
      nextEarlyElectionTick = reports.getTickCount() + EARLY_ELECTION_INTERVAL_TICKS;
    }
  }

  private boolean hasSteadyQuorum(Membership membership) {
    return Quorums.isQuorum(
        membership, voter -> reports.hasRecentReport(voter, report -> !report.getIsStalling()));
  }

  /**
   * Returns whether this member's links are slow while the others' are not. Their reports are then
   * as late as its entries, and show no lag. Only a report from after the delay's start counts.
   */
  private boolean isLateAlone(Membership membership) {
    if (Quorums.isQuorum(
        membership, voter -> voter.equals(context.name()) || reports.isReachable(voter))) {
      lastTimelyTick = reports.getTickCount();
      return false;
    }
    return Quorums.isQuorum(
        membership,
        voter ->
            reports.hasRecentReport(
                voter,
                report -> report.getEchoedTick() > lastTimelyTick && report.getDelayedTerm() == 0));
  }

  private Observation createObservation(RaftCore core, Membership membership) {
    List<Report> recentReports =
        membership.getVotersList().stream()
            .map(reports::findRecentReport)
            .filter(Objects::nonNull)
            .toList();
    // The leader's commit index is as late as its entries, but other followers report it too.
    long groupCommitIndex =
        recentReports.stream()
            .mapToLong(Report::getCommitIndex)
            .reduce(core.getCommitIndex(), Math::max);
    long appliedIndex = context.listener().getAppliedIndex();
    long[] appliedIndexes =
        LongStream.concat(
                LongStream.of(appliedIndex),
                recentReports.stream().mapToLong(Report::getAppliedIndex))
            .sorted()
            .toArray();
    return new Observation(
        core.getLeader() != null && !isLateAlone(membership),
        log.getLastIndex(),
        core.getCommitIndex(),
        new Progress(log.getDurableIndex(), groupCommitIndex),
        new Progress(appliedIndex, appliedIndexes[(appliedIndexes.length - 1) / 2]));
  }
}
