package io.oxbow.commit.restore;

import io.oxbow.commit.CommitSettings;
import io.oxbow.commit.archive.ArchiveReplay;
import io.oxbow.commit.execution.replay.CommandReplayer;
import io.oxbow.commit.execution.replay.PipelineReplay;
import io.oxbow.commit.log.Command;
import io.oxbow.commit.restore.LogScanner.Anchor;
import io.oxbow.commit.state.StoredPosition;
import io.oxbow.consensus.CommittedEntry;
import io.oxbow.engine.catalog.Histories;
import io.oxbow.engine.catalog.RestoreRecord;
import io.oxbow.engine.catalog.Restores;
import io.oxbow.engine.catalog.StartRecord;
import io.oxbow.runtime.Environment;
import io.oxbow.runtime.Progress;
import io.oxbow.storage.Disk;
import io.oxbow.storage.UnusableDirectoryException;
import io.oxbow.witness.Branch;
import io.oxbow.witness.Lineage;
import io.oxbow.witness.WitnessClient;
import io.oxbow.witness.WitnessEntry;
import io.oxbow.witness.WitnessReader;
import io.oxbow.witness.WitnessSurvey;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Advances an installed backup along the witnesses' log, through the start records of earlier
 * restores. An archive supplies what the log lacks. It changes no witness. Owned by the main loop,
 * which it blocks on the disk.
 */
final class LogReplay {
  private final Environment environment;
  private final Disk disk;
  private final CommitSettings settings;
  private final WitnessClient client;
  private final LogScanner scanner;
  private PipelineReplay.Totals totals = PipelineReplay.Totals.ZERO;
  private long replayMillis;
  private long replayedIndex;
  private long lastEntryMillis;

  LogReplay(Environment environment, Disk disk, CommitSettings settings, LogScanner scanner) {
    this.environment = environment;
    this.disk = disk;
    this.settings = settings;
    this.client = scanner.client();
    this.scanner = scanner;
  }

  /** Returns what has been replayed from the witnesses so far. */
  ReplaySummary getSummary() {
    return new ReplaySummary(
        totals.csnCount(), totals.digestCount(), replayMillis, lastEntryMillis);
  }

  /** Returns the branch of {@code survey}'s log that the state follows, or null if it has none. */
  static @Nullable Branch findBranch(WitnessSurvey survey, StoredPosition position) {
    Lineage lineage = survey.getLineage();
    return lineage == null
        ? null
        : lineage.branches().stream()
            .filter(branch -> isInBranch(position, branch))
            .findFirst()
            .orElse(null);
  }

  /** An override of the restart rule starts a history, but no branch. */
  static boolean isInBranch(StoredPosition position, Branch branch) {
    Restores restores = position.catalog().getRestores();
    RestoreRecord latest = restores.findLatest();
    if (latest == null || !latest.isOverride()) {
      return branch.historyId() == position.historyId();
    }
    RestoreRecord founding = restores.findLatestFounding();
    return founding != null
        ? branch.historyId() == founding.historyId()
        : branch.generation() == 0
            && Histories.haveCommonAncestor(branch.historyId(), position.historyId());
  }

  /** Returns why the log does not lead from {@code position} to its end, or null if it does. */
  static @Nullable String findObstacle(WitnessSurvey survey, StoredPosition position) {
    if (!isOnLineage(survey, position)) {
      return ("the backup, at CSN %d of history %016x, is not a prefix of the witnesses' log, whose"
              + " generations are %s; use a backup of one of those")
          .formatted(position.csn(), position.historyId(), describeBranches(survey.getLineage()));
    }
    long reachableIndex = survey.getReachableIndex(position.index());
    return reachableIndex >= survey.getLastIndex()
        ? null
        : ("the backup ends at entry %d, and no witness has entry %d (%s); use a newer backup, or"
                + " pass --archive")
            .formatted(position.index(), reachableIndex + 1, survey.describe());
  }

  private static boolean isOnLineage(WitnessSurvey survey, StoredPosition position) {
    Lineage lineage = survey.getLineage();
    return lineage != null
        && lineage.findBranch(position.index()).equals(findBranch(survey, position));
  }

  static UnusableDirectoryException createForkRefusal(StartRecord start, StoredPosition position) {
    return new UnusableDirectoryException(
        ("generation %d continues from CSN %d, and the witnesses' log only leads to CSN %d; use"
                + " a newer backup, or pass --archive")
            .formatted(start.generation(), start.forkCsn(), position.csn()));
  }

  /**
   * Refuses a backup that an override of the restart rule has separated from the log. The lineage
   * does not show that, so it compares the CSNs that the nearest entries name.
   */
  CompletableFuture<Void> checkBackupIsOnLog(WitnessSurvey survey, StoredPosition backup) {
    if (!isOnLineage(survey, backup)) {
      return CompletableFuture.completedFuture(null);
    }
    long index = Math.min(backup.index(), survey.getLastIndex());
    Restores restores = backup.catalog().getRestores();
    return scanner
        .findLastKnownCsn(survey.limitTo(index))
        .thenAcceptBoth(
            scanner.findFirstAnchor(survey.limitTo(survey.getReachableIndex(index)), index),
            (earlierCsn, later) -> {
              if (earlierCsn > backup.csn()
                  || !restores.containsCsn(earlierCsn)
                  || later.filter(anchor -> anchor.csn() < backup.csn()).isPresent()) {
                throw new UnusableDirectoryException(
                    ("the backup, at CSN %d, is not a prefix of the witnesses' log: an override of"
                            + " the restart rule has lost commits of one of them; use another backup")
                        .formatted(backup.csn()));
              }
            });
  }

