package io.oxbow.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.api.ErrorCode;
import io.oxbow.commit.CommitSettings;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.write.WriteId;
import io.oxbow.engine.write.WriteLink;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.service.ReadView;
import io.oxbow.service.RecordResult;
import io.oxbow.service.Refusal;
import io.oxbow.service.SessionStatus;
import io.oxbow.service.SessionToken;
import io.oxbow.service.WriteSubmission;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A scanner continues its session at a node whose view lacks its earlier writes. */
final class LaggingNodeTest extends SessionTestBase {
  @BeforeEach
  void createPalletAtL1() {
    startCluster(CommitSettings.DEFAULTS);
    scanner.decideWrite(NODE_A, createPallet("s", 1, PARTITION));
  }

  @Test
  void conflictIsNotBindingBehindADeferredWrite() {
    isolateNodes(List.of(NODE_C));
    scanner.decideWrite(NODE_A, createMove("s", 2, "L1", "L2"));
    scanner.logWrite(NODE_C, createReceipt("s", 3, 1));

    assertDeferredThenApplied(NODE_C, createMove("s", 4, "L2", "L3"));
  }

  @Test
  void conflictIsNotBindingBehindTheTokenOfAnotherSession() {
    isolateNodes(List.of(NODE_C));
    scanner.decideWrite(NODE_A, createMove("s", 2, "L1", "L2"));

    assertDeferredThenApplied(NODE_C, createMove("other", 1, "L2", "L3"));
  }

  @Test
  void conflictIsNotBindingBehindAWriteToAPartitionThatIsNotHeld() {
    String region = SimulatedCluster.OPTIONAL_PARTITION;
    Map<String, ?> receipt = Map.of("partition", region, "sku", "A", "quantity", 5);
    Map<String, ?> transfer =
        Map.of("partition", region, "sku", "A", "quantity", 5, "to_partition", PARTITION);
    Map<String, ?> reservation =
        Map.of("partition", PARTITION, "sku", "A", "quantity", 5, "reservation_id", "r");
    isolateNodes(SITE_NODES);
    scanner.logWrite(NODE_A, WriteRequest.createCall("s", 2, "receive_stock", receipt));
    scanner.logWrite(NODE_A, WriteRequest.createCall("s", 3, "transfer_stock", transfer));

    assertDeferredThenApplied(
        NODE_A, WriteRequest.createCall("s", 4, "reserve_stock", reservation));
  }

  @Test
  void readWithoutTheTokenSeesNoGapInTheSession() {
    isolateNodes(List.of(NODE_C));
    scanner.decideWrite(NODE_A, createReceipt("s", 2, 1));
    scanner.logWrite(NODE_C, createReceipt("s", 3, 10));
    scanner.logWrite(NODE_C, createReceipt("s", 4, 100));

    assertThat(new ScriptedScanner(cluster).readRecord(NODE_C, PARTITION, "stock/A")).isNull();
  }

  @Test
  void deferredCopyOfAWriteHidesNeitherItsOtherCopyNorItsSuccessors() {
    isolateNodes(List.of(NODE_C));
    cluster.getSimulation().getNetwork().isolate(SITE_NODES);
    scanner.logWrite(NODE_A, createReceipt("other", 1, 1000));
    scanner.logWrite(NODE_A, createReceipt("s", 2, 1));
    isolateNodes(List.of(NODE_B));
    SimulatedCluster.COMMIT_NODES.forEach(
        member -> cluster.getSimulation().getNetwork().heal(NODE_A, member));
    scanner.awaitVerdict(NODE_A, createReceipt("s", 2, 1));
    assertThat(scanner.logWrite(NODE_C, createReceipt("s", 3, 10)).outcome())
        .isEqualTo(Outcome.DEFERRED);
    scanner.submitWrites(NODE_B, 0, createReceipt("s", 3, 10), createReceipt("s", 4, 100));

    cluster.getSimulation().getNetwork().heal(NODE_B, NODE_C);
    cluster.getSimulation().runFor(5000);

    scanner = new ScriptedScanner(cluster);
    assertThat(readStock(NODE_B)).isEqualTo(1111L);
    assertThat(readStock(NODE_C)).isEqualTo(1111L);
    healNetwork();
    assertThat(SITE_NODES).map(this::readStock).containsOnly(1111L);
  }

