package io.oxbow.commit.admission;

import io.oxbow.commit.admission.SubmissionQueue.Submission;
import io.oxbow.commit.execution.CommandResult;
import io.oxbow.commit.log.Command;
import io.oxbow.commit.settings.AdmissionSettings;
import io.oxbow.commit.settings.PlacementSettings;
import io.oxbow.consensus.ReplicatedLog;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.replication.wire.Envelope;
import io.oxbow.replication.wire.UploadPacing;
import io.oxbow.runtime.Environment;
import io.oxbow.runtime.Invariants;
import io.oxbow.runtime.Metrics;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.function.Consumer;

/** The uploads and proposals of one term that this member leads. Owned by the main loop. */
final class AdmissionTerm {
  /**
   * The live blocks that all sites together may send. A block costs its member several system calls
   * and a frame, however few writes it holds.
   */
  private static final int LIVE_BLOCKS_PER_SECOND = 15_000;

  /** The same limit while a backlog drains, which needs the processors more. */
  private static final int DRAINING_LIVE_BLOCKS_PER_SECOND = 9_000;

  /** The same in a storm. It costs a live verdict about 10 ms, and gains a tenth of the rate. */
  private static final int STORM_LIVE_BLOCKS_PER_SECOND = 4_500;

  /** A block and its frame also take processors from the sites, which are then busy too. */
  private static final int MIN_DRAINING_BLOCK_INTERVAL_MILLIS = 15;

  private static final int MAX_BLOCK_INTERVAL_MILLIS = 40;

  /** A live block waits for its member's batch, and then for the round. */
  private static final int MAX_BATCH_INTERVAL_MILLIS = 3;

  private static final int MAX_STORM_BATCH_INTERVAL_MILLIS = 5;

  /** Rounds are no shorter than this fraction of the interval between a site's blocks. */
  private static final int ROUNDS_PER_BLOCK_INTERVAL = 4;

  /** Each round wakes a dozen threads at every member, whose processors a storm needs. */
  private static final int STORM_ROUNDS_PER_BLOCK_INTERVAL = 3;

  private static final double MAX_BACKLOG_WEIGHT = 4;

  static final long TICK_MILLIS = 100;

  private final Environment environment;
  private final long term;
  private final String nodeName;
  private final ReplicatedLog log;
  private final AdmissionSettings settings;

  private final Proposer proposer;
  private final SiteReports reports;
  private final FollowerProgress followers;
  private final UploadBalancer balancer;
  private final SiteBalancer siteBalancer;
  private final SlowMembers slowMembers;
  private final LeaderSelector leaderSelector = new LeaderSelector();

  /** The monotonic time before which stalls alone cause no election. */
  private final long minHandoverMillis;

  private final Metrics.Counter storms;
  private final List<MemberSession> sessions = new ArrayList<>();
  private final SubmissionQueue memberQueue = new SubmissionQueue(_ -> {});
  private boolean hasPendingExpiry;
  private final SubmissionQueue expiryQueue = new SubmissionQueue(_ -> hasPendingExpiry = false);
  private final Queue<Runnable> resubmissionCallbacks = new ArrayDeque<>();
  private final SubmissionQueue resubmissionQueue =
      new SubmissionQueue(
          status -> {
            Invariants.check(
                status == CommandResult.Status.COMPLETED, "a resubmission step is %s", status);
            resubmissionCallbacks.remove().run();
          });

  /** When each site node's backlog arrived. Its upload may have moved between members since. */
  private final Map<String, Long> backlogStartMillisByNode = new HashMap<>();

  private final DrainEstimator drainEstimator = new DrainEstimator();
  private boolean hasEnded;
  private boolean isStorm;
  private int backlogLinkCount;
  private long backlogWriteCount;

  AdmissionTerm(
      Environment environment,
      long term,
      long minHandoverMillis,
      AdmissionSettings settings,
      Admission.Components components,
      SiteReports reports) {
    this.environment = environment;
    this.term = term;
    this.minHandoverMillis = minHandoverMillis;
    this.log = components.log();
    this.nodeName = components.nodeName();
    this.settings = settings;

    this.reports = reports;
    slowMembers = new SlowMembers(environment.getMetrics());
    storms =
        environment
            .getMetrics()
            .getCounter("commit_storms", "Drains large enough to move the leader's sites");
    followers = new FollowerProgress(environment.getClock());
    proposer =
        new Proposer(
            environment.getClock(),
            environment.getMainLoop(),
            environment.getMetrics(),
            settings,
            components.maxCommandCount(),
            () ->
                components.isStorageLagging().getAsBoolean()
                    || followers.isAnyFlushLagging(slowMembers.getReleasedNames()),
            () -> Command.selectFormatVersion(components.state().getApplied().catalog()),
            commands -> components.log().propose(term, commands));
    siteBalancer = new SiteBalancer(settings.placement(), environment.getMetrics());
    balancer = new UploadBalancer(settings, slowMembers, environment.getMetrics());
    environment.getMainLoop().schedule(TICK_MILLIS, this::runTick);
  }

