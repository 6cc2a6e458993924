package io.oxbow.consensus;

import static java.util.Objects.requireNonNull;

import io.microraft.MembershipChangeMode;
import io.microraft.QueryPolicy;
import io.microraft.RaftConfig;
import io.microraft.RaftEndpoint;
import io.microraft.RaftNode;
import io.microraft.RaftNodeStatus;
import io.microraft.RaftRole;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.state.FollowerState;
import io.microraft.impl.state.LeaderState;
import io.microraft.impl.task.FlushTask;
import io.microraft.impl.task.LeaderBackoffResetTask;
import io.microraft.impl.task.LeaderElectionTimeoutTask;
import io.microraft.model.log.LogEntry;
import io.microraft.model.message.AppendEntriesFailureResponse;
import io.microraft.model.message.AppendEntriesSuccessResponse;
import io.microraft.model.message.PreVoteRequest;
import io.microraft.model.message.PreVoteResponse;
import io.microraft.model.message.RaftMessage;
import io.microraft.transport.Transport;
import io.oxbow.consensus.RaftModels.Endpoint;
import io.oxbow.consensus.wire.AppendRequest;
import io.oxbow.consensus.wire.AppendResponse;
import io.oxbow.consensus.wire.VoteRequest;
import io.oxbow.consensus.wire.VoteResponse;
import io.oxbow.consensus.wire.WitnessPolicy;
import io.oxbow.runtime.Invariants;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * MicroRaft behind a synchronous interface. The library decides elections, log matching,
 * commitment, membership changes and leadership confirmation. It sees entries without their bytes,
 * and neither syncs nor sends them. Owned by the Raft loop.
 *
 * <p>This is the only class that uses {@code io.microraft.impl}, which may change in any release.
 * {@code MicroRaftVersionTest} therefore fails on an upgrade.
 */
final class RaftCore {
  private static final byte[] NO_COMMAND = new byte[0];
  private static final int ELECTION_TIMEOUT_HEARTBEATS = 3;

  /** Room in MicroRaft's log for the entries of new terms, which no limit holds back. */
  private static final int SPARE_ENTRY_COUNT = 1_024;

  /** Called from inside the library, so it must not call back into this class's actions. */
  interface Listener {
    void sendVoteRequest(String peer, VoteRequest request);

    void sendVoteResponse(String peer, VoteResponse response);

    /** The term, the leader, the log or the commit index may have changed. */
    void onRaftStateChanged();
  }

  private final MemberContext context;
  private final EntryLog log;
  private final Listener listener;
  private final RaftScheduler scheduler;
  private final RaftPersistence persistence;
  private final RaftNodeImpl node;

  // The bytes behind the placeholders of the call in progress, and that call's reply.
  private byte[] proposedCommand = NO_COMMAND;
  private @Nullable WitnessPolicy proposedPolicy;
  private List<LogRecord> receivedRecords = List.of();
  private @Nullable RaftMessage appendReply;

  private long commitIndex;

  /** Granting a vote restarts the election timeout in Raft, but not in MicroRaft. */
  private long nextPreVoteMillis = Long.MIN_VALUE;

  /** Of two simultaneous pre-candidates, the later by name ignores its pre-votes until then. */
  private long nextCandidacyMillis = Long.MIN_VALUE;

  RaftCore(MemberContext context, MetadataFile metadata, EntryLog log, Listener listener) {
    LibraryFailures.installHandler();
    this.context = context;
    this.log = log;
    this.listener = listener;
    this.commitIndex = log.getRecoveredCommitIndex();
    this.scheduler = new RaftScheduler(context, this::finishCall);
    this.persistence = new RaftPersistence(metadata, log, this::findRecord);
    this.node =
        (RaftNodeImpl)
            RaftNode.newBuilder()
                .setGroupId(RaftModels.GROUP_ID)
                .setRestoredState(
                    RaftModels.createRestoredState(context.name(), metadata.getContent(), log))
                .setConfig(createConfig(context.settings()))
                .setExecutor(scheduler)
                .setClock(scheduler)
                .setRandom(Random.from(context.environment().getRandom()))
                .setStore(persistence)
                .setStateMachine(persistence)
                .setTransport(new Outbox())
                .build();
  }

