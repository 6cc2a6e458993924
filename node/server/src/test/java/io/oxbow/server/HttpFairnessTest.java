package io.oxbow.server;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.Role;
import java.io.IOException;
import java.net.Socket;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** One client that holds a node's memory, connections or requests does not exclude the others. */
final class HttpFairnessTest extends FleetTestBase {
  private static final String SCAN = "/v1/records/p";
  private static final String LARGE_BODY = NOOP + " ".repeat(60_000);

  /** Far more than the operating system buffers for one socket. */
  private static final int PAGE_BYTES = 15 << 20;

  private final List<Socket> sockets = new ArrayList<>();

  @AfterEach
  void closeSockets() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
  }

  @Test
  void boundsUnreadResponses() throws Exception {
    // JSON takes 6 bytes for each of these characters.
    startSiteNode().scanValue = Values.fromJava(Map.of("text", "\1".repeat(PAGE_BYTES / 6)));

    for (int index = 0; index < 30; index++) {
      readStatus(openSocket(scanner.formatHead("GET", SCAN) + "\r\n"));
      assertThat(readGauge("http_response_bytes")).isBetween((long) PAGE_BYTES, 256L << 20);
    }

    assertThat(createClient("bo", Role.SCANNER).get(SCAN).response().body().length())
        .isGreaterThan(PAGE_BYTES);
    // A stalled response also gives way to one of its own principal.
    TestFleet.waitUntil(() -> scanner.get(SCAN).getStatus() == 200);
    closeSockets();
    TestFleet.waitUntil(() -> readGauge("http_response_bytes") == 0);
  }

  @Test
  void authenticatesBeforeReservingABody() throws Exception {
    startSiteNode();
    String start = "Content-Length: 4000000\r\n\r\n" + LARGE_BODY;
    String chunkedStart = "Transfer-Encoding: chunked\r\n\r\n3d0900\r\n" + LARGE_BODY;

    for (String head :
        List.of(
            "POST /v1/writes HTTP/1.1\r\n",
            scanner.withToken("x").formatHead("POST", "/v1/writes"))) {
      assertThat(readStatus(openSocket(head + start))).isEqualTo(401);
      assertThat(readStatus(openSocket(head + chunkedStart))).isEqualTo(401);
    }

    assertThat(readGauge("http_buffered_bytes")).isZero();
  }

  @Test
  void unfinishedBodyGivesWayToAnotherPrincipal() throws Exception {
    fleet.settings.put("http.max_body_bytes", "100000");
    fleet.settings.put("http.max_buffered_bytes", "100000");
    startSiteNode();
    Socket unfinished = openSocket(formatPostHead("/v1/writes", 100_000) + " ".repeat(99_000));
    TestFleet.waitUntil(() -> readGauge("http_buffered_bytes") >= 99_000);

    assertThat(createClient("bo", Role.SCANNER).post("/v1/writes", LARGE_BODY).getStatus())
        .isEqualTo(201);
    assertThat(readStatus(unfinished)).isEqualTo(429);
  }

  @Test
  void idleConnectionsWithoutATokenGiveWay() throws Exception {
    fleet.settings.put("http.max_connections", "10");
    startSiteNode();
    for (int index = 0; index < 300; index++) {
      openSocket(index % 2 == 0 ? "" : "GET /health/ready HTTP/1.1\r\n\r\n");
    }

    assertThat(readStatus(openSocket("GET /health/ready HTTP/1.1\r\n\r\n"))).isEqualTo(200);
    assertThat(scanner.post("/v1/writes", NOOP).getStatus()).isEqualTo(201);
    assertThat(sockets.getFirst().getInputStream().read()).isEqualTo(-1);
    assertThat(readGauge("http_connections")).isEqualTo(10 + 256);
  }

  @Test
  void onePrincipalCannotHoldEveryConnection() throws Exception {
    checkShare("http.max_connections", scanner.formatHead("GET", "/v1/status") + "\r\n");
  }

  @Test
  void onePrincipalCannotHoldEveryRequest() throws Exception {
    String head = scanner.formatHead("GET", "/v1/sessions/s/verdicts");
    checkShare("http.max_in_flight_requests", head + "Accept: text/event-stream\r\n\r\n");
  }

  @Test
  void bodyThatKeepsArrivingOutlastsItsTimeout() throws Exception {
    fleet.settings.put("http.body_timeout_millis", "1000");
    startSiteNode();

    Integer status = null;
    for (int attempt = 0; attempt < 20 && status == null; attempt++) {
      status = sendBodySlowly();
    }

    assertThat(status).isEqualTo(201);
  }

  /** Returns the status, or null if the machine stalled for as long as the timeout. */
  private Integer sendBodySlowly() throws Exception {
    long previousStepNanos = System.nanoTime();
    Socket socket = openSocket(formatPostHead("/v1/writes", NOOP.length() + 110) + NOOP);
    socket.setTcpNoDelay(true);
    for (int index = 0; index < 110; index++) {
      Thread.sleep(20);
      long stepNanos = System.nanoTime();
      socket.getOutputStream().write(' ');
      // The node has one loop, so this answer shows that it has had the time to read the byte.
      scanner.get("/health/ready");
      if (System.nanoTime() - previousStepNanos >= TimeUnit.SECONDS.toNanos(1)) {
        return null;
      }
      previousStepNanos = stepNanos;
    }
    return readStatus(socket);
  }

  private void checkShare(String setting, String request) throws Exception {
    fleet.settings.put(setting, "20");
    startSiteNode();
    List<Integer> statuses = new ArrayList<>();
    for (int index = 0; index < 20; index++) {
      statuses.add(readStatus(openSocket(request)));
    }

    assertThat(createClient("bo", Role.SCANNER).post("/v1/writes", NOOP).getStatus())
        .isEqualTo(201);
    assertThat(Collections.frequency(statuses, 200)).isEqualTo(15);
    assertThat(readStatus(openSocket(request))).isEqualTo(429);
  }

  private String formatPostHead(String path, int contentLength) {
    return scanner.formatHead("POST", path) + "Content-Length: " + contentLength + "\r\n\r\n";
  }

  private Socket openSocket(String text) throws IOException {
    sockets.add(scanner.openSocket(text));
    return sockets.getLast();
  }

  private static int readStatus(Socket socket) throws IOException {
    String start = new String(socket.getInputStream().readNBytes(12), US_ASCII);
    assertThat(start).startsWith("HTTP/1.1 ");
    return Integer.parseInt(start.substring(9));
  }

  private long readGauge(String name) throws Exception {
    return scanner
        .get("/metrics")
        .response()
        .body()
        .lines()
        .filter(line -> line.startsWith("oxbow_" + name + " "))
        .mapToLong(line -> (long) Double.parseDouble(line.substring(line.indexOf(' '))))
        .findFirst()
        .orElseThrow();
  }
}