  SiteReports getReports() {
    return reports;
  }

  /** Records that {@code memberName}, which may be the leader, has executed through {@code csn}. */
  void recordProgress(String memberName, long csn, boolean isFlushLagging) {
    followers.recordReport(memberName, csn, isFlushLagging);
    proposer.releaseThrough(
        followers.findProgress(slowMembers.getNames(), slowMembers.getReleasedNames()));
  }

  boolean isFarBehind(long csn) {
    return followers.isFarBehind(csn);
  }

  Proposer getProposer() {
    return proposer;
  }

  int getBacklogLinkCount() {
    return backlogLinkCount;
  }

  /** Records that a link's unsent writes have changed. A link in the live lane counts none. */
  void updateBacklog(long oldWriteCount, long newWriteCount) {
    backlogLinkCount += Long.signum(newWriteCount) - Long.signum(oldWriteCount);
    backlogWriteCount += newWriteCount - oldWriteCount;
  }

  /** Returns the age of the backlog of {@code nodeName}, which is 0 unless it has moved here. */
  long recordBacklogStart(String nodeName) {
    long nowMillis = environment.getClock().getMonotonicMillis();
    return nowMillis - backlogStartMillisByNode.computeIfAbsent(nodeName, _ -> nowMillis);
  }

  /** Records the age that a member knows from an earlier term. */
  void recordBacklogAge(String nodeName, long ageMillis) {
    backlogStartMillisByNode.merge(
        nodeName, environment.getClock().getMonotonicMillis() - ageMillis, Math::min);
  }

  void recordBacklogEnd(String nodeName) {
    backlogStartMillisByNode.remove(nodeName);
  }

  /** Returns the time until all backlogs have ended, or nothing unless their sum has fallen. */
  OptionalLong estimateDrainMillis() {
    return drainEstimator.estimateMillis(environment.getClock().getMonotonicMillis());
  }

  /**
   * Returns the share of a backlog of {@code writeCount}. One site's blocks execute one after
   * another, so a backlog above the mean that got only an equal share would finish alone, on one
   * core.
   */
  double getBacklogWeight(long writeCount) {
    return Math.clamp(
        (double) writeCount * backlogLinkCount / Math.max(1, backlogWriteCount),
        1,
        MAX_BACKLOG_WEIGHT);
  }

  UploadPacing createPacing() {
    return UploadPacing.newBuilder()
        .setBacklogWindowBytes(getBacklogWindowBytes())
        .setBlockIntervalMillis(getBlockIntervalMillis())
        .setBatchIntervalMillis(
            (int)
                Math.min(
                    proposer.getRoundIntervalMillis(),
                    isStorm ? MAX_STORM_BATCH_INTERVAL_MILLIS : MAX_BATCH_INTERVAL_MILLIS))
        .build();
  }

  private long getBacklogWindowBytes() {
    return Math.clamp(
        settings.backlogTotalBytes() / Math.max(1, backlogLinkCount),
        settings.liveWindowBytes(),
        settings.backlogWindowBytes());
  }

  /** Returns the interval between a site's live blocks that keeps their total rate bounded. */
  private int getBlockIntervalMillis() {
    int blocksPerSecond =
        isStorm
            ? STORM_LIVE_BLOCKS_PER_SECOND
            : backlogLinkCount == 0 ? LIVE_BLOCKS_PER_SECOND : DRAINING_LIVE_BLOCKS_PER_SECOND;
    int liveLinkCount =
        sessions.stream().mapToInt(MemberSession::getUploadCount).sum() - backlogLinkCount;
    return Math.clamp(
        1_000L * liveLinkCount / blocksPerSecond,
        backlogLinkCount == 0 ? 0 : MIN_DRAINING_BLOCK_INTERVAL_MILLIS,
        MAX_BLOCK_INTERVAL_MILLIS);
  }

  MemberSession openSession(String memberName, Consumer<Envelope.Builder> sender) {
    MemberSession session = new MemberSession(environment, memberName, this, sender);
    sessions.add(session);
    return session;
  }

  void removeSession(MemberSession session) {
    sessions.remove(session);
    followers.removeMember(session.getMemberName());
  }

  /** Closes the uploads of {@code nodeName}. One upload for each node bounds a site's share. */
  void closeUploads(String nodeName) {
    sessions.stream()
        .flatMap(session -> session.listUploads().stream())
        .filter(upload -> upload.getNodeName().equals(nodeName))
        .forEach(upload -> upload.closeLink(""));
  }