  /** Returns whether the library's {@code task} syncs its log. */
  static boolean isFlushTask(Runnable task) {
    return task instanceof FlushTask;
  }

  /** Returns whether the library's {@code task} lets its own sender resume after a backoff. */
  static boolean isBackoffResetTask(Runnable task) {
    return task instanceof LeaderBackoffResetTask;
  }

  /** Returns whether the library's {@code task} ends a candidacy. */
  static boolean isElectionTimeoutTask(Runnable task) {
    return task instanceof LeaderElectionTimeoutTask;
  }

  void start() {
    throwIfFailed(node.start());
    finishCall();
  }

  void close() {
    scheduler.close();
  }

  int getTerm() {
    return node.state().term();
  }

  @Nullable String getLeader() {
    RaftEndpoint leader = node.state().leader();
    return leader == null || isRemoved() ? null : RaftModels.getName(leader);
  }

  boolean isLeader() {
    return node.state().leaderState() != null && !isRemoved();
  }

  /** Returns whether this member has committed its own removal, which ends the library's work. */
  boolean isRemoved() {
    return node.getStatus() == RaftNodeStatus.TERMINATED;
  }

  /** Returns the index through which entries are committed and synced on a majority. */
  long getCommitIndex() {
    return commitIndex;
  }

  /**
   * Advances the commit index to the library's, but not beyond {@code majorityIndex}. With an even
   * number of voters, as during a replacement, the library commits on only half of them.
   */
  void advanceCommitIndex(long majorityIndex) {
    commitIndex = Math.max(commitIndex, Math.min(node.state().commitIndex(), majorityIndex));
  }

  /** Returns the leader's current round of leadership confirmation. */
  long getReadRound() {
    return requireNonNull(node.state().leaderState()).querySequenceNumber(true);
  }

  /** Appends {@code command} on the leader, unless too many entries are uncommitted. */
  boolean tryAppend(byte[] command) {
    if (log.getLastIndex() - commitIndex >= context.settings().maxPendingEntries()
        || !node.canReplicateNewOperation(RaftModels.COMMAND_PLACEHOLDER)) {
      return false;
    }
    proposedCommand = command;
    CompletableFuture<?> result = node.replicate(RaftModels.COMMAND_PLACEHOLDER);
    proposedCommand = NO_COMMAND;
    finishCall();
    throwIfFailed(result);
    return true;
  }

  /** Like {@link #tryAppend}. To the library, a policy is a command. */
  boolean tryAppendPolicy(WitnessPolicy policy) {
    proposedPolicy = policy;
    boolean isAppended = tryAppend(NO_COMMAND);
    proposedPolicy = null;
    return isAppended;
  }

  /** Starts a membership change on the leader, if the previous one has been committed. */
  void tryChangeMembership(String member, MembershipChangeMode mode) {
    long membershipIndex = log.getLatestMembership().getIndex();
    if (commitIndex >= membershipIndex && log.getTerm(commitIndex) == getTerm()) {
      // The caller watches the log for the outcome, and retries a refusal.
      var _ = node.changeMembership(new Endpoint(member), mode, membershipIndex);
      finishCall();
    }
  }

  /** Calls {@code onConfirmed} with a read index, unless this member fails to prove it leads. */
  void confirmLeadership(LongConsumer onConfirmed) {
    var _ =
        node.query(
                RaftModels.COMMAND_PLACEHOLDER,
                QueryPolicy.LINEARIZABLE,
                Optional.empty(),
                Optional.empty())
            .thenAccept(result -> onConfirmed.accept(result.getCommitIndex()));
    finishCall();
  }

  /** Lets a leader count its own newly synced entries. */
  void reportSynced() {
    LeaderState leaderState = node.state().leaderState();
    if (leaderState != null
        && !isRemoved()
        && log.getDurableIndex() > leaderState.flushedLogIndex()) {
      leaderState.flushedLogIndex(log.getDurableIndex());
      node.tryAdvanceCommitIndex();
    }
    finishCall();
  }

