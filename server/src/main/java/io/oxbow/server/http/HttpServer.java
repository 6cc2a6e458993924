package io.oxbow.server.http;

import io.netty.channel.Channel;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpServerCodec;
import io.oxbow.runtime.Metrics;
import io.oxbow.server.config.ServerSettings;
import io.oxbow.server.process.IoThreads;
import java.net.InetSocketAddress;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Accepts clients' connections on the main loop, and holds the limits that they share. */
public final class HttpServer {
  /** Connections beyond the limit that still get a 429. Any more are closed without a response. */
  private static final int MAX_EXCESS_CONNECTIONS = 256;

  private static final int MAX_REQUEST_LINE_BYTES = 8 << 10;
  private static final long MAX_TIMEOUT_CHECK_INTERVAL_MILLIS = 1000;

  private final ApiContext api;
  private final ServerSettings.Http settings;
  private final RequestDispatcher dispatcher;
  private final HttpDecoderConfig decoderConfig;
  private final Set<HttpConnection> connections = new HashSet<>();
  private long bufferedBodyBytes;

  public HttpServer(ApiContext api) {
    this.api = api;
    settings = api.settings();
    dispatcher = new RequestDispatcher(api);
    decoderConfig =
        new HttpDecoderConfig()
            .setMaxInitialLineLength(MAX_REQUEST_LINE_BYTES)
            .setMaxHeaderSize(settings.maxHeaderBytes())
            .setMaxChunkSize(settings.maxBodyBytes());
    Metrics metrics = api.metrics();
    metrics.registerGauge("http_connections", "Open client connections", connections::size);
    metrics.registerGauge(
        "http_buffered_bytes", "Bytes of large request bodies held", () -> bufferedBodyBytes);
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

  ApiContext getApi() {
    return api;
  }

  RequestDispatcher getDispatcher() {
    return dispatcher;
  }

  boolean reserveBodyBytes(long byteCount) {
    if (bufferedBodyBytes + byteCount > settings.maxBufferedBytes()) {
      return false;
    }
    bufferedBodyBytes += byteCount;
    return true;
  }

  void releaseBodyBytes(long byteCount) {
    bufferedBodyBytes -= byteCount;
  }

  void removeConnection(HttpConnection connection) {
    connections.remove(connection);
  }

  private void acceptConnection(Channel socket) {
    int excessCount = connections.size() + 1 - settings.maxConnections();
    if (excessCount > MAX_EXCESS_CONNECTIONS) {
      IoThreads.closeChannel(socket);
      return;
    }
    if (api.tls() != null) {
      socket.pipeline().addLast(api.tls().get().httpServer().newHandler(socket.alloc()));
    }
    HttpConnection connection = new HttpConnection(this, socket, excessCount > 0);
    connections.add(connection);
    socket.pipeline().addLast(new HttpServerCodec(decoderConfig), connection);
  }
}
