package io.oxbow.bench.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

final class HttpEndpointTest {
  @Test
  void neverGivesLateResponseToAnotherRequest() throws IOException {
    CompletableFuture<Void> slowReplyPermit = new CompletableFuture<>();
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.setExecutor(Thread::startVirtualThread);
    server.createContext(
        "/",
        exchange -> {
          String path = exchange.getRequestURI().getPath();
          if (path.equals("/slow")) {
            slowReplyPermit.join();
          }
          try (exchange) {
            exchange.getResponseHeaders().add("Oxbow-Session-Token", path);
            exchange.sendResponseHeaders(204, -1);
          }
        });
    server.start();
    List<Throwable> failures = new CopyOnWriteArrayList<>();
    try (HttpTransport transport = new HttpTransport(1, null, failures::add)) {
      URI url = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
      HttpEndpoint endpoint = transport.createEndpoint(transport.nextLoop(), url, "token");
      assertThat(endpoint.fetchPath("/slow", 50).describeOutcome())
          .isEqualTo("the request timed out");
      assertThat(endpoint.fetchPath("/other", 30_000).sessionToken()).isEqualTo("/other");
      slowReplyPermit.complete(null);
      for (int index = 0; index < 10; index++) {
        assertThat(endpoint.fetchPath("/" + index, 30_000).sessionToken()).isEqualTo("/" + index);
      }
    } finally {
      server.stop(0);
    }
    assertThat(failures).isEmpty();
  }

  @Test
  void reusesConnectionUntilIdleConnectionsAreClosed() throws IOException {
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            exchange
                .getResponseHeaders()
                .add("Oxbow-Session-Token", "port-" + exchange.getRemoteAddress().getPort());
            exchange.sendResponseHeaders(204, -1);
          }
        });
    server.start();
    try (HttpTransport transport = new HttpTransport(1, null, _ -> {})) {
      URI url = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
      EventLoop loop = transport.nextLoop();
      HttpEndpoint endpoint = transport.createEndpoint(loop, url, "token");
      String firstPort = endpoint.fetchPath("/", 30_000).sessionToken();
      assertThat(endpoint.fetchPath("/", 30_000).sessionToken()).isEqualTo(firstPort);
      loop.execute(endpoint::closeIdleConnections);
      assertThat(endpoint.fetchPath("/", 30_000).sessionToken())
          .startsWith("port-")
          .isNotEqualTo(firstPort);
    } finally {
      server.stop(0);
    }
  }

  @Test
  void reportsResetConnectionAsCause() throws IOException {
    try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        HttpTransport transport = new HttpTransport(1, null, _ -> {})) {
      URI url = URI.create("http://127.0.0.1:" + server.getLocalPort());
      HttpEndpoint endpoint = transport.createEndpoint(transport.nextLoop(), url, "token");
      CompletableFuture<HttpReply> reply =
          CompletableFuture.supplyAsync(
              () -> endpoint.fetchPath("/", 30_000), Thread::startVirtualThread);
      try (Socket connection = server.accept()) {
        assertThat(connection.getInputStream().read()).isEqualTo('G');
        connection.setSoLinger(true, 0);
      }
      assertThat(reply.join().hasResponse()).isFalse();
      assertThat(reply.join().describeOutcome()).contains("Connection reset");
    }
  }
}
