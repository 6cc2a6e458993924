package io.oxbow.simulator;

import io.oxbow.checker.Check;
import io.oxbow.commit.BackupDirectory;
import io.oxbow.commit.BackupDirectory.StoredBackup;
import io.oxbow.commit.Backups;
import io.oxbow.commit.restore.GroupRestore;
import io.oxbow.commit.restore.RestoreReport;
import io.oxbow.consensus.RaftGroup;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.catalog.Histories;
import io.oxbow.engine.catalog.RestoreRecord;
import io.oxbow.engine.catalog.Restores;
import io.oxbow.runtime.Environment;
import io.oxbow.service.NodeService;
import io.oxbow.service.NodeStatus;
import io.oxbow.storage.UnusableDirectoryException;
import io.oxbow.testkit.SimulatedCrash;
import io.oxbow.testkit.SimulatedNode;
import io.oxbow.witness.WitnessException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Loses the whole commit group while it has its witnesses, and restores it from a scheduled backup.
 * The other faults go on, and interrupt the restore. No checker is told, so whatever a restore
 * changes is a violation. The final history must also contain every CSN that a lost or replaced
 * member has executed, so that no verdict was lost and no two groups have given verdicts.
 */
final class GroupLosses implements Participant {
  private static final int MAX_LOSS_COUNT = 2;
  private static final int POLL_INTERVAL_MILLIS = 50;
  private static final long SITE_WAIT_MILLIS = 3000;

  private final RunContext run;
  private final SimulatedCluster cluster;
  private final RandomGenerator random;
  private final FaultActions actions;
  private final DiskFaults diskFaults;
  private final WitnessFaults witnessFaults;
  private final Path backupDirectory;
  private final boolean isSynchronous;
  private List<SimulatedNode> replacedNodes = List.of();
  private final List<SimulatedNode> formerNodes = new ArrayList<>();
  private final Map<String, Long> executedCsnsByMember = new TreeMap<>();

  /** A stream of its own, so that recorded seeds keep their other draws. */
  private final RandomGenerator repetitionRandom;

  private int lossCount;
  private boolean isRestoring;
  private boolean isStopped;
  private String lastFailure = "";

  GroupLosses(
      RunContext run,
      DiskFaults diskFaults,
      WitnessFaults witnessFaults,
      Path backupDirectory,
      boolean isSynchronous) {
    this.run = run;
    this.cluster = run.cluster();
    this.random = run.getRandom();
    this.actions = new FaultActions(run);
    this.diskFaults = diskFaults;
    this.witnessFaults = witnessFaults;
    this.backupDirectory = backupDirectory;
    this.isSynchronous = isSynchronous;
    repetitionRandom = new SplittableRandom(cluster.getSimulation().getSeed()).split();
    actions.scheduleStep(random.nextInt(8000), this::prepareLoss);
  }

  @Override
  public void stop() {
    isStopped = true;
    actions.stop();
  }

  @Override
  public boolean isFinished() {
    return !isRestoring;
  }

  @Override
  public void checkFinalState() {
    formerNodes.forEach(this::recordExecutedCsn);
    Restores restores =
        Objects.requireNonNull(cluster.findService(cluster.getMemberNames().getFirst()))
            .getCatalog()
            .getRestores();
    executedCsnsByMember.forEach(
        (member, csn) -> {
          if (!restores.containsCsn(csn)) {
            run.recorder()
                .addViolation(
                    Check.COMMIT_IS_DURABLE,
                    "%s executed CSN %d, which the history lacks: %s"
                        .formatted(member, csn, restores.listRecords()));
          }
        });
    if (isSynchronous
        && restores.listRecords().stream().anyMatch(RestoreRecord::isOverride)
        && restores.findLatestFounding() != null) {
      run.recorder().incrementCount("synchronous_runs_with_override_and_restore");
    }
  }

  @Override
  public String toString() {
    return "the restore, whose last failure was: " + lastFailure;
  }

  private void prepareLoss() {
    if (!isProtected()
        || !witnessFaults.haveAllRecovered()
        || !diskFaults.tryReserveSite(Catalog.HEADQUARTERS, this::hasRecovered)) {
      actions.scheduleStep(POLL_INTERVAL_MILLIS, this::prepareLoss);
      return;
    }
    isRestoring = true;
    witnessFaults.setRestoring(true);
    if (isSynchronous) {
      run.scheduleTask(random.nextInt(1000), this::loseGroup);
    } else {
      loseGroup();
    }
  }

  /** Returns whether a backup and the witnesses together have all that any member has executed. */
  private boolean isProtected() {
    boolean hasLeader = false;
    for (String name : cluster.getMemberNames()) {
      NodeService member = cluster.findService(name);
      if (member == null) {
        continue;
      }
      NodeStatus status = member.getStatus();
      Map<?, ?> protection = WitnessAudit.getDetails(status, "protection");
      if (!isSynchronous && !WitnessAudit.isProtected(status)) {
        return false;
      }
      hasLeader |=
          status.leader()
              && status.ready()
              && Boolean.FALSE.equals(protection.get("needs_backup"))
              && status.details().get("backup") instanceof Map<?, ?> backup
              && backup.containsKey("csn");
    }
    return hasLeader && (isSynchronous || haveAllStarted());
  }

  private boolean hasRecovered() {
    return !isRestoring && haveAllStarted();
  }

  private boolean haveAllStarted() {
    return cluster.getMemberNames().stream().allMatch(cluster::isReady);
  }

