package io.oxbow.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.api.ErrorCode;
import io.oxbow.commit.CommitSettings;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.write.Write;
import io.oxbow.engine.write.WriteId;
import io.oxbow.engine.write.WriteLink;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.service.SessionToken;
import io.oxbow.service.WriteResult;
import io.oxbow.service.WriteStatus;
import io.oxbow.site.node.SiteNode;
import io.oxbow.site.replica.ViewInputs;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Sessions that start at any sequence, name their predecessor, and skip refused writes. */
final class LinkedSessionTest extends SessionTestBase {
  private final WriteRequest first = createReceipt("old", 1, 1);
  private final WriteRequest second =
      createReceipt("new", 2, 10).withLink(WriteLink.createAfter("old", 1));

  @BeforeEach
  void startDefaultCluster() {
    startCluster(CommitSettings.DEFAULTS);
  }

  @ParameterizedTest
  @ValueSource(strings = {NODE_A, COMMIT_NODE})
  void linkedWriteNeedsItsPredecessor(String node) {
    assertRefused(scanner.submitWrite(node, second), ErrorCode.SEQUENCE_GAP);
    List<WriteResult> results = scanner.submitWrites(node, 0, createReceipt("old", 1, -1), second);
    assertThat(results).noneMatch(WriteStatus.class::isInstance);

    assertThat(scanner.submitWrites(node, 0, first, second))
        .allMatch(WriteStatus.class::isInstance);

    assertThat(scanner.awaitVerdict(node, first).csn())
        .isLessThan(scanner.awaitVerdict(node, second).csn());
  }

  @ParameterizedTest
  @ValueSource(strings = {NODE_A, COMMIT_NODE})
  void cloneDoesNotInheritTheMarkOfItsPredecessor(String node) {
    scanner.decideWrite(node, first);
    scanner.decideWrite(node, createReceipt("old", 2, 100));

    scanner.decideWrite(node, second);

    assertThat(readStock(node)).isEqualTo(111L);
  }

  @ParameterizedTest
  @ValueSource(strings = {NODE_A, COMMIT_NODE})
  void sessionStartsAtAnySequenceOnlyIfItSaysSo(String node) {
    WriteRequest write = createReceipt("s", 5000, 1);
    assertRefused(
        scanner.submitWrite(node, write.withAcknowledgedSequence(4999)), ErrorCode.SEQUENCE_GAP);

    scanner.logWrite(node, write.withLink(WriteLink.FIRST));
    scanner.decideWrite(node, createReceipt("s", 5001, 10));

    assertThat(readStock(node)).isEqualTo(11L);
  }

  @Test
  void cutSiteAcceptsTheSuccessorOfAWriteThatItNeverSaw() {
    scanner.decideWrite(NODE_A, createPallet("setup", 1, PARTITION));
    isolateNodes(SITE_NODES);
    scanner.decideWrite(OTHER_SITE_NODE, createMove("old", 1, "L1", "L2"));
    scanner.token = SessionToken.fromCsn(scanner.token.csn());
    WriteRequest move = createMove("newer", 4, "L2", "L3").withRejectOnPredictedConflict(true);

    scanner.logWrite(NODE_A, second.withAcknowledgedSequence(1));
    scanner.token = SessionToken.EMPTY;
    scanner.logWrite(
        NODE_A, createReceipt("newer", 3, 1).withLink(WriteLink.createAfter("new", 2)));

    assertThat(scanner.logWrite(NODE_A, move).outcome()).isEqualTo(Outcome.DEFERRED);
    healNetwork();
    assertThat(scanner.awaitVerdict(NODE_A, move).outcome()).isEqualTo(Outcome.APPLIED);
  }

  /** A later write of the predecessor's session commits through the site, but not that one. */
  @Test
  void successorOfAnotherSitesWriteAwaitsItsCsn() {
    scanner.decideWrite(OTHER_SITE_NODE, first);
    scanner.decideWrite(NODE_A, createReceipt("old", 2, 100));
    blockUploads();

    scanner.logWrite(NODE_A, second);

    ViewInputs view = ((SiteNode) cluster.findService(NODE_A)).readPublishedView();
    Write logged = view.entries().getLast().decodeFirstWrite();
    assertThat(logged.getAwaitedCsn())
        .isGreaterThanOrEqualTo(scanner.awaitVerdict(OTHER_SITE_NODE, first).csn());
  }

