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
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One client connection. It serves one request at a time. It stops reading while a pipelined
 * request waits, and starts none while the client is not reading responses, so a connection's
 * memory is bounded.
 */
final class HttpConnection extends ChannelInboundHandlerAdapter implements RequestReader.Listener {
  private static final Logger LOG = LoggerFactory.getLogger(HttpConnection.class);

  private final HttpContext server;
  private final RequestDispatcher dispatcher;
  private final Consumer<HttpConnection> onClose;
  private final ServerSettings.Http settings;
  private final Channel socket;
  private final String remoteHost;
  private final RequestReader reader;
  private final Queue<ReceivedRequest> waitingRequests = new ArrayDeque<>(2);

  /** Of the anonymous connections, until a request has shown a valid token. */
  private FairBudget.Lease lease;

  private boolean isAnonymous = true;
  private long lastProgressNanos = System.nanoTime();
  private @Nullable Exchange activeExchange;

  HttpConnection(
      HttpContext server,
      RequestDispatcher dispatcher,
      Channel socket,
      Consumer<HttpConnection> onClose) {
    this.server = server;
    this.dispatcher = dispatcher;
    this.onClose = onClose;
    this.settings = server.api().settings();
    this.socket = socket;
    remoteHost =
        socket.remoteAddress() instanceof InetSocketAddress address ? address.getHostString() : "";
    reader = new RequestReader(server, this);
    lease = server.budgets().anonymousConnections.createLease(remoteHost, this::abort);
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
    onClose.accept(this);
    lease.release();
    reader.close();
    waitingRequests.forEach(ReceivedRequest::releaseBody);
    waitingRequests.clear();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (cause instanceof Error) {
      server.api().threads().reportFailure(cause);
    }
    // A decoder's message may quote the bytes received, and so a bearer token.
    LOG.debug("closing the connection from {}: {}", socket.remoteAddress(), cause.getClass());
    IoThreads.closeChannel(socket);
  }

  @Override
  public String getRemoteHost() {
    return remoteHost;
  }

  @Override
  public Channel getSocket() {
    return socket;
  }

  @Override
  public boolean tryAssignPrincipal(String principal) {
    if (isAnonymous && socket.isActive()) {
      FairBudget.Lease assigned = server.budgets().connections.createLease(principal, this::abort);
      if (!assigned.tryGrow(1)) {
        return false;
      }
      lease.release();
      lease = assigned;
      isAnonymous = false;
    }
    return true;
  }

  @Override
  public void abort() {
    onClose.accept(this);
    ChannelHandlerContext firstHandler = socket.pipeline().firstContext();
    if (firstHandler != null) {
      var _ = firstHandler.close();
    }
  }

  @Override
  public void recordProgress() {
    lease.recordProgress();
    lastProgressNanos = System.nanoTime();
  }

  @Override
  public void finishExchange(ReceivedRequest request) {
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

  @Override
  public void answerExpectation(HttpRequest head) {
    if (HttpUtil.is100ContinueExpected(head)
        && activeExchange == null
        && waitingRequests.isEmpty()) {
      var _ =
          socket.writeAndFlush(
              new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
    }
  }

  @Override
  public void queueRequest(ReceivedRequest request) {
    waitingRequests.add(request);
    startNextRequest();
  }

  @Override
  public void updateReading() {
    socket.config().setAutoRead(waitingRequests.isEmpty() && !reader.isVerifyingToken());
  }

  /** Defers the next request to a task of its own, since the caller may be inside the service. */
  private void scheduleNextRequest() {
    if (!waitingRequests.isEmpty()) {
      server.api().threads().getMainLoop().execute(this::startNextRequest);
    }
  }

  private void startNextRequest() {
    boolean canStart = activeExchange == null && socket.isActive() && socket.isWritable();
    ReceivedRequest request = canStart ? waitingRequests.poll() : null;
    updateReading();
    if (request != null) {
      activeExchange = new Exchange(server, this, request);
      dispatcher.dispatchRequest(activeExchange);
    }
  }
}
