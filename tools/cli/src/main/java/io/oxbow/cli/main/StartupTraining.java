package io.oxbow.cli.main;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;

/**
 * Runs typical commands against a stub on loopback, so that {@code bin/oxbow} can record the
 * classes that they load for its class-data archive. It needs any token in {@code OXBOW_TOKEN}.
 */
final class StartupTraining {
  private static final List<String> COMMANDS =
      List.of("write noop sku=A --wait 1s", "get p/k", "scan p --json", "verdict s 1");

  /** Each command's reply type ignores the fields of the others. */
  private static final byte[] REPLY =
      """
      {"session": "s", "sequence": 1, "status": "committed", "outcome": "applied", "csn": 1,
       "result": {"quantity": 1}, "key": "k", "value": {"text": "v"}, "records": []}
      """
          .getBytes(UTF_8);

  private StartupTraining() {}

  static void main() throws IOException {
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    server.createContext("/", StartupTraining::sendReply);
    server.start();
    int exitCode = 0;
    try {
      for (String command : COMMANDS) {
        String line = command + " --url http://127.0.0.1:" + server.getAddress().getPort();
        exitCode |= OxbowCommand.runCommand(line.split(" "));
      }
    } finally {
      server.stop(0);
    }
    System.exit(exitCode);
  }

  private static void sendReply(HttpExchange exchange) throws IOException {
    try (exchange) {
      exchange.sendResponseHeaders(HttpURLConnection.HTTP_OK, REPLY.length);
      exchange.getResponseBody().write(REPLY);
    }
  }
}
