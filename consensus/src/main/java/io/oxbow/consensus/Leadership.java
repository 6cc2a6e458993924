package io.oxbow.consensus;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;

/**
 * What a member does while it leads one term: append proposals, send the log and replace members.
 * Owned by the Raft loop.
 */
final class Leadership {
  private final MemberContext context;
  private final RaftCore core;
  private final LogSender sender;
  private final MemberReplacement replacement;
  private final int term;

  /** Raft's own entry that begins the term. */
  private final long firstIndex;

  /** Proposals that wait for room. Refusing one and appending a later one would leave a gap. */
  private final Deque<byte[]> proposals = new ArrayDeque<>();

  private boolean announced;

  Leadership(
      MemberContext context,
      RaftCore core,
      EntryLog log,
      Messenger messenger,
      PeerReports reports) {
    this.context = context;
    this.core = core;
    this.term = core.getTerm();
    this.firstIndex = log.getLastIndex();
    this.sender = new LogSender(context, log, messenger, term);
    this.replacement = new MemberReplacement(context, core, log, sender, reports);
  }

  LogSender getSender() {
    return sender;
  }

  void propose(long proposalTerm, byte[] command) {
    if (proposalTerm == term) {
      proposals.addLast(command);
    }
  }

  void replaceMember(String oldMember, String newMember, CompletableFuture<Void> result) {
    replacement.startReplacement(oldMember, newMember, result);
  }

  /** Runs once per heartbeat interval. */
  void runTick() {
    sender.scheduleHeartbeats();
    replacement.runTick();
  }

  /** Makes all progress that the current state allows. */
  void advance() {
    core.advanceCommitIndex(sender.getMajorityIndex());
    replacement.advanceMembership();
    while (!proposals.isEmpty() && core.tryAppend(proposals.getFirst())) {
      proposals.removeFirst();
    }
    sender.sendUpdates(core.getCommitIndex(), core.getReadRound());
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
  }
}
