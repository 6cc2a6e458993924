package io.oxbow.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.api.ErrorCode;
import io.oxbow.commit.CommitSettings;
import io.oxbow.commit.settings.RetentionSettings;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.write.WriteLink;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.replication.Verdict;
import io.oxbow.replication.state.Effect;
import io.oxbow.service.ChangePage;
import io.oxbow.service.ReadView;
import io.oxbow.service.RecordPage;
import io.oxbow.service.RecordResult;
import io.oxbow.service.ScanRequest;
import io.oxbow.service.WriteResult;
import io.oxbow.service.WriteStatus;
import io.oxbow.service.WriteSubmission;
import io.oxbow.site.SiteSettings;
import io.oxbow.site.node.SiteNode;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** One write id reaches the commit group through two sites. */
final class DuplicateWriteTest extends SessionTestBase {
  private static final RecordKey STOCK_KEY = RecordKey.of(PARTITION, "stock/A");

  private final WriteRequest receipt = createReceipt("s", 1, 5);

  @Test
  void retryIsHiddenIfTheViewHasTheFirstCopysCommit() {
    startCluster(CommitSettings.DEFAULTS);
    long csn = new ScriptedScanner(cluster).decideWrite(OTHER_SITE_NODE, receipt).csn();
    isolateNodes(SITE_NODES);

    scanner.logWrite(NODE_A, receipt);
    scanner.logWrite(NODE_A, createReceipt("s", 2, 100));

    assertThat(SITE_NODES).map(this::readStock).containsOnly(105L);
    healNetwork();
    assertThat(scanner.awaitVerdict(NODE_A, receipt).csn()).isEqualTo(csn);
  }

  @Test
  void retryIsHiddenWhenTheFirstCopysCommitArrives() {
    startCluster(CommitSettings.DEFAULTS);
    isolateNodes(List.of(NODE_C));
    scanner.logWrite(NODE_C, receipt);
    new ScriptedScanner(cluster).decideWrite(OTHER_SITE_NODE, receipt);
    cluster.getSimulation().runFor(1000);

    cluster.getSimulation().getNetwork().healAll();
    cluster.getSimulation().getNetwork().isolate(SITE_NODES);
    cluster.getSimulation().runFor(10_000);

    assertThat(cluster.findService(NODE_A).getStatus().tentativeCount()).isEqualTo(1);
    assertThat(SITE_NODES).map(this::readStock).containsOnly(5L);
  }

  @Test
  void copyIsHiddenIfTheWriteWasRejectedThroughAnotherSite() {
    startCluster(CommitSettings.DEFAULTS);
    WriteRequest reservation = createReservation("s", 1, 5);
    isolateNodes(SITE_NODES);
    scanner.logWrite(NODE_A, reservation);
    assertThat(new ScriptedScanner(cluster).decideWrite(OTHER_SITE_NODE, reservation).isRejected())
        .isTrue();
    commitAtHeadquarters(
        "receive_stock", Map.of("partition", PARTITION, "sku", "A", "quantity", 5));

    blockUploads();
    healNetwork();

    assertThat(cluster.findService(NODE_A).getStatus().tentativeCount()).isEqualTo(1);
    assertThat(SITE_NODES).map(this::readStock).containsOnly(5L);
  }

  /** The rejected write reads no record, and is the only one of its session. */
  @Test
  void copyIsHiddenIfItsDependencyWasRejectedThroughAnotherSite() {
    startCluster(CommitSettings.DEFAULTS);
    WriteRequest reservation = createReservation("first", 1, 5);
    WriteRequest dependent =
        createReceipt("s", 2, 100)
            .withLink(WriteLink.FIRST)
            .withRequiredIds(List.of(reservation.getId()));
    isolateNodes(SITE_NODES);
    scanner.submitWrites(NODE_A, 0, reservation, dependent);
    new ScriptedScanner(cluster).submitWrites(OTHER_SITE_NODE, 10_000, reservation, dependent);
    commitAtHeadquarters(
        "receive_stock", Map.of("partition", PARTITION, "sku", "A", "quantity", 5));

    blockUploads();
    healNetwork();

    assertThat(SITE_NODES).map(this::readStock).containsOnly(5L);
  }

