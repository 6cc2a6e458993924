package io.oxbow.site.trace;

import io.oxbow.runtime.Metrics;
import java.util.ArrayList;
import java.util.List;

/**
 * Records the stages of one kind of operation: a histogram for each stage, and each stage's total
 * time in the slowest 1% of operations. Owned by the main loop.
 */
final class StageRecorder {
  private static final double SLOW_RATIO = 0.01;

  /** The relative step of the threshold. It then halves in 350 fast operations. */
  private static final double THRESHOLD_STEP = 0.2;

  private static final double MIN_THRESHOLD_NANOS = 1000;

  private final List<Metrics.Histogram> histograms = new ArrayList<>();
  private final List<Metrics.Counter> slowMicros = new ArrayList<>();
  private final Metrics.Counter slowCount;

  /** An estimate of the 99th percentile, whose steps cancel when 1% of operations exceed it. */
  private double thresholdNanos = 1e6;

  StageRecorder(Metrics metrics, String operation, List<String> stages) {
    slowCount =
        metrics.getCounter("site_slow_" + operation + "s", "Operations above the 99th percentile");
    for (String stage : stages) {
      String name = operation + "_" + stage;
      histograms.add(metrics.getHistogram("site_" + name, "Time in one stage of an operation"));
      slowMicros.add(
          metrics.getCounter(
              "site_slow_" + name + "_microseconds",
              "Time in one stage of the operations above the 99th percentile"));
    }
  }

  /**
   * Records one operation from the time at which each stage ended. A stage that ended before its
   * predecessor took no time, and none outlasts the last.
   */
  void recordStages(long startNanos, long... endNanos) {
    long totalNanos = endNanos[histograms.size() - 1] - startNanos;
    boolean isSlow = totalNanos > thresholdNanos;
    thresholdNanos *= Math.exp(THRESHOLD_STEP * ((isSlow ? 1 : 0) - SLOW_RATIO));
    thresholdNanos = Math.max(thresholdNanos, MIN_THRESHOLD_NANOS);
    if (isSlow) {
      slowCount.increment();
    }
    long elapsedNanos = 0;
    for (int index = 0; index < histograms.size(); index++) {
      long stageNanos =
          Math.clamp(endNanos[index] - startNanos, elapsedNanos, totalNanos) - elapsedNanos;
      elapsedNanos += stageNanos;
      histograms.get(index).recordNanos(stageNanos);
      if (isSlow) {
        slowMicros.get(index).add(stageNanos / 1000);
      }
    }
  }
}
