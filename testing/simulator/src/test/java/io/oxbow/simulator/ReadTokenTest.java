package io.oxbow.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.api.ErrorCode;
import io.oxbow.commit.CommitSettings;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.write.SessionKey;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.replay.TentativeView;
import io.oxbow.service.ReadView;
import io.oxbow.service.RecordResult;
import io.oxbow.service.Responders;
import io.oxbow.service.SessionToken;
import io.oxbow.service.WriteResult;
import io.oxbow.service.WriteStatus;
import io.oxbow.service.WriteSubmission;
import io.oxbow.simulator.SimulatedCluster.Answer;
import io.oxbow.site.SiteSettings;
import io.oxbow.site.node.SiteNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A token names every write that a read showed, and only a view that runs them covers it. */
final class ReadTokenTest extends SessionTestBase {
  private static final RecordKey STOCK_KEY = RecordKey.of(PARTITION, "stock/A");

  @Test
  void viewThatNoLongerRunsAWriteDoesNotCoverItsReader() {
    transferFromPartitionThatIsThenRemoved();

    assertRefused(sendRead(NODE_A).refusal(), ErrorCode.SESSION_AHEAD);
    scanner.token = scanner.token.advanceCsn(cluster.findService(NODE_A).getStatus().csn());
    assertRefused(sendRead(NODE_B).refusal(), ErrorCode.SESSION_AHEAD);

    unblockUploads();
    assertThat(readStock(NODE_A)).isEqualTo(5L);
  }

  @Test
  void readerThatNeverSawTheSuspendedWriteIsServed() {
    transferFromPartitionThatIsThenRemoved();
    SessionToken earlierToken = scanner.token;
    scanner = new ScriptedScanner(cluster);

    for (String node : SITE_NODES) {
      assertThat(scanner.readRecord(node, PARTITION, "stock/A")).isNull();
      scanner.token = SessionToken.decode(scanner.token.encode());
    }

    scanner.token = scanner.token.merge(earlierToken);
    assertRefused(sendRead(NODE_A).refusal(), ErrorCode.SESSION_AHEAD);
  }

  @Test
  void stampOfAWriteAfterTheSuspensionIsCovered() {
    transferFromPartitionThatIsThenRemoved();
    scanner = new ScriptedScanner(cluster);
    scanner.logWrite(NODE_A, createReceipt("later", 1, 2));
    assertThat(readStock(NODE_A)).isEqualTo(2L);

    replaceMarkByStamp();

    assertThat(readStock(NODE_A)).isEqualTo(2L);
  }

  @Test
  void writeIsNotShownWithoutTheSuspendedWriteThatItFollowed() {
    transferFromPartitionThatIsThenRemoved(
        () -> {
          submitFollower();
          assertThat(readStock(NODE_A)).isEqualTo(105L);
        });

    Map<String, Object> stock =
        new ScriptedScanner(cluster).readRecord(NODE_A, PARTITION, "stock/A");

    assertThat(stock).isNull();
    assertRefused(sendRead(NODE_B).refusal(), ErrorCode.SESSION_AHEAD);
    unblockUploads();
    assertThat(readStock(NODE_A)).isEqualTo(105L);
  }

  @Test
  void writeIsNotShownWithoutTheSuspendedWriteOfItsOwnToken() {
    transferFromPartitionThatIsThenRemoved(
        () -> {
          scanner.token =
              SessionToken.EMPTY.withMark(
                  new SessionToken.Mark(SessionKey.of(scanner.caller.principal(), "s"), 1, 0));
          submitFollower();
        });

    assertThat(new ScriptedScanner(cluster).readRecord(NODE_B, PARTITION, "stock/A")).isNull();
  }

  @Test
  void laterSuccessorOfASuspendedFollowerIsNotPredictedWithoutIt() {
    transferFromPartitionThatIsThenRemoved(this::submitFollower);

    WriteStatus status = scanner.logWrite(NODE_B, createReservation("follower", 2, 100));

    assertThat(status.outcome()).isEqualTo(Outcome.DEFERRED);
    unblockUploads();
    assertThat(readStock(NODE_A)).isEqualTo(5L);
  }