  /** Returns the verdict on {@code request}, without the fields that depend on syncs. */
  AppendResponse.Builder handleAppendRequest(
      String sender, AppendRequest request, List<LogRecord> records) {
    receivedRecords = records;
    appendReply = null;
    node.handle(RaftModels.convertAppendRequest(sender, request, records));
    receivedRecords = List.of();
    finishCall();
    Invariants.check(appendReply != null, "MicroRaft failed on a request from %s", sender);
    AppendResponse.Builder response = AppendResponse.newBuilder().setTerm(getTerm());
    if (appendReply instanceof AppendEntriesSuccessResponse success) {
      advanceCommitIndex(request.getCommitIndex());
      return response.setAccepted(true).setMatchIndex(success.getLastLogIndex());
    }
    // Behind a conflict, only the committed prefix is certain to match.
    boolean conflicts = request.getPreviousIndex() <= log.getLastIndex();
    return response.setMatchIndex(conflicts ? node.state().commitIndex() : log.getLastIndex());
  }

  void handleAppendResponse(String sender, AppendResponse response) {
    node.handle(RaftModels.convertAppendResponse(sender, response));
    if (isLeader()) {
      node.tryRunQueries();
    }
    finishCall();
  }

  void handleVoteRequest(String sender, VoteRequest request) {
    node.handle(RaftModels.convertVoteRequest(sender, request));
    finishCall();
  }

  void handleVoteResponse(String sender, VoteResponse response) {
    if (response.getIsPreVote() && context.getMonotonicMillis() < nextCandidacyMillis) {
      return;
    }
    node.handle(RaftModels.convertVoteResponse(sender, response));
    finishCall();
  }

  /** Postpones this follower's election. No read relies on it, since there are no leases. */
  void recordLeaderHeartbeat() {
    node.leaderHeartbeatReceived();
  }

  /** Postpones the library's own check that a quorum responds to this leader. */
  void recordFollowerActivity(String member) {
    LeaderState leaderState = node.state().leaderState();
    FollowerState follower =
        leaderState == null ? null : leaderState.getFollowerStateOrNull(new Endpoint(member));
    if (follower != null) {
      follower.responseReceived(/* flowControlSequenceNumber= */ -1, scheduler.millis());
    }
  }

  /** Steps down as the leader, or stops waiting for its heartbeats, so that an election starts. */
  void abandonLeader() {
    if (getLeader() != null) {
      node.toFollower(getTerm());
      scheduler.expireLeaderTimeout();
      finishCall();
    }
  }

  /** Asks for pre-votes now if there is no leader. The library's timers take up to 450 ms. */
  void startPreVote() {
    if (!isRemoved() && node.state().role() == RaftRole.FOLLOWER) {
      node.runPreVote();
      finishCall();
    }
  }

  void raiseTerm(int term) {
    if (term > getTerm() && !isRemoved()) {
      node.toFollower(term);
      finishCall();
    }
  }

  /** Discards the votes and acknowledgements of {@code member}, which has restarted. */
  void forgetMember(String member) {
    if (isRemoved()) {
      return;
    }
    LeaderState leaderState = node.state().leaderState();
    if (node.state().role() == RaftRole.CANDIDATE || member.equals(context.name())) {
      node.toFollower(getTerm());
    } else if (leaderState != null) {
      Endpoint endpoint = new Endpoint(member);
      leaderState.queryState().removeAck(endpoint);
      FollowerState follower = leaderState.getFollowerStateOrNull(endpoint);
      if (follower != null) {
        follower.matchIndex(0);
      }
    }
    finishCall();
  }

  private static RaftConfig createConfig(ConsensusSettings settings) {
    return RaftConfig.newBuilder()
        .setLeaderHeartbeatPeriodSecs(1)
        .setLeaderHeartbeatTimeoutSecs(MemberContext.HEARTBEATS_PER_LEADER_TIMEOUT)
        .setLeaderElectionTimeoutMillis(ELECTION_TIMEOUT_HEARTBEATS * 1_000L)
        .setCommitCountToTakeSnapshot(settings.markerIntervalEntries())
        .setMaxPendingLogEntryCount(2 * settings.maxPendingEntries() + SPARE_ENTRY_COUNT)
        .setRaftNodeReportPublishPeriodSecs(Integer.MAX_VALUE)
        .build();
  }

