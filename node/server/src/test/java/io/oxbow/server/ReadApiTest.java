package io.oxbow.server;

import static io.oxbow.api.Protocol.SESSION_TOKEN_HEADER;
import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.api.ErrorCode;
import io.oxbow.api.RecordReply;
import io.oxbow.api.StatusReply;
import io.oxbow.api.VerdictsReply;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.Caller;
import io.oxbow.engine.write.Role;
import io.oxbow.engine.write.SessionKey;
import io.oxbow.engine.write.Write;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.replication.ExceptionRecord;
import io.oxbow.replication.Verdict;
import io.oxbow.service.ReadView;
import io.oxbow.service.ScanRequest;
import io.oxbow.service.SessionToken;
import io.oxbow.service.WriteStatus;
import java.net.http.HttpRequest;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class ReadApiTest extends FleetTestBase {
  private static final byte[] REASON = Values.fromJava(Map.of("code", "c", "message", "m"));

  private FakeService service;

  @BeforeEach
  void startNode() {
    service = startSiteNode();
  }

  @Test
  void readsKeysWithSlashesAndPercentEncoding() throws Exception {
    scanner
        .get("/v1/records/p/stock/A1")
        .assertJson(
            200,
            """
            {"key": "stock/A1", "value": {"key": "stock/A1"}, "version": 7, "tentative": true,
             "csn": 42}
            """);
    assertThat(scanner.get("/v1/records/p/a%2Fb//+%20%C3%A4%25").parseBody(RecordReply.class).key())
        .isEqualTo("a/b//+ ä%");
    assertThat(scanner.exchangeRaw(formatLastRequest("/v1/records/p/ä"))).contains("\"key\":\"ä\"");
  }

  @Test
  void refusesBadReads() throws Exception {
    for (String path :
        List.of(
            "/v1/records/p/%ff",
            "/v1/records/p%00q/k",
            "/v1/records//k",
            "/v1/records/p/" + "k".repeat(513),
            "/v1/records/p/k?view=newest",
            "/v1/records/p?limit=0",
            "/v1/records/p?limit=10001",
            "/v1/records/p?limit=1&limit=2",
            "/v1/changes?after=1",
            "/v1/changes?partition=p&after=-1",
            "/v1/writes/s/first",
            "/v1/sessions/%0a")) {
      scanner.get(path).assertProblem(ErrorCode.INVALID);
    }
    assertThat(scanner.exchangeRaw(formatLastRequest("/v1/records/p/%4")))
        .startsWith("HTTP/1.1 400");
    scanner.get("/v2/records").assertProblem(ErrorCode.NOT_FOUND);
    scanner.get("/v1/writes").assertProblem(ErrorCode.METHOD_NOT_ALLOWED);
    assertThat(scanner.get("/v1/writes").getHeader("Allow")).isEqualTo("POST");
  }

  @Test
  void coversTheReadOfAnAbsentRecordWithTheToken() throws Exception {
    TestClient.Reply reply = scanner.get("/v1/records/p/" + FakeService.ABSENT_KEY);

    reply.assertProblem(ErrorCode.NOT_FOUND);
    assertThat(reply.getToken().csn()).isEqualTo(FakeService.CSN);
  }

  @Test
  void scansRecordsAndListsChanges() throws Exception {
    scanner
        .get("/v1/records/p?prefix=a+b%2F&after=c%26d&limit=5&view=committed")
        .assertJson(
            200,
            """
            {"records": [{"key": "a b/1", "value": {"key": "a b/1"}, "version": 7,
                          "tentative": true, "csn": 42}], "next": null, "csn": 42}
            """);
    assertThat(service.lastScan)
        .isEqualTo(new ScanRequest("p", "a b/", "c&d", 5, ReadView.COMMITTED));
    scanner
        .get("/v1/changes?partition=p&after=3")
        .assertJson(
            200,
            """
            {"from_csn": 3, "to_csn": 42, "changes": [
              {"partition": "p", "key": "live", "version": 7, "deleted": false,
               "value": {"key": "live"}},
              {"partition": "p", "key": "absent", "version": 7, "deleted": true}]}
            """);
  }

  @Test
  void mergesEchoesAndDropsSessionTokens() throws Exception {
    SessionToken.Mark mark = new SessionToken.Mark(SessionKey.of("ana", "s"), 5, 2);
    String withMark = SessionToken.fromCsn(50).withMark(mark).encode();
    String joined = SessionToken.fromCsn(99).encode() + ", " + SessionToken.fromCsn(60).encode();
    String[] headers = {SESSION_TOKEN_HEADER, withMark, SESSION_TOKEN_HEADER, joined};

    for (String path : List.of("/v1/records/p/k", "/v1/records/p/k?view=x", "/health/ready")) {
      SessionToken merged = scanner.get(path, headers).getToken();
      assertThat(merged.csn()).isEqualTo(99);
      assertThat(merged.marks()).containsExactly(mark);
    }
    scanner.get("/v1/records/p/k?drop_read_guarantees=true", headers);
    assertThat(service.lastContext.token().csn()).isZero();

    TestClient.Reply damaged = scanner.get("/v1/status", SESSION_TOKEN_HEADER, withMark + "AA");
    assertThat(damaged.assertProblem(ErrorCode.INVALID).field()).isEqualTo(SESSION_TOKEN_HEADER);
    assertThat(damaged.getHeader(SESSION_TOKEN_HEADER)).isNull();
  }

  @Test
  void refusesSessionTokensThatMergeBeyondTheLimit() throws Exception {
    String first = createTokenWithMarks("a");
    String second = createTokenWithMarks("b");

    TestClient.Reply repeated =
        scanner.get("/v1/status", SESSION_TOKEN_HEADER, first + "," + first);
    TestClient.Reply merged = scanner.get("/v1/status", SESSION_TOKEN_HEADER, first + "," + second);

    assertThat(repeated.getStatus()).isEqualTo(200);
    assertThat(merged.assertProblem(ErrorCode.INVALID).field()).isEqualTo(SESSION_TOKEN_HEADER);
  }

  @Test
  void looksUpVerdicts() throws Exception {
    service.addVerdict(new WriteStatus("a/b", 1, 9, Outcome.CONFLICT, REASON, 0, false));

    VerdictsReply page =
        scanner.get("/v1/sessions/a%2Fb/verdicts?wait_ms=20000").parseBody(VerdictsReply.class);

    assertThat(page.next()).isEqualTo(1);
    scanner
        .get("/v1/writes/a%2Fb/1")
        .assertJson(
            200,
            """
            {"session": "a/b", "sequence": 1, "status": "rejected", "csn": 9,
             "content_hash": "0000000000000000",
             "outcome": "conflict", "reason": {"code": "c", "message": "m"}}
            """);
    scanner.get("/v1/writes/a%2Fb/1?content_hash=abc").assertProblem(ErrorCode.INVALID);
    scanner.get("/v1/writes/a%2Fb/2").assertProblem(ErrorCode.NOT_FOUND);
    scanner.get("/v1/sessions/s/verdicts?after=1").assertJson(200, "{\"verdicts\":[],\"next\":1}");
  }

  @Test
  void listsExceptionsForSupervisors() throws Exception {
    Caller caller = new Caller("ana", "id", Role.SCANNER, TestFleet.SITE);
    WriteRequest request = WriteRequest.createCall("s", 4, "pick_stock", Map.of("id", "r"));
    service.exceptions.add(
        new ExceptionRecord(
            Write.create(request, caller, TestFleet.SITE, 1000),
            new Verdict(4, 9, Outcome.CONFLICT, REASON, 0),
            List.of(REASON)));

    scanner.get("/v1/exceptions").assertProblem(ErrorCode.FORBIDDEN);
    createClient("sam", Role.SUPERVISOR)
        .get("/v1/exceptions?after=")
        .assertJson(
            200,
            """
            {"exceptions": [{"csn": 9, "principal": "ana", "session": "s", "sequence": 4,
              "site": "site-001", "accepted_at": "1970-01-01T00:00:01Z", "procedure": "pick_stock",
              "id": "f824f30f53b1387d82359666171b48a0", "verdict_csn": 9, "digest": "45271197e4fdcd7f",
              "args": {"id": "r"}, "predicted": {"outcome": "deferred"},
              "verdict": {"outcome": "conflict", "reason": {"code": "c", "message": "m"}},
              "causes": [{"code": "c", "message": "m"}],
              "replica_set": "site-001", "code": "c", "retryable": false, "tentative": false,
              "explanation": {"told": "Accepted, with no prediction.",
                "happened": "Rejected, and nothing was changed: m. Note: m.", "goods": []}}],
             "next": 9, "has_more": false}
            """);
  }

  @Test
  void reportsStatusReadinessAndMetrics() throws Exception {
    TestClient anonymous = scanner.withToken(null);
    service.environment.getMetrics().getCounter("site_accepted_writes", "Accepted").add(5);

    StatusReply status = scanner.get("/v1/status").parseBody(StatusReply.class);
    anonymous.get("/health/ready").assertJson(200, "{\"ready\": true}");
    service.isReady = false;
    anonymous.get("/health/ready").assertProblem(ErrorCode.NOT_READY);
    anonymous.get("/metrics");
    scanner.post("/v1/writes", NOOP);

    assertThat(status.name()).isEqualTo(TestFleet.SITE_NODE);
    assertThat(status.details().at("/peers/0/lag").asDouble()).isEqualTo(0.5);
    assertThat(anonymous.get("/metrics").response().body())
        .contains(
            "oxbow_site_accepted_writes_total 5.0",
            "oxbow_node_ready 0.0",
            "oxbow_node_csn 42.0",
            "oxbow_http_refusals_total{code=\"not_ready\"} 1.0",
            "oxbow_http_acknowledgement_seconds_count 1");
  }

  @Test
  void allowsBrowsersOfOtherOrigins() throws Exception {
    TestClient anonymous = scanner.withToken(null);
    String[] origin = {"Origin", "https://scanner.example"};

    TestClient.Reply preflight =
        anonymous.send(
            anonymous
                .createRequest("/v1/writes", origin)
                .method("OPTIONS", HttpRequest.BodyPublishers.noBody()));

    assertThat(preflight.getStatus()).isEqualTo(204);
    assertThat(preflight.getHeader("Access-Control-Allow-Origin")).isEqualTo("*");
    assertThat(preflight.getHeader("Access-Control-Allow-Headers"))
        .contains("Authorization", SESSION_TOKEN_HEADER);
    assertThat(anonymous.get("/v1/status", origin).getHeader("Access-Control-Expose-Headers"))
        .contains(SESSION_TOKEN_HEADER);
    assertThat(anonymous.get("/metrics", origin).getHeader("Access-Control-Allow-Origin")).isNull();
  }

  @Test
  void stopsTheNodeWhenTheServiceFails() throws Exception {
    service.readFailure = new IllegalStateException("damaged block");

    try (var _ = scanner.openSocket(formatLastRequest("/v1/records/p/k"))) {
      TestFleet.waitUntil(() -> fleet.failures.remove(service.readFailure));
    }
  }

  /** Returns a token of about 11,000 characters. */
  private static String createTokenWithMarks(String principal) {
    SessionToken token = SessionToken.EMPTY;
    for (int index = 0; index < 80; index++) {
      SessionKey session = SessionKey.of(principal, "s".repeat(100) + index);
      token = token.withMark(new SessionToken.Mark(session, 1, 0));
    }
    return token.encode();
  }

  private String formatLastRequest(String path) {
    return scanner.formatHead("GET", path) + "Connection: close\r\n\r\n";
  }
}
