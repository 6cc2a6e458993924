package io.oxbow.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.commit.CommitSettings;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.write.SessionKey;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.service.SessionToken;
import io.oxbow.service.WriteResult;
import io.oxbow.service.WriteSubmission;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Node a has missed a subscription, so it defers its copy of a transfer of 5, but runs its
 * successors. Node b accepts a resend, whose copy sorts later.
 */
final class UnrunnableCopyTest extends SessionTestBase {
  private static final String REGION = SimulatedCluster.OPTIONAL_PARTITION;
  private static final WriteRequest TRANSFER =
      WriteRequest.createCall(
          "s",
          1,
          "transfer_stock",
          Map.of("partition", REGION, "sku", "A", "quantity", 5, "to_partition", PARTITION));

  @BeforeEach
  void logFirstCopies() {
    startCluster(CommitSettings.DEFAULTS);
    commitAtHeadquarters("put_site", cluster.describeSite("site-001", false, List.of()));
    commitAtHeadquarters("receive_stock", Map.of("partition", REGION, "sku", "A", "quantity", 5));
    isolateNodes(List.of(NODE_A));
    commitAtHeadquarters("put_site", cluster.describeSite("site-001", true, List.of()));
    isolateNodes(SITE_NODES);
    assertThat(scanner.logWrite(NODE_A, TRANSFER).outcome()).isEqualTo(Outcome.DEFERRED);
    scanner.logWrite(NODE_A, createReceipt("s", 2, 10));
    scanner = new ScriptedScanner(cluster);
    for (int sequence = 1; sequence <= 5; sequence++) {
      scanner.logWrite(NODE_B, WriteRequest.createCall("other", sequence, "noop", Map.of()));
    }
  }

  @Test
  void laterCopyDoesNotRunAfterItsSuccessor() {
    scanner.submitWrites(NODE_B, 0, TRANSFER, createReceipt("s", 2, 10));
    scanner = new ScriptedScanner(cluster);
    assertThat(readStock(NODE_B)).isEqualTo(15L);

    connectPeers();

    assertStockAtAllNodes(15);
    healNetwork();
    assertThat(readStock(NODE_B)).isEqualTo(15L);
  }

  @Test
  void writeIsNotShownWithoutTheLaterCopyThatItFollowed() {
    scanner.logWrite(NODE_B, TRANSFER);
    scanner = new ScriptedScanner(cluster);
    assertThat(readStock(NODE_B)).isEqualTo(5L);
    submitFollowingReads(createReceipt("follower", 1, 100));

    connectPeers();

    scanner = new ScriptedScanner(cluster);
    assertStockAtAllNodes(115);
  }

  /** The reservation of 12 succeeds only between the transfer and the later receipt. */
  @Test
  void firstCopyRunsAtItsOwnPosition() {
    scanner.logWrite(NODE_B, TRANSFER);
    scanner = new ScriptedScanner(cluster);
    WriteRequest reservation = createReservation("s", 3, 12);
    assertThat(scanner.logWrite(NODE_A, reservation).outcome()).isEqualTo(Outcome.CONFLICT);

    connectPeers();

    assertStockAtAllNodes(3);
    healNetwork();
    assertThat(scanner.awaitVerdict(NODE_B, reservation).outcome()).isEqualTo(Outcome.APPLIED);
  }

  /** A restart appends the copies in tentative order, so the later one must replay the first. */
  @Test
  void restartedNodeRunsTheFirstCopy() {
    scanner.logWrite(NODE_B, TRANSFER);
    connectPeers();

    cluster.getSimulation().getNode(NODE_B).kill();
    cluster.startNode(NODE_B);
    cluster.getSimulation().runFor(10_000);

    assertStockAtAllNodes(15);
  }

  @Test
  void mergedTokenKeepsTheWriteThatOneOfItsReadsShowed() {
    scanner.logWrite(NODE_B, TRANSFER);
    scanner = new ScriptedScanner(cluster);
    assertThat(readStock(NODE_B)).isEqualTo(5L);
    ScriptedScanner concurrentReader = new ScriptedScanner(cluster);
    concurrentReader.readRecord(NODE_A, PARTITION, "stock/A");
    scanner.token = scanner.token.merge(concurrentReader.token);

    connectPeers();

    assertStockAtAllNodes(15);
  }

