package io.oxbow.client.core;

import io.oxbow.api.ErrorCode;
import io.oxbow.api.Problem;
import io.oxbow.api.Protocol;
import io.oxbow.api.WriteReply;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The volatile state of a write in a {@link WriteChain}. */
final class ChainedWrite {
  final long sequence;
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

  int refusalCount;
  @Nullable WriteReply prediction;
  @Nullable WriteReply verdict;
  @Nullable Problem expiry;

  /** Whether {@link #verdict} or {@link #expiry} is the write's final outcome. */
  boolean isResolved;

  /** Whether the write may be at a node that this client cannot ask. */
  private boolean mayBeAnywhere;

  /** Whether the write was read from the outbox, so that a copy of that may have sent it. */
  private final boolean isResumed;

  private Set<Destination> unanswered = Set.of();

  /** Whether its last refusal was for its size. */
  private boolean wasTooLarge;

  ChainedWrite(StoredWrite stored, boolean isResumed, boolean wasAttempted) {
    this.rejectsOnConflict = stored.rejectsOnConflict();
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
    return rejectsOnConflict && !isResumed && !mayBeHeld() ? BindingConflicts.FIRST_ATTEMPT : null;
  }

  void addUnanswered(Set<Destination> destinations) {
    unanswered = new LinkedHashSet<>(unanswered);
    for (Destination destination : destinations) {
      if (destination.validationScope() == null) {
        mayBeAnywhere = true;
      } else {
        unanswered.add(destination);
      }
    }
  }

  /** A refusal answers for all attempts with its destination, unless it depends on records. */
  void recordRefusal(Problem problem, @Nullable Destination destination) {
    refusalCount++;
    wasTooLarge = problem.hasCode(ErrorCode.TOO_LARGE);
    if (destination != null
        && unanswered.contains(destination)
        && !Protocol.RECORDS_FIELD.equals(problem.field())) {
      unanswered.remove(destination);
    }
  }

  /** Returns whether it awaits a size refusal, which names no scope, for an unanswered attempt. */
  boolean needsCurrentScope() {
    return wasTooLarge && !unanswered.isEmpty();
  }

  /** Returns a node that may have received the write without answering, or -1. */
  int findUnansweredNode() {
    return unanswered.isEmpty() ? -1 : unanswered.iterator().next().nodeIndex();
  }
}
