package io.oxbow.simulator;

import static io.oxbow.simulator.RecoveryCluster.NODE_A;
import static io.oxbow.simulator.RecoveryCluster.OTHER_SITE;
import static io.oxbow.simulator.RecoveryCluster.SITE;
import static io.oxbow.simulator.RecoveryCluster.createReceipt;
import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.api.ErrorCode;
import io.oxbow.commit.PendingRestore;
import io.oxbow.engine.WriteLink;
import io.oxbow.engine.WriteRequest;
import io.oxbow.service.Refusal;
import io.oxbow.service.SessionToken;
import io.oxbow.service.WriteResult;
import io.oxbow.service.WriteSubmission;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** While reports are missing, only a client of headquarters alone may pass its lost writes. */
final class HeadquartersOrderTest extends RecoveryTestBase {
  private static final WriteRequest RECEIPT = createReceipt("a", 1, 50);

  /** Only the receipt makes it possible. */
  private static final WriteRequest RESERVATION = createReservation("a", 2, 120);

  /** How a client gets the verdict of a write that a site has accepted. */
  enum VerdictSource {
    REPLY,
    LOOKUP_AT_SITE,
    LOOKUP_AT_OTHER_SITE,
    LOOKUP_AT_HEADQUARTERS,
    RESEND_AT_OTHER_SITE,
    RESEND_AT_HEADQUARTERS
  }

  private ScriptedScanner scanner;

  @BeforeEach
  void startScanner() {
    startFleet(SETTINGS);
    scanner = new ScriptedScanner(fleet.cluster);
  }

  /** Except with {@code REPLY}, the site's reply and its token are lost. */
  @ParameterizedTest
  @EnumSource
  void writeWaitsForItsPredecessorAtALateSite(VerdictSource source) {
    if (source != VerdictSource.REPLY) {
      fleet.commitWrite(NODE_A, RECEIPT);
      runbook.waitForCommonStock();
    }
    switch (source) {
      case REPLY -> scanner.submitWrites(NODE_A, 10_000, RECEIPT);
      case LOOKUP_AT_SITE -> scanner.awaitVerdict(NODE_A, RECEIPT);
      case LOOKUP_AT_OTHER_SITE -> scanner.awaitVerdict(OTHER_NODE, RECEIPT);
      case LOOKUP_AT_HEADQUARTERS -> scanner.awaitVerdict("hq-2", RECEIPT);
      case RESEND_AT_OTHER_SITE -> scanner.submitWrites(OTHER_NODE, 10_000, RECEIPT);
      case RESEND_AT_HEADQUARTERS -> scanner.logWrite("hq-2", RECEIPT);
    }
    fleet.cutSite(SITE);
    recoverGroup(3);

    assertWaitsForReports(RESERVATION, 30);
  }

  @Test
  void writeWaitsForItsPredecessorAtAHeldSite() {
    fleet.commitWrite(OTHER_NODE, createReceipt("roaming", 1, 1));
    runbook.waitForCommonStock();
    fleet.commitWrite(NODE_A, createReceipt("roaming", 2, 1));
    scanner.decideWrite(NODE_A, RECEIPT);
    fleet.cutSite(OTHER_SITE);
    recoverGroup(3);
    assertThat(getStatus()).containsEntry("held_replica_sets", List.of(SITE));

    assertWaitsForReports(RESERVATION, 32);
  }

  /** The write's predecessor was headquarters', in a session that no site has served. */
  @Test
  void writeWaitsForAnEarlierSessionAtALateSite() {
    scanner.decideWrite(NODE_A, RECEIPT);
    scanner.logWrite("hq-1", createReceipt("b", 2, 1).withLink(WriteLink.createAfter("a", 1)));
    fleet.cutSite(SITE);
    recoverGroup(3);

    assertWaitsForReports(createReservation("b", 3, 120), 30);
  }

  @Test
  void clientOfHeadquartersContinuesAlthoughASiteIsLate() {
    scanner.decideWrite("hq-1", RECEIPT);
    scanner.logWrite("hq-2", RECEIPT);
    scanner.readRecord(NODE_A, "global", "stock/bolt");
    fleet.cutSite(SITE);
    recoverGroup(3);
    dropReadGuarantees();

    assertThat(scanner.logWrite("hq-1", createReservation("a", 2, 100)).isRejected()).isFalse();
  }

  @Test
  void clientOfHeadquartersContinuesMoreSessionsThanItsTokenHasMarks() {
    List<String> sessions =
        IntStream.range(0, 2 * SessionToken.MAX_MARKS).mapToObj(index -> "s" + index).toList();
    sessions.forEach(session -> scanner.logWrite("hq-1", createReceipt(session, 1, 1)));
    fleet.cutSite(SITE);
    recoverGroup(3);
    dropReadGuarantees();

    for (String session : sessions) {
      assertThat(
              scanner.logWrite("hq-1", linkToFirstWrite(createReceipt(session, 2, 1))).isRejected())
          .isFalse();
    }
  }

