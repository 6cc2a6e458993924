package io.oxbow.server.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.oxbow.server.config.ServerSettings;
import io.oxbow.server.process.IoThreads;
import io.oxbow.service.Refusal;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One client connection. It serves one request at a time. It stops reading while a pipelined
 * request waits, and starts none while the client is not reading responses, so a connection's
 * memory is bounded.
 */
final class HttpConnection extends ChannelInboundHandlerAdapter {
  private static final Logger LOG = LoggerFactory.getLogger(HttpConnection.class);

  private final HttpServer server;
  private final ServerSettings.Http settings;
  private final Channel socket;
  private final String remoteHost;
  private final RequestReader reader;
  private final Queue<Request> waitingRequests = new ArrayDeque<>(2);

  /** Of the anonymous connections, until a request has shown a valid token. */
  private FairBudget.Lease lease;

  private boolean isAnonymous = true;
  private long lastProgressNanos = System.nanoTime();
  private @Nullable Exchange activeExchange;

  /**
   * A complete request.
   *
   * @param refusal set if the request is refused without a look at its body
   * @param isLast whether the connection closes after the response
   */
  record Request(
      HttpRequest head,
      byte[] body,
      int bodyLength,
      FairBudget.@Nullable Lease bodyLease,
      @Nullable Refusal refusal,
      boolean isLast) {
    void releaseBody() {
      if (bodyLease != null) {
        bodyLease.release();
      }
    }
  }

  HttpConnection(HttpServer server, Channel socket) {
    this.server = server;
    this.settings = server.getApi().settings();
    this.socket = socket;
    remoteHost =
        socket.remoteAddress() instanceof InetSocketAddress address ? address.getHostString() : "";
    reader = new RequestReader(server, this);
    lease = server.getBudgets().anonymousConnections.createLease(remoteHost, this::abort);
    var _ = lease.tryGrow(1);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    reader.readMessage(message);
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    scheduleNextRequest();
  }

  @Override
  public void channelUnregistered(ChannelHandlerContext context) {
    server.removeConnection(this);
    lease.release();
    reader.close();
    waitingRequests.forEach(Request::releaseBody);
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

  HttpServer getServer() {
    return server;
  }

  String getRemoteHost() {
    return remoteHost;
  }

  Channel getSocket() {
    return socket;
  }

  boolean isFromLoopback() {
    return socket.remoteAddress() instanceof InetSocketAddress address
        && address.getAddress().isLoopbackAddress();
  }

  /** Charges the connection to the first principal that uses it, or returns false. */
  boolean tryAssignPrincipal(String principal) {
    if (isAnonymous && socket.isActive()) {
      FairBudget.Lease assigned =
          server.getBudgets().connections.createLease(principal, this::abort);
      if (!assigned.tryGrow(1)) {
        return false;
      }
      lease.release();
      lease = assigned;
      isAnonymous = false;
    }
    return true;
  }

  /** Closes the socket without TLS's closing alert, which would wait behind unsent responses. */
  void abort() {
    server.removeConnection(this);
    ChannelHandlerContext firstHandler = socket.pipeline().firstContext();
    if (firstHandler != null) {
      var _ = firstHandler.close();
    }
  }

  void recordProgress() {
    lease.recordProgress();
    lastProgressNanos = System.nanoTime();
  }

  /** Ends the active exchange, whose response has been written. */
  void finishExchange(Request request) {
    request.releaseBody();
    recordProgress();
    activeExchange = null;
    scheduleNextRequest();
  }

  void checkTimeouts() {
    if (activeExchange != null && !activeExchange.isStreaming()) {
      return;
    }
    long timeoutMillis =
        reader.isReadingBody() ? settings.bodyTimeoutMillis() : settings.idleTimeoutMillis();
    if (System.nanoTime() - lastProgressNanos > TimeUnit.MILLISECONDS.toNanos(timeoutMillis)) {
      IoThreads.closeChannel(socket);
    }
  }

  /** Asks for the body of a request with {@code Expect: 100-continue}. */
  void answerExpectation(HttpRequest head) {
    if (HttpUtil.is100ContinueExpected(head)
        && activeExchange == null
        && waitingRequests.isEmpty()) {
      var _ =
          socket.writeAndFlush(
              new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
    }
  }

  void queueRequest(Request request) {
    waitingRequests.add(request);
    startNextRequest();
  }

  void updateReading() {
    socket.config().setAutoRead(waitingRequests.isEmpty() && !reader.isVerifyingToken());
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
    updateReading();
    if (request != null) {
      activeExchange = new Exchange(server.getDispatcher(), this, request);
      server.getDispatcher().dispatchRequest(activeExchange);
    }
  }
}
