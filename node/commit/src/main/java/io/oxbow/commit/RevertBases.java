package io.oxbow.commit;

import io.oxbow.commit.revert.RevertCommands;
import io.oxbow.commit.revert.RevertException;
import io.oxbow.commit.revert.ScratchSpace;
import io.oxbow.commit.state.CommitState;
import io.oxbow.engine.catalog.Histories;
import io.oxbow.replication.wire.Position;
import io.oxbow.storage.Disk;
import java.io.IOException;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the state from which a revert replays the write log: a backup, or the empty state if the
 * log still starts there.
 */
record RevertBases(CommitState state) implements RevertCommands.BaseInstaller {
  @Override
  public void installBase(
      Disk scratch, @Nullable Path backup, @Nullable Path backupDirectory, long csn) {
    long logStartCsn = state.getWriteLog().getRange().startCsn();
    if (csn <= logStartCsn) {
      throw new RevertException(
          "this member's write log starts after CSN %d, so it lacks CSN %d"
              .formatted(logStartCsn, csn));
    }
    Path base = backup != null ? backup : findNewestBackup(backupDirectory, csn);
    if (base == null) {
      if (logStartCsn > 0) {
        throw new RevertException(
            "no scheduled backup precedes CSN %d; name one from CSN %d to %d with --backup"
                .formatted(csn, logStartCsn, csn - 1));
      }
      return;
    }
    ScratchSpace.checkFreeBytes(scratch, measureBytes(base));
    Position position = Backups.installBackup(base, scratch);
    if (!isAncestor(position.getHistoryId(), position.getCsn())) {
      throw new RevertException(base + " is no backup of this fleet's history");
    }
    if (position.getCsn() >= csn) {
      throw new RevertException(
          "%s is at CSN %d; the revert needs a backup from before CSN %d"
              .formatted(base, position.getCsn(), csn));
    }
  }

  private @Nullable Path findNewestBackup(@Nullable Path directory, long csn) {
    return directory == null
        ? null
        : BackupDirectory.listBackups(directory).reversed().stream()
            .filter(backup -> backup.csn() < csn && isAncestor(backup.historyId(), backup.csn()))
            .map(BackupDirectory.StoredBackup::path)
            .findFirst()
            .orElse(null);
  }

  private static long measureBytes(Path backup) {
    try (Stream<Path> paths = Files.walk(backup, 2, FileVisitOption.FOLLOW_LINKS)) {
      return paths.mapToLong(path -> path.toFile().length()).sum();
    } catch (IOException e) {
      throw new RevertException("this member cannot read the backup " + backup + ": " + e);
    }
  }

  private boolean isAncestor(long historyId, long csn) {
    long ownHistoryId = state.useStore(store -> store.getPosition().getHistoryId());
    return Histories.haveCommonAncestor(historyId, ownHistoryId)
        && state.getApplied().catalog().getRestores().containsPosition(historyId, csn);
  }
}
