package io.oxbow.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.api.BatchReply;
import io.oxbow.api.ErrorCode;
import io.oxbow.api.Problem;
import io.oxbow.api.WriteReply;
import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.Role;
import io.oxbow.engine.write.Write;
import io.oxbow.engine.write.WriteId;
import io.oxbow.engine.write.WriteLink;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.service.ConflictPolicy;
import io.oxbow.service.WriteSubmission;
import java.net.http.HttpRequest;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class WriteApiTest extends FleetTestBase {
  private FakeService service;

  @BeforeEach
  void startNode() {
    service = startSiteNode();
  }

  @Test
  void passesEveryFieldToTheService() throws Exception {
    TestClient.Reply reply =
        scanner.post(
            "/v1/writes",
            """
            {"session": "s", "sequence": 1, "procedure": "reserve_stock", "version": 3,
             "args": {"sku": "Ä😀", "quantity": 5}, "requires": [4, 2], "min_copies": 2,
             "on_predicted_conflict": "reject", "acknowledged_sequence": 9,
             "writes_follow_reads": true, "attempt": "first"}
            """);

    reply.assertJson(
        201,
        """
        {"session": "s", "sequence": 1, "status": "tentative", "durability": "replicated",
         "content_hash": "0000000000000000", "conflict_scope": "fleet",
         "outcome": "merged", "result": {"sku": "Ä😀", "quantity": 5}}
        """);
    assertThat(reply.getToken().csn()).isEqualTo(FakeService.CSN);
    byte[] args = Values.fromJson("{\"quantity\": 5, \"sku\": \"Ä😀\"}");
    WriteRequest expected =
        WriteRequest.createCall("s", 1, "reserve_stock", args)
            .withVersion(3)
            .withRequires(List.of(4L, 2L))
            .withRejectOnPredictedConflict(true)
            .withAcknowledgedSequence(9);
    assertThat(service.submissions.getFirst())
        .usingRecursiveComparison()
        .isEqualTo(new WriteSubmission(expected, 2, true, WriteSubmission.Attempt.FIRST));
  }

  @Test
  void onlyRejectChangesTheContentHash() throws Exception {
    for (String policy : List.of("null", "\"list\"", "\"submit\"")) {
      scanner.post(
          "/v1/writes",
          "{\"procedure\": \"noop\", \"on_predicted_conflict\": %s}".formatted(policy));
    }

    assertThat(service.submissions)
        .map(WriteSubmission::conflictPolicy)
        .containsExactly(
            ConflictPolicy.BINDING, ConflictPolicy.BINDING_UNATTENDED, ConflictPolicy.EXPLICIT);
    assertThat(service.submissions)
        .map(submission -> Write.computeContentHash(submission.request()))
        .containsOnly(Write.computeContentHash(WriteRequest.createCall("s", 1, "noop", Map.of())));
  }

  @Test
  void resolvesReferencesToEarlierWrites() throws Exception {
    scanner.post(
        "/v1/writes",
        """
   {"requires": [5, {"session": "new", "sequence": 6}, {"sequence": 2, "session": "old"}],
    "previous": {"session": "old", "sequence": 7}, "skip": [8],
    "session": "new", "sequence": 9, "procedure": "noop"}
   """);
    scanner.post(
        "/v1/writes",
        """
   {"session": "new", "sequence": 9, "first": true, "procedure": "noop"}
   """);

    WriteRequest linked = service.submissions.getFirst().request();
    assertThat(linked.requires()).containsExactly(5L, 6L);
    assertThat(linked.requiredIds()).containsExactly(new WriteId("old", 2));
    assertThat(linked.link())
        .isEqualTo(new WriteLink(new WriteId("old", 7), List.of(new WriteId("new", 8))));
    assertThat(service.submissions.getLast().request().link()).isEqualTo(WriteLink.FIRST);
  }

  @Test
  void answers202ForSingleDiskAndNamesOneWriteSessions() throws Exception {
    service.isAlone = true;

    TestClient.Reply first = scanner.post("/v1/writes", NOOP);
    WriteReply second = scanner.post("/v1/writes", NOOP).parseBody(WriteReply.class);

    assertThat(first.getStatus()).isEqualTo(202);
    assertThat(second.durability()).isEqualTo(WriteReply.Durability.SINGLE_DISK);
    assertThat(second.sequence()).isEqualTo(1);
    assertThat(second.session()).isNotEqualTo(first.parseBody(WriteReply.class).session());
  }

  @Test
  void refusesBadInputByFieldAndChangesNothing() throws Exception {
    String call = "{\"procedure\": \"noop\", ";
    String fifthCall = call + "\"session\": \"s\", \"sequence\": 5, ";
    String[][] bodiesAndFields = {
      {"", null},
      {"[]", null},
      {"{\"procedure\": ", null},
      {"{\"procedure\": \"noop\", \"args\": {\"a\": [1, ", null},
      {NOOP + NOOP, null},
      {call + "\"args\": {\"a\":" + "[".repeat(100_000) + "}}", null},
      {call + "\"args\": {\"a\":" + "[".repeat(65) + "]".repeat(65) + "}}", "args"},
      {"{}", "procedure"},
      {"{\"procedure\": 7}", "procedure"},
      {call + "\"procedure\": \"noop\"}", "procedure"},
      {call + "\"update\": []}", "procedure"},
      {call + "\"colour\": {\"a\": [1]}}", "colour"},
      {call + "\"session\": \"s\"}", "sequence"},
      {call + "\"sequence\": 1}", "session"},
      {call + "\"session\": \"a\\nb\", \"sequence\": 1}", "session"},
      {call + "\"session\": \"" + "s".repeat(161) + "\", \"sequence\": 1}", "session"},
      {call + "\"session\": \"s\", \"sequence\": 0}", "sequence"},
      {call + "\"session\": \"s\", \"sequence\": \"1\"}", "sequence"},
      {call + "\"session\": \"s\", \"sequence\": 1.0}", "sequence"},
      {call + "\"session\": \"s\", \"sequence\": 99999999999999999999}", "sequence"},
      {call + "\"args\": []}", "args"},
      {call + "\"args\": {\"quantity\": 9223372036854775808}}", "args.quantity"},
      {call + "\"args\": {\"a\": [1, {\"b\": 9223372036854775808}]}}", "args.a[1].b"},
      {call + "\"args\": {\"a\": 1, \"a\": 2}}", "args"},
      {call + "\"args\": {\"a\": \"\\ud800\"}}", "args"},
      {call + "\"requires\": [[1]]}", "requires"},
      {call + "\"previous\": 1}", "previous"},
      {fifthCall + "\"previous\": 5}", "previous"},
      {fifthCall + "\"previous\": {\"sequence\": 4}}", "previous"},
      {fifthCall + "\"requires\": [{\"session\": \"\", \"sequence\": 4}]}", "requires"},
      {fifthCall + "\"previous\": 4, \"first\": true}", "first"},
      {fifthCall + "\"skip\": [4]}", "skip"},
      {call + "\"min_copies\": 3}", "min_copies"},
      {call + "\"on_predicted_conflict\": \"ignore\"}", "on_predicted_conflict"},
      {call + "\"on_predicted_conflict\": \"reject\", \"attempt\": \"second\"}", "attempt"},
      {call + "\"on_predicted_conflict\": \"submit\", \"attempt\": \"after_conflict\"}", "attempt"},
      {call + "\"observations\": \"?\"}", "observations"},
      {call + "\"observations\": \"AQ\"}", "observations"},
      {call + "\"writes_follow_reads\": 1}", "writes_follow_reads"},
    };
    for (String[] bodyAndField : bodiesAndFields) {
      Problem problem =
          scanner.post("/v1/writes", bodyAndField[0]).assertProblem(ErrorCode.INVALID);
      assertThat(problem.field()).as(problem.detail()).isEqualTo(bodyAndField[1]);
    }
    scanner.post("/v1/writes?wait_ms=60001", NOOP).assertProblem(ErrorCode.INVALID);
    scanner.post("/v1/writes?wait=1", NOOP).assertProblem(ErrorCode.INVALID);

    assertThat(service.submissions).isEmpty();
    assertThat(scanner.post("/v1/writes", NOOP).getStatus()).isEqualTo(201);
  }

  @Test
  void refusesOverlongUtf8() throws Exception {
    byte[] body =
        "{\"procedure\": \"noop\", \"args\": {\"sku\": \"\u00c0\u00af\"}}"
            .getBytes(StandardCharsets.ISO_8859_1);

    scanner
        .send(
            scanner.createRequest("/v1/writes").POST(HttpRequest.BodyPublishers.ofByteArray(body)))
        .assertProblem(ErrorCode.INVALID);

    assertThat(service.submissions).isEmpty();
  }

  @Test
  void reportsSequenceGapAndReuse() throws Exception {
    scanner.post("/v1/writes", formatWrite("s", 1));

    Problem gap =
        scanner.post("/v1/writes", formatWrite("s", 5)).assertProblem(ErrorCode.SEQUENCE_GAP);

    assertThat(gap.expectedSequence()).isEqualTo(2);
    scanner.post("/v1/writes", formatWrite("s", 1)).assertProblem(ErrorCode.SEQUENCE_REUSED);
  }

  @Test
  void refusesOnlyTheLaterWritesOfTheSessionWithAnError() throws Exception {
    String badWrite =
        "{\"args\": {\"a\": [1e99999999999, {}]}, \"session\": \"a\", \"sequence\": 2, \"x\": 1}";
    List<String> writes =
        List.of(formatWrite("a", 1), badWrite, "[7]", formatWrite("b", 1), formatWrite("a", 2));

    List<BatchReply.Result> results =
        scanner.post("/v1/writes/batch", formatBatch(writes)).parseBody(BatchReply.class).results();

    assertThat(results)
        .extracting(
            result -> result.error() == null ? result.write().session() : result.error().code())
        .containsExactly("a", "invalid", "invalid", "b", "predecessor_refused");
    assertThat(service.submissions).hasSize(2);
  }

  @Test
  void limitsTheBatchSize() throws Exception {
    scanner
        .post("/v1/writes/batch", formatBatch(Collections.nCopies(1001, NOOP)))
        .assertProblem(ErrorCode.TOO_LARGE);
    scanner.post("/v1/writes/batch", "{\"writes\": [], \"x\": 1}").assertProblem(ErrorCode.INVALID);
    scanner.post("/v1/writes/batch", "{\"writes\": []}").assertJson(200, "{\"results\": []}");
    assertThat(service.submissions).isEmpty();

    scanner.post("/v1/writes/batch", formatBatch(Collections.nCopies(1000, NOOP)));

    assertThat(service.submissions).hasSize(1000);
  }

  @Test
  void refusesInlineWritesWithoutTheAdminRole() throws Exception {
    scanner.post("/v1/writes", "{\"update\": []}").assertProblem(ErrorCode.FORBIDDEN);
    assertThat(service.submissions).isEmpty();
  }

  @Test
  void clearsAnExceptionByAWrite() throws Exception {
    TestClient supervisor = createClient("sam", Role.SUPERVISOR);
    HttpRequest.Builder byScanner = scanner.createRequest("/v1/exceptions/17").DELETE();

    scanner.send(byScanner).assertProblem(ErrorCode.FORBIDDEN);
    int status =
        supervisor.send(supervisor.createRequest("/v1/exceptions/17").DELETE()).getStatus();

    assertThat(status).isEqualTo(201);
    WriteRequest request = service.submissions.getFirst().request();
    assertThat(request.procedure()).isEqualTo("resolve_exceptions");
    assertThat(Values.toJson(request.args())).isEqualTo("{\"csns\":[17]}");
  }

  private static String formatWrite(String session, long sequence) {
    return "{\"session\": \"%s\", \"sequence\": %d, \"procedure\": \"noop\"}"
        .formatted(session, sequence);
  }

  private static String formatBatch(List<String> writes) {
    return "{\"writes\": [" + String.join(",", writes) + "]}";
  }
}
