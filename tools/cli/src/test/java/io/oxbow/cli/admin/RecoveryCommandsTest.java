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
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RecoveryCommandsTest {
  private static final String BLOCKED_BY_NODE =
      "{\"blockers\": [\"start those nodes\"], \"missing_nodes\": [\"site-001-c\"]}";
  private static final String BLOCKED_BY_PROCEDURE =
      "{\"blockers\": [\"register the missing versions\"], \"missing_nodes\": []}";
  private static final String AUTHORIZED = "{\"authorized\": true}";

  @TempDir private Path directory;

  /** The replies to {@code recovery-status}. The last one is repeated. */
  private final Queue<String> statuses = new ConcurrentLinkedQueue<>();

  private final StringWriter output = new StringWriter();

  @Test
  void recoverOutlastsABlockerThatAReturningNodeEnds() throws IOException {
    assertThat(runRecover(120, BLOCKED_BY_NODE, AUTHORIZED)).as("%s", output).isZero();
    assertThat(output.toString()).contains("start those nodes", "The recovery is complete");
  }

  @Test
  void recoverFailsOnABlockerAfterTheWaitForMissingNodes() throws IOException {
    assertThat(runRecover(2, BLOCKED_BY_NODE)).isOne();
    assertThat(output.toString()).contains("start those nodes");
  }

  @Test
  void recoverFailsOnABlockerAtOnceIfNoNodeIsMissing() throws IOException {
    assertThat(runRecover(120, BLOCKED_BY_PROCEDURE, AUTHORIZED)).isOne();
    assertThat(output.toString()).contains("register the missing versions");
  }

  private int runRecover(int waitSeconds, String... statusReplies) throws IOException {
    statuses.addAll(List.of(statusReplies));
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", this::answerRequest);
    server.start();
    String[] arguments = {
      "admin",
      "recover",
      "1f",
      "--wait-seconds=" + waitSeconds,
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
      reply =
          """
          {"results": [{"session": %s, "sequence": 1, "status": "committed", "outcome": "applied", "csn": 1}]}
          """
              .formatted(request.findValue("session"));
    } else if (path.endsWith("recovery-status")) {
      reply = statuses.size() > 1 ? statuses.remove() : statuses.element();
    }
    byte[] body = reply.getBytes(UTF_8);
    exchange.sendResponseHeaders(200, body.length);
    exchange.getResponseBody().write(body);
    exchange.close();
  }
}
