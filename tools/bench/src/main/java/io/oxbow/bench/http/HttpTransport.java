package io.oxbow.bench.http;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.util.ResourceLeakDetector;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * The event loops and the TLS context of one process. It prefers epoll, whose timers are exact to
 * microseconds; a selector rounds every scheduled send up to a millisecond. Thread-safe.
 */
public final class HttpTransport implements AutoCloseable {
  private final EventLoopGroup loops;
  private final @Nullable SslContext sslContext;
  private final Consumer<Throwable> failureHandler;

  /** Creates the loops. {@code failureHandler} receives every exception that a callback throws. */
  public HttpTransport(
      int threadCount, @Nullable Path caCertificateFile, Consumer<Throwable> failureHandler) {
    ResourceLeakDetector.setLevel(ResourceLeakDetector.Level.DISABLED);
    try {
      this.sslContext =
          caCertificateFile == null
              ? null
              : SslContextBuilder.forClient().trustManager(caCertificateFile.toFile()).build();
    } catch (SSLException exception) {
      throw new UncheckedIOException(exception);
    }
    this.failureHandler = failureHandler;
    this.loops =
        new MultiThreadIoEventLoopGroup(
            threadCount,
            new DefaultThreadFactory("load", true),
            Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
  }

  /** Returns the loops in rotation. */
  public EventLoop nextLoop() {
    return loops.next();
  }

  public HttpEndpoint createEndpoint(EventLoop loop, URI url, String bearerToken) {
    Bootstrap bootstrap =
        new Bootstrap()
            .group(loop)
            .channel(Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class)
            .option(ChannelOption.TCP_NODELAY, true)
            .remoteAddress(url.getHost(), url.getPort());
    return new HttpEndpoint(bootstrap, url, bearerToken, sslContext, failureHandler);
  }

  @Override
  public void close() {
    var _ = loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }
}
