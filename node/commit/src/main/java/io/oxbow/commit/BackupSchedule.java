package io.oxbow.commit;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.oxbow.commit.BackupDirectory.StoredBackup;
import io.oxbow.commit.GenerationStarter.Evidence;
import io.oxbow.commit.execution.pipeline.ExecutionPipeline;
import io.oxbow.commit.settings.BackupSettings;
import io.oxbow.commit.state.CommitState;
import io.oxbow.commit.state.GapRecords;
import io.oxbow.commit.state.SharedDirectories;
import io.oxbow.consensus.Protection;
import io.oxbow.consensus.ReplicatedLog;
import io.oxbow.engine.catalog.Histories;
import io.oxbow.engine.catalog.RestoreRecord;
import io.oxbow.engine.catalog.Restores;
import io.oxbow.runtime.Clock;
import io.oxbow.runtime.Environment;
import io.oxbow.runtime.EventLoop;
import io.oxbow.runtime.Metrics;
import io.oxbow.runtime.TransferControl;
import io.oxbow.storage.Disk;
import io.oxbow.storage.UnusableDirectoryException;
import io.oxbow.witness.WitnessProgress;
import io.oxbow.witness.WitnessShipper;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has the leader keep the {@link BackupDirectory} current, and tells the log behind which entry the
 * witnesses may truncate. The directory is the only state, so a new leader continues. The
 * witnesses, or else the log, remember that the fleet has had a backup, which tells a new directory
 * from an empty mount point. No commit waits for a backup: while the directory fails or hangs, the
 * backup becomes overdue.
 *
 * <p>Owned by the main loop. One step at a time runs on a loop of its own.
 */
final class BackupSchedule {
  private static final Logger LOG = LoggerFactory.getLogger(BackupSchedule.class);
  private static final String CHECKPOINT_DIRECTORY = "oxbow.checkpoint.scheduled";
  private static final long POLL_MILLIS = 1000;

  /** Also the least time between two backups that the witnesses ask for. */
  private static final long RETRY_DELAY_MILLIS = 30_000;

  /** What the schedule works with. */
  record Components(
      Disk disk,
      CommitState state,
      ExecutionPipeline pipeline,
      ReplicatedLog log,
      TransferControl transfers,
      BooleanSupplier isReadyLeader) {}

  private final Environment environment;
  private final Clock clock;
  private final EventLoop loop;
  private final EventLoop backupLoop;
  private final BackupSettings settings;
  private final Components components;
  private final Metrics.Counter failures;
  private Supplier<@Nullable Path> directorySupplier = () -> null;
  private @Nullable EventLoop generationLoop;
  private boolean isStepRunning;
  private long nextAttemptMillis = Long.MIN_VALUE;

  /** The wall clock when this member's schedule began, or 0 while it does not run. */
  private long activeSinceMillis;

  private @Nullable StoredBackup newest;
  private @Nullable String lastError;

  BackupSchedule(Environment environment, BackupSettings settings, Components components) {
    this.environment = environment;
    this.clock = environment.getClock();
    this.loop = environment.getMainLoop();
    this.backupLoop = environment.createLoop("commit-backup-schedule");
    this.settings = settings;
    this.components = components;
    components.disk().delete(CHECKPOINT_DIRECTORY);
    Metrics metrics = environment.getMetrics();
    failures = metrics.getCounter("commit_backup_failures", "Failed steps of the backup schedule");
    metrics.registerGauge(
        "commit_backup_age_seconds",
        "At the leader, the age of the newest verified backup",
        () -> getAgeMillis() / 1e3);
    metrics.registerGauge(
        "commit_backup_failing",
        "1 at the leader if its last scheduled backup failed",
        () -> lastError == null ? 0 : 1);
    metrics.registerGauge(
        "commit_backup_overdue",
        "1 at the leader if no backup was verified within twice backup.interval_millis",
        () -> isOverdue() ? 1 : 0);
  }

  void scheduleTick(Supplier<@Nullable Path> directory) {
    directorySupplier = directory;
    loop.schedule(
        POLL_MILLIS,
        () -> {
          scheduleTick(directory);
          runTick(directory.get());
        });
  }

  /**
   * Records the generation of {@code override} in the directory, if the fleet has one, so that a
   * restore does not use it again. Any thread may call it. After a failure, the result is PENDING
   * once another attempt is due.
   */
  CompletableFuture<Evidence> recordGeneration(RestoreRecord override) {
    CompletableFuture<Evidence> result = new CompletableFuture<>();
    loop.execute(
        () -> {
          Path directory = directorySupplier.get();
          if (directory == null) {
            result.complete(Evidence.AWAITS_SITES);
            return;
          }
          Runnable writeRecord =
              () -> {
                listFleetBackups(directory);
                BackupDirectory.recordGeneration(
                    directory, override.generation(), override.historyId());
              };
          var _ =
              CompletableFuture.runAsync(writeRecord, getGenerationLoop())
                  .whenCompleteAsync((_, failure) -> finishRecord(result, failure), loop);
        });
    return result;
  }