  @Test
  void tokenOfNineSessionsKeepsTheWriteThatItsReadShowed() {
    scanner.logWrite(NODE_B, TRANSFER);
    scanner = new ScriptedScanner(cluster);
    assertThat(readStock(NODE_B)).isEqualTo(5L);
    for (int index = 0; index <= SessionToken.MAX_MARKS; index++) {
      scanner.logWrite(NODE_A, WriteRequest.createCall("session-" + index, 1, "noop", Map.of()));
    }

    connectPeers();

    assertStockAtAllNodes(15);
  }

  /** A view may have the stamp's entry without the copy that promotes the transfer. */
  @Test
  void stampOfAPromotedWritesSuccessorIsDeferred() {
    scanner.logWrite(NODE_B, TRANSFER);
    connectPeers();

    scanner.logWrite(NODE_B, createReceipt("s", 2, 10));

    assertThat(
            scanner
                .token
                .findMark(SessionKey.of(scanner.getContext().caller().principal(), "s"))
                .stamp()
                .isDeferred())
        .isTrue();
    assertStockAtAllNodes(15);
  }

  @Test
  void readerOfAThirdCopyKeepsTheWrite() {
    for (int sequence = 1; sequence <= 10; sequence++) {
      scanner.logWrite(NODE_C, WriteRequest.createCall("third", sequence, "noop", Map.of()));
    }
    isolateNodes(List.of(NODE_C));
    scanner = new ScriptedScanner(cluster);
    scanner.logWrite(NODE_B, TRANSFER);
    scanner = new ScriptedScanner(cluster);
    scanner.logWrite(NODE_C, WriteRequest.createCall("third", 11, "noop", Map.of()));
    scanner.logWrite(NODE_C, TRANSFER);
    scanner = new ScriptedScanner(cluster);
    assertThat(readStock(NODE_C)).isEqualTo(5L);
    cluster.getSimulation().getNetwork().heal(NODE_B, NODE_C);
    cluster.getSimulation().runFor(5000);

    connectPeers();

    assertStockAtAllNodes(15);
    healNetwork();
    assertThat(readStock(NODE_C)).isEqualTo(15L);
  }

  /** The HTTP server replaces another principal's mark by its stamp, as this test does. */
  @Test
  void readerOfTheLaterCopyKeepsItWithAnotherPrincipalsStamp() {
    scanner.logWrite(NODE_B, TRANSFER);
    scanner = new ScriptedScanner(cluster);
    assertThat(readStock(NODE_B)).isEqualTo(5L);
    ScriptedScanner writer = new ScriptedScanner(cluster);
    writer.token = scanner.token;
    writer.logWrite(NODE_A, WriteRequest.createCall("unrelated", 1, "noop", Map.of()));
    connectPeers();

    scanner.token = writer.token.marks().getFirst().stamp().addTo(scanner.token);

    assertStockAtAllNodes(15);
  }

  private void assertStockAtAllNodes(long expected) {
    for (String node : SITE_NODES) {
      assertThat(readStock(node)).as(node).isEqualTo(expected);
      assertThat(new ScriptedScanner(cluster).readRecord(node, PARTITION, "stock/A"))
          .as("a reader without a token at " + node)
          .containsEntry("available", expected);
    }
  }

  private void connectPeers() {
    cluster.getSimulation().getNetwork().heal(NODE_A, NODE_B);
    cluster.getSimulation().getNetwork().heal(NODE_A, NODE_C);
    cluster.getSimulation().runFor(5000);
  }

  private void submitFollowingReads(WriteRequest request) {
    List<WriteSubmission> submissions = List.of(new WriteSubmission(request, 1, true));
    List<WriteResult> _ =
        scanner.requestValue(
            NODE_B,
            (service, responder) ->
                service.submitWrites(scanner.getContext(), submissions, 0, responder));
  }
}
