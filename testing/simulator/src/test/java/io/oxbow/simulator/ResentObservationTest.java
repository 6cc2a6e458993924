package io.oxbow.simulator;

import static io.oxbow.simulator.FreightFleetTestBase.encodeArguments;
import static io.oxbow.simulator.FreightFleetTestBase.getCode;
import static io.oxbow.simulator.RecoveryCluster.NODE_A;
import static io.oxbow.simulator.RecoveryCluster.NODE_B;
import static io.oxbow.simulator.RecoveryCluster.OTHER_SITE;
import static io.oxbow.simulator.RecoveryCluster.SITE;
import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.api.ErrorCode;
import io.oxbow.engine.acceptance.FirstAcceptance;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.Caller;
import io.oxbow.engine.write.Role;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.freight.FreightPack;
import io.oxbow.service.Refusal;
import io.oxbow.service.RequestContext;
import io.oxbow.service.SessionToken;
import io.oxbow.service.WriteResult;
import io.oxbow.service.WriteStatus;
import io.oxbow.service.WriteSubmission;
import io.oxbow.testkit.SimulatedProcess;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An isolated node acknowledges a write, and its copy at another node commits first. */
class ResentObservationTest {
  private static final String OTHER_NODE = OTHER_SITE + "-a";
  private static final String RESERVE = "'sku':'red','reservation_id':'r','quantity':3";
  private static final String RESERVE_FOR_SITE = RESERVE + ",'for_site':'" + SITE + "'";
  private static final String RESERVE_WITH_EXPIRY =
      RESERVE + ",'expires_at':'2100-01-01T00:00:00Z'";

  private final RecoveryCluster fleet = new RecoveryCluster(1, SITE, OTHER_SITE);
  private int sessionCount;

  @BeforeEach
  void receiveStock() {
    fleet.startSite(SITE);
    fleet.startSite(OTHER_SITE);
    commitCall("hq-1", "receive_stock", "'sku':'red','quantity':10");
  }

  @ParameterizedTest
  @ValueSource(strings = {NODE_B, OTHER_NODE, "hq-1"})
  void pickThatWasAcknowledgedInTimeCommitsAfterTheExpiryTime(String node) {
    long nowMillis = SimulatedProcess.WALL_CLOCK_START_MILLIS + fleet.simulation.getNowMillis();
    commitCall(
        NODE_A,
        "reserve_stock",
        RESERVE + ",'expires_at':'" + Instant.ofEpochMilli(nowMillis + 5000) + "'");
    WriteSubmission pick = acknowledgeAtIsolatedNode("pick_stock", "'reservation_id':'r'");
    fleet.simulation.runFor(10_000);
    assertThat(resendWrite(node, pick, Caller.ANY_SITE).outcome()).isEqualTo(Outcome.APPLIED);
  }

  @Test
  void pickDoesNotConsumeAReplacedReservation() {
    commitCall("hq-1", "reserve_stock", RESERVE);
    WriteSubmission pick = acknowledgeAtIsolatedNode("pick_stock", "'reservation_id':'r'");
    commitCall("hq-1", "release_stock", "'reservation_id':'r'");
    commitCall("hq-1", "reserve_stock", RESERVE);
    assertThat(getCode(resendWrite(OTHER_NODE, pick, OTHER_SITE))).isEqualTo("holding_changed");
  }

  @Test
  void pickKeepsItsObservationInALaterVersionOfItsProcedure() {
    commitCall("hq-1", "reserve_stock", RESERVE);
    WriteSubmission pick = acknowledgeAtIsolatedNode("pick_stock", "'reservation_id':'r'");
    commitCall("hq-1", "release_stock", "'reservation_id':'r'");
    commitCall("hq-1", "reserve_stock", RESERVE);
    Map<String, Object> definition =
        Values.toJavaMap(
            FreightPack.createCatalog(List.of()).getProcedure("pick_stock", 1).definition());
    definition.put("description", "The next version");
    fleet.commitWrite(
        "hq-1",
        WriteRequest.createCall(
            "admin", 1, "register_procedure", Map.of("definition", definition)));
    fleet.simulation.runFor(2000);

    assertThat(getCode(resendWrite(OTHER_NODE, pick, OTHER_SITE))).isEqualTo("holding_changed");
  }

