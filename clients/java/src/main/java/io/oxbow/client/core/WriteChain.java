package io.oxbow.client.core;

import io.oxbow.api.Problem;
import io.oxbow.api.WriteReply;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The unfinished writes of one chain, which may span several server-side sessions. It takes what
 * its sender and its follower learn, and reports the outcomes in sequence order.
 */
final class WriteChain {
  final WriteQueue queue;
  final BatchSender sender;
  final VerdictFollower follower;

  private final SessionObserver observer;
  private final NavigableMap<Long, ChainedWrite> writes = new TreeMap<>();

  /** The observer has the outcome of every write through this sequence. */
  private long reportedSequence;

  private long lastAcknowledgedSequence;
  private long delayedSequence;

  WriteChain(WriteQueue queue) {
    this.queue = queue;
    this.observer = queue.core.observer;
    this.sender = new BatchSender(queue, this);
    this.follower = new VerdictFollower(queue, this);
  }

  void addWrite(ChainedWrite write) {
    writes.put(write.sequence, write);
  }

  void removeWrite(long sequence) {
    writes.remove(sequence);
  }

  boolean isEmpty() {
    return writes.isEmpty();
  }

  long getOldestSequence() {
    return writes.firstKey();
  }

  /** Records that the writes so far wait in the outbox, so that no user awaits their refusal. */
  void markWritesDelayed() {
    delayedSequence = writes.isEmpty() ? delayedSequence : writes.lastKey();
  }

  boolean wasDelayed(ChainedWrite write) {
    return write.isResumed || write.sequence <= delayedSequence;
  }

  @Nullable ChainedWrite findUnresolvedWrite(long sequence) {
    ChainedWrite write = writes.get(sequence);
    return write == null || write.isResolved ? null : write;
  }

  @Nullable ChainedWrite findWriteAfter(long sequence) {
    Map.Entry<Long, ChainedWrite> entry = writes.higherEntry(sequence);
    return entry == null ? null : entry.getValue();
  }

  @Nullable ChainedWrite findFirstUnresolved() {
    return findWriteAfter(reportedSequence);
  }

  @Nullable ChainedWrite findLastAcknowledged() {
    return findUnresolvedWrite(lastAcknowledgedSequence);
  }

  /** Returns the sequence of the first unreported write of {@code member}'s session. */
  long getFirstSequenceOfSession(ChainedWrite member) {
    for (ChainedWrite write : writes.tailMap(reportedSequence, false).values()) {
      if (write.stored.session().equals(member.stored.session())) {
        return write.sequence;
      }
    }
    return member.sequence;
  }

  /** Takes the answer to sending {@code write}, which proves that the id is this write's. */
  void applyAcknowledgement(ChainedWrite write, WriteReply answer) {
    WriteReply reply = withholdUnboundConflict(write, answer);
    markAcknowledged(write, reply);
    if (reply.hasVerdict()) {
      write.verdict = reply;
      resolveWrite(write);
    } else {
      updatePrediction(write, reply);
      if (write.verdict != null && isOwnId(write)) {
        resolveWrite(write);
      }
    }
  }

  /** Takes a prediction or verdict that was not the answer to sending the write. */
  void applyStatus(WriteReply status) {
    ChainedWrite write = findUnresolvedWrite(status.sequence());
    if (write == null || !write.stored.session().equals(status.session())) {
      return;
    }
    if (!status.hasVerdict()) {
      if (write.isAcknowledged) {
        updatePrediction(write, withholdUnboundConflict(write, status));
      } else {
        // It overtook the acknowledgement, so it is unknown which of the two is newer.
        follower.markPredictionsStale();
      }
    } else if (isOwnId(write) && needsListing(write, status)) {
      write.verdict = status;
    } else if (isOwnId(write)) {
      applyAcknowledgement(write, status);
    } else {
      // Only the answer to sending the write compares its content with that of the decided one.
      write.verdict = status;
      sender.resendFrom(write.sequence);
    }
  }

  void applyExpiry(ChainedWrite write, Problem problem) {
    write.expiry = problem;
    resolveWrite(write);
  }

  void reportOutcomes() {
    for (ChainedWrite write = findFirstUnresolved();
        write != null && write.isResolved;
        write = findFirstUnresolved()) {
      reportedSequence = write.sequence;
      if (write.expiry != null) {
        observer.onOutcomeUnknown(write.stored, write.expiry);
      } else {
        WriteReply verdict = Objects.requireNonNull(write.verdict);
        observer.onVerdict(
            write.stored, Predictions.compareVerdict(verdict, write.stored.prediction()));
      }
    }
  }

  void stop() {
    sender.stop();
    follower.stop();
  }

  /** An id without a random suffix is from release 0.1.0, where another write may have it too. */
  private boolean isOwnId(ChainedWrite write) {
    return !write.stored.session().equals(queue.core.name)
        || (write.hasOwnAnswer() && write.stored.noopCause() == null);
  }

  /**
   * Returns whether {@code verdict} must wait for the answer to sending {@code write}. Only a
   * resend tells a node that the worker got no answer, so that it lists a rejection or a merge.
   */
  private boolean needsListing(ChainedWrite write, WriteReply verdict) {
    return verdict.outcome() != WriteReply.Outcome.APPLIED
        && write.conflictPolicy == null
        && !write.wasEverAcknowledged()
        && !write.awaitsVerdict()
        && queue.core.findHoldingSite(write.stored) == null;
  }

  private void markAcknowledged(ChainedWrite write, WriteReply reply) {
    write.blockingProblem = null;
    if (!write.isAcknowledged) {
      write.isAcknowledged = true;
      lastAcknowledgedSequence = Math.max(lastAcknowledgedSequence, write.sequence);
      queue.markHeld(write.sequence);
      observer.onAcknowledged(write.stored, reply);
    }
  }

  private void resolveWrite(ChainedWrite write) {
    write.isResolved = true;
    reportOutcomes();
  }

  /** The application takes such a write's conflict as final, but another copy may still commit. */
  private static WriteReply withholdUnboundConflict(ChainedWrite write, WriteReply reply) {
    return (write.rejectsOnConflict || write.hasConflictStorageFailed)
            && !write.stored.hasBindingConflict()
        ? BindingConflicts.deferConflict(reply)
        : reply;
  }

  private void updatePrediction(ChainedWrite write, WriteReply prediction) {
    if (write.rejectsOnConflict
        && write.stored.hasBindingConflict()
        && !BindingConflicts.isPredictedConflict(prediction)) {
      return;
    }
    WriteReply previous = write.prediction;
    write.prediction = prediction;
    if (previous != null
        && (previous.outcome() != prediction.outcome()
            || !Objects.equals(previous.result(), prediction.result()))) {
      observer.onPredictionChanged(write.stored, prediction);
    }
  }
}
