package io.oxbow.simulator;

import static io.oxbow.simulator.RecoveryCluster.NODE_A;
import static io.oxbow.simulator.RecoveryCluster.OTHER_SITE;
import static io.oxbow.simulator.RecoveryCluster.SITE;
import static io.oxbow.simulator.SimulatedCluster.COMMIT_NODES;
import static io.oxbow.simulator.SimulatedCluster.WITNESSES;
import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.commit.CommitNode;
import io.oxbow.commit.CommitSettings;
import io.oxbow.commit.restore.RestoreReport;
import io.oxbow.commit.settings.WriteLogSettings;
import io.oxbow.consensus.ConsensusSettings;
import io.oxbow.engine.catalog.Histories;
import io.oxbow.engine.catalog.RestoreRecord;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.service.ReadView;
import io.oxbow.service.WriteStatus;
import io.oxbow.storage.DamageMarker;
import io.oxbow.storage.DamagedDataException;
import io.oxbow.testkit.SimulatedDisk;
import io.oxbow.witness.WitnessSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An override of the restart rule starts a generation, so no lost CSN names another write. */
final class RestartRuleOverrideTest {
  private static final String OTHER_NODE = OTHER_SITE + "-a";
  private static final List<String> SURVIVORS = COMMIT_NODES.subList(0, 3);
  private static final List<String> ABSENT_MEMBERS = COMMIT_NODES.subList(3, 5);

  /** A member that lacks four times as many entries takes an incremental checkpoint. */
  private static final int MAX_PENDING_ENTRY_COUNT = 16;

  private WitnessedFleet steps;
  private RecoveryCluster fleet;
  private Path backup;
  private long backupCsn;
  private Path archive;

  @BeforeEach
  void startFleet(@TempDir Path directory) throws IOException {
    archive = Files.createDirectory(directory.resolve("archive"));
    CommitSettings settings =
        SettingsRecords.replaceComponents(
            SettingsRecords.SMALL_CACHE,
            Map.of(
                "consensus",
                SettingsRecords.replaceComponents(
                    ConsensusSettings.DEFAULTS,
                    Map.of("maxPendingEntries", MAX_PENDING_ENTRY_COUNT)),
                "writeLog",
                SettingsRecords.replaceComponents(
                    WriteLogSettings.DEFAULTS, Map.of("archiveDirectory", archive.toString()))));
    steps = new WitnessedFleet(directory, settings, WitnessSettings.DEFAULTS);
    fleet = steps.fleet;
    backup = steps.takeBackup();
    backupCsn = fleet.getStatus("hq-1").csn();
  }

  @Test
  void correctOverrideLosesNothingAndRestoresReplayThroughIt() {
    fleet.killNodes(ABSENT_MEMBERS);
    fleet.simulation.runFor(5000);
    steps.addStock(NODE_A, 1);
    fleet.killNodes(SURVIVORS);
    overrideSurvivors();

    assertThat(Histories.getGeneration(steps.addStock(NODE_A, 2).csn())).isEqualTo(1);
    assertThat(steps.waitForCommonStock()).isEqualTo(103);
    fleet.startNodes(ABSENT_MEMBERS);
    Path laterBackup = steps.takeBackup();
    fleet.killNodes(COMMIT_NODES);
    steps.startMembers();
    assertThat(Histories.getGeneration(steps.addStock("hq-5", 4).csn())).isEqualTo(1);
    steps.waitUntilProtected();
    fleet.simulation.runFor(3000);

    long csnCount = countCsnsSince(backupCsn);
    RestoreReport report = steps.destroyAndRestoreGroup(backup);
    assertThat(report.isExact()).isTrue();
    assertThat(report.replay().csnCount()).isEqualTo(csnCount);
    assertThat(Histories.getGeneration(steps.addStock(NODE_A, 8).csn())).isEqualTo(2);
    assertThat(steps.destroyAndRestoreGroup(laterBackup).isExact()).isTrue();
    assertThat(steps.waitForCommonStock()).isEqualTo(115);
  }

  @Test
  void absentMembersCatchUpAcrossTheStartRecord() {
    fleet.simulation.runFor(70_000);
    fleet.killNodes(COMMIT_NODES);
    overrideSurvivors();
    commitManyEntries();

    fleet.startNodes(ABSENT_MEMBERS);

    assertThat(fleet.simulation.getCounterTotal("commit_imported_generations")).isPositive();
    assertThat(fleet.readStock("hq-5", ReadView.LATEST))
        .isEqualTo(100 + 5 * MAX_PENDING_ENTRY_COUNT);
  }

  @Test
  void archiveLeadsThroughAnOverride() {
    fleet.killNodes(COMMIT_NODES);
    overrideSurvivors();
    long csn = steps.addStock("hq-1", 1).csn();
    fleet.simulation.runFor(20_000);
    steps.destroyGroup();
    fleet.killNodes(WITNESSES);

    assertThat(steps.runRestore(backup, archive, /* acceptsGap= */ true).forkCsn())
        .isGreaterThanOrEqualTo(csn);
  }