  @Test
  void countKeepsALaterReservation() {
    WriteSubmission count = acknowledgeAtIsolatedNode("count_stock", "'sku':'red','counted':8");
    commitCall("hq-1", "reserve_stock", RESERVE);
    assertThat(Values.toJavaMap(resendWrite(OTHER_NODE, count, OTHER_SITE).detail()))
        .containsEntry("difference", -2L);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '"',
      value = {
        "reserve_stock;" + RESERVE + ";pick_stock;'reservation_id':'r'",
        "claim_pallet;'pallet_id':'P','holder':'h';release_pallet;'pallet_id':'P','holder':'h'"
      })
  void holdingBelongsToTheFirstSite(
      String procedure, String fields, String nextProcedure, String nextFields) {
    commitCall("hq-1", "create_pallet", "'pallet_id':'P','location':'bay'");
    resendWrite(OTHER_NODE, acknowledgeAtIsolatedNode(procedure, fields), Caller.ANY_SITE);
    fleet.simulation.runFor(1000);

    WriteSubmission next = new WriteSubmission(createCall(nextProcedure, nextFields));
    assertThat(resendWrite(NODE_B, next, SITE).outcome()).isEqualTo(Outcome.APPLIED);
  }

  @Test
  void countComparesTheDeferredWritesOfItsFirstSite() {
    commitDeferredReceipt(NODE_A, SITE);
    WriteSubmission count = acknowledgeAtIsolatedNode("count_stock", "'sku':'red','counted':8");

    assertThat(resendWrite(OTHER_NODE, count, Caller.ANY_SITE).outcome())
        .isEqualTo(Outcome.APPLIED);
  }

  @Test
  void countDetectsItsSitesDeferredWriteThatCommittedThroughAnotherSite() {
    WriteSubmission count = acknowledgeAtIsolatedNode("count_stock", "'sku':'red','counted':14");
    commitDeferredReceipt(OTHER_NODE, Caller.ANY_SITE);

    assertThat(getCode(resendWrite(NODE_B, count, SITE))).isEqualTo("count_unobserved");
  }

  @Test
  void firstSiteNeedsItsProofOrACredentialThatIsValidThere() {
    commitCall(NODE_A, "reserve_stock", RESERVE);
    WriteSubmission pick = acknowledgeAtIsolatedNode("pick_stock", "'reservation_id':'r'");
    WriteSubmission otherPick =
        new WriteSubmission(
            createCall("pick_stock", "'reservation_id':'r'"),
            1,
            false,
            WriteSubmission.Attempt.UNKNOWN,
            null,
            pick.firstAcceptance());

    assertThat(getCode(resendWrite(OTHER_NODE, otherPick, OTHER_SITE))).isEqualTo("not_holder");
    assertThat(resendWrite(OTHER_NODE, pick, OTHER_SITE).outcome()).isEqualTo(Outcome.APPLIED);
  }

  @ParameterizedTest
  @ValueSource(strings = {OTHER_NODE, "hq-1"})
  void resendMayNameItsFirstSite(String node) {
    WriteSubmission reservation = acknowledgeAtIsolatedNode("reserve_stock", RESERVE_FOR_SITE);

    assertThat(resendWrite(node, reservation, Caller.ANY_SITE).outcome())
        .isEqualTo(Outcome.APPLIED);
  }

  @Test
  void reservationThatIsResentAtHeadquartersExpiresAfterItsFirstSitesPick() {
    long nowMillis = SimulatedProcess.WALL_CLOCK_START_MILLIS + fleet.simulation.getNowMillis();
    WriteSubmission reservation =
        acknowledgeAtIsolatedNode(
            "reserve_stock",
            RESERVE + ",'expires_at':'" + Instant.ofEpochMilli(nowMillis + 5000) + "'");
    WriteSubmission pick =
        acknowledgeAtIsolatedNode("pick_stock", "'reservation_id':'r','quantity':1");

    assertThat(resendWrite("hq-1", reservation, Caller.ANY_SITE).outcome())
        .isEqualTo(Outcome.APPLIED);
    fleet.simulation.runFor(20_000);
    fleet.simulation.getNetwork().healAll();

    assertThat(resendWrite(NODE_A, pick, SITE).outcome()).isEqualTo(Outcome.APPLIED);
    fleet.simulation.runFor(20_000);
    WriteSubmission reserveRest =
        new WriteSubmission(
            createCall("reserve_stock", "'sku':'red','reservation_id':'rest','quantity':9"));
    assertThat(resendWrite(NODE_B, reserveRest, SITE).outcome()).isEqualTo(Outcome.APPLIED);
  }

