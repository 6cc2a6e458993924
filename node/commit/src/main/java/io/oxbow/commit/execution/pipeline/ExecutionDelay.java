package io.oxbow.commit.execution.pipeline;

/**
 * The moving average of the time from a command's delivery to its execution. The executor loop adds
 * the samples, and any thread may read it.
 */
final class ExecutionDelay {
  /** The average covers about this many commands, or this time if that is shorter. */
  private static final double SAMPLE_COUNT = 512;

  private static final double WINDOW_NANOS = 1e9;

  /** Limits the weight of the first command after a pause. */
  private static final long MAX_INTERVAL_NANOS = 50_000_000;

  private static final int MAX_SAMPLE_MICROS = 250_000;

  private long lastSampleNanos;
  private volatile int averageMicros;

  int getMicros() {
    return averageMicros;
  }

  void addSample(long deliveryNanos, long nowNanos) {
    int sampleMicros = Math.clamp((nowNanos - deliveryNanos) / 1_000, 0, MAX_SAMPLE_MICROS);
    long intervalNanos = Math.clamp(nowNanos - lastSampleNanos, 0, MAX_INTERVAL_NANOS);
    lastSampleNanos = nowNanos;
    int average = averageMicros;
    double weight = Math.max(1 / SAMPLE_COUNT, intervalNanos / WINDOW_NANOS);
    averageMicros = average + (int) (weight * (sampleMicros - average));
  }
}
