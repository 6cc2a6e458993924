package io.oxbow.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.commit.CommitSettings;
import io.oxbow.engine.record.Execution;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.write.Caller;
import io.oxbow.engine.write.Role;
import io.oxbow.engine.write.Write;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.replication.Entry;
import io.oxbow.service.SessionToken;
import io.oxbow.service.WriteResult;
import io.oxbow.service.WriteStatus;
import io.oxbow.service.WriteSubmission;
import io.oxbow.service.WriteSubmission.Attempt;
import io.oxbow.testkit.SimulatedNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A reply's prediction is one that the log has, and a reported binding conflict is final. */
final class ReportedPredictionTest extends SessionTestBase {
  private static final Caller LOCAL_CALLER = new Caller("ana", "local", Role.SCANNER, "site-001");

  private final WriteRequest reservation = createReservation("s", 1, 5);
  private final WriteRequest binding = reservation.withRejectOnPredictedConflict(true);

  @BeforeEach
  void startDefaultCluster() {
    startCluster(CommitSettings.DEFAULTS);
  }

  @Test
  void overturnedPredictionOfARetryIsListed() {
    blockUploads();
    assertThat(scanner.logWrite(NODE_A, reservation).outcome()).isEqualTo(Outcome.CONFLICT);
    assertThat(scanner.logWrite(NODE_B, reservation).outcome()).isEqualTo(Outcome.CONFLICT);
    assertThat(cluster.findService(NODE_B).getStatus().tentativeCount()).isEqualTo(1);
    receiveStock();

    assertThat(scanner.logWrite(NODE_A, reservation).outcome()).isEqualTo(Outcome.APPLIED);

    assertThat(readStock(NODE_A)).isEqualTo(0L);
    reserveStock();
    unblockUploads();
    assertRejectedAndListed(reservation, Outcome.APPLIED);
  }

  @Test
  void repeatedRetriesLogTheirPredictionOnce() {
    blockUploads();
    assertThat(scanner.logWrite(NODE_A, reservation).outcome()).isEqualTo(Outcome.CONFLICT);
    receiveStock();

    for (int attempt = 0; attempt < 10; attempt++) {
      assertThat(scanner.logWrite(NODE_A, reservation).outcome()).isEqualTo(Outcome.APPLIED);
    }

    assertThat(cluster.findService(NODE_A).getStatus().tentativeCount()).isEqualTo(2);
    reserveStock();
    unblockUploads();
    assertRejectedAndListed(reservation, Outcome.APPLIED);
  }

  @Test
  void secondRetryAlsoWaitsForTheFirstOnesPredictionToReachTwoDisks() {
    blockUploads();
    assertThat(scanner.logWrite(NODE_A, reservation).outcome()).isEqualTo(Outcome.CONFLICT);
    receiveStock();
    List<SimulatedNode> peers =
        List.of(cluster.getSimulation().getNode(NODE_B), cluster.getSimulation().getNode(NODE_C));
    peers.forEach(peer -> peer.setDiskBlocked(true));
    List<WriteResult> replies = new ArrayList<>();

    for (int attempt = 0; attempt < 2; attempt++) {
      cluster.<List<WriteResult>>sendRequest(
          NODE_A,
          ScriptedScanner.TIMEOUT_MILLIS,
          (service, responder) ->
              service.submitWrites(
                  scanner.getContext(), List.of(new WriteSubmission(reservation)), 0, responder),
          answer -> replies.addAll(answer.value()));
      cluster.getSimulation().runFor(100);
    }

    assertThat(cluster.findService(NODE_A).getStatus().tentativeCount()).isEqualTo(2);
    assertThat(replies).isEmpty();
    peers.forEach(peer -> peer.setDiskBlocked(false));
    cluster.getSimulation().runUntil(() -> replies.size() == 2, ScriptedScanner.TIMEOUT_MILLIS);
    assertThat(replies).map(reply -> ((WriteStatus) reply).outcome()).containsOnly(Outcome.APPLIED);
  }

  @Test
  void withheldConflictIsListedLikeAnyRejectionOfADeferredWrite() {
    isolateNodes(SITE_NODES);

    assertThat(scanner.logWrite(NODE_A, binding).outcome()).isEqualTo(Outcome.DEFERRED);

    receiveStock();
    healNetwork();
    assertRejectedAndListed(binding, Outcome.DEFERRED);
  }

  @Test
  void conflictThatAroseAfterAcceptanceIsNotReportedAsBinding() {
    receiveStock();
    blockUploads();
    scanner.caller = LOCAL_CALLER;
    assertThat(scanner.logWrite(NODE_A, binding).outcome()).isEqualTo(Outcome.APPLIED);
    List<WriteStatus> events = new ArrayList<>();
    var _ = cluster.findService(NODE_A).watchPredictions(scanner.getContext(), "s", events::add);

    reserveStock();

    assertThat(scanner.logWrite(NODE_A, binding).outcome()).isEqualTo(Outcome.DEFERRED);
    assertThat(lookUpOutcome(NODE_A, binding)).isEqualTo(Outcome.DEFERRED);
    assertThat(events).map(WriteStatus::outcome).containsExactly(Outcome.DEFERRED);
  }

