package io.oxbow.cli.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.delayedExecutor;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.oxbow.cli.main.OxbowCommand;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class BackupCommandsTest {
  private static final String NOT_READY =
      "{\"status\": 503, \"code\": \"not_ready\", \"detail\": \"removed\", \"retry_safe\": true}";

  private final StringWriter errors = new StringWriter();
  @TempDir private Path directory;
  private HttpServer server;

  @BeforeEach
  void startServer() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/v1/status", exchange -> sendReply(exchange, 200, "{}"));
    server.start();
  }

  @AfterEach
  void stopServer() {
    server.stop(0);
  }

  @Test
  void backupFailsAtAMemberThatIsNotReady() throws IOException {
    server.createContext("/", exchange -> sendReply(exchange, 503, NOT_READY));

    assertThat(runBackup()).isOne();
    assertThat(errors.toString()).contains("not_ready");
  }

  @Test
  void backupFailsAtAMemberThatRefusesOnlyTheCommand() throws IOException {
    server.createContext("/", exchange -> sendReply(exchange, 200, "{\"records\": []}"));
    server.createContext("/v1/admin", exchange -> sendReply(exchange, 503, NOT_READY));

    assertThat(runBackup()).isOne();
    assertThat(errors.toString()).contains("not_ready");
  }

  @Test
  void copyAfterARefusalMayOutlastTheTimeout() throws IOException {
    AtomicInteger requestCount = new AtomicInteger();
    server.createContext("/", exchange -> sendReply(exchange, 200, "{\"records\": []}"));
    server.createContext(
        "/v1/admin",
        exchange -> {
          if (requestCount.incrementAndGet() == 1) {
            sendReply(exchange, 503, NOT_READY);
          } else {
            CompletableFuture.runAsync(() -> {}, delayedExecutor(8, TimeUnit.SECONDS)).join();
            sendReply(exchange, 200, "{\"csn\": 40}");
          }
        });

    assertThat(runBackup()).isZero();
    assertThat(requestCount).hasValue(2);
  }

  private int runBackup() throws IOException {
    String[] arguments = {
      "admin",
      "backup",
      directory.resolve("backup").toString(),
      "--timeout=5s",
      "--url=http://localhost:" + server.getAddress().getPort(),
      "--token-file=" + Files.writeString(directory.resolve("token"), "token")
    };
    try (PrintWriter writer = new PrintWriter(errors)) {
      return OxbowCommand.createCommandLine(arguments).setErr(writer).execute(arguments);
    }
  }

  private static void sendReply(HttpExchange exchange, int status, String json) throws IOException {
    byte[] body = json.getBytes(UTF_8);
    exchange
        .getResponseHeaders()
        .add("Content-Type", status == 200 ? "application/json" : "application/problem+json");
    exchange.sendResponseHeaders(status, body.length);
    exchange.getResponseBody().write(body);
    exchange.close();
  }
}
