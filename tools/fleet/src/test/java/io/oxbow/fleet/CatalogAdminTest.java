package io.oxbow.fleet;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.oxbow.api.ApiJson;
import io.oxbow.api.WriteReply;
import io.oxbow.client.ClientOptions;
import io.oxbow.client.OxbowClient;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CatalogAdminTest {
  private static final String COMMITTED = "\"status\": \"committed\", \"outcome\": \"applied\"";

  private final List<JsonNode> requests = new CopyOnWriteArrayList<>();

  @ParameterizedTest
  @ValueSource(strings = {"commit_unreachable", "outcome_unknown"})
  void resendsTheSameWriteDuringAnElection(String code) throws IOException {
    WriteReply reply = commitCall(Duration.ofMinutes(1), formatError(code), COMMITTED);

    assertThat(reply.status()).isEqualTo(WriteReply.Status.COMMITTED);
    assertThat(requests).hasSize(2).containsOnly(requests.getFirst());
  }

  @Test
  void writeThatMayCommitIsNeverReportedAsRefused() {
    assertThatThrownBy(
            () ->
                commitCall(
                    Duration.ZERO,
                    formatError("outcome_unknown"),
                    formatError("commit_unreachable")))
        .hasMessageContaining("may still commit");
  }

  @Test
  void otherRefusalIsNotResent() {
    assertThatThrownBy(() -> commitCall(Duration.ofMinutes(1), formatError("not_ready"), COMMITTED))
        .hasMessageContaining("was refused");
  }

  private static String formatError(String code) {
    return "\"error\": {\"status\": 503, \"code\": \"%s\", \"detail\": \"no leader\", \"retry_safe\": true}"
        .formatted(code);
  }

  private WriteReply commitCall(Duration resendTimeout, String firstResult, String laterResult)
      throws IOException {
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/v1/writes",
        exchange -> answerBatch(exchange, requests.isEmpty() ? firstResult : laterResult));
    server.start();
    try {
      URI url = URI.create("http://localhost:" + server.getAddress().getPort());
      return new CatalogAdmin(
              new OxbowClient(new ClientOptions(List.of(url), "token")), resendTimeout)
          .commitCall("noop", Map.of());
    } finally {
      server.stop(0);
    }
  }

  private void answerBatch(HttpExchange exchange, String result) throws IOException {
    try (exchange) {
      JsonNode request = ApiJson.MAPPER.readTree(exchange.getRequestBody());
      requests.add(request);
      byte[] body =
          "{\"results\": [{\"session\": %s, \"sequence\": 1, %s}]}"
              .formatted(request.at("/writes/0/session"), result)
              .getBytes(UTF_8);
      exchange.sendResponseHeaders(200, body.length);
      exchange.getResponseBody().write(body);
    }
  }
}