  @Test
  void cutSiteReportsABindingConflictOnceAllItsNodesHoldIt() {
    scanner.caller = LOCAL_CALLER;
    isolateNodes(SITE_NODES);

    assertThat(scanner.logWrite(NODE_A, binding).outcome()).isEqualTo(Outcome.CONFLICT);

    assertThat(SITE_NODES)
        .map(node -> scanner.logWrite(node, binding).outcome())
        .containsOnly(Outcome.CONFLICT);
    assertThat(lookUpOutcome(NODE_A, binding)).isEqualTo(Outcome.CONFLICT);
    receiveStock();
    healNetwork();
    assertThat(scanner.awaitVerdict(NODE_A, binding).isRejected()).isTrue();
  }

  @Test
  void conflictIsNotReportedWhileAnUnreachablePeerMayHoldACopy() {
    scanner.caller = LOCAL_CALLER;
    isolateNodes(List.of(NODE_C));
    receiveStock();
    scanner.logWrite(NODE_A, binding);
    scanner.token = SessionToken.EMPTY;

    assertThat(scanner.logWrite(NODE_C, binding).outcome()).isEqualTo(Outcome.DEFERRED);

    assertThat(lookUpOutcome(NODE_C, binding)).isEqualTo(Outcome.DEFERRED);
    healNetwork();
    assertThat(scanner.awaitVerdict(NODE_C, binding).outcome()).isEqualTo(Outcome.APPLIED);
  }

  /** The bound copy sorts first, so that it is the one in every view. */
  @Test
  void conflictIsNotReportedIfAPeerHasAnotherCopy() {
    scanner.caller = LOCAL_CALLER;
    blockUploads();
    isolateNodes(List.of(NODE_C));
    scanner.logWrite(NODE_C, binding);
    scanner.token = SessionToken.EMPTY;
    scanner.logWrite(NODE_A, createReceipt("other", 1, 5));
    assertThat(scanner.logWrite(NODE_A, binding).outcome()).isEqualTo(Outcome.APPLIED);

    healNetwork();

    assertThat(SITE_NODES)
        .map(node -> scanner.logWrite(node, binding).outcome())
        .containsOnly(Outcome.DEFERRED);
  }

  @Test
  void conflictIsNotReportedAtACutSiteIfTheCredentialIsValidElsewhere() {
    isolateNodes(SITE_NODES);
    receiveStock();
    new ScriptedScanner(cluster).decideWrite(OTHER_SITE_NODE, binding);

    assertThat(scanner.logWrite(NODE_A, binding).outcome()).isEqualTo(Outcome.DEFERRED);

    healNetwork();
    assertThat(scanner.awaitVerdict(NODE_A, binding).outcome()).isEqualTo(Outcome.APPLIED);
  }

  @Test
  void connectedSiteAnswersAnUnconfirmedConflictWithItsVerdict() {
    WriteStatus reply = scanner.logWrite(NODE_A, binding);

    assertThat(reply.isRejected()).isTrue();
    assertThat(getCode(reply.detail())).isEqualTo("insufficient_stock");
  }

  /** The node learns of the commit from a session mark, so it has no verdict for the reply. */
  @Test
  void conflictThatAnotherSiteDecidesWhileItIsWithheldIsListed() {
    blockUploads();
    List<WriteResult> replies = new ArrayList<>();
    cluster.<List<WriteResult>>sendRequest(
        NODE_A,
        ScriptedScanner.TIMEOUT_MILLIS,
        (service, responder) ->
            service.submitWrites(
                scanner.getContext(), List.of(new WriteSubmission(binding)), 0, responder),
        answer -> replies.addAll(answer.value()));
    assertThat(scanner.logWrite(findLeader(), binding).isRejected()).isTrue();
    assertThat(replies).isEmpty();
    cluster.getSimulation().runUntil(() -> !replies.isEmpty(), ScriptedScanner.TIMEOUT_MILLIS);
    assertThat(((WriteStatus) replies.getFirst()).outcome()).isEqualTo(Outcome.DEFERRED);

    unblockUploads();

    assertRejectedAndListed(binding, Outcome.DEFERRED);
  }

  @ParameterizedTest
  @ValueSource(strings = {NODE_A, OTHER_SITE_NODE, COMMIT_NODE})
  void conflictOfAFirstAttemptAlsoBindsALaterCopy(String laterNode) {
    isolateNodes(List.of(NODE_C));
    scanner.attempt = Attempt.FIRST;
    assertThat(scanner.logWrite(NODE_C, binding).outcome()).isEqualTo(Outcome.CONFLICT);
    receiveStock();

    scanner.attempt = Attempt.AFTER_CONFLICT;
    WriteStatus verdict = scanner.decideWrite(laterNode, binding);

    assertThat(verdict.isRejected()).isTrue();
    assertThat(getCode(verdict.detail())).isEqualTo(WriteSubmission.CONFLICT_REPORTED);
  }

