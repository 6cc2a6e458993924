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
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A commit node whose catalog is not finalized, and whose one site has reported nothing. */
class UpgradeCommandsTest {
  private static final String CATALOG =
      """
      {"csn": 1, "records": [{"key": "site/leeds", "version": 1, "value":
        {"site": "leeds", "replica_set": "leeds", "subscriptions": ["leeds"], "writable_partitions": ["leeds"]}}]}
      """;

  @TempDir private Path directory;

  private final StringWriter output = new StringWriter();
  private final List<String> sentProcedures = new CopyOnWriteArrayList<>();
  private volatile String lostCatalogKey = "revocation/principal/ana";

  @Test
  void finalizationWaitsForTheNodes() throws IOException {
    assertThat(runCommand("admin upgrade finalize")).isOne();
    assertThat(output.toString()).contains("have not reported this release");
    assertThat(sentProcedures).isEmpty();
  }

  @Test
  void groupThatWasNeverRestoredNamesTheNodesToo() throws IOException {
    lostCatalogKey = null;

    assertThat(runCommand("admin upgrade finalize")).isOne();
    assertThat(output.toString()).contains("have not reported this release");
    assertThat(sentProcedures).isEmpty();
  }

  @Test
  void finalizationThatAGapLostDoesNotWaitForThem() throws IOException {
    lostCatalogKey = "feature_version";

    assertThat(runCommand("admin upgrade finalize")).as("%s", output).isZero();
    assertThat(sentProcedures).containsExactly("finalize_upgrade");
  }

  @Test
  void packThatNeedsTheFinalizationRegistersNothing() throws IOException {
    assertThat(runCommand("procedure register --freight")).isOne();
    assertThat(output.toString()).contains("nothing was registered", "upgrade finalize");
    assertThat(sentProcedures).isEmpty();
  }

  private int runCommand(String command) throws IOException {
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", this::answerRequest);
    server.start();
    String[] arguments =
        "%s --url=http://localhost:%d --token-file=%s"
            .formatted(
                command,
                server.getAddress().getPort(),
                Files.writeString(directory.resolve("token"), "token"))
            .split(" ");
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
    String reply;
    int status = 200;
    if (path.startsWith("/v1/writes")) {
      sentProcedures.addAll(request.findValuesAsText("procedure"));
      reply =
          """
          {"results": [{"session": %s, "sequence": 1, "status": "committed", "outcome": "applied", "csn": 2}]}
          """
              .formatted(request.findValue("session"));
    } else if (path.endsWith("gap-status") && lostCatalogKey == null) {
      status = 409;
      exchange.getResponseHeaders().set("Content-Type", "application/problem+json");
      reply =
          "{\"title\": \"Conflict\", \"status\": 409, \"code\": \"failed_precondition\", \"detail\": \"no gap\"}";
    } else if (path.endsWith("gap-status")) {
      reply = "{\"catalog_changes\": [{\"key\": \"%s\"}]}".formatted(lostCatalogKey);
    } else if (path.equals("/v1/status")) {
      reply = "{\"name\": \"hq-1\", \"details\": {\"sites\": []}}";
    } else {
      reply = CATALOG;
    }
    byte[] body = reply.getBytes(UTF_8);
    exchange.sendResponseHeaders(status, body.length);
    exchange.getResponseBody().write(body);
    exchange.close();
  }
}
