package io.oxbow.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.oxbow.api.ErrorCode;
import io.oxbow.commit.CommitSettings;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.replication.wire.Envelope;
import io.oxbow.runtime.Channel;
import io.oxbow.service.QueryServer;
import io.oxbow.service.ReadView;
import io.oxbow.service.RecordResult;
import io.oxbow.service.Refusal;
import io.oxbow.service.WriteResult;
import io.oxbow.service.WriteStatus;
import io.oxbow.service.WriteSubmission;
import io.oxbow.testkit.ExpectedFailure;
import io.oxbow.testkit.SimulatedNetwork;
import io.oxbow.testkit.Simulation;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Two sides of a split site accept long tails on one record, and then rejoin. */
final class TailMergeTest extends SessionTestBase {
  private static final int SIDE_WRITE_COUNT = 40_000;
  private static final int BATCH_WRITE_COUNT = 1_000;
  private static final long SLOW_BYTES_PER_SECOND = 1_000_000;

  enum Scenario {
    ONE_WRITER,
    CONCURRENT_WRITES,
    /** The same, while no node can use its peer's view, so that it must forward. */
    NO_VIEWS
  }

  private int answeredBatchCount;

  @Test
  void mergeReplaysEachWriteAtMostOnce() {
    acceptTailsAndRejoin(SIDE_WRITE_COUNT);
    cluster.getSimulation().runFor(30_000);

    for (String node : SITE_NODES) {
      assertThat(readStock(node)).isEqualTo(2L * SIDE_WRITE_COUNT);
      assertThat(readReplayCount(node)).as(node).isLessThanOrEqualTo(SIDE_WRITE_COUNT);
    }
  }

  /** A node shows its peer's writes itself, unless that peer names no view. */
  @ParameterizedTest
  @EnumSource
  void nodesThatNeverSplitReadEachOthersWritesDuringTheMerge(Scenario scenario) {
    startSlowMerge(scenario);

    for (long sequence = 1; sequence <= 40; sequence++) {
      scanner.logWrite(
          NODE_A,
          WriteRequest.createCall(
              "live",
              sequence,
              "receive_stock",
              Map.of("partition", PARTITION, "sku", "B", "quantity", 1)));
      RecordResult record =
          scanner.requestValue(
              NODE_B,
              (service, responder) ->
                  service.getRecord(
                      scanner.getContext(),
                      RecordKey.of(PARTITION, "stock/B"),
                      ReadView.TENTATIVE,
                      responder));
      assertThat(Values.toJavaMap(record.value())).containsEntry("available", sequence);
      assertThat(record.tentative()).isTrue();
      cluster.getSimulation().runFor(100);
    }

    assertThat(cluster.getSimulation().getCounterTotal("site_forwarded_reads"))
        .matches(count -> scenario == Scenario.NO_VIEWS ? count > 5 : count == 0);
  }

  @ParameterizedTest
  @EnumSource
  void tokenWithNewWritesOfTwoNodesIsServedDuringTheMerge(Scenario scenario) {
    startSlowMerge(scenario);

    List<ErrorCode> refusalCodes = new ArrayList<>();
    for (long sequence = 1; sequence <= 20; sequence++) {
      scanner.logWrite(NODE_A, createReceipt("first", sequence, 1));
      scanner.logWrite(NODE_B, createReceipt("second", sequence, 1));
      SimulatedCluster.Answer<RecordResult> answer = requestStock(NODE_B);
      if (answer.refusal() != null) {
        refusalCodes.add(answer.refusal().code());
      }
      cluster.getSimulation().runFor(200);
    }
    cluster.getSimulation().runFor(10_000);

    assertThat(readStock(NODE_B)).isEqualTo(SIDE_WRITE_COUNT + 40L);
    assertThat(refusalCodes).isEmpty();
    assertThat(cluster.getSimulation().getCounterTotal("site_forwarded_writes"))
        .matches(count -> scenario == Scenario.NO_VIEWS ? count > 0 : count == 0);
  }

  @Test
  void scannerWhoseFirstNodeDiesReadsDuringTheMerge() {
    startSlowMerge();
    waitUntilMerging();

    assertThat(readAfterFirstNodeDies().refusal()).isNull();
  }

  @Test
  void scannerWhoseFirstNodeDiesReadsAlthoughBothNodesHaveAcceptedWrites() {
    startSlowMerge();
    acceptConcurrentWrites();

    assertThat(readAfterFirstNodeDies().refusal()).isNull();
  }

