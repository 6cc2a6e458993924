package io.oxbow.commit.admission;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.OptionalLong;

/** Extrapolates a backlog's fall since its peak of the last half minute. Not thread-safe. */
final class DrainEstimator {
  private static final long SAMPLE_INTERVAL_MILLIS = 1_000;
  private static final int MAX_SAMPLE_COUNT = 30;

  private record Sample(long timeMillis, long count) {}

  private final Deque<Sample> samples = new ArrayDeque<>();
  private long count;

  void recordCount(long nowMillis, long newCount) {
    count = newCount;
    if (samples.isEmpty() || nowMillis - samples.getLast().timeMillis() >= SAMPLE_INTERVAL_MILLIS) {
      samples.addLast(new Sample(nowMillis, newCount));
    }
    if (samples.size() > MAX_SAMPLE_COUNT) {
      samples.removeFirst();
    }
  }

  /** Returns the time until the backlog is empty, or nothing unless it has fallen. */
  OptionalLong estimateMillis(long nowMillis) {
    if (samples.isEmpty()) {
      return OptionalLong.empty();
    }
    Sample peak = Collections.max(samples.reversed(), Comparator.comparingLong(Sample::count));
    return peak.count() <= count
        ? OptionalLong.empty()
        : OptionalLong.of(
            (long) ((double) count * (nowMillis - peak.timeMillis()) / (peak.count() - count)));
  }
}
