package io.oxbow.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.commit.CommitSettings;
import io.oxbow.engine.acceptance.WriteValidator;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.Caller;
import io.oxbow.engine.write.Role;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.service.ConflictPolicy;
import io.oxbow.service.WriteStatus;
import io.oxbow.service.WriteSubmission;
import io.oxbow.service.WriteSubmission.Attempt;
import io.oxbow.testkit.ExpectedFailure;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A reply names a choice only if no copy of the write can commit with another. */
final class ResentChoiceTest extends SessionTestBase {
  private static final Caller LOCAL_CALLER = new Caller("ana", "local", Role.SCANNER, "site-001");
  private static final String FIRST_SLOT = "2030-01-01T08:00:00Z";
  private static final String SECOND_SLOT = "2030-01-01T09:00:00Z";

  private final WriteSubmission booking = createBooking("ana");

  @BeforeEach
  void startDefaultCluster() {
    startCluster(CommitSettings.DEFAULTS);
    scanner.caller = LOCAL_CALLER;
  }

  @Test
  void resendIsDeferredWhileAnotherNodeMayHoldAnotherChoice() {
    isolateNodes(SITE_NODES);
    isolateNodes(List.of(NODE_A));
    sendWithLostReply(NODE_A);
    bookFirstSlotForAnotherWorker(NODE_B);

    WriteStatus resent = scanner.logWrite(NODE_B, booking);

    assertThat(resent.outcome()).isEqualTo(Outcome.DEFERRED);
    assertThat(scanner.readRecord(NODE_B, PARTITION, "booking/ben")).isNotNull();
    WriteSubmission withObservations = booking.withFirstAcceptance(resent.firstAcceptance());
    assertThat(scanner.logWrite(NODE_B, withObservations).outcome()).isEqualTo(Outcome.DEFERRED);
  }

  @Test
  void resendAtAnotherSiteGetsTheVerdictInPlaceOfAPrediction() {
    scanner.caller = Administrator.CALLER;
    isolateNodes(SITE_NODES);
    sendWithLostReply(NODE_A);
    bookFirstSlotForAnotherWorker(OTHER_SITE_NODE);

    WriteStatus resent = scanner.logWrite(OTHER_SITE_NODE, booking);

    assertThat(resent.isTentative()).isFalse();
    assertThat(getStart(resent)).isEqualTo(SECOND_SLOT);
  }

  @Test
  void cutSiteNamesTheChoiceOnceAllItsNodesHoldTheWrite() {
    isolateNodes(SITE_NODES);

    assertThat(getStart(scanner.logWrite(NODE_A, booking))).isEqualTo(FIRST_SLOT);
    assertThat(getStart(scanner.logWrite(NODE_B, booking))).isEqualTo(FIRST_SLOT);
  }

  @Test
  void cutSiteConfirmsNothingForAWriteThatAnotherTokenSubmitted() {
    isolateNodes(SITE_NODES);
    for (String name : List.of("first", "second", "third", "conflict")) {
      WriteSubmission resend = createCarriedBooking(name);

      for (String node : List.of(NODE_A, NODE_B)) {
        assertThat(scanner.logWrite(node, resend).outcome()).isEqualTo(Outcome.DEFERRED);
        cluster.getSimulation().runFor(1000);
      }
    }
    WriteSubmission firstAttempt = createCarriedBooking("queued").withAttempt(Attempt.FIRST);
    assertThat(scanner.logWrite(NODE_A, firstAttempt).outcome()).isEqualTo(Outcome.CONFLICT);
  }

  @Test
  void copiesWithOneChoiceAreReportedAndCopiesWithTwoAreNot() {
    isolateNodes(SITE_NODES);
    isolateNodes(List.of(NODE_A));
    WriteSubmission second = createBooking("second");
    for (String node : List.of(NODE_A, NODE_B)) {
      sendWithLostReply(node);
      if (node.equals(NODE_B)) {
        scanner.logWrite(node, createBooking("ben"));
      }
      scanner.logWrite(node, second);
    }
    cluster.getSimulation().getNetwork().healAll();
    cluster.getSimulation().getNetwork().isolate(SITE_NODES);
    cluster.getSimulation().runFor(10_000);

    assertThat(getStart(scanner.logWrite(NODE_C, booking))).isEqualTo(FIRST_SLOT);
    assertThat(scanner.logWrite(NODE_C, second).outcome()).isEqualTo(Outcome.DEFERRED);
  }

  @Test
  void firstAttemptAndItsAcknowledgedResendGetTheChoiceAtOnce() {
    isolateNodes(List.of(NODE_A));
    isolateNodes(List.of(NODE_B));
    WriteStatus first = scanner.logWrite(NODE_A, booking.withAttempt(Attempt.FIRST));

    WriteStatus resent =
        scanner.logWrite(NODE_B, booking.withFirstAcceptance(first.firstAcceptance()));

    assertThat(List.of(first, resent)).map(ResentChoiceTest::getStart).containsOnly(FIRST_SLOT);
  }

