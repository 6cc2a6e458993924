package io.oxbow.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.oxbow.api.ErrorCode;
import io.oxbow.engine.acceptance.FirstAcceptance;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.record.ExceptionCause;
import io.oxbow.engine.record.Execution;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.Caller;
import io.oxbow.engine.write.ExceptionRetry;
import io.oxbow.engine.write.Role;
import io.oxbow.engine.write.Write;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.replication.Dependencies;
import io.oxbow.replication.ExceptionRecord;
import io.oxbow.replication.Verdict;
import io.oxbow.server.security.TokenIssuer;
import io.oxbow.service.SiteChange;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The groups, filters, texts and rights of the exception list. */
final class ExceptionApiTest extends FleetTestBase {
  private FakeService service;
  private TestClient supervisor;

  @BeforeEach
  void addExceptions() throws Exception {
    service = startSiteNode();
    supervisor = createClient("sam", Role.SUPERVISOR);
    Map<String, ?> details = Map.of("partition", "global", "key", "pallet/P1", "site", "site-002");
    byte[] held = Execution.createConflict("pallet_held", "P1 is held", details).getDetail();
    addException(createCall(1, "claim_pallet", "P1"), Outcome.CONFLICT, held);
    addException(
        createCall(2, "claim_pallet", "P2"),
        Outcome.MERGED,
        Values.fromJava(Map.of("pallet_id", "P3")));
    addException(
        createCall(3, "move_pallet", "P9").withRequires(List.of(1L)),
        Outcome.CONFLICT,
        Dependencies.createRejection(null, 1).getDetail());
    addException(createCall(4, "move_pallet", "P1"), Outcome.CONFLICT, held);
  }

  @Test
  void groupsDependentWritesAndThoseThatOneRecordStopped() throws Exception {
    JsonNode groups = fetchJson(supervisor, "/groups").path("groups");

    assertThat(groups).extracting(group -> group.path("count").asInt()).containsExactly(3, 1);
    assertThat(listCsns(supervisor, "?group=" + groups.at("/0/id").asText()))
        .containsExactly(1, 3, 4);
    assertThat(listCsns(supervisor, "?after=1&group=" + groups.at("/0/id").asText()))
        .containsExactly(3, 4);
    assertThat(groups.at("/0/first/explanation/happened").asText())
        .isEqualTo("Rejected, and nothing was changed: P1 is held. The winner was site-002.");
    assertThat(groups.at("/1/first/explanation/happened").asText())
        .startsWith("Done with an alternative (pallet P3), because pallet P2 was not available");
  }

  @Test
  void rejectedScheduledCallIsNotExplainedAsDone() throws Exception {
    Caller caller = new Caller("ana", "id", Role.SCANNER, TestFleet.SITE);
    ExceptionCause cause =
        ExceptionCause.create("scheduled_call_rejected", "the call was rejected", Map.of());
    service.exceptions.add(
        new ExceptionRecord(
            Write.create(createCall(5, "run_scheduled", "P"), caller, TestFleet.SITE, 1000),
            new Verdict(5, 5, Outcome.APPLIED, Values.fromJava(Map.of("rejection", "no")), 0),
            List.of(cause.reason())));

    assertThat(fetchJson(supervisor, "?after=4").at("/exceptions/0/explanation/happened").asText())
        .isEqualTo("Not done (rejection no). Note: the call was rejected.");
  }

  @Test
  void withheldResultIsNotExplainedAsAnotherResult() throws Exception {
    Caller caller = new Caller("ana", "id", Role.SCANNER, "site-002");
    byte[] result = Values.fromJava(Map.of("pallet_id", "P"));
    ExceptionCause cause = ExceptionCause.create("duplicate_pallet", "two titles", Map.of());
    service.exceptions.add(
        new ExceptionRecord(
            Write.create(createCall(5, "create_pallet", "P"), caller, "site-002", 1000)
                .withPrediction(
                    Execution.createSuccess(Outcome.APPLIED, result, new LinkedHashMap<>())),
            new Verdict(5, 5, Outcome.APPLIED, result, 0, List.of("unreadable")),
            List.of(cause.reason())));

    assertThat(fetchJson(supervisor, "?after=4").at("/exceptions/0/explanation/happened").asText())
        .startsWith("Done; its result is withheld. Note: duplicate_pallet");
  }