  @Test
  void followerOfASuspendedWriteIsNotHiddenWhileItsSuccessorShows() {
    transferFromPartitionThatIsThenRemoved(
        () -> {
          submitFollower();
          scanner.logWrite(NODE_A, createReceipt("follower", 2, 1000));
          assertThat(readStock(NODE_A)).isEqualTo(1105L);
        });

    Map<String, Object> stock =
        new ScriptedScanner(cluster).readRecord(NODE_A, PARTITION, "stock/A");

    assertThat(stock == null ? 0L : stock.get("available")).isIn(0L, 1105L);
  }

  @Test
  void successorOfADeferredFollowerRunsOnceThatHasCommitted() {
    startCluster(CommitSettings.DEFAULTS);
    blockUploads();
    new ScriptedScanner(cluster).logWrite(NODE_A, createReceipt("other", 1, 5));
    assertThat(readStock(NODE_A)).isEqualTo(5L);
    WriteRequest deferred = createPallet("follower", 1, SimulatedCluster.OPTIONAL_PARTITION);
    submitFollower(deferred);
    commitAtHeadquarters("put_site", cluster.describeSite("site-001", true, List.of()));
    commitAtHeadquarters("put_site", cluster.describeSite("site-001", false, List.of()));
    isolateNodes(List.of(NODE_A));
    WriteRequest successor = createReceipt("follower", 2, 100);
    scanner.logWrite(NODE_A, successor);
    unblockUploads(List.of(NODE_B, NODE_C));
    blockUploads();
    healNetwork();

    scanner.logWrite(NODE_A, createReceipt("follower", 3, 1000));

    assertThat(scanner.awaitVerdict(NODE_A, deferred).isRejected()).isFalse();
    assertThat(scanner.logWrite(NODE_A, successor).isTentative()).isTrue();
    scanner = new ScriptedScanner(cluster);
    assertThat(readStock(NODE_A)).isEqualTo(1105L);
  }

  /**
   * Node c's transfer sorts before the follower, which never saw it, and arrives after the read.
   */
  @Test
  void suspendedWriteThatArrivesLateHidesNoFollowerFromItsReader() {
    String region = SimulatedCluster.OPTIONAL_PARTITION;
    startCluster(CommitSettings.DEFAULTS);
    commitAtHeadquarters("put_site", cluster.describeSite("site-001", true, List.of()));
    commitAtHeadquarters("receive_stock", Map.of("partition", region, "sku", "A", "quantity", 10));
    isolateNodes(List.of(NODE_C));
    blockUploads();
    Map<String, ?> transfer =
        Map.of("partition", region, "sku", "A", "quantity", 5, "to_partition", PARTITION);
    new ScriptedScanner(cluster)
        .logWrite(NODE_C, WriteRequest.createCall("late", 1, "transfer_stock", transfer));
    for (int sequence = 1; sequence <= 5; sequence++) {
      scanner.logWrite(NODE_A, WriteRequest.createCall("other", sequence, "noop", Map.of()));
    }
    scanner = new ScriptedScanner(cluster);
    submitFollower();
    scanner.logWrite(NODE_A, WriteRequest.createCall("s", 1, "transfer_stock", transfer));
    commitAtHeadquarters("put_site", cluster.describeSite("site-001", false, List.of()));
    scanner = new ScriptedScanner(cluster);
    assertThat(readStock(NODE_A)).isEqualTo(100L);
    long tentativeCount = cluster.findService(NODE_A).getStatus().tentativeCount();

    cluster.getSimulation().getNetwork().heal(NODE_A, NODE_C);
    cluster.getSimulation().getNetwork().heal(NODE_B, NODE_C);
    cluster.getSimulation().runFor(10_000);

    assertThat(cluster.findService(NODE_A).getStatus().tentativeCount())
        .isGreaterThan(tentativeCount);
    assertThat(scanner.readRecord(NODE_A, PARTITION, "stock/A")).containsEntry("available", 100L);
  }

