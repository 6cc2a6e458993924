package io.oxbow.simulator;

import static io.oxbow.simulator.RecoveryCluster.NODE_A;
import static io.oxbow.simulator.RecoveryCluster.OTHER_SITE;
import static io.oxbow.simulator.RecoveryCluster.SITE;
import static io.oxbow.simulator.RecoveryCluster.createReceipt;
import static io.oxbow.simulator.RestoreRunbook.THIRD_SITE;
import static io.oxbow.simulator.RestoreRunbook.createRecovery;
import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.commit.PendingRestore;
import io.oxbow.engine.WriteRequest;
import io.oxbow.engine.value.Values;
import io.oxbow.service.ReadView;
import io.oxbow.testkit.ExpectedFailure;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A site that follows no restored history reports the first one's verdicts to each recovery. */
final class RetiredSiteRecoveryTest extends RecoveryTestBase {
  private static final String THIRD_NODE = THIRD_SITE + "-a";

  @TempDir private Path archive;
  @TempDir private Path laterBackup;

  /** The site is retired before the undo, or cut throughout it. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void undoneWriteDoesNotReturnAtLaterRestores(boolean isRetired) {
    startFleetWithArchive(archive);
    WriteRequest mistake = createReceipt("mistake", 1, 999);
    long mistakeCsn = fleet.commitWrite(OTHER_NODE, mistake).csn();
    fleet.commitWrite(NODE_A, createReceipt("a", 1, 50));
    runbook.waitForCommonStock();
    fleet.commitWrite(OTHER_NODE, createReservation("b", 1, 120));
    runbook.waitForCommonStock();
    if (isRetired) {
      retireSite(OTHER_SITE);
    }
    PendingRestore undo = restoreWithUndo(archive, mistakeCsn);
    if (!isRetired) {
      fleet.cutSite(OTHER_SITE);
    }
    recoverHistory(undo, 5);
    assertThat(readFinalStock()).isEqualTo(30);

    for (int count = 0; count < 2; count++) {
      PendingRestore restore = restoreGroup();
      network.healAll();
      if (isRetired) {
        retireSite(OTHER_SITE);
      }
      recoverHistory(restore, 600);

      assertThat(readFinalStock()).isEqualTo(30);
      assertThat(Values.toJavaMap(getVerdict(mistake).detail())).containsEntry("code", "undone");
    }
  }

  /** The last restore starts from the first backup, or from one after the missed recovery. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void undoneWriteDoesNotReturnFromASiteThatMissesAnotherRecovery(boolean usesLaterBackup) {
    startFleetWithArchive(archive);
    WriteRequest mistake = createReceipt("mistake", 1, 999);
    long mistakeCsn = fleet.commitWrite(OTHER_NODE, mistake).csn();
    fleet.commitWrite(OTHER_NODE, createReceipt("mistake", 2, 50));
    fleet.commitWrite(OTHER_NODE, createReservation("b", 1, 120));
    PendingRestore undo = restoreWithUndo(archive, mistakeCsn);
    fleet.cutSite(OTHER_SITE);
    recoverHistory(undo, 5);
    assertThat(readFinalStock()).isEqualTo(30);
    for (int count = 0; count < 2; count++) {
      recoverGroup(5);
      assertThat(readFinalStock()).isEqualTo(100);
    }
    if (usesLaterBackup) {
      runbook = RestoreRunbook.takeBackup(fleet, laterBackup);
    }

    PendingRestore restore = restoreGroup();
    network.healAll();
    recoverHistory(restore, 600);

    assertThat(runbook.waitForCommonStock()).isEqualTo(30);
    assertThat(Values.toJavaMap(getVerdict(mistake).detail())).containsEntry("code", "undone");
    recoverGroup(600);
    assertThat(runbook.waitForCommonStock()).isEqualTo(30);
  }

  /** The site reports both receipts with their CSNs from before the first undo. */
  @Test
  void undoRejectsTheWriteOfASiteThatMissedThePreviousRestore() {
    startFleetWithArchive(archive);
    long firstCsn = fleet.commitWrite(NODE_A, createReceipt("first", 1, 999)).csn();
    fleet.commitWrite(NODE_A, createReceipt("a", 1, 50));
    WriteRequest second = createReceipt("second", 1, 7);
    fleet.commitWrite(OTHER_NODE, second);
    runbook.waitForCommonStock();
    fleet.commitWrite(OTHER_NODE, createReservation("b", 1, 120));
    PendingRestore undo = restoreWithUndo(archive, firstCsn);
    // The site reports, so no other set keeps its positions.
    fleet.killNodes(List.of(THIRD_NODE));
    fleet.commitWrite("hq-1", createRecovery(undo, 600));
    fleet.waitUntil(() -> getStatus().get("missing_nodes").equals(List.of(THIRD_NODE)));
    fleet.cutSite(OTHER_SITE);
    fleet.cluster.startNode(THIRD_NODE);
    assertThat(readFinalStock()).isEqualTo(37);

    recoverHistory(restoreWithUndo(archive, getVerdict(second).csn()), 600);

    assertThat(readFinalStock()).isEqualTo(30);
    assertThat(listWrites()).containsExactly("changed second 1");
  }

