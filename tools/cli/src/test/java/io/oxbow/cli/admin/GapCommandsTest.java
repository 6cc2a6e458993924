package io.oxbow.cli.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.oxbow.api.ApiJson;
import io.oxbow.cli.main.OxbowCommand;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GapCommandsTest {
  private static final String BLOCKED =
      """
      {"catalog_changes": [{"key": "revocation/principal/ana", "csn": 7, "status": "missing", "blocking": true}]}
      """;
  private static final String MERGING = "{\"missing_nodes\": [\"site-001-c\"]}";
  private static final String SERVING = "{\"serves_sites\": true}";

  @TempDir private Path directory;

  /** The replies to {@code gap-status}. The last one is repeated. */
  private final Queue<String> statuses = new ConcurrentLinkedQueue<>();

  private final StringWriter output = new StringWriter();

  private final AtomicInteger confirmationCount = new AtomicInteger();

  @Test
  void waitsUntilTheSitesAreServed() throws IOException {
    assertThat(runConfirmGap("--wait-seconds=120", MERGING, SERVING)).as("%s", output).isZero();
    assertThat(output.toString()).contains("site-001-c", "No node is missing");
  }

  @Test
  void failsOnALostCatalogChange() throws IOException {
    assertThat(runConfirmGap("--wait-seconds=120", BLOCKED, SERVING)).isOne();
    assertThat(output.toString()).contains("revocation/principal/ana of CSN 7");
    assertThat(confirmationCount).hasValue(1);
  }

  @Test
  void confirmsAgainToIgnoreAChangeThatArrivedLater() throws IOException {
    assertThat(runConfirmGap("--ignore-catalog-changes", BLOCKED, SERVING)).isZero();
    assertThat(confirmationCount).hasValue(2);
  }

  private int runConfirmGap(String option, String... statusReplies) throws IOException {
    statuses.addAll(List.of(statusReplies));
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", this::answerRequest);
    server.start();
    String[] arguments = {
      "admin",
      "confirm-gap",
      option,
      "--url=http://localhost:" + server.getAddress().getPort(),
      "--token-file=" + Files.writeString(directory.resolve("token"), "token")
    };
    try (PrintWriter writer = new PrintWriter(output)) {
      return OxbowCommand.createCommandLine(arguments)
          .setOut(writer)
          .setErr(writer)
          .execute(arguments);
    } finally {
      server.stop(0);
    }
  }

  private void answerRequest(HttpExchange exchange) throws IOException {
    String path = exchange.getRequestURI().getPath();
    JsonNode request = ApiJson.MAPPER.readTree(exchange.getRequestBody());
    String reply = "{}";
    if (path.startsWith("/v1/writes")) {
      confirmationCount.incrementAndGet();
      reply =
          """
          {"results": [{"session": %s, "sequence": 1, "status": "committed", "outcome": "applied", "csn": 1}]}
          """
              .formatted(request.findValue("session"));
    } else if (path.endsWith("gap-status")) {
      reply = statuses.size() > 1 ? statuses.remove() : statuses.element();
    }
    byte[] body = reply.getBytes(UTF_8);
    exchange.sendResponseHeaders(200, body.length);
    exchange.getResponseBody().write(body);
    exchange.close();
  }
}
