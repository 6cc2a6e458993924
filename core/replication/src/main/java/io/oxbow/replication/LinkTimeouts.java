package io.oxbow.replication;

import io.oxbow.runtime.Link;

/**
 * Derives the silence timeout and the heartbeat interval of a {@link PacedStream} from its
 * measurements and those of its path. Owned by the link's loop.
 *
 * <p>On a slow or long path, a new link costs more than the wait for a lost packet or for the end
 * of a short outage. Each end then announces a longer timeout, and both use the longer of the two.
 * See journal/lossy-uplinks.md.
 */
final class LinkTimeouts {
  /** A heartbeat may wait for this many bytes of the site's other connections. */
  private static final long QUEUED_BYTES = 16 << 10;

  /** Four times what a site's two handshakes and its lost windows cost. */
  private static final long RECONNECTION_BYTES = 64 << 10;

  /** The queue of a saturated path, and a retransmission that waits in it. */
  private static final long QUEUE_MILLIS = 4000;

  private static final int LOSS_ROUND_TRIPS = 4;

  /** Announcements are multiples of this, so that they rarely change. */
  private static final long ANNOUNCEMENT_STEP_MILLIS = 4000;

  /** Two heartbeats a second on each link would take a quarter of 16 kbit/s. */
  private static final int HEARTBEATS_PER_TIMEOUT = 8;

  private static final long MIN_RETRANSMISSION_MILLIS = 1000;

  /** Two packets at 16 kbit/s. */
  private static final long UNKNOWN_TRANSFER_MILLIS = 1500;

  private final MessageLink.Timeouts defaults;
  private final Link link;
  private final PacedStream stream;
  private final PathEstimate path;
  private final long openMillis;

  /** Stands for the round trip until that is measured. */
  private long assumedRoundTripMillis;

  private long reportedBytesPerSecond;
  private long retransmissionLimitMillis;

  LinkTimeouts(
      MessageLink.Timeouts defaults,
      Link link,
      PacedStream stream,
      PathEstimate path,
      long nowMillis) {
    this.defaults = defaults;
    this.link = link;
    this.stream = stream;
    this.path = path;
    openMillis = nowMillis;
    assumedRoundTripMillis = link.getHandshakeRoundTripMillis();
  }

  void setAssumedRoundTripMillis(long millis) {
    assumedRoundTripMillis = millis;
  }

  long getRoundTripMillis() {
    LinkMeter meter = stream.getMeter();
    return meter.hasRoundTrip() ? meter.getRoundTripMillis() : assumedRoundTripMillis;
  }

  long getMinRoundTripMillis() {
    LinkMeter meter = stream.getMeter();
    return meter.hasRoundTrip() ? meter.getMinRoundTripMillis() : assumedRoundTripMillis;
  }

  long getSilenceTimeoutMillis() {
    return Math.max(getExpectedSilenceMillis(), stream.getAnnouncedTimeoutMillis());
  }

  /**
   * Returns the longest silence of a path that is up. A lost packet stops a connection for about
   * three round trips, two of them with its queue.
   */
  long getExpectedSilenceMillis() {
    long transferMillis =
        Math.min(
            MessageLink.MAX_STEP_MILLIS, QUEUED_BYTES * 1000 / stream.getSaturatedBytesPerSecond());
    return Math.max(
        Math.max(defaults.silenceMillis(), 3 * getMinIntervalMillis()),
        getMinRoundTripMillis() + 2 * getRoundTripMillis() + transferMillis);
  }

  /** Returns the least interval of heartbeats and other periodic messages. */
  long getMinIntervalMillis() {
    return stream.getAnnouncedTimeoutMillis() / HEARTBEATS_PER_TIMEOUT;
  }

  /** Returns the timeout that this end requires, or 0 if the default suffices. */
  long computeAnnouncementMillis() {
    long millis =
        LOSS_ROUND_TRIPS * getMinRoundTripMillis()
            + (path.isSlow() ? QUEUE_MILLIS + path.computeTransferMillis(RECONNECTION_BYTES) : 0);
    return millis <= defaults.silenceMillis()
        ? 0
        : Math.ceilDiv(millis, ANNOUNCEMENT_STEP_MILLIS) * ANNOUNCEMENT_STEP_MILLIS;
  }

  void handleTick(long nowMillis) {
    long saturatedBytesPerSecond = stream.getSaturatedBytesPerSecond();
    long bytesPerSecond = stream.getMeter().getBytesPerSecond();
    if (saturatedBytesPerSecond != Long.MAX_VALUE) {
      path.recordSaturatedRate(saturatedBytesPerSecond, nowMillis);
    } else if (bytesPerSecond > reportedBytesPerSecond) {
      path.recordLowerBound(bytesPerSecond, nowMillis);
    }
    reportedBytesPerSecond = bytesPerSecond;
    path.expireRate(openMillis, nowMillis);
    limitRetransmissionInterval();
  }

  /**
   * TCP's backoff would leave a slow path unused for as long as its outage has lasted, and each
   * outage lengthens the first timeout of the next.
   */
  private void limitRetransmissionInterval() {
    long millis =
        MIN_RETRANSMISSION_MILLIS
            + (path.isSlow()
                ? path.computeTransferMillis(2 * LinkMeter.PACKET_BYTES)
                : UNKNOWN_TRANSFER_MILLIS);
    long limitMillis = stream.getAnnouncedTimeoutMillis() > 0 ? millis : 0;
    if (Math.abs(limitMillis - retransmissionLimitMillis) > retransmissionLimitMillis / 4) {
      retransmissionLimitMillis = limitMillis;
      link.limitRetransmissionInterval(limitMillis);
    }
  }
}
