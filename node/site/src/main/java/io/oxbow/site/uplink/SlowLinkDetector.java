package io.oxbow.site.uplink;

import io.oxbow.replication.MessageLink;
import io.oxbow.runtime.Metrics;
import io.oxbow.site.peer.ReconnectingLink;
import org.jspecify.annotations.Nullable;

/**
 * Moves a link to the next commit member when its messages queue for long. A member whose links to
 * the sites are slow keeps up with its group, so only a site can notice. Owned by the main loop.
 *
 * <p>A slow uplink looks the same, and a move discards the message in transit. So each move
 * multiplies the timeout, until any message can arrive.
 */
final class SlowLinkDetector {
  private static final long ECHO_INTERVAL_MILLIS = 1000;
  private static final long MIN_TIMEOUT_MILLIS = 5000;
  private static final long TIMEOUT_FACTOR = 4;

  /** The timeout returns to its minimum after an open link has had no late echo for this long. */
  private static final long RESET_MILLIS = 60_000;

  /** A link that delivers 1 Mbit/s is busy with a bulk transfer, and is not slow. */
  private static final long MIN_BYTES_PER_MILLI = 125;

  private final ReconnectingLink connection;
  private final Metrics.Counter moves;
  private @Nullable MessageLink measuredLink;
  private boolean isMeasuredLinkSlow;
  private long millisSinceRequest;
  private long receivedBytesAtRequest;
  private long millisSinceLateEcho;
  private long timeoutMillis = MIN_TIMEOUT_MILLIS;

  SlowLinkDetector(ReconnectingLink connection, Metrics metrics) {
    this.connection = connection;
    moves = metrics.getCounter("site_slow_link_moves", "Slow links moved to another member");
  }

  /** Returns whether this detector has closed {@code link}. */
  boolean isSlow(MessageLink link) {
    return isMeasuredLinkSlow && link.equals(measuredLink);
  }

  void handleTick(long elapsedMillis) {
    MessageLink link = connection.getOpenLink();
    if (link == null) {
      return;
    }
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
      connection.switchToNextTarget();
    } else if (millisSinceLateEcho >= RESET_MILLIS) {
      timeoutMillis = MIN_TIMEOUT_MILLIS;
    }
  }
}