  /** The first site of the catalog misses one of the two recoveries. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void positionOfAWriteOutlivesACutSite(int cutRecoveryIndex) {
    startFleet(SETTINGS);
    fleet.commitWrite(THIRD_NODE, createReceipt("a", 1, 50));
    runbook.waitForCommonStock();
    fleet.commitWrite(OTHER_NODE, createReservation("b", 1, 120));
    retireSite(OTHER_SITE);

    for (int index = 0; index < 2; index++) {
      RestoreRunbook.MEMBERS.forEach(fleet::wipeNode);
      network.healAll();
      PendingRestore restore = restoreGroup();
      if (index == cutRecoveryIndex) {
        fleet.cutSite(SITE);
      }
      retireSite(OTHER_SITE);
      recoverHistory(restore, 10);

      assertThat(readFinalStock()).isEqualTo(30);
    }
  }

  /** The catalog's first three sites keep the notes, and {@code cutSiteCount} of them are late. */
  @ParameterizedTest
  @CsvSource({"2,false", "3,false", "2,true", "3,true"})
  void noteOfARetiredSitesWriteOutlivesCutSites(int cutSiteCount, boolean isUndone) {
    startFleetWithArchive(archive);
    String activeNode = addSingleNodeSite("site-004");
    String retiredNode = addSingleNodeSite("site-005");
    backup = laterBackup;
    runbook = RestoreRunbook.takeBackup(fleet, backup);
    fleet.commitWrite(activeNode, createReceipt("a", 1, 50));
    fleet.simulation.runFor(1000);
    long reservationCsn = fleet.commitWrite(retiredNode, createReservation("b", 1, 20)).csn();
    if (!isUndone) {
      fleet.commitWrite(retiredNode, createReservation("b", 2, 100));
    }
    retireSite("site-005");
    if (isUndone) {
      recoverHistory(restoreWithUndo(archive, reservationCsn), 600);
    } else {
      PendingRestore restore = restoreGroup();
      retireSite("site-005");
      recoverHistory(restore, 600);
    }
    long expectedStock = isUndone ? 150 : 30;
    assertThat(readFinalStock()).isEqualTo(expectedStock);

    PendingRestore restore = restoreGroup();
    SimulatedCluster.SITES.subList(0, cutSiteCount).forEach(fleet::cutSite);
    retireSite("site-005");
    recoverHistory(restore, 10);
    network.healAll();

    assertThat(readFinalStock()).isEqualTo(expectedStock);
  }

