package io.oxbow.runtime;

import org.jspecify.annotations.Nullable;

/**
 * A connection that delivers whole messages in order. It may stall or close at any time, losing a
 * suffix of what was sent. Use it only on the loop that its listener runs on.
 */
public interface Link {
  /** The largest message that a link carries. */
  int MAX_MESSAGE_BYTES = 64 << 20;

  /** Returns the authenticated name of the node at the other end. */
  String getPeerName();

  /** Returns the authenticated site of the node at the other end; "hq" for a commit node. */
  String getPeerSite();

  /** Returns the id of the other end's certificate, from {@code onOpen} on; null without TLS. */
  default @Nullable String getPeerCredentialId() {
    return null;
  }

  /** Returns whether the other end is at another site than this node. */
  boolean isRemote();

  /** Returns the negotiated {@link LinkProtocol} version. It is valid from {@code onOpen} on. */
  int getProtocolVersion();

  /** Queues {@code message}, which must not be modified afterwards. A closed link drops it. */
  void send(byte[] message);

  /** Starts to transmit the queued messages now, and not when the loop's current task ends. */
  default void flush() {}

  /**
   * Lets the other end read what has arrived after about each {@code byteCount} bytes. A whole TLS
   * record would take 8 s at 16 kbit/s.
   */
  default void setFragmentBytes(int byteCount) {}

  /**
   * Limits the interval between the retransmissions of a packet to {@code extraMillis} more than
   * two round trips, where the system supports that. 0 restores the system's limit.
   */
  default void limitRetransmissionInterval(long extraMillis) {}

  /** Returns how many sent bytes the operating system has not taken yet. */
  long getQueuedBytes();

  /**
   * Returns how many bytes of an incomplete message have arrived. It tells a slow link, which must
   * stay open, from a silent one.
   */
  default long getPartialMessageBytes() {
    return 0;
  }

  /** Returns how long the last step of the set-up took, at the end that connected. */
  default long getHandshakeRoundTripMillis() {
    return 0;
  }

  /** Returns why either end refused the link, or null if it works or was merely lost. */
  default @Nullable String getHandshakeFailure() {
    return null;
  }

  /** Makes {@link #close} drop the unsent bytes, which would compete with the next link. */
  default void discardUnsent() {}

  /** Closes the link. The listener gets no further message, and later one {@code onClose}. */
  void close();
}
