package io.oxbow.site.peer;

import io.oxbow.replication.MessageLink;
import io.oxbow.runtime.Metrics;
import org.jspecify.annotations.Nullable;

/**
 * Decides when traffic moves to another link, because its messages queue for long. A node whose
 * links to a site are slow looks healthy otherwise. Owned by the main loop.
 *
 * <p>A slow uplink looks the same, and a move discards the message in transit. So each move
 * multiplies the timeout, until any message can arrive.
 */
public final class SlowLinkDetector {
  private static final long ECHO_INTERVAL_MILLIS = 1000;
  private static final long MIN_TIMEOUT_MILLIS = 5000;
  private static final long TIMEOUT_FACTOR = 4;

  /** The timeout returns to its minimum after an open link has had no late echo for this long. */
  private static final long RESET_MILLIS = 60_000;

  /** A link that delivers 1 Mbit/s is busy with a bulk transfer, and is not slow. */
  private static final long MIN_BYTES_PER_MILLI = 125;

  private final Metrics.Counter moves;
  private @Nullable MessageLink measuredLink;
  private boolean isMeasuredLinkSlow;
  private long millisSinceRequest;
  private long receivedBytesAtRequest;
  private long millisSinceLateEcho;
  private long timeoutMillis = MIN_TIMEOUT_MILLIS;

  public SlowLinkDetector(Metrics metrics) {
    moves = metrics.getCounter("site_slow_link_moves", "Slow links moved to another node");
  }

  /** Returns whether this detector has found {@code link} slow. */
  public boolean isSlow(MessageLink link) {
    return isMeasuredLinkSlow && link.equals(measuredLink);
  }

  /** Moves {@code connection} to its next target if its link is slow. */
  public void handleTick(ReconnectingLink connection, long elapsedMillis) {
    MessageLink link = connection.getOpenLink();
    if (link != null && checkLinkSlow(link, elapsedMillis)) {
      connection.switchToNextTarget();
    }
  }

  long getTimeoutMillis() {
    return timeoutMillis;
  }

  /** Continues with the timeout of another node, which made the last move. */
  void setTimeoutMillis(long millis) {
    timeoutMillis = Math.max(MIN_TIMEOUT_MILLIS, millis);
    millisSinceLateEcho = 0;
  }

  /** Measures {@code link} for one tick, and returns whether the caller must leave it. */
  boolean checkLinkSlow(MessageLink link, long elapsedMillis) {
    millisSinceRequest += elapsedMillis;
    if (!link.equals(measuredLink)
        || (!link.awaitsEcho() && millisSinceRequest >= ECHO_INTERVAL_MILLIS)) {
      measuredLink = link;
      millisSinceRequest = 0;
      receivedBytesAtRequest = link.getReceivedBytes();
      link.requestEcho();
    }
    boolean isLate =
        millisSinceRequest >= MIN_TIMEOUT_MILLIS
            && link.getReceivedBytes() - receivedBytesAtRequest
                < MIN_BYTES_PER_MILLI * millisSinceRequest;
    millisSinceLateEcho = isLate ? 0 : millisSinceLateEcho + elapsedMillis;
    isMeasuredLinkSlow = isLate && millisSinceRequest >= timeoutMillis;
    if (isMeasuredLinkSlow) {
      timeoutMillis *= TIMEOUT_FACTOR;
      moves.increment();
    } else if (millisSinceLateEcho >= RESET_MILLIS) {
      timeoutMillis = MIN_TIMEOUT_MILLIS;
    }
    return isMeasuredLinkSlow;
  }
}
