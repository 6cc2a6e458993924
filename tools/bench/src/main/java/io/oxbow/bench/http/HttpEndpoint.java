package io.oxbow.bench.http;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.ssl.SslContext;
import io.netty.util.AsciiString;
import io.oxbow.client.core.Cancellable;
import io.oxbow.client.http.EventStreamParser;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.URI;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The connections from one event loop to one node. A request takes an idle connection or opens one,
 * so it never queues behind another; callers bound their concurrency. Owned by that loop.
 */
public final class HttpEndpoint {
  private static final AsciiString SESSION_TOKEN = AsciiString.cached("oxbow-session-token");
  private static final HttpReply TIMED_OUT = HttpReply.createFailure("the request timed out", true);
  private static final int LATE_RESPONSE_SECONDS = 10;
  private static final int MAX_HEADER_BYTES = 64 << 10;
  private static final int MAX_CHUNK_BYTES = 256 << 10;

  private final Bootstrap bootstrap;
  private final URI url;
  private final AsciiString authorization;
  private final @Nullable SslContext sslContext;
  private final Consumer<Throwable> failureHandler;
  private final Deque<Connection> idleConnections = new ArrayDeque<>();

  HttpEndpoint(
      Bootstrap bootstrap,
      URI url,
      String bearerToken,
      @Nullable SslContext sslContext,
      Consumer<Throwable> failureHandler) {
    this.bootstrap = bootstrap;
    this.url = url;
    this.authorization = new AsciiString("Bearer " + bearerToken);
    this.sslContext = sslContext;
    this.failureHandler = failureHandler;
  }

  /** Sends a POST, or a GET if {@code body} is null, without a timeout. */
  public Cancellable startRequest(
      String path,
      byte @Nullable [] body,
      List<String> sessionTokens,
      Consumer<HttpReply> onReply) {
    return takeConnection().writeRequest(createRequest(path, body, sessionTokens), onReply);
  }

  /** Sends a GET without session tokens. Calls {@code onReply} exactly once. */
  public void sendRequest(String path, long timeoutMillis, Consumer<HttpReply> onReply) {
    Connection connection = takeConnection();

    connection.timeout =
        bootstrap
            .config()
            .group()
            .schedule(connection::abandonRequest, timeoutMillis, TimeUnit.MILLISECONDS);
    connection.writeRequest(createRequest(path, null, List.of()), onReply);
  }

  /** Sends a GET and waits for its reply. Unlike the other methods, it is for other threads. */
  public HttpReply fetchPath(String path, long timeoutMillis) {
    CompletableFuture<HttpReply> reply = new CompletableFuture<>();
    bootstrap.config().group().execute(() -> sendRequest(path, timeoutMillis, reply::complete));
    // The second timeout covers a loop that shuts down with the request in progress.
    return reply
        .completeOnTimeout(TIMED_OUT, 2 * timeoutMillis + 1_000, TimeUnit.MILLISECONDS)
        .join();
  }

  /** Makes the next request open a new connection. */
  public void closeIdleConnections() {
    List.copyOf(idleConnections).forEach(connection -> connection.abort("the connection was idle"));
  }

  /**
   * Opens a stream of server-sent events, and returns the action that closes it silently. {@code
   * onEnd} runs if it ends for any other reason.
   */
  public Cancellable openStream(
      String path,
      List<String> sessionTokens,
      EventStreamParser parser,
      Consumer<HttpReply> onEnd) {
    Connection connection = new Connection();

    connection.streamParser = parser;
    FullHttpRequest request = createRequest(path, null, sessionTokens);
    request.headers().set(HttpHeaderNames.ACCEPT, HttpHeaderValues.TEXT_EVENT_STREAM);
    return connection.writeRequest(request, onEnd);
  }

  private Connection takeConnection() {
    return idleConnections.isEmpty() ? new Connection() : idleConnections.pop();
  }

  private FullHttpRequest createRequest(
      String path, byte @Nullable [] body, List<String> sessionTokens) {
    FullHttpRequest request =
        body == null
            ? new DefaultFullHttpRequest(
                HttpVersion.HTTP_1_1, HttpMethod.GET, path, Unpooled.EMPTY_BUFFER)
            : new DefaultFullHttpRequest(
                HttpVersion.HTTP_1_1, HttpMethod.POST, path, Unpooled.wrappedBuffer(body));
    request
        .headers()
        .add(HttpHeaderNames.HOST, url.getRawAuthority())
        .add(HttpHeaderNames.AUTHORIZATION, authorization)
        .add(SESSION_TOKEN, sessionTokens);
    if (body != null) {
      request
          .headers()
          .add(HttpHeaderNames.CONTENT_TYPE, HttpHeaderValues.APPLICATION_JSON)
          .addInt(HttpHeaderNames.CONTENT_LENGTH, body.length);
    }
    return request;
  }

