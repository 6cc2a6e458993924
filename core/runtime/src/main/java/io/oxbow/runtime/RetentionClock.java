package io.oxbow.runtime;

/**
 * The time by which retained data ages. It continues from the last stored time and advances with
 * the monotonic clock, so no jump of the wall clock expires anything. Time in which the node did
 * not run is not counted, which only keeps data longer. Immutable and thread-safe.
 */
public final class RetentionClock {
  private final Clock clock;
  private final long offsetMillis;

  /** Starts at {@code storedMillis}, the time of the newest retained data; 0 if there is none. */
  public RetentionClock(Clock clock, long storedMillis) {
    this.clock = clock;
    offsetMillis = storedMillis - clock.getMonotonicMillis();
  }

  public long getMillis() {
    return clock.getMonotonicMillis() + offsetMillis;
  }
}
