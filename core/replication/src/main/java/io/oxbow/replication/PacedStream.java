package io.oxbow.replication;

import com.google.protobuf.ByteString;
import io.oxbow.replication.wire.Envelope;
import io.oxbow.replication.wire.Heartbeat;
import io.oxbow.replication.wire.Probe;
import io.oxbow.replication.wire.ProbeReply;
import io.oxbow.replication.wire.ResumeOffer;
import io.oxbow.runtime.Clock;
import io.oxbow.runtime.Link;
import io.oxbow.runtime.LinkActivity;
import org.jspecify.annotations.Nullable;

/**
 * Carries the messages of a link between two locations in resumable fragments, within a window that
 * follows the measured link. The queue is therefore here, and not in a router that the site's other
 * links share. Owned by the link's loop.
 */
final class PacedStream {
  private static final int MAX_TIMEOUT_MILLIS = 48_000;

  private final Clock clock;
  private final Link link;
  private final LinkActivity activity;
  private final LinkMeter meter = new LinkMeter();
  private final FragmentSender sender = new FragmentSender();
  private final FragmentReceiver receiver;
  private long peerSaturatedBytesPerSecond;
  private int ownTimeoutMillis;
  private int peerTimeoutMillis;
  private boolean hasSentPadding;

  /** Starts on a link that has just opened. */
  PacedStream(Clock clock, Link link, LinkActivity activity, FragmentReceiver receiver) {
    this.clock = clock;
    this.link = link;
    this.activity = activity;
    this.receiver = receiver;
    link.setFragmentBytes(meter.getFragmentBytes());
    ResumeOffer offer = receiver.createOffer();
    if (offer != null) {
      sendDirectly(Envelope.newBuilder().setResumeOffer(offer));
    }
    sendProbe();
  }

  LinkMeter getMeter() {
    return meter;
  }

  long getQueuedBytes() {
    return sender.getQueuedBytes();
  }

  int getPartialMessageBytes() {
    return receiver.getPrefixBytes();
  }

  /** Returns the longer {@link MessageAge} of the two directions. */
  long getMessageAgeMillis() {
    return Math.max(sender.getAge().getMillis(), receiver.getAge().getMillis());
  }

  /**
   * Returns the rate of the slower saturated direction, or {@link Long#MAX_VALUE} if neither is.
   */
  long getSaturatedBytesPerSecond() {
    long own = meter.getSaturatedBytesPerSecond();
    return Math.min(
        own > 0 ? own : Long.MAX_VALUE,
        peerSaturatedBytesPerSecond > 0 ? peerSaturatedBytesPerSecond : Long.MAX_VALUE);
  }

  /** Returns the longer of the timeouts that the two ends have announced, or 0. */
  int getAnnouncedTimeoutMillis() {
    return Math.max(ownTimeoutMillis, peerTimeoutMillis);
  }

  /** Tells the other end if {@code timeoutMillis} has changed. */
  void announceTimeout(long timeoutMillis) {
    int limitedMillis = Math.clamp(timeoutMillis, 0, MAX_TIMEOUT_MILLIS);
    if (limitedMillis < ownTimeoutMillis) {
      // The other end has been sending its heartbeats for the longer timeout.
      activity.resetSilence();
    }
    if (limitedMillis != ownTimeoutMillis) {
      ownTimeoutMillis = limitedMillis;
      sendProbe();
    }
  }

  void sendMessage(byte[] message) {
    if (meter.needsLeadingProbe(message.length)) {
      sendProbe();
    }
    sender.addMessage(message);
    fillWindow();
  }

  /** Sends {@code byteCount} bytes of padding beyond the window, once, to measure the rate. */
  void measureRate(int byteCount) {
    if (!hasSentPadding && meter.getSaturatedBytesPerSecond() == 0) {
      hasSentPadding = true;
      sendProbe();
      ByteString padding = ByteString.copyFrom(new byte[byteCount]);
      meter.recordBytes(byteCount, clock.getMonotonicMillis());
      sendDirectly(Envelope.newBuilder().setHeartbeat(Heartbeat.newBuilder().setPadding(padding)));
      sendProbe();
    }
  }

  void handleTick() {
    if (meter.isProbeUseful()) {
      sendProbe();
    }
  }

  /** Takes {@code message} if it is a probe, a reply or an offer, and returns whether it was. */
  boolean handleControlMessage(Envelope message) {
    switch (message.getBodyCase()) {
      case PROBE -> {
        peerSaturatedBytesPerSecond = message.getProbe().getSaturatedBytesPerSecond();
        peerTimeoutMillis =
            Math.clamp(message.getProbe().getTimeoutMillis(), 0, MAX_TIMEOUT_MILLIS);
        // Replies that the peer does not read must not accumulate here.
        if (link.getQueuedBytes() >= Link.MAX_MESSAGE_BYTES) {
          link.close();
        }
        sendDirectly(
            Envelope.newBuilder()
                .setProbeReply(
                    ProbeReply.newBuilder().setArrivalMillis(clock.getMonotonicMillis())));
      }
      case PROBE_REPLY -> {
        meter.recordReply(message.getProbeReply().getArrivalMillis(), clock.getMonotonicMillis());
        link.setFragmentBytes(meter.getFragmentBytes());
        fillWindow();
      }
      case RESUME_OFFER -> sender.setOffer(message.getResumeOffer());
      default -> {
        return false;
      }
    }
    return true;
  }

  /** Returns the encoded message that the fragment in {@code envelope} completes, or null. */
  @Nullable ByteString addFragment(Envelope envelope) {
    return receiver.addFragment(envelope.getFragment(), clock.getMonotonicMillis());
  }

  void close() {
    receiver.close();
  }

  private void fillWindow() {
    while (!sender.isEmpty() && meter.isWindowOpen()) {
      long nowMillis = clock.getMonotonicMillis();
      byte[] envelope = sender.takeEnvelope(meter.getFragmentBytes(), nowMillis);
      activity.sendMessage(envelope);
      meter.recordBytes(envelope.length, nowMillis);
      if (meter.isSegmentFull()) {
        sendProbe();
      }
    }
  }

  private void sendProbe() {
    meter.recordProbe(clock.getMonotonicMillis());
    sendDirectly(
        Envelope.newBuilder()
            .setProbe(
                Probe.newBuilder()
                    .setTimeoutMillis(ownTimeoutMillis)
                    .setSaturatedBytesPerSecond(meter.getSaturatedBytesPerSecond())));
  }

  private void sendDirectly(Envelope.Builder message) {
    activity.sendMessage(message.build().toByteArray());
  }
}
