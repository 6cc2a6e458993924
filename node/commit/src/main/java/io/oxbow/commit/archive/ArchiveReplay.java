package io.oxbow.commit.archive;

import io.oxbow.commit.archive.ArchivedHistory.End;
import io.oxbow.commit.execution.replay.CommandReplayer;
import io.oxbow.commit.log.WriteLog;
import io.oxbow.commit.settings.PipelineSettings;
import io.oxbow.commit.state.CommitState;
import io.oxbow.engine.catalog.Histories;
import io.oxbow.engine.catalog.RestoreRecord;
import io.oxbow.replication.state.CommittedStore;
import io.oxbow.replication.state.StateView;
import io.oxbow.replication.wire.Position;
import io.oxbow.service.CommittedReads;
import io.oxbow.storage.Disk;
import io.oxbow.storage.LocalDisk;
import io.oxbow.storage.UnusableDirectoryException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Advances a restored backup by the commands in an archive, also across earlier restores.
 *
 * @param toCsn the last CSN to keep, or 0 for the end of the latest history
 */
public record ArchiveReplay(Path directory, long toCsn) {
  /**
   * The CSNs to replay from one history, and the restore that started it unless it is the backup's.
   */
  private record Leg(ArchivedHistory history, @Nullable RestoreRecord restore, long toCsn) {}

  /**
   * Replays onto the closed store of {@code disk}, which is at {@code backup}. It blocks.
   *
   * @throws UnusableDirectoryException if the archive does not lead from the backup to {@code
   *     toCsn}
   */
  public void replayOnto(Disk disk, Position backup) {
    try (Disk archive = LocalDisk.openReadOnly(directory)) {
      Map<ArchivedHistory, End> ends = new LinkedHashMap<>();
      for (ArchivedHistory history :
          ArchivedHistory.listHistories(archive, backup.getHistoryId())) {
        ends.put(history, history.findEnd(archive));
      }
      ends.values().removeIf(end -> end.csn() == 0);
      List<Leg> legs = planLegs(ends, selectTargetCsn(archive, ends, disk, backup), backup);
      for (Leg leg : legs) {
        if (leg.restore() != null && !leg.history().hasStartRecord(archive)) {
          try (CommittedStore store = CommitState.openStore(disk, PipelineSettings.DEFAULTS)) {
            CommitState.applyRestore(store, leg.restore());
          }
        }
        try (CommandReplayer replayer = new CommandReplayer(disk)) {
          readRecords(
              archive,
              leg.history(),
              leg.toCsn(),
              replayer::getCsn,
              record -> replayer.replayRecord(record, leg.toCsn()));
          replayer.finishReplay();
        }
      }
    }
  }

  private long selectTargetCsn(
      Disk archive, Map<ArchivedHistory, End> ends, Disk disk, Position backup) {
    long endCsn = ends.values().stream().mapToLong(End::csn).max().orElse(0);

    if (toCsn != 0) {
      return toCsn;
    }
    if (endCsn == 0) {
      throw new UnusableDirectoryException(directory + " holds no archive of this backup's fleet");
    }
    ends.forEach(
        (history, end) -> {
          if (end.csn() == endCsn
              && history.generation() > 0
              && !holdsAuthorization(disk, history)) {
            checkNoWritesAreDropped(archive, ends, history, end);
          }
        });
    return Math.max(endCsn, backup.getCsn());
  }

  /** The archive's files that precede the backup on {@code disk} may have been deleted. */
  private static boolean holdsAuthorization(Disk disk, ArchivedHistory history) {
    try (CommittedStore store = CommitState.openStore(disk, PipelineSettings.DEFAULTS);
        StateView view = store.openView()) {
      return CommittedReads.loadCatalog(view).getRestores().listRecords().stream()
          .anyMatch(restore -> restore.historyId() == history.historyId() && restore.authorized());
    }
  }

