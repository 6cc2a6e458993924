package io.oxbow.cli.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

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
import java.util.Arrays;

/** An HTTP server that stands in for a commit node while one command runs. */
final class MockNode {
  /** A response with a JSON body, which is a problem unless {@code status} is 200. */
  record Reply(int status, String json) {
    static Reply createSuccess(String json) {
      return new Reply(200, json);
    }

    /** Returns the reply that commits the one write of {@code request} at {@code csn}. */
    static Reply createCommit(JsonNode request, long csn) {
      return createSuccess(
          """
          {"results": [{"session": %s, "sequence": 1, "status": "committed", "outcome": "applied", "csn": %d}]}
          """
              .formatted(request.findValue("session"), csn));
    }
  }

  interface Handler {
    Reply answerRequest(String path, JsonNode request);
  }

  private MockNode() {}

  /**
   * Runs {@code oxbow} against {@code handler}, with a token file in {@code directory}. Returns the
   * exit code.
   */
  static int runCommand(
      Handler handler, Path directory, StringWriter output, StringWriter errors, String... command)
      throws IOException {
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", exchange -> sendReply(exchange, handler));
    server.start();
    String[] arguments = Arrays.copyOf(command, command.length + 2);
    arguments[command.length] = "--url=http://localhost:" + server.getAddress().getPort();
    arguments[command.length + 1] =
        "--token-file=" + Files.writeString(directory.resolve("token"), "token");
    try (PrintWriter outputWriter = new PrintWriter(output);
        PrintWriter errorWriter = new PrintWriter(errors)) {
      return OxbowCommand.createCommandLine(arguments)
          .setOut(outputWriter)
          .setErr(errorWriter)
          .execute(arguments);
    } finally {
      server.stop(0);
    }
  }

  private static void sendReply(HttpExchange exchange, Handler handler) throws IOException {
    Reply reply =
        handler.answerRequest(
            exchange.getRequestURI().getPath(), ApiJson.MAPPER.readTree(exchange.getRequestBody()));
    byte[] body = reply.json().getBytes(UTF_8);
    exchange
        .getResponseHeaders()
        .add(
            "Content-Type",
            reply.status() == 200 ? "application/json" : "application/problem+json");
    exchange.sendResponseHeaders(reply.status(), body.length);
    exchange.getResponseBody().write(body);
    exchange.close();
  }
}
