package io.oxbow.simulator;

import static io.oxbow.simulator.RecoveryCluster.NODE_A;
import static io.oxbow.simulator.SimulatedCluster.COMMIT_NODES;
import static io.oxbow.simulator.SimulatedCluster.WITNESSES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oxbow.commit.BackupDirectory;
import io.oxbow.commit.CommitNode;
import io.oxbow.commit.settings.BackupSettings;
import io.oxbow.engine.catalog.Histories;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.service.ReadView;
import io.oxbow.site.SiteSettings;
import io.oxbow.testkit.SimulatedDisk;
import io.oxbow.witness.WitnessSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs those remedies of the table in backups.md that no test of a single rule ends with. */
final class RestoreRemedyTest {
  @TempDir private Path directory;
  private WitnessedFleet steps;
  private RecoveryCluster fleet;
  private Path backup;

  @BeforeEach
  void startFleet() {
    steps =
        new WitnessedFleet(
            directory,
            SettingsRecords.replaceComponents(
                SettingsRecords.SMALL_CACHE, Map.of("backup", new BackupSettings(8000, 3))),
            WitnessSettings.DEFAULTS);
    fleet = steps.fleet;
    fleet.simulation.runFor(2000);
    backup = steps.takeBackup();
  }

  @Test
  void laterBackupLetsAReinstatedWitnessCount() {
    Map<String, Object> principal = Map.of("principal", "node:witness-1");
    fleet.commitWrite("hq-2", WriteRequest.createCall("admin", 1, "revoke", principal));
    Path revoking = steps.takeBackup();
    fleet.commitWrite("hq-2", WriteRequest.createCall("admin", 2, "reinstate", principal));
    steps.waitUntilProtected();
    Path later = steps.takeBackup();
    steps.addStock("hq-2", 30);
    steps.destroyGroup();
    fleet.killNodes(List.of("witness-3"));

    assertRefused(revoking, /* acceptsGap= */ false, "a restore needs two witnesses");

    assertThat(steps.destroyAndRestoreGroup(later).isExact()).isTrue();
    assertThat(steps.waitForCommonStock()).isEqualTo(130);
  }

  @Test
  void higherLogLimitMakesRoomForTheStartRecord() {
    for (int index = 0; index < 100; index++) {
      steps.addStock("hq-2", 1);
    }
    steps.destroyGroup();
    restartWitnesses(new WitnessSettings(1 << 12, WitnessSettings.DEFAULTS.segmentBytes()));

    assertRefused(backup, /* acceptsGap= */ false, "two witnesses must store the start record");

    restartWitnesses(WitnessSettings.DEFAULTS);
    assertThat(steps.destroyAndRestoreGroup(backup).isExact()).isTrue();
    assertThat(steps.waitForCommonStock()).isEqualTo(200);
  }

  @Test
  void newerBackupOrAStoppedWitnessEndsTheRefusalOfAnOldBackup() {
    steps.addStock(NODE_A, 1);
    Path later = steps.takeBackup();
    restoreWithEmptyWitnesses(later);
    steps.addStock(NODE_A, 30);
    steps.destroyGroup();

    assertRefused(backup, /* acceptsGap= */ false, "no witness has entry");
    assertThat(steps.destroyAndRestoreGroup(later).isExact()).isTrue();
    assertThat(steps.waitForCommonStock()).isEqualTo(131);

    steps.destroyGroup();
    WITNESSES.subList(0, 2).forEach(fleet::wipeNode);
    assertRefused(backup, /* acceptsGap= */ true, "no witness has entry");
    fleet.killNodes(List.of("witness-3"));
    assertThat(steps.runRestore(backup, null, /* acceptsGap= */ true).hasGap()).isTrue();
    WITNESSES.forEach(fleet.cluster::startNode);
    steps.startMembers();
    confirmGap();
    steps.waitUntilProtected();
    assertThat(steps.waitForCommonStock()).isEqualTo(131);
  }

  @Test
  void backupOfLostCommitsIsRestoredOnceTheWitnessesAreEmpty() {
    fleet.killNodes(WITNESSES);
    steps.suspendProtection();
    steps.addStock("hq-2", 30);
    Path abandoned = steps.takeBackup();
    steps.destroyGroup();
    WITNESSES.forEach(fleet.cluster::startNode);
    steps.destroyAndRestoreGroup(backup);
    confirmGap();
    steps.destroyGroup();

    assertRefused(abandoned, /* acceptsGap= */ true, "not a prefix of the witnesses' log");
    steps.destroyAndRestoreGroup(backup);
    assertThat(steps.waitForCommonStock()).isEqualTo(100);

    restoreWithEmptyWitnesses(abandoned);
    assertThat(steps.waitForCommonStock()).isEqualTo(130);
  }

  @Test
  void restoreGoesOnOnceADamagedRetainedBackupIsMoved() throws IOException {
    Path backups = startSchedule();
    fleet.killNodes(WITNESSES);
    steps.suspendProtection();
    long csn = steps.addStock("hq-2", 30).csn();
    fleet.waitUntil(() -> BackupDirectory.listBackups(backups).getLast().csn() >= csn);
    steps.destroyGroup();
    WITNESSES.forEach(fleet.cluster::startNode);
    Path damaged = BackupDirectory.listBackups(backups).getLast().path();
    try (var files = Files.list(damaged.resolve("files"))) {
      Files.write(files.sorted().findFirst().orElseThrow(), new byte[] {1});
    }

    assertRefused(backup, /* acceptsGap= */ false, "the retained backup " + damaged);

    Files.move(damaged, directory.resolve("moved"));
    assertThat(steps.destroyAndRestoreGroup(backup).hasGap()).isTrue();
    assertThat(fleet.readStock("hq-1", ReadView.LATEST)).isEqualTo(100);
  }

