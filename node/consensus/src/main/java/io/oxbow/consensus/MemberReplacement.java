package io.oxbow.consensus;

import io.microraft.MembershipChangeMode;
import io.oxbow.consensus.wire.Membership;
import io.oxbow.consensus.wire.Report;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A leader's replacement of one member at a time. It promotes before it removes, so that the group
 * never has fewer copies than before. Owned by the Raft loop.
 */
final class MemberReplacement {
  /** Long enough for the new member's process to start or restart. */
  private static final int MAX_SILENT_TICKS = 10 * MemberContext.HEARTBEATS_PER_LEADER_TIMEOUT;

  private record Request(String oldMember, String newMember, CompletableFuture<Void> result) {}

  private final MemberContext context;
  private final RaftCore core;
  private final EntryLog log;
  private final LogSender sender;
  private final PeerReports reports;
  private @Nullable Request request;
  private int silentTicks;

  MemberReplacement(
      MemberContext context, RaftCore core, EntryLog log, LogSender sender, PeerReports reports) {
    this.context = context;
    this.core = core;
    this.log = log;
    this.sender = sender;
    this.reports = reports;
  }

  /** Starts a replacement. It supersedes an unfinished one, whose learner is removed again. */
  void startReplacement(String oldMember, String newMember, CompletableFuture<Void> result) {
    Membership membership = log.getLatestMembership();
    String reason = findRefusalReason(membership, oldMember, newMember);
    if (reason != null) {
      result.completeExceptionally(
          new ConsensusException(
              "cannot replace %s by %s: %s. The voters are %s"
                  .formatted(oldMember, newMember, reason, membership.getVotersList())));
      return;
    }
    failRequest("another replacement was requested");
    request = new Request(oldMember, newMember, result);
    silentTicks = 0;
  }

  /** Fails a replacement whose new member has stopped reporting before it became a voter. */
  void runTick() {
    if (request == null
        || reports.findRecentReport(request.newMember()) != null
        || log.getLatestMembership().getVotersList().contains(request.newMember())) {
      silentTicks = 0;
    } else if (++silentTicks >= MAX_SILENT_TICKS) {
      failRequest(
          ("no commit node named %s has contacted the leader for %d ms; check the name, and that"
                  + " the node is in the topology and runs with an empty data directory")
              .formatted(request.newMember(), MAX_SILENT_TICKS * context.getHeartbeatMillis()));
    }
  }

  /** Starts the next membership change, once the previous one is committed. */
  void advanceMembership() {
    Membership membership = log.getLatestMembership();
    if (request == null || membership.getIndex() > core.getCommitIndex()) {
      return;
    }
    if (!membership.getVotersList().contains(request.newMember())) {
      addVoter(membership, request.newMember());
    } else if (membership.getVotersList().contains(request.oldMember())) {
      core.tryChangeMembership(request.oldMember(), MembershipChangeMode.REMOVE_MEMBER);
    } else {
      request.result().complete(null);
      request = null;
    }
  }

  void handleLeadershipEnd() {
    if (request != null && core.isRemoved() && request.oldMember().equals(context.name())) {
      request.result().complete(null);
    }
    failRequest(context.name() + " is no longer the leader");
  }

  /** A name enters the log only once its node has reported, since it can never be used again. */
  private void addVoter(Membership membership, String newMember) {
    Report report = reports.findRecentReport(newMember);
    if (report == null) {
      return;
    }
    List<String> learners = membership.getLearnersList();
    if (learners.contains(newMember)) {
      // A busy log never stands still, so the learner only has to be close to its end.
      long minimumIndex = core.getCommitIndex() - context.settings().maxPendingEntries();
      // Its log may be complete while it still downloads the state.
      if (!report.getLogLost()
          && report.getCanLead()
          && sender.getDurableIndex(newMember) >= Math.max(membership.getIndex(), minimumIndex)) {
        core.tryChangeMembership(newMember, MembershipChangeMode.ADD_OR_PROMOTE_TO_FOLLOWER);
      }
    } else if (learners.isEmpty()) {
      core.tryChangeMembership(newMember, MembershipChangeMode.ADD_LEARNER);
    } else {
      core.tryChangeMembership(learners.getFirst(), MembershipChangeMode.REMOVE_MEMBER);
    }
  }

  /** Accepts a new replacement, one that was interrupted, and a repetition of the latest. */
  private static @Nullable String findRefusalReason(
      Membership membership, String oldMember, String newMember) {
    List<String> voters = membership.getVotersList();
    if (oldMember.equals(newMember)) {
      return "the names are equal; to replace a disk, start the member with an empty directory";
    } else if (membership.getRetiredList().contains(newMember)) {
      return newMember + " was a member before; choose a new name";
    } else if (!voters.contains(oldMember)) {
      // Voters are listed in the order in which they joined.
      boolean repeatsLatest =
          membership.getChangedMember().equals(oldMember)
              && membership.getRetiredList().contains(oldMember)
              && voters.getLast().equals(newMember);
      return repeatsLatest ? null : oldMember + " is not a voter";
    }
    // Both vote only in the middle of a replacement, when the latest change was a promotion.
    boolean isInterrupted = voters.contains(membership.getChangedMember());
    if (voters.contains(newMember)) {
      return isInterrupted ? null : newMember + " is already a voter";
    }
    return isInterrupted
        ? "first repeat the interrupted replacement by " + membership.getChangedMember()
        : null;
  }

  private void failRequest(String reason) {
    if (request != null) {
      String message =
          "the replacement of %s by %s is unfinished: %s"
              .formatted(request.oldMember(), request.newMember(), reason);
      request.result().completeExceptionally(new ConsensusException(message));
      request = null;
    }
  }
}
