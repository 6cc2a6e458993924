package io.oxbow.simulator;

import static io.oxbow.simulator.RecoveryCluster.NODE_A;
import static io.oxbow.simulator.SimulatedCluster.COMMIT_NODES;
import static io.oxbow.simulator.SimulatedCluster.WITNESSES;
import static io.oxbow.testkit.ExpectedFailure.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oxbow.commit.BackupDirectory;
import io.oxbow.commit.BackupDirectory.StoredBackup;
import io.oxbow.commit.CommitNode;
import io.oxbow.commit.PendingRestore;
import io.oxbow.commit.archive.ArchiveReplay;
import io.oxbow.commit.restore.GroupRestore;
import io.oxbow.commit.restore.RestoreReport;
import io.oxbow.commit.restore.RestoreSources;
import io.oxbow.commit.settings.BackupSettings;
import io.oxbow.commit.settings.WriteLogSettings;
import io.oxbow.engine.catalog.Histories;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.service.ReadView;
import io.oxbow.testkit.SimulatedDisk;
import io.oxbow.witness.WitnessSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A restore keeps every commit of which a witness, a retained backup or the archive has evidence,
 * also when it is repeated. Witnesses whose disks are rolled back stand for a group that ran
 * without them.
 */
final class RestorePlanTest {
  private static final List<String> SURVIVORS = COMMIT_NODES.subList(0, 3);

  private final Map<String, Object> settings = new HashMap<>();
  @TempDir private Path directory;
  private WitnessedFleet steps;
  private RecoveryCluster fleet;
  private Path backup;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void secondRestoreTakesTheCommitsOfTheThirdWitness(boolean startsGroup) {
    startFleet();
    restoreWithoutThirdWitness();
    fleet.cluster.startNode("witness-3");
    if (startsGroup) {
      steps.startMembers();
      steps.waitUntilProtected();
      assertThat(steps.waitForCommonStock()).isEqualTo(100);
    }

    RestoreReport report = steps.destroyAndRestoreGroup(backup);

    assertThat(readStock()).isEqualTo(130);
    assertThat(report.sources().setAsideGenerations()).containsExactly(1);
    // The sites have followed the generation that is set aside.
    assertThat(report.hasGap()).isEqualTo(startsGroup);
    if (startsGroup) {
      confirmGap();
    }
    steps.addStock(NODE_A, 1);
    assertThat(steps.waitForCommonStock()).isEqualTo(131);
    steps.waitUntilProtected();
    fleet.killNodes(List.of("witness-3"));
    assertThat(steps.destroyAndRestoreGroup(backup).isExact()).isTrue();
    assertThat(readStock()).isEqualTo(131);
  }

