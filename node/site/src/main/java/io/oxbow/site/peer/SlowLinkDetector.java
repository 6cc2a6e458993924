package io.oxbow.site.peer;

import io.oxbow.replication.MessageLink;
import io.oxbow.runtime.Metrics;

/**
 * Decides when the traffic between two peer sites moves to another link, because its messages queue
 * for long. A node whose links to a site are slow looks healthy otherwise. Owned by the main loop.
 *
 * <p>A slow uplink looks the same, and a move probably discards the message in transit. So each
 * move multiplies the timeout, and only the first may discard more than a second of the link's
 * work.
 */
final class SlowLinkDetector {
  private static final long MIN_TIMEOUT_MILLIS = EchoTimer.LATE_MILLIS;
  private static final long TIMEOUT_FACTOR = 4;

  /** The timeout returns to its minimum after an open link has had no late echo for this long. */
  private static final long RESET_MILLIS = 60_000;

  /** It also returns once a link has carried this much each way without a late echo. */
  private static final long RESET_BYTES =
      MessageLink.SLOW_BYTES_PER_SECOND * MIN_TIMEOUT_MILLIS / 1000;

  private static final long MAX_DISCARDED_MILLIS = 1000;

  private final Metrics.Counter moves;
  private final EchoTimer echoes = new EchoTimer();
  private long millisSinceLateEcho;
  private long receivedBytesAtStart;
  private long deliveredBytesAtStart;

  /** Whether the link has had a late echo since it was selected. */
  private boolean hasMeasuredLinkBeenLate;

  private long millisWithoutLink;
  private long timeoutMillis = MIN_TIMEOUT_MILLIS;

  SlowLinkDetector(Metrics metrics) {
    moves = getMoveCounter(metrics);
  }

  static Metrics.Counter getMoveCounter(Metrics metrics) {
    return metrics.getCounter("site_slow_link_moves", "Slow links moved to another node");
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
    if (millisWithoutLink > 0 || !echoes.isMeasuring(link)) {
      hasMeasuredLinkBeenLate = false;
      receivedBytesAtStart = link.getReceivedBytes();
      deliveredBytesAtStart = link.getEchoes().getDeliveredBytes();
    }
    millisWithoutLink = 0;
    boolean isLate = echoes.checkLate(link, elapsedMillis);
    millisSinceLateEcho = isLate ? 0 : millisSinceLateEcho + elapsedMillis;
    hasMeasuredLinkBeenLate |= isLate;
    long maxDiscardedMillis =
        MAX_DISCARDED_MILLIS + (timeoutMillis == MIN_TIMEOUT_MILLIS ? 2 * MIN_TIMEOUT_MILLIS : 0);
    boolean isSlow =
        isLate
            && echoes.getQueuedMillis() >= timeoutMillis
            && link.getMessageAgeMillis() <= maxDiscardedMillis;
    if (isSlow) {
      timeoutMillis *= TIMEOUT_FACTOR;
      moves.increment();
    } else if (millisSinceLateEcho >= RESET_MILLIS || hasProvedFast(link)) {
      timeoutMillis = MIN_TIMEOUT_MILLIS;
    }
    return isSlow;
  }

  /** One direction proves nothing, since an uplink may be slow in the other. */
  private boolean hasProvedFast(MessageLink link) {
    return !hasMeasuredLinkBeenLate
        && link.getReceivedBytes() - receivedBytesAtStart >= RESET_BYTES
        && link.getEchoes().getDeliveredBytes() - deliveredBytesAtStart >= RESET_BYTES;
  }
}
