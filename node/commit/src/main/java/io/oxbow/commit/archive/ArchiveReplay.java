package io.oxbow.commit.archive;

import io.oxbow.commit.execution.replay.CommandReplayer;
import io.oxbow.commit.log.WriteLog;
import io.oxbow.commit.settings.PipelineSettings;
import io.oxbow.commit.state.CommitState;
import io.oxbow.commit.state.StoredPosition;
import io.oxbow.engine.catalog.Histories;
import io.oxbow.engine.catalog.RestoreRecord;
import io.oxbow.replication.state.CommittedStore;
import io.oxbow.replication.wire.Position;
import io.oxbow.storage.Disk;
import io.oxbow.storage.LocalDisk;
import io.oxbow.storage.UnusableDirectoryException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Advances a restored backup by the commands in an archive, also across earlier restores.
 *
 * @param toCsn the last CSN to keep, or 0 for the end of the latest history
 */
public record ArchiveReplay(Path directory, long toCsn) {
  /** The CSNs to replay from one history, and the restore that started it if no record does. */
  private record Leg(
      ArchivedHistory history, @Nullable RestoreRecord unloggedRestore, long toCsn) {}

  /**
   * Replays onto the closed store of {@code disk}, which is at {@code backup}. It blocks.
   *
   * @throws UnusableDirectoryException if the archive does not lead from the backup to {@code
   *     toCsn}
   */
  public void replayOnto(Disk disk, Position backup) {
    try (Disk archive = LocalDisk.openReadOnly(directory)) {
      ArchiveSurvey survey = ArchiveSurvey.read(directory, backup.getHistoryId());
      if (toCsn == 0) {
        survey.checkNotEmpty();
      }
      long targetCsn = toCsn != 0 ? toCsn : survey.selectTargetCsn(StoredPosition.read(disk));
      for (Leg leg : planLegs(archive, survey, targetCsn, backup)) {
        if (leg.unloggedRestore() != null) {
          try (CommittedStore store = CommitState.openStore(disk, PipelineSettings.DEFAULTS)) {
            CommitState.applyRestore(store, leg.unloggedRestore());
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

  /** Follows the fork points back from the target to the backup. */
  private static List<Leg> planLegs(
      Disk archive, ArchiveSurvey survey, long targetCsn, Position backup) {
    long csn = targetCsn;
    List<Leg> legs = new ArrayList<>();
    int backupGeneration = Histories.getGeneration(backup.getCsn());
    while (Histories.getGeneration(csn) > backupGeneration) {
      int generation = Histories.getGeneration(csn);
      ArchiveSurvey.Fork fork = survey.findFork(archive, generation, backup.getHistoryId());
      RestoreRecord restore =
          new RestoreRecord(
              generation, fork.history().historyId(), fork.csn(), /* authorized= */ false);
      legs.addFirst(new Leg(fork.history(), fork.isLogged() ? null : restore, csn));
      csn = fork.csn();
    }
    if (csn < backup.getCsn()) {
      throw new UnusableDirectoryException(
          ("CSN %1$d does not descend from this backup, which leads to CSN %2$d; use a backup at or"
                  + " before CSN %3$d, or pass --archive-end %2$d to leave the archive's branch out")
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
