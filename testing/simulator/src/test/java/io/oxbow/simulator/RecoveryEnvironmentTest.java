package io.oxbow.simulator;

import static io.oxbow.simulator.RecoveryCluster.NODE_A;
import static io.oxbow.simulator.RecoveryCluster.NODE_B;
import static io.oxbow.simulator.RecoveryCluster.OTHER_SITE;
import static io.oxbow.simulator.RecoveryCluster.SITE;
import static io.oxbow.simulator.RecoveryCluster.createReceipt;
import static io.oxbow.simulator.RestoreRunbook.MEMBERS;
import static io.oxbow.simulator.RestoreRunbook.createRecovery;
import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.api.ErrorCode;
import io.oxbow.commit.PendingRestore;
import io.oxbow.commit.archive.ArchiveReplay;
import io.oxbow.commit.archive.UndoneCsns;
import io.oxbow.engine.WriteRequest;
import io.oxbow.engine.value.Values;
import io.oxbow.freight.FreightPack;
import io.oxbow.service.NodeService;
import io.oxbow.service.ReadView;
import io.oxbow.service.RequestContext;
import io.oxbow.service.Responder;
import io.oxbow.service.SessionToken;
import io.oxbow.service.WriteResult;
import io.oxbow.service.WriteStatus;
import io.oxbow.service.WriteSubmission;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A recovered write meets the catalog, the indexes and the scheduled calls of its first run. */
final class RecoveryEnvironmentTest extends RecoveryTestBase {
  private static final RequestContext ANA =
      new RequestContext(RunContext.createCaller("ana"), SessionToken.EMPTY);

  @TempDir private Path archive;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void retiredSiteReportsItsCommittedWritesAndNoDiscardedOne(boolean repeatsRetirement) {
    startFleet(SETTINGS);
    fleet.commitWrite(OTHER_NODE, createReceipt("b", 1, 30));
    fleet.simulation.runFor(2000);
    fleet.cutSite(OTHER_SITE);
    fleet.submitWrite(OTHER_NODE, createReceipt("b", 2, 7), 0);
    commitCall("hq-1", "remove_site", Map.of("site", OTHER_SITE));
    fleet.simulation.runFor(10_000);
    network.healAll();
    List<String> retiredNodes = SimulatedCluster.getNodeNames(OTHER_SITE);
    fleet.waitUntil(() -> retiredNodes.stream().noneMatch(fleet.cluster::isReady));
    fleet.killNodes(retiredNodes);
    PendingRestore restore = restoreGroup();
    if (repeatsRetirement) {
      commitCall("hq-1", "remove_site", Map.of("site", OTHER_SITE));
    }

    recoverHistory(restore, 3);
    assertThat(getStatus()).containsEntry("missing_nodes", retiredNodes);
    retiredNodes.forEach(fleet.cluster::startNode);

    fleet.waitUntil(() -> getStatus().get("missing_nodes").equals(List.of()));
    fleet.simulation.runFor(15_000);
    assertThat(fleet.readStock("hq-1", ReadView.LATEST)).isEqualTo(130);
    assertThat(listWrites()).isEmpty();
    assertThat(retiredNodes).noneMatch(fleet.cluster::isReady);
  }

  @Test
  void siteThatIsRetiredAfterTheRecoveryDoesNotReportAgain() {
    startFleet(SETTINGS);
    recoverGroup(600);
    waitForConvergence();

    commitCall("hq-1", "remove_site", Map.of("site", OTHER_SITE));

    fleet.simulation.runFor(20_000);
    assertThat(fleet.getStatus("hq-1").csn()).isEqualTo(lastCsn);
  }

  @Test
  void repeatedRevocationRejectsOnlyThePendingWrites() {
    startFleet(SETTINGS);
    Map<String, Object> revocation = Map.of("principal", "ana", "all_pending_writes", true);
    assertThat(submitAsAna(createReceipt("a", 1, 50), 10_000).csn()).isPositive();
    fleet.cutSite(SITE);
    submitAsAna(createReceipt("a", 2, 7), 0);
    commitCall("hq-1", "revoke", revocation);
    MEMBERS.forEach(fleet::wipeNode);
    network.healAll();
    PendingRestore restore = restoreGroup();
    commitCall("hq-1", "revoke", revocation);

    recoverHistory(restore, 600);

    assertThat(waitForConvergence()).isEqualTo(150);
    assertThat(listExceptions(NODE_A))
        .extracting(exception -> exception.write().getSequence())
        .containsExactly(2L);
  }

