package io.oxbow.cluster.proxy;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.oxbow.fleet.ClusterException;
import java.net.InetAddress;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/** Listens on each node's proxy port, and tunnels its links. Thread-safe. */
public final class LinkProxy implements AutoCloseable {
  private static final int MAX_THREAD_COUNT = 8;

  private final NetworkModel network;
  private final Set<Tunnel> openTunnels = ConcurrentHashMap.newKeySet();
  private final EventLoopGroup eventLoops =
      new MultiThreadIoEventLoopGroup(
          Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, MAX_THREAD_COUNT),
          // The proxy stands for a network, which would not wait for a processor.
          new DefaultThreadFactory("proxy"),
          NioIoHandler.newFactory());

  public LinkProxy(List<ProxyRoute> routes) {
    network = new NetworkModel(routes);
    for (ProxyRoute route : routes) {
      if (route.proxyPort() == 0) {
        continue;
      }
      ChannelFuture bind = bindProxyPort(route).awaitUninterruptibly();
      if (!bind.isSuccess()) {
        close();
        throw new ClusterException(
            "cannot listen on port " + route.proxyPort() + ": " + bind.cause().getMessage());
      }
    }
  }

  /** Takes effect before it returns: after a cut, no further byte is relayed. */
  public void applyChange(ConditionChange change) {
    network.applyChange(change);
    openTunnels.forEach(Tunnel::notifyConditionChange);
    eventLoops.forEach(loop -> loop.submit(() -> {}).awaitUninterruptibly());
  }

  public Map<String, UplinkTraffic> getUplinkTraffic() {
    return network.getUplinkTraffic();
  }

  int getOpenTunnelCount() {
    return openTunnels.size();
  }

  @Override
  public void close() {
    var _ = eventLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  private ChannelFuture bindProxyPort(ProxyRoute route) {
    return new ServerBootstrap()
        .group(eventLoops)
        .channel(NioServerSocketChannel.class)
        .childOption(ChannelOption.SO_RCVBUF, Tunnel.RECEIVE_BUFFER_BYTES)
        .childHandler(
            new ChannelInitializer<>() {
              @Override
              protected void initChannel(Channel client) {
                new Tunnel(network, route, client, openTunnels).start();
              }
            })
        .bind(InetAddress.getLoopbackAddress(), route.proxyPort());
  }
}
