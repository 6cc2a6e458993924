package io.oxbow.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.api.ErrorCode;
import io.oxbow.commit.CommitSettings;
import io.oxbow.engine.Outcome;
import io.oxbow.engine.RecordKey;
import io.oxbow.engine.WriteRequest;
import io.oxbow.service.ReadView;
import io.oxbow.service.RecordResult;
import io.oxbow.service.WriteResult;
import io.oxbow.service.WriteSubmission;
import io.oxbow.simulator.SimulatedCluster.Answer;
import io.oxbow.testkit.ExpectedFailure;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Node a has missed a subscription, so no view runs its copy of a transfer of 5, but its successors
 * run. Node b accepts a resend, whose copy sorts later.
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

    assertThat(new ScriptedScanner(cluster).readRecord(NODE_B, PARTITION, "stock/A"))
        .containsEntry("available", 10L);
    for (String node : SITE_NODES) {
      assertRefused(requestStock(node).refusal(), ErrorCode.SESSION_AHEAD);
    }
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
    Object stock = readStock(NODE_B);
    ExpectedFailure.expectFailure(
        "unrunnable-copy-hides-followed-write", () -> assertThat(stock).isIn(10L, 115L));
  }

  @Test
  void readerOfAThirdCopyIsRefused() {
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

    for (String node : SITE_NODES) {
      assertRefused(requestStock(node).refusal(), ErrorCode.SESSION_AHEAD);
      ScriptedScanner newReader = new ScriptedScanner(cluster);
      for (int readCount = 0; readCount < 2; readCount++) {
        assertThat(newReader.readRecord(node, PARTITION, "stock/A"))
            .containsEntry("available", 10L);
      }
    }
    healNetwork();
    assertThat(readStock(NODE_C)).isEqualTo(15L);
  }

  /** The HTTP server replaces another principal's mark by its stamp, as this test does. */
  @Test
  void readerOfTheLaterCopyIsRefusedWithAnotherPrincipalsStamp() {
    scanner.logWrite(NODE_B, TRANSFER);
    scanner = new ScriptedScanner(cluster);
    assertThat(readStock(NODE_B)).isEqualTo(5L);
    ScriptedScanner writer = new ScriptedScanner(cluster);
    writer.token = scanner.token;
    writer.logWrite(NODE_A, WriteRequest.createCall("unrelated", 1, "noop", Map.of()));
    connectPeers();
    assertRefused(requestStock(NODE_B).refusal(), ErrorCode.SESSION_AHEAD);

    scanner.token = writer.token.marks().getFirst().stamp().addTo(scanner.token);

    Answer<RecordResult> answer = requestStock(NODE_B);
    ExpectedFailure.expectFailure(
        "shared-token-hides-displaced-copy",
        () -> assertRefused(answer.refusal(), ErrorCode.SESSION_AHEAD));
  }

  private Answer<RecordResult> requestStock(String node) {
    RecordKey key = RecordKey.of(PARTITION, "stock/A");
    return scanner.sendRequest(
        node,
        (service, responder) ->
            service.getRecord(scanner.getContext(), key, ReadView.TENTATIVE, responder));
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