  @Test
  void shortageNamesAWinnerOnlyIfOneOtherSiteChangedTheRecord() throws Exception {
    addShortage(5, "stock/A");
    addShortage(6, "stock/B");
    assertThat(fetchJson(supervisor, "?after=4").at("/exceptions/0/explanation/happened").asText())
        .as("while the commit group does not answer")
        .isEqualTo("Rejected, and nothing was changed: none left.");

    SiteChange own = new SiteChange(TestFleet.SITE, "reserve_stock", 4);
    SiteChange other = new SiteChange("site-002", "reserve_stock", 2);
    service.siteChanges =
        Map.of(
            "stock/A", List.of(own, other),
            "stock/B", List.of(new SiteChange("hq", "receive_stock", 3), other));
    JsonNode entries = fetchJson(supervisor, "?after=4").path("exceptions");

    assertThat(entries.at("/0/explanation/winning_site").asText()).isEqualTo("site-002");
    assertThat(entries.at("/1/explanation").has("winning_site")).isFalse();
    assertThat(entries.at("/1/explanation/happened").asText())
        .endsWith(
            "Before that, headquarters changed stock/B (receive_stock, CSN 3); site-002 changed"
                + " stock/B (reserve_stock, CSN 2).");
  }

  @Test
  void metricHasANumberFromTheFirstScrape() throws Exception {
    assertThat(supervisor.get("/metrics").response().body())
        .containsPattern("oxbow_open_exceptions \\d");
  }

  @Test
  void pagesOfGroupsRepeatNoGroup() throws Exception {
    JsonNode first = fetchJson(supervisor, "/groups?limit=1");
    JsonNode second = fetchJson(supervisor, "/groups?limit=1&after=" + first.path("next"));

    assertThat(first.path("has_more").asBoolean()).isTrue();
    assertThat(first.at("/groups/0/count").asInt()).isEqualTo(3);
    assertThat(second.at("/groups/0/first/csn").asInt()).isEqualTo(2);
    assertThat(second.path("has_more").asBoolean()).isFalse();
  }

  @Test
  void pageOfSeveralPartsHasEachEntryOnceAndItsCursor() throws Exception {
    for (int sequence = 5; sequence <= 1500; sequence++) {
      addShortage(sequence, "stock/A");
    }

    for (int limit : List.of(500, 501, 1000, 1499, 1500, 10_000)) {
      JsonNode page = fetchJson(supervisor, "?limit=" + limit);
      int count = Math.min(limit, 1500);
      assertThat(page.path("exceptions"))
          .extracting(entry -> entry.path("csn").asInt())
          .isEqualTo(IntStream.rangeClosed(1, count).boxed().toList());
      assertThat(page.path("next").asInt()).isEqualTo(count);
      assertThat(page.path("has_more").asBoolean()).isEqualTo(count < 1500);
    }
  }

  @Test
  void appliesEachFilter() throws Exception {
    assertThat(listCsns(supervisor, "?code=pallet_held")).containsExactly(1, 4);
    assertThat(listCsns(supervisor, "?procedure=move_pallet&through=3")).containsExactly(3);
    assertThat(listCsns(supervisor, "?search=p3")).containsExactly(2);
    assertThat(listCsns(supervisor, "?principal=ben")).isEmpty();
    assertThat(listCsns(supervisor, "?state=resolved")).isEmpty();
    supervisor.get("/v1/exceptions?group=1").assertProblem(ErrorCode.INVALID);
  }

