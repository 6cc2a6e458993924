package io.oxbow.systemtests;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;

/** Forwards a client's requests to a node, and runs an action before the first batch of writes. */
final class InterceptingProxy implements AutoCloseable {
  private final HttpClient client =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final HttpServer server =
      HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
  private final URI nodeUrl;
  private final FutureTask<?> action;
  private final AtomicInteger skippedBatchCount;

  InterceptingProxy(URI nodeUrl, Runnable action) throws IOException {
    this(nodeUrl, 0, action);
  }

  /** Forwards {@code skippedBatchCount} batches before it runs {@code action}. */
  InterceptingProxy(URI nodeUrl, int skippedBatchCount, Runnable action) throws IOException {
    this.skippedBatchCount = new AtomicInteger(skippedBatchCount);
    this.nodeUrl = nodeUrl;
    this.action = new FutureTask<>(action, null);
    server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    server.createContext("/", this::forwardRequest);
    server.start();
  }

  String getUrl() {
    return "http://localhost:" + server.getAddress().getPort();
  }

  private void forwardRequest(HttpExchange exchange) throws IOException {
    try (exchange) {
      if (exchange.getRequestURI().getPath().equals("/v1/writes/batch")
          && skippedBatchCount.getAndDecrement() <= 0) {
        action.run();
        action.get();
      }
      HttpRequest.Builder request =
          HttpRequest.newBuilder(nodeUrl.resolve(exchange.getRequestURI()))
              .method(
                  exchange.getRequestMethod(),
                  HttpRequest.BodyPublishers.ofByteArray(exchange.getRequestBody().readAllBytes()));
      for (String name : List.of("Authorization", "Content-Type", "Oxbow-Session-Token")) {
        exchange
            .getRequestHeaders()
            .getOrDefault(name, List.of())
            .forEach(value -> request.header(name, value));
      }
      HttpResponse<byte[]> response =
          client.send(request.build(), HttpResponse.BodyHandlers.ofByteArray());
      exchange.getResponseHeaders().putAll(response.headers().map());
      exchange.sendResponseHeaders(response.statusCode(), response.body().length);
      exchange.getResponseBody().write(response.body());
    } catch (InterruptedException | ExecutionException e) {
      throw new IOException(e);
    }
  }

  @Override
  public void close() {
    server.stop(0);
    client.shutdownNow();
  }
}