  /**
   * Replays to the end of {@code survey}'s log, unless the state is already beyond that. It fails
   * with an {@link UnusableDirectoryException} if the log does not continue the state.
   *
   * @param forkCsn the fork point of a generation that followed the log's end, or 0
   */
  CompletableFuture<StoredPosition> replayToEnd(
      WitnessSurvey survey, long forkCsn, @Nullable Path archive) {
    StoredPosition position = StoredPosition.read(disk);
    String obstacle = findObstacle(survey, position);
    if (obstacle == null) {
      return replayBranch(survey, position, archive);
    }
    if (archive == null || survey.getLineage() == null) {
      throw new UnusableDirectoryException(obstacle);
    }
    return scanner
        .findFirstAnchor(survey, LogScanner.findCompleteSuffix(survey))
        .thenCompose(
            found -> {
              Anchor anchor = found.orElse(new Anchor(survey.getLastIndex(), forkCsn));
              if (anchor.csn() == 0 || anchor.csn() < position.csn()) {
                throw new UnusableDirectoryException(obstacle);
              }
              new ArchiveReplay(archive, anchor.csn()).replayOnto(disk, position.toPosition());
              StoredPosition.writeIndex(disk, anchor.index());
              StoredPosition bridged = StoredPosition.read(disk);
              if (findObstacle(survey, bridged) != null) {
                throw new UnusableDirectoryException(obstacle);
              }
              return replayBranch(survey, bridged, archive);
            });
  }

  private CompletableFuture<StoredPosition> replayBranch(
      WitnessSurvey survey, StoredPosition position, @Nullable Path archive) {
    Branch current = findBranch(survey, position);
    int generation = current == null ? position.getGeneration() : current.generation();
    Branch next =
        Objects.requireNonNull(survey.getLineage()).branches().stream()
            .filter(branch -> branch.generation() > generation)
            .findFirst()
            .orElse(null);
    CompletableFuture<Void> replayed =
        replayEntries(
            survey, position.index(), next == null ? survey.getLastIndex() : next.baseIndex());
    if (next == null) {
      return replayed.thenApply(_ -> StoredPosition.read(disk));
    }
    long startIndex = next.baseIndex() + 1;
    return replayed
        .thenCompose(_ -> client.openReader(survey, next.baseIndex(), startIndex).readNext())
        .thenCompose(
            entries -> {
              executeStart(Command.decode(entries.getFirst().command()), startIndex, archive);
              return replayBranch(survey, StoredPosition.read(disk), archive);
            });
  }

  private CompletableFuture<Void> replayEntries(
      WitnessSurvey survey, long afterIndex, long throughIndex) {
    if (afterIndex >= throughIndex) {
      return CompletableFuture.completedFuture(null);
    }
    long startMillis = environment.getClock().getMonotonicMillis();
    WitnessReader reader = client.openReader(survey, afterIndex, throughIndex);
    replayedIndex = afterIndex;
    Progress progress =
        new Progress(
            "replay",
            "log entries",
            survey.getLastIndex() - afterIndex,
            () -> replayedIndex - afterIndex,
            environment.getClock()::getMonotonicNanos);
    return PipelineReplay.replayEntries(
            environment,
            disk,
            settings.pipeline(),
            settings.log(),
            settings.writeLog(),
            settings.retention(),
            () -> reader.readNext().thenApply(entries -> convertBatch(entries, progress)))
        .thenAccept(
            added -> {
              totals = totals.add(added);
              replayMillis += environment.getClock().getMonotonicMillis() - startMillis;
            });
  }

  private List<CommittedEntry> convertBatch(List<WitnessEntry> entries, Progress progress) {
    progress.logIfDue();
    replayedIndex += entries.size();
    entries.reversed().stream()
        .filter(entry -> entry.command().length > 0)
        .findFirst()
        .ifPresent(entry -> lastEntryMillis = Command.decode(entry.command()).timeMillis());
    return entries.stream()
        .map(entry -> new CommittedEntry(entry.index(), entry.term(), entry.command()))
        .toList();
  }

  /** A restore that used an archive has forked after commits that no witness has. */
  private void executeStart(Command start, long index, @Nullable Path archive) {
    StartRecord record = Objects.requireNonNull(start.findStartRecord());
    StoredPosition position = StoredPosition.read(disk);
    if (position.csn() < record.forkCsn()) {
      if (archive == null) {
        throw createForkRefusal(record, position);
      }
      new ArchiveReplay(archive, record.forkCsn()).replayOnto(disk, position.toPosition());
    }
    CommandReplayer.startGeneration(disk, start, index);
  }

  private static List<String> describeBranches(@Nullable Lineage lineage) {
    return lineage == null
        ? List.of()
        : lineage.branches().stream()
            .map(
                branch ->
                    "%d (history %016x, after entry %d)"
                        .formatted(branch.generation(), branch.historyId(), branch.baseIndex()))
            .toList();
  }
}