  @Test
  void stampOfAWriteBeforeTheSuspensionIsCoveredOnceItsWriterHasRead() {
    transferFromPartitionThatIsThenRemoved(
        () -> scanner.logWrite(NODE_A, createReceipt("earlier", 1, 2)));
    SessionToken acknowledged = SessionToken.EMPTY.withMarks(scanner.token.marks());
    scanner.token = acknowledged;
    replaceMarkByStamp();
    assertRefused(sendRead(NODE_A).refusal(), ErrorCode.SESSION_AHEAD);

    scanner.token = acknowledged;
    assertThat(readStock(NODE_A)).isEqualTo(2L);
    replaceMarkByStamp();

    assertThat(readStock(NODE_A)).isEqualTo(2L);
  }

  /**
   * Node c lacks write 1, whose verdict the scanner has, and node b has it as a tentative write.
   */
  @Test
  void viewWithADeferredCopyStillShowsTheOtherCopy() {
    startCluster(CommitSettings.DEFAULTS);
    isolateNodes(List.of(NODE_C));
    cluster.getSimulation().getNetwork().isolate(SITE_NODES);
    scanner.logWrite(NODE_A, createReceipt("s", 1, 1));
    isolateNodes(List.of(NODE_B));
    SimulatedCluster.COMMIT_NODES.forEach(
        member -> cluster.getSimulation().getNetwork().heal(NODE_A, member));
    scanner.awaitVerdict(NODE_A, createReceipt("s", 1, 1));
    scanner.logWrite(NODE_C, createReceipt("s", 2, 10));
    scanner.logWrite(NODE_B, createReceipt("s", 2, 10));
    scanner = new ScriptedScanner(cluster);
    assertThat(readStock(NODE_B)).isEqualTo(11L);

    cluster.getSimulation().getNetwork().heal(NODE_B, NODE_C);
    cluster.getSimulation().runFor(5000);

    ScriptedScanner laterReader = new ScriptedScanner(cluster);
    for (String node : List.of(NODE_B, NODE_C)) {
      assertThat(readStock(node)).isEqualTo(11L);
      assertThat(laterReader.readRecord(node, PARTITION, "stock/A"))
          .containsEntry("available", 11L);
    }
    healNetwork();
    assertThat(readStock(NODE_C)).isEqualTo(11L);
  }

  /** Node a has already lost the subscription, and node b, which lags, runs a resend. */
  @Test
  void viewThatSuspendsTheFirstCopyDoesNotCoverAReaderOfTheLaterOne() {
    String region = SimulatedCluster.OPTIONAL_PARTITION;
    startCluster(CommitSettings.DEFAULTS);
    commitAtHeadquarters("put_site", cluster.describeSite("site-001", true, List.of()));
    commitAtHeadquarters("receive_stock", Map.of("partition", region, "sku", "A", "quantity", 5));
    isolateNodes(List.of(NODE_B));
    commitAtHeadquarters("put_site", cluster.describeSite("site-001", false, List.of()));
    isolateNodes(SITE_NODES);
    WriteRequest transfer =
        WriteRequest.createCall(
            "s",
            1,
            "transfer_stock",
            Map.of("partition", region, "sku", "A", "quantity", 5, "to_partition", PARTITION));
    new ScriptedScanner(cluster).logWrite(NODE_A, transfer);
    for (int sequence = 1; sequence <= 5; sequence++) {
      scanner.logWrite(NODE_B, WriteRequest.createCall("other", sequence, "noop", Map.of()));
    }
    new ScriptedScanner(cluster).logWrite(NODE_B, transfer);
    assertThat(readStock(NODE_B)).isEqualTo(5L);
    ScriptedScanner concurrentReader = new ScriptedScanner(cluster);
    concurrentReader.readRecord(NODE_A, PARTITION, "stock/A");
    scanner.token = scanner.token.merge(concurrentReader.token);

    cluster.getSimulation().getNetwork().heal(NODE_A, NODE_B);
    cluster.getSimulation().getNetwork().heal(NODE_B, NODE_C);
    cluster.getSimulation().runFor(5000);

    for (String node : SITE_NODES) {
      assertRefused(sendRead(node).refusal(), ErrorCode.SESSION_AHEAD);
    }
    healNetwork();
    assertThat(readStock(NODE_B)).isEqualTo(5L);
  }