  @Test
  void concurrentWritesDuringTheMergeDoNotReplayTheTail() {
    startSlowMerge(Scenario.CONCURRENT_WRITES);
    cluster.getSimulation().runFor(10_000);

    assertThat(readStock(NODE_B)).isEqualTo((long) SIDE_WRITE_COUNT);
    assertThat(readReplayCount(NODE_B)).isLessThan(SIDE_WRITE_COUNT / 2 + BATCH_WRITE_COUNT);
  }

  /** The other tail has arrived, and the rebase that inserts it takes seconds. */
  @Test
  void scannerWhoseFirstNodeDiesReadsAfterConcurrentWritesDuringTheRebase() {
    acceptTailsAndRejoin(SIDE_WRITE_COUNT / 2);
    Simulation simulation = cluster.getSimulation();
    SITE_NODES.forEach(node -> simulation.getNode(node).setYieldMillis(200));
    simulation.runUntil(
        () -> cluster.findService(NODE_B).getStatus().tentativeCount() == SIDE_WRITE_COUNT,
        NodePair.TIMEOUT_MILLIS);
    simulation.runFor(1000);
    acceptConcurrentWrites();
    scanner.logWrite(NODE_A, createReceipt("live", 1, 1));
    simulation.getNode(NODE_A).kill();

    SimulatedCluster.Answer<RecordResult> answer = requestStock(NODE_B);
    SITE_NODES.forEach(node -> simulation.getNode(node).setYieldMillis(0));
    simulation.runFor(10_000);

    assertThat(readStock(NODE_B)).isEqualTo(SIDE_WRITE_COUNT + 1L);
    ExpectedFailure.expectFailure(
        "tail-merge-refuses-reads", () -> assertThat(answer.refusal()).isNull());
  }

  @Test
  void scannerWhoseFirstNodeDiesReadsAWriteThatPrecededThatNodesMerge() {
    acceptTailsAndRejoin(SIDE_WRITE_COUNT / 2);
    SimulatedNetwork network = cluster.getSimulation().getNetwork();
    network.setBandwidth(NODE_C, NODE_A, SLOW_BYTES_PER_SECOND / 100);
    network.setBandwidth(NODE_C, NODE_B, SLOW_BYTES_PER_SECOND);
    waitUntilMerging();
    assertThat(isFirstNodeUnawareOfMerge()).isTrue();

    assertThat(readAfterFirstNodeDies().refusal()).isNull();
  }

  @Test
  void nodeThatWasSplitOffAcknowledgesWritesWhileItsTailIsSent() {
    acceptTailsAndRejoin(SIDE_WRITE_COUNT);
    for (String node : List.of(NODE_A, NODE_B)) {
      cluster.getSimulation().getNetwork().setBandwidth(NODE_C, node, 300_000);
    }
    cluster.getSimulation().runFor(3000);
    assertThat(cluster.isReady(NODE_C)).isTrue();

    WriteRequest otherWrite = WriteRequest.createCall("other", 1, "noop", Map.of());
    assertThat(new ScriptedScanner(cluster).logWrite(NODE_A, otherWrite).singleDisk()).isFalse();

    List<WriteSubmission> batch = List.of(new WriteSubmission(createReceipt("live", 1, 1)));
    SimulatedCluster.Answer<List<WriteResult>> answer =
        scanner.sendRequest(
            NODE_C,
            (service, responder) -> service.submitWrites(NodePair.CONTEXT, batch, 0, responder));
    cluster.getSimulation().runFor(20_000);

    assertThat(readStock(NODE_A)).isEqualTo(2L * SIDE_WRITE_COUNT + 1);
    WriteResult result = answer.refusal() != null ? answer.refusal() : answer.value().getFirst();
    assertThat(result)
        .isInstanceOfSatisfying(
            WriteStatus.class, status -> assertThat(status.singleDisk()).isTrue());
    assertThat(scanner.logWrite(NODE_C, createReceipt("live", 2, 1)).singleDisk()).isFalse();
  }

