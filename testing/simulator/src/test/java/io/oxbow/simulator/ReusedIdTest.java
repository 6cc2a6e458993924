package io.oxbow.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.api.ErrorCode;
import io.oxbow.commit.CommitSettings;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.service.RequestContext;
import io.oxbow.service.SessionToken;
import io.oxbow.service.WriteHashes;
import io.oxbow.service.WriteStatus;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two clients use one id for different writes, and each asks with its own token. */
final class ReusedIdTest extends SessionTestBase {
  private static final int BACKLOG_COUNT = 2 * WriteHashes.MAX_COUNT;

  private final WriteRequest first = createReceipt("s", 1, 5);
  private final WriteRequest second = createReceipt("s", 1, 7);
  private ScriptedScanner owner;

  @BeforeEach
  void startDefaultCluster() {
    startCluster(CommitSettings.DEFAULTS);
    owner = new ScriptedScanner(cluster);
  }

  @Test
  void secondWriteIsRejectedAtEveryNodeBeforeAndAfterItsUpload() {
    isolateNodes(List.of(NODE_C));
    owner.decideWrite(NODE_A, first);
    scanner.logWrite(NODE_C, second);
    scanner.token = SessionToken.decode(scanner.token.encode());

    assertSequenceReused(NODE_A);
    healNetwork();

    List.of(NODE_C, OTHER_SITE_NODE, COMMIT_NODE).forEach(this::assertSequenceReused);
    assertThat(owner.awaitVerdict(NODE_C, first).outcome()).isEqualTo(Outcome.APPLIED);
  }

  @Test
  void predictionOfTheOtherWriteIsNotReported() {
    blockUploads();
    isolateNodes(List.of(NODE_C));
    owner.logWrite(NODE_A, first);
    scanner.logWrite(NODE_C, second);

    WriteStatus status = (WriteStatus) scanner.lookUpWrite(NODE_A, second, 0);

    assertThat(status.outcome()).isEqualTo(Outcome.DEFERRED);
  }

  @Test
  void ownerIsNotToldTheRejectionThatAnotherSiteHolds() {
    isolateNodes(SITE_NODES);
    owner.decideWrite(OTHER_SITE_NODE, first);
    scanner.logWrite(NODE_A, second);
    healNetwork();

    assertSequenceReused(NODE_A);
    assertThat(owner.awaitVerdict(NODE_A, first).outcome()).isEqualTo(Outcome.APPLIED);
  }

  @Test
  void firstWriteOfALongBacklogIsNotToldTheOtherVerdict() {
    isolateNodes(List.of(NODE_C));
    owner.decideWrite(NODE_A, first);
    logBacklog(1);
    healNetwork();

    assertThat(scanner.awaitVerdict(NODE_C, second).isRejected()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {NODE_C, COMMIT_NODE})
  void verdictWithoutAHashIsRefusedIfTheTokenShowsThatTheSessionIsShared(String node) {
    WriteRequest reused = createReceipt("s", 2, 7);
    isolateNodes(List.of(NODE_C));
    owner.decideWrite(NODE_A, first);
    owner.decideWrite(NODE_A, createReceipt("s", 2, 5));
    logBacklog(1);
    healNetwork();

    assertRefused(scanner.lookUpWrite(node, reused, 0), ErrorCode.SEQUENCE_REUSED);
    scanner.logWrite(NODE_C, createReceipt("s", BACKLOG_COUNT + 1, 7).withAcknowledgedSequence(1));
    assertRefused(scanner.lookUpWrite(node, reused, 0), ErrorCode.SEQUENCE_REUSED);
    assertRefused(listVerdictsAfter(node, 1).refusal(), ErrorCode.SEQUENCE_REUSED);
    assertRefused(scanner.submitWrite(node, reused), ErrorCode.SEQUENCE_REUSED);
    assertThat(scanner.logWrite(node, createReceipt("s", 3, 7)).outcome())
        .isEqualTo(Outcome.APPLIED);
    assertThat(owner.awaitVerdict(node, reused).outcome()).isEqualTo(Outcome.APPLIED);
  }

  @ParameterizedTest
  @ValueSource(strings = {NODE_C, COMMIT_NODE})
  void longBacklogOfOneClientGetsAllItsVerdicts(String node) {
    isolateNodes(List.of(NODE_C));
    logBacklog(1);
    healNetwork();

    assertThat(listVerdictsAfter(node, 0).value())
        .hasSize(BACKLOG_COUNT)
        .noneMatch(WriteStatus::isRejected);
  }

  @ParameterizedTest
  @ValueSource(strings = {NODE_A, NODE_C, OTHER_SITE_NODE, COMMIT_NODE})
  void lookUpWithTheContentHashIsNotToldTheOtherVerdict(String node) {
    scanner.decideWrite(NODE_A, first);
    isolateNodes(List.of(NODE_C));
    long ownersHash = owner.logWrite(NODE_A, createReceipt("s", 2, 5)).contentHash();
    owner.awaitVerdict(NODE_A, createReceipt("s", 2, 5));
    long hash = scanner.logWrite(NODE_C, createReceipt("s", 2, 7)).contentHash();
    logBacklog(3);
    healNetwork();

    for (SessionToken token : List.of(scanner.token, SessionToken.EMPTY)) {
      assertThat(getCode(lookUpSecondWrite(node, token, hash).detail()))
          .isEqualTo("sequence_reused");
      assertThat(lookUpSecondWrite(node, token, ownersHash).outcome()).isEqualTo(Outcome.APPLIED);
    }
  }

  private WriteStatus lookUpSecondWrite(String node, SessionToken token, long contentHash) {
    RequestContext context = new RequestContext(scanner.caller, token).withContentHash(contentHash);
    return new ScriptedScanner(cluster)
        .requestValue(
            node, (service, responder) -> service.getWrite(context, "s", 2, 0, responder));
  }

  private void logBacklog(long firstSequence) {
    scanner.submitWrites(
        NODE_C,
        0,
        LongStream.range(firstSequence, firstSequence + BACKLOG_COUNT)
            .mapToObj(sequence -> createReceipt("s", sequence, 7))
            .toArray(WriteRequest[]::new));
    scanner.token = SessionToken.decode(scanner.token.encode());
  }

  private SimulatedCluster.Answer<List<WriteStatus>> listVerdictsAfter(String node, long sequence) {
    return scanner.sendRequest(
        node,
        (service, responder) ->
            service.listVerdicts(scanner.getContext(), "s", sequence, 100, 0, responder));
  }

  private void assertSequenceReused(String node) {
    List<WriteStatus> listed =
        scanner.requestValue(
            node,
            (service, responder) ->
                service.listVerdicts(scanner.getContext(), "s", 0, 10, 0, responder));
    assertThat(List.of(listed.getFirst(), scanner.awaitVerdict(node, second)))
        .allMatch(WriteStatus::isRejected)
        .allMatch(verdict -> "sequence_reused".equals(getCode(verdict.detail())));
  }
}
