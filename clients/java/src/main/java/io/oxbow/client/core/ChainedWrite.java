package io.oxbow.client.core;

import io.oxbow.api.ErrorCode;
import io.oxbow.api.Problem;
import io.oxbow.api.Protocol;
import io.oxbow.api.WriteReply;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The volatile state of a write in a {@link WriteChain}. */
final class ChainedWrite {
  private record Attempt(Destination destination, boolean submitsOnRefusal) {}

  final long sequence;
  final @Nullable String conflictPolicy;
  final boolean rejectsOnConflict;
  StoredWrite stored;

  /** Whether a node has confirmed, during this opening, that it holds the write. */
  boolean isAcknowledged;

  /**
   * Whether a node has answered that a {@code noop} has the id; see {@link StoredWrite#noopCause}.
   */
  boolean isContested;

  /** Whether a node has answered that the id has a verdict, which that node cannot fetch. */
  boolean isDecided;

  /** The refusal that cannot be reported as final, because another node may hold the write. */
  @Nullable Problem blockingProblem;

  /** The refusal because of which the write is sent with {@code "on_refusal": "submit"}. */
  @Nullable Problem submittedRefusal;

  /** Whether this opening has sent it with another token than the one that submitted it. */
  boolean wasSentWithAnotherToken;

  /** Whether the outbox has failed to store a binding conflict of it. */
  boolean hasConflictStorageFailed;

  int refusalCount;
  @Nullable WriteReply prediction;
  @Nullable WriteReply verdict;
  @Nullable Problem expiry;

  /** Whether {@link #verdict} or {@link #expiry} is the write's final outcome. */
  boolean isResolved;

  /** Whether the write may be at a node that this client cannot ask. */
  private boolean mayBeAnywhere;

  /** Whether the write was read from the outbox, so that a copy of that may have sent it. */
  final boolean isResumed;

  /** The monotonic time of its submission, unless it {@link #isResumed}. */
  long submittedAtNanos;

  private Set<Attempt> unanswered = Set.of();

  ChainedWrite(StoredWrite stored, boolean isResumed, boolean wasAttempted) {
    this.conflictPolicy = stored.findConflictPolicy();
    this.rejectsOnConflict = BindingConflicts.REJECT.equals(conflictPolicy);
    this.isResumed = isResumed;
    this.sequence = stored.sequence();
    this.stored = stored;
    this.mayBeAnywhere = wasAttempted;
  }

  /** Returns whether some node may hold the write, which may then still commit. */
  boolean mayBeHeld() {
    return isAcknowledged || mayBeAnywhere || findUnansweredNode() >= 0;
  }

  /** Returns whether its verdict can exist, and sending it again does not fetch that. */
  boolean awaitsVerdict() {
    return isDecided || hasOwnAnswer();
  }

  /** Returns whether a node has answered for this write's content, and not only for its id. */
  boolean hasOwnAnswer() {
    return isAcknowledged || isContested || blockingProblem != null;
  }

  void markOutcomeUnknown() {
    mayBeAnywhere = true;
  }

  /** Returns the field {@code attempt} of its next send; see {@link BindingConflicts}. */
  @Nullable String findAttemptKind() {
    if (stored.hasBindingConflict()) {
      return BindingConflicts.AFTER_CONFLICT;
    }
    return !isResumed && !mayBeHeld() ? BindingConflicts.FIRST_ATTEMPT : null;
  }

  /**
   * Returns the time since the submission if that is long and a copy may exist, and else 0. The
   * wall clock can be set back, and the monotonic one stops while a device sleeps, so the age is
   * the larger of the two. Too large an age can defer the write, but too small a one can show it
   * twice.
   */
  long findResendAgeMillis(Scheduler clocks) {
    long ageMillis = clocks.getWallClockMillis() - stored.submittedAtMillis();
    if (!isResumed) {
      long elapsedMillis = TimeUnit.NANOSECONDS.toMillis(clocks.getNanos() - submittedAtNanos);
      ageMillis = Math.max(ageMillis, elapsedMillis);
    }
    return (isResumed || mayBeHeld())
            && stored.submittedAtMillis() != 0
            && ageMillis >= Protocol.MIN_RESEND_AGE_MILLIS
        ? ageMillis
        : 0;
  }

  void addUnanswered(Set<Destination> destinations) {
    unanswered = new LinkedHashSet<>(unanswered);
    for (Destination destination : destinations) {
      if (destination.validationScope() == null) {
        mayBeAnywhere = true;
      } else {
        unanswered.add(new Attempt(destination, submittedRefusal != null));
      }
    }
  }

  /**
   * A refusal answers for all like attempts with its destination, unless it depends on records or
   * on a size limit.
   */
  void recordRefusal(Problem problem, @Nullable Destination destination) {
    refusalCount++;
    if (destination != null
        && !unanswered.isEmpty()
        && !problem.hasCode(ErrorCode.TOO_LARGE)
        && !Protocol.RECORDS_FIELD.equals(problem.field())) {
      unanswered.remove(new Attempt(destination, submittedRefusal != null));
    }
    submittedRefusal = null;
  }

  /** Returns whether a node has acknowledged it, in this opening or an earlier one. */
  boolean wasEverAcknowledged() {
    return isAcknowledged || stored.observations() != null;
  }

  /** Returns whether an unanswered attempt went to another site than {@code destination}. */
  boolean wasSentToAnotherSite(@Nullable Destination destination) {
    return destination != null
        && unanswered.stream()
            .anyMatch(other -> !other.destination().hasSiteOf(destination.validationScope()));
  }

  /** Returns a node that may have received the write without answering, or -1. */
  int findUnansweredNode() {
    return unanswered.isEmpty() ? -1 : unanswered.iterator().next().destination().nodeIndex();
  }
}
