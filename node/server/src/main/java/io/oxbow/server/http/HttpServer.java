package io.oxbow.server.http;

import io.netty.channel.Channel;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpServerCodec;
import io.oxbow.server.config.ServerSettings;
import io.oxbow.server.process.IoThreads;
import io.oxbow.service.CallerVerifier;
import java.net.InetSocketAddress;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Accepts clients' connections on the main loop, and holds the limits that they share. */
public final class HttpServer {
  /** Room beyond the principals' connections, in which new ones can show their tokens. */
  private static final int MAX_EXCESS_CONNECTIONS = 256;

  /** A connection starts no request while more than this is unsent, outside any budget. */
  private static final WriteBufferWaterMark UNSENT_LIMIT =
      new WriteBufferWaterMark(
          HttpBudgets.SMALL_MESSAGE_BYTES, 2 * HttpBudgets.SMALL_MESSAGE_BYTES);

  private static final int MAX_REQUEST_LINE_BYTES = 8 << 10;
  private static final long MAX_TIMEOUT_CHECK_INTERVAL_MILLIS = 1000;

  private final ApiContext api;
  private final ServerSettings.Http settings;
  private final HttpContext context;
  private final RequestDispatcher dispatcher;
  private final HttpDecoderConfig decoderConfig;
  private final Set<HttpConnection> connections = new HashSet<>();

  public HttpServer(ApiContext api) {
    this.api = api;
    settings = api.settings();
    context =
        new HttpContext(
            api,
            new Authenticator(api),
            new HttpBudgets(settings, api.metrics()),
            new RequestCounters(api.metrics()));
    dispatcher = new RequestDispatcher(context);
    decoderConfig =
        new HttpDecoderConfig()
            .setMaxInitialLineLength(MAX_REQUEST_LINE_BYTES)
            .setMaxHeaderSize(settings.maxHeaderBytes())
            .setMaxChunkSize(settings.maxBodyBytes());
    api.metrics().registerGauge("http_connections", "Open client connections", connections::size);
  }

  /** Starts to serve on {@code address}. It blocks, so no loop may call it. */
  public Channel bind(InetSocketAddress address) {
    long intervalMillis =
        Math.min(
            MAX_TIMEOUT_CHECK_INTERVAL_MILLIS,
            Math.min(settings.idleTimeoutMillis(), settings.bodyTimeoutMillis()));
    api.threads()
        .getMainLoop()
        .scheduleRepeatedly(
            intervalMillis, () -> List.copyOf(connections).forEach(HttpConnection::checkTimeouts));
    return IoThreads.bindListener(
        api.threads().getMainGroup(), address, "HTTP", this::acceptConnection);
  }

  /** Refuses further requests, and calls {@code onDrained} when no write awaits its response. */
  public void drainRequests(Runnable onDrained) {
    api.threads().getMainLoop().execute(() -> dispatcher.drainRequests(onDrained));
  }

  public CallerVerifier getCallerVerifier() {
    return context.authenticator();
  }

  private void acceptConnection(Channel socket) {
    if (connections.size() - MAX_EXCESS_CONNECTIONS >= settings.maxConnections()) {
      var _ = context.budgets().anonymousConnections.revokeLargerOwnersLease(0);
    }
    socket.config().setWriteBufferWaterMark(UNSENT_LIMIT);
    if (api.tls() != null) {
      socket.pipeline().addLast(api.tls().get().httpServer().newHandler(socket.alloc()));
    }
    HttpConnection connection =
        new HttpConnection(context, dispatcher, socket, connections::remove);
    connections.add(connection);
    socket.pipeline().addLast(new HttpServerCodec(decoderConfig), connection);
  }
}