  @Test
  void readerListsButCannotSearchABuiltInProcedureOrResolve() throws Exception {
    addException(createCall(5, "block_device", "secret").withVersion(0), Outcome.APPLIED, null);
    TestClient reader = createClient("rita", Role.READER);

    assertThat(listCsns(reader, "")).containsExactly(1, 2, 3, 4, 5);
    assertThat(listCsns(reader, "?search=secret")).isEmpty();
    assertThat(listCsns(supervisor, "?search=secret")).containsExactly(5);
    reader.post("/v1/exceptions/resolve", "{\"csns\":[1]}").assertProblem(ErrorCode.FORBIDDEN);
    scanner.get("/v1/exceptions/groups").assertProblem(ErrorCode.FORBIDDEN);
  }

  @Test
  void bulkResolutionLeavesLaterExceptionsOpen() throws Exception {
    supervisor.post("/v1/exceptions/resolve", "{}").assertProblem(ErrorCode.INVALID);
    for (String action : List.of("resolve", "reopen")) {
      supervisor
          .post("/v1/exceptions/" + action + "?through=2", "{}")
          .assertProblem(ErrorCode.INVALID);
    }
    supervisor.post(createResolvePath(2), "{\"note\":\"done\"}");

    assertThat(service.submissions)
        .extracting(submission -> Values.toJson(submission.request().args()))
        .containsExactly(
            "{\"csns\":[1,2],\"ids\":[\"%s\",\"%s\"],\"note\":\"done\",\"replica_set\":\"site-001\"}"
                .formatted(getId(1), getId(2)));
  }

  @Test
  void bulkResolutionIsRefusedIfAnUnseenEntryMatches() throws Exception {
    ExceptionRecord unseen = service.exceptions.remove(1);
    String seenDigest = fetchJson(supervisor, "/groups").path("digest").asText();
    service.exceptions.add(1, unseen);
    String path = "/v1/exceptions/resolve?through=4&digest=";

    supervisor.post(path + seenDigest, "{}").assertProblem(ErrorCode.FAILED_PRECONDITION);
    assertThat(service.submissions).isEmpty();
    String digest = fetchJson(supervisor, "/groups").path("digest").asText();
    JsonNode reply = supervisor.post(path + digest, "{}").parseBody(JsonNode.class);

    assertThat(reply.path("count").asInt()).isEqualTo(4);
    assertThat(reply.path("remaining_digest").asText()).isEqualTo("0".repeat(16));
  }

  @Test
  void slotsOfOneDockThatDifferentBookingsWonAreDifferentGroups() throws Exception {
    long sequence = 4;
    for (String holder : List.of("site-002", "site-003", "site-002")) {
      Map<String, ?> details =
          Map.of("partition", "global", "key", "dock/D1", "holder", holder + "-1", "site", holder);
      addException(
          createCall(++sequence, "book_dock", "P"),
          Outcome.CONFLICT,
          Execution.createConflict("dock_unavailable", "held", details).getDetail());
    }

    assertThat(fetchJson(supervisor, "/groups?after=4").path("groups"))
        .extracting(
            group ->
                group.at("/first/explanation/winning_site").asText() + " " + group.get("count"))
        .containsExactly("site-002 2", "site-003 1");
  }

  @Test
  void slotIsDescribedFromItsStart() throws Exception {
    byte[] slot = Values.fromJava(Map.of("start", "08:00", "end", "09:00"));
    addException(createCall(5, "book_dock", "P"), Outcome.MERGED, slot);

    assertThat(fetchJson(supervisor, "?after=4").at("/exceptions/0/explanation/happened").asText())
        .contains("(start 08:00, end 09:00)");
  }

  @Test
  void searchFindsWhatACardShows() throws Exception {
    addException(createCall(5, "claim_pallet", "A\"B\\C"), Outcome.APPLIED, null);

    assertThat(listCsns(supervisor, "?search=pallet%20P9")).containsExactly(3);
    assertThat(listCsns(supervisor, "?search=move%20pallet")).containsExactly(3, 4);
    assertThat(listCsns(supervisor, "?search=a%22b%5Cc")).containsExactly(5);
  }

