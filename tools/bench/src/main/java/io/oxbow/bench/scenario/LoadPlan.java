package io.oxbow.bench.scenario;

import io.oxbow.bench.workload.WorkloadShape;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * The foreground load and the uplinks of a run.
 *
 * @param writesPerSecondPerSite the mean over all sites
 * @param uplinkBitsPerSecond 0 for no limit
 * @param threadCount each load process's event loops for connected sites; cut sites get as many
 *     again
 */
public record LoadPlan(
    WorkloadShape shape,
    double writesPerSecondPerSite,
    double warmupSeconds,
    Duration roundTrip,
    long uplinkBitsPerSecond,
    int threadCount) {
  public LoadPlan {
    if (writesPerSecondPerSite < 0 || warmupSeconds < 0 || uplinkBitsPerSecond < 0) {
      throw new IllegalArgumentException(
          "the rate, warm-up and uplink bandwidth must not be negative");
    }
    if (threadCount < 1) {
      throw new IllegalArgumentException("the load thread count is " + threadCount + ", minimum 1");
    }
  }

  public double getWritesPerSecond(int siteIndex) {
    return writesPerSecondPerSite * shape.getRateFactor(siteIndex);
  }

  public long getRoundTripMicros() {
    return TimeUnit.MICROSECONDS.convert(roundTrip);
  }
}
