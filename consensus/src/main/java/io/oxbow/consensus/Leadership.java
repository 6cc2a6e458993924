package io.oxbow.consensus;

import io.microraft.MembershipChangeMode;
import io.oxbow.consensus.wire.Membership;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * What a member does while it leads one term: append proposals, send the log and replace members.
 * Owned by the Raft loop.
 */
final class Leadership {
  private record Replacement(String oldMember, String newMember, CompletableFuture<Void> result) {}

  private final MemberContext context;
  private final RaftCore core;
  private final EntryLog log;
  private final LogSender sender;
  private final int term;

  /** Raft's own entry that begins the term. */
  private final long firstIndex;

  /** Proposals that wait for room. Refusing one and appending a later one would leave a gap. */
  private final Deque<byte[]> proposals = new ArrayDeque<>();

  private @Nullable Replacement replacement;
  private boolean announced;

  Leadership(MemberContext context, RaftCore core, EntryLog log, Messenger messenger) {
    this.context = context;
    this.core = core;
    this.log = log;
    this.term = core.getTerm();
    this.firstIndex = log.getLastIndex();
    this.sender = new LogSender(context, log, messenger, term);
  }

  LogSender getSender() {
    return sender;
  }

  void propose(long proposalTerm, byte[] command) {
    if (proposalTerm == term) {
      proposals.addLast(command);
    }
  }

  /** Starts a replacement. It supersedes an unfinished one, whose learner is removed again. */
  void replaceMember(String oldMember, String newMember, CompletableFuture<Void> result) {
    List<String> voters = log.getLatestMembership().getVotersList();
    boolean oldVotes = voters.contains(oldMember);
    boolean newVotes = voters.contains(newMember);
    // Both vote only in the middle of a replacement, when the number of voters is even.
    boolean resumable = voters.size() % 2 == 0;
    if (oldMember.equals(newMember) || (oldVotes == newVotes && !(oldVotes && resumable))) {
      result.completeExceptionally(
          new ConsensusException(
              "cannot replace %s by %s: the first must be one of the voters %s, the second not"
                  .formatted(oldMember, newMember, voters)));
      return;
    }
    if (log.getLatestMembership().getRetiredList().contains(newMember)) {
      result.completeExceptionally(
          new ConsensusException(newMember + " was a member before; choose a new name"));
      return;
    }
    failReplacement("another replacement was requested");
    replacement = new Replacement(oldMember, newMember, result);
  }

  /** Makes all progress that the current state allows. */
  void advance() {
    core.advanceCommitIndex(sender.getMajorityIndex());
    advanceReplacement();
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
    if (replacement != null && core.isRemoved()) {
      replacement.result().complete(null);
    }
    failReplacement(context.name() + " is no longer the leader");
  }

  /** Promotes before it removes, so that the group never has fewer copies than before. */
  private void advanceReplacement() {
    Membership membership = log.getLatestMembership();
    if (replacement == null || membership.getIndex() > core.getCommitIndex()) {
      return;
    }
    String newMember = replacement.newMember();
    List<String> learners = membership.getLearnersList();
    if (learners.contains(newMember)) {
      // A busy log never stands still, so the learner only has to be close to its end.
      long minimumIndex = core.getCommitIndex() - context.settings().maxPendingEntries();
      if (sender.getDurableIndex(newMember) >= Math.max(membership.getIndex(), minimumIndex)) {
        core.tryChangeMembership(newMember, MembershipChangeMode.ADD_OR_PROMOTE_TO_FOLLOWER);
      }
    } else if (!learners.isEmpty()) {
      core.tryChangeMembership(learners.getFirst(), MembershipChangeMode.REMOVE_MEMBER);
    } else if (!membership.getVotersList().contains(newMember)) {
      core.tryChangeMembership(newMember, MembershipChangeMode.ADD_LEARNER);
    } else if (membership.getVotersList().contains(replacement.oldMember())) {
      core.tryChangeMembership(replacement.oldMember(), MembershipChangeMode.REMOVE_MEMBER);
    } else {
      replacement.result().complete(null);
      replacement = null;
    }
  }

  private void failReplacement(String reason) {
    if (replacement != null) {
      String message =
          "the replacement of %s by %s is unfinished: %s"
              .formatted(replacement.oldMember(), replacement.newMember(), reason);
      replacement.result().completeExceptionally(new ConsensusException(message));
      replacement = null;
    }
  }
}