  /** Queues a section of a commit node, unless too many wait already. A large one is backlog. */
  boolean submitSection(Command.Kind kind, long submitterId, byte[] payload) {
    if (memberQueue.getQueuedBytes() + proposer.getCostlyDirectBytes()
        >= settings.backlogTotalBytes()) {
      return false;
    }
    proposer.submit(memberQueue, createSubmission(kind, submitterId, payload));
    return true;
  }

  void submitExpiry(byte[] payload) {
    hasPendingExpiry = true;
    proposer.submit(expiryQueue, createSubmission(Command.Kind.EXPIRY, 0, payload));
  }

  void submitResubmission(byte[] payload, Runnable onExecuted) {
    resubmissionCallbacks.add(onExecuted);
    Command.Section section =
        new Command.Section(Command.Kind.RESUBMISSION, Catalog.HEADQUARTERS, 0, payload);
    proposer.submit(
        resubmissionQueue, new Submission(section, payload.length, /* live= */ false, 1));
  }

  boolean hasPendingExpiry() {
    return hasPendingExpiry;
  }

  private Submission createSubmission(Command.Kind kind, long submitterId, byte[] payload) {
    Command.Section section = new Command.Section(kind, Catalog.HEADQUARTERS, submitterId, payload);
    return new Submission(section, payload.length, payload.length < settings.commandBytes(), 1);
  }

  void onApplied(CommandResult result, long csn) {
    followers.recordOwnCsn(csn);
    if (result.term() == term) {
      proposer.completeProposal(result.sections(), csn);
    }
  }

  void end() {
    hasEnded = true;
    List.copyOf(sessions).forEach(MemberSession::close);
    proposer.withdraw(memberQueue);
    proposer.withdraw(expiryQueue);
    proposer.withdraw(resubmissionQueue);
    proposer.withdrawCostlyLane();
  }

  private void updateStorm() {
    PlacementSettings placement = settings.placement();
    long minWriteCount = (long) placement.stormWriteFactor() * settings.liveMaxUnsentWrites();
    boolean wasStorm = isStorm;
    isStorm =
        backlogLinkCount >= placement.stormBacklogCount()
            && (wasStorm || backlogWriteCount >= minWriteCount);
    storms.add(isStorm && !wasStorm ? 1 : 0);
  }

  private void resignIfSlow(List<MemberSession> readySessions) {
    LeaderSelector.Candidate leader = null;
    List<LeaderSelector.Candidate> fastFollowers = new ArrayList<>();
    for (MemberSession session : readySessions) {
      if (session.getMemberName().equals(nodeName)) {
        leader = isStorm ? session.describeCandidate() : null;
      } else if (!slowMembers.getNames().contains(session.getMemberName())) {
        fastFollowers.add(session.describeCandidate());
      }
    }
    leaderSelector.handleTick(leader, fastFollowers);
    String successorName = leaderSelector.getSuccessorName();
    if (slowMembers.shouldReplaceLeader(nodeName)) {
      log.resignLeadership(
          term, successorName, "it is far slower than its followers even without sites");
    } else if (leaderSelector.isLeaderStalled()
        && environment.getClock().getMonotonicMillis() >= minHandoverMillis) {
      log.resignLeadership(term, successorName, "it stalls far more than " + successorName);
    }
  }

  private void runTick() {
    if (!hasEnded) {
      proposer.setFleetRoundIntervalMillis(
          getBlockIntervalMillis()
              / (isStorm ? STORM_ROUNDS_PER_BLOCK_INTERVAL : ROUNDS_PER_BLOCK_INTERVAL));
      proposer.releaseThrough(
          followers.findProgress(slowMembers.getNames(), slowMembers.getReleasedNames()));
      List<MemberSession> readySessions =
          sessions.stream().filter(session -> followers.isReady(session.getMemberName())).toList();
      updateStorm();
      drainEstimator.recordCount(environment.getClock().getMonotonicMillis(), backlogWriteCount);
      slowMembers.setBusyLeader(isStorm ? nodeName : null);
      slowMembers.handleTick(readySessions, backlogLinkCount > 0);
      balancer.moveUpload(readySessions);
      siteBalancer.setStorm(isStorm);
      siteBalancer.handleTick(readySessions, slowMembers::isStrained);
      proposer
          .getBudget()
          .setExecutionDelayMicros(slowMembers.findPacingDelayMicros(readySessions));
      proposer
          .getBudget()
          .setFastMemberDelayMicros(slowMembers.findFastMemberDelayMicros(readySessions));
      resignIfSlow(readySessions);
      environment.getMainLoop().schedule(TICK_MILLIS, this::runTick);
    }
  }
}