  private LogRecord findRecord(LogEntry entry) {
    if (!receivedRecords.isEmpty()) {
      return receivedRecords.get((int) (entry.getIndex() - receivedRecords.getFirst().index()));
    }
    LogPosition position = new LogPosition(entry.getTerm(), entry.getIndex());
    long wallClockMillis = context.environment().getClock().getWallClockMillis();
    if (proposedPolicy != null) {
      return LogRecord.encodePolicy(position, commitIndex, wallClockMillis, proposedPolicy);
    }
    return LogRecord.encode(
        position,
        commitIndex,
        wallClockMillis,
        RaftModels.extractMembership(entry, log.getLatestMembership()),
        proposedCommand);
  }

  private void finishCall() {
    throwCaughtFailure();
    if (node.state().leader() != null) {
      scheduler.resetElectionTimeout();
    }
    listener.onRaftStateChanged();
  }

  /** Stops the node for an exception that the library caught. A disk failure is thrown as it is. */
  private void throwCaughtFailure() {
    RuntimeException failure = LibraryFailures.takeFailure();
    persistence.throwIfFailed();
    if (failure != null) {
      throw failure;
    }
  }

  private void throwIfFailed(CompletableFuture<?> result) {
    throwCaughtFailure();
    if (result.isCompletedExceptionally()) {
      throw new IllegalStateException("MicroRaft refused a valid call", result.exceptionNow());
    }
  }

  /** Takes the library's messages. Its own append and snapshot requests are dropped. */
  private final class Outbox implements Transport {
    @Override
    public void send(RaftEndpoint target, RaftMessage message) {
      String peer = RaftModels.getName(target);
      switch (message) {
        case PreVoteRequest request -> sendVoteRequest(peer, request.getTerm(), true);
        case io.microraft.model.message.VoteRequest request ->
            sendVoteRequest(peer, request.getTerm(), false);
        case PreVoteResponse response ->
            sendVoteResponse(peer, response.getTerm(), response.isGranted(), true);
        case io.microraft.model.message.VoteResponse response ->
            sendVoteResponse(peer, response.getTerm(), response.isGranted(), false);
        case AppendEntriesSuccessResponse response -> appendReply = response;
        case AppendEntriesFailureResponse response -> appendReply = response;
        default -> {}
      }
    }

    @Override
    public boolean isReachable(RaftEndpoint endpoint) {
      return true;
    }

    private void sendVoteRequest(String peer, int term, boolean isPreVote) {
      if (isPreVote && context.getMonotonicMillis() < nextPreVoteMillis) {
        return;
      }
      // The library counts a candidate's own vote even if its log has removed it from the voters.
      if (log.getLatestMembership().getVotersList().contains(context.name())) {
        LogPosition last = log.getLastPosition();
        listener.sendVoteRequest(
            peer,
            VoteRequest.newBuilder()
                .setTerm(term)
                .setLastTerm(last.term())
                .setLastIndex(last.index())
                .setIsPreVote(isPreVote)
                .build());
      }
    }

    /**
     * A candidate syncs its term first, and a rival that started meanwhile would split the vote.
     */
    private void postponeCandidacy(String candidate, boolean isPreVote) {
      long endMillis =
          context.getMonotonicMillis()
              + (isPreVote
                  ? context.getHeartbeatMillis()
                  : context.settings().leaderTimeoutMillis());
      nextPreVoteMillis = Math.max(nextPreVoteMillis, endMillis);
      if (isPreVote && candidate.compareTo(context.name()) < 0) {
        nextCandidacyMillis = endMillis;
      }
    }

    private void sendVoteResponse(String peer, int term, boolean granted, boolean isPreVote) {
      if (granted) {
        postponeCandidacy(peer, isPreVote);
      }
      listener.sendVoteResponse(
          peer,
          VoteResponse.newBuilder()
              .setTerm(term)
              .setGranted(granted)
              .setIsPreVote(isPreVote)
              .build());
    }
  }
}
