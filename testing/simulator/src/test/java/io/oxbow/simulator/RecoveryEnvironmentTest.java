package io.oxbow.simulator;

import static io.oxbow.simulator.RecoveryCluster.NODE_A;
import static io.oxbow.simulator.RecoveryCluster.NODE_B;
import static io.oxbow.simulator.RecoveryCluster.OTHER_SITE;
import static io.oxbow.simulator.RecoveryCluster.SITE;
import static io.oxbow.simulator.RecoveryCluster.createReceipt;
import static io.oxbow.simulator.RestoreRunbook.MEMBERS;
import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.api.ErrorCode;
import io.oxbow.engine.catalog.Restriction;
import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.WriteRequest;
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
  static final RequestContext ANA =
      new RequestContext(RunContext.createCaller("ana"), SessionToken.EMPTY);

  @Test
  void readOnlyChangeOfALostRetirementDoesNotBlockTheResubmission() {
    startFleet(SETTINGS);
    fleet.commitWrite(OTHER_NODE, createReceipt("b", 1, 30));
    Map<String, Object> site =
        new HashMap<>(fleet.cluster.describeSite(OTHER_SITE, false, List.of()));
    site.put("writable_partitions", List.of());
    commitCall("hq-1", "put_site", site);
    fleet.simulation.runFor(2000);
    fleet.cutSite(OTHER_SITE);
    commitCall("hq-1", "remove_site", Map.of("site", OTHER_SITE));
    fleet.simulation.runFor(2000);

    restoreGroup();
    network.healAll();
    fleet.simulation.runFor(20_000);

    assertThat(listBlockingChanges()).isEmpty();
    confirmGap(600);
    assertThat(runbook.waitForCommonStock()).isEqualTo(130);
  }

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
    restoreGroup();
    confirmGap(3);
    assertThat(getStatus()).containsEntry("missing_nodes", retiredNodes);
    if (repeatsRetirement) {
      commitCall("hq-1", "remove_site", Map.of("site", OTHER_SITE));
    }
    retiredNodes.forEach(fleet.cluster::startNode);

    fleet.waitUntil(() -> countResubmittedNodes() == 9);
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

  /** The placing of {@code later} deletes both records of {@code lifted}, which is sealed. */
  @Test
  void lostLiftingIsReportedAfterItsRecordsWereDeleted(@TempDir Path laterBackup) {
    startFleet(SETTINGS);
    placeRecall("kept");
    placeRecall("lifted");
    runbook = RestoreRunbook.takeBackup(fleet, laterBackup);
    commitCall("hq-1", "lift_restriction", Map.of("name", "lifted"));
    fleet.simulation.runFor(20_000);
    placeRecall("later");
    fleet.simulation.runFor(2000);
    assertThat(fleet.cluster.findService(NODE_A).getCatalog().getRestrictions().getAll())
        .extracting(Restriction::name)
        .containsExactly("kept", "later");

    restoreGroup();
    placeRecall("new");
    fleet.simulation.runFor(20_000);

    assertThat(listBlockingChanges())
        .map(change -> change.toString().replaceAll("/[0-9a-f]{16}", ""))
        .containsExactly("lifted_restriction/lifted missing", "restriction/later missing");
    commitCall("hq-1", "lift_restriction", Map.of("name", "lifted"));
    placeRecall("later");
    assertThat(listBlockingChanges()).isEmpty();
    confirmGap(600);
    assertThat(waitForConvergence()).isEqualTo(100);
    assertThat(listBlockingChanges()).isEmpty();
  }

  private void placeRecall(String name) {
    commitCall(
        "hq-1",
        "place_restriction",
        Map.of("name", name, "reason", "wet", "keys", List.of("pallet/" + name)));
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
    restoreGroup();
    commitCall("hq-1", "revoke", revocation);

    confirmGap(600);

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
      restoreGroup();
      commitCall("hq-1", "revoke", revocation);
      confirmGap(600);
    }

    assertThat(waitForConvergence()).isEqualTo(150);
    assertThat(listExceptions(NODE_A)).isEmpty();
  }

  @Test
  void resubmissionAfterAnEarlierGapDoesNotCountInTheNext(@TempDir Path secondBackup) {
    startFleet(SETTINGS);
    fleet.commitWrite(NODE_A, createReceipt("a", 1, 50));
    recoverGroup(600);
    assertThat(waitForConvergence()).isEqualTo(150);
    assertThat(countResubmittedNodes()).isPositive();
    runbook = RestoreRunbook.takeBackup(fleet, secondBackup);
    fleet.commitWrite(NODE_A, createReceipt("a", 2, 50));
    waitForConvergence();

    restoreGroup();

    assertThat(countResubmittedNodes()).isZero();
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
  void callThatTheRecordRuleOfARepeatedVersionRejectsIsListed() {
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
    restoreGroup();
    commitCall("hq-1", "register_procedure", rule);
    registerNote(1);
    registerNote(2);

    confirmGap(600);

    waitForConvergence();
    assertThat(getVerdict(call).isRejected()).isTrue();
    assertThat(listCauseCodes(NODE_A)).containsExactly(List.of("verdict_changed"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replayWaitsUntilEveryLostProcedureVersionIsRegistered(boolean skipsFirstVersion) {
    startFleet(SETTINGS);
    registerNote(1);
    WriteRequest call = commitNote();
    registerNote(2);
    waitForConvergence();
    restoreGroup();
    runbook.submitConfirmation(3);
    fleet.simulation.runFor(20_000);
    assertThat(listBlockingChanges())
        .contains("procedure/put_note/1 missing", "procedure/put_note/2 missing");

    if (!skipsFirstVersion) {
      registerNote(1);
    }
    registerNote(2);

    fleet.simulation.runFor(5000);
    assertThat(getStatus()).containsEntry("serves_sites", !skipsFirstVersion);
    if (skipsFirstVersion) {
      assertThat(listBlockingChanges()).contains("procedure/put_note/1 different");
    } else {
      assertThat(getVerdict(call).isRejected()).isFalse();
    }
  }

  /** The second expiry waits for a later round of the seal than the first. */
  @Test
  void writesThatFollowedExpiriesStayCommitted() {
    startFleet(SETTINGS);
    for (int index = 0; index < 2; index++) {
      commitCall(NODE_A, "reserve_stock", describeReservation("cart" + index, 100 - 10 * index, 1));
      fleet.waitUntil(() -> fleet.readStock(NODE_A, ReadView.COMMITTED) > 0);
      fleet.commitWrite(OTHER_NODE, createReservation("order", index + 1, 10));
    }

    for (int count = 0; count < 2; count++) {
      recoverGroup(600);

      assertThat(waitForConvergence()).isEqualTo(80);
      assertThat(listWrites()).isEmpty();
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

    restoreGroup();
    commitCall("hq-1", "put_site", site);
    confirmGap(600);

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
  void indexOfTheAdminOutlivesAnOlderReportedDefinition() {
    startFleet(SETTINGS);
    registerIndex("value.location");
    restoreGroup();
    commitCall(
        "hq-1",
        "register_index",
        Map.of("name", "by_text", "prefix", "pallet/", "fields", List.of("value.sku")));

    confirmGap(600);

    assertThat(fleet.cluster.findService("hq-1").getCatalog().getIndex("by_text").fields())
        .containsExactly("value.sku");
  }

  /** Each call finds the pallet only under the definition of its time. */
  @Test
  void redefinedIndexBlocksUntilItIsRepeatedAndTheCallOfTheOldOneIsListed(
      @TempDir Path laterBackup) {
    startFleetWithIndexReader(laterBackup);
    WriteRequest first =
        commitCall(NODE_A, "inspect", Map.of("partition", "global", "text", "bay"));
    redefineIndex("value.sku");
    WriteRequest second =
        commitCall(NODE_A, "inspect", Map.of("partition", "global", "text", "bolt"));
    restoreGroup();
    runbook.submitConfirmation(600);
    fleet.waitUntil(() -> listBlockingChanges().equals(List.of("index/by_text missing")));

    redefineIndex("value.sku");

    waitForConvergence();
    assertThat(getVerdict(second).isRejected()).isFalse();
    assertThat(listWrites()).containsExactly("verdict_changed " + first.session() + " 1");
  }

  /** Only the late site has seen the redefinition. */
  @Test
  void lateSiteWaitsForACatalogChangeThatOnlyItHasSeen(@TempDir Path laterBackup) {
    startFleetWithIndexReader(laterBackup);
    fleet.cutSite(OTHER_SITE);
    fleet.cutSite(RestoreRunbook.THIRD_SITE);
    redefineIndex("value.sku");
    WriteRequest call =
        commitCall(NODE_A, "inspect", Map.of("partition", "global", "text", "bolt"));
    MEMBERS.forEach(fleet::wipeNode);
    network.healAll();
    fleet.cutSite(SITE);
    recoverGroup(5);

    network.healAll();
    fleet.simulation.runFor(20_000);

    assertThat(getStatus()).containsEntry("unconfirmed_nodes", SimulatedCluster.getNodeNames(SITE));
    redefineIndex("value.sku");
    waitForConvergence();
    assertThat(getVerdict(call).isRejected()).isFalse();
    assertThat(listWrites()).isEmpty();
  }

  /** The call and the receipt run in a late round, after the positions of the changes. */
  @Test
  void writesOfALateRoundStillPrecedeTheRepeatedChangesInTheNextRecovery() {
    startFleet(SETTINGS);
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
    restoreGroup();
    registerNote(1);
    changeCatalog.run();
    confirmGap(3);
    network.healAll();
    assertThat(waitForConvergence()).isEqualTo(157);
    assertThat(listExceptions(NODE_A)).isEmpty();

    for (int count = 0; count < 2; count++) {
      restoreGroup();
      registerNote(1);
      changeCatalog.run();
      confirmGap(600);

      waitForConvergence();
      assertThat(listExceptions(NODE_A)).extracting(RecoveredState::listCauseCodes).isEmpty();
      assertThat(waitForConvergence()).isEqualTo(157);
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
      restoreGroup();
      registerNote(1);
      registerNote(2);
      commitCall("hq-1", "revoke", revocation);
      confirmGap(3);
      network.healAll();
      waitForConvergence();

      assertThat(listWrites()).isEmpty();
      assertThat(listExceptions(NODE_A))
          .extracting(RecoveredState::listCauseCodes)
          .containsExactly(List.of("version_closed"));
    }
  }

  /** The reservation is in the backup, and has expired by the time of the confirmation. */
  @Test
  void scheduledCallDoesNotOvertakeTheResubmittedWrites(@TempDir Path laterBackup) {
    startFleet(SETTINGS);
    commitCall(NODE_A, "reserve_stock", describeReservation("order", 100, 5));
    runbook = RestoreRunbook.takeBackup(fleet, laterBackup);
    WriteRequest pick =
        commitCall(NODE_A, "pick_stock", Map.of("partition", "global", "reservation_id", "order"));
    restoreGroup();
    fleet.simulation.runFor(20_000);

    confirmGap(600);

    assertThat(getVerdict(pick).isRejected()).isFalse();
    assertThat(waitForConvergence()).isZero();
  }

  @Test
  void adminMayOnlyChangeTheCatalogBeforeTheRecovery() {
    startFleet(SETTINGS);
    restoreGroup();

    assertRefusedAsNotReady(createReceipt("hq", 1, 5));
    assertRefusedAsNotReady(WriteRequest.createCall("hq", 1, "remove_site", Map.of("site", SITE)));
    registerNote(1);
  }

  /** Returns the stock once the seals and the scheduled calls have come to rest. */
  private long waitForConvergence() {
    fleet.simulation.runFor(10_000);
    return runbook.waitForCommonStock();
  }

  /** Takes a backup in which the procedure {@code inspect} looks a pallet up by its location. */
  private void startFleetWithIndexReader(Path laterBackup) {
    startFleet(SETTINGS);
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
