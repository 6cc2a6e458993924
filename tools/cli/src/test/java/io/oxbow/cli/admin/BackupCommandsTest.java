package io.oxbow.cli.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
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
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class BackupCommandsTest {
  @Test
  @Timeout(60)
  void backupFailsAtAMemberThatIsNotReady(@TempDir Path directory) throws IOException {
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/v1/status", exchange -> sendReply(exchange, 200, "{}"));
    server.createContext(
        "/",
        exchange ->
            sendReply(
                exchange,
                503,
                "{\"status\": 503, \"code\": \"not_ready\", \"detail\": \"removed\", \"retry_safe\": true}"));
    server.start();
    String[] arguments = {
      "admin",
      "backup",
      directory.resolve("backup").toString(),
      "--timeout=5s",
      "--url=http://localhost:" + server.getAddress().getPort(),
      "--token-file=" + Files.writeString(directory.resolve("token"), "token")
    };
    StringWriter errors = new StringWriter();
    try (PrintWriter writer = new PrintWriter(errors)) {
      assertThat(OxbowCommand.createCommandLine(arguments).setErr(writer).execute(arguments))
          .isOne();
    } finally {
      server.stop(0);
    }

    assertThat(errors.toString()).contains("not_ready");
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