  @Test
  void writeIsAcceptedOnceAlthoughThePeerThatTookItDoesNotAnswer() {
    startSlowMerge(Scenario.NO_VIEWS);
    for (long sequence = 1;
        cluster.getSimulation().getCounterTotal("site_forwarded_writes") == 0;
        sequence++) {
      assertThat(sequence).isLessThan(20);
      scanner.logWrite(NODE_A, createReceipt("first", sequence, 1));
      scanner.logWrite(NODE_B, createReceipt("second", sequence, 1));
      cluster.getSimulation().runFor(200);
    }
    long stock = (Long) readStock(NODE_A);
    cluster
        .getSimulation()
        .getNetwork()
        .interceptMessages(
            Channel.PEER_READS,
            (message, send) -> {
              if (!parseEnvelope(message).hasQueryReply()) {
                send.accept(message);
              }
            });

    scanner.logWrite(NODE_B, createReceipt("third", 1, 1_000_000));
    cluster.getSimulation().runFor(20_000);

    assertThat((Long) readStock(NODE_B)).isBetween(stock + 1_000_000, 1_999_999L);
    assertThat(cluster.getSimulation().getCounterTotal("site_forwarded_writes")).isOne();
  }

  /** The peer has logged the write, and restarts before it replies or has its reply replaced. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void writeThatAPeerMayHoldGetsNoFinalRefusal(boolean restartsPeer) {
    startSlowMerge(Scenario.NO_VIEWS);
    Simulation simulation = cluster.getSimulation();
    scanner.logWrite(NODE_A, createReceipt("forwarded", 1, 1));
    int[] replyCount = {0};
    simulation
        .getNetwork()
        .interceptMessages(
            Channel.PEER_READS,
            (message, send) -> {
              Envelope envelope = parseEnvelope(message);
              if (!envelope.hasQueryReply() || !isAcceptance(envelope) || replyCount[0]++ > 0) {
                send.accept(message);
              } else if (!restartsPeer) {
                send.accept(replaceByOverload(envelope));
              }
            });
    scanner.attempt = WriteSubmission.Attempt.FIRST;
    List<WriteSubmission> batch =
        List.of(new WriteSubmission(createReceipt("forwarded", 2, 1)).withAttempt(scanner.attempt));
    List<SimulatedCluster.Answer<List<WriteResult>>> answers = new ArrayList<>();
    cluster.<List<WriteResult>>sendRequest(
        NODE_B,
        NodePair.TIMEOUT_MILLIS,
        (service, responder) ->
            service.submitWrites(scanner.getContext(), batch, restartsPeer ? 2000 : 0, responder),
        answers::add);
    if (restartsPeer) {
      simulation.runFor(50);
      simulation.getNode(NODE_A).kill();
      cluster.startNode(NODE_A);
    }
    simulation.runUntil(() -> !answers.isEmpty(), NodePair.TIMEOUT_MILLIS);

    assertThat(simulation.getNode(NODE_B).getMetrics().getCount("site_unanswered_forwards"))
        .isOne();
    SimulatedCluster.Answer<List<WriteResult>> answer = answers.getFirst();
    WriteResult result = answer.refusal() != null ? answer.refusal() : answer.value().getFirst();
    assertThat(result)
        .matches(
            _ ->
                !(result instanceof Refusal refusal)
                    || refusal.code() == ErrorCode.OUTCOME_UNKNOWN);
  }

  private static boolean isAcceptance(Envelope reply) {
    return reply.getQueryReply().getPayload().byteAt(0) != 0;
  }

  private static byte[] replaceByOverload(Envelope reply) {
    byte[] refusal = QueryServer.limitReply(new byte[1 << 20], Long.MAX_VALUE);
    return reply.toBuilder()
        .setQueryReply(reply.getQueryReply().toBuilder().setPayload(ByteString.copyFrom(refusal)))
        .build()
        .toByteArray();
  }

  private boolean isFirstNodeUnawareOfMerge() {
    return cluster.findService(NODE_A).getStatus().tentativeCount()
        < SIDE_WRITE_COUNT / 2 + BATCH_WRITE_COUNT;
  }

  private void waitUntilMerging() {
    cluster
        .getSimulation()
        .runUntil(
            () ->
                cluster.findService(NODE_B).getStatus().tentativeCount()
                    >= SIDE_WRITE_COUNT / 2 + 2 * BATCH_WRITE_COUNT,
            NodePair.TIMEOUT_MILLIS);
  }

  /** Gives each of two nodes a write that sorts before one of the other's, in mid-merge. */
  private void acceptConcurrentWrites() {
    waitUntilMerging();
    SimulatedNetwork network = cluster.getSimulation().getNetwork();
    network.setDelayMillis(NODE_A, NODE_B, 20);
    for (long sequence = 1; sequence <= 3; sequence++) {
      for (String node : List.of(NODE_A, NODE_B)) {
        List<WriteSubmission> batch =
            List.of(
                new WriteSubmission(
                    WriteRequest.createCall("at-" + node, sequence, "noop", Map.of())));
        cluster.<List<WriteResult>>sendRequest(
            node,
            NodePair.TIMEOUT_MILLIS,
            (service, responder) -> service.submitWrites(NodePair.CONTEXT, batch, 0, responder),
            answer -> assertThat(answer.value()).hasOnlyElementsOfType(WriteStatus.class));
      }
      cluster.getSimulation().runFor(3);
    }
    network.setDelayMillis(NODE_A, NODE_B, 0);
    cluster.getSimulation().runFor(50);
  }

