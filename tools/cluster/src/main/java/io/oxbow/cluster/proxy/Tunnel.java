package io.oxbow.cluster.proxy;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpRequestDecoder;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One proxied connection, from its CONNECT request until both sockets have closed. Runs on the
 * client socket's event loop. Only the cluster's own link ports are valid destinations.
 */
final class Tunnel extends SimpleChannelInboundHandler<FullHttpRequest> {
  /** Loopback's automatic size would hide megabytes, which are seconds on a throttled link. */
  static final int RECEIVE_BUFFER_BYTES = 256 << 10;

  private final NetworkModel network;
  private final ProxyRoute source;
  private final Channel client;
  private final Set<Tunnel> openTunnels;
  private @Nullable ProxyRoute undialedDestination;
  private List<Relay> relays = List.of();

  Tunnel(NetworkModel network, ProxyRoute source, Channel client, Set<Tunnel> openTunnels) {
    this.network = network;
    this.source = source;
    this.client = client;
    this.openTunnels = openTunnels;
  }

  void start() {
    openTunnels.add(this);
    client.pipeline().addLast(new HttpRequestDecoder(), new HttpObjectAggregator(0), this);
  }

  /** Continues after the network's conditions have changed. Any thread may call it. */
  void notifyConditionChange() {
    client
        .eventLoop()
        .execute(
            () -> {
              dialUnlessCut();
              relays.forEach(Relay::transferData);
            });
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, FullHttpRequest request) {

    if (request.method().equals(HttpMethod.CONNECT)) {
      undialedDestination = network.findRoute(request.uri());
    }
    if (undialedDestination == null) {
      refuseRequest("403 Forbidden");
    }
    dialUnlessCut();
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    openTunnels.remove(this);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    var _ = context.close();
  }

  private void dialUnlessCut() {
    ProxyRoute destination = undialedDestination;
    if (destination == null) {
      return;
    }
    NetworkPath path = network.createPath(source, destination);
    if (!path.isCut()) {
      undialedDestination = null;
      var _ =
          client
              .eventLoop()
              .schedule(() -> dialNode(destination), path.getDelayNanos(), TimeUnit.NANOSECONDS);
    }
  }

  private void dialNode(ProxyRoute destination) {
    ChannelFuture dial =
        new Bootstrap()
            .group(client.eventLoop())
            .channel(NioSocketChannel.class)
            .option(ChannelOption.SO_RCVBUF, RECEIVE_BUFFER_BYTES)
            .handler(new ChannelInboundHandlerAdapter())
            .connect(destination.host(), destination.linkPort());
    var _ =
        dial.addListener(
            _ -> {
              if (dial.isSuccess() && client.isActive()) {
                startRelays(dial.channel(), destination);
              } else {
                var _ = dial.channel().close();
                refuseRequest("502 Bad Gateway");
              }
            });
  }

  private void startRelays(Channel server, ProxyRoute destination) {
    Relay request = new Relay(client, server, network.createPath(source, destination));
    Relay response = new Relay(server, client, network.createPath(destination, source));
    relays = List.of(request, response);
    client.pipeline().remove(this);
    client.pipeline().remove(HttpObjectAggregator.class);
    client.pipeline().remove(HttpRequestDecoder.class);
    client.pipeline().addLast(new DestinationWatcher(response, server), request);
    server.pipeline().addLast(new DestinationWatcher(request, client), response);
    response.enqueueData(encodeResponse("200 Connection established"));
    response.transferData();
  }

  private void refuseRequest(String status) {
    var _ =
        client
            .writeAndFlush(encodeResponse(status + "\r\nContent-Length: 0"))
            .addListener(ChannelFutureListener.CLOSE);
  }

  private static ByteBuf encodeResponse(String head) {
    return Unpooled.copiedBuffer("HTTP/1.1 " + head + "\r\n\r\n", US_ASCII);
  }

  /** Tells the relay that writes to a channel when that channel drains or closes. */
  private final class DestinationWatcher extends ChannelInboundHandlerAdapter {
    private final Relay writer;
    private final Channel otherChannel;

    DestinationWatcher(Relay writer, Channel otherChannel) {
      this.writer = writer;
      this.otherChannel = otherChannel;
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
      if (context.channel().isWritable()) {
        // Netty raises this event inside a flush, which the relay itself may have started.
        context.executor().execute(writer::transferData);
      }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      writer.transferData();
      if (!otherChannel.isActive()) {
        openTunnels.remove(Tunnel.this);
      }
      context.fireChannelInactive();
    }
  }
}