  /** Only a synchronous group may keep running, since another could commit without witnesses. */
  private void loseGroup() {
    lossCount++;
    if (isSynchronous && random.nextBoolean()) {
      run.trace().accept("GROUP REPLACED while it runs");
      run.recorder().incrementCount("replaced_running_groups");
      replacedNodes = cluster.getMemberNames().stream().map(actions::getNode).toList();
      formerNodes.addAll(replacedNodes);
      replacedNodes.forEach(this::recordExecutedCsn);
      cluster.replaceMembers(
          IntStream.rangeClosed(1, 5)
              .mapToObj(number -> "hq-" + lossCount + "0" + number)
              .toList());
    } else {
      run.trace().accept("GROUP LOST");
    }
    cluster.reserveNodes(cluster.getMemberNames());
    for (String name : cluster.getMemberNames()) {
      recordExecutedCsn(actions.getNode(name));
      wipeNode(actions.getNode(name));
      diskFaults.recordRestore(actions.getNode(name));
    }
    superviseRestore(actions.getNode(run.drawElement(cluster.getMemberNames())));
  }

  private void recordExecutedCsn(SimulatedNode node) {
    NodeService member = cluster.findService(node.getName());
    if (member != null) {
      long csn = member.getStatus().csn();
      executedCsnsByMember.merge(
          node.getName() + " in generation " + Histories.getGeneration(csn), csn, Math::max);
    }
  }

  private void stopReplacedNode(SimulatedNode node) {
    recordExecutedCsn(node);
    node.kill();
  }

  private static void wipeNode(SimulatedNode node) {
    node.crash();
    node.getDisk().wipe();
  }

  /** Runs the command again whenever its process has ended. */
  private void superviseRestore(SimulatedNode founder) {
    if (!isRestoring) {
      return;
    }
    if (!founder.isRunning()) {
      Environment environment = founder.start();
      environment.getMainLoop().execute(() -> runRestore(founder, environment));
      if (!isStopped && random.nextInt(3) == 0) {
        run.scheduleTask(random.nextInt(4000), () -> interruptRestore(founder, environment));
      }
    }
    run.scheduleTask(random.nextInt(100, 500), () -> superviseRestore(founder));
  }

  private void interruptRestore(SimulatedNode founder, Environment environment) {
    if (founder.isRunning() && founder.getEnvironment().equals(environment)) {
      run.trace().accept("interrupting the restore");
      run.recorder().incrementCount("interrupted_restores");
      founder.getDisk().crashAfterOperations(random.nextInt(1, 60));
      actions.scheduleNodeRepair(founder);
    }
  }

  private void runRestore(SimulatedNode founder, Environment environment) {
    if (RaftGroup.hasGroup(founder.getDisk()) && !Backups.isRestoreIncomplete(founder.getDisk())) {
      run.scheduleTask(0, () -> startMembers(founder));
      return;
    }
    List<StoredBackup> backups = BackupDirectory.listBackups(backupDirectory);
    StoredBackup backup = run.drawElement(backups);
    run.trace().accept("RESTORE at " + founder.getName() + " from CSN " + backup.csn());
    var _ =
        GroupRestore.restoreGroup(
                environment,
                founder.getDisk(),
                cluster.getCommitSettings(),
                cluster.describeFleet(),
                new GroupRestore.Request(
                    backup.path(), null, /* acceptsGap= */ false, 0, SITE_WAIT_MILLIS))
            .whenComplete(
                (report, failure) ->
                    run.scheduleTask(
                        0,
                        () -> {
                          if (founder.isRunning() && founder.getEnvironment().equals(environment)) {
                            founder.kill();
                          }
                          if (failure == null) {
                            handleReport(founder, report, backup.equals(backups.getLast()));
                          } else {
                            handleFailure(Objects.requireNonNull(failure.getCause()));
                          }
                        }));
  }

  private void handleReport(SimulatedNode founder, RestoreReport report, boolean isNewestBackup) {
    run.trace().accept("RESTORED: " + report);
    if (report.hasGap()) {
      run.recorder().addViolation(Check.IDENTICAL_PREFIX, "a restore found a gap: " + report);
    }
    run.recorder().incrementCount("exact_restores");
    if (!isNewestBackup) {
      run.recorder().incrementCount("restores_from_older_backups");
    }
    if (report.replay().digestCount() > 0) {
      run.recorder().incrementCount("restores_with_verdict_digests");
    }
    // Few seeds have the default protection, so those repeat the restore more often.
    if (!isStopped
        && (random.nextInt(5) == 0 || (isSynchronous && repetitionRandom.nextInt(3) == 0))) {
      run.recorder().incrementCount("repeated_restores");
      wipeNode(founder);
    } else {
      startMembers(founder);
    }
  }

  /** Missing witnesses, or a backup that is too old for them, only delay the restore. */
  private void handleFailure(Throwable cause) {
    lastFailure = cause.toString();
    run.trace().accept("the restore failed: " + cause);
    if (!(cause instanceof UnusableDirectoryException
        || cause instanceof WitnessException
        || cause instanceof UncheckedIOException
        || cause instanceof SimulatedCrash)) {
      throw new AssertionError("the restore failed", cause);
    }
  }

  private void startMembers(SimulatedNode founder) {
    founder.kill();
    isRestoring = false;
    witnessFaults.setRestoring(false);
    cluster.reserveNodes(List.of());
    cluster.getMemberNames().forEach(cluster::startNode);
    replacedNodes.forEach(
        node -> run.scheduleTask(random.nextInt(1000, 8000), () -> stopReplacedNode(node)));
    replacedNodes = List.of();
    if (lossCount < MAX_LOSS_COUNT) {
      actions.scheduleStep(random.nextInt(3000), this::prepareLoss);
    }
  }
}
