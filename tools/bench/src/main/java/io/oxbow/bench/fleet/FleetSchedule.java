package io.oxbow.bench.fleet;

import io.oxbow.bench.load.ProgressLog;
import io.oxbow.bench.measure.LoadCounter;
import io.oxbow.bench.measure.Measurements;
import io.oxbow.bench.measure.WallClock;
import java.time.Instant;

/**
 * When each phase of a run starts, on every machine alike.
 *
 * @param start when loading the initial data starts
 * @param cutSeconds the outage, in which the backlogs are built
 * @param measureSeconds from the first reconnection until the foreground load stops
 */
public record FleetSchedule(
    Instant start,
    double loadSeconds,
    double warmupSeconds,
    double cutSeconds,
    double measureSeconds) {
  private static final long LATE_TOLERANCE_MICROS = 1_000_000;

  public FleetSchedule {
    if (loadSeconds < 0 || warmupSeconds < 0 || cutSeconds < 0 || measureSeconds < 0) {
      throw new IllegalArgumentException("a phase's length must not be negative");
    }
  }

  /**
   * Returns at {@code timeMicros}. A process that arrives late goes on, and the report shows it.
   */
  static void awaitStep(String step, long timeMicros, Measurements measurements) {
    long lateMicros = WallClock.getMicros() - timeMicros;
    if (lateMicros > LATE_TOLERANCE_MICROS) {
      ProgressLog.printMessage(lateMicros / 1_000 + " ms late for " + step);
      measurements.addCount(LoadCounter.LATE_STEPS, 1);
    }
    WallClock.sleepUntil(timeMicros);
  }

  long getLoadMicros() {
    return WallClock.toMicros(start);
  }

  long getWarmupMicros() {
    return getLoadMicros() + WallClock.toMicros(loadSeconds);
  }

  long getCutMicros() {
    return getWarmupMicros() + WallClock.toMicros(warmupSeconds);
  }

  long getHealMicros() {
    return getCutMicros() + WallClock.toMicros(cutSeconds);
  }

  long getEndMicros() {
    return getHealMicros() + WallClock.toMicros(measureSeconds);
  }
}
