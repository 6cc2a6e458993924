package io.oxbow.commit.restore;

import io.oxbow.commit.BackupDirectory;
import io.oxbow.commit.BackupDirectory.StoredBackup;
import io.oxbow.commit.Backups;
import io.oxbow.commit.archive.ArchiveReplay;
import io.oxbow.commit.archive.ArchiveSurvey;
import io.oxbow.commit.state.StoredPosition;
import io.oxbow.engine.catalog.Histories;
import io.oxbow.engine.catalog.RestoreRecord;
import io.oxbow.engine.catalog.StartRecord;
import io.oxbow.storage.DamagedDataException;
import io.oxbow.storage.Disk;
import io.oxbow.storage.UnusableDirectoryException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the retained backups and the archive held when they were read. Every call blocks. */
final class StoredCommits {
  private final List<StoredBackup> backups = new ArrayList<>();
  private final List<String> unreadSources = new ArrayList<>();
  private final @Nullable ArchiveReplay archiveRequest;
  private @Nullable ArchiveSurvey archive;
  private int overrideGeneration;

  /** Reads what {@code sources} hold of the fleet of {@code historyId}. */
  StoredCommits(RestoreSources sources, long historyId) {
    archiveRequest = sources.findArchive();
    if (sources.retainedDirectory() != null) {
      Path directory = sources.retainedDirectory();
      tryRead(directory, () -> addBackups(directory, historyId));
    }
    // The machine may have mounted the retained backups at another path.
    Path parent = sources.backup().toAbsolutePath().getParent();
    if (parent != null
        && !parent.equals(sources.retainedDirectory())
        && BackupDirectory.hasScheduledName(sources.backup())) {
      tryRead(parent, () -> addBackups(parent, historyId));
    }
    backups.sort(Comparator.comparingLong(StoredBackup::csn));
    if (sources.namedArchive() != null) {
      readArchive(sources.namedArchive().directory(), historyId);
    } else if (archiveRequest != null) {
      Path directory = archiveRequest.directory();
      tryRead(directory, () -> readArchive(directory, historyId));
    }
  }

  /** Returns one clause for each configured directory that supplied nothing. */
  List<String> listUnreadSources() {
    return List.copyOf(unreadSources);
  }

  /** Returns null if there is no archive, or if it could not be read. */
  @Nullable Path findArchiveDirectory() {
    return archive == null ? null : Objects.requireNonNull(archiveRequest).directory();
  }

  /** Returns the highest generation in which a backup, the archive or an override has a CSN. */
  int getLastGeneration() {
    int storedGeneration =
        Histories.getGeneration(
            LongStream.concat(
                    backups.stream().mapToLong(StoredBackup::csn),
                    listArchiveEnds(List.of()).stream().mapToLong(ArchiveSurvey.HistoryEnd::csn))
                .max()
                .orElse(0));
    return Math.max(storedGeneration, overrideGeneration);
  }

  /** Returns the last generation that an override has started without the witnesses, or 0. */
  int getOverrideGeneration() {
    return overrideGeneration;
  }

  /**
   * Returns the oldest of the backups with the last binding commit, if that follows {@code csn}. A
   * backup of a provisional generation counts only if the archive ends before that commit, since
   * the archive cannot continue it with the commits that its generation has left out.
   */
  @Nullable StoredBackup findBackupAfter(long csn, Collection<Long> replacedHistoryIds) {
    long archivedCsn = streamArchiveEndCsns(replacedHistoryIds).max().orElse(0);
    return streamBackups(replacedHistoryIds)
        .filter(backup -> backup.bindingCsn() > csn)
        .filter(backup -> backup.bindingCsn() == backup.csn() || backup.bindingCsn() > archivedCsn)
        .reduce((best, backup) -> backup.bindingCsn() > best.bindingCsn() ? backup : best)
        .orElse(null);
  }

  /** Returns the newest backup from before {@code csn}, or null. */
  @Nullable StoredBackup findBackupBefore(long csn) {
    return backups.reversed().stream()
        .filter(backup -> backup.csn() < csn)
        .findFirst()
        .orElse(null);
  }

  /** Returns whether they show that the generation of {@code start} can no longer be set aside. */
  boolean showsFinalGeneration(StartRecord start, Collection<Long> replacedHistoryIds) {
    long startCsn = Histories.getStartCsn(start.generation());
    ArchiveSurvey survey = archive;
    return streamBackups(replacedHistoryIds).anyMatch(backup -> backup.bindingCsn() > startCsn)
        || (survey != null
            && listArchiveEnds(replacedHistoryIds).stream()
                .filter(end -> end.csn() > startCsn)
                .anyMatch(end -> start.isExact() || survey.hasAuthorization(end.historyId())));
  }

  /** Returns whether they hold a commit that the restore of {@code start} has left out. */
  boolean hasCommitAfterFork(StartRecord start, Collection<Long> replacedHistoryIds) {
    long startCsn = Histories.getStartCsn(start.generation());
    return LongStream.concat(
            streamBackups(replacedHistoryIds).mapToLong(StoredBackup::bindingCsn),
            streamArchiveEndCsns(replacedHistoryIds))
        .anyMatch(csn -> csn > start.forkCsn() && csn < startCsn);
  }