  @Test
  void refusalOfAProvisionalGenerationNamesTheBackupThatKeepsTheCommits() throws IOException {
    Path backups = startSchedule();
    Path earlier = BackupDirectory.listBackups(backups).getLast().path();
    restoreWithoutThirdWitness(earlier);
    steps.startMembers();
    Path provisional = steps.takeBackup();
    steps.destroyGroup();
    fleet.cluster.startNode("witness-3");

    assertRefused(
        provisional, /* acceptsGap= */ false, "the backup is of generation 1, which lacks commits");
    assertRefused(provisional, /* acceptsGap= */ false, "restore " + earlier);

    steps.destroyAndRestoreGroup(earlier);
    assertThat(fleet.readStock("hq-1", ReadView.LATEST)).isEqualTo(130);
  }

  @Test
  void witnessSetsEntriesAsideOnceItsDiskIsEnlarged() {
    restoreWithoutThirdWitness(backup);
    SimulatedDisk disk = fleet.getDisk("witness-3");
    fleet.cluster.startNode("witness-3");
    fleet.simulation.runFor(100);
    disk.setCapacityBytes(disk.getUsedBytes("") + 4096);
    steps.startMembers();
    steps.addStock("hq-2", 1);
    fleet.simulation.runFor(10_000);
    assertThat(disk.exists("witness-log.set-aside")).isFalse();
    assertThat(fleet.cluster.findWitnessStatus("witness-3").isReady()).isFalse();

    disk.clearFaults();

    steps.waitUntilProtected();
    assertThat(disk.exists("witness-log.set-aside")).isTrue();
  }

  @Test
  void groupThatIsCreatedAgainRunsWithEmptiedWitnesses() {
    steps.destroyAndRestoreGroup(backup);
    steps.destroyGroup();
    WITNESSES.forEach(fleet::wipeNode);
    WITNESSES.forEach(fleet.cluster::startNode);
    long historyId = fleet.simulation.getRandom().nextLong();
    CommitNode.createGroup(fleet.getDisk("hq-1"), COMMIT_NODES, historyId);
    steps.startMembers();
    Administrator administrator = new Administrator(fleet.cluster);
    SimulatedCluster.SITES.forEach(site -> administrator.putSite(site, false));
    fleet.simulation.runFor(15_000);
    assertThat(fleet.readStock(NODE_A, ReadView.COMMITTED)).isEqualTo(100);

    fleet.killNodes(WitnessedFleet.SITE_NODES);
    WitnessedFleet.SITE_NODES.forEach(fleet.cluster.getCsnMonitor()::recordDiskLoss);
    fleet.cluster.setSiteSettings(
        SettingsRecords.replaceComponents(
            SiteSettings.DEFAULTS, Map.of("siteFollowHistoryId", Long.toHexString(historyId))));
    fleet.startNodes(WitnessedFleet.SITE_NODES);
    fleet.simulation.runFor(10_000);

    assertThat(Histories.getGeneration(steps.addStock(NODE_A, 7).csn())).isZero();
    assertThat(steps.waitForCommonStock()).isEqualTo(7);
    steps.waitUntilProtected();
  }

  private void assertRefused(Path named, boolean acceptsGap, String expectedMessage) {
    assertThatThrownBy(() -> steps.runRestore(named, null, acceptsGap))
        .hasMessageContaining(expectedMessage);
  }

  private void restartWitnesses(WitnessSettings settings) {
    fleet.killNodes(WITNESSES);
    fleet.cluster.setWitnessSettings(settings);
    WITNESSES.forEach(fleet.cluster::startNode);
    fleet.simulation.runFor(1000);
  }

  private Path startSchedule() throws IOException {
    Path backups = Files.createDirectory(directory.resolve("scheduled"));
    fleet.cluster.setBackupDirectory(backups);
    fleet.killNodes(COMMIT_NODES);
    steps.startMembers();
    fleet.waitUntil(() -> !BackupDirectory.listBackups(backups).isEmpty());
    return backups;
  }

  private void restoreWithEmptyWitnesses(Path named) {
    steps.destroyGroup();
    WITNESSES.forEach(fleet::wipeNode);
    WITNESSES.forEach(fleet.cluster::startNode);
    assertThat(steps.runRestore(named, null, /* acceptsGap= */ true).hasGap()).isTrue();
    steps.startMembers();
    confirmGap();
    steps.waitUntilProtected();
  }

  /** Only the third witness, which stays down, has receipts of 30 units. No site has seen them. */
  private void restoreWithoutThirdWitness(Path named) {
    SimulatedCluster.SITES.forEach(fleet::cutSite);
    fleet.killNodes(WITNESSES.subList(0, 2));
    steps.suspendProtection();
    for (int index = 0; index < 10; index++) {
      steps.addStock("hq-2", 3);
    }
    fleet.simulation.runFor(500);
    steps.destroyGroup();
    fleet.killNodes(List.of("witness-3"));
    WITNESSES.subList(0, 2).forEach(fleet.cluster::startNode);
    fleet.simulation.getNetwork().healAll();
    assertThat(steps.runRestore(named, null, /* acceptsGap= */ false).unusedWitnesses())
        .containsExactly("witness-3");
  }

  private void confirmGap() {
    new RestoreRunbook(fleet, backup).confirmGap(5);
  }
}
