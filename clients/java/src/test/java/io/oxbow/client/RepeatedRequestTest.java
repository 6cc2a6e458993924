package io.oxbow.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.sun.net.httpserver.HttpServer;
import io.oxbow.api.ExceptionChangeReply;
import io.oxbow.api.WriteReply;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** OkHttp repeats a request whose pooled connection breaks, and another node may answer that. */
@Timeout(60)
class RepeatedRequestTest {
  private final List<String> requestBodies = new CopyOnWriteArrayList<>();
  private HttpServer node;
  private OxbowClient client;

  @AfterEach
  void stopNode() {
    node.stop(0);
  }

  @Test
  void refusalOfARepetitionIsNotFinal() throws IOException {
    startNode(
        403,
        """
        {"status":403,"code":"forbidden","detail":"another site's partition","retry_safe":false}
        """);

    assertThatThrownBy(this::sendWrite).isInstanceOf(RefusedException.class);
    assertThatThrownBy(this::sendWrite).isInstanceOf(UnavailableException.class);
  }

  @Test
  void conflictOfARepetitionIsNotBinding() throws IOException {
    startNode(
        201,
        """
        {"session":"s","sequence":1,"status":"tentative","outcome":"conflict"}
        """);

    assertThat(sendWrite().outcome()).isEqualTo(WriteReply.Outcome.CONFLICT);
    assertThat(sendWrite().outcome()).isEqualTo(WriteReply.Outcome.DEFERRED);
  }

  @Test
  void repetitionThatChangesNoExceptionHasAnUnknownOutcome() throws IOException {
    startNode(
        200,
        """
        {"count":0,"tentative":false,"has_more":false,"changed":[]}
        """);
    Supplier<ExceptionChangeReply> resolve =
        () ->
            client.resolveExceptions(
                ExceptionFilter.NONE.withDigest("1"), List.of(1L), "", Duration.ZERO);

    assertThat(resolve.get().count()).isZero();
    assertThatThrownBy(resolve::get).isInstanceOf(UnavailableException.class);
    assertThat(requestBodies).hasSize(3).allMatch(body -> body.contains("request_id"));
    assertThat(requestBodies.get(2))
        .isEqualTo(requestBodies.get(1))
        .isNotEqualTo(requestBodies.get(0));
  }

  @Test
  void resolutionWithoutADigestIsNotRepeated() throws IOException {
    startNode(
        200,
        """
        {"count":1,"tentative":false,"has_more":false,"changed":[]}
        """);
    Runnable resolve =
        () -> client.resolveExceptions(ExceptionFilter.NONE, List.of(1L), "", Duration.ZERO);
    resolve.run();

    assertThatThrownBy(resolve::run).isInstanceOf(UnavailableException.class);
    assertThat(requestBodies).hasSize(2);
  }

  @Test
  void clearingOfAnExceptionIsNotRepeated() throws IOException {
    startNode(
        201,
        """
        {"session":"s","sequence":1,"status":"tentative","outcome":"applied"}
        """);
    client.clearException(1, Duration.ZERO);

    assertThatThrownBy(() -> client.clearException(1, Duration.ZERO))
        .isInstanceOf(UnavailableException.class);
    assertThat(requestBodies).hasSize(2);
  }

  private WriteReply sendWrite() throws IOException {
    String body =
        """
        {"session":"s","sequence":1,"procedure":"p","on_predicted_conflict":"reject","attempt":"first"}
        """;
    return client.sendWrite(new ObjectMapper().readTree(body), Duration.ZERO);
  }

  /** The node closes the connection of the second request without a response. */
  private void startNode(int status, String response) throws IOException {
    AtomicInteger requestCount = new AtomicInteger();
    node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    node.createContext(
        "/v1",
        exchange -> {
          requestBodies.add(new String(exchange.getRequestBody().readAllBytes(), UTF_8));
          if (requestCount.incrementAndGet() != 2) {
            byte[] body = response.getBytes(UTF_8);
            exchange
                .getResponseHeaders()
                .add(
                    "Content-Type", status < 400 ? "application/json" : "application/problem+json");
            exchange.sendResponseHeaders(status, body.length);
            exchange.getResponseBody().write(body);
          }
          exchange.close();
        });
    node.start();
    URI url = URI.create("http://127.0.0.1:" + node.getAddress().getPort());
    client = new OxbowClient(new ClientOptions(List.of(url), "token"));
  }
}
