package io.oxbow.client.core;

/** The host's monotonic clock and timers. */
public interface Scheduler {
  long getNanos();

  Cancellable scheduleTask(long delayNanos, Runnable task);
}
