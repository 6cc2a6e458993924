package io.oxbow.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.api.ErrorCode;
import io.oxbow.engine.write.Role;
import java.io.ByteArrayInputStream;
import java.net.Socket;
import java.net.http.HttpRequest;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Test;

final class HttpLimitsTest extends FleetTestBase {
  private static final String LAST_HEADER = "Connection: close\r\n\r\n";

  @Test
  void refusesAnOversizedBodyWithOrWithoutALength() throws Exception {
    fleet.settings.put("http.max_body_bytes", "1000");
    FakeService service = startSiteNode();
    String body = NOOP + " ".repeat(500_000);
    HttpRequest.BodyPublisher chunked =
        HttpRequest.BodyPublishers.ofInputStream(
            () -> new ByteArrayInputStream(body.getBytes(StandardCharsets.UTF_8)));

    scanner.post("/v1/writes", body).assertProblem(ErrorCode.TOO_LARGE);
    scanner
        .send(scanner.createRequest("/v1/writes").POST(chunked))
        .assertProblem(ErrorCode.TOO_LARGE);
    String head = scanner.formatHead("POST", "/v1/writes");
    assertThat(scanner.exchangeRaw(head + "Content-Length: 9999\r\nExpect: 100-continue\r\n\r\n"))
        .startsWith("HTTP/1.1 413");

    assertThat(service.submissions).isEmpty();
    HttpRequest.Builder small =
        scanner.createRequest("/v1/writes").POST(HttpRequest.BodyPublishers.ofString(NOOP));
    assertThat(scanner.send(small.expectContinue(true)).getStatus()).isEqualTo(201);
  }

  @Test
  void refusesOversizedHeadersAndMalformedHttp() throws Exception {
    fleet.settings.put("http.max_header_bytes", "1000");
    startSiteNode();
    String head = scanner.formatHead("GET", "/v1/status");

    assertThat(scanner.exchangeRaw(head + "X: " + "x".repeat(800) + "\r\n\r\n"))
        .contains(" 413 ", "too_large", "\"field\":\"headers\"");
    assertThat(scanner.exchangeRaw(head + "Content-Length: -1\r\n\r\n")).contains(" 400 ");
    assertThat(scanner.exchangeRaw("hello\r\n\r\n")).contains(" 400 ", "\"invalid\"");
  }

  @Test
  void sharesABudgetAmongLargeBodiesOnly() throws Exception {
    fleet.settings.put("http.max_body_bytes", "100000");
    fleet.settings.put("http.max_buffered_bytes", "100000");
    FakeService service = startSiteNode();
    String largeBody = NOOP + " ".repeat(60_000);

    try (var _ = scanner.openSocket(formatPost("/v1/writes?wait_ms=60000", largeBody))) {
      TestFleet.waitUntil(() -> service.submissions.size() == 1);

      scanner.post("/v1/writes", largeBody).assertProblem(ErrorCode.OVERLOADED);
      assertThat(scanner.post("/v1/writes", NOOP).getStatus()).isEqualTo(201);
    }
  }

  @Test
  void releasesTheBudgetOfAnsweredAndAbandonedBodies() throws Exception {
    fleet.settings.put("http.body_timeout_millis", "1000");
    startSiteNode();
    String request = formatPost("/v1/writes", NOOP + " ".repeat(60_000));

    assertThat(scanner.exchangeRaw(request + request.substring(0, 50_000)))
        .containsOnlyOnce("HTTP/1.1 ");

    assertThat(scanner.get("/metrics").response().body()).contains("http_buffered_bytes 0.0");
  }

  @Test
  void refusedWriteKeepsNoShareOfTheRequestLimit() throws Exception {
    fleet.settings.put("http.max_in_flight_requests", "1");
    startSiteNode();
    String write = "{\"procedure\": \"noop\"}";

    assertThat(scanner.post("/v1/writes?wait_ms=120000", write).getStatus()).isEqualTo(400);
    assertThat(scanner.post("/v1/writes/batch?wait_ms=x", "{}").getStatus()).isEqualTo(400);
    assertThat(scanner.post("/v1/writes", write).getStatus()).isEqualTo(201);
  }

  @Test
  void limitsInFlightRequests() throws Exception {
    fleet.settings.put("http.max_in_flight_requests", "1");
    FakeService service = startSiteNode();

    try (var _ = scanner.openSocket(formatPost("/v1/writes?wait_ms=60000", NOOP))) {
      TestFleet.waitUntil(() -> service.submissions.size() == 1);
      TestClient.Reply refused = scanner.post("/v1/writes", NOOP);

      refused.assertProblem(ErrorCode.OVERLOADED);
      assertThat(refused.getHeader("Retry-After")).isEqualTo("1");
      assertThat(scanner.get("/v1/status").getStatus()).isEqualTo(200);
    }
  }

  @Test
  void limitsConnections() throws Exception {
    fleet.settings.put("http.max_connections", "1");
    startSiteNode();

    try (Socket first = scanner.openSocket(formatPost("/v1/writes", NOOP))) {
      assertThat(first.getInputStream().read()).isEqualTo('H');

      scanner.get("/v1/status").assertProblem(ErrorCode.OVERLOADED);
    }
  }

  @Test
  void limitsEachPrincipalsRate() throws Exception {
    fleet.settings.put("http.principal_requests_per_second", "1");
    startSiteNode();
    String head = scanner.formatHead("GET", "/v1/records/p/k");

    assertThat(scanner.exchangeRaw((head + "\r\n").repeat(20) + head + LAST_HEADER))
        .startsWith("HTTP/1.1 200")
        .contains("HTTP/1.1 429");
    assertThat(createClient("bo", Role.SCANNER).get("/v1/status").getStatus()).isEqualTo(200);
  }

  @Test
  void closesIdleConnections() throws Exception {
    fleet.settings.put("http.idle_timeout_millis", "100");
    startSiteNode();

    assertThat(scanner.exchangeRaw("GET /health/re")).isEmpty();
  }

  @Test
  void answersPipelinedRequestsInOrder() throws Exception {
    startSiteNode();
    String slowWrite = formatPost("/v1/writes?wait_ms=100", NOOP);
    String read = scanner.formatHead("GET", "/v1/records/p/k");

    assertThat(scanner.exchangeRaw(slowWrite + read + "\r\n" + slowWrite + read + LAST_HEADER))
        .containsSubsequence(" 201 ", " 200 ", " 201 ", " 200 ");
  }

  private String formatPost(String path, String body) {
    return scanner.formatHead("POST", path)
        + "Content-Length: "
        + body.length()
        + "\r\n\r\n"
        + body;
  }
}
