package io.oxbow.consensus;

import io.oxbow.consensus.wire.AppendResponse;
import io.oxbow.consensus.wire.Gate;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a member does while it leads one term: append proposals, send the log and replace members.
 * Owned by the Raft loop.
 */
final class LeaderRole {
  private static final Logger LOG = LoggerFactory.getLogger(LeaderRole.class);

  private final MemberContext context;
  private final RaftCore core;
  private final EntryLog log;
  private final GroupLinks links;
  private final LogSender sender;
  private final MemberReplacement replacement;
  private final WitnessReplication witnesses;
  private final ReplicationLatency latency;
  private final int term;

  /** Raft's own entry that begins the term. */
  private final long firstIndex;

  /** Proposals that wait for room. Refusing one and appending a later one would leave a gap. */
  private final Deque<byte[]> proposals = new ArrayDeque<>();

  private final Map<String, Long> responseTicksByMember = new HashMap<>();
  private long tickCount;
  private boolean announced;

  LeaderRole(
      MemberContext context,
      RaftCore core,
      EntryLog log,
      Messenger messenger,
      PeerReports reports,
      WitnessReplication witnesses) {
    this.witnesses = witnesses;
    this.context = context;
    this.core = core;
    this.log = log;
    this.links = messenger.links();
    this.latency =
        new ReplicationLatency(
            context.environment().getClock(), context.environment().getMetrics());
    this.term = core.getTerm();
    this.firstIndex = log.getLastIndex();
    this.sender = new LogSender(context, log, messenger, term);
    this.replacement = new MemberReplacement(context, core, log, sender, reports);
  }

  LogSender getSender() {
    return sender;
  }

  WitnessReplication getWitnesses() {
    return witnesses;
  }

  void propose(long proposalTerm, byte[] command) {
    if (proposalTerm == term) {
      proposals.addLast(command);
    }
  }

  void replaceMember(String oldMember, String newMember, CompletableFuture<Void> result) {
    replacement.startReplacement(oldMember, newMember, result);
  }

  void handleAppendResponse(String member, AppendResponse response) {
    WireFormat.checkRange(
        "match_index",
        response.getMatchIndex(),
        response.getAccepted() && response.getTerm() == term ? log.getLastIndex() : Long.MAX_VALUE);
    responseTicksByMember.put(member, tickCount);
    sender.handleResponse(member, response);
    core.handleAppendResponse(member, response);
  }

  /** Runs once per heartbeat interval. It steps down if no quorum has responded for a timeout. */
  void runTick() {
    sender.scheduleHeartbeats();
    replacement.runTick();
    witnesses.runTick();
    responseTicksByMember.put(context.name(), ++tickCount);
    // On a slow link, responses wait behind a probe, so its arriving bytes stand in for them.
    for (String voter : log.getLatestMembership().getVotersList()) {
      if (links.isReceiving(voter)) {
        responseTicksByMember.put(voter, tickCount);
        core.recordFollowerActivity(voter);
      }
    }
    if (!Quorums.isQuorum(log.getLatestMembership(), this::hasRespondedRecently)) {
      LOG.warn("{} steps down in term {}: no quorum of voters responds", context.name(), term);
      core.abandonLeader();
    }
  }

  /**
   * Makes all progress that the current state allows.
   *
   * @param hasState whether the applied state belongs to the log
   */
  void advance(boolean hasState) {
    core.advanceCommitIndex(sender.getMajorityIndex());
    replacement.advanceMembership();
    long previousIndex = log.getLastIndex();
    while (!proposals.isEmpty() && core.tryAppend(proposals.getFirst())) {
      proposals.removeFirst();
    }
    if (log.getLastIndex() > previousIndex) {
      latency.recordAppend(log.getLastIndex());
    }
    Gate gate = witnesses.advance(hasState);
    latency.recordProgress(
        core.getCommitIndex(), gate == null ? Long.MAX_VALUE : gate.getReleasedIndex());
    sender.sendUpdates(core.getCommitIndex(), gate, core.getReadRound());
  }

  /** Tells the listener once that it has been given every entry of the earlier terms. */
  void announceIfReady(long deliveredIndex) {
    if (!announced && deliveredIndex >= firstIndex) {
      announced = true;
      context.listenerLoop().execute(() -> context.listener().onLeaderReady(term));
    }
  }

  void end() {
    replacement.handleLeadershipEnd();
    witnesses.close();
  }

  private boolean hasRespondedRecently(String member) {
    return tickCount - responseTicksByMember.getOrDefault(member, 0L)
        <= MemberContext.HEARTBEATS_PER_LEADER_TIMEOUT;
  }
}
