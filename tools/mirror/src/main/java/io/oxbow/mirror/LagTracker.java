package io.oxbow.mirror;

import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/** Finds the last time at which the fleet had no commit that a table lacks. */
final class LagTracker {
  /** A table that is further behind keeps its oldest samples, and so overstates its lag. */
  private static final int MAX_SAMPLE_COUNT = 10_000;

  private record Sample(long nodeCsn, long nanos) {}

  private final Deque<Sample> samples = new ArrayDeque<>();
  private @Nullable Long currentNanos;

  /** Records that {@code nodeCsn} covers every commit from before {@code nanos}. */
  void addSample(long nodeCsn, long nanos) {
    // A lower CSN replaces one of a lost history, or of a member that was further ahead.
    while (!samples.isEmpty()
        && (samples.getLast().nodeCsn() >= nodeCsn || samples.size() >= MAX_SAMPLE_COUNT)) {
      samples.removeLast();
    }
    samples.addLast(new Sample(nodeCsn, nanos));
  }

  /** Returns that time for a table at {@code csn}, or null if no sample shows it. */
  @Nullable Long findCurrentNanos(long csn) {
    while (!samples.isEmpty() && samples.getFirst().nodeCsn() <= csn) {
      currentNanos = samples.removeFirst().nanos();
    }
    return currentNanos;
  }
}
