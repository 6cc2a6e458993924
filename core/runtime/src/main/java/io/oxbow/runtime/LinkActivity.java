package io.oxbow.runtime;

/**
 * Measures the silence of a link, and sends heartbeats while it is idle. It counts its owner's
 * ticks instead of elapsed time, so that a pause of this node is not taken for the peer's silence.
 * Owned by the link's loop.
 */
public final class LinkActivity {
  private final Link link;
  private final byte[] heartbeat;
  private boolean hasSentSinceTick;
  private boolean isReceiving;
  private long partialBytes;
  private long silentTickCount;

  /** Creates a monitor that shares {@code heartbeat}, which must not be modified. */
  public LinkActivity(Link link, byte[] heartbeat) {
    this.link = link;
    this.heartbeat = heartbeat;
  }

  public void sendMessage(byte[] message) {
    hasSentSinceTick = true;
    link.send(message);
  }

  /** Records that a whole message has arrived, or that the link has opened. */
  public void resetSilence() {
    silentTickCount = 0;
    partialBytes = 0;
  }

  /** Returns the number of consecutive ticks, including this one, in which nothing has arrived. */
  public long recordTick() {
    long previousBytes = partialBytes;
    partialBytes = link.getPartialMessageBytes();
    isReceiving = partialBytes > previousBytes;
    silentTickCount = isReceiving ? 0 : silentTickCount + 1;
    return silentTickCount;
  }

  /** Returns whether an incomplete message grew during the last tick. */
  public boolean isReceiving() {
    return isReceiving;
  }

  /** Sends a heartbeat unless a message was sent since the previous call. */
  public void sendHeartbeatIfIdle() {
    if (!hasSentSinceTick) {
      link.send(heartbeat);
    }
    hasSentSinceTick = false;
  }
}
