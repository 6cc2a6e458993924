package io.oxbow.systemtests.conformance;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.oxbow.cluster.ClusterNode;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;

/** An HTTP proxy on loopback in front of each of a site's nodes. */
final class FaultyProxy implements AutoCloseable {
  private static final Set<String> CONNECTION_HEADERS =
      Set.of("connection", "content-length", "expect", "host", "transfer-encoding", "upgrade");

  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final List<HttpServer> servers = new ArrayList<>();
  private final AtomicLong downloadedBytes = new AtomicLong();
  private final Fault fault;

  record Answer(int status, String contentType, String body) {}

  interface Fault {
    /** Returns the proxy's own answer to a request, or null to forward it. It may block. */
    Answer interceptRequest(int nodeIndex, URI target, byte[] body)
        throws IOException, InterruptedException;
  }

  FaultyProxy(List<ClusterNode> nodes, Fault fault) throws IOException {
    this.fault = fault;
    for (ClusterNode node : nodes) {
      int nodeIndex = servers.size();
      HttpServer server =
          HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
      server.createContext("/", exchange -> handleRequest(exchange, nodeIndex, node.url()));
      server.setExecutor(executor);
      server.start();
      servers.add(server);
    }
  }

  List<URI> getUrls() {
    return servers.stream()
        .map(server -> URI.create("http://127.0.0.1:" + server.getAddress().getPort()))
        .toList();
  }

  /** Returns the size of all response bodies that it has forwarded. */
  long getDownloadedBytes() {
    return downloadedBytes.get();
  }

  @Override
  public void close() {
    servers.forEach(server -> server.stop(0));
    executor.shutdownNow();
    http.shutdownNow();
  }

  private void handleRequest(HttpExchange exchange, int nodeIndex, URI nodeUrl) throws IOException {
    try (exchange) {
      byte[] body = exchange.getRequestBody().readAllBytes();
      boolean isPreflight = exchange.getRequestMethod().equals("OPTIONS");
      Answer answer =
          isPreflight ? null : fault.interceptRequest(nodeIndex, exchange.getRequestURI(), body);
      if (answer == null) {
        forwardRequest(exchange, nodeUrl, body);
        return;
      }
      exchange.getResponseHeaders().add("Content-Type", answer.contentType());
      exchange.getResponseHeaders().add("Access-Control-Allow-Origin", "*");
      exchange.sendResponseHeaders(answer.status(), 0);
      exchange.getResponseBody().write(answer.body().getBytes(UTF_8));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void forwardRequest(HttpExchange exchange, URI nodeUrl, byte[] body)
      throws IOException, InterruptedException {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(nodeUrl.resolve(exchange.getRequestURI()))
            .method(exchange.getRequestMethod(), HttpRequest.BodyPublishers.ofByteArray(body));
    copyHeaders(exchange.getRequestHeaders(), request::header);
    HttpResponse<InputStream> response =
        http.send(request.build(), HttpResponse.BodyHandlers.ofInputStream());
    copyHeaders(response.headers().map(), exchange.getResponseHeaders()::add);
    try (InputStream input = response.body()) {
      exchange.sendResponseHeaders(response.statusCode(), response.statusCode() == 204 ? -1 : 0);
      byte[] buffer = new byte[8192];
      for (int count = input.read(buffer); count >= 0; count = input.read(buffer)) {
        downloadedBytes.addAndGet(count);
        exchange.getResponseBody().write(buffer, 0, count);
        exchange.getResponseBody().flush();
      }
    }
  }

  private static void copyHeaders(
      Map<String, List<String>> headers, BiConsumer<String, String> addHeader) {
    headers.forEach(
        (name, values) -> {
          if (!CONNECTION_HEADERS.contains(name.toLowerCase(Locale.ROOT))) {
            values.forEach(value -> addHeader.accept(name, value));
          }
        });
  }
}
