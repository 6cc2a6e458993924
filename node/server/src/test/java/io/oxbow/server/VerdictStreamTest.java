package io.oxbow.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.value.Values;
import io.oxbow.service.SessionToken;
import io.oxbow.service.WriteStatus;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
final class VerdictStreamTest extends FleetTestBase {
  private FakeService service;

  @BeforeEach
  void startNode() {
    service = startSiteNode();
  }

  @Test
  void resumesAfterLastEventIdAndSendsPredictions() throws Exception {
    service.addVerdict(createVerdict(1, null));
    service.addVerdict(createVerdict(2, null));
    try (BufferedReader stream = openStream("1")) {
      assertThat(readEvent(stream))
          .containsExactly(
              "id: 2",
              "event: verdict",
              "data: {\"session\":\"s\",\"sequence\":2,\"content_hash\":\"0000000000000000\","
                  + "\"status\":\"committed\",\"csn\":102,"
                  + "\"outcome\":\"applied\"}");
      assertThat(readEvent(stream))
          .containsExactly("event: token", "data: " + SessionToken.fromCsn(102).encode());

      TestFleet.waitUntil(() -> !service.predictionListeners.isEmpty());
      WriteStatus prediction = new WriteStatus("s", 3, 0, Outcome.CONFLICT, null, 0, false);
      service
          .environment
          .getMainLoop()
          .execute(() -> service.predictionListeners.getFirst().accept(prediction));
      service.addVerdict(createVerdict(3, null));

      assertThat(readEvent(stream)).startsWith("event: prediction");
      assertThat(readEvent(stream)).startsWith("id: 3");
    }
  }

  @Test
  void largeListOfVerdictsIsEncodedOnAWorker() throws Exception {
    for (int sequence = 1; sequence <= 60; sequence++) {
      service.addVerdict(createVerdict(sequence, Values.fromJava("x".repeat(60_000))));
    }

    service.unprotectedAfterCsn = 159;

    TestClient.Reply reply = scanner.get("/v1/sessions/s/verdicts?after=0");

    assertThat(reply.response().body().length()).isGreaterThan(60 * 60_000);
    assertThat(reply.response().body())
        .containsOnlyOnce("unprotected")
        .contains("\"csn\":160,\"unprotected\":true");
    assertThat(service.verdictEncoderThreadName).doesNotContain("main-loop");
    assertThat(service.protectionReaderThreadNames)
        .singleElement()
        .asString()
        .contains("main-loop");
  }

  @Test
  void largePageOfAStreamIsEncodedOnAWorker() throws Exception {
    service.addVerdict(createVerdict(1, Values.fromJava("x".repeat(60_000))));
    try (BufferedReader stream = openStream("")) {
      assertThat(readEvent(stream)).startsWith("id: 1");
      assertThat(readEvent(stream)).startsWith("event: token");
    }
    assertThat(service.verdictEncoderThreadName).doesNotContain("main-loop");
  }

  @Test
  void marksOnlyUnprotectedVerdicts() throws Exception {
    service.unprotectedAfterCsn = 101;
    service.addVerdict(createVerdict(1, null));
    service.addVerdict(createVerdict(2, null));
    try (BufferedReader stream = openStream("")) {
      assertThat(readEvent(stream).getLast()).contains("\"csn\":101").doesNotContain("unprotected");
      assertThat(readEvent(stream).getLast()).contains("\"csn\":102,\"unprotected\":true");
    }
  }

  @Test
  void endsWhenTheTokenIsRevoked() throws Exception {
    try (BufferedReader stream = openStream("")) {
      service.addRevocation("principal", "ana");
      service.addVerdict(createVerdict(1, null));

      assertThat(stream.lines().toList())
          .contains("event: error")
          .anyMatch(line -> line.contains("\"code\":\"unauthorized\""));
    }
    TestFleet.waitUntil(service.predictionListeners::isEmpty);
  }

  @Test
  void fetchesVerdictsNoFasterThanTheClientReads() throws Exception {
    int verdictCount = 10_000;
    byte[] result = Values.fromJava("x".repeat(8000));
    for (int sequence = 1; sequence <= verdictCount; sequence++) {
      service.addVerdict(createVerdict(sequence, result));
    }
    try (BufferedReader stream = openStream("")) {
      Thread.sleep(500);
      assertThat(service.listedVerdictCount).isLessThan(verdictCount);

      assertThat(stream.lines().filter(line -> line.startsWith("id: ")).limit(verdictCount))
          .endsWith("id: " + verdictCount);
    }
  }

  private BufferedReader openStream(String lastEventId) throws Exception {
    HttpRequest request =
        scanner
            .createRequest(
                "/v1/sessions/s/verdicts",
                "Accept",
                "text/event-stream",
                "Last-Event-ID",
                lastEventId)
            .build();
    var response = scanner.http().send(request, HttpResponse.BodyHandlers.ofInputStream());
    assertThat(response.headers().firstValue("Content-Type")).hasValue("text/event-stream");
    return new BufferedReader(new InputStreamReader(response.body(), StandardCharsets.UTF_8));
  }

  private static List<String> readEvent(BufferedReader stream) throws IOException {
    List<String> lines = new ArrayList<>();
    for (String line = stream.readLine();
        !line.isEmpty() || lines.isEmpty();
        line = stream.readLine()) {
      if (!line.isEmpty() && !line.startsWith(":")) {
        lines.add(line);
      }
    }
    return lines;
  }

  private static WriteStatus createVerdict(long sequence, byte[] result) {
    return new WriteStatus("s", sequence, 100 + sequence, Outcome.APPLIED, result, 0, false);
  }
}
