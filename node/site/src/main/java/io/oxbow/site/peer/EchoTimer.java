package io.oxbow.site.peer;

import io.oxbow.replication.MessageLink;
import org.jspecify.annotations.Nullable;

/** Measures by echoes how long the messages of a link queue. Owned by the main loop. */
final class EchoTimer {
  /** An echo that has queued for this long is late. */
  static final long LATE_MILLIS = 5000;

  private static final long ECHO_INTERVAL_MILLIS = 1000;

  private @Nullable MessageLink measuredLink;
  private long millisSinceRequest;
  private long receivedBytesAtRequest;

  boolean isMeasuring(MessageLink link) {
    return link.equals(measuredLink);
  }

  /** Returns how much longer than a round trip the current echo has taken. */
  long getQueuedMillis() {
    return measuredLink == null ? 0 : millisSinceRequest - measuredLink.getMinRoundTripMillis();
  }

  /**
   * Measures {@code link} for one tick, and returns whether its echo is late. That of a fast link
   * never is, since such a link is merely busy with a bulk transfer.
   */
  boolean checkLate(MessageLink link, long elapsedMillis) {
    millisSinceRequest += elapsedMillis;
    long intervalMillis = link.scaleIntervalMillis(ECHO_INTERVAL_MILLIS);
    if (!isMeasuring(link)
        || (!link.getEchoes().awaitsEcho() && millisSinceRequest >= intervalMillis)) {
      measuredLink = link;
      millisSinceRequest = 0;
      receivedBytesAtRequest = link.getReceivedBytes();
      link.getEchoes().requestEcho();
    }
    return link.getEchoes().awaitsEcho()
        && getQueuedMillis() >= LATE_MILLIS
        && getReceivedBytesPerSecond(link) < MessageLink.SLOW_BYTES_PER_SECOND;
  }

  /** Takes {@code millis} of an outage out of the current echo's delay and of the rate. */
  void excludeOutage(long millis) {
    millisSinceRequest = Math.max(0, millisSinceRequest - millis);
  }

  /** Returns the rate at which the measured {@code link} has received since the echo's request. */
  long getReceivedBytesPerSecond(MessageLink link) {
    return (link.getReceivedBytes() - receivedBytesAtRequest)
        * 1000
        / Math.max(1, millisSinceRequest);
  }
}
