package io.oxbow.simulator;

import static io.oxbow.simulator.RecoveryCluster.NODE_A;
import static io.oxbow.simulator.RecoveryCluster.createReceipt;
import static io.oxbow.simulator.SimulatedCluster.WITNESSES;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.oxbow.commit.CommitNode;
import io.oxbow.commit.CommitSettings;
import io.oxbow.commit.archive.ArchiveReplay;
import io.oxbow.commit.restore.BackupDrill;
import io.oxbow.commit.restore.GroupRestore;
import io.oxbow.commit.restore.RestoreReport;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.service.ReadView;
import io.oxbow.service.WriteStatus;
import io.oxbow.site.SiteSettings;
import io.oxbow.storage.Disk;
import io.oxbow.witness.WitnessSettings;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Three running sites and three witnesses, with the steps of a restore. The stock starts at 100.
 */
final class WitnessedFleet {
  static final List<String> SITE_NODES =
      SimulatedCluster.SITES.stream()
          .flatMap(site -> SimulatedCluster.getNodeNames(site).stream())
          .toList();

  final RecoveryCluster fleet;
  private final Path directory;
  private int backupCount;
  private int writeCount;

  WitnessedFleet(Path directory, CommitSettings settings, WitnessSettings witnessSettings) {
    this.directory = directory;
    fleet =
        new RecoveryCluster(
            1, SiteSettings.DEFAULTS, settings, SimulatedCluster.SITES.toArray(String[]::new));
    fleet.cluster.addWitnesses(witnessSettings);
    fleet.startNodes(SITE_NODES);
    waitUntilProtected();
    addStock(NODE_A, 100);
  }

  String getMember() {
    return fleet.cluster.getMemberNames().getFirst();
  }

  void waitUntilProtected() {
    fleet.waitUntil(
        () ->
            WitnessAudit.isProtected(fleet.getStatus(getMember()))
                && WITNESSES.stream()
                    .map(fleet.cluster::findWitnessStatus)
                    .allMatch(status -> status != null && status.isReady()));
  }

  /** Lets the group commit without its witnesses, two of which must be down or cut off. */
  void suspendProtection() {
    ProtectionOperator.suspendProtection(fleet.cluster);
  }

  @CanIgnoreReturnValue
  WriteStatus addStock(String node, long quantity) {
    return fleet.commitWrite(node, createReceipt("receipt-" + ++writeCount, 1, quantity));
  }

  Path takeBackup() {
    Path backup = directory.resolve("backup-" + ++backupCount);
    fleet.<Map<String, Object>>sendRequest(
        getMember(),
        (service, responder) ->
            ((CommitNode) service)
                .runAdminCommand("backup", Map.of("directory", backup.toString()), responder));
    return backup;
  }

  void destroyGroup() {
    fleet.cluster.getMemberNames().forEach(fleet::wipeNode);
  }

  /** Runs {@code admin restore} on the first member, and starts no member. */
  RestoreReport runRestore(Path backup, @Nullable Path archive, boolean acceptsGap) {
    return runTask(getMember(), startRestore(backup, archive, acceptsGap));
  }

  /** Like {@link #runRestore}, with {@code --accept-gap} and {@code --archive-end endCsn}. */
  RestoreReport runRestoreThroughCsn(Path backup, Path archive, long endCsn) {
    GroupRestore.Request request =
        new GroupRestore.Request(
            backup, new ArchiveReplay(archive, endCsn), /* acceptsGap= */ true, 0, 6000);
    return runTask(getMember(), RestoreTask.startRestore(fleet.cluster, request));
  }

  CompletableFuture<RestoreReport> startRestore(
      Path backup, @Nullable Path archive, boolean acceptsGap) {
    return RestoreTask.startRestore(
        fleet.cluster,
        new GroupRestore.Request(
            backup, archive == null ? null : new ArchiveReplay(archive, 0), acceptsGap, 0, 6000));
  }

  @CanIgnoreReturnValue
  RestoreReport destroyAndRestoreGroup(Path backup) {
    destroyGroup();
    RestoreReport report = runRestore(backup, null, /* acceptsGap= */ false);
    startMembers();
    return report;
  }

  void startMembers() {
    fleet.startNodes(fleet.cluster.getMemberNames());
  }

  /** Runs {@code admin verify-backup} on a machine of its own. */
  BackupDrill.Report runDrill(Path backup) {
    String name = "drill-" + ++backupCount;
    Disk scratch = fleet.simulation.addNode(name, Catalog.HEADQUARTERS).getDisk();
    return runTask(
        name,
        RestoreTask.startTask(
            fleet.simulation.getNode(name),
            environment ->
                BackupDrill.verifyBackup(
                    environment,
                    scratch,
                    fleet.cluster.getCommitSettings(),
                    fleet.cluster.describeFleet(),
                    backup,
                    null)));
  }

  /** Waits until every site node has the group's CSN, and returns their common stock. */
  long waitForCommonStock() {
    fleet.waitUntil(
        () ->
            SITE_NODES.stream()
                .map(fleet::getStatus)
                .allMatch(
                    status ->
                        status.csn() == fleet.getStatus(getMember()).csn()
                            && status.tentativeCount() == 0));
    long stock = fleet.readStock(getMember(), ReadView.LATEST);
    assertThat(SITE_NODES).allMatch(name -> fleet.readStock(name, ReadView.TENTATIVE) == stock);
    return stock;
  }

  private <T> T runTask(String name, CompletableFuture<T> result) {
    fleet.waitUntil(result::isDone);
    RestoreTask.endTask(fleet.simulation.getNode(name));
    return result.join();
  }
}
