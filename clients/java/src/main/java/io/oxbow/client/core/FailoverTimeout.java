package io.oxbow.client.core;

import java.time.Duration;

/**
 * How long a node may stay silent before the next one is asked too.
 *
 * <p>A fixed timeout triples the load of a site that is slower than it. So the timeout is twice the
 * median of the last three acknowledgements, and decays while there are none. One slow
 * acknowledgement does not raise it, since a node that is about to stop often gives one. See
 * journal/site-pacing.md.
 *
 * <p>The link's round trip does not decay, so the timeout is also at least twice the fastest recent
 * answer of any kind.
 */
public final class FailoverTimeout {

  private static final int LATENCY_FACTOR = 2;
  private static final int MAX_GROWTH_FACTOR = 10;
  private static final double HALF_LIFE_NANOS = 2e9;

  private static final long ROUND_TRIP_WINDOW_NANOS = 30_000_000_000L;

  private final long minimumNanos;
  private long lastAnswerNanos;
  private long roundTripNanos;
  private long roundTripTimeNanos;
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
    return Math.max(getMinimumNanos(), (long) (peakNanos * Math.pow(0.5, halfLifeCount)));
  }

  /** Returns the timeout for a node that is not overloaded. */
  long getMinimumNanos() {
    return Math.min(
        Math.max(minimumNanos, LATENCY_FACTOR * roundTripNanos), MAX_GROWTH_FACTOR * minimumNanos);
  }

  /** Takes the latency of an answer for which the node was not asked to wait. */
  void recordRoundTrip(long latencyNanos, long nowNanos) {
    long lowNanos = Math.min(latencyNanos, lastAnswerNanos);
    lastAnswerNanos = latencyNanos;
    if (roundTripNanos == 0
        || lowNanos <= roundTripNanos
        || nowNanos - roundTripTimeNanos > ROUND_TRIP_WINDOW_NANOS) {
      roundTripNanos = lowNanos;
      roundTripTimeNanos = nowNanos;
    }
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