  @Test
  void droppingReadGuaranteesResumesPredictionsAndReads() {
    isolateNodes(List.of(NODE_C));
    scanner.decideWrite(NODE_A, createReceipt("s", 2, 1));
    scanner.logWrite(NODE_C, createReceipt("s", 3, 10));
    scanner.token = scanner.token.dropReadGuarantees();

    assertThat(scanner.logWrite(NODE_C, createReceipt("s", 4, 100)).outcome())
        .isEqualTo(Outcome.APPLIED);
    assertThat(readStock(NODE_C)).isEqualTo(100L);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void conflictIsNotBindingAfterDroppedGuarantees(int interveningWriteCount) {
    isolateNodes(List.of(NODE_C));
    scanner.decideWrite(NODE_A, createReceipt("s", 2, 10));
    scanner.token = scanner.token.dropReadGuarantees();
    for (int index = 0; index < interveningWriteCount; index++) {
      assertThat(scanner.logWrite(NODE_C, createReceipt("s", 3 + index, 1)).outcome())
          .isEqualTo(Outcome.APPLIED);
    }

    assertDeferredThenApplied(NODE_C, createReservation("s", 3 + interveningWriteCount, 10));
  }

  @ParameterizedTest
  @CsvSource({"s, 0, true", "s, 2, true", "t, 0, true", "t, 2, true", "t, 0, false", "t, 2, false"})
  void conflictIsNotBindingAfterAReadWithoutGuarantees(
      String session, int interveningWriteCount, boolean keepsToken) {
    isolateNodes(List.of(NODE_C));
    scanner.decideWrite(NODE_A, createReceipt("s", 2, 10));
    scanner.token = keepsToken ? scanner.token.dropReadGuarantees() : SessionToken.EMPTY;
    assertThat(scanner.readRecord(NODE_C, PARTITION, "stock/A")).isNull();
    scanner.token = SessionToken.decode(scanner.token.encode());
    for (int index = 0; index < interveningWriteCount; index++) {
      scanner.logWrite(NODE_C, linkToSecondWrite(createReceipt(session, 3 + index, 1)));
    }

    assertDeferredThenApplied(
        NODE_C, linkToSecondWrite(createReservation(session, 3 + interveningWriteCount, 10)));
  }

  @Test
  void conflictOfALinkedSessionBindsAtACutSiteThatHasItsPredecessor() {
    scanner.decideWrite(NODE_A, createReceipt("s", 2, 1));
    isolateNodes(SITE_NODES);
    scanner.attempt = WriteSubmission.Attempt.FIRST;
    scanner.logWrite(NODE_A, linkToSecondWrite(createReceipt("t", 3, 1)));

    WriteRequest reservation = linkToSecondWrite(createReservation("t", 4, 10));

    assertThat(scanner.logWrite(NODE_A, reservation.withRejectOnPredictedConflict(true)).outcome())
        .isEqualTo(Outcome.CONFLICT);
  }

  /** Returns {@code request} as a client sends it that has the verdict of write 2 of session s. */
  private static WriteRequest linkToSecondWrite(WriteRequest request) {
    return request
        .withAcknowledgedSequence(2)
        .withLink(request.sequence() == 3 ? new WriteLink(new WriteId("s", 2), List.of()) : null);
  }

  @Test
  void decidedWriteThatTheNodeLacksIsNeverTentative() {
    WriteRequest move = createMove("s", 2, "L1", "L2");
    isolateNodes(List.of(NODE_C));

    assertNeverTentativeAfterVerdict(move);
  }

  @Test
  void decidedWriteThatTheNodeHoldsIsNeverTentative() {
    WriteRequest move = createMove("s", 2, "L1", "L2");
    isolateNodes(List.of(NODE_C));
    scanner.logWrite(NODE_C, move);

    assertNeverTentativeAfterVerdict(move);
  }

  @Test
  void deferredWriteRunsOnceTheViewCoversItsPredecessor() {
    isolateNodes(List.of(NODE_B));
    scanner.decideWrite(NODE_A, createReceipt("s", 2, 1));
    assertThat(scanner.logWrite(NODE_B, createReceipt("s", 3, 10)).outcome())
        .isEqualTo(Outcome.DEFERRED);
    scanner.logWrite(NODE_B, createReceipt("s", 4, 100));
    cluster.getSimulation().getNetwork().healAll();
    cluster.getSimulation().getNetwork().isolate(SITE_NODES);
    cluster.getSimulation().runFor(10_000);

    assertThat(SITE_NODES).map(this::readStock).containsOnly(111L);
  }

  @Test
  void readWaitsForAnOwnWriteThatAnotherTokenDeferred() {
    ScriptedScanner clone = new ScriptedScanner(cluster);
    clone.token = scanner.token;
    isolateNodes(List.of(NODE_C));
    scanner.decideWrite(NODE_A, createReceipt("s", 2, 1));
    scanner.logWrite(NODE_C, createReceipt("s", 3, 10));

    clone.submitWrites(NODE_C, 0, createReceipt("s", 3, 10), createReceipt("s", 4, 100));

    RecordKey key = RecordKey.of(PARTITION, "stock/A");
    assertRefused(
        clone
            .<RecordResult>sendRequest(
                NODE_C,
                (service, responder) ->
                    service.getRecord(clone.getContext(), key, ReadView.TENTATIVE, responder))
            .refusal(),
        ErrorCode.SESSION_AHEAD);
  }

  private void assertNeverTentativeAfterVerdict(WriteRequest write) {
    long csn = scanner.decideWrite(NODE_A, write).csn();

    Refusal refusal = (Refusal) scanner.submitWrite(NODE_C, write);
    assertRefused(refusal, ErrorCode.OUTCOME_UNKNOWN);
    assertThat(refusal.expectedSequence()).isEqualTo(write.sequence() + 1);
    assertRefused(scanner.lookUpWrite(NODE_C, write, 0), ErrorCode.COMMIT_UNREACHABLE);
    SessionStatus session =
        scanner.requestValue(
            NODE_C,
            (service, responder) -> service.getSession(scanner.getContext(), "s", responder));
    assertThat(session).isEqualTo(new SessionStatus(3, 2, 0, List.of()));
    healNetwork();
    assertThat(scanner.logWrite(NODE_C, write).csn()).isEqualTo(csn);
  }

  private void assertDeferredThenApplied(String node, WriteRequest write) {
    WriteRequest binding = write.withRejectOnPredictedConflict(true);
    Outcome predicted = scanner.logWrite(node, binding).outcome();
    healNetwork();

    assertThat(scanner.awaitVerdict(node, binding).outcome()).isEqualTo(Outcome.APPLIED);
    assertThat(predicted).isEqualTo(Outcome.DEFERRED);
  }
}
