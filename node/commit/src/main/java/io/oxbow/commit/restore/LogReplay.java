package io.oxbow.commit.restore;

import io.oxbow.commit.CommitSettings;
import io.oxbow.commit.archive.ArchiveReplay;
import io.oxbow.commit.execution.replay.CommandReplayer;
import io.oxbow.commit.execution.replay.PipelineReplay;
import io.oxbow.commit.log.Command;
import io.oxbow.commit.log.VerdictDigest;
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
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Advances an installed backup along the witnesses' log, through the start records of earlier
 * restores. An archive supplies what the log lacks. It changes no witness. Owned by the main loop,
 * which it blocks on the disk.
 */
final class LogReplay {
  /** A state of the log that an archive can name, since it is known by CSN as well as by index. */
  private record Anchor(long index, long csn) {}

  private final Environment environment;
  private final Disk disk;
  private final CommitSettings settings;
  private final WitnessClient client;
  private final @Nullable ArchiveReplay archive;
  private PipelineReplay.Totals totals = PipelineReplay.Totals.ZERO;
  private long replayMillis;
  private long replayedIndex;
  private long lastEntryMillis;

  LogReplay(
      Environment environment,
      Disk disk,
      CommitSettings settings,
      WitnessClient client,
      @Nullable ArchiveReplay archive) {
    this.environment = environment;
    this.disk = disk;
    this.settings = settings;
    this.client = client;
    this.archive = archive;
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
    Lineage lineage = survey.getLineage();
    Branch branch = findBranch(survey, position);
    if (lineage == null || branch == null || !branch.equals(lineage.findBranch(position.index()))) {
      return ("the backup, at CSN %d of history %016x, is not a prefix of the witnesses' log, whose"
              + " generations are %s; use a backup of one of those")
          .formatted(position.csn(), position.historyId(), describeBranches(lineage));
    }
    long reachableIndex = survey.getReachableIndex(position.index());
    return reachableIndex >= survey.getLastIndex()
        ? null
        : ("the backup ends at entry %d, and no witness has entry %d (%s); use a newer backup, or"
                + " pass --archive")
            .formatted(position.index(), reachableIndex + 1, survey.describe());
  }

  /**
   * Replays to the end of {@code survey}'s log, unless the state is already beyond that. It fails
   * with an {@link UnusableDirectoryException} if the log does not continue the state.
   */
  CompletableFuture<StoredPosition> replayToEnd(WitnessSurvey survey) {
    StoredPosition position = StoredPosition.read(disk);
    String obstacle = findObstacle(survey, position);
    if (obstacle == null) {
      return replayBranch(survey, position);
    }
    if (archive == null || survey.getLineage() == null) {
      throw new UnusableDirectoryException(obstacle);
    }
    long afterIndex = findCompleteSuffix(survey);
    return findAnchor(client.openReader(survey, afterIndex, survey.getLastIndex()), afterIndex)
        .thenCompose(
            anchor -> {
              if (anchor.isEmpty() || anchor.get().csn() < position.csn()) {
                throw new UnusableDirectoryException(obstacle);
              }
              replayArchive(position, anchor.get().csn());
              StoredPosition.writeIndex(disk, anchor.get().index());
              StoredPosition bridged = StoredPosition.read(disk);
              if (findObstacle(survey, bridged) != null) {
                throw new UnusableDirectoryException(obstacle);
              }
              return replayBranch(survey, bridged);
            });
  }

  /** Replays the archive, if there is one, to its end. */
  StoredPosition replayArchiveToEnd() {
    StoredPosition position = StoredPosition.read(disk);
    if (archive == null || (archive.toCsn() != 0 && archive.toCsn() <= position.csn())) {
      return position;
    }
    archive.replayOnto(disk, position.toPosition());
    return StoredPosition.read(disk);
  }

  private CompletableFuture<StoredPosition> replayBranch(
      WitnessSurvey survey, StoredPosition position) {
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
              executeStart(Command.decode(entries.getFirst().command()), startIndex);
              return replayBranch(survey, StoredPosition.read(disk));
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
  private void executeStart(Command start, long index) {
    StartRecord record = Objects.requireNonNull(start.findStartRecord());
    StoredPosition position = StoredPosition.read(disk);
    if (position.csn() < record.forkCsn()) {
      if (archive == null) {
        throw new UnusableDirectoryException(
            ("generation %d continues from CSN %d, and the witnesses' log only leads to CSN %d; use"
                    + " a newer backup, or pass --archive")
                .formatted(record.generation(), record.forkCsn(), position.csn()));
      }
      replayArchive(position, record.forkCsn());
    }
    CommandReplayer.startGeneration(disk, start, index);
  }

  private void replayArchive(StoredPosition position, long toCsn) {
    new ArchiveReplay(Objects.requireNonNull(archive).directory(), toCsn)
        .replayOnto(disk, position.toPosition());
  }

  /** Returns the lowest index after which the witnesses have every entry. */
  private static long findCompleteSuffix(WitnessSurvey survey) {
    long low = 0;
    long high = survey.getLastIndex();
    while (low < high) {
      long middle = (low + high) >>> 1;
      if (survey.getReachableIndex(middle) >= survey.getLastIndex()) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }

  /** Returns the first anchor at or after {@code minIndex} that {@code reader}'s entries name. */
  private CompletableFuture<Optional<Anchor>> findAnchor(WitnessReader reader, long minIndex) {
    return reader
        .readNext()
        .thenComposeAsync(
            entries -> {
              Optional<Anchor> anchor =
                  entries.stream()
                      .flatMap(LogReplay::listAnchors)
                      .filter(candidate -> candidate.index() >= minIndex)
                      .findFirst();
              return anchor.isPresent() || entries.isEmpty()
                  ? CompletableFuture.completedFuture(anchor)
                  : findAnchor(reader, minIndex);
            },
            environment.getMainLoop());
  }

  private static Stream<Anchor> listAnchors(WitnessEntry entry) {
    Command command = Command.decode(entry.command());
    StartRecord start = command.findStartRecord();
    return start != null
        ? Stream.of(new Anchor(entry.index() - 1, start.forkCsn()))
        : VerdictDigest.listDigests(command).stream()
            .map(digest -> new Anchor(digest.toIndex(), digest.toCsn()));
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
