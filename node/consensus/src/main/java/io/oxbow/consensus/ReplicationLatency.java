package io.oxbow.consensus;

import io.oxbow.runtime.Clock;
import io.oxbow.runtime.Metrics;
import java.util.ArrayDeque;
import java.util.Queue;

/** Measures a leader's batches of proposals until their release. Owned by the Raft loop. */
final class ReplicationLatency {
  private record Batch(long lastIndex, long startNanos) {}

  private final Clock clock;
  private final Metrics.Histogram commitLatency;
  private final Metrics.Histogram witnessLatency;
  private final Queue<Batch> uncommitted = new ArrayDeque<>();
  private final Queue<Batch> unreleased = new ArrayDeque<>();

  ReplicationLatency(Clock clock, Metrics metrics) {
    this.clock = clock;
    commitLatency =
        metrics.getHistogram("consensus_commit", "From a batch's append to its sync on a majority");
    witnessLatency =
        metrics.getHistogram("consensus_witness", "From a batch's commit to its release");
  }

  void recordAppend(long lastIndex) {
    uncommitted.add(new Batch(lastIndex, clock.getMonotonicNanos()));
  }

  void recordProgress(long commitIndex, long releasedIndex) {
    long nowNanos = clock.getMonotonicNanos();
    while (!uncommitted.isEmpty() && uncommitted.element().lastIndex() <= commitIndex) {
      Batch batch = uncommitted.remove();
      commitLatency.recordNanos(nowNanos - batch.startNanos());
      unreleased.add(new Batch(batch.lastIndex(), nowNanos));
    }
    while (!unreleased.isEmpty() && unreleased.element().lastIndex() <= releasedIndex) {
      witnessLatency.recordNanos(nowNanos - unreleased.remove().startNanos());
    }
  }
}
