package io.oxbow.bench.fleet;

import io.oxbow.bench.load.LoadException;
import io.oxbow.bench.measure.LatencyKind;
import io.oxbow.bench.measure.LoadCounter;
import io.oxbow.bench.measure.Measurements;
import io.oxbow.bench.measure.WallClock;
import java.time.Duration;

/** Aborts a load process whose run would measure the driver, or a smaller storm than was asked. */
final class ScheduleCheck {
  private static final long LAG_WINDOW_SECONDS = 5;

  private ScheduleCheck() {}

  static void checkPunctuality(Measurements measurements) {
    if (measurements.getCount(LoadCounter.LATE_STEPS) > 0) {
      throw new LoadException(
          "aborted: a step began late; choose a later --start-time, or raise --load-seconds");
    }
  }

  /** Checks the seconds before {@code endMicros}, so that the JVM's cold start does not count. */
  static void checkDriverLag(Measurements measurements, long endMicros, Duration maxLag) {
    long endSecond = endMicros / WallClock.MICROS_PER_SECOND;
    double lagMillis =
        measurements
            .sumLatency(LatencyKind.DRIVER_LAG, endSecond - LAG_WINDOW_SECONDS, endSecond)
            .getPercentileMillis(99);
    if (lagMillis > maxLag.toMillis()) {
      throw new LoadException(
          "aborted: the driver's lag has a p99 of %.0f ms after the warm-up, above --max-driver-lag (%d ms); use more shards, or raise --warmup-seconds"
              .formatted(lagMillis, maxLag.toMillis()));
    }
  }

  static void checkBacklog(long smallestBacklog, long expectedBacklog) {
    if (smallestBacklog < expectedBacklog) {
      throw new LoadException(
          "aborted: a cut site has %d of %d backlog writes at the end of the outage; use more shards, or raise --cut-seconds"
              .formatted(smallestBacklog, expectedBacklog));
    }
  }
}