  @Test
  void retryOfACopyThatStoredNoChoiceIsDeferred() {
    for (String name : List.of("a", "b", "c")) {
      commitAtHeadquarters(
          "book_next_slot", Values.toJavaMap(createBooking(name).request().args()));
    }
    blockUploads();
    assertThat(scanner.logWrite(NODE_A, booking).outcome()).isEqualTo(Outcome.CONFLICT);
    commitAtHeadquarters("cancel_booking", Map.of("partition", PARTITION, "booking_id", "b"));

    assertThat(scanner.readRecord(NODE_A, PARTITION, "booking/ana")).isNotNull();
    assertThat(scanner.logWrite(NODE_A, booking).outcome()).isEqualTo(Outcome.DEFERRED);
  }

  @ParameterizedTest
  @CsvSource({"UNKNOWN, DEFERRED, true", "FIRST, APPLIED, false"})
  void onlyAReportedChoiceWaivesALaterRecall(
      Attempt attempt, Outcome expectedReply, boolean isRejected) throws Exception {
    WriteSubmission call = prepareCallOnRecalledPallet().withAttempt(attempt);
    scanner.caller = Administrator.CALLER;

    assertThat(scanner.logWrite(NODE_A, call).outcome()).isEqualTo(expectedReply);
    assertThat(healAndGetVerdict(call).isRejected()).isEqualTo(isRejected);
  }

  @Test
  void choiceThatAPeerFailedToConfirmWaivesNoRecall() throws Exception {
    WriteSubmission call = prepareCallOnRecalledPallet();
    cluster.getSimulation().getNetwork().isolate(List.of(NODE_C));

    assertThat(scanner.logWrite(NODE_A, call).outcome()).isEqualTo(Outcome.DEFERRED);
    WriteStatus verdict = healAndGetVerdict(call);

    ExpectedFailure.expectFailure(
        "withheld-choice-waives-recall", () -> assertThat(verdict.isRejected()).isTrue());
  }

  /** Cuts the site, and recalls the pallet that the returned call selects there. */
  private WriteSubmission prepareCallOnRecalledPallet() throws Exception {
    Map<String, ?> definition =
        Values.toJavaMap(
            Values.fromJson(
                """
                {"name": "take_pallet", "parameters": {"partition": "partition"},
                 "let": {"first": "scan(partition, 'pallet/', 1)[0]"},
                 "update": [{"delete": {"partition": "partition", "key": "first.key"}}, {"result": "first.id"}]}
                """));
    new ScriptedScanner(cluster)
        .logWrite(
            "hq-1",
            new WriteSubmission(
                WriteValidator.compile(
                    WriteRequest.createCall(
                        "register", 1, "register_procedure", Map.of("definition", definition)))));
    commitAtHeadquarters(
        "create_pallet", Map.of("partition", PARTITION, "pallet_id", "P1", "location", "bay"));
    cluster.getSimulation().runFor(2000);
    isolateNodes(SITE_NODES);
    commitAtHeadquarters(
        "place_restriction",
        Map.of("name", "recall", "reason", "glass", "keys", List.of("pallet/P1")));
    return new WriteSubmission(
        WriteRequest.createCall("take", 1, "take_pallet", Map.of("partition", PARTITION)));
  }

  private WriteStatus healAndGetVerdict(WriteSubmission call) {
    cluster.getSimulation().getNetwork().healAll();
    cluster.getSimulation().runFor(20_000);
    WriteStatus verdict = scanner.logWrite(NODE_A, call);
    assertThat(verdict.isTentative()).isFalse();
    return verdict;
  }

  private void sendWithLostReply(String node) {
    ScriptedScanner device = new ScriptedScanner(cluster);
    device.caller = scanner.caller;
    device.logWrite(node, booking);
  }

  private void bookFirstSlotForAnotherWorker(String node) {
    WriteSubmission other = createBooking("ben").withAttempt(Attempt.FIRST);
    assertThat(getStart(new ScriptedScanner(cluster).logWrite(node, other))).isEqualTo(FIRST_SLOT);
  }

  private static Object getStart(WriteStatus status) {
    assertThat(status.outcome()).isEqualTo(Outcome.APPLIED);
    return Values.toJavaMap(status.detail()).get("start");
  }

  private static WriteSubmission createCarriedBooking(String name) {
    return createBooking(name)
        .withConflictPolicy(ConflictPolicy.BINDING)
        .withSubmitterId("earlier");
  }

  private static WriteSubmission createBooking(String name) {
    Map<String, ?> arguments =
        Map.of(
            "partition",
            PARTITION,
            "booking_id",
            name,
            "earliest_start",
            FIRST_SLOT,
            "latest_end",
            "2030-01-01T11:00:00Z",
            "minutes",
            60,
            "docks",
            List.of("D1"));
    return new WriteSubmission(WriteRequest.createCall(name, 1, "book_next_slot", arguments));
  }
}