  @Test
  void retryIsHiddenAtASiteThatGotThePartitionAfterTheCommit() {
    startCluster(CommitSettings.DEFAULTS);
    String partition = "site-002";
    WriteRequest ownReceipt =
        WriteRequest.createCall(
            "s", 1, "receive_stock", Map.of("partition", partition, "sku", "A", "quantity", 5));
    new ScriptedScanner(cluster).decideWrite(OTHER_SITE_NODE, ownReceipt);
    commitAtHeadquarters("put_site", cluster.describeSite("site-001", false, List.of(partition)));
    isolateNodes(SITE_NODES);

    scanner.logWrite(NODE_A, ownReceipt);

    assertThat(new ScriptedScanner(cluster).readRecord(NODE_A, partition, "stock/A"))
        .containsEntry("available", 5L);
  }

  @Test
  void tokenOfBothSitesGetsTheResultThatTheSecondSiteMayNotHold() {
    startCluster(CommitSettings.DEFAULTS);
    Map<String, ?> line = Map.of("partition", "site-002", "sku", "A", "quantity", 1);
    Map<String, ?> order =
        Map.of("partition", PARTITION, "reservation_id", "o", "lines", List.of(line));
    WriteRequest release =
        WriteRequest.createCall(
            "s", 1, "release_stock", Map.of("partition", PARTITION, "reservation_id", "o"));
    ScriptedScanner other = new ScriptedScanner(cluster);
    isolateNodes(SITE_NODES);
    other.decideWrite(OTHER_SITE_NODE, WriteRequest.createCall("t", 1, "receive_stock", line));
    other.decideWrite(OTHER_SITE_NODE, WriteRequest.createCall("t", 2, "reserve_order", order));
    WriteStatus verdict = other.decideWrite(OTHER_SITE_NODE, release);
    scanner.logWrite(NODE_A, release);

    healNetwork();

    assertThat(scanner.awaitVerdict(NODE_A, release).detail()).isEqualTo(verdict.detail());
    assertThat(scanner.logWrite(NODE_A, release).detail()).isEqualTo(verdict.detail());
    isolateNodes(SITE_NODES);
    assertThat(scanner.awaitVerdict(NODE_A, release).detail()).isEqualTo(Verdict.encodeWithheld());
  }

  @Test
  void sessionMarksAreInvisibleAndExpireWithTheVerdicts() {
    startCluster(ExpiredVerdictsTest.createSettings());
    scanner.decideWrite(OTHER_SITE_NODE, receipt);

    for (String node : List.of(NODE_A, COMMIT_NODE)) {
      ScanRequest scan = new ScanRequest(PARTITION, "", null, 1, ReadView.TENTATIVE);
      RecordPage page =
          scanner.requestValue(
              node,
              (service, responder) -> service.scanRecords(scanner.getContext(), scan, responder));
      ChangePage changes =
          scanner.requestValue(
              node,
              (service, responder) ->
                  service.listChanges(
                      scanner.getContext(),
                      PARTITION,
                      scanner.token.csn() - 1,
                      10,
                      1000,
                      responder));
      assertThat(page.records()).map(RecordResult::key).containsExactly(STOCK_KEY);
      assertThat(page.next()).isNull();
      assertThat(changes.changes()).map(RecordResult::key).containsExactly(STOCK_KEY);
    }
    assertThat(readStoredKeys()).hasSize(2);
    cluster.getSimulation().runFor(60_000);
    assertThat(readStoredKeys()).containsExactly(STOCK_KEY);
  }

  @Test
  void marksOutliveTheRetentionWhileACutSiteMayHoldACopy() {
    startCluster(ExpiredVerdictsTest.createSettings());
    isolateNodes(SITE_NODES);
    scanner.logWrite(NODE_A, receipt);
    new ScriptedScanner(cluster).decideWrite(OTHER_SITE_NODE, receipt);
    cluster.getSimulation().runFor(60_000);

    blockUploads();
    healNetwork();

    assertThat(readStoredKeys()).contains(STOCK_KEY);
    assertThat(SITE_NODES).map(this::readStock).containsOnly(5L);
    unblockUploads();
    cluster.getSimulation().runFor(60_000);
    assertThat(readStoredKeys()).containsExactly(STOCK_KEY);
  }