  /** Admission waits for this loop, and a backup can occupy {@link #backupLoop} for hours. */
  private EventLoop getGenerationLoop() {
    if (generationLoop == null) {
      generationLoop = environment.createLoop("commit-backup-generation");
    }
    return generationLoop;
  }

  private void finishRecord(CompletableFuture<Evidence> result, @Nullable Throwable failure) {
    if (failure == null) {
      result.complete(Evidence.RECORDED);
      return;
    }
    failures.increment();
    LOG.error(
        "after the override, the group admits no write until two witnesses or backup_directory"
            + " have its generation: {}",
        Objects.requireNonNullElse(failure.getCause(), failure).getMessage());
    loop.schedule(POLL_MILLIS, () -> result.complete(Evidence.PENDING));
  }

  /** Adds the schedule's state to a status, if this member runs it. */
  void describe(Map<String, Object> details) {
    if (activeSinceMillis == 0) {
      return;
    }
    Map<String, Object> backup = new LinkedHashMap<>();
    if (newest != null) {
      backup.put("path", newest.path().toString());
      backup.put("csn", newest.csn());
      backup.put("age_seconds", getAgeMillis() / 1000);
    }
    backup.put("overdue", isOverdue());
    if (lastError != null) {
      backup.put("error", lastError);
    }
    details.put("backup", backup);
  }

  private long getAgeMillis() {
    return activeSinceMillis == 0
        ? 0
        : clock.getWallClockMillis() - (newest == null ? activeSinceMillis : newest.timeMillis());
  }

  private boolean isOverdue() {
    return getAgeMillis() > 2 * settings.intervalMillis();
  }

  private void runTick(@Nullable Path directory) {
    if (directory == null
        || settings.intervalMillis() == 0
        || !components.isReadyLeader().getAsBoolean()) {
      activeSinceMillis = 0;
      lastError = null;
      return;
    }
    if (activeSinceMillis == 0) {
      activeSinceMillis = clock.getWallClockMillis();
    }
    if (!isStepRunning) {
      isStepRunning = true;
      var _ =
          CompletableFuture.supplyAsync(() -> listFleetBackups(directory), backupLoop)
              .thenComposeAsync(backups -> continueStep(directory, backups), loop)
              .whenCompleteAsync((_, failure) -> finishStep(failure), loop);
    }
  }

  /** Leaves out other fleets' backups, and fails if the directory is not the fleet's. */
  @CanIgnoreReturnValue
  private List<StoredBackup> listFleetBackups(Path directory) {
    long historyId = components.log().getStatus().historyId();
    List<StoredBackup> backups =
        BackupDirectory.listBackups(directory).stream()
            .filter(backup -> Histories.haveCommonAncestor(backup.historyId(), historyId))
            .toList();
    if (backups.isEmpty() && hasHadBackup()) {
      SharedDirectories.checkEmptyIsAccepted("backup_directory", directory);
    }
    return backups;
  }

  /** Without witnesses, only the restore itself shows that a restored group has had a backup. */
  private boolean hasHadBackup() {
    Protection protection = components.log().getProtection();
    return protection.hasBackup()
        || (protection.state() == Protection.State.NO_WITNESSES
            && components.state().getApplied().catalog().getRestores().findLatestFounding()
                != null);
  }

  /** Leaves out the backups of lost commits, which are never pruned. */
  private List<StoredBackup> selectAncestors(List<StoredBackup> backups) {
    Restores restores = components.state().getApplied().catalog().getRestores();
    return backups.stream()
        .filter(backup -> restores.containsPosition(backup.historyId(), backup.csn()))
        .toList();
  }

  /**
   * A restore can be repeated until its gap is confirmed, so the earlier backups and their log
   * stay. Full witnesses end that, since they could not store the confirmation.
   */
  private long getFirstPrunableCsn() {
    RestoreRecord latest = components.state().getApplied().catalog().getRestores().findLatest();
    long fullCount =
        components.log().getProtection().witnesses().stream()
            .filter(witness -> witness.state() == WitnessProgress.State.FULL)
            .count();
    return latest == null || latest.authorized() || fullCount >= WitnessShipper.QUORUM_SIZE
        ? 0
        : latest.getStartCsn();
  }

  private CompletableFuture<Void> continueStep(Path directory, List<StoredBackup> backups) {
    Protection protection = components.log().getProtection();
    if (backups.isEmpty() && !hasWitnessQuorum(protection)) {
      return CompletableFuture.completedFuture(null);
    }
    // The witnesses' log need not lead from a backup across a gap.
    Restores restores = components.state().getApplied().catalog().getRestores();
    List<StoredBackup> restorable =
        selectAncestors(backups).stream()
            .filter(backup -> restores.isExactSince(backup.csn()))
            .toList();
    newest = restorable.isEmpty() ? null : restorable.getLast();
    if (newest != null) {
      long oldestIndex = getFirstPrunableCsn() == 0 ? restorable.getFirst().index() : 0;
      components.log().reportBackups(oldestIndex, newest.index());
    }
    // A backup from a wrong clock's future must not suspend the schedule.
    if (newest != null
        && Math.abs(getAgeMillis()) < settings.intervalMillis()
        && !needsEarlyBackup(protection.witnesses(), restorable)) {
      lastError = null;
    } else if (clock.getMonotonicMillis() >= nextAttemptMillis) {
      return takeBackup(directory);
    }
    return CompletableFuture.completedFuture(null);
  }

