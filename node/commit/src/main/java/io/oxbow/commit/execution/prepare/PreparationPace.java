package io.oxbow.commit.execution.prepare;

/**
 * The time that a member's recent preparations took for each MiB. They run at low priority and read
 * the disk, so it shows what capacity the member has left. Owned by the main loop.
 */
final class PreparationPace {
  /** Spans a flush, during which a member prepares at a fraction of its usual pace. */
  private static final double WINDOW_MILLIS = 4_000;

  /** Blocks of this total size, after their decay, say too little. */
  private static final double MIN_BYTES = 16 << 10;

  private double recentNanos;
  private double recentBytes;
  private long lastSampleMillis;

  void addSample(long rawBytes, long nanos, long nowMillis) {
    double decay = computeDecay(nowMillis);
    recentNanos = decay * recentNanos + nanos;
    recentBytes = decay * recentBytes + rawBytes;
    lastSampleMillis = nowMillis;
  }

  /** Returns 0 without enough recent samples. */
  int getMicrosPerMebibyte(long nowMillis) {
    return recentBytes * computeDecay(nowMillis) < MIN_BYTES
        ? 0
        : (int) (recentNanos / 1_000 / recentBytes * (1 << 20));
  }

  private double computeDecay(long nowMillis) {
    return StrictMath.exp(-Math.max(0, nowMillis - lastSampleMillis) / WINDOW_MILLIS);
  }
}
