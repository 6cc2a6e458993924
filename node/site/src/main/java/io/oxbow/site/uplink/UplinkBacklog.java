package io.oxbow.site.uplink;

import io.oxbow.replication.MessageLink;
import io.oxbow.site.peer.ReconnectingLink;

/** Measures the rate of a slow uplink while data waits for it. Owned by the main loop. */
final class UplinkBacklog {
  /** Longer than the interval between the end of an upload and the start of its frame. */
  private static final long IDLE_TIMEOUT_MILLIS = 3000;

  /** A link that competes with others gets a part of the rate, so the highest is kept this long. */
  private static final long HOLD_MILLIS = 30_000;

  private final ReconnectingLink feed;
  private final ReconnectingLink upload;
  private long bytesPerSecond;

  /** The time of the transfers that have measured less than {@link #bytesPerSecond}. */
  private long heldMillis;

  private long idleMillis = IDLE_TIMEOUT_MILLIS;

  UplinkBacklog(ReconnectingLink feed, ReconnectingLink upload) {
    this.feed = feed;
    this.upload = upload;
  }

  /** Returns the rate, rounded down to a power of two, or 0 if the uplink is fast, idle or cut. */
  long getBytesPerSecond() {
    return idleMillis < IDLE_TIMEOUT_MILLIS && bytesPerSecond < MessageLink.SLOW_BYTES_PER_SECOND
        ? Long.highestOneBit(bytesPerSecond)
        : 0;
  }

  void handleTick(long elapsedMillis) {
    idleMillis += elapsedMillis;
    // A link that resumes a transfer keeps the previous rate until it has measured its own.
    long measuredBytesPerSecond = Math.min(measureTransfer(feed), measureTransfer(upload));
    if (measuredBytesPerSecond == Long.MAX_VALUE) {
      return;
    }
    heldMillis += elapsedMillis;
    if (measuredBytesPerSecond >= bytesPerSecond
        || heldMillis >= HOLD_MILLIS
        || bytesPerSecond >= MessageLink.SLOW_BYTES_PER_SECOND) {
      bytesPerSecond = measuredBytesPerSecond;
      heldMillis = 0;
    }
  }

  /** Returns the rate of the link's slow transfer, or {@link Long#MAX_VALUE} if it has none. */
  private long measureTransfer(ReconnectingLink connection) {
    MessageLink link = connection.getOpenLink();
    if (link == null
        || link.isSilent()
        || !connection.hasSlowTransfer()
        || !(link.isBacklogged() || link.isMessageArriving())) {
      return Long.MAX_VALUE;
    }
    idleMillis = 0;
    return link.getSaturatedBytesPerSecond();
  }
}
