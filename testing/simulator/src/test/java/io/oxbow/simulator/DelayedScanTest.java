package io.oxbow.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.api.ErrorCode;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.write.WriteLink;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.service.ConflictPolicy;
import io.oxbow.service.ReadView;
import io.oxbow.service.RecordResult;
import io.oxbow.service.Refusal;
import io.oxbow.service.RequestContext;
import io.oxbow.service.WriteResult;
import io.oxbow.service.WriteStatus;
import io.oxbow.service.WriteSubmission;
import io.oxbow.service.WriteSubmission.Attempt;
import io.oxbow.testkit.ExpectedFailure;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A scan that waited on its device gets a verdict, and does not stop the device's reads. */
final class DelayedScanTest extends FreightFleetTestBase {
  private static final String NODE_B = SITE + "-b";
  private static final String NODE_C = SITE + "-c";
  private static final long EXPIRED_AGE_MILLIS = Duration.ofDays(30).toMillis();

  private ScriptedScanner scanner;

  @BeforeEach
  void createScanner() {
    scanner = new ScriptedScanner(fleet.cluster);
  }

  @Test
  void refusedCallDelaysNoReadAtACutSite() {
    cutSite();
    scanner.logWrite(NODE_A, createStockCall(1, "receive_stock", "'sku':'A','quantity':10"));

    WriteRequest typo = createStockCall(2, "receive_stock", "'sku':'B ','quantity':1");
    WriteStatus refused = scanner.logWrite(NODE_A, submitOnRefusal(typo));

    assertThat(refused.outcome()).isEqualTo(Outcome.DEFERRED);
    assertThat(scanner.token.marks().getLast().stamp().isDeferred()).isFalse();
    assertThat(List.of(NODE_A, NODE_B, NODE_C)).map(this::readStock).containsOnly(10L);
    scanner.attempt = Attempt.FIRST;
    WriteRequest reservation =
        createStockCall(3, "reserve_stock", "'sku':'A','quantity':11,'reservation_id':'r'");
    assertThat(scanner.logWrite(NODE_A, reservation.withRejectOnPredictedConflict(true)).outcome())
        .isEqualTo(Outcome.CONFLICT);
    healSite();
    assertThat(listExceptionCodes()).containsExactly("invalid");
  }

  @Test
  void writeThatRequiresARefusedCallIsPredictedToFail() {
    cutSite();
    scanner.logWrite(
        NODE_A, submitOnRefusal(createStockCall(1, "receive_stock", "'sku':'B ','quantity':1")));

    WriteRequest dependent =
        createStockCall(2, "receive_stock", "'sku':'A','quantity':1").withRequires(List.of(1L));

    assertThat(getCode(scanner.logWrite(NODE_A, dependent))).isEqualTo("dependency_rejected");
  }

