package io.oxbow.simulator;

import static io.oxbow.simulator.RecoveryCluster.NODE_A;
import static io.oxbow.simulator.RecoveryCluster.NODE_B;
import static io.oxbow.simulator.RecoveryCluster.SITE;
import static io.oxbow.simulator.RecoveryCluster.createReceipt;
import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.commit.CommitSettings;
import io.oxbow.commit.PendingRestore;
import io.oxbow.commit.archive.ArchiveReplay;
import io.oxbow.commit.settings.RetentionSettings;
import io.oxbow.engine.Outcome;
import io.oxbow.engine.RestoreRecord;
import io.oxbow.engine.Write;
import io.oxbow.engine.WriteRequest;
import io.oxbow.replication.Entry;
import io.oxbow.replication.KnownRestores;
import io.oxbow.replication.Vectors;
import io.oxbow.replication.wire.KnownRestore.Precision;
import io.oxbow.runtime.ByteWriter;
import io.oxbow.service.ReadView;
import io.oxbow.service.WriteResult;
import io.oxbow.service.WriteStatus;
import io.oxbow.service.WriteSubmission;
import io.oxbow.site.log.KnownRestoresFile;
import io.oxbow.site.log.LogDirectories;
import io.oxbow.site.replica.SiteStorage;
import io.oxbow.testkit.ExpectedFailure;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a recovery needs outlives a site's disks, the verdicts and an earlier recovery. */
final class RecoveryRetentionTest extends RecoveryTestBase {
  /** Headquarters' reservation is lost, so both of the site's would now find the stock. */
  @Test
  void rejectionsOutliveTheirVerdicts() {
    rejectPredictedReservation();
    assertThat(fleet.submitWrite(NODE_A, createReservation("a", 2, 30), 0).outcome())
        .isEqualTo(Outcome.CONFLICT);
    fleet.simulation.runFor(120_000);

    recoverGroup(600);

    assertThat(runbook.waitForCommonStock()).isEqualTo(100);
    assertThat(listWrites()).contains("unknown a 2");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void writesOutliveTheReplacementOfEveryDisk(boolean wereGivenUp) {
    startFleet(SETTINGS);
    for (int sequence = 1; sequence <= 200; sequence++) {
      fleet.commitWrite(NODE_A, createReceipt("a", sequence, 1));
    }
    if (wereGivenUp) {
      runbook.authorizeHistory(restoreGroup());
      runbook.waitForCommonStock();
    }
    fleet.commitWrite(NODE_A, createReceipt("later", 1, 7));
    replaceSiteDisks();

    recoverGroup(600);

    assertThat(runbook.waitForCommonStock()).isEqualTo(wereGivenUp ? 107 : 307);
    assertThat(getStatus()).containsEntry("incomplete_nodes", List.of());
    assertThat(listWrites()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void singleDiskWritesOutliveTheirDiskOnceAPeerHasReturned(boolean restartsNode) {
    startFleet(SETTINGS);
    fleet.killNodes(List.of(NODE_B, RecoveryCluster.NODE_C));
    for (int sequence = 1; sequence <= 200; sequence++) {
      fleet.commitWrite(NODE_A, createReceipt("a", sequence, 1));
    }
    if (restartsNode) {
      fleet.simulation.runFor(1000);
      fleet.simulation.getNode(NODE_A).crash();
    }
    fleet.startNodes(SimulatedCluster.getNodeNames(SITE));
    fleet.simulation.runFor(10_000);
    fleet.wipeNode(NODE_A);
    fleet.startNodes(List.of(NODE_A));

    recoverGroup(600);

    assertThat(runbook.waitForCommonStock()).isEqualTo(300);
  }

  /** Only node a is up when the reservation is rejected, and its disk is lost with the group's. */
  @Test
  void verdictThatOnlyALostDiskKnewIsListedAsUnknown() {
    startFleet(SETTINGS);
    fleet.cutSite(SITE);
    fleet.commitWrite("hq-1", createReservation("hq", 1, 100));
    fleet.simulation.runFor(10_000);
    fleet.submitWrite(NODE_A, createReservation("a", 1, 60), 0);
    fleet.simulation.runFor(10_000);
    List<String> otherNodes = List.of(NODE_B, RecoveryCluster.NODE_C);
    fleet.killNodes(otherNodes);
    network.healAll();
    assertThat(fleet.submitWrite(NODE_A, createReservation("a", 1, 60), 20_000).isRejected())
        .isTrue();
    fleet.wipeNode(NODE_A);
    RestoreRunbook.MEMBERS.forEach(fleet::wipeNode);
    fleet.startNodes(otherNodes);
    fleet.cluster.startNode(NODE_A);

    recoverGroup(600);

    assertThat(runbook.waitForCommonStock()).isEqualTo(40);
    assertThat(listWrites()).containsExactly("unknown a 1");
  }

  @Test
  void changedVerdictStaysListedThroughASecondRestore() {
    startFleet(SETTINGS);
    fleet.commitWrite("hq-1", createReceipt("hq", 1, 50));
    runbook.waitForCommonStock();
    fleet.commitWrite(NODE_A, createReservation("a", 1, 120));

    for (int count = 0; count < 2; count++) {
      recoverGroup(600);

      assertThat(runbook.waitForCommonStock()).isEqualTo(100);
      assertThat(listExceptions(NODE_A))
          .singleElement()
          .extracting(RecoveredState::listCauseCodes)
          .isEqualTo(List.of("verdict_changed"));
    }
  }

  @Test
  void rejectionOutlivesItsResolvedException() {
    rejectPredictedReservation();
    expireException();

    recoverGroup(600);

    assertThat(runbook.waitForCommonStock()).isEqualTo(100);
  }

  @Test
  void commitOfAPredictedRejectionOutlivesItsResolvedException() {
    startFleetWithShortRetention();
    fleet.cutSite(SITE);
    fleet.commitWrite(OTHER_NODE, createReceipt("b", 1, 50));
    fleet.simulation.runFor(10_000);
    assertThat(fleet.submitWrite(NODE_A, createReservation("a", 1, 120), 0).outcome())
        .isEqualTo(Outcome.CONFLICT);
    network.healAll();
    assertThat(runbook.waitForCommonStock()).isEqualTo(30);
    expireException();

    recoverGroup(600);

    assertThat(runbook.waitForCommonStock()).isEqualTo(30);
  }

  /** Only the copy that arrives first is listed, and the one with the earlier stamp runs first. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rejectionOfAnUnlistedCopyOutlivesItsVerdict(boolean isReversed) {
    startFleetWithShortRetention();
    fleet.simulation.runFor(2000);
    fleet.cutSite(RecoveryCluster.OTHER_SITE);
    fleet.cutSite(SITE);
    fleet.commitWrite("hq-1", createReservation("hq", 1, 100));
    for (String node : List.of(NODE_A, OTHER_NODE)) {
      fleet.submitWrite(node, createReservation("a", 1, 60), 0);
    }
    network.healAll();
    fleet.cutSite(isReversed ? SITE : RecoveryCluster.OTHER_SITE);
    fleet.simulation.runFor(3000);
    network.healAll();
    fleet.simulation.runFor(120_000);
    assertThat(listExceptions(NODE_A).size() + listExceptions(OTHER_NODE).size()).isOne();

    recoverGroup(600);

    assertThat(runbook.waitForCommonStock()).isEqualTo(100);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void recoveredWritesOutliveTheirVerdicts(boolean replacesDisks) {
    startFleetWithShortRetention();
    fleet.commitWrite(NODE_A, createReceipt("a", 1, 10));
    recoverGroup(600);
    fleet.simulation.runFor(120_000);
    if (replacesDisks) {
      replaceSiteDisks();
    }

    recoverGroup(600);

    assertThat(runbook.waitForCommonStock()).isEqualTo(110);
  }

  @Test
  void recoveredWriteThatWasGivenUpDoesNotReturn() {
    startFleet(SETTINGS);
    fleet.commitWrite(NODE_A, createReceipt("a", 1, 999));
    recoverGroup(600);
    assertThat(runbook.waitForCommonStock()).isEqualTo(1099);
    runbook.authorizeHistory(restoreGroup());
    assertThat(runbook.waitForCommonStock()).isEqualTo(100);

    recoverGroup(600);

    assertThat(runbook.waitForCommonStock()).isEqualTo(100);
  }

  /** The given-up receipt lies between two others of its origin and session. */
  @ParameterizedTest
  @CsvSource({"false,false", "false,true", "true,false", "true,true"})
  void expiredWriteThatAnAuthorizationKeptIsRecovered(
      boolean wasRecovered, boolean replacesDisks, @TempDir Path laterBackup) {
    startFleetWithShortRetention();
    fleet.commitWrite(NODE_A, createReceipt("a", 1, 10));
    if (wasRecovered) {
      recoverGroup(600);
    }
    runbook.waitForCommonStock();
    RestoreRunbook laterRunbook = RestoreRunbook.takeBackup(fleet, laterBackup);
    if (!wasRecovered) {
      fleet.commitWrite(NODE_A, createReceipt("a", 2, 999));
    }
    fleet.commitWrite(NODE_B, createReceipt("b", 1, 999));
    runbook.waitForCommonStock();
    runbook.authorizeHistory(laterRunbook.restoreGroup());
    assertThat(runbook.waitForCommonStock()).isEqualTo(110);
    fleet.commitWrite(NODE_A, createReceipt("a", 2, 1));
    fleet.simulation.runFor(120_000);
    assertThat(runbook.waitForCommonStock()).isEqualTo(111);
    if (replacesDisks) {
      replaceSiteDisks();
    }

    for (int count = 0; count < 2; count++) {
      recoverGroup(600);

      assertThat(runbook.waitForCommonStock()).isEqualTo(111);
    }
  }

  /** The fork point follows the first or the second receipt of one batch. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void expiredWriteOfABatchThatAnAuthorizationKeptIsRecovered(
      boolean splitsBatch, @TempDir Path archive) {
    startFleetWithArchive(archive, Map.of("retention", createShortRetention()));
    List<WriteSubmission> batch =
        List.of(
            new WriteSubmission(createReceipt("a", 1, 10)),
            new WriteSubmission(createReceipt("a", 2, 5)));
    List<WriteResult> results =
        fleet.sendRequest(
            NODE_A,
            (service, responder) -> service.submitWrites(NodePair.CONTEXT, batch, 5000, responder));
    long forkCsn = ((WriteStatus) results.get(splitsBatch ? 0 : 1)).csn();
    long expectedStock = splitsBatch ? 110 : 115;
    fleet.commitWrite(NODE_A, createReceipt("b", 1, 999));
    fleet.simulation.runFor(3000);
    runbook.authorizeHistory(restoreGroup(new ArchiveReplay(archive, forkCsn)));
    fleet.simulation.runFor(120_000);
    assertThat(runbook.waitForCommonStock()).isEqualTo(expectedStock);

    recoverGroup(600);

    assertThat(runbook.waitForCommonStock()).isEqualTo(expectedStock);
  }

  /** The session continues, so only the restore's record tells the batch's receipts apart. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void onlyTheKeptPartOfASplitBatchIsRecovered(boolean replacesDisks, @TempDir Path archive) {
    authorizeSplitBatch(archive);
    fleet.commitWrite(NODE_A, createReceipt("a", 2, 1));
    fleet.simulation.runFor(120_000);
    if (replacesDisks) {
      replaceSiteDisks();
    }

    for (int count = 0; count < 2; count++) {
      recoverGroup(600);

      assertThat(runbook.waitForCommonStock()).isEqualTo(111);
      fleet.simulation.runFor(120_000);
    }
    runbook.authorizeHistory(restoreGroup());
    assertThat(runbook.waitForCommonStock()).isEqualTo(100);
    recoverGroup(600);
    assertThat(runbook.waitForCommonStock()).isEqualTo(100);
  }

  /** Release 0.4.0 did not record the split. The session ends with the kept receipt. */
  @Test
  void splitBatchOfAnEarlierReleaseIsRecoveredAndListed(@TempDir Path archive) {
    recordRestoreWithoutHashes(authorizeSplitBatch(archive), Precision.ENTRY);

    recoverGroup(600);

    assertThat(runbook.waitForCommonStock()).isEqualTo(110);
    assertThat(listWrites())
        .filteredOn(write -> write.contains(" a "))
        .containsExactly("unknown a 1");
  }

  /**
   * Releases 0.1.0 and 0.2.0 did not mark the executed writes of a batch that a budget interrupted,
   * so the restore's record lacks their hashes. The fork point follows the second receipt.
   */
  @ParameterizedTest
  @CsvSource({"false,false", "false,true", "true,false"})
  void keptPartOfAnUnmarkedBatchIsRecovered(
      boolean continuesSession, boolean replacesDisks, @TempDir Path archive) {
    startFleetWithArchive(archive, Map.of("retention", createShortRetention()));
    List<WriteRequest> batch =
        List.of(createReceipt("a", 1, 10), createReceipt("a", 2, 20), createReceipt("a", 3, 999));
    List<Write> writes = new ArrayList<>();
    for (WriteRequest request : batch) {
      byte[] encoded =
          Write.create(request.withVersion(1), Administrator.CALLER, SITE, 0).getEncoded();
      encoded[0] = 2;
      writes.add(Write.wrap(encoded));
    }
    fleet.killNodes(List.of(NODE_A));
    LoggedEntries.appendEntry(fleet.getDisk(NODE_A), Entry.fromWrites(1, 1000, writes));
    fleet.startNodes(List.of(NODE_A));
    fleet.waitUntil(() -> fleet.readStock("hq-1", ReadView.LATEST) == 1129);
    long forkCsn = getVerdict(batch.get(1)).csn();
    fleet.simulation.runFor(3000);
    PendingRestore restore = restoreGroup(new ArchiveReplay(archive, forkCsn));
    runbook.authorizeHistory(restore);
    assertThat(runbook.waitForCommonStock()).isEqualTo(130);
    recordRestoreWithoutHashes(restore, Precision.WRITE);
    if (continuesSession) {
      fleet.commitWrite(NODE_A, createReceipt("a", 3, 1));
    }
    fleet.simulation.runFor(120_000);
    if (replacesDisks) {
      replaceSiteDisks();
    }

    recoverGroup(600);

    assertThat(runbook.waitForCommonStock()).isEqualTo(continuesSession ? 131 : 130);
  }

  /**
   * Release 0.3.0 stored a node's whole committed vector as abandoned, in version 1 of the file.
   */
  @Test
  void expiredWriteThatAnAuthorizationOfAnEarlierReleaseKeptIsRecovered(@TempDir Path laterBackup) {
    startFleetWithShortRetention();
    fleet.commitWrite(NODE_A, createReceipt("a", 1, 10));
    runbook.waitForCommonStock();
    runbook.authorizeHistory(RestoreRunbook.takeBackup(fleet, laterBackup).restoreGroup());
    fleet.simulation.runFor(120_000);
    writeLegacyAbandonedVectors();
    assertThat(runbook.waitForCommonStock()).isEqualTo(110);

    recoverGroup(600);

    assertThat(runbook.waitForCommonStock()).isEqualTo(110);
  }

  /**
   * Both given-up receipts follow the kept one. The first was accepted before the fork point, and
   * the session of the second continues.
   */
  @Test
  void writesThatAnEarlierReleaseGaveUpDoNotReturn(@TempDir Path laterBackup) {
    startFleetWithShortRetention();
    fleet.commitWrite(NODE_A, createReceipt("a", 1, 10));
    runbook.waitForCommonStock();
    fleet.cutSite(SITE);
    fleet.submitWrite(NODE_A, createReceipt("b", 1, 999), 0);
    fleet.commitWrite("hq-1", WriteRequest.createCall("hq", 1, "noop", Map.of()));
    RestoreRunbook laterRunbook = RestoreRunbook.takeBackup(fleet, laterBackup);
    network.healAll();
    runbook.waitForCommonStock();
    fleet.commitWrite(NODE_A, createReceipt("a", 2, 999));
    runbook.waitForCommonStock();
    runbook.authorizeHistory(laterRunbook.restoreGroup());
    assertThat(runbook.waitForCommonStock()).isEqualTo(110);
    fleet.commitWrite(NODE_A, createReceipt("a", 2, 1));
    fleet.simulation.runFor(120_000);
    writeLegacyAbandonedVectors();

    recoverGroup(600);

    assertThat(runbook.waitForCommonStock()).isEqualTo(111);
  }

  /**
   * Both later restores start from the authorization's backup or from an older one. The site's
   * verdicts expire before it is cut, or only after it has followed.
   */
  @ParameterizedTest
  @CsvSource({"false,false", "false,true", "true,false", "true,true"})
  void absentSiteReportsOnlyTheWritesThatALostAuthorizationKept(
      boolean hasExpired, boolean usesOlderBackup, @TempDir Path laterBackup) {
    startFleetWithShortRetention();
    fleet.commitWrite(NODE_A, createReceipt("a", 1, 10));
    runbook.waitForCommonStock();
    RestoreRunbook laterRunbook = RestoreRunbook.takeBackup(fleet, laterBackup);
    fleet.commitWrite(NODE_A, createReceipt("a", 2, 999));
    fleet.simulation.runFor(hasExpired ? 120_000 : 0);
    runbook.waitForCommonStock();
    fleet.cutSite(SITE);
    runbook.authorizeHistory(laterRunbook.restoreGroup());
    fleet.simulation.runFor(20_000);
    runbook = usesOlderBackup ? runbook : laterRunbook;

    for (int count = 0; count < 2; count++) {
      PendingRestore restore = restoreGroup();
      network.healAll();
      recoverHistory(restore, 600);

      assertThat(runbook.waitForCommonStock()).isEqualTo(110);
      fleet.simulation.runFor(120_000);
      replaceSiteDisks();
    }
  }

  /**
   * The site has both receipts from a recovery, so their CSNs follow the authorization's fork
   * point. The last restore starts from before the first receipt.
   */
  @ParameterizedTest
  @CsvSource({"false,false", "false,true", "true,false", "true,true"})
  void recoveredWriteThatAMissedAuthorizationKeptIsRecovered(
      boolean hasExpired, boolean firstUsesLaterBackup, @TempDir Path laterBackup) {
    startFleetWithShortRetention();
    fleet.commitWrite(NODE_A, createReceipt("a", 1, 10));
    runbook.waitForCommonStock();
    RestoreRunbook laterRunbook = RestoreRunbook.takeBackup(fleet, laterBackup);
    fleet.commitWrite(NODE_A, createReceipt("a", 2, 999));
    recoverGroup(600);
    fleet.simulation.runFor(hasExpired ? 120_000 : 0);
    assertThat(runbook.waitForCommonStock()).isEqualTo(1109);
    fleet.cutSite(SITE);
    runbook.authorizeHistory(laterRunbook.restoreGroup());
    fleet.simulation.runFor(20_000);

    for (RestoreRunbook source : List.of(firstUsesLaterBackup ? laterRunbook : runbook, runbook)) {
      PendingRestore restore = source.restoreGroup();
      network.healAll();
      recoverHistory(restore, 600);

      assertThat(runbook.waitForCommonStock()).isEqualTo(110);
      fleet.simulation.runFor(120_000);
    }
  }

  /** The site is cut at the fork point, and again during the authorization. */
  @Test
  void givenUpWriteThatWasPendingAtTheForkPointDoesNotReturn(@TempDir Path laterBackup) {
    startFleetWithShortRetention();
    fleet.cutSite(SITE);
    fleet.submitWrite(NODE_A, createReceipt("a", 1, 999), 0);
    fleet.commitWrite("hq-1", WriteRequest.createCall("hq", 1, "noop", Map.of()));
    RestoreRunbook laterRunbook = RestoreRunbook.takeBackup(fleet, laterBackup);
    network.healAll();
    fleet.simulation.runFor(120_000);
    assertThat(runbook.waitForCommonStock()).isEqualTo(1099);
    fleet.cutSite(SITE);
    runbook.authorizeHistory(laterRunbook.restoreGroup());
    fleet.simulation.runFor(20_000);

    PendingRestore restore = restoreGroup();
    network.healAll();
    recoverHistory(restore, 600);

    long stock = runbook.waitForCommonStock();
    ExpectedFailure.expectFailure(
        "pending-given-up-write-returns", () -> assertThat(stock).isEqualTo(100));
  }

  @Test
  void writeThatALaterAuthorizationGaveUpDoesNotReturn(@TempDir Path laterBackup) {
    startFleet(SETTINGS);
    fleet.commitWrite(NODE_A, createReceipt("a", 1, 999));
    runbook.waitForCommonStock();
    runbook.authorizeHistory(RestoreRunbook.takeBackup(fleet, laterBackup).restoreGroup());
    assertThat(runbook.waitForCommonStock()).isEqualTo(1099);
    runbook.authorizeHistory(restoreGroup());
    assertThat(runbook.waitForCommonStock()).isEqualTo(100);

    recoverGroup(600);

    assertThat(runbook.waitForCommonStock()).isEqualTo(100);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void givenUpWriteOfASiteThatMissedTheAuthorizationDoesNotReturn(
      boolean hasExpired, @TempDir Path laterBackup) {
    startFleetWithShortRetention();
    fleet.commitWrite(NODE_A, createReceipt("a", 1, 999));
    fleet.simulation.runFor(hasExpired ? 120_000 : 0);
    runbook.waitForCommonStock();
    fleet.cutSite(SITE);
    runbook.authorizeHistory(restoreGroup());
    PendingRestore restore = RestoreRunbook.takeBackup(fleet, laterBackup).restoreGroup();
    network.healAll();
    recoverHistory(restore, 600);
    assertThat(runbook.waitForCommonStock()).isEqualTo(100);

    recoverGroup(600);

    assertThat(runbook.waitForCommonStock()).isEqualTo(100);
  }

  /**
   * Node b holds the receipt of 999 as tentative, and follows only after the next entry of its
   * origin has committed. The recovery starts from a backup after the authorization, which is taken
   * before or after node b has followed.
   */
  @ParameterizedTest
  @CsvSource({
    "false,false,false",
    "false,true,false",
    "true,false,false",
    "true,true,false",
    "false,false,true",
    "false,true,true",
    "true,false,true",
    "true,true,true"
  })
  void givenUpWriteDoesNotReturnFromALaggingNode(
      boolean continuesSession,
      boolean hasExpired,
      boolean backsUpEarly,
      @TempDir Path laterBackup) {
    if (hasExpired) {
      startFleetWithShortRetention();
    } else {
      startFleet(SETTINGS);
    }
    fleet.cutSite(SITE);
    fleet.submitWrite(NODE_A, createReceipt("s", 2, 999), 0);
    fleet.simulation.runFor(1000);
    network.healAll();
    network.isolate(List.of(NODE_B));
    fleet.waitUntil(() -> fleet.readStock(NODE_A, ReadView.COMMITTED) == 1099);
    fleet.simulation.runFor(1000);
    PendingRestore restore = restoreGroup();
    fleet.submitWrite(
        NODE_A, continuesSession ? createReceipt("s", 3, 1) : createReceipt("a", 1, 1), 0);
    runbook.authorizeHistory(restore);
    fleet.waitUntil(() -> fleet.readStock("hq-1", ReadView.LATEST) == 101);
    if (backsUpEarly) {
      runbook = RestoreRunbook.takeBackup(fleet, laterBackup);
      // Node b must get a snapshot from after the backup, also from a peer.
      long csn =
          fleet.commitWrite("hq-1", WriteRequest.createCall("hq", 1, "noop", Map.of())).csn();
      fleet.waitUntil(
          () ->
              fleet.getStatus(NODE_A).csn() >= csn
                  && fleet.getStatus(RecoveryCluster.NODE_C).csn() >= csn);
    }
    network.healAll();
    fleet.simulation.runFor(hasExpired ? 120_000 : 0);
    assertThat(runbook.waitForCommonStock()).isEqualTo(101);
    if (!backsUpEarly) {
      runbook = RestoreRunbook.takeBackup(fleet, laterBackup);
    }

    recoverGroup(600);

    long stock = runbook.waitForCommonStock();
    if (continuesSession && hasExpired && backsUpEarly) {
      ExpectedFailure.expectFailure(
          "lagging-node-returns-given-up-write", () -> assertThat(stock).isEqualTo(101));
    } else {
      assertThat(stock).isEqualTo(101);
    }
  }

  /** The site's estimates of its writes' CSNs precede every archived one. */
  @Test
  void undoKeepsTheArchivedOrderOfExpiredWrites(@TempDir Path archive) {
    startFleetWithArchive(archive, Map.of("retention", createShortRetention()));
    long mistakeCsn = fleet.commitWrite(NODE_A, createReceipt("a", 1, 999)).csn();
    fleet.commitWrite("hq-1", createReceipt("hq", 1, 2000));
    runbook.waitForCommonStock();
    fleet.commitWrite(NODE_A, createReservation("a", 2, 2050));
    fleet.simulation.runFor(120_000);

    recoverHistory(restoreWithUndo(archive, mistakeCsn), 600);

    assertThat(runbook.waitForCommonStock()).isEqualTo(50);
    assertThat(listWrites()).containsExactly("changed a 1");
  }

  /** The site is cut from the undo until the other sites' verdicts have long expired. */
  @Test
  void undoneWriteOfAnAbsentSiteDoesNotReturnAfterTheRetention(@TempDir Path archive) {
    startFleetWithArchive(archive, Map.of("retention", createShortRetention()));
    long mistakeCsn = fleet.commitWrite(NODE_A, createReceipt("a", 1, 999)).csn();
    fleet.cutSite(SITE);
    PendingRestore undo = restoreWithUndo(archive, mistakeCsn);
    fleet.cutSite(SITE);
    recoverHistory(undo, 10);
    fleet.simulation.runFor(120_000);
    assertThat(fleet.readStock("hq-1", ReadView.LATEST)).isEqualTo(100);

    PendingRestore restore = restoreGroup();
    network.healAll();
    recoverHistory(restore, 600);

    assertThat(runbook.waitForCommonStock()).isEqualTo(100);
  }

  /** The archive lacks both writes, and only the first one's verdict has expired. */
  @Test
  void undoKeepsTheSessionOrderOfALateSite(@TempDir Path archive) {
    startFleetWithArchive(archive, Map.of("retention", createShortRetention()));
    fleet.commitWrite(NODE_A, createReceipt("a", 1, 50));
    fleet.simulation.runFor(120_000);
    fleet.commitWrite(NODE_A, createReservation("a", 2, 120));
    fleet.simulation.runFor(500);
    fleet.cutSite(SITE);
    recoverGroup(3);
    commitCall("hq-1", "noop", Map.of());

    recoverHistory(restoreWithUndo(archive, lastCsn), 600);

    assertThat(runbook.waitForCommonStock()).isEqualTo(30);
  }

  @Test
  void reportOutlivesFurtherRestores() {
    startFleet(SETTINGS);
    fleet.commitWrite("hq-1", createReceipt("hq", 1, 50));
    runbook.waitForCommonStock();
    fleet.commitWrite(NODE_A, createReservation("a", 1, 120));
    RestoreRunbook.MEMBERS.forEach(member -> fleet.simulation.getNode(member).pause());
    fleet.submitWrite(NODE_A, createReceipt("a", 2, 1), 0);
    fleet.simulation.runFor(500);

    for (int count = 0; count < 3; count++) {
      recoverGroup(600);

      assertThat(runbook.waitForCommonStock()).isEqualTo(101);
      assertThat(listWrites()).containsExactly("changed a 1", "unknown a 2");
    }
  }

  /** Node b's copy of the count has the earlier stamp, and has not observed the receipt. */
  @Test
  void firstCopyRunsAgainAlthoughABudgetInterruptedItsEntry() {
    CommitSettings settings = RecoveryCluster.COMMIT_SETTINGS;
    startFleetWithComponent(
        "admission",
        SettingsRecords.replaceComponents(
            settings.admission(), Map.of("commandMemoryBytes", 2L << 10)));
    List<WriteSubmission> batch = new ArrayList<>();
    Map<String, ?> count = Map.of("partition", "global", "sku", "bolt", "counted", 10);
    batch.add(new WriteSubmission(WriteRequest.createCall("a", 1, "count_stock", count)));
    for (int sequence = 2; sequence <= 40; sequence++) {
      Map<String, ?> receipt = Map.of("partition", "global", "sku", "s" + sequence, "quantity", 1);
      batch.add(
          new WriteSubmission(WriteRequest.createCall("a", sequence, "receive_stock", receipt)));
    }
    network.isolate(List.of(RecoveryCluster.NODE_B));
    fleet.simulation.runFor(10_000);
    for (int sequence = 1; sequence <= 5; sequence++) {
      fleet.commitWrite(NODE_A, createReceipt("b", sequence, 10));
    }
    for (String node : List.of(NODE_A, RecoveryCluster.NODE_B)) {
      fleet.<List<WriteResult>>sendRequest(
          node,
          (service, responder) -> service.submitWrites(NodePair.CONTEXT, batch, 5000, responder));
    }
    network.healAll();
    assertThat(runbook.waitForCommonStock()).isEqualTo(10);

    recoverGroup(600);

    assertThat(runbook.waitForCommonStock()).isEqualTo(10);
  }

  /** Keeps the first of a batch's receipts of 10, 20 and 999, and lets the verdicts expire. */
  private PendingRestore authorizeSplitBatch(Path archive) {
    startFleetWithArchive(archive, Map.of("retention", createShortRetention()));
    List<WriteSubmission> batch =
        List.of(
            new WriteSubmission(createReceipt("a", 1, 10)),
            new WriteSubmission(createReceipt("a", 2, 20)),
            new WriteSubmission(createReceipt("a", 3, 999)));
    List<WriteResult> results =
        fleet.sendRequest(
            NODE_A,
            (service, responder) -> service.submitWrites(NodePair.CONTEXT, batch, 5000, responder));
    fleet.simulation.runFor(3000);
    PendingRestore restore =
        restoreGroup(new ArchiveReplay(archive, ((WriteStatus) results.getFirst()).csn()));
    runbook.authorizeHistory(restore);
    assertThat(runbook.waitForCommonStock()).isEqualTo(110);
    fleet.simulation.runFor(120_000);
    return restore;
  }

  private void recordRestoreWithoutHashes(PendingRestore restore, Precision precision) {
    RestoreRecord record = new RestoreRecord(1, restore.historyId(), restore.forkCsn(), true);
    KnownRestores known =
        new KnownRestores(
            List.of(new KnownRestores.Restore(record, precision, Set.of())), List.of(), List.of());
    List<String> nodes = SimulatedCluster.getNodeNames(SITE);
    fleet.killNodes(nodes);
    nodes.forEach(node -> new KnownRestoresFile(fleet.getDisk(node)).addRestores(known));
    fleet.startNodes(nodes);
  }

  private void writeLegacyAbandonedVectors() {
    List<String> nodes = SimulatedCluster.getNodeNames(SITE);
    fleet.killNodes(nodes);
    for (String node : nodes) {
      ByteWriter output = new ByteWriter(64);
      Vectors.writeVector(
          output,
          SiteStorage.readDiscardedVector(fleet.getDisk(node), LogDirectories.TAIL_DIRECTORY));
      fleet.getDisk(node).replaceSmallFile("abandoned-vector", 1, output.toByteArray());
    }
    fleet.startNodes(nodes);
  }

  private void replaceSiteDisks() {
    for (String node : SimulatedCluster.getNodeNames(SITE)) {
      fleet.wipeNode(node);
      fleet.startNodes(List.of(node));
      fleet.simulation.runFor(10_000);
    }
  }

  private void expireException() {
    long csn = listExceptions(NODE_A).getFirst().verdict().csn();
    commitCall(NODE_A, "resolve_exceptions", Map.of("csns", List.of(csn)));
    fleet.simulation.runFor(120_000);
    assertThat(listExceptions(NODE_A)).isEmpty();
  }

  /** Starts a fleet whose verdicts and resolved exceptions expire after five seconds. */
  private void startFleetWithShortRetention() {
    startFleetWithComponent("retention", createShortRetention());
  }

  private static RetentionSettings createShortRetention() {
    return SettingsRecords.replaceComponents(
        RecoveryCluster.COMMIT_SETTINGS.retention(),
        Map.of(
            "verdictMillis",
            5000L,
            "acknowledgedVerdictMillis",
            5000L,
            "resolvedExceptionMillis",
            5000L,
            "sweepMillis",
            100));
  }

  private void startFleetWithComponent(String name, Object component) {
    runbook =
        RestoreRunbook.startFleetAndBackUp(
            1,
            SETTINGS,
            SettingsRecords.replaceComponents(
                RecoveryCluster.COMMIT_SETTINGS, Map.of(name, component)),
            backup);
    fleet = runbook.fleet();
    network = fleet.simulation.getNetwork();
  }

  private void rejectPredictedReservation() {
    startFleetWithShortRetention();
    fleet.cutSite(SITE);
    fleet.commitWrite("hq-1", createReservation("hq", 1, 100));
    assertThat(fleet.submitWrite(NODE_A, createReservation("a", 1, 60), 0).outcome())
        .isEqualTo(Outcome.APPLIED);
    network.healAll();
    runbook.waitForCommonStock();
  }
}
