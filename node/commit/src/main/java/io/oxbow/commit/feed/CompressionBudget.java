package io.oxbow.commit.feed;

import io.oxbow.runtime.Clock;

/**
 * Bounds the merging and compression that links of ordinary speed get, and can do without. A late
 * feed loop makes every link look saturated, and their compression would take further processors
 * from that loop. Owned by the feed loop.
 */
final class CompressionBudget {
  /** Enough for about six saturated uplinks of 20 Mbit/s. */
  static final int MAX_RUNNING_COUNT = 2;

  /** Exceeds a young collection. */
  static final long MAX_LOOP_DELAY_MILLIS = 50;

  static final long OVERLOAD_MILLIS = 1_000;

  private final Clock clock;
  private int runningCount;
  private long overloadEndMillis = Long.MIN_VALUE;

  CompressionBudget(Clock clock) {
    this.clock = clock;
  }

  /** Records that the feed loop has started a task that was submitted at {@code submitMillis}. */
  void recordLoopTask(long submitMillis) {
    long nowMillis = clock.getMonotonicMillis();
    if (nowMillis - submitMillis > MAX_LOOP_DELAY_MILLIS) {
      overloadEndMillis = nowMillis + OVERLOAD_MILLIS;
    }
  }

  /** Returns whether a frame may be compressed. {@link #release} must then follow. */
  boolean tryAcquire() {
    if (runningCount >= MAX_RUNNING_COUNT || clock.getMonotonicMillis() < overloadEndMillis) {
      return false;
    }
    runningCount++;
    return true;
  }

  void release() {
    runningCount--;
  }
}