  @Test
  void wrongOverrideReusesNoCsnAndTheSiteResubmits() {
    SimulatedDisk oldDisk = startLostBranch();
    fleet.cutSite(OTHER_SITE);
    fleet.cutSite(RestoreRunbook.THIRD_SITE);
    long lostCsn = steps.addStock(NODE_A, 50).csn();
    loseBranch(oldDisk);
    fleet.simulation.getNetwork().healAll();
    fleet.cutSite(SITE);

    overrideSurvivors();

    assertThat(Histories.getGeneration(steps.addStock(OTHER_NODE, 1).csn())).isEqualTo(1);
    assertThat(fleet.cluster.findService("hq-1").getCatalog().getRestores().containsCsn(lostCsn))
        .isFalse();
    fleet.simulation.getNetwork().healAll();
    fleet.simulation.runFor(20_000);
    assertThat(fleet.readStock(NODE_A, ReadView.TENTATIVE)).isEqualTo(150);
    new RestoreRunbook(fleet, backup).submitConfirmation(0);
    assertThat(steps.waitForCommonStock()).isEqualTo(151);

    // The absent members have executed the lost write, and must not count it twice.
    ABSENT_MEMBERS.forEach(this::startWithRepair);
    assertThat(ABSENT_MEMBERS).allMatch(name -> fleet.readStock(name, ReadView.LATEST) == 151);
  }

  @Test
  void runningMemberDropsLostCommitsThatItHasNotFlushed(@TempDir Path backups) {
    fleet.simulation.runFor(70_000);
    SimulatedDisk oldDisk = startLostBranch();
    SimulatedCluster.SITES.forEach(fleet::cutSite);
    fleet.commitWrite(
        "hq-3",
        WriteRequest.createCall(
            "lost",
            1,
            "put_records",
            Map.of("partition", "global", "records", Map.of("lost", Map.of("count", 1)))));
    fleet.simulation.runFor(100);
    fleet.killNodes(List.of("hq-3", "hq-4"));
    fleet.simulation.getNetwork().isolate(List.of("hq-5"));
    fleet.getDisk("hq-3").restoreFrom(oldDisk);
    // Neither the witnesses nor the sites can record the generation.
    fleet.cluster.setBackupDirectory(backups);
    overrideSurvivors();
    commitManyEntries();
    // A new leader starts beyond the absent member's log, so its first request shows no conflict.
    fleet.simulation.getNetwork().isolate(List.of("hq-1"));
    fleet.simulation.runFor(3000);
    SURVIVORS.forEach(name -> fleet.simulation.getNetwork().heal("hq-1", name));
    fleet.simulation.runFor(5000);
    steps.addStock("hq-1", 1);

    fleet.simulation.getNetwork().healAll();
    startWithRepair("hq-5");

    CommitNode member = (CommitNode) fleet.cluster.findService("hq-5");
    assertThat(member.<Boolean>readState(view -> view.get(RecordKey.of("global", "lost")) == null))
        .isTrue();
  }

  @Test
  void sitesResubmitInTheirFormerOrder() {
    SimulatedDisk oldDisk = startLostBranch();
    List<Long> lostCsns = new ArrayList<>();
    for (int index = 0; index < 6; index++) {
      lostCsns.add(
          fleet
              .commitWrite(
                  index % 2 == 0 ? NODE_A : OTHER_NODE,
                  RecoveryCluster.createReceipt("ordered-" + index, 1, 1))
              .csn());
    }
    loseBranch(oldDisk);
    overrideSurvivors();
    fleet.simulation.runFor(20_000);

    new RestoreRunbook(fleet, backup).submitConfirmation(120);

    assertThat(steps.waitForCommonStock()).isEqualTo(106);
    assertThat(IntStream.range(0, 6).mapToObj(index -> readVerdictCsn("ordered-" + index)))
        .isSorted()
        .doesNotContainAnyElementsOf(lostCsns);
  }

  /** Expects one override since {@code csn}. */
  private long countCsnsSince(long csn) {
    RestoreRecord override =
        fleet.cluster.findService("hq-1").getCatalog().getRestores().findLatest();
    return override.forkCsn() - csn + fleet.getStatus("hq-1").csn() - override.getStartCsn();
  }

  private void commitManyEntries() {
    for (int count = 0; count < 5 * MAX_PENDING_ENTRY_COUNT; count++) {
      steps.addStock("hq-1", 1);
    }
  }

  /** The member either stops as damaged or takes a full checkpoint, and then becomes ready. */
  private void startWithRepair(String name) {
    fleet
        .simulation
        .getNode(name)
        .setFailureHandler(
            failure -> {
              assertThat(failure).isInstanceOf(DamagedDataException.class);
              DamageMarker.recordFailure(fleet.getDisk(name), failure);
              fleet.cluster.startNode(name);
            });
    fleet.startNodes(List.of(name));
  }

  private long readVerdictCsn(String session) {
    return fleet
        .<WriteStatus>sendRequest(
            "hq-1",
            (service, responder) -> service.getWrite(NodePair.CONTEXT, session, 1, 0, responder))
        .csn();
  }

  /** Leaves a bare majority without witnesses, and returns the disk of its one survivor. */
  private SimulatedDisk startLostBranch() {
    fleet.killNodes(WITNESSES);
    steps.suspendProtection();
    fleet.killNodes(SURVIVORS.subList(0, 2));
    fleet.simulation.runFor(5000);
    return fleet.getDisk("hq-3").copy();
  }

  private void loseBranch(SimulatedDisk oldDisk) {
    fleet.simulation.runFor(10_000);
    fleet.killNodes(COMMIT_NODES);
    fleet.getDisk("hq-3").restoreFrom(oldDisk);
  }

  private void overrideSurvivors() {
    SURVIVORS.forEach(fleet.cluster::startNode);
    fleet.simulation.runFor(2000);
    for (String name : SURVIVORS) {
      fleet.<Map<String, Object>>sendRequest(
          name,
          (service, responder) ->
              ((CommitNode) service).runAdminCommand("override-restart-rule", Map.of(), responder));
    }
    if (WITNESSES.stream().noneMatch(name -> fleet.simulation.getNode(name).isRunning())) {
      steps.suspendProtection();
    }
    fleet.waitUntil(() -> SURVIVORS.stream().allMatch(fleet.cluster::isReady));
  }
}