  /**
   * The first site misses the undo, so the other three keep its notes, and are late or given up.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void retiredSiteWaitsForTheSetsThatKeepItsNotes(boolean endsWait) {
    startFleetWithArchive(archive);
    String lastNode = addSingleNodeSite("site-004");
    addSingleNodeSite("site-005");
    String retiredNode = addSingleNodeSite("site-006");
    backup = laterBackup;
    runbook = RestoreRunbook.takeBackup(fleet, backup);
    long mistakeCsn = fleet.commitWrite(retiredNode, createReceipt("b", 1, 999)).csn();
    fleet.commitWrite(retiredNode, createReceipt("b", 2, 5));
    retireSite("site-006");
    PendingRestore undo = restoreWithUndo(archive, mistakeCsn);
    fleet.cutSite(SITE);
    recoverHistory(undo, 10);
    network.healAll();
    assertThat(readFinalStock()).isEqualTo(105);

    PendingRestore restore = restoreGroup();
    List.of(OTHER_SITE, THIRD_SITE).forEach(fleet::cutSite);
    network.isolate(List.of(lastNode));
    retireSite("site-006");
    recoverHistory(restore, 10);
    restartMembers();
    assertThat(readFinalStock()).isEqualTo(100);
    assertThat(getStatus().get("missing_nodes").toString()).contains(retiredNode);
    if (endsWait) {
      recoverHistory(restore, 0);
    } else {
      network.healAll();
    }

    long stock = readFinalStock();
    assertThat(stock).isEqualTo(endsWait ? 1104 : 105);
    if (endsWait) {
      ExpectedFailure.expectFailure(
          "unknown-authorization-returns-writes", () -> assertThat(stock).isEqualTo(105));
    }
  }

  /** The site is retired before the authorization, or cut throughout it. */
  @ParameterizedTest
  @CsvSource({"false,false", "false,true", "true,false", "true,true"})
  void givenUpWriteDoesNotReturnFromAnAbsentSite(boolean isRetired, boolean usesSameBackup) {
    startFleet(SETTINGS);
    fleet.commitWrite(OTHER_NODE, createReceipt("mistake", 1, 999));
    runbook.waitForCommonStock();
    if (isRetired) {
      retireSite(OTHER_SITE);
    } else {
      fleet.cutSite(OTHER_SITE);
    }
    PendingRestore authorized = restoreGroup();
    if (isRetired) {
      retireSite(OTHER_SITE);
    }
    runbook.authorizeHistory(authorized);
    assertThat(readFinalStock()).isEqualTo(100);
    if (!usesSameBackup) {
      runbook = RestoreRunbook.takeBackup(fleet, laterBackup);
    }

    PendingRestore restore = restoreGroup();
    network.healAll();
    if (isRetired && usesSameBackup) {
      retireSite(OTHER_SITE);
    }
    recoverHistory(restore, 600);

    assertThat(readFinalStock()).isEqualTo(100);
  }

  /** Either the absent site or the others are late. A new leader serves the late one. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void givenUpWriteDoesNotReturnWhicheverSiteReportsFirst(boolean isAbsentSiteLate) {
    startFleet(SETTINGS);
    fleet.commitWrite(OTHER_NODE, createReceipt("mistake", 1, 999));
    runbook.waitForCommonStock();
    fleet.cutSite(OTHER_SITE);
    runbook.authorizeHistory(restoreGroup());
    assertThat(readFinalStock()).isEqualTo(100);

    PendingRestore restore = restoreGroup();
    if (isAbsentSiteLate) {
      recoverHistory(restore, 10);
      fleet.simulation.runFor(20_000);
      restartMembers();
    } else {
      network.healAll();
      List.of(SITE, THIRD_SITE).forEach(fleet::cutSite);
      fleet.commitWrite("hq-1", createRecovery(restore, 120));
      fleet.simulation.runFor(40_000);
    }
    network.healAll();

    assertThat(readFinalStock()).isEqualTo(100);
    assertThat(runbook.waitForCommonStock()).isEqualTo(100);
  }

  /** Both sites that followed the authorization are cut for more than half of the wait. */
  @Test
  void givenUpWriteDoesNotReturnIfTheOtherSitesAreLate() {
    startFleet(SETTINGS);
    fleet.commitWrite(OTHER_NODE, createReceipt("mistake", 1, 999));
    runbook.waitForCommonStock();
    fleet.cutSite(OTHER_SITE);
    runbook.authorizeHistory(restoreGroup());
    assertThat(readFinalStock()).isEqualTo(100);

    PendingRestore restore = restoreGroup();
    network.healAll();
    List.of(SITE, THIRD_SITE).forEach(fleet::cutSite);
    recoverHistory(restore, 20);
    network.healAll();

    long stock = runbook.waitForCommonStock();
    ExpectedFailure.expectFailure(
        "unknown-authorization-returns-writes", () -> assertThat(stock).isEqualTo(100));
  }

  /** The admin returns to a backup that holds the write, and the site misses that restore too. */
  @Test
  void writeThatALaterRestoreBroughtBackIsRecoveredFromAnAbsentSite() {
    startFleet(SETTINGS);
    fleet.commitWrite(OTHER_NODE, createReceipt("b", 1, 10));
    RestoreRunbook laterRunbook = RestoreRunbook.takeBackup(fleet, laterBackup);
    fleet.commitWrite(OTHER_NODE, createReceipt("b", 2, 999));
    runbook.waitForCommonStock();
    fleet.cutSite(OTHER_SITE);
    runbook.authorizeHistory(restoreGroup());
    assertThat(readFinalStock()).isEqualTo(100);
    runbook.authorizeHistory(laterRunbook.restoreGroup());
    assertThat(readFinalStock()).isEqualTo(110);

    PendingRestore restore = restoreGroup();
    network.healAll();
    recoverHistory(restore, 600);

    assertThat(runbook.waitForCommonStock()).isEqualTo(110);
  }

