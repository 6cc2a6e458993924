package io.oxbow.bench.commit;

import io.oxbow.cluster.proxy.UplinkTraffic;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.runtime.Channel;
import io.oxbow.runtime.EventLoop;
import io.oxbow.runtime.Link;
import io.oxbow.runtime.LinkListener;
import io.oxbow.runtime.Network;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Gives one site's links the delay and the bandwidth of an uplink, without a proxy's sockets. Owned
 * by the site's loop, which calls {@link #deliverMessages} every millisecond.
 */
final class ShapedNetwork implements Network {
  /** TCP and TLS take one each before the transport's own handshake. */
  private static final int HANDSHAKE_ROUND_TRIPS = 2;

  private final Network network;
  private final ShapedPath upstream = new ShapedPath();
  private final ShapedPath downstream = new ShapedPath();
  private long handshakeMillis;

  ShapedNetwork(Network network) {
    this.network = network;
  }

  void setUplink(UplinkShape uplink) {
    upstream.setUplink(uplink);
    downstream.setUplink(uplink);
    handshakeMillis = HANDSHAKE_ROUND_TRIPS * uplink.roundTrip().toMillis();
  }

  /** Any thread may call it. */
  UplinkTraffic getTraffic() {
    return new UplinkTraffic(upstream.getTransmittedBytes(), downstream.getTransmittedBytes());
  }

  void deliverMessages(long nowNanos) {
    upstream.deliverMessages(nowNanos);
    downstream.deliverMessages(nowNanos);
  }

  @Override
  public void listen(Channel channel, EventLoop loop, LinkListener listener) {
    throw new UnsupportedOperationException("a stand-in accepts no link of channel " + channel);
  }

  @Override
  public Link connect(String nodeName, Channel channel, EventLoop loop, LinkListener listener) {
    ShapedLink link = new ShapedLink(nodeName, listener);
    loop.schedule(handshakeMillis, () -> link.connect(channel, loop));
    return link;
  }

  private final class ShapedLink implements Link, LinkListener {
    private final String peerName;
    private final LinkListener listener;
    private final ShapedPath.Flow output = upstream.new Flow();
    private final ShapedPath.Flow input = downstream.new Flow();
    private @Nullable Link socket;
    private boolean closed;

    ShapedLink(String peerName, LinkListener listener) {
      this.peerName = peerName;
      this.listener = listener;
    }

    void connect(Channel channel, EventLoop loop) {
      if (closed) {
        listener.onClose(this);
      } else {
        socket = network.connect(peerName, channel, loop, this);
      }
    }

    @Override
    public String getPeerName() {
      return peerName;
    }

    @Override
    public String getPeerSite() {
      return Catalog.HEADQUARTERS;
    }

    @Override
    public boolean isRemote() {
      return true;
    }

    @Override
    public int getProtocolVersion() {
      return Objects.requireNonNull(socket).getProtocolVersion();
    }

    @Override
    public void send(byte[] message) {
      Link target = socket;
      if (target != null && !closed) {
        output.sendMessage(message.length, System.nanoTime(), () -> target.send(message));
      }
    }

    @Override
    public long getQueuedBytes() {
      return output.getQueuedBytes() + (socket == null ? 0 : socket.getQueuedBytes());
    }

    @Override
    public long getPartialMessageBytes() {
      return input.getPartialBytes();
    }

    @Override
    public void close() {
      if (socket != null && !closed) {
        output.sendMessage(0, System.nanoTime(), socket::close);
      }
      closed = true;
    }

    @Override
    public void onOpen(Link link) {
      deliverUnlessClosed(0, () -> listener.onOpen(this));
    }

    @Override
    public void onMessage(Link link, byte[] message) {
      deliverUnlessClosed(message.length, () -> listener.onMessage(this, message));
    }

    @Override
    public void onClose(Link link) {
      input.sendMessage(0, System.nanoTime(), () -> listener.onClose(this));
    }

    private void deliverUnlessClosed(int sizeBytes, Runnable event) {
      input.sendMessage(
          sizeBytes,
          System.nanoTime(),
          () -> {
            if (!closed) {
              event.run();
            }
          });
    }
  }
}