  @Test
  void causeShowsOnlyItsRecordIfItsWriteUsedAnUnreadablePartition() throws Exception {
    service.addSite("site", TestFleet.SITE, List.of("global"));
    Caller admin = new Caller("root", "id", Role.ADMIN, Catalog.HEADQUARTERS);
    List<byte[]> causes =
        Stream.of("global", "payroll")
            .map(
                partition ->
                    ExceptionCause.create(
                            "changed",
                            "the secret is 7",
                            Map.of("partition", partition, "key", "k", "secret", 7))
                        .reason())
            .toList();
    service.exceptions.add(
        new ExceptionRecord(
            Write.create(createCall(5, "audit", "P"), admin, Catalog.HEADQUARTERS, 1000),
            new Verdict(5, 5, Outcome.APPLIED, null, 0, List.of("global", "payroll")),
            causes));

    JsonNode entry = fetchJson(supervisor, "?after=4").at("/exceptions/0");

    assertThat(entry.toString()).doesNotContain("secret", "payroll");
    assertThat(entry.at("/causes/0/details/key").asText()).isEqualTo("k");
    assertThat(entry.path("code").asText()).isEqualTo("changed");
    assertThat(listCsns(supervisor, "?search=secret")).isEmpty();
  }

  @Test
  void fleetListHasTheEntriesOfARetiredSite() throws Exception {
    FakeService member = fleet.startNode(TestFleet.COMMIT_NODE, null);
    member.exceptions.addAll(service.exceptions);
    member.addSite("retired_site", TestFleet.SITE, List.of());
    String token =
        fleet
            .issuer
            .issueToken("rita", Role.READER, List.of(Caller.ANY_SITE), TokenIssuer.DEFAULT_LIFETIME)
            .bearerToken();

    TestClient reader = new TestClient(fleet.topology.getNode(TestFleet.COMMIT_NODE), token);

    assertThat(listCsns(reader, "?site=*")).containsExactly(1, 2, 3, 4);
  }

  @Test
  void retryIsGuardedAndCannotItselfBeRetried() throws Exception {
    supervisor.post("/v1/exceptions/2/retry", "{}").assertProblem(ErrorCode.FAILED_PRECONDITION);
    supervisor.post("/v1/exceptions/1/retry", "{}");
    assertThat(service.submissions).hasSize(1);
    WriteRequest retry = service.submissions.getFirst().request();
    assertThat(retry.procedure()).isEqualTo("claim_pallet");
    assertThat(retry.retry())
        .isEqualTo(
            new ExceptionRetry(
                1, getId(1), "", service.exceptions.getFirst().write().computeIdHash()));

    addException(
        WriteRequest.createCall(retry.session(), 5, "claim_pallet", Map.of()).withVersion(1),
        Outcome.CONFLICT,
        Dependencies.createRejection(null, 1).getDetail());
    supervisor.post("/v1/exceptions/5/retry", "{}").assertProblem(ErrorCode.FAILED_PRECONDITION);
  }

  @Test
  void repeatedRequestIdGetsTheChangeOfItsFirstRequest() throws Exception {
    service.acceptsResends = true;
    String path = createResolvePath(2);
    String body = "{\"request_id\":\"%s\"}".formatted("f0".repeat(16));
    JsonNode firstReply = supervisor.post(path, body).parseBody(JsonNode.class);
    service.exceptions.clear();

    assertThat(firstReply.path("count").asInt()).isEqualTo(2);
    assertThat(supervisor.post(path, body).parseBody(JsonNode.class)).isEqualTo(firstReply);
    assertThat(service.submissions.stream().map(write -> write.request().session()).distinct())
        .hasSize(1);
    for (TestClient.Reply other :
        List.of(
            supervisor.post(path, body.replace("f0", "f1")),
            supervisor.post(path.replace("resolve", "reopen"), body),
            createClient("sue", Role.SUPERVISOR).post(path, body))) {
      assertThat(other.parseBody(JsonNode.class).path("count").asInt(-1)).isZero();
    }
  }

