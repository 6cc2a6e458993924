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

  /** It also returns once a link has carried this much each way without a late echo. */
  private static final long RESET_BYTES = MIN_BYTES_PER_MILLI * MIN_TIMEOUT_MILLIS;

  private final Metrics.Counter moves;
  private @Nullable MessageLink measuredLink;
  private boolean isMeasuredLinkSlow;
  private long millisSinceRequest;
  private long receivedBytesAtRequest;
  private long millisSinceLateEcho;
  private long receivedBytesAtStart;
  private long deliveredBytesAtStart;

  /** Whether the link has had a late echo since it was selected. */
  private boolean hasMeasuredLinkBeenLate;

  private long millisWithoutLink;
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
    if (link == null) {
      handleIdleTick(elapsedMillis);
    } else if (checkLinkSlow(link, elapsedMillis)) {
      connection.switchToNextTarget();
    }
  }

  /** Expires the timeout, but not while other nodes of the site may still be trying theirs. */
  void handleIdleTick(long elapsedMillis) {
    millisWithoutLink += elapsedMillis;
    if (millisWithoutLink >= TIMEOUT_FACTOR * timeoutMillis) {
      timeoutMillis = MIN_TIMEOUT_MILLIS;
    }
  }

  long getTimeoutMillis() {
    return timeoutMillis;
  }

  /** Continues with the timeout of another node, which made the last move. */
  void setTimeoutMillis(long millis) {
    timeoutMillis = Math.max(MIN_TIMEOUT_MILLIS, millis);
    millisSinceLateEcho = 0;
    millisWithoutLink = 0;
    // What the previous link has carried must not reset this timeout.
    hasMeasuredLinkBeenLate = true;
  }

  /** Measures {@code link} for one tick, and returns whether the caller must leave it. */
  boolean checkLinkSlow(MessageLink link, long elapsedMillis) {
    millisSinceRequest += elapsedMillis;
    if (millisWithoutLink > 0 || !link.equals(measuredLink)) {
      hasMeasuredLinkBeenLate = false;
      receivedBytesAtStart = link.getReceivedBytes();
      deliveredBytesAtStart = link.getDeliveredBytes();
    }
    millisWithoutLink = 0;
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
    hasMeasuredLinkBeenLate |= isLate;
    isMeasuredLinkSlow = isLate && millisSinceRequest >= timeoutMillis;
    if (isMeasuredLinkSlow) {
      timeoutMillis *= TIMEOUT_FACTOR;
      moves.increment();
    } else if (millisSinceLateEcho >= RESET_MILLIS || hasProvedFast(link)) {
      timeoutMillis = MIN_TIMEOUT_MILLIS;
    }
    return isMeasuredLinkSlow;
  }

  /** One direction proves nothing, since an uplink may be slow in the other. */
  private boolean hasProvedFast(MessageLink link) {
    return !hasMeasuredLinkBeenLate
        && link.getReceivedBytes() - receivedBytesAtStart >= RESET_BYTES
        && link.getDeliveredBytes() - deliveredBytesAtStart >= RESET_BYTES;
  }
}
