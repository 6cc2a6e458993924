package io.oxbow.replication;

import com.google.protobuf.ByteString;
import io.oxbow.replication.wire.Envelope;
import io.oxbow.replication.wire.Heartbeat;
import io.oxbow.runtime.Link;
import io.oxbow.runtime.LinkActivity;

/** Requests and answers the echoes of one {@link MessageLink}. Owned by the link's loop. */
public final class LinkEchoes {
  private static final int MAX_PADDING_BYTES = 64 << 10;

  private final MessageLink link;
  private final LinkActivity activity;
  private long sentBytes;
  private long sentBytesAtRequest;
  private long deliveredBytes;
  private boolean awaitsEcho;

  LinkEchoes(MessageLink link, LinkActivity activity) {
    this.link = link;
    this.activity = activity;
  }

  public boolean awaitsEcho() {
    return awaitsEcho;
  }

  /** Returns the bytes that were sent before the last echo request that has been answered. */
  public long getDeliveredBytes() {
    return deliveredBytes;
  }

  /** Requests an echo, which waits behind the queued messages of both directions. */
  public void requestEcho() {
    awaitsEcho = true;
    sentBytesAtRequest = sentBytes;
    link.send(Envelope.newBuilder().setHeartbeat(Heartbeat.newBuilder().setRequestsEcho(true)));
  }

  /** Requests an echo that passes the queued messages, with padding in each direction. */
  public void requestPaddedEcho(int sentPaddingBytes, int echoPaddingBytes) {
    awaitsEcho = true;
    sendPadded(
        Heartbeat.newBuilder().setRequestsEcho(true).setEchoPaddingBytes(echoPaddingBytes),
        sentPaddingBytes);
  }

  void recordSentBytes(int byteCount) {
    sentBytes += byteCount;
  }

  void handleHeartbeat(Heartbeat heartbeat) {
    if (heartbeat.getIsEcho()) {
      awaitsEcho = false;
      deliveredBytes = sentBytesAtRequest;
    }
    // Echoes that the peer does not read must not accumulate here.
    if (heartbeat.getRequestsEcho() && link.getQueuedBytes() < Link.MAX_MESSAGE_BYTES) {
      Heartbeat.Builder echo = Heartbeat.newBuilder().setIsEcho(true);
      if (heartbeat.getEchoPaddingBytes() == 0) {
        link.send(Envelope.newBuilder().setHeartbeat(echo));
      } else {
        sendPadded(echo, heartbeat.getEchoPaddingBytes());
      }
    }
  }

  private void sendPadded(Heartbeat.Builder heartbeat, int paddingBytes) {
    heartbeat.setPadding(
        ByteString.copyFrom(new byte[Math.clamp(paddingBytes, 0, MAX_PADDING_BYTES)]));
    activity.sendMessage(Envelope.newBuilder().setHeartbeat(heartbeat).build().toByteArray());
  }
}