  /**
   * The node remembers a request only for its principal, so to another it is like a second node.
   */
  @Test
  void requestIdGivesOnlyEqualWritesTheSameSession() throws Exception {
    service.acceptsResends = true;
    String session = resolveWithRequestId("sam", 2);

    assertThat(resolveWithRequestId("sue", 2)).isEqualTo(session);
    assertThat(resolveWithRequestId("sid", 1)).isNotEqualTo(session);
  }

  private String createResolvePath(long throughCsn) throws Exception {
    String digest = fetchJson(supervisor, "/groups?through=" + throughCsn).path("digest").asText();
    return "/v1/exceptions/resolve?through=" + throughCsn + "&digest=" + digest;
  }

  /** Returns the session of the request's write. */
  private String resolveWithRequestId(String principal, long throughCsn) throws Exception {
    service.submissions.clear();
    createClient(principal, Role.SUPERVISOR)
        .post(createResolvePath(throughCsn), "{\"request_id\":\"%s\"}".formatted("f0".repeat(16)));
    return service.submissions.getFirst().request().session();
  }

  @Test
  void retryIdNamesTheSessionOfTheRetry() throws Exception {
    String path = "/v1/exceptions/1/retry";
    supervisor.post(path, "{\"retry_id\":\"1\"}").assertProblem(ErrorCode.INVALID);
    supervisor.post(path, "{\"retry_id\":\"%s\"}".formatted("f0".repeat(16)));

    assertThat(service.submissions.getFirst().request().session())
        .isEqualTo("retry-1-f0f0f0f0-f0f0-f0f0-f0f0-f0f0f0f0f0f0");
  }

  @Test
  void procedureCanRefuseTheRetryOfARejection() throws Exception {
    service.registerProcedure(Map.of("name", "reserve", "refuse_retry", List.of("shortage")));
    addShortage(5, "stock/A");

    assertThat(fetchJson(supervisor, "?after=4").at("/exceptions/0/retryable"))
        .hasToString("false");
    supervisor.post("/v1/exceptions/5/retry", "{}").assertProblem(ErrorCode.FAILED_PRECONDITION);

    service.registerProcedure(Map.of("name", "reserve", "refuse_retry", List.of("other")));
    assertThat(supervisor.post("/v1/exceptions/5/retry", "{}").getStatus()).isEqualTo(201);
  }

  @Test
  void refusedCallIsRetryableOnceAnOpenVersionAcceptsIt() throws Exception {
    List<String> codes = List.of(Execution.UNKNOWN_PROCEDURE, Execution.INVALID_ARGUMENT);
    for (int index = 0; index < codes.size(); index++) {
      byte[] reason = Execution.createConflict(codes.get(index), "refused", Map.of()).getDetail();
      addException(createCall(5 + index, "reserve", "P"), Outcome.CONFLICT, reason);
    }
    assertThat(fetchJson(supervisor, "?after=4").findValuesAsText("retryable"))
        .containsExactly("false", "false");

    service.registerProcedure(
        Map.of("name", "reserve", "parameters", Map.of("pallet_id", Map.of("type", "int"))));
    assertThat(fetchJson(supervisor, "?after=4").findValuesAsText("retryable"))
        .containsExactly("false", "false");
    supervisor.post("/v1/exceptions/6/retry", "{}").assertProblem(ErrorCode.FAILED_PRECONDITION);

    service.registerProcedure(
        Map.of("name", "reserve", "parameters", Map.of("pallet_id", Map.of("type", "string"))));
    assertThat(fetchJson(supervisor, "?after=4").findValuesAsText("retryable"))
        .containsExactly("true", "true");
    assertThat(supervisor.post("/v1/exceptions/6/retry", "{}").getStatus()).isEqualTo(201);
  }

