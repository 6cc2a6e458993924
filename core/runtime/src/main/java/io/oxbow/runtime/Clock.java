package io.oxbow.runtime;

/** The only source of time for protocol logic. Any thread may read it. */
public interface Clock {
  /** Returns monotonic time, for timeouts and pacing. */
  long getMonotonicNanos();

  /** Returns wall-clock time. It may jump, so it never orders anything. */
  long getWallClockMillis();

  default long getMonotonicMillis() {
    return Math.floorDiv(getMonotonicNanos(), 1_000_000);
  }
}