  @Test
  void refusedCallLeavesOtherPredictionsTheirSiteScope() {
    ownSitePartition();
    cutSite();
    scanner.logWrite(
        NODE_A, submitOnRefusal(WriteRequest.createCall("device", 1, "missing", Map.of())));

    WriteStatus receipt =
        submitCall(
            NODE_A, "receive_stock", "'partition':'%s','sku':'A','quantity':1".formatted(SITE));

    assertThat(receipt.hasSiteScope()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {SITE, "global"})
  void conflictThatBindsByDefaultHasTheScopeOfItsPartition(String partition) {
    ownSitePartition();
    cutSite();
    String fields =
        "'partition':'%s','sku':'A','quantity':1,'reservation_id':'r'".formatted(partition);

    WriteStatus conflict =
        scanner.logWrite(
            NODE_A,
            new WriteSubmission(createCall("reserve_stock", fields))
                .withAttempt(Attempt.FIRST)
                .withConflictPolicy(ConflictPolicy.BINDING_UNATTENDED));

    assertThat(conflict.outcome()).isEqualTo(Outcome.CONFLICT);
    assertThat(conflict.hasSiteScope()).isEqualTo(partition.equals(SITE));
  }

  @Test
  void deniedBuiltInCallHidesNoLaterScanOfItsDelivery() {
    List<WriteSubmission> delivery =
        Stream.of(
                WriteRequest.createCall("device", 1, "block_device", Map.of("principal", "ben")),
                createStockCall(2, "receive_stock", "'sku':'A','quantity':1"))
            .map(request -> new WriteSubmission(request).toSignedDelivery(0))
            .toList();
    RequestContext denied =
        scanner
            .getContext()
            .withDenial(new Refusal(ErrorCode.UNAUTHORIZED, "the token is revoked"));

    scanner.<List<WriteResult>>requestValue(
        NODE_A, (service, responder) -> service.submitWrites(denied, delivery, 0, responder));
    runFor(2000);

    assertThat(listExceptionCodes()).containsExactly("unauthorized", "unauthorized");
  }

  @Test
  void onlyCopyOfACallInAnotherSitesPartitionIsListed() {
    byte[] receipt = encodeArguments("'partition':'elsewhere','sku':'A','quantity':1");
    WriteSubmission carried =
        submitOnRefusal(WriteRequest.createCall("device", 1, "receive_stock", receipt));
    SessionTestBase.assertRefused(scanner.submitWrite(NODE_A, carried), ErrorCode.FORBIDDEN);

    scanner.logWrite(NODE_A, carried.withAttempt(Attempt.FIRST));
    runFor(2000);

    assertThat(listExceptionCodes()).containsExactly("forbidden");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void acknowledgedCallWhoseVersionHasClosedGetsAVerdict(boolean isDiskLost) {
    registerNote("'id':'name'");
    fleet.simulation.getNetwork().isolate(List.of(NODE_A));
    runFor(10_000);
    WriteRequest note = WriteRequest.createCall("device", 1, "note", encodeArguments("'id':'n'"));
    WriteSubmission resend =
        submitOnRefusal(note).withFirstAcceptance(scanner.logWrite(NODE_A, note).firstAcceptance());
    registerNote("'id':'name','bay':'name'");
    // The first copy can still commit, and must not lose its id.
    SessionTestBase.assertRefused(scanner.submitWrite(NODE_B, resend), ErrorCode.OUTCOME_UNKNOWN);
    if (isDiskLost) {
      fleet.wipeNode(NODE_A);
      fleet.cluster.startNode(NODE_A);
    }
    healSite();

    scanner.logWrite(NODE_B, resend);

    assertThat(scanner.awaitVerdict(NODE_B, note).isRejected()).isEqualTo(isDiskLost);
    runFor(1000);
    assertThat(listExceptionCodes()).containsExactly(isDiskLost ? "invalid" : "version_closed");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void ageIsIgnoredIfTheNodeKnowsThePredecessor(boolean isPredecessorDecided) {
    WriteRequest receipt = createStockCall(1, "receive_stock", "'sku':'A','quantity':15");
    if (isPredecessorDecided) {
      scanner.decideWrite(NODE_A, receipt);
    }
    cutSite();
    scanner.logWrite(NODE_A, receipt);

    WriteStatus count = scanner.logWrite(NODE_A, createOldCount(2));

    assertThat(count.outcome()).isEqualTo(Outcome.APPLIED);
    assertThat(readStock(NODE_B)).isEqualTo(14L);
  }

  @Test
  void countThatIsDeferredForItsAgeCommits() {
    submitCall("hq-1", "receive_stock", "'partition':'global','sku':'A','quantity':15");
    cutSite();

    assertThat(scanner.logWrite(NODE_A, createOldCount(1)).outcome()).isEqualTo(Outcome.DEFERRED);

    healSite();
    assertThat(listExceptionCodes()).isEmpty();
    assertThat(readStock(NODE_A)).isEqualTo(14L);
  }

  @Test
  void firstWriteWithAWrongAgeDelaysNoRead() {
    cutSite();
    WriteRequest receipt = createStockCall(1, "receive_stock", "'sku':'A','quantity':1");
    scanner.logWrite(NODE_A, new WriteSubmission(receipt).withResendAge(EXPIRED_AGE_MILLIS));

    Refusal refusal =
        scanner
            .<RecordResult>sendRequest(
                NODE_A,
                (service, responder) ->
                    service.getRecord(
                        scanner.getContext(),
                        RecordKey.of("global", "stock/B"),
                        ReadView.TENTATIVE,
                        responder))
            .refusal();

    ExpectedFailure.expectFailure("resend-age-rejects-count", () -> assertThat(refusal).isNull());
  }

  @Test
  void oldWriteBehindADeferredOldWriteIsDeferredToo() {
    cutSite();
    for (long sequence = 1; sequence <= 2; sequence++) {
      WriteRequest receipt = createStockCall(sequence, "receive_stock", "'sku':'A','quantity':1");
      WriteSubmission resend = new WriteSubmission(receipt).withResendAge(EXPIRED_AGE_MILLIS);

      assertThat(scanner.logWrite(NODE_A, resend).outcome()).isEqualTo(Outcome.DEFERRED);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void resendNeverRunsWithoutItsObservations(boolean keepsPreviousOpen) {
    registerLoanEnd("", false);
    submitCall("hq-1", "put_records", "'partition':'global','records':{'loan':{'since':1}}");
    cutSite();
    WriteRequest end =
        WriteRequest.createCall("device", 1, "end_loan", encodeArguments("'partition':'global'"));
    WriteSubmission resend =
        new WriteSubmission(end)
            .withFirstAcceptance(scanner.logWrite(NODE_A, end).firstAcceptance());
    submitCall("hq-1", "put_records", "'partition':'global','records':{'loan':{'since':2}}");
    registerLoanEnd(",'observed_loan':'loan'", keepsPreviousOpen);

    WriteResult result = scanner.submitWrite("hq-1", resend);

    if (keepsPreviousOpen) {
      assertThat(getCode((WriteStatus) result)).isEqualTo("loan_changed");
    } else {
      SessionTestBase.assertRefused(result, ErrorCode.OUTCOME_UNKNOWN);
    }
    healSite();
    assertThat(readRecord("global", "loan")).containsEntry("since", 2L);
    assertThat(getCode(scanner.awaitVerdict(NODE_A, end))).isEqualTo("loan_changed");
  }

  @Test
  void writeFollowsATokenThatWasCoveredWhenItsRequestArrived() {
    cutSite();
    scanner.logWrite(NODE_A, createStockCall(1, "receive_stock", "'sku':'A','quantity':1"));
    WriteRequest deferred =
        createStockCall(2, "receive_stock", "'sku':'B','quantity':1").withLink(WriteLink.FIRST);
    WriteRequest follower = createStockCall(3, "receive_stock", "'sku':'A','quantity':1");
    List<WriteSubmission> batch =
        List.of(
            new WriteSubmission(deferred).withResendAge(EXPIRED_AGE_MILLIS),
            new WriteSubmission(follower, 1, true));

    List<WriteResult> results =
        scanner.requestValue(
            NODE_A,
            (service, responder) ->
                service.submitWrites(scanner.getContext(), batch, 0, responder));

    assertThat(results)
        .map(result -> result instanceof WriteStatus status ? status.outcome() : result)
        .containsExactly(Outcome.DEFERRED, Outcome.APPLIED);
  }

  @Test
  void followerMayShareAnEntryWithTheDeferredWriteThatItsTokenNames() {
    cutSite();
    fleet.simulation.getNetwork().isolate(List.of(NODE_A));
    runFor(10_000);
    WriteSubmission count = createOldCount(1);
    scanner.logWrite(NODE_A, count);
    WriteRequest follower = createStockCall(2, "receive_stock", "'sku':'A','quantity':1");
    List<WriteSubmission> resends =
        List.of(count, new WriteSubmission(follower, 1, true, Attempt.UNKNOWN, List.of()));

    List<WriteResult> results =
        scanner.requestValue(
            NODE_B,
            (service, responder) ->
                service.submitWrites(scanner.getContext(), resends, 0, responder));

    assertThat(results).hasSize(2).hasOnlyElementsOfType(WriteStatus.class);
  }

  private void registerLoanEnd(String furtherObservations, boolean keepsPreviousOpen) {
    String definition =
        """
        {'name':'end_loan','parameters':{'partition':'partition'},
         'let':{'loan':'read(partition, \\'loan\\')'},'observe':{'observed_since':'loan.since'%s},
         'check':'loan.since == observed_since',
         'update':[{'delete':{'partition':'partition','key':'\\'loan\\''}}],
         'merge':[{'reject':{'code':'loan_changed'}}]}
        """
            .formatted(furtherObservations);
    submitCall(
        "hq-1",
        "register_procedure",
        "'definition':" + definition + ",'keep_previous_open':" + keepsPreviousOpen);
    runFor(2000);
  }

  private static WriteSubmission createOldCount(long sequence) {
    return new WriteSubmission(createStockCall(sequence, "count_stock", "'sku':'A','counted':14"))
        .withResendAge(EXPIRED_AGE_MILLIS);
  }

  private static WriteRequest createStockCall(long sequence, String procedure, String fields) {
    return WriteRequest.createCall(
        "device", sequence, procedure, encodeArguments("'partition':'global'," + fields));
  }

  private static WriteSubmission submitOnRefusal(WriteRequest request) {
    return new WriteSubmission(request).withSubmissionOnRefusal();
  }

  private Object readStock(String node) {
    return scanner.readRecord(node, "global", "stock/A").get("available");
  }

  private void ownSitePartition() {
    Map<String, Object> site = new HashMap<>(fleet.cluster.describeSite(SITE, false, List.of()));
    site.put("owned_partitions", List.of(SITE));
    submitCall("hq-1", "put_site", site);
  }

  private void registerNote(String parameters) {
    submitCall(
        "hq-1",
        "register_procedure",
        "'definition':{'name':'note','parameters':{%s},'update':[{'result':'1'}]}"
            .formatted(parameters));
    runFor(2000);
  }
}
