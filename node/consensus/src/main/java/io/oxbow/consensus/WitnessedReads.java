package io.oxbow.consensus;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;

/**
 * A leader's read indexes that wait for the witnesses. A restore fences two witnesses before its
 * group commits. So if two of them accept this group after a read began, no other group had
 * committed by then. Raft's confirmation runs at the same time. Owned by the Raft loop.
 */
final class WitnessedReads {
  /** Members repeat their queries at every heartbeat, so the oldest can be dropped. */
  private static final int MAX_PENDING_COUNT = 1_024;

  private record PendingRead(long round, long index, LongConsumer onConfirmed) {}

  private final RaftCore core;
  private final BooleanSupplier requiresWitnesses;
  private final Deque<PendingRead> pendingReads = new ArrayDeque<>();

  WitnessedReads(RaftCore core, BooleanSupplier requiresWitnesses) {
    this.core = core;
    this.requiresWitnesses = requiresWitnesses;
  }

  /** {@code round} is a round of queries to the witnesses that has not begun yet. */
  void addRead(long round, LongConsumer onConfirmed) {
    core.confirmLeadership(
        index -> {
          if (requiresWitnesses.getAsBoolean()) {
            if (pendingReads.size() >= MAX_PENDING_COUNT) {
              pendingReads.removeFirst();
            }
            pendingReads.addLast(new PendingRead(round, index, onConfirmed));
          } else {
            onConfirmed.accept(index);
          }
        });
  }

  /** Answers the reads whose round two witnesses have answered, or all if none are required. */
  void completeReads(long confirmedRound) {
    while (!pendingReads.isEmpty()
        && (pendingReads.getFirst().round() <= confirmedRound
            || !requiresWitnesses.getAsBoolean())) {
      PendingRead read = pendingReads.removeFirst();
      read.onConfirmed().accept(read.index());
    }
  }
}