  /** Returns whether the witnesses, if any, have answered whether the fleet has had a backup. */
  private static boolean hasWitnessQuorum(Protection protection) {
    return protection.state() == Protection.State.NO_WITNESSES
        || protection.witnesses().stream()
                .filter(witness -> witness.state() != WitnessProgress.State.UNREACHABLE)
                .count()
            >= WitnessShipper.QUORUM_SIZE;
  }

  /**
   * Each backup prunes an older one. So a lack of space asks for one only if it endangers the
   * quorum, and only while the oldest backup keeps a witness from truncating.
   */
  private static boolean needsEarlyBackup(
      List<WitnessProgress> witnesses, List<StoredBackup> restorable) {
    long spaciousCount =
        witnesses.stream()
            .filter(witness -> witness.state() == WitnessProgress.State.ACTIVE)
            .filter(witness -> !witness.isNearlyFull())
            .count();
    return witnesses.stream()
        .anyMatch(
            witness ->
                witness.firstIndex() > restorable.getLast().index() + 1
                    || (spaciousCount < WitnessShipper.QUORUM_SIZE
                        && witness.isNearlyFull()
                        && witness.lastIndex() > restorable.getFirst().index()));
  }

  private CompletableFuture<Void> takeBackup(Path directory) {
    long timeMillis = clock.getWallClockMillis();
    long historyId =
        components
            .state()
            .getApplied()
            .catalog()
            .getRestores()
            .getHistoryId(components.log().getStatus().historyId());
    return CompletableFuture.runAsync(() -> prepareDirectory(directory), backupLoop)
        .thenCompose(
            _ ->
                components
                    .pipeline()
                    .createCheckpoint(CHECKPOINT_DIRECTORY, /* includesFeed= */ true))
        .thenAcceptAsync(
            position ->
                storeBackup(
                    directory,
                    new StoredBackup(
                        BackupDirectory.createPath(directory, position.csn(), timeMillis),
                        historyId,
                        position.csn(),
                        position.index(),
                        timeMillis,
                        findBindingCsn(position.csn()))),
            backupLoop)
        .whenCompleteAsync(
            (_, _) ->
                nextAttemptMillis =
                    clock.getMonotonicMillis()
                        + Math.min(RETRY_DELAY_MILLIS, settings.intervalMillis()),
            loop);
  }

  /** A generation does not bind while it is empty, or until its gap's confirmation takes effect. */
  private long findBindingCsn(long backupCsn) {
    CommitState state = components.state();
    long resubmissionCsn = state.readView(GapRecords::readResubmissionCsn);
    long csn = backupCsn;
    for (RestoreRecord restore :
        state.getApplied().catalog().getRestores().listRecords().reversed()) {
      boolean isConfirmed = restore.authorized() || resubmissionCsn > restore.getStartCsn();
      if (isConfirmed && csn > restore.getStartCsn()) {
        break;
      }
      csn = Math.min(csn, restore.forkCsn());
    }
    return csn;
  }

  private static void prepareDirectory(Path directory) {
    try {
      BackupDirectory.deleteIncompleteBackups(directory);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void storeBackup(Path directory, StoredBackup backup) {
    try {
      BackupDirectory.addBackup(
          components.disk(),
          CHECKPOINT_DIRECTORY,
          backup,
          components.transfers(),
          () -> listFleetBackups(directory));
      LOG.info("wrote and verified the backup {}", backup.path());
      long minCsn = getFirstPrunableCsn();
      List<StoredBackup> backups =
          selectAncestors(listFleetBackups(directory)).stream()
              .filter(stored -> stored.csn() >= minCsn)
              .toList();
      for (int index = 0; index < backups.size() - settings.retainedCount(); index++) {
        BackupDirectory.deleteBackup(backups.get(index));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } finally {
      components.disk().delete(CHECKPOINT_DIRECTORY);
    }
  }

  /** An I/O error may be the directory's, so only damage to the member's own data stops it. */
  private void finishStep(@Nullable Throwable failure) {
    isStepRunning = false;
    if (failure == null) {
      return;
    }
    Throwable cause = Objects.requireNonNullElse(failure.getCause(), failure);
    if (!(cause instanceof UncheckedIOException
        || cause instanceof DirectoryIteratorException
        || cause instanceof UnusableDirectoryException)) {
      environment.stopNode(cause);
      return;
    }
    failures.increment();
    if (!Objects.equals(cause.getMessage(), lastError)) {
      lastError = String.valueOf(cause.getMessage());
      LOG.error("the scheduled backup failed: {}", lastError);
    }
  }
}
