package io.oxbow.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.ReferenceCountUtil;
import io.oxbow.api.ErrorCode;
import io.oxbow.api.Protocol;
import io.oxbow.server.config.ServerSettings;
import io.oxbow.server.process.IoThreads;
import io.oxbow.service.Refusal;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One client connection. It collects request bodies within their limits, and serves one request at
 * a time. It stops reading while a pipelined request waits, and starts none while the client is not
 * reading responses, so a connection's memory is bounded.
 */
final class HttpConnection extends ChannelInboundHandlerAdapter {
  private static final Logger LOG = LoggerFactory.getLogger(HttpConnection.class);

  /** Bodies up to this size are outside the shared budget, so imports cannot starve scanners. */
  private static final int SMALL_BODY_BYTES = 8 << 10;

  private static final byte[] NO_BODY = new byte[0];

  private final HttpServer server;
  private final ServerSettings.Http settings;
  private final Channel socket;
  private final boolean isExcess;
  private final Queue<Request> waitingRequests = new ArrayDeque<>(2);

  /** The request whose body is arriving; null also while a refused request's body is skipped. */
  private @Nullable HttpRequest incomingHead;

  private byte[] body = NO_BODY;
  private int bodyLength;
  private boolean isReadingBody;
  private long bodyStartNanos;
  private long lastProgressNanos = System.nanoTime();
  private @Nullable Exchange activeExchange;

  /**
   * A complete request.
   *
   * @param refusal set if the request is refused without a look at its body
   * @param isLast whether the connection closes after the response
   */
  record Request(
      HttpRequest head, byte[] body, int bodyLength, @Nullable Refusal refusal, boolean isLast) {}

  HttpConnection(HttpServer server, Channel socket, boolean isExcess) {
    this.server = server;
    this.settings = server.getApi().settings();
    this.socket = socket;
    this.isExcess = isExcess;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    try {
      if (message instanceof HttpRequest head) {
        startRequest(head);
      }
      if (message instanceof HttpObject part && part.decoderResult().isFailure()) {
        refuseMalformedRequest(part.decoderResult().cause());
      } else if (message instanceof HttpContent content) {
        appendContent(content);
      }
    } finally {
      ReferenceCountUtil.release(message);
    }
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    scheduleNextRequest();
  }

  @Override
  public void channelUnregistered(ChannelHandlerContext context) {
    server.removeConnection(this);
    releaseBody(takeBody());
    waitingRequests.forEach(request -> releaseBody(request.body()));
    waitingRequests.clear();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (cause instanceof Error) {
      server.getApi().threads().reportFailure(cause);
    }
    // A decoder's message may quote the bytes received, and so a bearer token.
    LOG.debug("closing the connection from {}: {}", socket.remoteAddress(), cause.getClass());
    IoThreads.closeChannel(socket);
  }

  Channel getSocket() {
    return socket;
  }

  boolean isFromLoopback() {
    return socket.remoteAddress() instanceof InetSocketAddress address
        && address.getAddress().isLoopbackAddress();
  }

  void recordProgress() {
    lastProgressNanos = System.nanoTime();
  }

  /** Ends the active exchange, whose response has been written. */
  void finishExchange(Request request) {
    releaseBody(request.body());
    recordProgress();
    activeExchange = null;
    scheduleNextRequest();
  }

  void checkTimeouts() {
    if (activeExchange != null && !activeExchange.isStreaming()) {
      return;
    }
    long now = System.nanoTime();
    long bodyTimeoutNanos = TimeUnit.MILLISECONDS.toNanos(settings.bodyTimeoutMillis());
    long idleTimeoutMillis = isExcess ? 1000 : settings.idleTimeoutMillis();
    boolean isExpired =
        isReadingBody
            ? now - Math.max(bodyStartNanos, lastProgressNanos) > bodyTimeoutNanos
            : now - lastProgressNanos > TimeUnit.MILLISECONDS.toNanos(idleTimeoutMillis);
    if (isExpired) {
      IoThreads.closeChannel(socket);
    }
  }