  /** One connection, with at most one request in progress. */
  private final class Connection extends SimpleChannelInboundHandler<HttpObject> {
    private @Nullable ChannelFuture connect;
    private @Nullable Consumer<HttpReply> onReply;
    private @Nullable Future<?> timeout;
    private @Nullable EventStreamParser streamParser;
    private @Nullable HttpResponse response;
    private final ByteArrayOutputStream body = new ByteArrayOutputStream();

    Cancellable writeRequest(FullHttpRequest request, Consumer<HttpReply> callback) {
      onReply = callback;
      if (connect == null) {
        connect = bootstrap.clone().handler(createInitializer()).connect();
      }
      Channel channel = connect.channel();
      connect.addListener(
          result -> {
            if (result.isSuccess()) {
              var _ = channel.writeAndFlush(request, channel.voidPromise());
            } else {
              // A refused connection can fail within the caller's own call.
              bootstrap.config().group().execute(() -> abort(String.valueOf(result.cause())));
            }
          });
      return () -> {
        if (callback.equals(onReply)) {
          onReply = null;
          abort("the request was cancelled");
        }
      };
    }

    /**
     * Fails the request but keeps the connection for a late response. Closing it would make a slow
     * node slower, with a TLS handshake for every retry.
     */
    void abandonRequest() {
      deliverReply(TIMED_OUT);
      onReply = _ -> {};
      timeout =
          bootstrap
              .config()
              .group()
              .schedule(() -> abort(TIMED_OUT.failure()), LATE_RESPONSE_SECONDS, TimeUnit.SECONDS);
    }

    void abort(String failure) {
      idleConnections.remove(this);
      if (connect != null && connect.channel().isRegistered()) {
        var _ = connect.channel().close();
      }
      deliverReply(HttpReply.createFailure(failure, connect != null && connect.isSuccess()));
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
      if (onReply == null || message.decoderResult().isFailure()) {
        abort("the response is unexpected or malformed: " + message.decoderResult());
        return;
      }
      try {
        readMessage(message);
      } catch (IOException | RuntimeException exception) {
        failureHandler.accept(exception);
      }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      abort("the connection was closed");
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      abort(cause.toString());
    }

    private void readMessage(HttpObject message) throws IOException {
      if (message instanceof HttpResponse head) {
        response = head;
      }
      if (!(message instanceof HttpContent content) || response == null) {
        return;
      }
      byte[] bytes = new byte[content.content().readableBytes()];
      content.content().readBytes(bytes);
      int status = response.status().code();
      if (streamParser != null && status == 200) {
        streamParser.parseChunk(bytes, bytes.length);
      } else {
        body.writeBytes(bytes);
      }
      if (content instanceof LastHttpContent) {
        HttpReply reply = new HttpReply(status, response.headers(), body.toByteArray(), "", true);
        body.reset();
        boolean isReusable = streamParser == null && HttpUtil.isKeepAlive(response);
        if (isReusable) {
          idleConnections.push(this);
        }
        deliverReply(reply);
        if (!isReusable) {
          abort("the connection is not reusable");
        }
      }
    }

    private void deliverReply(HttpReply reply) {
      Consumer<HttpReply> callback = onReply;
      onReply = null;
      if (timeout != null) {
        timeout.cancel(false);
      }
      try {
        if (callback != null) {
          callback.accept(reply);
        }
      } catch (RuntimeException exception) {
        failureHandler.accept(exception);
      }
    }

    private ChannelInitializer<Channel> createInitializer() {
      return new ChannelInitializer<>() {
        @Override
        protected void initChannel(Channel channel) {
          if (sslContext != null) {
            channel
                .pipeline()
                .addLast(sslContext.newHandler(channel.alloc(), url.getHost(), url.getPort()));
          }
          HttpDecoderConfig limits =
              new HttpDecoderConfig()
                  .setMaxHeaderSize(MAX_HEADER_BYTES)
                  .setMaxChunkSize(MAX_CHUNK_BYTES);
          channel.pipeline().addLast(new HttpClientCodec(limits, false, false), Connection.this);
        }
      };
    }
  }
}
