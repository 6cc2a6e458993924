package io.oxbow.server;

import static io.oxbow.api.Protocol.SESSION_TOKEN_HEADER;
import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.api.ErrorCode;
import io.oxbow.engine.catalog.RestoreRecord;
import io.oxbow.engine.write.Role;
import io.oxbow.engine.write.SessionKey;
import io.oxbow.service.SessionToken;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Cursors and tokens in a history that was restored twice. Generation 2 was abandoned. */
final class HistoryForkTest extends FleetTestBase {
  private static final long GENERATION_CSNS = 1L << 45;
  private static final long FORK_CSN = 10;
  private static final String RECORD_PATH = "/v1/records/p/k";

  private FakeService service;

  @BeforeEach
  void startRestoredNode() {
    service = startSiteNode();
    service.addRestore(new RestoreRecord(1, 0x51, FORK_CSN, true));
    service.addRestore(new RestoreRecord(3, 0x53, GENERATION_CSNS + 5, true));
  }

  /** Generation 2 is no ancestor, and may have left this history at any CSN. */
  @ParameterizedTest
  @CsvSource({"0, 11, 0, 10", "1, 6, 1, 5", "2, 0, 0, 0"})
  void refusesACursorOrTokenBeyondAForkPoint(
      long generation, long offset, long forkGeneration, long forkOffset) throws Exception {
    long csn = generation * GENERATION_CSNS + offset;

    for (TestClient.Reply reply : sendReads(csn)) {
      assertThat(reply.assertProblem(ErrorCode.HISTORY_FORKED).forkCsn())
          .isEqualTo(forkGeneration * GENERATION_CSNS + forkOffset);
    }
  }

  @ParameterizedTest
  @CsvSource({"0, 0", "0, 10", "1, 0", "1, 5", "3, 0", "3, 99"})
  void servesACursorOrTokenThatTheHistoryHolds(long generation, long offset) throws Exception {
    assertThat(sendReads(generation * GENERATION_CSNS + offset))
        .extracting(TestClient.Reply::getStatus)
        .containsOnly(200);
  }

  @Test
  void refusesATokenWhoseTentativeWriteMayBeLost() throws Exception {
    SessionToken token =
        SessionToken.fromCsn(FORK_CSN)
            .withMark(new SessionToken.Mark(SessionKey.of("ana", "s"), 1, 0));

    scanner
        .get(RECORD_PATH, SESSION_TOKEN_HEADER, token.encode())
        .assertProblem(ErrorCode.HISTORY_FORKED);
  }

  @Test
  void onlyDroppingTheReadGuaranteesEndsTheRefusals() throws Exception {
    String tokens =
        SessionToken.fromCsn(3 * GENERATION_CSNS).encode()
            + ","
            + SessionToken.fromCsn(FORK_CSN + 1).encode();
    TestClient.Reply write = scanner.post("/v1/writes", NOOP, SESSION_TOKEN_HEADER, tokens);
    assertThat(write.getStatus()).isEqualTo(201);
    String[] headers = {SESSION_TOKEN_HEADER, write.getToken().encode()};

    scanner.get(RECORD_PATH, headers).assertProblem(ErrorCode.HISTORY_FORKED);
    scanner
        .post("/v1/writes", "{\"procedure\": \"noop\", \"writes_follow_reads\": true}", headers)
        .assertProblem(ErrorCode.HISTORY_FORKED);
    assertThat(service.submissions).hasSize(1);

    SessionToken dropped = scanner.get("/v1/status?drop_read_guarantees=true", headers).getToken();
    assertThat(scanner.get(RECORD_PATH, SESSION_TOKEN_HEADER, dropped.encode()).getStatus())
        .isEqualTo(200);
  }

  @Test
  void endsAnOpenStreamWithAnErrorEvent() throws Exception {
    long forkCsn = 3 * GENERATION_CSNS + 7;
    TestClient admin = createClient("operator", Role.ADMIN);
    HttpRequest request =
        admin
            .createRequest("/v1/log?after=" + (forkCsn + 1), "Accept", "text/event-stream")
            .build();
    try (Stream<String> lines = admin.http().send(request, BodyHandlers.ofLines()).body()) {
      service.addRestore(new RestoreRecord(4, 0x54, forkCsn, true));

      assertThat(lines.filter(line -> !line.isEmpty() && !line.startsWith("id: ")))
          .satisfiesExactly(
              line -> assertThat(line).isEqualTo("event: error"),
              line -> assertThat(line).contains("history_forked", "\"fork_csn\":" + forkCsn));
    }
  }

  private List<TestClient.Reply> sendReads(long csn) throws Exception {
    TestClient admin = createClient("operator", Role.ADMIN);
    String token = SessionToken.fromCsn(csn).encode();
    return List.of(
        admin.get("/v1/changes?partition=p&after=" + csn),
        admin.get("/v1/log?after=" + csn),
        admin.get("/v1/exceptions?after=" + csn),
        admin.get(RECORD_PATH, SESSION_TOKEN_HEADER, token),
        admin.get("/v1/records/p", SESSION_TOKEN_HEADER, token));
  }
}
