package io.oxbow.client.core;

import java.time.Duration;

/**
 * How long a node may stay silent before the next one is asked too.
 *
 * <p>A fixed timeout triples the load of a site that is slower than it. So the timeout is twice the
 * median of the last three acknowledgements, and decays while there are none. One slow
 * acknowledgement does not raise it, since a node that is about to stop often gives one. See
 * journal/site-pacing.md.
 */
public final class FailoverTimeout {

  private static final int LATENCY_FACTOR = 2;
  private static final int MAX_GROWTH_FACTOR = 10;
  private static final double HALF_LIFE_NANOS = 2e9;

  private final long minimumNanos;
  private long lastLatencyNanos;
  private long previousLatencyNanos;
  private long peakNanos;
  private long peakTimeNanos;

  public FailoverTimeout(Duration minimum) {
    minimumNanos = minimum.toNanos();
  }

  /** Returns the timeout at {@code nowNanos}, from one to ten times the minimum. */
  public long getTimeoutNanos(long nowNanos) {
    double halfLifeCount = Math.max(0, nowNanos - peakTimeNanos) / HALF_LIFE_NANOS;
    return Math.max(minimumNanos, (long) (peakNanos * Math.pow(0.5, halfLifeCount)));
  }

  /** Takes the latency of the attempt that answered a write, from that attempt's own start. */
  public void recordLatency(long latencyNanos, long nowNanos) {
    long lowNanos = Math.min(lastLatencyNanos, previousLatencyNanos);
    long highNanos = Math.max(lastLatencyNanos, previousLatencyNanos);
    long medianNanos = Math.min(Math.max(latencyNanos, lowNanos), highNanos);
    previousLatencyNanos = lastLatencyNanos;
    lastLatencyNanos = latencyNanos;
    peakNanos = Math.min(LATENCY_FACTOR * medianNanos, MAX_GROWTH_FACTOR * minimumNanos);
    peakTimeNanos = nowNanos;
  }
}