  @Test
  void retryNeedsAnObservationForEachOfTheLatestVersions() throws Exception {
    service.registerProcedure(Map.of("name", "reserve", "observe", Map.of("owner", "1")));
    addShortage(5, "stock/A");

    service.registerProcedure(Map.of("name", "reserve", "observe", Map.of("amount", "1")));
    supervisor.post("/v1/exceptions/5/retry", "{}").assertProblem(ErrorCode.FAILED_PRECONDITION);

    service.registerProcedure(Map.of("name", "reserve", "observe", Map.of("owner", "2")));
    assertThat(supervisor.post("/v1/exceptions/5/retry", "{}").getStatus()).isEqualTo(201);
    assertThat(service.submissions.getFirst().firstAcceptance().procedureVersion()).isEqualTo(3);
  }

  @Test
  void retryKeepsTheFirstSiteAndCanBeRefusedForADeferredWrite() throws Exception {
    service.registerProcedure(Map.of("name", "reserve"));
    addShortage(5, "stock/A");
    ExceptionRecord shortage = service.exceptions.removeLast();
    Caller caller = new Caller("ana", "id", Role.SCANNER, Caller.ANY_SITE);
    service.addSite("site", "first", List.of());
    Write copy =
        new FirstAcceptance("first", 1, /* wasDeferred= */ true, null)
            .applyTo(
                Write.create(createCall(5, "reserve", "P"), caller, TestFleet.SITE, 1000),
                service.getCatalog(),
                caller);
    service.exceptions.add(new ExceptionRecord(copy, shortage.verdict(), List.of()));

    supervisor.post("/v1/exceptions/5/retry", "{}");
    assertThat(service.submissions.getFirst().firstAcceptance().site()).isEqualTo("first");

    service.registerProcedure(Map.of("name", "reserve", "refuse_retry", List.of("deferred")));
    supervisor.post("/v1/exceptions/5/retry", "{}").assertProblem(ErrorCode.FAILED_PRECONDITION);
  }

  private String getId(int csn) {
    return service.exceptions.get(csn - 1).computeId();
  }

  private static WriteRequest createCall(long sequence, String procedure, String palletId) {
    return WriteRequest.createCall("s", sequence, procedure, Map.of("pallet_id", palletId))
        .withVersion(1);
  }

  private void addShortage(long sequence, String key) {
    Caller caller = new Caller("ana", "id", Role.SCANNER, TestFleet.SITE);
    Write write = Write.create(createCall(sequence, "reserve", "P"), caller, TestFleet.SITE, 1000);
    Execution prediction = Execution.createSuccess(Outcome.APPLIED, null, new LinkedHashMap<>());
    Map<String, ?> details = Map.of("partition", "global", "key", key);
    byte[] reason = Execution.createConflict("shortage", "none left", details).getDetail();
    service.exceptions.add(
        new ExceptionRecord(
            write.withPrediction(prediction),
            new Verdict(sequence, sequence, Outcome.CONFLICT, reason, 0),
            List.of()));
  }

  private void addException(WriteRequest request, Outcome outcome, byte[] detail) {
    Caller caller = new Caller("ana", "id", Role.SCANNER, TestFleet.SITE);
    service.exceptions.add(
        new ExceptionRecord(
            Write.create(request, caller, TestFleet.SITE, 1000),
            new Verdict(request.sequence(), request.sequence(), outcome, detail, 0),
            List.of()));
  }

  private static JsonNode fetchJson(TestClient client, String suffix) throws Exception {
    return client.get("/v1/exceptions" + suffix).parseBody(JsonNode.class);
  }

  private static List<Integer> listCsns(TestClient client, String query) throws Exception {
    return fetchJson(client, query)
        .path("exceptions")
        .valueStream()
        .map(entry -> entry.path("csn").asInt())
        .toList();
  }
}