  @Test
  void writeWaitsForAPredecessorWhoseMarkWasEvicted() {
    scanner.decideWrite(NODE_A, RECEIPT);
    for (int index = 0; index < SessionToken.MAX_MARKS; index++) {
      scanner.logWrite("hq-1", createReceipt("s" + index, 1, 1));
    }
    fleet.cutSite(SITE);
    recoverGroup(3);

    assertWaitsForReports(linkToFirstWrite(RESERVATION), 30);
  }

  /** The site's reply is lost, and the resend commits first, so no token shows the site's copy. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void unacknowledgedCopyAtALateSiteRunsOnceAndIsListed(boolean uploadsBeforeRestore) {
    fleet.cutSite(SITE);
    fleet.submitWrite(NODE_A, RECEIPT, 0);
    scanner.logWrite("hq-1", RECEIPT);
    if (uploadsBeforeRestore) {
      network.healAll();
      runbook.waitForCommonStock();
      fleet.cutSite(SITE);
    }
    recoverGroup(3);
    dropReadGuarantees();
    scanner.logWrite("hq-1", createReceipt("a", 2, 1));

    network.healAll();

    assertThat(runbook.waitForCommonStock()).isEqualTo(151);
    assertThat(listExceptions(NODE_A))
        .flatMap(RecoveredState::listCauseCodes)
        .containsExactly("late_write");
  }

  /** The site missed the first restore's recovery, so it reports although the second has none. */
  @Test
  void writeWaitsForALateSiteAfterALaterAuthorization(@TempDir Path laterBackup) {
    scanner.decideWrite(NODE_A, RECEIPT);
    recoverWithoutSiteAndBackUp(laterBackup);
    authorizeLaterRestore();

    assertWaitsForReports(RESERVATION, 30);
  }

  @Test
  void uploadWaitsForALateSiteAfterALaterAuthorization(@TempDir Path laterBackup) {
    scanner.decideWrite(NODE_A, RECEIPT);
    recoverWithoutSiteAndBackUp(laterBackup);
    authorizeLaterRestore();
    fleet.simulation.runFor(5000);
    scanner.submitWrites(OTHER_NODE, 0, RESERVATION);
    fleet.simulation.runFor(10_000);

    network.healAll();

    assertThat(runbook.waitForCommonStock()).isEqualTo(30);
  }

  /** The stopped site owes no report, so it does not delay a session whose write was given up. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void waitAfterALaterAuthorizationEndsWithTheLateSite(
      boolean retiresSite, @TempDir Path laterBackup) {
    recoverWithoutSiteAndBackUp(laterBackup);
    scanner.decideWrite(OTHER_NODE, RECEIPT);
    PendingRestore restore = restoreGroup();
    fleet.killNodes(SimulatedCluster.getNodeNames(RestoreRunbook.THIRD_SITE));
    runbook.authorizeHistory(restore);
    dropReadGuarantees();

    if (retiresSite) {
      commitCall("hq-1", "remove_site", Map.of("site", SITE));
    } else {
      network.healAll();
    }
    fleet.simulation.runFor(30_000);

    assertThat(scanner.logWrite("hq-1", createReceipt("a", 2, 1)).isRejected()).isFalse();
  }

  private void recoverWithoutSiteAndBackUp(Path laterBackup) {
    fleet.cutSite(SITE);
    recoverGroup(3);
    runbook = RestoreRunbook.takeBackup(fleet, laterBackup);
  }

  private void authorizeLaterRestore() {
    runbook.authorizeHistory(restoreGroup());
    dropReadGuarantees();
  }

  private static WriteRequest linkToFirstWrite(WriteRequest write) {
    return write.withLink(WriteLink.createAfter(write.session(), 1)).withAcknowledgedSequence(1);
  }

  private void assertWaitsForReports(WriteRequest reservation, long expectedStock) {
    dropReadGuarantees();
    Refusal refusal =
        scanner
            .<List<WriteResult>>sendRequest(
                "hq-1",
                (service, responder) ->
                    service.submitWrites(
                        scanner.getContext(),
                        List.of(new WriteSubmission(reservation)),
                        0,
                        responder))
            .refusal();
    SessionTestBase.assertRefused(refusal, ErrorCode.NOT_READY);

    network.healAll();
    runbook.waitForCommonStock();

    assertThat(scanner.logWrite("hq-1", reservation).isRejected()).isFalse();
    assertThat(runbook.waitForCommonStock()).isEqualTo(expectedStock);
  }

  /** Also passes the token through its text, as the HTTP server does. */
  private void dropReadGuarantees() {
    scanner.token = SessionToken.decode(scanner.token.dropReadGuarantees().encode());
  }
}
