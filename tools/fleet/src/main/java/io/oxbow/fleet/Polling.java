package io.oxbow.fleet;

import java.time.Duration;
import java.util.function.BooleanSupplier;

/** Waits for conditions that only another process can report. */
public final class Polling {
  private static final long MIN_INTERVAL_MILLIS = 5;
  private static final long MAX_INTERVAL_MILLIS = 100;

  private Polling() {}

  /** Returns whether {@code condition} became true within {@code timeout}. */
  public static boolean waitUntil(Duration timeout, BooleanSupplier condition) {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    long intervalMillis = MIN_INTERVAL_MILLIS;
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() - deadlineNanos >= 0) {
        return false;
      }
      try {
        Thread.sleep(intervalMillis);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new ClusterException("interrupted while waiting for the cluster", e);
      }
      intervalMillis = Math.min(2 * intervalMillis, MAX_INTERVAL_MILLIS);
    }
    return true;
  }
}
