package io.oxbow.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.commit.CommitSettings;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.write.Caller;
import io.oxbow.engine.write.Role;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.replication.ExceptionRecord;
import io.oxbow.service.ConflictPolicy;
import io.oxbow.service.WriteStatus;
import io.oxbow.service.WriteSubmission;
import io.oxbow.service.WriteSubmission.Attempt;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** By default a reported conflict binds, and it is listed unless its worker knows all about it. */
final class DefaultConflictTest extends SessionTestBase {
  private static final Caller LOCAL_CALLER = new Caller("ana", "local", Role.SCANNER, "site-001");

  private final WriteRequest request = createReservation("s", 1, 5);
  private final WriteSubmission reservation =
      new WriteSubmission(request).withConflictPolicy(ConflictPolicy.BINDING);
  private final WriteSubmission firstAttempt = reservation.withAttempt(Attempt.FIRST);

  @BeforeEach
  void startDefaultCluster() {
    startCluster(CommitSettings.DEFAULTS);
  }

  @ParameterizedTest
  @CsvSource({"BINDING, FIRST, true", "BINDING, UNKNOWN, true", "EXPLICIT, FIRST, false"})
  void conflictTakesNothingFromALaterScanUnlessItIsSubmitted(
      ConflictPolicy policy, Attempt attempt, boolean isLaterScanKept) {
    receiveStock(3);
    scanner.caller = LOCAL_CALLER;
    isolateNodes(SITE_NODES);
    receiveStock(2);
    WriteRequest smaller = createReservation("s", 2, 3);

    WriteStatus refused =
        scanner.logWrite(NODE_A, reservation.withConflictPolicy(policy).withAttempt(attempt));
    WriteStatus granted = scanner.logWrite(NODE_A, smaller);
    healNetwork();

    assertThat(refused.outcome()).isEqualTo(Outcome.CONFLICT);
    assertThat(granted.outcome()).isEqualTo(Outcome.APPLIED);
    assertThat(scanner.awaitVerdict(NODE_A, request).isRejected()).isEqualTo(isLaterScanKept);
    assertThat(scanner.awaitVerdict(NODE_A, smaller).isRejected()).isEqualTo(!isLaterScanKept);
  }

  @Test
  void conflictThatItsWorkerWasToldIsNotListed() {
    assertThat(scanner.logWrite(NODE_A, firstAttempt).outcome()).isEqualTo(Outcome.CONFLICT);

    assertThat(scanner.awaitVerdict(NODE_A, request).isRejected()).isTrue();
    assertThat(listExceptionCodes()).isEmpty();
  }

  @Test
  void conflictAtANodeThatLagsBehindAnotherWorkerIsListed() {
    isolateNodes(List.of(NODE_C));
    new ScriptedScanner(cluster).decideWrite(NODE_A, createReceipt("other", 1, 5));

    assertThat(scanner.logWrite(NODE_C, firstAttempt).outcome()).isEqualTo(Outcome.CONFLICT);

    healNetwork();
    assertThat(scanner.awaitVerdict(NODE_C, request).isRejected()).isTrue();
    assertThat(listExceptionCodes()).containsExactly("conflict_outdated");
    assertThat(readStock(NODE_C)).isEqualTo(5L);
  }

  @Test
  void conflictOfAQueuedScanIsListed() {
    WriteSubmission queued = firstAttempt.withConflictPolicy(ConflictPolicy.BINDING_UNATTENDED);

    assertThat(scanner.logWrite(NODE_A, queued).outcome()).isEqualTo(Outcome.CONFLICT);

    assertThat(listExceptionCodes()).containsExactly("insufficient_stock");
  }

  @Test
  void rejectionOfAQueuedScanIsListedAtHeadquarters() {
    scanner.logWrite(findLeader(), reservation);
    assertThat(listExceptionCodes(findLeader())).isEmpty();

    scanner.logWrite(findLeader(), createQueuedSubmission(createReservation("s", 2, 5)));

    assertThat(listExceptionCodes(findLeader())).containsExactly("insufficient_stock");
  }

  @Test
  void queuedScanWhoseFirstReplyWasLostIsListedOnceAtHeadquarters() {
    new ScriptedScanner(cluster).logWrite(findLeader(), firstAttempt);

    scanner.logWrite(findLeader(), createQueuedSubmission(request));
    scanner.logWrite(findLeader(), createQueuedSubmission(request));

    assertThat(listExceptionCodes(findLeader())).containsExactly("insufficient_stock");
  }

