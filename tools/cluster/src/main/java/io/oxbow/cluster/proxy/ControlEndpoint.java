package io.oxbow.cluster.proxy;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JacksonException;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.oxbow.api.ApiJson;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.InetSocketAddress;

/**
 * The proxy's HTTP interface on loopback: {@code PUT /v1/conditions} takes a {@link
 * ConditionChange}, and {@code GET /v1/traffic} returns each uplink's byte counts. Requests run one
 * at a time on the server's thread.
 */
public final class ControlEndpoint {
  public static final String CONDITIONS_PATH = "/v1/conditions";
  public static final String TRAFFIC_PATH = "/v1/traffic";

  private static final int MAX_BODY_BYTES = 1 << 20;

  private ControlEndpoint() {}

  public static void startServer(LinkProxy proxy, int port) throws IOException {
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), port), 0);
    server.createContext(CONDITIONS_PATH, exchange -> changeConditions(proxy, exchange));
    server.createContext(
        TRAFFIC_PATH,
        exchange ->
            sendResponse(
                exchange,
                HttpURLConnection.HTTP_OK,
                ApiJson.MAPPER.writeValueAsString(proxy.getUplinkTraffic())));
    server.start();
  }

  private static void changeConditions(LinkProxy proxy, HttpExchange exchange) throws IOException {
    if (!exchange.getRequestMethod().equals("PUT")) {
      sendResponse(exchange, HttpURLConnection.HTTP_BAD_METHOD, "the method must be PUT");
      return;
    }
    try {
      byte[] body = exchange.getRequestBody().readNBytes(MAX_BODY_BYTES);
      proxy.applyChange(ApiJson.MAPPER.readValue(body, ConditionChange.class));
      sendResponse(exchange, HttpURLConnection.HTTP_OK, "{}");
    } catch (JacksonException | IllegalArgumentException exception) {
      sendResponse(
          exchange, HttpURLConnection.HTTP_BAD_REQUEST, String.valueOf(exception.getMessage()));
    }
  }

  private static void sendResponse(HttpExchange exchange, int status, String text)
      throws IOException {
    try (exchange) {
      byte[] body = text.getBytes(UTF_8);
      exchange.sendResponseHeaders(status, body.length);
      exchange.getResponseBody().write(body);
    }
  }
}
