package io.oxbow.replication;

/**
 * Remembers that the network path to another location is slow, for all links that share it and for
 * their successors. An idle or new link cannot measure the queue of the others, and would take it
 * for silence. Owned by the links' loop.
 */
public final class PathEstimate {
  /** A rate is replaced by a higher one only after this long, since each link measures its own. */
  private static final long HOLD_MILLIS = 10_000;

  /** A rate is discarded after this long on an open link that no sample has confirmed. */
  private static final long EXPIRY_MILLIS = 60_000;

  /** A lower bound of this multiple disproves a rate. */
  private static final long DISPROVING_FACTOR = 4;

  /** Only after this long without a sample, since the other direction may be the slow one. */
  private static final long MIN_DISPROVED_AGE_MILLIS = 2000;

  private long bytesPerSecond = Long.MAX_VALUE;
  private long updateMillis;
  private long sampleMillis;
  private boolean isMeasured;

  /** Returns whether the path is below {@link MessageLink#SLOW_BYTES_PER_SECOND}. */
  public boolean isSlow() {
    return bytesPerSecond < MessageLink.SLOW_BYTES_PER_SECOND;
  }

  /** The same, if a transfer has shown it. A handshake may have waited for a processor. */
  public boolean isMeasuredSlow() {
    return isSlow() && isMeasured;
  }

  /** Returns the time that {@code byteCount} bytes take, or 0 unless the path is slow. */
  public long computeTransferMillis(long byteCount) {
    return isSlow() ? byteCount * 1000 / bytesPerSecond : 0;
  }

  /** Discards the rate, because it was that of a node and not of the path. */
  public void reset() {
    bytesPerSecond = Long.MAX_VALUE;
    isMeasured = false;
  }

  void recordHandshakeRate(long rate, long nowMillis) {
    if (!isSlow()) {
      bytesPerSecond = Math.max(1, rate);
      isMeasured = false;
      sampleMillis = nowMillis - MIN_DISPROVED_AGE_MILLIS;
    }
  }

  void recordSaturatedRate(long rate, long nowMillis) {
    if (rate >= MessageLink.SLOW_BYTES_PER_SECOND) {
      recordLowerBound(rate, nowMillis);
      return;
    }
    if (rate <= bytesPerSecond || !isMeasured || nowMillis - updateMillis >= HOLD_MILLIS) {
      bytesPerSecond = rate;
      updateMillis = nowMillis;
    }
    isMeasured = true;
    sampleMillis = nowMillis;
  }

  void recordLowerBound(long rate, long nowMillis) {
    boolean isDisproved =
        rate >= MessageLink.SLOW_BYTES_PER_SECOND || rate / DISPROVING_FACTOR >= bytesPerSecond;
    if (isDisproved && nowMillis - sampleMillis >= MIN_DISPROVED_AGE_MILLIS) {
      reset();
    }
  }

  /** {@code openMillis} is when the calling link opened, so that an outage does not count. */
  void expireRate(long openMillis, long nowMillis) {
    if (nowMillis - Math.max(openMillis, sampleMillis) >= EXPIRY_MILLIS) {
      reset();
    }
  }
}