  @Test
  void retryThatFollowsTheExpiryOfItsMarksIsHiddenAtACutSite() {
    CommitSettings settings = ExpiredVerdictsTest.createSettings();
    cluster =
        ScriptedScanner.startCluster(
            SettingsRecords.replaceComponents(
                SiteSettings.DEFAULTS,
                Map.of("retentionVerdictMillis", settings.retention().acknowledgedVerdictMillis())),
            settings);
    scanner = new ScriptedScanner(cluster);
    new ScriptedScanner(cluster).decideWrite(OTHER_SITE_NODE, receipt);
    cluster.getSimulation().runFor(60_000);
    isolateNodes(SITE_NODES);

    List<WriteSubmission> resend = List.of(new WriteSubmission(receipt).withResendAge(71_000));

    List<WriteResult> results =
        scanner.requestValue(
            NODE_A,
            (service, responder) ->
                service.submitWrites(scanner.getContext(), resend, 0, responder));

    assertThat(((WriteStatus) results.getFirst()).outcome()).isEqualTo(Outcome.DEFERRED);
    scanner = new ScriptedScanner(cluster);
    assertThat(SITE_NODES).map(this::readStock).containsOnly(5L);
    healNetwork();
    assertThat(SITE_NODES).map(this::readStock).containsOnly(5L);
    assertThat(cluster.findService(NODE_A).getStatus().tentativeCount()).isZero();
  }

  @Test
  void duplicateOfAnExpiredVerdictIsAnException() {
    startCluster(ExpiredVerdictsTest.createSettings());
    new ScriptedScanner(cluster).decideWrite(OTHER_SITE_NODE, receipt);
    cluster.getSimulation().runFor(60_000);
    isolateNodes(SITE_NODES);
    WriteRequest afterReset = createReceipt("s", 1, 7);

    scanner.logWrite(NODE_A, afterReset);
    healNetwork();

    assertRefused(scanner.lookUpWrite(NODE_A, afterReset, 0), ErrorCode.EXPIRED);
    assertThat(readStock(NODE_A)).isEqualTo(5L);
    assertThat(scanner.listExceptions(NODE_A))
        .singleElement()
        .satisfies(
            exception -> {
              assertThat(exception.write().getArgs()).isEqualTo(afterReset.args());
              assertThat(getCode(exception.verdict().detail())).isEqualTo("duplicate_unverifiable");
            });
  }

  /** Only the second site's copy of the verdict is left when the third copy arrives. */
  @Test
  void mispredictedCopyIsListedAfterTheFirstVerdictHasExpired() {
    CommitSettings settings = ExpiredVerdictsTest.createSettings();
    long retentionMillis = 60_000;
    startCluster(
        SettingsRecords.replaceComponents(
            settings,
            Map.of(
                "retention",
                new RetentionSettings(
                    retentionMillis,
                    retentionMillis,
                    Long.MAX_VALUE,
                    retentionMillis,
                    1000,
                    2000))));
    WriteRequest reservation = createReservation("s", 1, 3);
    isolateNodes(SITE_NODES);
    isolateNodes(List.of(NODE_C));
    new ScriptedScanner(cluster).logWrite(NODE_A, reservation);
    scanner.logWrite(NODE_C, createReceipt("other", 1, 5));
    assertThat(scanner.logWrite(NODE_C, reservation).outcome()).isEqualTo(Outcome.APPLIED);
    ScriptedScanner roamer = new ScriptedScanner(cluster);
    assertThat(roamer.decideWrite(OTHER_SITE_NODE, reservation).isRejected()).isTrue();
    cluster.getSimulation().runFor(retentionMillis * 3 / 4);
    cluster.getSimulation().getNetwork().healAll();
    cluster.getSimulation().getNetwork().isolate(List.of(NODE_C));
    cluster.getSimulation().runFor(8000);
    roamer.decideWrite(OTHER_SITE_NODE, createReceipt("s", 2, 1));
    cluster.getSimulation().runFor(retentionMillis / 3);

    healNetwork();

    assertThat(new ScriptedScanner(cluster).listExceptions(NODE_A))
        .singleElement()
        .returns("insufficient_stock", exception -> getCode(exception.verdict().detail()));
  }

  private List<RecordKey> readStoredKeys() {
    return ((SiteNode) cluster.findService(NODE_A))
        .readPublishedView().state().scan(RecordKey.of(PARTITION, ""), null, 10).stream()
            .map(Effect::key)
            .toList();
  }
}