  /** Advances the closed store of {@code disk} through the archive, and returns its position. */
  StoredPosition replayArchive(Disk disk, Collection<Long> replacedHistoryIds) {
    StoredPosition position = StoredPosition.read(disk);
    if (archive == null || archiveRequest == null) {
      return position;
    }
    long toCsn =
        archiveRequest.toCsn() != 0
            ? archiveRequest.toCsn()
            : archive.exclude(replacedHistoryIds).selectTargetCsn(position);
    if (toCsn <= position.csn()) {
      return position;
    }
    new ArchiveReplay(archiveRequest.directory(), toCsn).replayOnto(disk, position.toPosition());
    return StoredPosition.read(disk);
  }

  /** Returns whether {@code --archive-end} has left out commits that would continue {@code end}. */
  boolean hasArchiveAfter(StoredPosition end, Collection<Long> replacedHistoryIds) {
    return listArchiveEnds(replacedHistoryIds).stream().anyMatch(last -> last.csn() > end.csn());
  }

  /**
   * Returns one clause for each backup and archived history with a commit that {@code end} lacks.
   */
  List<String> describeOmissions(StoredPosition end) {
    List<String> clauses = new ArrayList<>();
    for (StoredBackup backup : backups) {
      if (isOmitted(end, backup.historyId(), backup.csn())) {
        clauses.add("the backup %s has CSN %d".formatted(backup.path(), backup.csn()));
      }
    }
    for (ArchiveSurvey.HistoryEnd last : listArchiveEnds(List.of())) {
      if (isOmitted(end, last.historyId(), last.csn())) {
        clauses.add("the archive has CSN %d".formatted(last.csn()));
      }
    }
    return clauses;
  }

  private static boolean isOmitted(StoredPosition end, long historyId, long csn) {
    return csn > Histories.getStartCsn(Histories.getGeneration(csn))
        && (csn > end.csn() || !end.catalog().getRestores().containsPosition(historyId, csn));
  }

  private Stream<StoredBackup> streamBackups(Collection<Long> excludedHistoryIds) {
    return backups.stream().filter(backup -> !excludedHistoryIds.contains(backup.historyId()));
  }

  /** Returns the end of each archived history, or {@code --archive-end} if that is lower. */
  private LongStream streamArchiveEndCsns(Collection<Long> excludedHistoryIds) {
    return listArchiveEnds(excludedHistoryIds).stream()
        .mapToLong(end -> Math.min(end.csn(), getArchiveLimitCsn()));
  }

  private long getArchiveLimitCsn() {
    return archiveRequest == null || archiveRequest.toCsn() == 0
        ? Long.MAX_VALUE
        : archiveRequest.toCsn();
  }

  private List<ArchiveSurvey.HistoryEnd> listArchiveEnds(Collection<Long> excludedHistoryIds) {
    return archive == null ? List.of() : archive.exclude(excludedHistoryIds).listEnds();
  }

  /**
   * Replaces the incomplete restore on {@code disk} by {@code backup}, which must have the commits
   * of the backup at {@code namedCsn}.
   */
  static void installNewerBackup(StoredBackup backup, Disk disk, long namedCsn) {
    try {
      var _ = Backups.installBackup(backup.path(), disk);
    } catch (DamagedDataException e) {
      throw createRefusal(backup, e);
    }
    RestoreRecord fork = StoredPosition.read(disk).catalog().getRestores().findFork(namedCsn);
    if (fork != null && namedCsn > Histories.getStartCsn(Histories.getGeneration(namedCsn))) {
      throw new UnusableDirectoryException(
          ("the retained backup %s is of a later generation, and lacks commits of the named backup"
                  + " after CSN %d. Restore one of the retained backups, or move all of them out of"
                  + " their directory to give up their commits")
              .formatted(backup.path(), fork.forkCsn()));
    }
  }

  /** Returns the error for a retained backup that has later commits, and is not usable. */
  static UnusableDirectoryException createRefusal(StoredBackup backup, Throwable cause) {
    return new UnusableDirectoryException(
        ("the retained backup %s has commits through CSN %d, but %s. To restore without them,"
                + " move it out of its directory")
            .formatted(backup.path(), backup.csn(), cause.getMessage()),
        cause);
  }

  private void addBackups(Path directory, long historyId) {
    overrideGeneration =
        Math.max(overrideGeneration, BackupDirectory.readLastGeneration(directory, historyId));
    List<StoredBackup> found =
        BackupDirectory.listBackups(directory).stream()
            .filter(backup -> Histories.haveCommonAncestor(backup.historyId(), historyId))
            .toList();
    if (found.isEmpty()) {
      throw new UnusableDirectoryException("it holds none of the fleet's scheduled backups");
    }
    backups.addAll(found);
  }

  private void readArchive(Path directory, long historyId) {
    ArchiveSurvey survey = ArchiveSurvey.read(directory, historyId);
    survey.checkNotEmpty();
    archive = survey;
  }

  /** The storage may have been lost with the group, which must not prevent the restore. */
  private void tryRead(Path directory, Runnable reader) {
    try {
      reader.run();
    } catch (UnusableDirectoryException | UncheckedIOException e) {
      unreadSources.add(directory + ": " + e.getMessage());
    }
  }
}
