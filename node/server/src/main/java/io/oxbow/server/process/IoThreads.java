package io.oxbow.server.process;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoEventLoop;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.oxbow.server.config.ConfigurationException;
import java.net.InetSocketAddress;
import java.util.function.Consumer;

/** Creates socket threads and listeners: on epoll where the native library loads, else on NIO. */
public final class IoThreads {
  private IoThreads() {}

  static EventLoopGroup createGroup(String name, int threadCount) {
    return new MultiThreadIoEventLoopGroup(
        threadCount,
        new DefaultThreadFactory(name),
        Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
  }

  public static SocketChannel createSocket() {
    return Epoll.isAvailable() ? new EpollSocketChannel() : new NioSocketChannel();
  }

  /** Binds {@code address}, or explains in one line why not. It blocks, so no loop may call it. */
  public static Channel bindListener(
      EventLoopGroup group, InetSocketAddress address, String purpose, Consumer<Channel> onAccept) {
    ChannelFuture bound =
        new ServerBootstrap()
            .group(group)
            .channel(
                Epoll.isAvailable() ? EpollServerSocketChannel.class : NioServerSocketChannel.class)
            .option(ChannelOption.SO_REUSEADDR, true)
            .childOption(ChannelOption.TCP_NODELAY, true)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    onAccept.accept(channel);
                  }
                })
            .bind(address)
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      throw new ConfigurationException(
          "cannot listen for %s on %s:%d: %s"
              .formatted(
                  purpose, address.getHostString(), address.getPort(), bound.cause().getMessage()),
          bound.cause());
    }
    return bound.channel();
  }

  /**
   * Registers {@code channel} with {@code target} in place of its current thread, and then runs
   * {@code onMoved} on {@code target}. A channel that cannot be moved is closed.
   */
  public static void moveChannel(Channel channel, IoEventLoop target, Runnable onMoved) {
    ChannelFutureListener onRegistered =
        registered -> {
          if (registered.isSuccess()) {
            onMoved.run();
          }
        };
    // A failed registration closes the channel.
    var _ =
        channel.deregister().addListener(_ -> target.register(channel).addListener(onRegistered));
  }

  /**
   * Starts to close {@code channel}. Its handlers learn of the end from {@code channelInactive}.
   */
  public static void closeChannel(Channel channel) {
    var _ = channel.close();
  }
}