  private void startRequest(HttpRequest head) {
    incomingHead = head;
    isReadingBody = true;
    bodyStartNanos = System.nanoTime();
    if (head.decoderResult().isFailure()) {
      return;
    }
    boolean expectsContinue = HttpUtil.is100ContinueExpected(head);
    if (isExcess) {
      String message = "this node has " + settings.maxConnections() + " connections already";
      completeRequest(new Refusal(ErrorCode.OVERLOADED, message), true);
    } else if (HttpUtil.getContentLength(head, 0L) > settings.maxBodyBytes()) {
      completeRequest(createBodyTooLarge(), expectsContinue);
    } else if (expectsContinue && activeExchange == null && waitingRequests.isEmpty()) {
      var _ =
          socket.writeAndFlush(
              new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
    }
  }

  private void appendContent(HttpContent content) {
    boolean isLastContent = content instanceof LastHttpContent;
    isReadingBody = !isLastContent;
    if (incomingHead == null) {
      return;
    }
    ByteBuf bytes = content.content();
    int newLength = bodyLength + bytes.readableBytes();
    if (newLength > settings.maxBodyBytes()) {
      completeRequest(createBodyTooLarge(), false);
      return;
    }
    if (newLength > body.length && !growBody(isLastContent ? newLength : 2L * newLength)) {
      String message = "this node is receiving too many large requests";
      completeRequest(new Refusal(ErrorCode.OVERLOADED, message), false);
      return;
    }
    bytes.readBytes(body, bodyLength, bytes.readableBytes());
    bodyLength = newLength;
    if (isLastContent) {
      completeRequest(null, false);
    }
  }

  private boolean growBody(long desiredCapacity) {
    int capacity = (int) Math.min(desiredCapacity, settings.maxBodyBytes());
    if (!server.reserveBodyBytes(getBudgetBytes(capacity) - getBudgetBytes(body.length))) {
      return false;
    }
    body = Arrays.copyOf(body, capacity);
    return true;
  }

  private void refuseMalformedRequest(Throwable cause) {
    completeRequest(
        cause instanceof TooLongFrameException
            ? new Refusal(
                ErrorCode.TOO_LARGE,
                "the request line or the headers are too long",
                Protocol.HEADERS_FIELD,
                0)
            : new Refusal(ErrorCode.INVALID, "the request is not valid HTTP/1.1"),
        true);
  }

  /**
   * Queues the incoming request. After a refusal the rest of its body is read and dropped: closing
   * with unread input resets the connection, and the client would never see the response.
   */
  private void completeRequest(@Nullable Refusal refusal, boolean mustClose) {
    HttpRequest head = incomingHead;
    if (head == null) {
      return;
    }
    incomingHead = null;
    int length = bodyLength;
    boolean isLast = mustClose || !HttpUtil.isKeepAlive(head);
    waitingRequests.add(new Request(head, takeBody(), length, refusal, isLast));
    startNextRequest();
  }

  /** Defers the next request to a task of its own, since the caller may be inside the service. */
  private void scheduleNextRequest() {
    if (!waitingRequests.isEmpty()) {
      server.getApi().threads().getMainLoop().execute(this::startNextRequest);
    }
  }

  private void startNextRequest() {
    boolean canStart = activeExchange == null && socket.isActive() && socket.isWritable();
    Request request = canStart ? waitingRequests.poll() : null;
    socket.config().setAutoRead(waitingRequests.isEmpty());
    if (request != null) {
      activeExchange = new Exchange(server.getDispatcher(), this, request);
      server.getDispatcher().dispatchRequest(activeExchange);
    }
  }

  private byte[] takeBody() {
    byte[] taken = body;
    body = NO_BODY;
    bodyLength = 0;
    return taken;
  }

  private void releaseBody(byte[] released) {
    server.releaseBodyBytes(getBudgetBytes(released.length));
  }

  private static int getBudgetBytes(int capacity) {
    return capacity <= SMALL_BODY_BYTES ? 0 : capacity;
  }

  private Refusal createBodyTooLarge() {
    return new Refusal(
        ErrorCode.TOO_LARGE, "the request body exceeds " + settings.maxBodyBytes() + " bytes");
  }
}
