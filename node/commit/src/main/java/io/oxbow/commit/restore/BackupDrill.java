package io.oxbow.commit.restore;

import io.oxbow.commit.Backups;
import io.oxbow.commit.CommitSettings;
import io.oxbow.commit.archive.ArchiveReplay;
import io.oxbow.runtime.Environment;
import io.oxbow.storage.Disk;
import io.oxbow.storage.UnusableDirectoryException;
import io.oxbow.witness.WitnessClient;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Rehearses a restore in a scratch directory. It only reads the backup, the witnesses and the
 * archive, and accepts no link, so the running fleet is not affected.
 */
public final class BackupDrill {
  /**
   * A drill that found nothing wrong.
   *
   * @param endCsn the commit that a restore would have reached
   */
  public record Report(long backupCsn, long endCsn, ReplaySummary replay) {}

  private BackupDrill() {}

  /**
   * Call it on the main loop, which it blocks on the disk. It fails wherever a restore would refuse
   * or, in a fleet with witnesses, would not be exact.
   */
  public static CompletableFuture<Report> verifyBackup(
      Environment environment,
      Disk scratch,
      CommitSettings settings,
      RestoreFleet fleet,
      Path backupDirectory,
      @Nullable ArchiveReplay archive) {
    long backupCsn = Backups.installBackup(backupDirectory, scratch).getCsn();
    WitnessClient client =
        new WitnessClient(environment, environment.getMainLoop(), fleet.witnesses());
    LogReplay replay = new LogReplay(environment, scratch, settings, client, archive);
    return WitnessPolls.pollWitnesses(client::inspect)
        .thenCompose(
            survey -> {
              if (fleet.witnesses().isEmpty()) {
                return CompletableFuture.completedFuture(replay.replayArchiveToEnd());
              }
              if (!survey.hasQuorum()) {
                throw new UnusableDirectoryException(
                    "a restore needs two witnesses with their disks, but " + survey.describe());
              }
              return replay.replayToEnd(survey);
            })
        .thenApply(
            end -> {
              Backups.checkNoMemberIsRevoked(scratch, fleet.members());
              return new Report(backupCsn, end.csn(), replay.getSummary());
            })
        .whenComplete((_, _) -> client.close());
  }
}
