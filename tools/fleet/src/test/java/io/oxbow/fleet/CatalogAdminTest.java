package io.oxbow.fleet;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import io.oxbow.api.ApiJson;
import io.oxbow.api.WriteReply;
import io.oxbow.client.ClientOptions;
import io.oxbow.client.OxbowClient;
import io.oxbow.client.View;
import io.oxbow.engine.catalog.FeatureVersion;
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

  @Test
  void catalogOfANewerReleaseIsAnErrorForTheOperator() throws IOException {
    byte[] page =
        "{\"records\": [{\"key\": \"%s\", \"value\": {\"version\": %d}, \"version\": 1, \"tentative\": false, \"csn\": 1}], \"csn\": 1}"
            .formatted(FeatureVersion.KEY, FeatureVersion.CURRENT + 1)
            .getBytes(UTF_8);
    HttpServer server = startServer("/v1/records", exchange -> sendBody(exchange, page));
    try {
      assertThatThrownBy(() -> new CatalogAdmin(createClient(server)).readCatalog(View.LATEST))
          .isInstanceOf(ClusterException.class)
          .hasMessageContaining("install the newer release");
    } finally {
      server.stop(0);
    }
  }

  private static HttpServer startServer(String path, HttpHandler handler) throws IOException {
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(path, handler);
    server.start();
    return server;
  }

  private static OxbowClient createClient(HttpServer server) {
    URI url = URI.create("http://localhost:" + server.getAddress().getPort());
    return new OxbowClient(new ClientOptions(List.of(url), "token"));
  }

  private static void sendBody(HttpExchange exchange, byte[] body) throws IOException {
    try (exchange) {
      exchange.sendResponseHeaders(200, body.length);
      exchange.getResponseBody().write(body);
    }
  }

  private static String formatError(String code) {
    return "\"error\": {\"status\": 503, \"code\": \"%s\", \"detail\": \"no leader\", \"retry_safe\": true}"
        .formatted(code);
  }

  private WriteReply commitCall(Duration resendTimeout, String firstResult, String laterResult)
      throws IOException {
    HttpServer server =
        startServer(
            "/v1/writes",
            exchange -> answerBatch(exchange, requests.isEmpty() ? firstResult : laterResult));
    try {
      return new CatalogAdmin(createClient(server), resendTimeout).commitCall("noop", Map.of());
    } finally {
      server.stop(0);
    }
  }

  private void answerBatch(HttpExchange exchange, String result) throws IOException {
    JsonNode request = ApiJson.MAPPER.readTree(exchange.getRequestBody());
    requests.add(request);
    byte[] body =
        "{\"results\": [{\"session\": %s, \"sequence\": 1, %s}]}"
            .formatted(request.at("/writes/0/session"), result)
            .getBytes(UTF_8);
    sendBody(exchange, body);
  }
}