  /** Returns the next node's answer to a read that follows a write at the first. */
  private SimulatedCluster.Answer<RecordResult> readAfterFirstNodeDies() {
    scanner.logWrite(NODE_A, createReceipt("live", 1, 1));
    cluster.getSimulation().getNode(NODE_A).kill();
    assertThat(cluster.findService(NODE_B).getStatus().tentativeCount())
        .as("the merge is still running")
        .isLessThan(SIDE_WRITE_COUNT * 3 / 4);
    SimulatedCluster.Answer<RecordResult> answer = requestStock(NODE_B);
    cluster.getSimulation().runFor(10_000);
    assertThat(readStock(NODE_B)).isEqualTo(SIDE_WRITE_COUNT + 1L);
    return answer;
  }

  private SimulatedCluster.Answer<RecordResult> requestStock(String node) {
    RecordKey key = RecordKey.of(PARTITION, "stock/A");
    return scanner.sendRequest(
        node,
        (service, responder) ->
            service.getRecord(scanner.getContext(), key, ReadView.TENTATIVE, responder));
  }

  static Envelope parseEnvelope(byte[] message) {
    try {
      return Envelope.parseFrom(message);
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalArgumentException(e);
    }
  }

  private double readReplayCount(String node) {
    return cluster.getSimulation().getNode(node).getMetrics().readGauge("site_replayed_writes");
  }

  private void startSlowMerge(Scenario scenario) {
    startSlowMerge();
    if (scenario == Scenario.NO_VIEWS) {
      cluster
          .getSimulation()
          .getNetwork()
          .interceptMessages(Channel.PEER, (message, send) -> send.accept(removeView(message)));
    }
    if (scenario != Scenario.ONE_WRITER) {
      acceptConcurrentWrites();
    }
  }

  private static byte[] removeView(byte[] message) {
    Envelope envelope = parseEnvelope(message);
    return envelope.getBlock().hasView()
        ? envelope.toBuilder()
            .setBlock(envelope.getBlock().toBuilder().clearView())
            .build()
            .toByteArray()
        : message;
  }

  /** Execution takes no simulated time, so a slow link prolongs the merge. */
  private void startSlowMerge() {
    acceptTailsAndRejoin(SIDE_WRITE_COUNT / 2);
    for (String node : List.of(NODE_A, NODE_B)) {
      cluster.getSimulation().getNetwork().setBandwidth(NODE_C, node, SLOW_BYTES_PER_SECOND);
    }
  }

  private void acceptTailsAndRejoin(int sideWriteCount) {
    startCluster(CommitSettings.DEFAULTS);
    isolateNodes(SITE_NODES);
    isolateNodes(List.of(NODE_C));
    acceptTail(NODE_A, sideWriteCount);
    acceptTail(NODE_C, sideWriteCount);

    cluster.getSimulation().getNetwork().healAll();
    cluster.getSimulation().getNetwork().isolate(SITE_NODES);
  }

  private void acceptTail(String node, int writeCount) {
    for (long first = 1; first <= writeCount; first += BATCH_WRITE_COUNT) {
      List<WriteSubmission> batch =
          LongStream.range(first, first + BATCH_WRITE_COUNT)
              .mapToObj(sequence -> new WriteSubmission(createReceipt(node, sequence, 1)))
              .toList();
      int expectedCount = answeredBatchCount + 1;
      cluster.<List<WriteResult>>sendRequest(
          node,
          NodePair.TIMEOUT_MILLIS,
          (service, responder) -> service.submitWrites(NodePair.CONTEXT, batch, 0, responder),
          answer -> {
            assertThat(answer.value()).hasOnlyElementsOfType(WriteStatus.class);
            answeredBatchCount++;
          });
      cluster
          .getSimulation()
          .runUntil(() -> answeredBatchCount == expectedCount, NodePair.TIMEOUT_MILLIS);
    }
  }
}
