package io.oxbow.site.peer;

import io.oxbow.replication.MessageLink;
import io.oxbow.replication.wire.Envelope;
import io.oxbow.replication.wire.PathTrial;
import io.oxbow.runtime.Channel;
import io.oxbow.runtime.Environment;

/**
 * Sends padding over a link to another member, beside a slow link, to tell a slow member from a
 * slow uplink. Owned by the main loop.
 */
final class LinkTrial implements MessageLink.Handler {
  private static final int MAX_PADDING_BYTES = 32 << 10;

  /** The other member must be this many times as fast. */
  private static final int MIN_SPEEDUP = 2;

  /** The echo is polled at each tick. */
  private static final long MIN_TRANSFER_MILLIS = 200;

  private final MessageLink link;
  private final boolean isUpload;
  private final int paddingBytes;
  private long remainingMillis;
  private boolean isEnded;

  /** Starts a trial of a member against a link with the measurements in {@code parameters}. */
  LinkTrial(Environment environment, PathTrial parameters) {
    isUpload = parameters.getIsUpload();
    long bytesPerSecond =
        Math.max(parameters.getSlowBytesPerSecond(), MessageLink.MIN_PADDING_BYTES);
    paddingBytes = Math.clamp(bytesPerSecond, MessageLink.MIN_PADDING_BYTES, MAX_PADDING_BYTES);
    remainingMillis =
        parameters.getRoundTripMillis()
            + Math.max(MIN_TRANSFER_MILLIS, paddingBytes * 1000L / bytesPerSecond / MIN_SPEEDUP);
    link =
        MessageLink.connect(
            environment,
            environment.getMainLoop(),
            MessageLink.Timeouts.DEFAULT,
            parameters.getMemberName(),
            Channel.FEED,
            this);
  }

  String getMemberName() {
    return link.getPeerName();
  }

  boolean isEnded() {
    return isEnded;
  }

  /** Returns whether the member has proved faster. The trial then ends, as it does when late. */
  boolean checkFaster(long elapsedMillis) {
    if (!link.isOpen()) {
      return false;
    }
    boolean isFaster = !link.getEchoes().awaitsEcho();
    remainingMillis -= elapsedMillis;
    if (isFaster || remainingMillis < 0) {
      link.close();
    }
    return isFaster;
  }

  void close() {
    link.close();
  }

  @Override
  public boolean extendAttempt(MessageLink attempt) {
    return true;
  }

  @Override
  public void onOpen(MessageLink opened) {
    opened.getEchoes().requestPaddedEcho(isUpload ? paddingBytes : 0, isUpload ? 0 : paddingBytes);
  }

  @Override
  public void onMessage(MessageLink source, Envelope message) {}

  @Override
  public void onClose(MessageLink closed) {
    isEnded = true;
  }
}