  @Test
  void partialGrantOfAQueuedScanIsListedAtHeadquarters() {
    receiveStock(3);

    scanner.logWrite(findLeader(), createQueuedSubmission(createPartialReservation()));
    scanner.logWrite(findLeader(), createQueuedSubmission(createReceipt("s", 2, 1)));

    assertThat(listExceptionCodes(findLeader())).containsExactly("alternative_unseen");
  }

  @ParameterizedTest
  @EnumSource(names = {"BINDING", "EXPLICIT"})
  void rejectionOfADeliveredScanIsListed(ConflictPolicy policy) {
    scanner.caller = LOCAL_CALLER;

    scanner.logWrite(NODE_A, reservation.withConflictPolicy(policy).toSignedDelivery(0));

    assertThat(listExceptionCodes()).containsExactly("insufficient_stock");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void deliveredScanWhoseFirstReplyWasLostIsListedOnce(boolean isDecided) {
    if (!isDecided) {
      isolateNodes(SITE_NODES);
    }
    new ScriptedScanner(cluster).logWrite(NODE_A, firstAttempt);
    cluster.getSimulation().runFor(2000);

    scanner.logWrite(NODE_B, reservation.toSignedDelivery(0));
    scanner.logWrite(NODE_C, reservation.toSignedDelivery(0));

    healNetwork();
    assertThat(listExceptionCodes()).containsExactly("insufficient_stock");
  }

  @Test
  void deliveredScanWhoseWorkerWasToldIsNotListed() {
    isolateNodes(SITE_NODES);
    scanner.logWrite(NODE_A, firstAttempt);

    scanner.logWrite(NODE_B, reservation.withAttempt(Attempt.AFTER_CONFLICT).toSignedDelivery(0));

    healNetwork();
    assertThat(listExceptionCodes()).isEmpty();
  }

  @Test
  void partialGrantOfADeliveredScanIsListed() {
    receiveStock(3);
    WriteRequest partial = createPartialReservation();

    scanner.logWrite(NODE_A, new WriteSubmission(partial).toSignedDelivery(0));

    assertThat(scanner.awaitVerdict(NODE_A, partial).outcome()).isEqualTo(Outcome.MERGED);
    assertThat(listExceptionCodes()).containsExactly("alternative_unseen");
  }

  @ParameterizedTest
  @CsvSource({"EXPLICIT, BINDING", "BINDING, EXPLICIT", "BINDING, BINDING_UNATTENDED"})
  void resendWithAnotherPolicyIsTheSameWrite(ConflictPolicy first, ConflictPolicy second) {
    receiveStock(5);
    isolateNodes(SITE_NODES);
    scanner.logWrite(NODE_A, reservation.withConflictPolicy(first));
    WriteSubmission resend = reservation.withConflictPolicy(second);

    assertThat(scanner.logWrite(NODE_A, resend).outcome()).isEqualTo(Outcome.APPLIED);
    healNetwork();
    assertThat(scanner.logWrite(OTHER_SITE_NODE, resend).outcome()).isEqualTo(Outcome.APPLIED);
    assertThat(listExceptionCodes()).isEmpty();
  }

  @Test
  void conflictThatAnotherCopyMayOverturnIsDeferredAndDelaysNoRead() {
    receiveStock(3);
    isolateNodes(SITE_NODES);

    assertThat(scanner.logWrite(NODE_A, reservation).outcome()).isEqualTo(Outcome.DEFERRED);

    assertThat(((WriteStatus) scanner.lookUpWrite(NODE_A, request, 0)).outcome())
        .isEqualTo(Outcome.DEFERRED);
    assertThat(SITE_NODES).map(this::readStock).containsOnly(3L);
    healNetwork();
    assertThat(listExceptionCodes()).containsExactly("insufficient_stock");
  }

  @Test
  void conflictOnAViewWithoutTheSessionsWriteIsDeferredAndCommits() {
    receiveStock(1);
    isolateNodes(List.of(NODE_C));
    scanner.decideWrite(NODE_A, createReceipt("other", 1, 5));
    scanner.token = scanner.token.dropReadGuarantees();

    assertThat(scanner.logWrite(NODE_C, firstAttempt).outcome()).isEqualTo(Outcome.DEFERRED);

    assertThat(readStock(NODE_C)).isEqualTo(1L);
    healNetwork();
    assertThat(scanner.awaitVerdict(NODE_C, request).outcome()).isEqualTo(Outcome.APPLIED);
  }

  @Test
  void resendOfAGrantedScanIsNotBoundAtALaggingNode() {
    isolateNodes(List.of(NODE_C));
    receiveStock(5);
    cluster.getSimulation().getNetwork().isolate(List.of(NODE_A));
    WriteStatus granted = new ScriptedScanner(cluster).logWrite(NODE_A, firstAttempt);

    WriteStatus resent =
        scanner.logWrite(NODE_C, reservation.withFirstAcceptance(granted.firstAcceptance()));

    assertThat(granted.outcome()).isEqualTo(Outcome.APPLIED);
    assertThat(resent.outcome()).isEqualTo(Outcome.DEFERRED);
    cluster.getSimulation().getNode(NODE_A).kill();
    healNetwork();
    assertThat(scanner.awaitVerdict(NODE_C, request).outcome()).isEqualTo(Outcome.APPLIED);
  }

  @Test
  void retryDoesNotReportAConflictThatAroseAfterAcceptance() {
    receiveStock(5);
    blockUploads();
    scanner.logWrite(NODE_A, firstAttempt);
    commitAtHeadquarters(
        "reserve_stock",
        Map.of("partition", PARTITION, "sku", "A", "reservation_id", "hq", "quantity", 5));

    assertThat(scanner.logWrite(NODE_A, reservation).outcome()).isEqualTo(Outcome.DEFERRED);
  }

  @Test
  void copyAfterAConflictIsRejectedAtASiteThatHasTheStock() {
    isolateNodes(SITE_NODES);
    receiveStock(5);
    assertThat(scanner.logWrite(NODE_A, firstAttempt).outcome()).isEqualTo(Outcome.CONFLICT);

    scanner.logWrite(OTHER_SITE_NODE, reservation.withAttempt(Attempt.AFTER_CONFLICT));

    assertThat(getCode(scanner.awaitVerdict(OTHER_SITE_NODE, request).detail()))
        .isEqualTo(WriteSubmission.CONFLICT_REPORTED);
  }

  @Test
  void partialGrantOfADeliveredScanWhoseFirstReplyWasLostIsListed() {
    receiveStock(3);
    WriteSubmission partial = new WriteSubmission(createPartialReservation());
    new ScriptedScanner(cluster).logWrite(NODE_A, partial);

    assertThat(scanner.logWrite(NODE_A, partial.toSignedDelivery(0)).outcome())
        .isEqualTo(Outcome.MERGED);

    assertThat(listExceptionCodes()).containsExactly("alternative_unseen");
  }

  @ParameterizedTest
  @CsvSource({"site, 0", "site, 3000", "cut, 0", "headquarters, 0"})
  void partialGrantOfAQueuedScanIsListedOnce(String target, long resendDelayMillis) {
    receiveStock(3);
    String node = target.equals("headquarters") ? findLeader() : NODE_A;
    if (target.equals("cut")) {
      blockUploads();
    }
    new ScriptedScanner(cluster).logWrite(node, new WriteSubmission(createPartialReservation()));
    cluster.getSimulation().runFor(resendDelayMillis);

    scanner.logWrite(node, createQueuedSubmission(createPartialReservation()));
    scanner.logWrite(node, createQueuedSubmission(createPartialReservation()));
    unblockUploads();
    scanner.awaitVerdict(node, createPartialReservation());

    assertThat(listExceptionCodes(node)).containsExactly("alternative_unseen");
    assertThat(readStock(NODE_C)).isEqualTo(0L);
  }

  private static WriteSubmission createQueuedSubmission(WriteRequest queued) {
    return new WriteSubmission(queued).withConflictPolicy(ConflictPolicy.BINDING_UNATTENDED);
  }

  private static WriteRequest createPartialReservation() {
    Map<String, ?> arguments =
        Map.of(
            "partition",
            PARTITION,
            "sku",
            "A",
            "reservation_id",
            "r",
            "quantity",
            5,
            "min_quantity",
            1);
    return WriteRequest.createCall("s", 1, "reserve_stock", arguments);
  }

  private void receiveStock(int quantity) {
    commitAtHeadquarters(
        "receive_stock", Map.of("partition", PARTITION, "sku", "A", "quantity", quantity));
  }

  private List<Object> listExceptionCodes() {
    return listExceptionCodes(NODE_A);
  }

  /** Returns the first cause of each exception at {@code node}, or else the rejection's code. */
  private List<Object> listExceptionCodes(String node) {
    cluster.getSimulation().runFor(3000);
    List<ExceptionRecord> exceptions = new ScriptedScanner(cluster).listExceptions(node);
    return exceptions.stream()
        .map(each -> each.causes().isEmpty() ? each.verdict().detail() : each.causes().getFirst())
        .map(SessionTestBase::getCode)
        .toList();
  }
}
