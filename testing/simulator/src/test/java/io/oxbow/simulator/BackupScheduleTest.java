package io.oxbow.simulator;

import static io.oxbow.simulator.SimulatedCluster.COMMIT_NODES;
import static io.oxbow.simulator.SimulatedCluster.WITNESSES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oxbow.commit.BackupDirectory;
import io.oxbow.commit.BackupDirectory.StoredBackup;
import io.oxbow.commit.CommitNode;
import io.oxbow.commit.CommitSettings;
import io.oxbow.commit.settings.BackupSettings;
import io.oxbow.service.WriteResult;
import io.oxbow.service.WriteSubmission;
import io.oxbow.site.SiteSettings;
import io.oxbow.witness.WitnessSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class BackupScheduleTest {
  private static final long INTERVAL_MILLIS = 4000;

  @TempDir private Path directory;
  private Path backups;
  private WitnessedFleet steps;
  private RecoveryCluster fleet;

  @Test
  void witnessesStayBoundedAndEveryRetainedBackupRestores() throws IOException {
    startFleet(INTERVAL_MILLIS, new WitnessSettings(1 << 20, 4 << 10));
    Path manual = steps.takeBackup();
    Path foreign = Files.createDirectory(backups.resolve("notes"));
    int receiptCount = 0;
    while (fleet.simulation.getNode("witness-1").getMetrics().getCount("witness_appended_bytes")
        < 1200 << 10) {
      List<WriteSubmission> batch = new ArrayList<>();
      while (batch.size() < 100) {
        batch.add(new WriteSubmission(RecoveryCluster.createReceipt("batch", ++receiptCount, 1)));
      }
      fleet.<List<WriteResult>>sendRequest(
          "hq-2",
          (service, responder) -> service.submitWrites(NodePair.CONTEXT, batch, 0, responder));
      fleet.simulation.runFor(400);
      assertThat(fleet.cluster.findWitnessStatus("witness-1").isFull()).isFalse();
    }

    List<StoredBackup> retained = BackupDirectory.listBackups(backups);
    assertThat(retained).hasSize(2);
    assertThat(foreign).exists();
    assertThat(WITNESSES)
        .map(fleet.cluster::findWitnessStatus)
        .allSatisfy(
            status -> {
              assertThat(status.isReady()).isTrue();
              assertThat(status.firstIndex()).isBetween(10L, retained.getFirst().index() + 1);
            });
    steps.destroyGroup();
    assertThatThrownBy(() -> steps.runRestore(manual, null, /* acceptsGap= */ false))
        .hasMessageContaining("use a newer backup");
    assertThat(steps.runRestore(retained.getFirst().path(), null, false).isExact()).isTrue();
    steps.startMembers();
    assertThat(steps.waitForCommonStock()).isEqualTo(100 + receiptCount);
  }

  @Test
  void missingDirectoryAlertsAndIsNotCreated() throws IOException {
    startFleet(INTERVAL_MILLIS, WitnessSettings.DEFAULTS);
    fleet.waitUntil(() -> !BackupDirectory.listBackups(backups).isEmpty());
    Path unmounted = Files.move(backups, directory.resolve("unmounted"));

    fleet.waitUntil(() -> sumGauge("commit_backup_overdue") == 1);
    assertThat(sumGauge("commit_backup_failing")).isEqualTo(1);
    assertThat(backups).doesNotExist();
    steps.addStock("hq-2", 1);

    Files.move(unmounted, backups);
    fleet.waitUntil(
        () -> sumGauge("commit_backup_overdue") + sumGauge("commit_backup_failing") == 0);
  }

  @Test
  void emptyMountPointGetsNoBackupUntilAnAdminAcceptsIt() throws IOException {
    startFleet(INTERVAL_MILLIS, WitnessSettings.DEFAULTS);
    fleet.waitUntil(() -> BackupDirectory.listBackups(backups).size() == 2);
    fleet.killNodes(COMMIT_NODES);
    Files.move(backups, directory.resolve("unmounted"));
    Files.createDirectory(backups);
    steps.startMembers();

    fleet.simulation.runFor(3 * INTERVAL_MILLIS);
    assertThat(backups).isEmptyDirectory();
    assertThat(sumGauge("commit_backup_failing")).isEqualTo(1);

    Files.createFile(backups.resolve("accept-empty-directory"));
    fleet.waitUntil(() -> BackupDirectory.listBackups(backups).size() == 2);
    fleet.waitUntil(() -> sumGauge("commit_backup_failing") == 0);
  }

  @Test
  void emptyMountPointGetsNoBackupInAFleetWithoutWitnesses() throws IOException {
    startFleetWithoutWitnesses();
    fleet.killNodes(COMMIT_NODES);
    Files.move(backups, directory.resolve("unmounted"));
    Files.createDirectory(backups);
    fleet.startNodes(COMMIT_NODES);

    fleet.simulation.runFor(3 * INTERVAL_MILLIS);

    assertThat(backups).isEmptyDirectory();
    assertThat(sumGauge("commit_backup_failing")).isEqualTo(1);
    Files.createFile(backups.resolve("accept-empty-directory"));
    fleet.waitUntil(() -> BackupDirectory.listBackups(backups).size() == 2);
  }

  @Test
  void emptyMountPointGetsNoBackupAfterARestoreWithoutWitnesses() throws IOException {
    startFleetWithoutWitnesses();
    COMMIT_NODES.forEach(fleet::wipeNode);
    Path mounted = Files.move(backups, directory.resolve("mounted-elsewhere"));
    Files.createDirectory(backups);
    Path backup = BackupDirectory.listBackups(mounted).getLast().path();
    var _ = CommitNode.restoreGroup(fleet.getDisk("hq-1"), backup, COMMIT_NODES, 7, 1);
    fleet.startNodes(COMMIT_NODES);

    fleet.simulation.runFor(3 * INTERVAL_MILLIS);

    assertThat(backups).isEmptyDirectory();
    assertThat(sumGauge("commit_backup_failing")).isEqualTo(1);
  }

  @Test
  void renamedBackupIsNeitherCountedNorPruned() throws IOException {
    startFleet(INTERVAL_MILLIS, WitnessSettings.DEFAULTS);
    fleet.waitUntil(() -> BackupDirectory.listBackups(backups).size() == 2);
    Path oldest = BackupDirectory.listBackups(backups).getFirst().path();
    Path kept = Files.move(oldest, Path.of(oldest + "-year-end"));

    fleet.simulation.runFor(4 * INTERVAL_MILLIS);

    assertThat(kept.resolve("manifest")).exists();
    assertThat(BackupDirectory.listBackups(backups)).hasSize(2);
  }

  @Test
  void witnessesWithoutSpaceCauseNoEndlessBackups() throws IOException {
    startFleet(3_600_000, WitnessSettings.DEFAULTS);
    fleet.waitUntil(() -> !BackupDirectory.listBackups(backups).isEmpty());
    steps.addStock("hq-2", 1);
    List<StoredBackup> retained = BackupDirectory.listBackups(backups);

    fillDisk("witness-1");
    fleet.simulation.runFor(100_000);
    assertThat(BackupDirectory.listBackups(backups)).isEqualTo(retained);

    fillDisk("witness-2");
    fleet.simulation.runFor(100_000);
    List<StoredBackup> rotated = BackupDirectory.listBackups(backups);
    assertThat(rotated.getFirst().index())
        .isEqualTo(fleet.cluster.findWitnessStatus("witness-2").lastIndex());
    fleet.simulation.runFor(100_000);
    assertThat(BackupDirectory.listBackups(backups)).isEqualTo(rotated);
  }

  private void fillDisk(String name) {
    fleet.getDisk(name).setCapacityBytes(fleet.getDisk(name).getUsedBytes("") + 4096);
  }

  @Test
  void failedBackupPrunesNothing() throws IOException {
    startFleet(INTERVAL_MILLIS, WitnessSettings.DEFAULTS);
    fleet.waitUntil(() -> BackupDirectory.listBackups(backups).size() == 2);
    List<StoredBackup> retained = BackupDirectory.listBackups(backups);
    Path leftover = Files.createDirectory(backups.resolve("csn-1.incomplete"));
    // The next backup cannot get its final name, which is taken.
    long csn = fleet.getStatus("hq-1").csn();
    for (long millis = INTERVAL_MILLIS; millis < INTERVAL_MILLIS + 1100; millis++) {
      Files.createFile(
          BackupDirectory.createPath(backups, csn, retained.getLast().timeMillis() + millis));
    }

    fleet.waitUntil(() -> sumGauge("commit_backup_failing") == 1);

    assertThat(BackupDirectory.listBackups(backups)).isEqualTo(retained);
    assertThat(leftover).doesNotExist();
  }

  @Test
  void intervalOfZeroTurnsTheScheduleOff() throws IOException {
    startFleet(0, WitnessSettings.DEFAULTS);
    fleet.simulation.runFor(3 * INTERVAL_MILLIS);

    assertThat(backups).isEmptyDirectory();
    assertThat(sumGauge("commit_backup_overdue")).isZero();
  }

  private void startFleetWithoutWitnesses() throws IOException {
    backups = Files.createDirectory(directory.resolve("scheduled"));
    CommitSettings settings =
        SettingsRecords.replaceComponents(
            SettingsRecords.SMALL_CACHE, Map.of("backup", new BackupSettings(INTERVAL_MILLIS, 2)));
    fleet = new RecoveryCluster(1, SiteSettings.DEFAULTS, settings, "site-001");
    fleet.cluster.setBackupDirectory(backups);
    fleet.killNodes(COMMIT_NODES);
    fleet.startNodes(COMMIT_NODES);
    fleet.waitUntil(() -> BackupDirectory.listBackups(backups).size() == 2);
  }

  private void startFleet(long intervalMillis, WitnessSettings witnessSettings) throws IOException {
    backups = Files.createDirectory(directory.resolve("scheduled"));
    steps =
        new WitnessedFleet(
            directory,
            SettingsRecords.replaceComponents(
                SettingsRecords.SMALL_CACHE,
                Map.of("backup", new BackupSettings(intervalMillis, 2))),
            witnessSettings);
    fleet = steps.fleet;
    fleet.cluster.setBackupDirectory(backups);
    fleet.killNodes(COMMIT_NODES);
    steps.startMembers();
  }

  private double sumGauge(String name) {
    return COMMIT_NODES.stream()
        .mapToDouble(member -> fleet.simulation.getNode(member).getMetrics().readGauge(name))
        .sum();
  }
}
