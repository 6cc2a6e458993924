package io.oxbow.bench.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.netty.channel.EventLoop;
import io.oxbow.bench.http.HedgedRequest.Attempt;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
final class HedgedRequestTest {
  private static final long FAILOVER_NANOS = 1_000_000;

  private final HttpTransport transport = new HttpTransport(1, null, _ -> {});
  private final EventLoop loop = transport.nextLoop();
  private final List<HttpServer> nodes = new ArrayList<>();
  private final List<HttpEndpoint> endpoints = new ArrayList<>();
  private final List<Attempt> retriedFailures = new CopyOnWriteArrayList<>();
  private final CompletableFuture<Integer> statusAfterTest = new CompletableFuture<>();

  @AfterEach
  void stopNodes() {
    statusAfterTest.complete(204);
    transport.close();
    nodes.forEach(node -> node.stop(0));
  }

  @Test
  void takesAnswerThatArrivesAfterEveryNodeWasAsked() throws IOException {
    CompletableFuture<Integer> firstStatus = new CompletableFuture<>();
    AtomicInteger firstRequestCount = new AtomicInteger();
    startNode(
        () -> {
          firstRequestCount.incrementAndGet();
          return firstStatus.join();
        });
    startNode(statusAfterTest::join);
    startNode(
        () -> {
          firstStatus.complete(204);
          return statusAfterTest.join();
        });
    Attempt attempt = sendRequest();
    assertThat(attempt.nodeIndex()).isZero();
    assertThat(attempt.isAnswered()).isTrue();
    assertThat(firstRequestCount).hasValue(1);
  }

  @Test
  void asksRefusingNodeAgainWhileAnotherIsSilent() throws IOException {
    AtomicInteger requestCount = new AtomicInteger();
    startNode(statusAfterTest::join);
    startNode(() -> requestCount.incrementAndGet() < 3 ? 503 : 204);
    assertThat(sendRequest().nodeIndex()).isEqualTo(1);
    assertThat(retriedFailures).extracting(each -> each.reply().status()).containsExactly(503, 503);
  }

  @Test
  void endsWithFailureOfLastOpenAttempt() throws IOException {
    startNode(() -> 503);
    assertThat(sendRequest().reply().status()).isEqualTo(503);
    assertThat(retriedFailures).isEmpty();
  }

  private Attempt sendRequest() {
    CompletableFuture<Attempt> end = new CompletableFuture<>();
    HedgedRequest request =
        new HedgedRequest(
            loop,
            endpoints,
            new HedgedRequest.Content("/", null, List.of()),
            FAILOVER_NANOS,
            retriedFailures::add,
            end::complete);
    loop.execute(() -> request.sendRequest(0));
    return end.join();
  }

  private void startNode(IntSupplier awaitStatus) throws IOException {
    HttpServer node =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    node.setExecutor(Thread::startVirtualThread);
    node.createContext(
        "/",
        exchange -> {
          try (exchange) {
            exchange.sendResponseHeaders(awaitStatus.getAsInt(), -1);
          }
        });
    node.start();
    nodes.add(node);
    URI url = URI.create("http://127.0.0.1:" + node.getAddress().getPort());
    endpoints.add(transport.createEndpoint(loop, url, "token"));
  }
}