  /** In the first restored history, the revocation's own CSN precedes the receipt's. */
  @Test
  void secondRestoreOfOneBackupKeepsThePositionOfARepeatedRevocation() {
    startFleet(SETTINGS);
    Map<String, Object> revocation = Map.of("principal", "ana", "all_pending_writes", true);
    submitAsAna(createReceipt("a", 1, 50), 10_000);
    commitCall("hq-1", "revoke", revocation);

    for (int count = 0; count < 2; count++) {
      waitForConvergence();
      PendingRestore restore = restoreGroup();
      commitCall("hq-1", "revoke", revocation);
      recoverHistory(restore, 600);
    }

    assertThat(waitForConvergence()).isEqualTo(150);
    assertThat(listExceptions(NODE_A)).isEmpty();
  }

  /** Node a accepts the count first, and sees 100. Node b's copy, which sees 150, commits. */
  @Test
  void recoveryRunsTheCopyThatRanBefore() {
    startFleet(SETTINGS);
    WriteRequest count =
        WriteRequest.createCall(
            "a", 1, "count_stock", Map.of("partition", "global", "sku", "bolt", "counted", 120));
    network.isolate(List.of(NODE_A));
    fleet.simulation.runFor(10_000);
    fleet.submitWrite(NODE_A, count, 0);
    fleet.commitWrite(NODE_B, createReceipt("b", 1, 50));
    fleet.commitWrite(NODE_B, count);
    network.healAll();
    assertThat(waitForConvergence()).isEqualTo(120);

    for (int restoreCount = 0; restoreCount < 2; restoreCount++) {
      recoverGroup(600);

      assertThat(waitForConvergence()).isEqualTo(120);
    }
  }

  /** Two copies predict a commit. The one of the first copy's own site arrives last. */
  @Test
  void exceptionOfACopyStaysOnItsList() {
    startFleet(SETTINGS);
    waitForConvergence();
    String isolatedNode = OTHER_SITE + "-c";
    WriteRequest reservation = createReservation("a", 1, 60);
    fleet.cutSite(SITE);
    network.isolate(List.of(isolatedNode));
    fleet.simulation.runFor(10_000);
    fleet.commitWrite(OTHER_NODE, createReservation("b", 1, 100));
    for (String node : List.of(OTHER_NODE, isolatedNode, NODE_A)) {
      fleet.submitWrite(node, reservation, 2000);
    }
    network.healAll();
    network.isolate(List.of(isolatedNode));
    fleet.waitUntil(() -> !listExceptions(NODE_A).isEmpty());
    network.healAll();
    waitForConvergence();

    recoverGroup(600);

    waitForConvergence();
    assertThat(listExceptions(NODE_A)).hasSize(1);
    assertThat(listExceptions(OTHER_NODE)).isEmpty();
  }

  @Test
  void writeKeepsARightThatWasGrantedAndRemovedAfterTheBackup() {
    startFleet(SETTINGS);
    commitCall("hq-1", "put_site", fleet.cluster.describeSite(SITE, false, List.of("yard")));
    fleet.simulation.runFor(5000);
    WriteRequest transfer =
        commitCall(
            NODE_A,
            "transfer_stock",
            Map.of("partition", "global", "sku", "bolt", "quantity", 10, "to_partition", "yard"));
    commitCall("hq-1", "put_site", fleet.cluster.describeSite(SITE, false, List.of()));
    fleet.simulation.runFor(5000);

    recoverGroup(600);

    assertThat(waitForConvergence()).isEqualTo(90);
    assertThat(getVerdict(transfer).isRejected()).isFalse();
    assertThat(listExceptions(NODE_A))
        .singleElement()
        .matches(listed -> Values.toJson(listed.causes().getFirst()).contains("right_removed"));
  }