  @Test
  void rejectionPassesToAWriteOfAnotherSession() {
    WriteRequest dependent = second.withRequiredIds(List.of(new WriteId("old", 1)));
    isolateNodes(SITE_NODES);
    scanner.logWrite(NODE_A, createMove("old", 1, "L1", "L2"));

    WriteStatus prediction = scanner.logWrite(NODE_A, dependent);
    healNetwork();

    assertThat(getCode(prediction.detail())).isEqualTo("dependency_rejected");
    assertThat(scanner.awaitVerdict(NODE_A, dependent).detail()).isEqualTo(prediction.detail());
  }

  @Test
  void dependencyOutsideTheWindowIsUnknown() {
    long lastSequence = Write.MAX_REQUIRES_DISTANCE + 1;
    scanner.logWrite(COMMIT_NODE, createMove("old", 1, "L1", "L2"));
    scanner.submitWrites(
        COMMIT_NODE,
        0,
        LongStream.rangeClosed(2, lastSequence)
            .mapToObj(sequence -> createReceipt("old", sequence, 1))
            .toArray(WriteRequest[]::new));

    assertThat(getCode(decideDependentOf(1).detail())).isEqualTo("dependency_unknown");
    assertThat(decideDependentOf(2).outcome()).isEqualTo(Outcome.APPLIED);
    assertThat(getCode(decideDependentOf(lastSequence + 1).detail()))
        .isEqualTo("dependency_unknown");
  }

  @ParameterizedTest
  @CsvSource({"old," + NODE_A, "new," + NODE_A, "old," + OTHER_SITE_NODE, "old," + COMMIT_NODE})
  void lateCopyOfASkippedWriteRunsOnceAndIsListed(String successorSession, String lateNode) {
    WriteRequest skipped = skipSecondWrite(successorSession);
    assertRefused(scanner.lookUpWrite(lateNode, skipped, 0), ErrorCode.NOT_FOUND);

    scanner.logWrite(lateNode, skipped);
    assertThat(readStock(lateNode)).isEqualTo(111L);
    long csn = scanner.awaitVerdict(lateNode, skipped).csn();

    assertThat(scanner.decideWrite(NODE_B, skipped).csn()).isEqualTo(csn);
    assertRanOnceAndListed(lateNode);
  }

  @Test
  void skipKeepsACopyThatACutSiteAcknowledged() {
    isolateNodes(OTHER_SITE_NODES);
    new ScriptedScanner(cluster)
        .submitWrites(OTHER_SITE_NODE, 0, first, createReceipt("old", 2, 10));

    skipSecondWrite("old");
    healNetwork();

    assertRanOnceAndListed(OTHER_SITE_NODE);
  }

  @Test
  void cutSiteAcceptsALateCopy() {
    WriteRequest skipped = skipSecondWrite("old");
    isolateNodes(SITE_NODES);

    new ScriptedScanner(cluster).logWrite(NODE_A, skipped);
    healNetwork();

    assertRanOnceAndListed(NODE_A);
  }

  private WriteRequest skipSecondWrite(String successorSession) {
    WriteRequest skipped = createReceipt("old", 2, 10);
    WriteLink link = new WriteLink(first.getId(), List.of(skipped.getId()));
    scanner.logWrite(NODE_A, first);
    scanner.decideWrite(NODE_A, createReceipt(successorSession, 3, 100).withLink(link));
    return skipped;
  }

  private void assertRanOnceAndListed(String node) {
    assertThat(readStock(node)).isEqualTo(111L);
    assertThat(scanner.listExceptions(node))
        .singleElement()
        .satisfies(
            exception -> {
              assertThat(exception.verdict().outcome()).isEqualTo(Outcome.APPLIED);
              assertThat(exception.causes())
                  .map(SessionTestBase::getCode)
                  .containsExactly("late_write");
            });
  }

  private WriteStatus decideDependentOf(long sequence) {
    return scanner.decideWrite(
        COMMIT_NODE,
        createReceipt("after-" + sequence, 2000, 1)
            .withLink(WriteLink.FIRST)
            .withRequiredIds(List.of(new WriteId("old", sequence))));
  }
}
