package io.oxbow.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.oxbow.api.ApiJson;
import io.oxbow.api.ErrorCode;
import io.oxbow.api.Problem;
import io.oxbow.api.Protocol;
import io.oxbow.server.config.Topology;
import io.oxbow.service.SessionToken;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;

/** Sends requests to one node, with one bearer token or none. */
record TestClient(HttpClient http, Topology.Node node, boolean isTls, String bearerToken) {
  private static final HttpClient PLAINTEXT =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  record Reply(HttpResponse<String> response) {
    int getStatus() {
      return response.statusCode();
    }

    String getHeader(String name) {
      return response.headers().firstValue(name).orElse(null);
    }

    SessionToken getToken() {
      return SessionToken.decode(getHeader(Protocol.SESSION_TOKEN_HEADER));
    }

    <T> T parseBody(Class<T> type) throws IOException {
      return ApiJson.MAPPER.readValue(response.body(), type);
    }

    void assertJson(int status, String expectedJson) throws IOException {
      assertThat(parseBody(JsonNode.class)).isEqualTo(ApiJson.MAPPER.readTree(expectedJson));
      assertThat(getStatus()).isEqualTo(status);
    }

    Problem assertProblem(ErrorCode code) throws IOException {
      assertThat(getHeader("Content-Type"))
          .as(response.body())
          .isEqualTo("application/problem+json");
      Problem problem = parseBody(Problem.class);
      assertThat(problem.code()).as(problem.detail()).isEqualTo(code.getCode());
      assertThat(getStatus()).isEqualTo(code.getHttpStatus()).isEqualTo(problem.status());
      assertThat(problem.retrySafe()).isEqualTo(code.isRetrySafe());
      return problem;
    }
  }

  TestClient(Topology.Node node, String bearerToken) {
    this(PLAINTEXT, node, false, bearerToken);
  }

  TestClient withToken(String otherToken) {
    return new TestClient(http, node, isTls, otherToken);
  }

  Reply get(String path, String... headers) throws IOException, InterruptedException {
    return send(createRequest(path, headers));
  }

  Reply post(String path, String body, String... headers) throws IOException, InterruptedException {
    return send(createRequest(path, headers).POST(HttpRequest.BodyPublishers.ofString(body)));
  }

  Reply send(HttpRequest.Builder request) throws IOException, InterruptedException {
    return new Reply(http.send(request.build(), HttpResponse.BodyHandlers.ofString()));
  }

  HttpRequest.Builder createRequest(String path, String... headers) {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create(node.formatUrl(isTls) + path)).timeout(TestFleet.TIMEOUT);
    if (bearerToken != null) {
      request.header("Authorization", "Bearer " + bearerToken);
    }
    return headers.length == 0 ? request : request.headers(headers);
  }

  /** Returns the request line and headers of a raw request, without the blank line. */
  String formatHead(String method, String path) {
    return method + " " + path + " HTTP/1.1\r\nAuthorization: Bearer " + bearerToken + "\r\n";
  }

  Socket openSocket(String initialText) throws IOException {
    Socket socket = new Socket(node.host(), node.httpPort());
    socket.setSoTimeout((int) TestFleet.TIMEOUT.toMillis());
    socket.getOutputStream().write(initialText.getBytes(StandardCharsets.UTF_8));
    return socket;
  }

  /** Sends {@code text}, and returns all that arrives until the node closes the connection. */
  String exchangeRaw(String text) throws IOException {
    try (Socket socket = openSocket(text)) {
      return new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    }
  }
}
