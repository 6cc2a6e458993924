package io.oxbow.consensus;

import io.oxbow.runtime.Clock;

/**
 * Counts the heartbeat intervals in which no thread of the process has called it. A busy loop is
 * thus no pause, while another loop runs. Thread-safe.
 */
final class PauseDetector {
  private final Clock clock;
  private final long intervalMillis;
  private volatile long lastActivityMillis;
  private long missedIntervalCount;

  PauseDetector(Clock clock, long intervalMillis) {
    this.clock = clock;
    this.intervalMillis = intervalMillis;
    lastActivityMillis = clock.getMonotonicMillis();
  }

  /** Notes that the process runs, and returns the monotonic time. */
  long recordActivity() {
    long nowMillis = clock.getMonotonicMillis();
    if (nowMillis - lastActivityMillis >= intervalMillis / 2) {
      advanceTo(nowMillis);
    }
    return nowMillis;
  }

  /** Returns the intervals that were missed since the previous call. */
  synchronized long takeMissedIntervalCount() {
    advanceTo(clock.getMonotonicMillis());
    long count = missedIntervalCount;
    missedIntervalCount = 0;
    return count;
  }

  private synchronized void advanceTo(long nowMillis) {
    missedIntervalCount += Math.max(0, (nowMillis - lastActivityMillis) / intervalMillis - 1);
    lastActivityMillis = Math.max(lastActivityMillis, nowMillis);
  }
}