  @Test
  void generationThatHasCommittedStaysAndTheReportNamesWhatItLacks() {
    startFleet();
    restoreWithoutThirdWitness();
    steps.startMembers();
    steps.addStock("hq-2", 1);
    fleet.cluster.startNode("witness-3");
    steps.waitUntilProtected();
    fleet.simulation.runFor(2000);

    RestoreReport report = steps.destroyAndRestoreGroup(backup);

    assertThat(readStock()).isEqualTo(101);
    assertThat(report.sources().omittedCommits())
        .singleElement()
        .asString()
        .contains("generation 0");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void secondRestoreTakesTheCommitsOfTheArchive(boolean startsGroup) throws IOException {
    Path archive = configureArchive();
    startFleet();
    loseGroupAfter(() -> steps.addStock("hq-2", 30));
    Path unmounted = Files.move(archive, directory.resolve("unmounted"));
    RestoreReport first = steps.runRestore(backup, null, /* acceptsGap= */ false);
    assertThat(first.hasGap()).isTrue();
    assertThat(first.sources().unreadSources()).singleElement().asString().contains("no archive");
    Files.move(unmounted, archive);
    if (startsGroup) {
      steps.startMembers();
      fleet.simulation.runFor(3000);
    }
    steps.destroyGroup();

    assertThat(steps.runRestore(backup, archive, /* acceptsGap= */ false).hasGap()).isTrue();
    steps.startMembers();
    confirmGap();

    assertThat(steps.waitForCommonStock()).isEqualTo(130);
    fleet.simulation.runFor(3000);
    assertThat(steps.destroyAndRestoreGroup(backup).isExact()).isTrue();
    assertThat(readStock()).isEqualTo(130);
  }

  @Test
  void secondRestoreTakesTheCommitsOfANamedBackup() {
    startFleet();
    List<Path> later = new ArrayList<>();
    loseGroupAfter(
        () -> {
          steps.addStock("hq-2", 30);
          later.add(steps.takeBackup());
        });
    steps.destroyAndRestoreGroup(backup);

    assertThat(steps.destroyAndRestoreGroup(later.getFirst()).hasGap()).isTrue();
    confirmGap();

    assertThat(steps.waitForCommonStock()).isEqualTo(130);
  }

  @Test
  void configuredArchiveIsReadWithoutAnOption() throws IOException {
    var _ = configureArchive();
    startFleet();
    SimulatedCluster.SITES.forEach(fleet::cutSite);
    loseGroupAfter(() -> steps.addStock("hq-2", 30));

    assertThat(steps.runRestore(backup, null, /* acceptsGap= */ false).hasGap()).isTrue();
    steps.startMembers();

    assertThat(readStock()).isEqualTo(130);
  }

  @Test
  void newerRetainedBackupIsUsedAndNoneIsPrunedBeforeTheConfirmation() throws IOException {
    Path backups = startFleetWithSchedule();
    SimulatedCluster.SITES.forEach(fleet::cutSite);
    loseGroupAfter(
        () -> {
          long csn = steps.addStock("hq-2", 30).csn();
          fleet.waitUntil(() -> BackupDirectory.listBackups(backups).getLast().csn() >= csn);
        });
    List<StoredBackup> retained = BackupDirectory.listBackups(backups);
    assertThat(retained.getFirst().csn()).isLessThan(retained.getLast().csn());

    assertThat(steps.runRestore(retained.getFirst().path(), null, false).hasGap()).isTrue();
    steps.startMembers();

    assertThat(readStock()).isEqualTo(130);
    fleet.simulation.runFor(40_000);
    assertThat(BackupDirectory.listBackups(backups)).containsAll(retained);
    fleet.simulation.getNetwork().healAll();
    confirmGap();
    fleet.waitUntil(() -> !Files.exists(retained.getLast().path()));
  }

  @Test
  void secondRestoreSetsTheCatalogChangesOfAnUnconfirmedGapAside() {
    startFleet();
    loseGroupAfter(() -> steps.addStock(NODE_A, 30));
    RestoreReport first = steps.runRestore(backup, null, /* acceptsGap= */ false);
    steps.startMembers();
    fleet.commitWrite(
        "hq-2",
        WriteRequest.createCall(
            "revocation", 1, "revoke", Map.of("principal", "bob", "all_pending_writes", true)));

    RestoreReport second = steps.destroyAndRestoreGroup(backup);

    assertThat(second.forkCsn()).isEqualTo(first.forkCsn());
    assertThat(second.sources().setAsideGenerations()).containsExactly(1);
    assertThat(fleet.cluster.findService("hq-1").getCatalog().isPrincipalRevoked("bob")).isFalse();
    confirmGap();
    assertThat(steps.waitForCommonStock()).isEqualTo(130);
    assertThat(Histories.getGeneration(steps.destroyAndRestoreGroup(backup).forkCsn()))
        .isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void blockedConfirmationLeavesTheGenerationProvisional(boolean hasSchedule) throws IOException {
    settings.put("backup", new BackupSettings(8000, 3));
    startFleet();
    loseGroupAfter(
        () -> {
          revokePrincipal("ana");
          steps.addStock(NODE_A, 30);
        });
    if (hasSchedule) {
      fleet.cluster.setBackupDirectory(Files.createDirectory(directory.resolve("scheduled")));
    }
    RestoreReport first = steps.destroyAndRestoreGroup(backup);
    RestoreRunbook runbook = new RestoreRunbook(fleet, backup);
    fleet.simulation.runFor(5000);
    runbook.submitConfirmation(5);
    if (hasSchedule) {
      waitForNextBackup(directory.resolve("scheduled"));
    }
    fleet.simulation.runFor(10_000);
    assertThat(runbook.runCommand("gap-status", Map.of())).containsEntry("serves_sites", false);

    RestoreReport second = steps.destroyAndRestoreGroup(backup);

    assertThat(second.sources().setAsideGenerations()).containsExactly(1);
    assertThat(second.forkCsn()).isEqualTo(first.forkCsn());
    revokePrincipal("ana");
    confirmGap();
    assertThat(steps.waitForCommonStock()).isEqualTo(130);
  }

  @Test
  void backupOfAnUnconfirmedGapDoesNotHideArchivedCommits() throws IOException {
    Path archive = configureArchive();
    Path backups = startFleetWithSchedule();
    long firstCsn = steps.addStock("hq-2", 10).csn();
    long lastCsn = steps.addStock("hq-2", 30).csn();
    fleet.simulation.runFor(2000);
    destroyGroupAndWitnesses();
    assertThat(steps.runRestoreThroughCsn(backup, archive, firstCsn).forkCsn()).isEqualTo(firstCsn);
    steps.startMembers();
    fleet.waitUntil(() -> BackupDirectory.listBackups(backups).getLast().csn() > lastCsn);
    destroyGroupAndWitnesses();

    assertThat(steps.runRestoreThroughCsn(backup, archive, lastCsn).forkCsn()).isEqualTo(lastCsn);
    steps.destroyGroup();
    RestoreSources sources =
        new RestoreSources(backup, backups, new ArchiveReplay(archive, lastCsn), "");
    assertThat(restoreWithoutWitnesses(sources).forkCsn()).isEqualTo(lastCsn);
  }

  @Test
  void retainedBackupDoesNotReplaceANamedOneOfAnotherBranch() throws IOException {
    settings.put("backup", new BackupSettings(8000, 3));
    startFleet();
    List<Path> lost = new ArrayList<>();
    loseGroupAfter(
        () -> {
          steps.addStock("hq-2", 30);
          lost.add(steps.takeBackup());
        });
    Path backups = Files.createDirectory(directory.resolve("scheduled"));
    fleet.cluster.setBackupDirectory(backups);
    steps.destroyAndRestoreGroup(backup);
    confirmGap();
    waitForNextBackup(backups);
    destroyGroupAndWitnesses();

    assertThatThrownBy(() -> steps.runRestore(lost.getFirst(), null, /* acceptsGap= */ true))
        .hasMessageContaining("lacks commits of the named backup");
    assertThatThrownBy(
            () -> restoreWithoutWitnesses(new RestoreSources(lost.getFirst(), backups, null, "")))
        .hasMessageContaining("lacks commits of the named backup");

    Files.move(backups, directory.resolve("moved"));
    assertThat(steps.runRestore(lost.getFirst(), null, /* acceptsGap= */ true).hasGap()).isTrue();
    steps.startMembers();
    assertThat(readStock()).isEqualTo(130);
  }

  @Test
  void lastWitnessIsBridgedByTheArchiveOrNamedInARefusal() throws IOException {
    Path archive = configureArchive();
    startFleet();
    // The witnesses' log now starts after the first backup.
    steps.addStock("hq-2", 1);
    Path later = steps.takeBackup();
    steps.destroyGroup();
    WITNESSES.forEach(fleet::wipeNode);
    WITNESSES.forEach(fleet.cluster::startNode);
    assertThat(steps.runRestore(later, null, /* acceptsGap= */ true).hasGap()).isTrue();
    steps.startMembers();
    confirmGap();
    steps.waitUntilProtected();
    fleet.simulation.runFor(3000);
    Path unmounted = Files.move(archive, directory.resolve("unmounted"));
    long csn = steps.addStock("hq-2", 30).csn();
    fleet.simulation.runFor(500);
    steps.destroyGroup();
    WITNESSES.subList(0, 2).forEach(fleet::wipeNode);

    assertThatThrownBy(() -> steps.runRestore(backup, null, /* acceptsGap= */ true))
        .hasMessageContaining("no witness has entry");
    assertThat(steps.runRestore(backup, unmounted, /* acceptsGap= */ true).forkCsn())
        .isGreaterThanOrEqualTo(csn);
  }

  @Test
  void archiveLeadsAcrossAGenerationThatNeverRan() throws IOException {
    Path archive = configureArchive();
    startFleet();
    steps.destroyGroup();
    assertThat(steps.runRestore(backup, null, /* acceptsGap= */ false).isExact()).isTrue();
    steps.destroyAndRestoreGroup(backup);
    long csn = steps.addStock("hq-2", 30).csn();
    fleet.simulation.runFor(3000);
    steps.destroyGroup();
    WITNESSES.forEach(fleet::wipeNode);

    assertThat(steps.runRestore(backup, archive, /* acceptsGap= */ true).forkCsn())
        .isGreaterThanOrEqualTo(csn);
  }

  @Test
  void refusedArchiveFencesNothing() throws IOException {
    startFleet();
    Path empty = Files.createDirectory(directory.resolve("empty"));
    fleet.wipeNode("hq-1");

    assertThatThrownBy(() -> steps.runRestore(backup, empty, /* acceptsGap= */ false))
        .hasMessageContaining("holds no archive");

    assertThat(WITNESSES)
        .allMatch(name -> fleet.cluster.findWitnessStatus(name).promisedGeneration() == 0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void revokedWitnessDoesNotCount(boolean isRevokedInBackup) {
    checkFirstWitnessDoesNotCount("principal", "node:witness-1", isRevokedInBackup);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void witnessWithRevokedCertificateDoesNotCount(boolean isRevokedInBackup) {
    checkFirstWitnessDoesNotCount("credential_id", "certificate-of-witness-1", isRevokedInBackup);
  }

  private void checkFirstWitnessDoesNotCount(
      String argumentName, String revokedName, boolean isRevokedInBackup) {
    startFleet();
    fleet.commitWrite(
        "hq-2",
        WriteRequest.createCall(
            "revocation",
            1,
            "revoke",
            Map.of(argumentName, revokedName, "all_pending_writes", false)));
    Path named = isRevokedInBackup ? steps.takeBackup() : backup;
    steps.addStock("hq-2", 30);
    steps.destroyGroup();
    fleet.killNodes(List.of("witness-3"));

    assertThatThrownBy(() -> steps.runRestore(named, null, /* acceptsGap= */ false))
        .hasMessageContaining("the revoked [witness-1] were not asked");

    fleet.cluster.startNode("witness-3");
    assertThat(steps.runRestore(named, null, /* acceptsGap= */ false).unusedWitnesses())
        .containsExactly("witness-1");
    assertThat(fleet.cluster.findWitnessStatus("witness-1").promisedGeneration()).isZero();
    steps.startMembers();
    assertThat(readStock()).isEqualTo(130);
  }

  /** The first restore takes a receipt from a backup, from the archive, or from nowhere. */
  @ParameterizedTest
  @ValueSource(strings = {"backup", "archive", "none"})
  void returningWitnessesShowOnlyWhatARestoreWithoutThemLeftOut(String source) throws IOException {
    Path archive = configureArchive();
    startFleet();
    SimulatedCluster.SITES.forEach(fleet::cutSite);
    steps.addStock("hq-2", 30);
    Path named = source.equals("backup") ? steps.takeBackup() : backup;
    if (!source.equals("backup")) {
      fleet.simulation.runFor(3000);
    }

    RestoreReport report =
        restoreWithoutAndThenWithWitnesses(
            named, source.equals("archive") ? archive.toString() : "");

    assertThat(readStock()).isEqualTo(source.equals("none") ? 101 : 131);
    assertThat(report.sources().omittedCommits())
        .filteredOn(clause -> clause.startsWith("a witness has entries"))
        .hasSize(source.equals("none") ? 1 : 0)
        .noneMatch(clause -> clause.contains("entries 1 to"));
  }

  @Test
  void archivedCommitAfterTheLastDigestOfAWitnessIsNoOmission() throws IOException {
    Path archive = configureArchive();
    startFleet();
    SimulatedCluster.SITES.forEach(fleet::cutSite);
    steps.addStock("hq-2", 30);
    fleet.killNodes(WITNESSES);
    fleet.simulation.runFor(3000);

    RestoreReport report = restoreWithoutAndThenWithWitnesses(backup, archive.toString());

    assertThat(readStock()).isEqualTo(131);
    expectFailure(
        "returning-witness-shows-false-omission",
        () -> assertThat(report.sources().omittedCommits()).isEmpty());
  }

  /** Adds one unit between the restores, and returns the report of the second. */
  private RestoreReport restoreWithoutAndThenWithWitnesses(Path named, String archive) {
    steps.destroyGroup();
    fleet.killNodes(WITNESSES);
    RestoreSources sources = new RestoreSources(named, null, null, archive);
    var _ =
        GroupRestore.restoreWithoutWitnesses(fleet.getDisk("hq-1"), sources, COMMIT_NODES, 1, 1);
    PendingRestore.read(fleet.getDisk("hq-1")).startHistory(fleet.getDisk("hq-1"));
    fleet.simulation.getNetwork().healAll();
    WITNESSES.forEach(fleet.cluster::startNode);
    steps.startMembers();
    confirmGap();
    steps.addStock("hq-2", 1);
    steps.waitUntilProtected();
    return steps.destroyAndRestoreGroup(steps.takeBackup());
  }

  @Test
  void drillRefusesFullWitnesses() {
    startFleet();
    for (String name : WITNESSES) {
      fleet.getDisk(name).setCapacityBytes(fleet.getDisk(name).getUsedBytes("") + 4096);
    }
    fleet.simulation.runFor(1000);

    assertThatThrownBy(() -> steps.runDrill(backup)).hasMessageContaining("witness-1 is full");
  }

  @Test
  void generationOfAnOverrideThatOnlyTheArchiveKnowsIsNotUsedAgain() throws IOException {
    Path archive = configureArchive();
    startFleet();
    SimulatedCluster.SITES.forEach(fleet::cutSite);
    loseGroupAfter(
        () -> {
          fleet.killNodes(COMMIT_NODES);
          overrideSurvivors();
          steps.addStock("hq-2", 30);
          fleet.simulation.runFor(20_000);
        });

    assertThat(steps.runRestore(backup, archive, /* acceptsGap= */ false).hasGap()).isTrue();
    steps.startMembers();

    assertThat(Histories.getGeneration(fleet.getStatus("hq-1").csn())).isEqualTo(2);
    assertThat(readStock()).isEqualTo(130);
  }

  /** Without two witnesses, the member chooses its generation when it starts. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void generationOfAnOverrideWithoutWitnessesIsNotUsedAgain(boolean losesWitnesses)
      throws IOException {
    Path backups = startFleetWithSchedule();
    overrideWithoutWitnesses();
    long lostCsn = steps.addStock("hq-2", 30).csn();
    steps.destroyGroup();
    assertThat(BackupDirectory.listBackups(backups))
        .allMatch(stored -> Histories.getGeneration(stored.csn()) == 0);
    if (losesWitnesses) {
      WITNESSES.forEach(fleet::wipeNode);
    }
    WITNESSES.forEach(fleet.cluster::startNode);
    fleet.simulation.getNetwork().healAll();

    assertThat(steps.runRestore(backup, null, losesWitnesses).hasGap()).isTrue();
    steps.startMembers();

    assertThat(Histories.getGeneration(lostCsn)).isEqualTo(1);
    assertThat(Histories.getGeneration(fleet.getStatus("hq-1").csn())).isEqualTo(2);
  }

  @Test
  void overrideWithoutWitnessesAdmitsNoWriteUntilTheBackupDirectoryHasItsGeneration()
      throws IOException {
    Path backups = startFleetWithSchedule();
    Path unmounted = Files.move(backups, directory.resolve("unmounted"));
    overrideWithoutWitnesses();
    fleet.simulation.getNetwork().healAll();
    fleet.submitWrite(NODE_A, RecoveryCluster.createReceipt("waiting", 1, 30), 0);

    fleet.simulation.runFor(20_000);
    assertThat(fleet.getStatus("hq-1").csn()).isEqualTo(Histories.getStartCsn(1));

    Files.move(unmounted, backups);
    fleet.waitUntil(() -> fleet.getStatus(NODE_A).tentativeCount() == 0);
    assertThat(readStock()).isEqualTo(130);
  }

  @Test
  void overrideWithoutWitnessesDoesNotWaitForARunningBackup() throws IOException {
    startFleetWithSchedule();
    for (String member : COMMIT_NODES) {
      fleet.simulation.getNode(member).setLoopDelayMillis("commit-backup-schedule", 3_600_000);
    }
    overrideWithoutWitnesses();
    fleet.simulation.getNetwork().healAll();
    fleet.submitWrite(NODE_A, RecoveryCluster.createReceipt("waiting", 1, 30), 0);

    fleet.simulation.runFor(20_000);

    assertThat(fleet.getStatus(NODE_A).tentativeCount()).isZero();
  }

  /** The lost branch ends before, or after, the end of the witnesses' log. */
  @ParameterizedTest
  @ValueSource(ints = {1, 60})
  void backupOfABranchThatAnOverrideHasLostIsRefused(int lostWriteCount) {
    startFleet();
    Map<String, SimulatedDisk> disks = copyMembersAndWitnesses();
    commitWrites(lostWriteCount);
    Path lost = steps.takeBackup();
    fleet.killNodes(COMMIT_NODES);
    rollBackDisks(disks, COMMIT_NODES);
    rollBackDisks(disks, WITNESSES);
    WITNESSES.forEach(fleet.cluster::startNode);
    overrideSurvivors();
    steps.addStock("hq-2", 1000);
    steps.destroyGroup();

    assertThatThrownBy(() -> steps.runRestore(lost, null, /* acceptsGap= */ false))
        .hasMessageContaining("an override of the restart rule has lost commits");
    steps.destroyAndRestoreGroup(backup);
    assertThat(readStock()).isEqualTo(1100);
  }

  @Test
  void longerLogOfABranchThatAnOverrideHasLostIsRefused() {
    startFleet();
    Map<String, SimulatedDisk> disks = copyMembersAndWitnesses();
    commitWrites(60);
    fleet.killNodes(COMMIT_NODES);
    fleet.killNodes(WITNESSES);
    rollBackDisks(disks, COMMIT_NODES);
    rollBackDisks(disks, WITNESSES.subList(0, 2));
    WITNESSES.subList(0, 2).forEach(fleet.cluster::startNode);
    overrideSurvivors();
    steps.addStock("hq-2", 1000);
    steps.destroyGroup();
    fleet.cluster.startNode("witness-3");

    assertThatThrownBy(() -> steps.runRestore(backup, null, /* acceptsGap= */ false))
        .hasMessageContaining("witness-1 and witness-3 differ")
        .hasMessageContaining("witness-2 and witness-3 differ");
    fleet.wipeNode("witness-3");
    steps.destroyAndRestoreGroup(backup);
    assertThat(readStock()).isEqualTo(1100);
  }

  private void revokePrincipal(String principal) {
    fleet.commitWrite(
        "hq-2",
        WriteRequest.createCall(
            "revocation-" + fleet.simulation.getNowMillis(),
            1,
            "revoke",
            Map.of("principal", principal, "all_pending_writes", true)));
  }

  private void waitForNextBackup(Path backups) {
    long csn = fleet.getStatus("hq-1").csn();
    fleet.waitUntil(
        () -> BackupDirectory.listBackups(backups).stream().anyMatch(next -> next.csn() >= csn));
  }

  private void destroyGroupAndWitnesses() {
    steps.destroyGroup();
    WITNESSES.forEach(fleet::wipeNode);
    WITNESSES.forEach(fleet.cluster::startNode);
  }

  private RestoreReport restoreWithoutWitnesses(RestoreSources sources) {
    return GroupRestore.restoreWithoutWitnesses(fleet.getDisk("hq-1"), sources, COMMIT_NODES, 1, 0);
  }

  private Path configureArchive() throws IOException {
    Path archive = Files.createDirectory(directory.resolve("archive"));
    settings.put(
        "writeLog",
        SettingsRecords.replaceComponents(
            WriteLogSettings.DEFAULTS, Map.of("archiveDirectory", archive.toString())));
    return archive;
  }

  private void startFleet() {
    steps =
        new WitnessedFleet(
            directory,
            SettingsRecords.replaceComponents(SettingsRecords.SMALL_CACHE, settings),
            WitnessSettings.DEFAULTS);
    fleet = steps.fleet;
    fleet.simulation.runFor(2000);
    backup = steps.takeBackup();
  }

  private Path startFleetWithSchedule() throws IOException {
    Path backups = Files.createDirectory(directory.resolve("scheduled"));
    settings.put("backup", new BackupSettings(8000, 3));
    startFleet();
    fleet.cluster.setBackupDirectory(backups);
    fleet.killNodes(COMMIT_NODES);
    steps.startMembers();
    fleet.waitUntil(() -> !BackupDirectory.listBackups(backups).isEmpty());
    return backups;
  }

  /** Only the third witness, which stays down, has a receipt of 30 units. No site has seen it. */
  private void restoreWithoutThirdWitness() {
    SimulatedCluster.SITES.forEach(fleet::cutSite);
    Map<String, SimulatedDisk> disks = copyDisks(WITNESSES);
    steps.addStock("hq-2", 30);
    fleet.simulation.runFor(500);
    steps.destroyGroup();
    fleet.killNodes(WITNESSES);
    rollBackDisks(disks, WITNESSES.subList(0, 2));
    WITNESSES.subList(0, 2).forEach(fleet.cluster::startNode);
    fleet.simulation.getNetwork().healAll();
    assertThat(steps.runRestore(backup, null, /* acceptsGap= */ false).unusedWitnesses())
        .containsExactly("witness-3");
  }

  /** The witnesses keep nothing of what {@code action} commits. */
  private void loseGroupAfter(Runnable action) {
    Map<String, SimulatedDisk> disks = copyDisks(WITNESSES);
    action.run();
    fleet.simulation.runFor(3000);
    steps.destroyGroup();
    rollBackDisks(disks, WITNESSES);
    WITNESSES.forEach(fleet.cluster::startNode);
  }

  /** It also cuts the sites off, which would otherwise know the branch that is lost later. */
  private Map<String, SimulatedDisk> copyMembersAndWitnesses() {
    SimulatedCluster.SITES.forEach(fleet::cutSite);
    fleet.simulation.runFor(2000);
    Map<String, SimulatedDisk> disks = new HashMap<>(copyDisks(COMMIT_NODES));
    disks.putAll(copyDisks(WITNESSES));
    return disks;
  }

  private Map<String, SimulatedDisk> copyDisks(List<String> names) {
    return names.stream()
        .collect(Collectors.toMap(name -> name, name -> fleet.getDisk(name).copy()));
  }

  private void rollBackDisks(Map<String, SimulatedDisk> disks, List<String> names) {
    for (String name : names) {
      fleet.simulation.getNode(name).kill();
      fleet.getDisk(name).restoreFrom(disks.get(name));
    }
  }

  /** Leaves the sites cut off and the witnesses down. */
  private void overrideWithoutWitnesses() {
    SimulatedCluster.SITES.forEach(fleet::cutSite);
    fleet.killNodes(COMMIT_NODES);
    fleet.killNodes(WITNESSES);
    sendOverrides();
    steps.suspendProtection();
    fleet.waitUntil(() -> SURVIVORS.stream().allMatch(fleet.cluster::isReady));
  }

  private void overrideSurvivors() {
    sendOverrides();
    fleet.waitUntil(() -> SURVIVORS.stream().allMatch(fleet.cluster::isReady));
  }

  private void sendOverrides() {
    SURVIVORS.forEach(fleet.cluster::startNode);
    fleet.simulation.runFor(3000);
    for (String name : SURVIVORS) {
      fleet.<Map<String, Object>>sendRequest(
          name,
          (service, responder) ->
              ((CommitNode) service).runAdminCommand("override-restart-rule", Map.of(), responder));
    }
  }

  private void commitWrites(int count) {
    for (int index = 0; index < count; index++) {
      steps.addStock("hq-2", 1);
    }
  }

  private void confirmGap() {
    new RestoreRunbook(fleet, backup).confirmGap(5);
  }

  private long readStock() {
    return fleet.readStock("hq-1", ReadView.LATEST);
  }
}
