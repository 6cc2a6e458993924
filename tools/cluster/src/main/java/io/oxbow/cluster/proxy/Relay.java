package io.oxbow.cluster.proxy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.util.concurrent.Future;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One direction of a tunnel: reads {@code source} and writes {@code destination} under the
 * conditions of a path. Runs on the event loop that both channels share.
 *
 * <p>A cut delivers nothing, not even the end of the stream. As with TCP's retransmissions, a
 * connection that both ends keep open through the cut loses no byte.
 */
final class Relay extends ChannelInboundHandlerAdapter {
  /** Reading stops while this much waits for a throttled or cut path. */
  private static final int MAX_UNSENT_BYTES = 128 << 10;

  /** The window: reading stops while this much is being delayed. */
  private static final int MAX_IN_FLIGHT_BYTES = 8 << 20;

  /** A segment without {@code data} is the end of the stream. */
  private record Segment(@Nullable ByteBuf data, long arrivalTimeNanos) {}

  private final Channel source;
  private final Channel destination;
  private final NetworkPath path;
  private final ArrayDeque<ByteBuf> unsent = new ArrayDeque<>();
  private final ArrayDeque<Segment> inFlight = new ArrayDeque<>();
  private int unsentBytes;
  private int inFlightBytes;
  private long nextSendTimeNanos = System.nanoTime();
  private boolean endUnsent;
  private @Nullable Future<?> timer;
  private long timerTimeNanos;

  Relay(Channel source, Channel destination, NetworkPath path) {
    this.source = source;
    this.destination = destination;
    this.path = path;
  }

  /** Queues {@code data} as if it had been read from the source. */
  void enqueueData(ByteBuf data) {
    unsent.add(data);
    unsentBytes += data.readableBytes();
  }

  /** Moves all data that the path's conditions allow now, and sets a timer for the rest. */
  void transferData() {
    if (!destination.isActive()) {
      discardData();
      endUnsent = false;
    } else if (!path.isCut()) {
      long nowNanos = System.nanoTime();
      sendData(nowNanos);
      deliverData(nowNanos);
      scheduleTimer(nowNanos);
    }
    source
        .config()
        .setAutoRead(
            unsentBytes < MAX_UNSENT_BYTES
                && inFlightBytes < MAX_IN_FLIGHT_BYTES
                && (destination.isWritable() || !destination.isActive()));
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    enqueueData((ByteBuf) message);
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    transferData();
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    if (path.isCut()) {
      // Nobody is left to retransmit what the cut dropped.
      discardData();
    }
    endUnsent = true;
    transferData();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    var _ = context.close();
  }

  private void sendData(long nowNanos) {
    while (!unsent.isEmpty() && nextSendTimeNanos - nowNanos <= 0) {
      ByteBuf head = unsent.element();
      int quantumBytes = path.getQuantumBytes();
      ByteBuf data =
          head.readableBytes() > quantumBytes
              ? head.readRetainedSlice(quantumBytes)
              : unsent.remove();
      int bytes = data.readableBytes();
      unsentBytes -= bytes;
      inFlightBytes += bytes;
      nextSendTimeNanos = nowNanos + path.scheduleTransmission(bytes, nowNanos);
      inFlight.add(new Segment(data, nextSendTimeNanos + path.getDelayNanos()));
    }
    if (endUnsent && unsent.isEmpty()) {
      endUnsent = false;
      inFlight.add(new Segment(null, nowNanos + path.getDelayNanos()));
    }
  }

  private void deliverData(long nowNanos) {
    boolean written = false;
    while (!inFlight.isEmpty() && inFlight.element().arrivalTimeNanos() - nowNanos <= 0) {
      ByteBuf data = inFlight.remove().data();
      if (data == null) {
        var _ = destination.write(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
      } else {
        inFlightBytes -= data.readableBytes();
        var _ = destination.write(data, destination.voidPromise());
      }
      written = true;
    }
    if (written) {
      destination.flush();
    }
  }

  private void scheduleTimer(long nowNanos) {
    long waitNanos = unsent.isEmpty() ? Long.MAX_VALUE : nextSendTimeNanos - nowNanos;
    if (!inFlight.isEmpty()) {
      waitNanos = Math.min(waitNanos, inFlight.element().arrivalTimeNanos() - nowNanos);
    }
    if (waitNanos == Long.MAX_VALUE) {
      return;
    }
    if (timer != null) {
      if (timerTimeNanos - nowNanos <= waitNanos) {
        return;
      }
      timer.cancel(false);
    }
    timerTimeNanos = nowNanos + waitNanos;
    timer = source.eventLoop().schedule(this::handleTimer, waitNanos, TimeUnit.NANOSECONDS);
  }

  private void handleTimer() {
    timer = null;
    transferData();
  }

  private void discardData() {
    unsent.forEach(ByteBuf::release);
    unsent.clear();
    for (Segment segment : inFlight) {
      if (segment.data() != null) {
        segment.data().release();
      }
    }
    inFlight.clear();
    unsentBytes = 0;
    inFlightBytes = 0;
  }
}
