package io.oxbow.replication;

/**
 * Times the steps of one connection attempt, and derives their timeouts. The first step is the
 * connection, and the others are the replies of the other end's process. Owned by the link's loop.
 */
final class LinkSetUp {
  /** What a TLS handshake sends, in both directions together. */
  private static final long HANDSHAKE_BYTES = 4 << 10;

  private static final int HANDSHAKE_ROUND_TRIPS = 2;

  /** A handshake whose bytes took less time says nothing of the path's rate. */
  private static final long MIN_TRANSFER_MILLIS = 1000;

  /** A step may wait for this many bytes of the path's other links. */
  private static final long QUEUED_BYTES = 16 << 10;

  /** The retransmission of a lost packet arrives after about this many round trips. */
  private static final int LOSS_ROUND_TRIPS = 4;

  private final long startMillis;
  private long stepEndMillis;
  private long connectStepMillis;
  private long longestReplyStepMillis;
  private int stepCount;

  LinkSetUp(long nowMillis) {
    startMillis = nowMillis;
    stepEndMillis = nowMillis;
  }

  MessageLink.Stage getStage() {
    return switch (stepCount) {
      case 0 -> MessageLink.Stage.CONNECTING;
      case 1 -> MessageLink.Stage.CONNECTED;
      default -> MessageLink.Stage.ANSWERED;
    };
  }

  long getStartMillis() {
    return startMillis;
  }

  void recordStep(long nowMillis) {
    if (stepCount++ == 0) {
      connectStepMillis = nowMillis - startMillis;
    } else {
      longestReplyStepMillis = Math.max(longestReplyStepMillis, nowMillis - stepEndMillis);
    }
    stepEndMillis = nowMillis;
  }

  /**
   * Returns the silence after which another node is worth an attempt. A connection costs a packet,
   * but a second handshake delays the first, so the later steps follow the earlier ones.
   */
  long computeStepTimeoutMillis(long connectMillis, PathEstimate path) {
    long extraMillis =
        path.computeTransferMillis(QUEUED_BYTES)
            + connectStepMillis * 5 / 4
            + 3 * longestReplyStepMillis;
    return stepCount == 0
        ? connectMillis
        : Math.max(
            connectMillis, Math.min(connectMillis + extraMillis, MessageLink.MAX_STEP_MILLIS));
  }

  /** Returns the silence after which an attempt that was extended ends. */
  long computeExtendedTimeoutMillis() {
    return Math.clamp(
        LOSS_ROUND_TRIPS * Math.max(connectStepMillis, longestReplyStepMillis),
        MessageLink.MAX_STEP_MILLIS,
        MessageLink.MAX_SET_UP_SILENCE_MILLIS);
  }

  /** Tells {@code path} if the handshake, which has just ended, has waited for its bytes. */
  void reportRate(PathEstimate path, long lastRoundTripMillis, long nowMillis) {
    long roundTripMillis = Math.min(connectStepMillis, lastRoundTripMillis);
    long transferMillis =
        nowMillis - startMillis - connectStepMillis - HANDSHAKE_ROUND_TRIPS * roundTripMillis;
    // On a long path, the excess is more likely a retransmission.
    if (stepCount > 0
        && transferMillis >= MIN_TRANSFER_MILLIS
        && roundTripMillis < MessageLink.LONG_ROUND_TRIP_MILLIS) {
      path.recordHandshakeRate(HANDSHAKE_BYTES * 1000 / transferMillis, nowMillis);
    }
  }
}
