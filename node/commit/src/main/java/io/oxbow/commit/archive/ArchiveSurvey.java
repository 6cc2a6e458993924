package io.oxbow.commit.archive;

import io.oxbow.commit.archive.ArchivedHistory.End;
import io.oxbow.commit.state.StoredPosition;
import io.oxbow.engine.catalog.Histories;
import io.oxbow.engine.catalog.Restores;
import io.oxbow.engine.catalog.StartRecord;
import io.oxbow.storage.Disk;
import io.oxbow.storage.LocalDisk;
import io.oxbow.storage.UnusableDirectoryException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** How far an archive reached in each history of one fleet when it was read. Calls block. */
public final class ArchiveSurvey {
  /** The last archived CSN of one history. */
  public record HistoryEnd(long historyId, long csn) {}

  /**
   * Where a generation starts.
   *
   * @param isLogged false if release 0.6.0 or earlier started it, which logged no start record
   */
  record Fork(ArchivedHistory history, long csn, boolean isLogged) {}

  private final Path directory;
  private final Map<ArchivedHistory, End> ends;

  private ArchiveSurvey(Path directory, Map<ArchivedHistory, End> ends) {
    this.directory = directory;
    this.ends = ends;
  }

  /** Reads the histories that are of the same fleet as {@code historyId}. */
  public static ArchiveSurvey read(Path directory, long historyId) {
    Map<ArchivedHistory, End> ends = new LinkedHashMap<>();
    try (Disk archive = LocalDisk.openReadOnly(directory)) {
      for (ArchivedHistory history : ArchivedHistory.listHistories(archive, historyId)) {
        ends.put(history, history.findEnd(archive));
      }
    }
    ends.values().removeIf(end -> end.csn() == 0);
    return new ArchiveSurvey(directory, ends);
  }

  /** Returns the ends by ascending generation. */
  public List<HistoryEnd> listEnds() {
    return ends.entrySet().stream()
        .map(entry -> new HistoryEnd(entry.getKey().historyId(), entry.getValue().csn()))
        .toList();
  }

  /** Returns this survey without the histories {@code historyIds}. */
  public ArchiveSurvey exclude(Collection<Long> historyIds) {
    Map<ArchivedHistory, End> kept = new LinkedHashMap<>(ends);
    kept.keySet().removeIf(history -> historyIds.contains(history.historyId()));
    return new ArchiveSurvey(directory, kept);
  }

  /** Returns whether an intact record lets the sites follow {@code historyId}. */
  public boolean hasAuthorization(long historyId) {
    try (Disk archive = LocalDisk.openReadOnly(directory)) {
      return ends.keySet().stream()
          .anyMatch(
              history -> history.historyId() == historyId && history.hasAuthorization(archive));
    }
  }

  /** Throws {@link UnusableDirectoryException} if the archive has nothing of the fleet. */
  public void checkNotEmpty() {
    if (ends.isEmpty()) {
      throw new UnusableDirectoryException(directory + " holds no archive of this backup's fleet");
    }
  }

  /**
   * Returns the end of the latest history, or the CSN of {@code state} if that is later.
   *
   * @throws UnusableDirectoryException if that history never served a site, and lacks archived
   *     commits. It may then have been restored from the wrong point
   */
  public long selectTargetCsn(StoredPosition state) {
    Map.Entry<ArchivedHistory, End> latest =
        ends.entrySet().stream()
            .max(Map.Entry.comparingByValue(Comparator.comparingLong(End::csn)))
            .orElse(null);
    if (latest == null || latest.getValue().csn() <= state.csn()) {
      return state.csn();
    }
    ArchivedHistory history = latest.getKey();
    if (history.generation() > 0 && !isAuthorized(state.catalog().getRestores(), history)) {
      checkNoCommitIsDropped(history, latest.getValue().csn());
    }
    return latest.getValue().csn();
  }

  Fork findFork(Disk archive, int generation, long fleetHistoryId) {
    List<ArchivedHistory> candidates =
        ends.keySet().stream().filter(history -> history.generation() == generation).toList();
    if (candidates.size() > 1) {
      throw new UnusableDirectoryException(
          "the archive has %d histories of generation %d, expected 1"
              .formatted(candidates.size(), generation));
    }
    for (ArchivedHistory history : candidates) {
      Long forkCsn = Objects.requireNonNull(ends.get(history)).forkCsn();
      if (forkCsn != null) {
        return new Fork(history, forkCsn, history.hasStartRecord(archive));
      }
    }
    // The end files are lost, or the generation never ran and its successor has its start record.
    StartRecord start = ArchivedHistory.findStartRecord(archive, generation, fleetHistoryId);
    if (start == null) {
      throw new UnusableDirectoryException(
          "the archive has neither an intact end file nor the start record of generation %d; use a later backup, or pass --archive-end"
              .formatted(generation));
    }
    return new Fork(
        new ArchivedHistory(generation, start.historyId()), start.forkCsn(), /* isLogged= */ true);
  }

  /** The archive's files that precede the state may have been deleted, with the authorization. */
  private static boolean isAuthorized(Restores restores, ArchivedHistory history) {
    return restores.listRecords().stream()
        .anyMatch(restore -> restore.historyId() == history.historyId() && restore.authorized());
  }

  private void checkNoCommitIsDropped(ArchivedHistory latest, long endCsn) {
    long forkCsn;
    try (Disk archive = LocalDisk.openReadOnly(directory)) {
      forkCsn = findFork(archive, latest.generation(), latest.historyId()).csn();
    }
    long parentEndCsn =
        ends.values().stream()
            .mapToLong(End::csn)
            .filter(csn -> Histories.getGeneration(csn) == Histories.getGeneration(forkCsn))
            .max()
            .orElse(0);
    if (parentEndCsn > forkCsn && !hasAuthorization(latest.historyId())) {
      throw new UnusableDirectoryException(
          ("generation %d was never authorized, and lacks the archived commits after CSN %d. Pass"
                  + " --archive-end %d to keep those commits, or --archive-end %d to"
                  + " continue that generation without them")
              .formatted(latest.generation(), forkCsn, parentEndCsn, endCsn));
    }
  }
}
