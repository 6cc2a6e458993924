package io.oxbow.consensus;

import io.oxbow.consensus.LogStatus.Phase;
import io.oxbow.consensus.wire.AppendRequest;
import io.oxbow.consensus.wire.AppendResponse;
import io.oxbow.consensus.wire.Envelope;
import io.oxbow.consensus.wire.Group;
import io.oxbow.consensus.wire.LogBase;
import io.oxbow.consensus.wire.Membership;
import io.oxbow.consensus.wire.ReadIndexResponse;
import io.oxbow.consensus.wire.Report;
import io.oxbow.consensus.wire.VoteRequest;
import io.oxbow.consensus.wire.VoteResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A member of a known group. Events change its state and schedule one {@link #advance}, which
 * appends, sends and delivers for all of them, so batches grow with the load. Owned by the Raft
 * loop.
 */
final class Member implements RaftCore.Listener, CheckpointTransfers.Host {
  private static final Logger LOG = LoggerFactory.getLogger(Member.class);

  private final MemberContext context;
  private final MetadataFile metadata;
  private final Group group;
  private final Consumer<LogStatus> statusSink;
  private final EntryLog log;
  private final RestartRule restartRule;
  private final Messenger messenger;
  private final LogReceiver receiver;
  private final Delivery delivery;
  private final WitnessGate gate;
  private final WitnessHandover handover;
  private final ReadIndexRequests readIndexRequests;
  private final CheckpointTransfers checkpoints;
  private final CheckpointCatchUp catchUp;
  private final ProgressSupervisor supervisor;
  private final RetentionHolds holds = new RetentionHolds();
  private final PeerReports peerReports = new PeerReports();
  private final ReplacementConfirmations confirmations = new ReplacementConfirmations();

  private RaftCore core;
  private @Nullable LeaderRole leadership;
  private int announcedTerm;
  private @Nullable String announcedLeader;
  private long stateDurableIndex;
  private WitnessReplication.Backups backups = WitnessReplication.Backups.NONE;

  /** A read index from after this start. The member has caught up once it is delivered. */
  private @Nullable CompletableFuture<Long> catchUpIndex;

  private boolean replaced;
  private boolean advanceScheduled;
  private boolean closed;

  Member(
      MemberContext context,
      MetadataFile metadata,
      GroupLinks links,
      long appliedIndex,
      Consumer<LogStatus> statusSink) {
    this.context = context;
    this.metadata = metadata;
    this.group = metadata.getContent().getGroup();
    this.statusSink = statusSink;
    this.stateDurableIndex = appliedIndex;
    this.log = EntryLog.open(context, metadata, this::handleSync);
    this.restartRule =
        new RestartRule(
            context.name(),
            metadata,
            context.environment().getRandom(),
            Math.max(appliedIndex, group.getBaseIndex()));
    this.messenger = new Messenger(links, restartRule, group.getHistoryId());
    this.receiver = new LogReceiver(log, messenger);
    this.gate = new WitnessGate(context, metadata, PolicyMaintainer.hasLoggedWitnesses(log));
    this.handover = new WitnessHandover(context, log, gate, peerReports);
    this.delivery = new Delivery(context, log, gate, appliedIndex);
    this.readIndexRequests =
        new ReadIndexRequests(context, messenger, () -> core, this::confirmLeadership);
    this.checkpoints = new CheckpointTransfers(context, group.getHistoryId(), peerReports, this);
    this.catchUp =
        new CheckpointCatchUp(context, metadata, log, delivery, checkpoints, this::scheduleAdvance);
    this.supervisor = new ProgressSupervisor(context, log, messenger, peerReports);
    this.core = new RaftCore(context, metadata, log, this);
  }

  void start() {
    checkpoints.start(delivery.getDeliveredIndex());
    catchUp.start();
    restartRule.admitIfSoleVoter(log.getLatestMembership());
    core.start();
  }

  void close(Runnable onClosed) {
    closed = true;
    catchUp.close();
    core.close();
    endLeadership();
    handover.close();
    readIndexRequests.close();
    log.close();
    checkpoints.close(onClosed);
  }

  void propose(long term, byte[] command) {
    if (leadership != null) {
      leadership.propose(term, command);
    }
  }

  void acknowledgeDelivery(long index) {
    delivery.acknowledge(index);
  }

  void markStateDurable(long index) {
    stateDurableIndex = Math.max(stateDurableIndex, index);
  }

  void resignLeadership(long term, String successor, String reason) {
    if (term == core.getTerm()) {
      supervisor.resignLeadership(core, successor, reason);
      sendReports();
    }
  }

  void setForwardingDelayed(boolean isDelayed) {
    supervisor.setForwardingDelayed(isDelayed);
  }

  void reportBackups(WitnessReplication.Backups latest) {
    backups = latest;
    if (leadership != null) {
      leadership.getWitnesses().recordListing(latest);
    }
  }

  void foundWitnesses(CompletableFuture<Void> result) {
    if (leadership == null) {
      result.completeExceptionally(createNotLeaderError("founds witnesses"));
    } else {
      LOG.warn("the operator lets witnesses with new disks count without their peers");
      gate.setFounded(false);
      result.complete(null);
    }
  }

  void suspendProtection(CompletableFuture<Boolean> result) {
    if (leadership == null) {
      result.completeExceptionally(createNotLeaderError("suspends protection"));
    } else {
      leadership.getWitnesses().suspendProtection(result);
    }
  }

  void requestReadIndex(CompletableFuture<Long> result) {
    readIndexRequests.add(result);
  }

  void replaceMember(String oldMember, String newMember, CompletableFuture<Void> result) {
    if (leadership == null) {
      result.completeExceptionally(createNotLeaderError("replaces members"));
    } else {
      leadership.replaceMember(
          oldMember, newMember, confirmations.awaitConfirmation(oldMember, result));
    }
  }

  void overrideRestartRule(CompletableFuture<Void> result) {
    String reason = restartRule.findOverrideRefusal();
    if (reason != null) {
      result.completeExceptionally(new ConsensusException(reason));
      return;
    }
    LOG.warn("the operator overrides the restart rule of {}", context.name());
    restartRule.override(core.getTerm());
    core.raiseTerm(
        Math.max(restartRule.getLastForbiddenTerm(), restartRule.getOverride().getTerm()));
    result.complete(null);
  }

  /** Runs once per heartbeat interval. */
  void runTick(long missedTicks) {
    List<String> targets = new ArrayList<>(context.peerNames());
    targets.addAll(RaftModels.listMembers(log.getLatestMembership()));
    messenger.links().setTargets(targets);
    peerReports.runTick();
    confirmations.completeConfirmed(context.name(), getCommittedMembership(), peerReports);
    supervisor.runTick(core, getPhase() == Phase.ACTIVE, missedTicks);
    if (handover.runTick(leadership != null, core.getLeader() != null)) {
      supervisor.deposeLeader(core, core.getTerm(), "only other members reach the witnesses");
    }
    String successor = handover.findFasterLeader();
    if (successor != null) {
      supervisor.resignLeadership(core, successor, "the witnesses answer " + successor + " faster");
    }
    sendReports();
    if (leadership != null) {
      leadership.runTick();
    }
    // On a slow link, heartbeats wait behind a batch, so its arriving bytes stand in for them.
    String leader = core.getLeader();
    if (leader != null && messenger.links().isReceiving(leader)) {
      core.recordLeaderHeartbeat();
      receiver.repeatAcknowledgement(core.getTerm());
    }
    readIndexRequests.runTick();
    if (catchUpIndex == null || catchUpIndex.isCompletedExceptionally()) {
      catchUpIndex = new CompletableFuture<>();
      readIndexRequests.add(catchUpIndex);
    }
    checkpoints.setIsolated(messenger.links().getConnectedPeers().isEmpty());
    checkpoints.setNeededForQuorum(checkpoints.isFetching() && isNeededForQuorum());
    catchUp.runTick(leader);
    holds.runTick();
    applyRetention();
  }

  void handleMessage(String sender, Envelope message) {
    if (message.hasRuleOverride()) {
      // This ends the term of a leader that began without knowing of the override.
      restartRule.recordOverride(message.getRuleOverride());
      core.raiseTerm(restartRule.getOverride().getTerm());
    }
    // What a restarted member said before is discarded before anything else is handled.
    List<String> restartedMembers = restartRule.recordIncarnations(message.getIncarnationsList());
    restartedMembers.forEach(this::discardReplies);
    if (!restartedMembers.isEmpty()) {
      sendReports();
    }
    if (!restartRule.isCurrent(sender, message.getIncarnationsList())) {
      return;
    }
    if (core.isRemoved()) {
      if (message.hasReport()) {
        peerReports.recordReport(sender, message.getReport());
      }
    } else if (message.hasReport()) {
      handleReport(sender, message.getReport());
    } else if (restartRule.isAdmitted() && !gate.isFenced()) {
      handleRaftMessage(sender, message);
    }
  }

  /** A node that asks to join holds none of the entries that it has acknowledged. */
  void handleJoinRequest(String sender) {
    if (peerReports.hasReport(sender)) {
      discardReplies(sender);
    }
  }

  void scheduleAdvance() {
    if (!advanceScheduled) {
      advanceScheduled = true;
      context.raftLoop().execute(this::advance);
    }
  }

  @Override
  public void sendVoteRequest(String peer, VoteRequest request) {
    // A leader without state could execute nothing, and would keep the others from leading.
    if (permitsVote(request)
        && catchUp.hasState()
        && !gate.isFenced()
        && (!request.getIsPreVote()
            || (supervisor.permitsCandidacy() && handover.permitsCandidacy()))) {
      messenger.send(peer, Envelope.newBuilder().setVoteRequest(request));
    }
  }

  @Override
  public void sendVoteResponse(String peer, VoteResponse response) {
    messenger.send(peer, Envelope.newBuilder().setVoteResponse(response));
  }

  @Override
  public void onRaftStateChanged() {
    int term = core.getTerm();
    String leader = core.getLeader();
    if (term != announcedTerm || !Objects.equals(leader, announcedLeader)) {
      announcedTerm = term;
      announcedLeader = leader;
      endLeadership();
      if (core.isLeader()) {
        WitnessReplication witnesses =
            new WitnessReplication(context, group, core, log, gate, this::scheduleAdvance);
        witnesses.setBackups(backups);
        leadership = new LeaderRole(context, core, log, messenger, peerReports, witnesses);
        catchUp.handleElection();
        context.incrementCounter("consensus_elections_won", "Terms that this member has led");
      }
      LOG.info("{} is in term {} with leader {}", context.name(), term, leader);
      context.listenerLoop().execute(() -> context.listener().onLeaderChanged(term, leader));
    }
    scheduleAdvance();
  }

  @Override
  public @Nullable LogBase describeAppliedPrefix(long index) {
    // After a restart the state may be ahead of the commit index, which cannot advance while a
    // majority waits for this checkpoint. A leader's log holds every applied entry regardless.
    long maxIndex = core.isLeader() ? log.getLastIndex() : core.getCommitIndex();
    boolean known = index >= log.getBaseIndex() && index <= maxIndex;
    return known && !closed ? log.describePrefix(index) : null;
  }

  @Override
  public void onCheckpointFetched(LogBase base) {
    long index = base.getIndex();
    delivery.checkCommittedTerm(index, base.getTerm());
    // A log that reaches the checkpoint must stay: its later entries may have been acknowledged.
    boolean resetsLog =
        index > log.getBaseIndex()
            && (index > log.getLastIndex() || log.getTerm(index) != base.getTerm());
    context.incrementCounter("consensus_checkpoints_fetched", "Checkpoints fetched from peers");
    if (resetsLog) {
      LOG.info("{} replaces its log by a checkpoint at index {}", context.name(), index);
      core.raiseTerm(base.getTerm());
      core.close();
      log.resetToCheckpoint(base, delivery.getDeliveredIndex() < index);
      checkpoints.discardOutgoingCheckpoint();
      core = new RaftCore(context, metadata, log, this);
      core.start();
    }
    catchUp.handleCheckpoint(index, resetsLog);
  }

  @Override
  public void onSpaceShortage(long index, long missingBytes) {
    boolean isStateSuperseded =
        Quorums.isQuorum(
            peerReports.findLatestMembership(log.getLatestMembership()),
            voter ->
                peerReports.hasRecentReport(voter, report -> report.getAppliedIndex() >= index));
    catchUp.handleSpaceShortage(
        core.getLeader(), index, missingBytes, isStateSuperseded, () -> stateDurableIndex = 0);
  }

  /** Returns whether this member reaches a quorum, but none of other voters that have caught up. */
  private boolean isNeededForQuorum() {
    Membership membership = peerReports.findLatestMembership(log.getLatestMembership());
    return Quorums.isQuorum(
            membership, voter -> voter.equals(context.name()) || peerReports.isReachable(voter))
        && !Quorums.isQuorum(
            membership,
            voter ->
                peerReports.isReachable(voter)
                    && peerReports.hasRecentReport(voter, Report::getCanLead));
  }

  private void confirmLeadership(LongConsumer onConfirmed) {
    if (leadership != null) {
      leadership.getWitnesses().confirmLeadership(onConfirmed);
    }
  }

  private ConsensusException createNotLeaderError(String action) {
    String leader = Objects.requireNonNullElse(core.getLeader(), "unknown");
    return new ConsensusException("only the leader " + action + "; the leader is " + leader);
  }

  private void discardReplies(String member) {
    peerReports.removeReport(member);
    core.forgetMember(member);
    if (leadership != null) {
      leadership.getSender().forgetMember(member);
    }
  }

  private void handleReport(String sender, Report report) {
    if (isNewlyCommitted(report.getCommittedMembership())) {
      saveCommittedMembership(report.getCommittedMembership());
    }
    if (!report.getFenceReason().isEmpty()) {
      gate.fence(report.getFenceReason());
    }
    peerReports.recordReport(sender, report);
    restartRule.recordReport(sender, report);
    holds.recordReport(sender, report);
    checkpoints.handleReport(sender, report);
    if (supervisor.handleReport(core, sender, report)) {
      // A member grants no pre-vote before it has deposed the leader too.
      sendReports();
      if (supervisor.isSuccessor()) {
        core.startPreVote();
      }
    }
    core.raiseTerm(restartRule.getLastForbiddenTerm());

    // MicroRaft learns no term from a refused pre-vote, so the best log could stay unelectable.
    if (core.getLeader() == null && log.getLatestMembership().getVotersList().contains(sender)) {
      core.raiseTerm(report.getTerm());
    }
    replaced |= report.getCommittedMembership().getRetiredList().contains(context.name());
  }

  private void handleRaftMessage(String sender, Envelope message) {
    switch (message.getBodyCase()) {
      case APPEND_REQUEST -> handleAppendRequest(sender, message.getAppendRequest());
      case APPEND_RESPONSE -> {
        if (leadership != null) {
          leadership.handleAppendResponse(sender, message.getAppendResponse());
        }
      }
      case VOTE_REQUEST -> {
        if (permitsVote(message.getVoteRequest())) {
          core.handleVoteRequest(sender, message.getVoteRequest());
        }
      }
      case VOTE_RESPONSE -> core.handleVoteResponse(sender, message.getVoteResponse());
      case READ_INDEX_REQUEST ->
          readIndexRequests.answerQuery(sender, message.getReadIndexRequest());
      case READ_INDEX_RESPONSE -> {
        ReadIndexResponse response = message.getReadIndexResponse();
        readIndexRequests.handleAnswer(response.getRequestId(), response.getIndex());
      }
      case PROBE ->
          messenger.send(sender, Envelope.newBuilder().setProbeReply(message.getProbe().getId()));
      case PROBE_REPLY -> supervisor.handleProbeReply(core, sender, message.getProbeReply());
      case REPORT, JOIN_REQUEST, BODY_NOT_SET -> {}
    }
  }

  private void handleAppendRequest(String sender, AppendRequest request) {
    if (request.getTerm() == core.getTerm() && supervisor.isDeposed(request.getTerm())) {
      return;
    }
    List<LogRecord> records = WireFormat.decodeRecords(request);
    if (request.getTerm() >= core.getTerm() && restartRule.getOverride().getId() != 0) {
      delivery.checkCommittedTerm(request.getPreviousIndex(), request.getPreviousTerm());
      records.forEach(record -> delivery.checkCommittedTerm(record.index(), record.term()));
    }
    AppendResponse.Builder response = core.handleAppendRequest(sender, request, records);
    receiver.respond(sender, request, response);
    if (request.getTerm() == core.getTerm()) {
      gate.recordDecision(request.hasGate() ? request.getGate() : null);
      catchUp.handleAppendRequest(sender, request, response);
    }
  }

  private void handleSync() {
    if (!closed) {
      core.reportSynced();
    }
  }

  private void advance() {
    advanceScheduled = false;
    if (closed) {
      return;
    }
    if (gate.isFenced() && core.getLeader() != null) {
      sendReports();
      core.abandonLeader();
    }
    readIndexRequests.sendNextQuery();
    if (leadership != null) {
      leadership.advance(!delivery.lacksState() && !delivery.isInstalling());
    }
    receiver.acknowledgeSyncedEntries(core.getTerm());
    long releasedIndex = gate.releaseEntries(core.getCommitIndex(), delivery.getDeliveredIndex());
    if (!catchUp.isReplacingState()) {
      delivery.deliverThrough(releasedIndex);
    }
    if (leadership != null) {
      leadership.announceIfReady(delivery.getDeliveredIndex());
    }
    restartRule.recordSyncedPosition(log.getDurablePosition());
    Membership committed = getCommittedMembership();
    if (isNewlyCommitted(committed)) {
      saveCommittedMembership(committed);
      // A leader that has removed itself sends no commit index any more.
      sendReports();
    }
    statusSink.accept(createStatus());
  }

  /**
   * A restart forgets the commit index. A finished replacement would then look unfinished, and
   * admission would wait for reports from the six voters before it.
   */
  private void saveCommittedMembership(Membership committed) {
    metadata.update(content -> content.setCommittedMembership(committed));
  }

  private boolean isNewlyCommitted(Membership committed) {
    return committed.getRetiredCount()
        > metadata.getContent().getCommittedMembership().getRetiredCount();
  }

  private Membership getCommittedMembership() {
    Membership latest = log.getLatestMembership();
    boolean isOwnRemoval = core.isRemoved() && latest.getChangedMember().equals(context.name());
    return isOwnRemoval || latest.equals(metadata.getContent().getCommittedMembership())
        ? latest
        : log.getMembership(core.getCommitIndex());
  }

  private void sendReports() {
    LogPosition last = log.getLastPosition();
    Report.Builder report =
        Report.newBuilder()
            .setGroup(group)
            .setTerm(core.getTerm())
            .setLeader(Objects.requireNonNullElse(core.getLeader(), ""))
            .setLastTerm(last.term())
            .setLastIndex(last.index())
            .setLatestMembership(log.getLatestMembership())
            .setCommittedMembership(getCommittedMembership())
            .setCommitIndex(core.getCommitIndex())
            .setTick(peerReports.getTickCount())
            .setIsDownloading(checkpoints.isFetching())
            .setHasReachedFloor(restartRule.hasReachedFloor())
            .setFenceReason(metadata.getContent().getFenceReason())
            .setReachesWitnesses(handover.reachesWitnesses())
            .setWitnessRoundTripMillis(handover.getRoundTripMillis())
            .setLogLost(metadata.getContent().getLogLost());
    Long neededAfterIndex = catchUp.getNeededAfterIndex(core.getCommitIndex());
    if (neededAfterIndex != null) {
      report.setNeededAfterIndex(neededAfterIndex);
    }
    supervisor.addToReport(report);
    for (String peer : messenger.links().getConnectedPeers()) {
      report.setEchoedTick(peerReports.getReportedTick(peer));
      messenger.send(peer, Envelope.newBuilder().setReport(report));
    }
  }

  private void applyRetention() {
    long limit = Math.min(stateDurableIndex, core.getCommitIndex());
    limit = Math.min(limit, gate.getTruncationLimit(log.getSizeBytes()));
    if (leadership != null) {
      limit = Math.min(limit, leadership.getSender().getTruncationLimit());
    }
    long heldIndex = Math.min(checkpoints.getTruncationLimit(), holds.getTruncationLimit());
    // One member's rebuild must not fill the disks of the others.
    if (heldIndex < limit
        && log.getSizeBytes() > context.settings().retentionBytes()
        && log.getSizeBytes() > context.disk().getFreeBytes()) {
      checkpoints.discardOutgoingCheckpoint();
      heldIndex = limit;
    }
    log.applyRetention(Math.min(limit, heldIndex));
  }

  private boolean permitsVote(VoteRequest request) {
    LogPosition position = new LogPosition(request.getLastTerm(), request.getLastIndex());
    return restartRule.permitsVote(request.getTerm(), position);
  }

  private void endLeadership() {
    if (leadership != null) {
      leadership.end();
      leadership = null;
    }
  }

  long getOwnStalledTicks() {
    return supervisor.getOwnStalledTicks();
  }

  MemberHealth getHealth() {
    return supervisor.getHealth();
  }

  long computeQuorumWallClockMillis() {
    return supervisor.computeQuorumWallClockMillis();
  }

  Protection describeProtection() {
    return leadership == null
        ? gate.describeProtection()
        : leadership.getWitnesses().describeProtection();
  }

  LogStatus createStatus() {
    Membership membership = log.getLatestMembership();
    return new LogStatus(
        getPhase(),
        group.getHistoryId(),
        core.getTerm(),
        core.getLeader(),
        membership.getVotersList(),
        membership.getLearnersList(),
        supervisor.getSilentMembers(),
        supervisor.getLaggingPeers(),
        log.getBaseIndex() + 1,
        log.getLastIndex(),
        core.getCommitIndex(),
        delivery.getDeliveredIndex(),
        log.getSizeBytes());
  }

  private Phase getPhase() {
    if (replaced || core.isRemoved()) {
      return Phase.REMOVED;
    } else if (gate.isFenced()) {
      return Phase.FENCED;
    } else if (!restartRule.isAdmitted()) {
      return Phase.AWAITING_REPORTS;
    } else if (catchUp.isReplacingState()) {
      return Phase.FETCHING_CHECKPOINT;
    }
    // An old disk counts as repaired only once the entries that it lacked are synced again.
    long syncedIndex = Math.min(core.getCommitIndex(), log.getDurableIndex());
    boolean caughtUp =
        catchUpIndex != null
            && catchUpIndex.state() == CompletableFuture.State.SUCCESS
            && Math.min(delivery.getDeliveredIndex(), syncedIndex) >= catchUpIndex.resultNow();
    return caughtUp ? Phase.ACTIVE : Phase.CATCHING_UP;
  }
}