  /** The rule rejects every call of a superseded version. */
  @Test
  void callOfAVersionThatWasSupersededLaterMeetsNoRecordRuleAndIsNotListed() {
    startFleet(SETTINGS);
    Map<String, Object> rule =
        Map.of(
            "definition",
            Map.of(
                "name",
                "note_rule",
                "rule",
                Map.of("prefix", "note/", "procedures", List.of("put_note")),
                "parameters",
                Map.of(),
                "update",
                List.of(Map.of("reject", Map.of("code", "stale", "message", "superseded")))));
    commitCall("hq-1", "register_procedure", rule);
    registerNote(1);
    WriteRequest call = commitNote();
    registerNote(2);
    PendingRestore restore = restoreGroup();
    commitCall("hq-1", "register_procedure", rule);
    registerNote(1);
    registerNote(2);

    recoverHistory(restore, 600);

    waitForConvergence();
    assertThat(getVerdict(call).isRejected()).isFalse();
    assertThat(listExceptions(NODE_A)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replayWaitsUntilEveryLostProcedureVersionIsRegistered(boolean skipsFirstVersion) {
    startFleet(SETTINGS);
    registerNote(1);
    WriteRequest call = commitNote();
    registerNote(2);
    waitForConvergence();
    fleet.commitWrite("hq-1", createRecovery(restoreGroup(), 3));
    fleet.simulation.runFor(20_000);
    assertThat((List<?>) getStatus().get("blockers")).hasSize(2);

    if (!skipsFirstVersion) {
      registerNote(1);
    }
    registerNote(2);

    fleet.simulation.runFor(5000);
    assertThat(getStatus()).containsEntry("authorized", !skipsFirstVersion);
    if (skipsFirstVersion) {
      assertThat(getStatus().get("blockers").toString()).contains("another definition");
    } else {
      assertThat(getVerdict(call).isRejected()).isFalse();
    }
  }

  /** The second expiry waits for a later round of the seal than the first. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void writesThatFollowedExpiriesStayCommitted(boolean undoes) {
    startFleetWithArchive(archive);
    commitCall("hq-1", "noop", Map.of());
    long mistakeCsn = lastCsn;
    for (int index = 0; index < 2; index++) {
      commitCall(NODE_A, "reserve_stock", describeReservation("cart" + index, 100 - 10 * index, 1));
      fleet.waitUntil(() -> fleet.readStock(NODE_A, ReadView.COMMITTED) > 0);
      fleet.commitWrite(OTHER_NODE, createReservation("order", index + 1, 10));
    }

    for (int count = 0; count < (undoes ? 1 : 2); count++) {
      recoverHistory(undoes ? restoreWithUndo(archive, mistakeCsn) : restoreGroup(), 600);

      assertThat(waitForConvergence()).isEqualTo(80);
      assertThat(listWrites()).hasSize(undoes ? 1 : 0);
    }
  }

  /** The scheduler announces the expiry again before the site reports. */
  @Test
  void lateReportRunsTheExpiryOfAReservationInTheBackup(@TempDir Path laterBackup) {
    startFleet(SETTINGS);
    commitCall(NODE_A, "reserve_stock", describeReservation("cart", 100, 5));
    runbook = RestoreRunbook.takeBackup(fleet, laterBackup);
    fleet.waitUntil(() -> fleet.readStock(NODE_A, ReadView.COMMITTED) > 0);
    fleet.commitWrite(NODE_A, createReservation("order", 1, 70));
    fleet.cutSite(SITE);

    recoverGroup(3);
    fleet.simulation.runFor(5000);
    network.healAll();

    assertThat(waitForConvergence()).isEqualTo(30);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void expiryOfHeadquartersReservationIsRecovered(boolean getsOwner, @TempDir Path laterBackup) {
    startFleet(SETTINGS);
    String partition = getsOwner ? OTHER_SITE : "global";
    commitCall(
        "hq-1", "receive_stock", Map.of("partition", partition, "sku", "nut", "quantity", 9));
    Map<String, Object> reservation = new HashMap<>(describeReservation("cart", 9, 5));
    reservation.putAll(Map.of("partition", partition, "sku", "nut", "for_site", OTHER_SITE));
    commitCall("hq-1", "reserve_stock", reservation);
    runbook = RestoreRunbook.takeBackup(fleet, laterBackup);
    fleet.cutSite(SITE);
    fleet.simulation.runFor(30_000);
    WriteRequest order =
        commitCall(
            OTHER_NODE,
            "reserve_stock",
            Map.of("partition", partition, "sku", "nut", "reservation_id", "order", "quantity", 9));
    Map<String, Object> site =
        new HashMap<>(fleet.cluster.describeSite(OTHER_SITE, false, List.of()));
    site.put("owned_partitions", getsOwner ? List.of(partition) : List.of());
    commitCall("hq-1", "put_site", site);
    MEMBERS.forEach(fleet::wipeNode);
    network.healAll();

    PendingRestore restore = restoreGroup();
    commitCall("hq-1", "put_site", site);
    recoverHistory(restore, 600);

    assertThat(getVerdict(order).isRejected()).isFalse();
    assertThat(listWrites()).isEmpty();
  }

  @Test
  void recoveredExpiryDoesNotOvertakeThePickOfALateSite(@TempDir Path laterBackup) {
    startFleet(SETTINGS);
    Map<String, Object> reservation = new HashMap<>(describeReservation("order", 100, 8));
    reservation.put("for_site", OTHER_SITE);
    commitCall("hq-1", "reserve_stock", reservation);
    runbook = RestoreRunbook.takeBackup(fleet, laterBackup);
    runbook.waitForCommonStock();
    fleet.cutSite(OTHER_SITE);
    Map<String, ?> pick = Map.of("partition", "global", "reservation_id", "order");
    fleet.submitWrite(OTHER_NODE, WriteRequest.createCall("b", 1, "pick_stock", pick), 0);
    fleet.simulation.runFor(15_000);
    network.healAll();
    assertThat(waitForConvergence()).isZero();
    fleet.cutSite(OTHER_SITE);

    recoverGroup(3);
    network.healAll();

    assertThat(waitForConvergence()).isZero();
  }

  @Test
  void undoOfARecoveredWriteKeepsThePositionOfARepeatedRevocation() {
    startFleetWithArchive(archive);
    Map<String, Object> revocation = Map.of("principal", "ana", "all_pending_writes", true);
    WriteRequest mistake = createReceipt("mistake", 1, 999);
    fleet.commitWrite(NODE_A, mistake);
    submitAsAna(createReceipt("a", 1, 50), 10_000);
    commitCall("hq-1", "revoke", revocation);
    waitForConvergence();
    PendingRestore restore = restoreGroup();
    commitCall("hq-1", "revoke", revocation);
    recoverHistory(restore, 600);
    waitForConvergence();

    recoverHistory(restoreWithUndo(archive, getVerdict(mistake).csn()), 600);

    assertThat(waitForConvergence()).isEqualTo(150);
  }

  @Test
  void indexOfTheAdminOutlivesAnOlderReportedDefinition() {
    startFleet(SETTINGS);
    registerIndex("value.location");
    PendingRestore restore = restoreGroup();
    commitCall(
        "hq-1",
        "register_index",
        Map.of("name", "by_text", "prefix", "pallet/", "fields", List.of("value.sku")));

    recoverHistory(restore, 600);

    assertThat(fleet.cluster.findService("hq-1").getCatalog().getIndex("by_text").fields())
        .containsExactly("value.sku");
  }

  /** Each call finds the pallet only under the definition of its time. */
  @Test
  void redefinitionOfAnIndexIsRepeatedAtItsPosition(@TempDir Path laterBackup) {
    startFleetWithIndexReader(laterBackup);
    WriteRequest first =
        commitCall(NODE_A, "inspect", Map.of("partition", "global", "text", "bay"));
    commitCall("hq-1", "drop_index", Map.of("name", "by_text", "force", true));
    waitForConvergence();
    registerIndex("value.sku");
    commitCall(NODE_A, "inspect", Map.of("partition", "global", "text", "bolt"));

    for (int count = 0; count < 2; count++) {
      recoverGroup(600);

      waitForConvergence();
      assertThat(getStatus()).containsEntry("recovered_writes", 2L);
      assertThat(listWrites()).isEmpty();
    }
    recoverHistory(restoreWithUndo(archive, getVerdict(first).csn()), 600);
    assertThat(listWrites()).containsExactly("changed " + first.session() + " 1");
  }

  /** The first call is held, since a missing node might have its predecessor. */
  @Test
  void redefinitionOfAnIndexWaitsForAHeldWrite(@TempDir Path laterBackup) {
    startFleetWithIndexReader(laterBackup);
    fleet.commitWrite("hq-1", createReceipt("a", 1, 1));
    waitForConvergence();
    fleet.commitWrite(
        NODE_A,
        WriteRequest.createCall("a", 2, "inspect", Map.of("partition", "global", "text", "bay")));
    redefineIndex("value.sku");
    commitCall(OTHER_NODE, "inspect", Map.of("partition", "global", "text", "bolt"));
    List<String> missingNodes = List.of(RestoreRunbook.THIRD_SITE + "-c");
    fleet.killNodes(missingNodes);
    PendingRestore restore = restoreGroup();
    fleet.submitWrite(
        RestoreRunbook.THIRD_SITE + "-a",
        WriteRequest.createCall("c", 1, "inspect", Map.of("partition", "global", "text", "bolt")),
        0);
    fleet.commitWrite("hq-1", createRecovery(restore, 3));
    fleet.simulation.runFor(20_000);
    assertThat(getStatus()).containsEntry("authorized", false);
    assertThat(getStatus().get("blockers").toString()).contains("index");

    fleet.startNodes(missingNodes);

    waitForConvergence();
    assertThat(listExceptions(RestoreRunbook.THIRD_SITE + "-a")).isEmpty();
    assertThat(getVerdict(WriteRequest.createCall("a", 2, "noop", Map.of())).isRejected())
        .isFalse();
    assertThat(getStatus()).containsEntry("recovered_writes", 2L);
    assertThat(listWrites()).isEmpty();
  }

  /** Only the late site has seen the redefinition. The admin may have made a newer one. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lateRoundRepeatsTheRedefinitionOfAnIndex(boolean isSuperseded, @TempDir Path laterBackup) {
    startFleetWithIndexReader(laterBackup);
    fleet.cutSite(OTHER_SITE);
    fleet.cutSite(RestoreRunbook.THIRD_SITE);
    commitCall(NODE_A, "inspect", Map.of("partition", "global", "text", "bay"));
    redefineIndex("value.sku");
    commitCall(NODE_A, "inspect", Map.of("partition", "global", "text", "bolt"));
    MEMBERS.forEach(fleet::wipeNode);
    network.healAll();
    fleet.cutSite(SITE);
    recoverGroup(5);
    if (isSuperseded) {
      redefineIndex("value.location");
    }

    network.healAll();

    waitForConvergence();
    assertThat(listWrites()).hasSize(isSuperseded ? 1 : 0);
    assertThat(fleet.cluster.findService("hq-1").getCatalog().getIndex("by_text").fields())
        .containsExactly(isSuperseded ? "value.location" : "value.sku");
  }

  /** The call and the receipt run in a late round, after the positions of the changes. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void writesOfALateRoundStillPrecedeTheRepeatedChangesInTheNextRecovery(boolean undoes) {
    startFleetWithArchive(archive);
    Map<String, Object> revocation = Map.of("principal", "ana", "all_pending_writes", true);
    registerNote(1);
    WriteRequest mistake = createReceipt("mistake", 1, 7);
    fleet.commitWrite(OTHER_NODE, mistake);
    commitNote();
    submitAsAna(createReceipt("a", 1, 50), 10_000);
    Runnable changeCatalog =
        () -> {
          registerNote(2);
          commitCall("hq-1", "revoke", revocation);
        };
    changeCatalog.run();
    waitForConvergence();
    fleet.cutSite(SITE);
    PendingRestore restore = restoreGroup();
    registerNote(1);
    changeCatalog.run();
    recoverHistory(restore, 3);
    network.healAll();
    assertThat(waitForConvergence()).isEqualTo(157);
    assertThat(listExceptions(NODE_A)).isEmpty();

    for (int count = 0; count < (undoes ? 1 : 2); count++) {
      restore = undoes ? restoreWithUndo(archive, getVerdict(mistake).csn()) : restoreGroup();
      if (!undoes) {
        registerNote(1);
        changeCatalog.run();
      }
      recoverHistory(restore, 600);

      waitForConvergence();
      assertThat(listExceptions(NODE_A)).extracting(RecoveredState::listCauseCodes).isEmpty();
      assertThat(waitForConvergence()).isEqualTo(undoes ? 150 : 157);
    }
  }

  /** The call is listed for its closed version, which says nothing about the revocation. */
  @Test
  void repeatedRevocationDoesNotRejectAListedWriteOfALateRound() {
    startFleet(SETTINGS);
    registerNote(1);
    waitForConvergence();
    fleet.cutSite(SITE);
    WriteRequest call = WriteRequest.createCall("a", 1, "put_note", Map.of("partition", "global"));
    submitAsAna(call, 0);
    registerNote(2);
    network.healAll();
    waitForConvergence();
    Map<String, Object> revocation = Map.of("principal", "ana", "all_pending_writes", true);
    commitCall("hq-1", "revoke", revocation);
    waitForConvergence();
    fleet.cutSite(SITE);

    for (int count = 0; count < 2; count++) {
      PendingRestore restore = restoreGroup();
      registerNote(1);
      registerNote(2);
      commitCall("hq-1", "revoke", revocation);
      recoverHistory(restore, 3);
      network.healAll();
      waitForConvergence();

      assertThat(listWrites()).isEmpty();
      assertThat(listExceptions(NODE_A))
          .extracting(RecoveredState::listCauseCodes)
          .containsExactly(List.of("version_closed"));
    }
  }

  /** Each further undo starts before the previous one's rejection of the registration. */
  @Test
  void undoneRegistrationKeepsItsVersionNumberThroughFurtherUndos() {
    startFleetWithArchive(archive);
    registerNote(1);
    List<WriteRequest> mistakes = new ArrayList<>();
    for (int count = 0; count < 3; count++) {
      mistakes.add(commitCall("hq-1", "noop", Map.of()));
    }
    long firstCsn = getVerdict(mistakes.getFirst()).csn();
    registerNote(2);
    List<String> undoneCsns = List.of("" + firstCsn, "" + lastCsn);
    registerNote(3);
    WriteRequest call = commitNote();
    waitForConvergence();
    restoreFromArchive(ArchiveReplay.createUndo(archive, UndoneCsns.parse(undoneCsns)));

    for (WriteRequest mistake : mistakes.subList(1, 3)) {
      waitForConvergence();
      recoverHistory(restoreWithUndo(archive, getVerdict(mistake).csn()), 600);

      assertThat(getVerdict(call).isRejected()).isFalse();
    }
  }

  @Test
  void scheduledCallDoesNotOvertakeTheRecoveredWrites() {
    startFleetWithArchive(archive);
    Map<String, Object> reservation = new HashMap<>(describeReservation("order", 100, 5));
    reservation.put("for_site", SITE);
    commitCall("hq-1", "reserve_stock", reservation);
    commitCall("hq-1", "noop", Map.of());
    long mistakeCsn = lastCsn;
    WriteRequest pick =
        commitCall("hq-1", "pick_stock", Map.of("partition", "global", "reservation_id", "order"));
    PendingRestore restore = restoreWithUndo(archive, mistakeCsn);
    fleet.simulation.runFor(5000);

    recoverHistory(restore, 600);

    assertThat(getVerdict(pick).isRejected()).isFalse();
    assertThat(waitForConvergence()).isZero();
  }

  @Test
  void undoWaitsForTheIndexThatLaterWritesRead() {
    startFleetWithArchive(archive);
    commitCall(
        "hq-1",
        "create_pallet",
        Map.of(
            "partition",
            "global",
            "pallet_id",
            "p1",
            "location",
            "bay",
            "sku",
            "bolt",
            "received_at",
            "2020-01-01T00:00:00Z"));
    commitCall("hq-1", "noop", Map.of());
    long mistakeCsn = lastCsn;
    FreightPack.getIndexArgs().forEach(index -> commitCall("hq-1", "register_index", index));
    fleet.simulation.runFor(5000);
    WriteRequest claim =
        commitCall(
            NODE_A,
            "reserve_oldest_pallet",
            Map.of("partition", "global", "sku", "bolt", "holder", "ana"));

    recoverHistory(restoreWithUndo(archive, mistakeCsn), 600);

    assertThat(getVerdict(claim).isRejected()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void undoneRegistrationKeepsItsVersionNumber(boolean isCorrectedBeforeUndo) {
    startFleetWithArchive(archive);
    registerNote(1);
    registerNote(2);
    long mistakeCsn = lastCsn;
    if (isCorrectedBeforeUndo) {
      registerNote(3);
      commitNote();
    }

    recoverHistory(restoreWithUndo(archive, mistakeCsn), 600);

    assertThat(listWrites()).hasSize(1);
    assertThat(Values.toJavaMap(getVerdict(registerNote(3)).detail())).containsEntry("version", 3L);
    commitNote();
    commitCall("hq-1", "open_procedure_version", Map.of("name", "put_note", "version", 1));
    commitCall("hq-1", "close_procedure_version", Map.of("name", "put_note", "version", 1));
  }

  @Test
  void adminMayOnlyChangeTheCatalogBeforeTheRecovery() {
    startFleet(SETTINGS);
    restoreGroup();

    assertRefusedAsNotReady(createReceipt("hq", 1, 5));
    assertRefusedAsNotReady(WriteRequest.createCall("hq", 1, "drop_index", Map.of("name", "any")));
    registerNote(1);
  }

  @Test
  void undoneWriteCannotBeRepeatedBeforeTheRecovery() {
    startFleetWithArchive(archive);
    WriteRequest mistake =
        commitCall("hq-1", "revoke", Map.of("principal", "ana", "all_pending_writes", false));
    PendingRestore restore = restoreWithUndo(archive, lastCsn);

    assertRefusedAsNotReady(mistake);
    assertRefusedAsNotReady(RestoreRunbook.createAuthorization(restore));

    recoverHistory(restore, 600);
    assertThat(Values.toJavaMap(fleet.submitWrite("hq-1", mistake, 0).detail()))
        .containsEntry("code", "undone");
  }

  /** Returns the stock once the seals and the scheduled calls have come to rest. */
  private long waitForConvergence() {
    fleet.simulation.runFor(10_000);
    return runbook.waitForCommonStock();
  }

  /** Takes a backup in which the procedure {@code inspect} looks a pallet up by its location. */
  private void startFleetWithIndexReader(Path laterBackup) {
    startFleetWithArchive(archive);
    Map<String, Object> put =
        Map.of("partition", "partition", "key", "'note/' + text", "value", Map.of("text", "text"));
    Map<String, Object> definition =
        Map.of(
            "name",
            "inspect",
            "parameters",
            Map.of("partition", "partition", "text", "name"),
            "check",
            "size(lookup(partition, 'by_text', [text], 1)) > 0",
            "update",
            List.of(Map.of("put", put)));
    registerIndex("value.location");
    commitCall("hq-1", "register_procedure", Map.of("definition", definition));
    commitCall(
        "hq-1",
        "create_pallet",
        Map.of("partition", "global", "pallet_id", "p1", "location", "bay", "sku", "bolt"));
    runbook = RestoreRunbook.takeBackup(fleet, laterBackup);
    waitForConvergence();
  }

  private void redefineIndex(String field) {
    commitCall("hq-1", "drop_index", Map.of("name", "by_text", "force", true));
    fleet.simulation.runFor(10_000);
    commitCall(
        "hq-1",
        "register_index",
        Map.of("name", "by_text", "prefix", "pallet/", "fields", List.of(field)));
    fleet.simulation.runFor(10_000);
  }

  private void registerIndex(String field) {
    commitCall(
        "hq-1",
        "register_index",
        Map.of("name", "by_text", "prefix", "pallet/", "fields", List.of(field)));
    waitForConvergence();
  }

  private void assertRefusedAsNotReady(WriteRequest request) {
    BiConsumer<NodeService, Responder<List<WriteResult>>> submission =
        (service, responder) ->
            service.submitWrites(
                NodePair.CONTEXT, List.of(new WriteSubmission(request)), 0, responder);
    SessionTestBase.assertRefused(
        new ScriptedScanner(fleet.cluster).sendRequest("hq-1", submission).refusal(),
        ErrorCode.NOT_READY);
  }

  private WriteStatus submitAsAna(WriteRequest request, long waitMillis) {
    List<WriteResult> results =
        fleet.sendRequest(
            NODE_A,
            (service, responder) ->
                service.submitWrites(
                    ANA, List.of(new WriteSubmission(request)), waitMillis, responder));
    return (WriteStatus) results.getFirst();
  }

  private Map<String, Object> describeReservation(String id, long quantity, long lifeSeconds) {
    long nowMillis =
        fleet.simulation.getNode("hq-1").getEnvironment().getClock().getWallClockMillis();
    return Map.of(
        "partition",
        "global",
        "sku",
        "bolt",
        "reservation_id",
        id,
        "quantity",
        quantity,
        "expires_at",
        Instant.ofEpochMilli(nowMillis).plusSeconds(lifeSeconds).toString());
  }

  private WriteRequest registerNote(int version) {
    Map<String, Object> put =
        Map.of(
            "partition", "partition", "key", "'note/1'", "value", Map.of("version", "" + version));
    Map<String, Object> definition =
        Map.of(
            "name", "put_note",
            "parameters", Map.of("partition", "partition"),
            "update", List.of(Map.of("put", put)));
    return commitCall("hq-1", "register_procedure", Map.of("definition", definition));
  }

  private WriteRequest commitNote() {
    waitForConvergence();
    return commitCall(NODE_A, "put_note", Map.of("partition", "global"));
  }
}