  @Test
  void resendAfterAReportedConflictRepeatsItAndIsNoException() {
    isolateNodes(SITE_NODES);
    scanner.attempt = Attempt.FIRST;
    WriteStatus first = scanner.logWrite(NODE_A, binding);

    scanner.attempt = Attempt.AFTER_CONFLICT;
    for (String node : SITE_NODES) {
      WriteStatus reply = scanner.logWrite(node, binding);
      assertThat(reply.outcome()).isEqualTo(Outcome.CONFLICT);
      assertThat(reply.detail()).isEqualTo(first.detail());
    }

    healNetwork();
    assertThat(scanner.awaitVerdict(NODE_A, binding).isRejected()).isTrue();
    assertThat(scanner.listExceptions(NODE_A)).isEmpty();
  }

  @Test
  void resendAfterAReportedConflictIsNotDeferredBehindAMissingPredecessor() {
    WriteRequest second = createReservation("s", 2, 5).withRejectOnPredictedConflict(true);
    isolateNodes(SITE_NODES);
    scanner.decideWrite(OTHER_SITE_NODE, createReceipt("s", 1, 1));
    scanner.attempt = Attempt.FIRST;
    assertThat(scanner.logWrite(OTHER_SITE_NODE, second).outcome()).isEqualTo(Outcome.CONFLICT);

    scanner.attempt = Attempt.AFTER_CONFLICT;
    assertThat(scanner.logWrite(NODE_A, second).outcome()).isEqualTo(Outcome.CONFLICT);

    healNetwork();
    assertThat(scanner.listExceptions(NODE_A)).isEmpty();
  }

  @Test
  void conflictThatAnEarlierReleaseReportedIsRepeatedAndIsNoException() {
    isolateNodes(SITE_NODES);
    byte[] encoded =
        Write.create(binding, scanner.caller, "site-001", 0)
            .withPrediction(Execution.createConflict("insufficient_stock", "none left", Map.of()))
            .getEncoded();
    encoded[0] = 2;
    restartWithLoggedWrite(NODE_A, Write.wrap(encoded));
    // A hedged request has left a second copy.
    restartWithLoggedWrite(NODE_B, Write.wrap(encoded));

    assertThat(SITE_NODES)
        .map(node -> scanner.logWrite(node, binding).outcome())
        .containsOnly(Outcome.CONFLICT);

    healNetwork();
    assertThat(scanner.awaitVerdict(NODE_A, binding).isRejected()).isTrue();
    assertThat(scanner.listExceptions(NODE_A)).isEmpty();
  }

  @Test
  void conflictIsNotReportedWhileARemovedNodeCanUploadACopy() {
    scanner.caller = LOCAL_CALLER;
    registerNodes(SITE_NODES);
    isolateNodes(List.of(NODE_C));
    registerNodes(List.of(NODE_A, NODE_B));
    blockUploads();

    assertThat(scanner.logWrite(NODE_A, binding).outcome()).isEqualTo(Outcome.DEFERRED);

    commitAtHeadquarters("revoke", Map.of("principal", "node:" + NODE_C));
    WriteRequest later = createReservation("later", 1, 5).withRejectOnPredictedConflict(true);
    assertThat(scanner.logWrite(NODE_A, later).outcome()).isEqualTo(Outcome.CONFLICT);
  }

  private void registerNodes(List<String> nodes) {
    Map<String, Object> site = new HashMap<>(cluster.describeSite("site-001", false, List.of()));
    site.put("nodes", nodes);
    commitAtHeadquarters("put_site", site);
  }

  private void restartWithLoggedWrite(String name, Write write) {
    SimulatedNode node = cluster.getSimulation().getNode(name);
    node.kill();
    LoggedEntries.appendEntry(
        node.getDisk(), Entry.fromWrites(SITE_NODES.indexOf(name) + 1L, 1000, List.of(write)));
    cluster.startNode(name);
    cluster.getSimulation().runFor(5000);
  }

  private void receiveStock() {
    commitAtHeadquarters(
        "receive_stock", Map.of("partition", PARTITION, "sku", "A", "quantity", 5));
  }

  private void reserveStock() {
    commitAtHeadquarters(
        "reserve_stock",
        Map.of("partition", PARTITION, "sku", "A", "quantity", 5, "reservation_id", "hq"));
  }

  private void assertRejectedAndListed(WriteRequest request, Outcome prediction) {
    assertThat(scanner.awaitVerdict(NODE_A, request).isRejected()).isTrue();
    assertThat(scanner.listExceptions(NODE_A))
        .map(exception -> exception.write().getPredictedOutcome())
        .containsExactly(prediction);
  }

  private Outcome lookUpOutcome(String node, WriteRequest request) {
    return ((WriteStatus) scanner.lookUpWrite(node, request, 0)).outcome();
  }
}