  /** No node has followed the first restore, and one never reports. */
  @Test
  void restoreThatNoNodeFollowedDoesNotOutlastTheWait() {
    startFleet(SETTINGS);
    fleet.commitWrite(OTHER_NODE, createReceipt("b", 1, 10));
    runbook.waitForCommonStock();
    restoreGroup();
    fleet.cutSite(THIRD_SITE);

    recoverGroup(20);

    assertThat(fleet.readStock("hq-1", ReadView.LATEST)).isEqualTo(110);
  }

  @Test
  void positionOfAWriteIsKeptAlthoughTheRetirementIsNotRepeated() {
    startFleet(SETTINGS);
    fleet.commitWrite(NODE_A, createReceipt("a", 1, 50));
    runbook.waitForCommonStock();
    fleet.commitWrite(OTHER_NODE, createReservation("b", 1, 120));
    retireSite(OTHER_SITE);

    for (int count = 0; count < 2; count++) {
      recoverGroup(600);

      assertThat(readFinalStock()).isEqualTo(30);
    }
  }

  @Test
  void replayWaitsUntilASiteThatWasAddedAndRetiredAfterTheBackupIsRegistered() {
    Map<String, Object> site = addAndRetireSiteAfterBackup();

    fleet.commitWrite("hq-1", createRecovery(restoreGroup(), 600));
    fleet.simulation.runFor(20_000);
    assertThat(getStatus()).containsEntry("authorized", false);
    assertThat(getStatus().get("blockers").toString()).contains(THIRD_SITE);
    commitCall("hq-1", "put_site", site);
    retireSite(THIRD_SITE);

    assertThat(readFinalStock()).isEqualTo(30);
    assertThat(getStatus()).containsEntry("missing_nodes", List.of());
    assertThat(listWrites()).isEmpty();
  }

  /** The wait ends while the replay is blocked, and the site's nodes need a moment to connect. */
  @Test
  void waitRestartsOnceARetiredSiteIsRegistered() {
    Map<String, Object> site = addAndRetireSiteAfterBackup();
    fleet.commitWrite(NODE_A, createReservation("a", 1, 20));
    fleet.commitWrite("hq-1", createRecovery(restoreGroup(), 120));
    fleet.simulation.runFor(130_000);
    assertThat(getStatus().get("blockers").toString()).contains(THIRD_SITE);

    commitCall("hq-1", "put_site", site);
    retireSite(THIRD_SITE);

    fleet.waitUntil(() -> getStatus().get("authorized").equals(true));
    assertThat(readFinalStock()).isEqualTo(10);
    assertThat(listWrites()).isEmpty();
  }

  /** Registers and starts {@code site}, and returns the name of its node. */
  private String addSingleNodeSite(String site) {
    String node = site + "-a";
    fleet.simulation.addNode(node, site);
    Map<String, Object> arguments =
        new HashMap<>(fleet.cluster.describeSite(site, false, List.of()));
    arguments.put("nodes", List.of(node));
    commitCall("hq-1", "put_site", arguments);
    fleet.startNodes(List.of(node));
    return node;
  }

  /** The site commits a receipt of 30. Returns its arguments for {@code put_site}. */
  private Map<String, Object> addAndRetireSiteAfterBackup() {
    fleet = new RecoveryCluster(1, SETTINGS, SITE, OTHER_SITE);
    fleet.startSite(SITE);
    fleet.startSite(OTHER_SITE);
    runbook = RestoreRunbook.takeBackup(fleet, backup);
    Map<String, Object> site = fleet.cluster.describeSite(THIRD_SITE, false, List.of());
    commitCall("hq-1", "put_site", site);
    fleet.startSite(THIRD_SITE);
    fleet.commitWrite(THIRD_NODE, createReceipt("c", 1, 30));
    retireSite(THIRD_SITE);
    return site;
  }

  private void restartMembers() {
    fleet.killNodes(RestoreRunbook.MEMBERS);
    fleet.startNodes(RestoreRunbook.MEMBERS);
  }

  private void retireSite(String site) {
    commitCall("hq-1", "remove_site", Map.of("site", site));
    fleet.simulation.runFor(10_000);
  }

  private long readFinalStock() {
    fleet.simulation.runFor(20_000);
    return fleet.readStock("hq-1", ReadView.LATEST);
  }
}