  /** A generation that never served a site may have been restored from the wrong point. */
  private static void checkNoWritesAreDropped(
      Disk archive, Map<ArchivedHistory, End> ends, ArchivedHistory latest, End end) {
    long parentEndCsn = findEndCsn(ends, Histories.getGeneration(end.forkCsn()));
    if (parentEndCsn > end.forkCsn() && !latest.hasAuthorization(archive)) {
      throw new UnusableDirectoryException(
          ("generation %d was never authorized, and lacks the archived commits after CSN %d. Pass"
                  + " --archive-end %d to keep those commits, or --archive-end %d to"
                  + " continue that generation without them")
              .formatted(latest.generation(), end.forkCsn(), parentEndCsn, end.csn()));
    }
  }

  private static long findEndCsn(Map<ArchivedHistory, End> ends, int generation) {
    return ends.values().stream()
        .mapToLong(End::csn)
        .filter(csn -> Histories.getGeneration(csn) == generation)
        .max()
        .orElse(0);
  }

  /** Follows the fork points back from the target to the backup. */
  private static List<Leg> planLegs(
      Map<ArchivedHistory, End> ends, long targetCsn, Position backup) {
    long csn = targetCsn;
    List<Leg> legs = new ArrayList<>();
    int backupGeneration = Histories.getGeneration(backup.getCsn());
    while (Histories.getGeneration(csn) > backupGeneration) {
      int generation = Histories.getGeneration(csn);
      List<ArchivedHistory> candidates =
          ends.keySet().stream().filter(history -> history.generation() == generation).toList();
      if (candidates.size() != 1) {
        throw new UnusableDirectoryException(
            "the archive has %d histories of generation %d, expected 1"
                .formatted(candidates.size(), generation));
      }
      ArchivedHistory history = candidates.getFirst();
      long forkCsn = Objects.requireNonNull(ends.get(history)).forkCsn();
      legs.addFirst(
          new Leg(
              history,
              new RestoreRecord(generation, history.historyId(), forkCsn, /* authorized= */ false),
              csn));
      csn = forkCsn;
    }
    if (csn < backup.getCsn()) {
      throw new UnusableDirectoryException(
          "CSN %d does not descend from this backup, which is at CSN %d; use a backup at or before CSN %d"
              .formatted(targetCsn, backup.getCsn(), csn));
    }
    legs.addFirst(new Leg(new ArchivedHistory(backupGeneration, backup.getHistoryId()), null, csn));
    return legs;
  }

  /**
   * Passes the records through {@code toCsn} to {@code consumer}, which advances {@code getCsn}.
   * Files overlap, and one may end early, so each step tries the unread one that starts last before
   * the state.
   */
  private static void readRecords(
      Disk archive,
      ArchivedHistory history,
      long toCsn,
      LongSupplier getCsn,
      Consumer<WriteLog.EncodedRecord> consumer) {
    // A later generation's directory starts with what its predecessors had not archived.
    List<ArchiveFile> unreadFiles = new ArrayList<>();
    for (ArchivedHistory holder : ArchivedHistory.listHistories(archive, history.historyId())) {
      if (holder.equals(history) || holder.generation() > history.generation()) {
        holder.listFiles(archive).stream()
            .filter(file -> Histories.getGeneration(file.fromCsn()) <= history.generation())
            .forEach(unreadFiles::add);
      }
    }
    while (getCsn.getAsLong() < toCsn) {
      ArchiveFile next =
          unreadFiles.stream()
              .filter(file -> file.fromCsn() <= getCsn.getAsLong())
              .max(Comparator.comparingLong(ArchiveFile::fromCsn))
              .orElseThrow(
                  () ->
                      new UnusableDirectoryException(
                          "the archive has no intact record after CSN %d, so it cannot reach CSN %d; use a later backup, or --archive-end %d"
                              .formatted(getCsn.getAsLong(), toCsn, getCsn.getAsLong())));
      unreadFiles.remove(next);
      next.readRecords(
          archive,
          record -> {
            int generation = Histories.getGeneration(record.toCsn());
            if (generation == history.generation() && record.toCsn() > getCsn.getAsLong()) {
              consumer.accept(record);
            }
            return generation <= history.generation() && getCsn.getAsLong() < toCsn;
          });
    }
  }
}
