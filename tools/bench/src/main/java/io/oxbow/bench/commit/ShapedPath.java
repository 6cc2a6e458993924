package io.oxbow.bench.commit;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicLong;

/**
 * One direction of a site's uplink. Its flows share the bandwidth a segment at a time, as TCP
 * connections do, and each message arrives half a round trip after its last segment was sent. Owned
 * by the site's loop.
 */
final class ShapedPath {
  /** The payload of one TLS record. */
  private static final int SEGMENT_BYTES = 16 << 10;

  /** A TLS 1.3 record's header, content type and tag, and the message's length prefix. */
  private static final int SEGMENT_OVERHEAD_BYTES = 26;

  private record Message(int sizeBytes, long sendNanos, Runnable onArrival) {}

  private record Arrival(long timeNanos, Runnable onArrival) {}

  /** One connection's messages, which arrive in order. */
  final class Flow {
    private final Queue<Message> messages = new ArrayDeque<>();
    private long queuedBytes;
    private int partialBytes;

    void sendMessage(int sizeBytes, long nowNanos, Runnable onArrival) {
      if (messages.isEmpty()) {
        activeFlows.add(this);
      }
      messages.add(new Message(sizeBytes, nowNanos, onArrival));
      queuedBytes += sizeBytes;
    }

    long getQueuedBytes() {
      return queuedBytes;
    }

    /** Returns how many bytes of the first queued message have been transmitted. */
    long getPartialBytes() {
      return partialBytes;
    }

    private void transmitSegment() {
      Message message = messages.element();
      int segmentBytes = Math.min(SEGMENT_BYTES, message.sizeBytes() - partialBytes);
      int wireBytes = segmentBytes + SEGMENT_OVERHEAD_BYTES;
      idleNanos = Math.max(idleNanos, message.sendNanos()) + uplink.computeTransmitNanos(wireBytes);
      transmittedBytes.addAndGet(wireBytes);
      queuedBytes -= segmentBytes;
      partialBytes += segmentBytes;
      if (partialBytes == message.sizeBytes()) {
        partialBytes = 0;
        messages.remove();
        arrivals.add(
            new Arrival(idleNanos + uplink.roundTrip().toNanos() / 2, message.onArrival()));
      }
      if (!messages.isEmpty()) {
        activeFlows.add(this);
      }
    }
  }

  private final Queue<Flow> activeFlows = new ArrayDeque<>();
  private final Queue<Arrival> arrivals = new ArrayDeque<>();
  private final AtomicLong transmittedBytes = new AtomicLong();
  private UplinkShape uplink = UplinkShape.UNLIMITED;

  /** When the last segment's transmission ends. */
  private long idleNanos = Long.MIN_VALUE;

  void setUplink(UplinkShape uplink) {
    this.uplink = uplink;
  }

  /** Any thread may call it. */
  long getTransmittedBytes() {
    return transmittedBytes.get();
  }

  /** Delivers what has arrived by {@code nowNanos}. A late call loses no bandwidth. */
  void deliverMessages(long nowNanos) {
    while (idleNanos <= nowNanos && !activeFlows.isEmpty()) {
      activeFlows.remove().transmitSegment();
    }
    while (!arrivals.isEmpty() && arrivals.peek().timeNanos() <= nowNanos) {
      arrivals.remove().onArrival().run();
    }
  }
}
