package io.oxbow.simulator;

import static io.oxbow.simulator.RecoveryCluster.NODE_A;
import static io.oxbow.simulator.RecoveryCluster.OTHER_SITE;
import static io.oxbow.simulator.RecoveryCluster.SITE;
import static io.oxbow.simulator.RecoveryCluster.createReceipt;
import static io.oxbow.simulator.SimulatedCluster.WITNESSES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oxbow.api.ErrorCode;
import io.oxbow.api.LogFilter;
import io.oxbow.commit.Backups;
import io.oxbow.commit.restore.BackupDrill;
import io.oxbow.commit.restore.RestoreReport;
import io.oxbow.commit.settings.PipelineSettings;
import io.oxbow.commit.settings.WriteLogSettings;
import io.oxbow.commit.state.CommitState;
import io.oxbow.engine.catalog.Histories;
import io.oxbow.engine.catalog.Restores;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.replication.state.CommittedStore;
import io.oxbow.replication.state.Effect;
import io.oxbow.replication.wire.Position;
import io.oxbow.runtime.Metrics;
import io.oxbow.runtime.TransferControl;
import io.oxbow.service.ChangePage;
import io.oxbow.service.CopyCursor;
import io.oxbow.service.CopyPage;
import io.oxbow.service.CopyRequest;
import io.oxbow.service.FleetChangePage;
import io.oxbow.service.FleetChangeRequest;
import io.oxbow.service.ForkCheck;
import io.oxbow.service.LogPage;
import io.oxbow.service.LogRequest;
import io.oxbow.service.ReadView;
import io.oxbow.service.SessionToken;
import io.oxbow.service.WatchCursor;
import io.oxbow.service.WatchPage;
import io.oxbow.service.WatchRequest;
import io.oxbow.service.WriteResult;
import io.oxbow.service.WriteSubmission;
import io.oxbow.testkit.SimulatedDisk;
import io.oxbow.witness.WitnessSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ExactRestoreTest {
  private static final String OTHER_NODE = OTHER_SITE + "-a";

  @TempDir private Path directory;
  private WitnessedFleet steps;
  private RecoveryCluster fleet;

  @Test
  void olderBackupGivesTheSameLogThroughEarlierRestores() {
    startFleet(Map.of());
    Path oldest = steps.takeBackup();
    steps.addStock("hq-2", 1);
    // A replay cannot compare a digest whose range starts before its backup.
    fleet.simulation.runFor(2000);
    Path newer = steps.takeBackup();
    long lastCsn = steps.addStock(OTHER_NODE, 2).csn();
    fleet.simulation.runFor(2000);

    List<String> log = readLog();
    RestoreReport first = steps.destroyAndRestoreGroup(newer);
    assertThat(first.isExact()).isTrue();
    assertThat(first.forkCsn()).isGreaterThanOrEqualTo(lastCsn);
    assertThat(first.replay().digestCount()).isPositive();
    assertThat(readLog()).isEqualTo(log);

    assertThat(Histories.getGeneration(steps.addStock("hq-3", 4).csn())).isEqualTo(1);
    log = readLog();
    long index = getAppliedIndex();
    assertThat(steps.destroyAndRestoreGroup(oldest).isExact()).isTrue();
    assertThat(readLog()).isEqualTo(log);
    assertThat(getAppliedIndex()).isGreaterThan(index);
    assertThat(Histories.getGeneration(steps.addStock(NODE_A, 8).csn())).isEqualTo(2);
    assertThat(steps.waitForCommonStock()).isEqualTo(115);
  }

  @Test
  void watchesContinueAtSitesAndMembers() {
    startFleet(Map.of());
    Path backup = steps.takeBackup();
    assertThat(steps.waitForCommonStock()).isEqualTo(100);
    WatchCursor siteCursor = readWatch(NODE_A, null).cursor();
    WatchCursor memberCursor = readWatch("hq-2", null).cursor();
    steps.addStock("hq-2", 1);

    steps.destroyAndRestoreGroup(backup);
    steps.addStock("hq-2", 2);

    assertThat(steps.waitForCommonStock()).isEqualTo(103);
    for (WatchPage page : List.of(readWatch(NODE_A, siteCursor), readWatch("hq-2", memberCursor))) {
      assertThat(page.isReset()).isFalse();
      assertThat(page.records()).hasSize(1);
    }
  }

  @Test
  void fleetCursorContinuesAtEveryMember() {
    startFleet(Map.of());
    long earlierCsn = fleet.getStatus("hq-1").csn();
    long backedUpCsn = steps.addStock("hq-2", 1).csn();
    Path backup = steps.takeBackup();
    long laterCsn = steps.addStock("hq-2", 2).csn();
    long lastCsn = steps.addStock("hq-2", 3).csn();

    steps.destroyAndRestoreGroup(backup);

    for (int startCount = 1; startCount <= 2; startCount++) {
      for (String member : SimulatedCluster.COMMIT_NODES) {
        assertThat(listChangedVersions(member, earlierCsn, lastCsn))
            .startsWith(backedUpCsn)
            .endsWith(lastCsn);
        assertThat(listChangedVersions(member, laterCsn, lastCsn)).containsExactly(lastCsn);
      }
      fleet.killNodes(SimulatedCluster.COMMIT_NODES);
      steps.startMembers();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {NODE_A, "hq-2"})
  void localCopyFetchesOnlyItsChangesAfterARestore(String node) {
    startFleet(Map.of());
    Path backup = steps.takeBackup();
    steps.addStock(node, 1);
    CopyCursor cursor = refreshCopy(node, null).getLast().cursor();

    steps.destroyAndRestoreGroup(backup);

    for (int round = 0; round < 2; round++) {
      long csn = steps.addStock(node, 1).csn();
      fleet.waitUntil(() -> fleet.getStatus(node).csn() >= csn);
      List<CopyPage> pages = refreshCopy(node, cursor);
      assertThat(pages).extracting(CopyPage::reset).doesNotContain(CopyPage.Reset.ALL);
      assertThat(pages)
          .flatExtracting(CopyPage::entries)
          .extracting(entry -> entry.committed().version())
          .endsWith(csn);
      cursor = pages.getLast().cursor();
    }
  }

  @Test
  void cursorOfAFoundedGroupTakesNoLocalCopyBackwardsAtALaggingSite() {
    startFleet(Map.of());
    fleet.cutSite(SITE);
    steps.addStock("hq-2", 1);
    CopyRequest request =
        new CopyRequest(
            RecordKey.of("global", "stock/"), refreshCopy("hq-2", null).getLast().cursor(), 0);
    List<SimulatedCluster.Answer<CopyPage>> answers = new ArrayList<>();

    fleet.cluster.<CopyPage>sendRequest(
        NODE_A,
        5000,
        (service, responder) -> service.copyRecords(RestoreOperator.CONTEXT, request, responder),
        answers::add);

    fleet.waitUntil(() -> !answers.isEmpty());
    assertThat(answers.getFirst().refusal())
        .hasFieldOrPropertyWithValue("code", ErrorCode.SESSION_AHEAD);
  }

  private List<CopyPage> refreshCopy(String node, CopyCursor start) {
    List<CopyPage> pages = new ArrayList<>();
    do {
      CopyRequest request =
          new CopyRequest(
              RecordKey.of("global", "stock/"),
              pages.isEmpty() ? start : pages.getLast().cursor(),
              0);
      pages.add(
          fleet.<CopyPage>sendRequest(
              node,
              (service, responder) ->
                  service.copyRecords(RestoreOperator.CONTEXT, request, responder)));
    } while (!pages.getLast().cursor().watch().isCurrent());
    return pages;
  }

  private List<Long> listChangedVersions(String member, long afterCsn, long throughCsn) {
    List<Long> versions = new ArrayList<>();
    for (long csn = afterCsn; csn < throughCsn; ) {
      SimulatedCluster.Answer<FleetChangePage> answer = readFleetChanges(member, csn);
      assertThat(answer.refusal()).as(member).isNull();
      answer.value().page().changes().forEach(change -> versions.add(change.version()));
      assertThat(answer.value().page().toCsn()).isGreaterThan(csn);
      csn = answer.value().page().toCsn();
    }
    return versions;
  }

  @Test
  void siteThatIsBehindTheBackupKeepsItsTokensAndCursors() {
    startFleet(Map.of());
    assertThat(steps.waitForCommonStock()).isEqualTo(100);
    long cursor = fleet.getStatus(NODE_A).csn();
    fleet.cutSite(SITE);
    List<SimulatedCluster.Answer<List<WriteResult>>> answers = new ArrayList<>();
    fleet.cluster.<List<WriteResult>>sendRequest(
        NODE_A,
        5000,
        (service, responder) ->
            service.submitWrites(
                NodePair.CONTEXT,
                List.of(new WriteSubmission(createReceipt("cut", 1, 1))),
                0,
                responder),
        answers::add);
    steps.addStock(OTHER_NODE, 2);
    fleet.killNodes(List.of("witness-2"));

    RestoreReport report = steps.destroyAndRestoreGroup(steps.takeBackup());
    fleet.simulation.getNetwork().healAll();

    assertThat(report.isExact()).isTrue();
    assertThat(report.uncheckedSets()).containsExactly(SITE);
    assertThat(steps.waitForCommonStock()).isEqualTo(103);
    SessionToken token = answers.getFirst().token();
    assertThat(token.marks()).anyMatch(mark -> !mark.isCommitted());
    assertThat(ForkCheck.findFork(getRestores(NODE_A), token)).isNull();
    ChangePage page =
        fleet.sendRequest(
            NODE_A,
            (service, responder) ->
                service.listChanges(NodePair.CONTEXT, "global", cursor, 100, 0, responder));
    assertThat(page.changes()).isNotEmpty();
  }

  @Test
  void restoreFencesAGroupThatStillRuns() {
    startFleet(Map.of());
    Path backup = steps.takeBackup();
    steps.addStock("hq-2", 1);
    fleet.cluster.replaceMembers(List.of("hq-11", "hq-12", "hq-13", "hq-14", "hq-15"));

    assertThat(steps.runRestore(backup, null, /* acceptsGap= */ false).isExact()).isTrue();
    steps.startMembers();

    for (String name : SimulatedCluster.COMMIT_NODES) {
      assertThat(fleet.getStatus(name).ready()).isFalse();
      assertThat(WitnessAudit.getDetails(fleet.getStatus(name), "protection").get("state"))
          .isEqualTo("fenced");
    }
    steps.addStock(NODE_A, 2);
    assertThat(steps.waitForCommonStock()).isEqualTo(103);
  }

  @Test
  void restoreRunsAgainAfterAnInterruptionAtAnyStep() {
    startFleet(Map.of());
    Path backup = steps.takeBackup();
    steps.addStock("hq-2", 1);
    steps.destroyGroup();
    for (long millis : List.of(0L, 20L, 40L, 60L, 90L, 1500L, 3000L)) {
      CompletableFuture<RestoreReport> result = steps.startRestore(backup, null, false);
      fleet.simulation.runFor(millis + 1);
      fleet.simulation.getNode("hq-1").crash();
      assertThat(result).isNotDone();
    }

    assertThat(steps.runRestore(backup, null, /* acceptsGap= */ false).isExact()).isTrue();
    steps.startMembers();

    assertThat(getRestores("hq-1").findLatest().generation()).isGreaterThan(1);
    assertThat(steps.waitForCommonStock()).isEqualTo(101);
  }

  @Test
  void siteBeyondTheWitnessesProvesAGapAndALaterRestoreKeepsItOpen() {
    startFleet(Map.of());
    Path backup = steps.takeBackup();
    long lostCsn = commitWithoutWitnesses();
    steps.destroyGroup();
    WITNESSES.forEach(fleet.cluster::startNode);

    RestoreReport report = steps.runRestore(backup, null, /* acceptsGap= */ false);
    steps.startMembers();

    assertThat(report.isExact()).isFalse();
    assertThat(report.gapReasons()).anyMatch(reason -> reason.startsWith(NODE_A + " is at CSN"));
    assertThat(report.forkCsn()).isLessThan(lostCsn);
    assertThat(getRestores("hq-1").awaitsAuthorization()).isTrue();
    SimulatedCluster.SITES.forEach(fleet::cutSite);
    assertThat(steps.destroyAndRestoreGroup(backup).hasGap()).isTrue();
    assertThat(getRestores("hq-1").awaitsAuthorization()).isTrue();
  }

  @Test
  void restoreIsNotCalledExactWithoutTheSitesPositions() {
    startFleet(Map.of());
    Path backup = steps.takeBackup();
    SimulatedCluster.SITES.forEach(fleet::cutSite);

    RestoreReport report = steps.destroyAndRestoreGroup(backup);

    assertThat(report.isExact()).isFalse();
    assertThat(report.hasGap()).isFalse();
    fleet.simulation.getNetwork().healAll();
    assertThat(steps.waitForCommonStock()).isEqualTo(100);
  }

  @Test
  void fullWitnessesRefuseTheRestoreBeforeAnyClaim() {
    startFleet(Map.of());
    Path backup = steps.takeBackup();
    steps.addStock("hq-2", 1);
    steps.destroyGroup();
    for (String name : List.of("witness-1", "witness-2")) {
      fleet.getDisk(name).setCapacityBytes(fleet.getDisk(name).getUsedBytes("") + 4096);
    }
    fleet.simulation.runFor(1000);

    assertThatThrownBy(() -> steps.runRestore(backup, null, /* acceptsGap= */ false))
        .hasMessageContaining("witness-1 is full");
    assertThat(listPromises()).containsOnly(0);

    WITNESSES.forEach(name -> fleet.getDisk(name).clearFaults());
    fleet.simulation.runFor(1000);
    RestoreReport report = steps.runRestore(backup, null, /* acceptsGap= */ false);
    assertThat(report.isExact()).isTrue();
    assertThat(report.replay().lastEntryMillis()).isPositive();
  }

  @Test
  void backupOfLostCommitsIsRefusedBeforeAnyClaim() {
    startFleet(Map.of());
    Path backup = steps.takeBackup();
    var _ = commitWithoutWitnesses();
    Path abandoned = steps.takeBackup();
    steps.destroyGroup();
    WITNESSES.forEach(fleet.cluster::startNode);
    assertThat(steps.runRestore(backup, null, /* acceptsGap= */ false).hasGap()).isTrue();
    steps.startMembers();
    new RestoreRunbook(fleet, backup).confirmGap(5);
    steps.destroyGroup();

    assertThatThrownBy(() -> steps.runRestore(abandoned, null, /* acceptsGap= */ true))
        .hasMessageContaining("is not a prefix of the witnesses' log");
    assertThat(listPromises()).containsOnly(1);
  }

  @Test
  void backupBeyondTheWitnessesIsKeptAndReportedAsAGap() {
    startFleet(Map.of());
    long csn = commitWithoutWitnesses();
    Path backup = steps.takeBackup();
    steps.destroyGroup();
    WITNESSES.forEach(fleet.cluster::startNode);

    RestoreReport report = steps.runRestore(backup, null, /* acceptsGap= */ false);
    steps.startMembers();

    assertThat(report.forkCsn()).isGreaterThanOrEqualTo(csn);
    assertThat(report.gapReasons()).singleElement().asString().contains("without its witnesses");
  }

  @Test
  void oneWitnessNeedsConsentAndStillSuppliesItsLog() {
    startFleet(Map.of());
    Path backup = steps.takeBackup();
    long csn = steps.addStock("hq-2", 1).csn();
    fleet.simulation.runFor(500);
    steps.destroyGroup();
    List.of("witness-1", "witness-2").forEach(fleet::wipeNode);
    fleet.cluster.startNode("witness-1");

    assertThatThrownBy(() -> steps.runRestore(backup, null, /* acceptsGap= */ false))
        .hasMessageContaining("--accept-gap");
    RestoreReport report = steps.runRestore(backup, null, /* acceptsGap= */ true);
    assertThat(report.hasGap()).isTrue();
    assertThat(report.forkCsn()).isGreaterThanOrEqualTo(csn);

    fleet.killNodes(WITNESSES);
    SimulatedCluster.COMMIT_NODES.forEach(fleet.cluster::startNode);
    fleet.simulation.runFor(15_000);
    assertThat(SimulatedCluster.COMMIT_NODES).noneMatch(fleet.cluster::isReady);
    WITNESSES.forEach(fleet.cluster::startNode);
    steps.startMembers();
    steps.waitUntilProtected();
    assertThat(fleet.readStock("hq-1", ReadView.LATEST)).isEqualTo(101);
  }

  @Test
  void acceptedGapDoesNotOverwriteWitnessesThatWereOnlyDown() {
    startFleet(Map.of());
    Path backup = steps.takeBackup();
    steps.addStock("hq-2", 1);
    steps.destroyGroup();
    fleet.killNodes(WITNESSES);
    assertThat(steps.runRestore(backup, null, /* acceptsGap= */ true).hasGap()).isTrue();
    WITNESSES.forEach(fleet.cluster::startNode);
    CompletableFuture<Throwable> failure = new CompletableFuture<>();
    fleet.simulation.getNode("hq-1").setFailureHandler(failure::complete);

    fleet.cluster.startNode("hq-1");
    fleet.waitUntil(failure::isDone);

    assertThat(failure.join()).hasMessageContaining("restore again while that witness runs");
    assertThat(steps.destroyAndRestoreGroup(backup).isExact()).isTrue();
    assertThat(fleet.readStock("hq-1", ReadView.LATEST)).isEqualTo(101);
  }

  @Test
  void acceptedGapReusesNoGenerationThatOnlyTheSitesRemember() {
    startFleet(Map.of());
    Path backup = steps.takeBackup();
    steps.destroyGroup();
    assertThat(steps.runRestore(backup, null, /* acceptsGap= */ false).isExact()).isTrue();
    steps.destroyGroup();
    WITNESSES.forEach(fleet::wipeNode);
    WITNESSES.forEach(fleet.cluster::startNode);

    assertThat(steps.runRestore(backup, null, /* acceptsGap= */ true).hasGap()).isTrue();
    steps.startMembers();

    assertThat(getRestores("hq-1").findLatest().generation()).isEqualTo(2);
  }

  @Test
  void drillChangesNeitherTheWitnessesNorTheArchive() throws IOException {
    Path archive = Files.createDirectory(directory.resolve("archive"));
    startFleet(createArchiveSettings(archive));
    // A digest of a range that starts before the backup is not compared.
    fleet.simulation.runFor(2000);
    Path backup = steps.takeBackup();
    long csn = steps.addStock("hq-2", 1).csn();
    fleet.simulation.runFor(5000);
    Map<Path, Long> archiveSizes = listSizes(archive);

    BackupDrill.Report report = steps.runDrill(backup);

    assertThat(report.endCsn()).isGreaterThanOrEqualTo(csn);
    assertThat(report.replay().digestCount()).isPositive();
    assertThat(listPromises()).containsOnly(0);
    assertThat(listSizes(archive)).isEqualTo(archiveSizes).isNotEmpty();
    assertThat(Histories.getGeneration(steps.addStock("hq-2", 1).csn())).isZero();
  }

  @Test
  void digestsExposeABackupWhoseStateIsWrong() {
    startFleet(Map.of());
    fleet.simulation.runFor(2000);
    Path backup = steps.takeBackup();
    fleet.commitWrite(
        "hq-2",
        WriteRequest.createCall(
            "reservation",
            1,
            "reserve_stock",
            Map.of("partition", "global", "sku", "bolt", "reservation_id", "r", "quantity", 5)));
    fleet.simulation.runFor(2000);
    SimulatedDisk disk = new SimulatedDisk(1);
    var _ = Backups.installBackup(backup, disk);
    try (CommittedStore store = CommitState.openStore(disk, PipelineSettings.DEFAULTS)) {
      Position position = store.getPosition();
      store.apply(
          List.of(new Effect(RecordKey.of("global", "stock/bolt"), position.getCsn(), null)),
          position);
      store.flush();
    }
    try (CommitState state =
        new CommitState(
            disk,
            fleet.cluster.getCommitSettings().pipeline(),
            WriteLogSettings.DEFAULTS,
            Metrics.DISCARDING)) {
      state.createCheckpoint("checkpoint");
    }
    Path wrong = directory.resolve("wrong");
    var _ = Backups.writeBackup(disk, "checkpoint", wrong, null, TransferControl.NONE);

    assertThatThrownBy(() -> steps.runDrill(wrong)).hasMessageContaining("other verdicts");
    steps.destroyGroup();
    assertThatThrownBy(() -> steps.runRestore(wrong, null, /* acceptsGap= */ false))
        .hasMessageContaining("other verdicts");
    assertThat(steps.destroyAndRestoreGroup(backup).isExact()).isTrue();
    assertThat(steps.waitForCommonStock()).isEqualTo(95);
  }

  @Test
  void archiveLeadsFromABackupToTheWitnessesLogAndAcrossRestores() throws IOException {
    Path archive = Files.createDirectory(directory.resolve("archive"));
    startFleet(createArchiveSettings(archive));
    Path oldest = steps.takeBackup();
    steps.addStock("hq-2", 1);
    fleet.simulation.runFor(3000);
    // The archive lacks this write, so the restored group has to add it.
    steps.addStock("hq-2", 2);
    steps.destroyAndRestoreGroup(oldest);
    steps.addStock("hq-2", 4);
    fleet.simulation.runFor(3000);
    steps.destroyGroup();
    WITNESSES.forEach(fleet::wipeNode);
    WITNESSES.forEach(fleet.cluster::startNode);
    assertThat(steps.runRestore(oldest, archive, /* acceptsGap= */ true).hasGap()).isTrue();
    steps.startMembers();
    assertThat(fleet.readStock("hq-1", ReadView.LATEST)).isEqualTo(107);
    steps.waitUntilProtected();
    steps.destroyGroup();

    Path moved = Files.move(archive, directory.resolve("moved"));
    assertThatThrownBy(() -> steps.runRestore(oldest, null, /* acceptsGap= */ false))
        .hasMessageContaining("witnesses' log");
    RestoreReport report = steps.runRestore(oldest, moved, /* acceptsGap= */ false);
    steps.startMembers();

    assertThat(Histories.getGeneration(report.forkCsn())).isEqualTo(2);
    assertThat(fleet.readStock("hq-1", ReadView.LATEST)).isEqualTo(107);
  }

  private SimulatedCluster.Answer<FleetChangePage> readFleetChanges(String member, long afterCsn) {
    List<SimulatedCluster.Answer<FleetChangePage>> answers = new ArrayList<>();
    fleet.cluster.<FleetChangePage>sendRequest(
        member,
        5000,
        (service, responder) ->
            service
                .getFleetReads()
                .listChanges(
                    RestoreOperator.CONTEXT,
                    new FleetChangeRequest(afterCsn, null, 100, 0),
                    responder),
        answers::add);
    fleet.waitUntil(() -> !answers.isEmpty());
    return answers.getFirst();
  }

  private void startFleet(Map<String, Object> settings) {
    steps =
        new WitnessedFleet(
            directory,
            SettingsRecords.replaceComponents(SettingsRecords.SMALL_CACHE, settings),
            WitnessSettings.DEFAULTS);
    fleet = steps.fleet;
  }

  private static Map<String, Object> createArchiveSettings(Path archive) {
    return Map.of(
        "writeLog",
        SettingsRecords.replaceComponents(
            WriteLogSettings.DEFAULTS, Map.of("archiveDirectory", archive.toString())));
  }

  /** Leaves the witnesses stopped, and returns the write's CSN. */
  private long commitWithoutWitnesses() {
    fleet.killNodes(WITNESSES);
    steps.suspendProtection();
    long csn = steps.addStock(NODE_A, 1).csn();
    fleet.simulation.runFor(1000);
    return csn;
  }

  private Restores getRestores(String name) {
    return fleet.cluster.findService(name).getCatalog().getRestores();
  }

  private long getAppliedIndex() {
    return (Long) WitnessAudit.getDetails(fleet.getStatus("hq-1"), "group").get("applied_index");
  }

  private List<Integer> listPromises() {
    return WITNESSES.stream()
        .map(name -> fleet.cluster.findWitnessStatus(name).promisedGeneration())
        .toList();
  }

  /** Returns each logged write's id, CSN and outcome, from a member that no restore runs on. */
  private List<String> readLog() {
    fleet.simulation.runFor(500);
    LogPage page =
        fleet.sendRequest(
            "hq-4",
            (service, responder) ->
                service.readLog(
                    NodePair.CONTEXT,
                    new LogRequest(0, 1000, 0, LogFilter.ALL),
                    result -> result,
                    responder));
    return page.writes().stream()
        .map(
            logged ->
                "%s %d %s"
                    .formatted(
                        logged.write().getSessionKey(),
                        logged.verdict().csn(),
                        logged.verdict().outcome()))
        .toList();
  }

  private WatchPage readWatch(String name, @Nullable WatchCursor cursor) {
    WatchRequest request =
        new WatchRequest(RecordKey.of("global", "stock/"), ReadView.COMMITTED, cursor, 0);
    return fleet.sendRequest(
        name, (service, responder) -> service.watchRecords(NodePair.CONTEXT, request, responder));
  }

  private static Map<Path, Long> listSizes(Path root) throws IOException {
    try (Stream<Path> paths = Files.walk(root)) {
      return paths
          .filter(Files::isRegularFile)
          .collect(Collectors.toMap(path -> path, path -> path.toFile().length()));
    }
  }
}
