package io.oxbow.client.core;

/** The host's clocks and timers. */
public interface Scheduler {
  /** Returns the monotonic time. */
  long getNanos();

  /** Returns the time of day, which dates the writes of an outbox across restarts. */
  long getWallClockMillis();

  Cancellable scheduleTask(long delayNanos, Runnable task);
}