  @Test
  void tokenNamesAWriteThatARebaseReplayedWithinItsAppend() {
    SiteSettings settings =
        SettingsRecords.replaceComponents(SiteSettings.DEFAULTS, Map.of("siteReplaySteps", 1));
    cluster = ScriptedScanner.startCluster(settings, CommitSettings.DEFAULTS);
    scanner = new ScriptedScanner(cluster);
    blockUploads();
    scanner.submitWrites(
        NODE_C,
        0,
        LongStream.rangeClosed(1, 20)
            .mapToObj(sequence -> createReservation("early", sequence, 100))
            .toArray(WriteRequest[]::new));
    SiteNode node = (SiteNode) cluster.findService(NODE_C);
    TentativeView view = node.readPublishedView().view();
    List<WriteSubmission> batch = new ArrayList<>();
    for (int sequence = 1; sequence < 60; sequence++) {
      batch.add(new WriteSubmission(WriteRequest.createCall("s", sequence, "noop", Map.of())));
    }
    batch.add(new WriteSubmission(createReservation("s", 60, 5)));
    List<WriteSubmission> receipt = List.of(new WriteSubmission(createReceipt("hq", 1, 5)));
    cluster
        .findService(findLeader())
        .submitWrites(NodePair.CONTEXT, receipt, 0, Responders.create((_, _) -> {}, _ -> {}));
    cluster.getSimulation().runUntil(() -> view.getCounters().replayCount() > 0, 10_000);
    cluster.getSimulation().getNetwork().isolate(List.of(NODE_C));

    node.submitWrites(NodePair.CONTEXT, batch, 0, Responders.create((_, _) -> {}, _ -> {}));
    cluster.getSimulation().runUntil(() -> !view.isRebasing(), 10_000);

    scanner.token = SessionToken.EMPTY;
    assertThat(scanner.readRecord(NODE_C, PARTITION, "reservation/s60")).isNotNull();
    assertThat(sendRead(NODE_A).refusal()).isNotNull();
  }

  private void submitFollower() {
    submitFollower(createReceipt("follower", 1, 100));
  }

  private void submitFollower(WriteRequest request) {
    List<WriteSubmission> follower = List.of(new WriteSubmission(request, 1, true));
    List<WriteResult> _ =
        scanner.requestValue(
            NODE_A,
            (service, responder) ->
                service.submitWrites(scanner.getContext(), follower, 0, responder));
  }

  /** Leaves the scanner with the token of a read that showed the transfer. */
  private void transferFromPartitionThatIsThenRemoved() {
    transferFromPartitionThatIsThenRemoved(() -> {});
  }

  private void transferFromPartitionThatIsThenRemoved(Runnable beforeRemoval) {
    String region = SimulatedCluster.OPTIONAL_PARTITION;
    startCluster(CommitSettings.DEFAULTS);
    commitAtHeadquarters("put_site", cluster.describeSite("site-001", true, List.of()));
    commitAtHeadquarters("receive_stock", Map.of("partition", region, "sku", "A", "quantity", 5));
    blockUploads();
    Map<String, ?> transfer =
        Map.of("partition", region, "sku", "A", "quantity", 5, "to_partition", PARTITION);
    new ScriptedScanner(cluster)
        .logWrite(NODE_A, WriteRequest.createCall("s", 1, "transfer_stock", transfer));
    assertThat(readStock(NODE_A)).isEqualTo(5L);
    beforeRemoval.run();
    commitAtHeadquarters("put_site", cluster.describeSite("site-001", false, List.of()));
  }

  /** Does what the HTTP server does with another principal's mark. */
  private void replaceMarkByStamp() {
    SessionToken token = SessionToken.decode(scanner.token.encode());
    scanner.token = token.marks().getFirst().stamp().addTo(token.withMarks(List.of()));
  }

  private Answer<RecordResult> sendRead(String node) {
    return scanner.sendRequest(
        node,
        (service, responder) ->
            service.getRecord(scanner.getContext(), STOCK_KEY, ReadView.TENTATIVE, responder));
  }
}