  @ParameterizedTest
  @CsvSource({OTHER_NODE + "," + OTHER_SITE, "hq-1,hq"})
  void acknowledgedWriteThatANodeCannotAcceptHasAnUnknownOutcome(String node, String audience) {
    // Without a proof, as before an upgrade, this credential cannot act for the first site.
    String fields = node.equals(OTHER_NODE) ? RESERVE_FOR_SITE : RESERVE_WITH_EXPIRY;
    WriteSubmission acknowledged = acknowledgeAtIsolatedNode("reserve_stock", fields);
    FirstAcceptance facts = acknowledged.firstAcceptance();
    WriteSubmission reservation =
        new WriteSubmission(
            acknowledged.request(),
            1,
            false,
            WriteSubmission.Attempt.UNKNOWN,
            null,
            new FirstAcceptance(SITE, facts.procedureVersion(), false, facts.observed()));

    assertThat(requestResult(node, reservation, audience, 0))
        .isInstanceOfSatisfying(
            Refusal.class,
            refusal -> assertThat(refusal.code()).isEqualTo(ErrorCode.OUTCOME_UNKNOWN));

    fleet.simulation.getNetwork().healAll();
    fleet.simulation.runFor(10_000);
    assertThat(resendWrite(node, reservation, audience).outcome()).isEqualTo(Outcome.APPLIED);
  }

  @Test
  void writeForAnotherSiteIsRefusedOnlyWhileNoCopyIsKnown() {
    WriteSubmission reservation =
        new WriteSubmission(createCall("reserve_stock", RESERVE_FOR_SITE));
    assertThat(requestResult(OTHER_NODE, reservation, Caller.ANY_SITE, 0))
        .isInstanceOfSatisfying(
            Refusal.class, refusal -> assertThat(refusal.field()).isEqualTo("args.for_site"));
    long csn = resendWrite(NODE_A, reservation, Caller.ANY_SITE).csn();
    fleet.simulation.runFor(1000);

    assertThat(resendWrite(OTHER_NODE, reservation, Caller.ANY_SITE).csn()).isEqualTo(csn);
  }

  @Test
  void siteAsksTheCommitGroupBeforeItForbidsAResendWhoseReplyWasLost() {
    WriteSubmission receipt =
        new WriteSubmission(
            WriteRequest.createCall(
                "local",
                1,
                "receive_stock",
                encodeArguments("'partition':'" + SITE + "','sku':'red','quantity':1")));
    long csn = resendWrite(NODE_A, receipt, Caller.ANY_SITE).csn();
    fleet.simulation.runFor(1000);

    assertThat(resendWrite(OTHER_NODE, receipt, Caller.ANY_SITE).csn()).isEqualTo(csn);
  }

  /** Resends a receipt that {@code SITE} has deferred. */
  private void commitDeferredReceipt(String node, String audience) {
    WriteRequest request = createCall("receive_stock", "'sku':'red','quantity':4");
    FirstAcceptance acceptance = new FirstAcceptance(SITE, 1, /* wasDeferred= */ true, null);
    resendWrite(
        node,
        new WriteSubmission(request, 1, false, WriteSubmission.Attempt.UNKNOWN, null, acceptance),
        audience);
    fleet.simulation.runFor(1000);
  }

  /** Returns the submission of a retry. */
  private WriteSubmission acknowledgeAtIsolatedNode(String procedure, String fields) {
    fleet.simulation.getNetwork().isolate(List.of(NODE_A));
    WriteRequest request = createCall(procedure, fields);
    WriteStatus status = submitWrite(NODE_A, new WriteSubmission(request), SITE, 0);
    assertThat(status.outcome()).isEqualTo(Outcome.APPLIED);
    FirstAcceptance acceptance = FirstAcceptance.decode(status.firstAcceptance().encode());
    return new WriteSubmission(
        request, 1, false, WriteSubmission.Attempt.UNKNOWN, null, acceptance);
  }

  private WriteStatus resendWrite(String node, WriteSubmission submission, String audience) {
    WriteStatus verdict = submitWrite(node, submission, audience, 20_000);
    assertThat(verdict.isTentative()).isFalse();
    return verdict;
  }

  private WriteStatus submitWrite(
      String node, WriteSubmission submission, String audience, long waitMillis) {
    WriteResult result = requestResult(node, submission, audience, waitMillis);
    assertThat(result).isInstanceOf(WriteStatus.class);
    return (WriteStatus) result;
  }

  private WriteResult requestResult(
      String node, WriteSubmission submission, String audience, long waitMillis) {
    RequestContext context =
        new RequestContext(
            new Caller("ana", "ana-token", Role.SCANNER, audience), SessionToken.EMPTY);
    List<WriteResult> results =
        fleet.sendRequest(
            node,
            (service, responder) ->
                service.submitWrites(context, List.of(submission), waitMillis, responder));
    return results.getFirst();
  }

  private void commitCall(String node, String procedure, String fields) {
    fleet.commitWrite(node, createCall(procedure, fields));
    fleet.simulation.runFor(1000);
  }

  private WriteRequest createCall(String procedure, String fields) {
    return WriteRequest.createCall(
        "s" + sessionCount++, 1, procedure, encodeArguments("'partition':'global'," + fields));
  }
}
