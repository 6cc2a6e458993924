package io.oxbow.commit.restore;

import io.oxbow.commit.CommitSettings;
import io.oxbow.commit.archive.ArchiveReplay;
import io.oxbow.runtime.Environment;
import io.oxbow.storage.Disk;
import io.oxbow.witness.WitnessClient;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Runs the {@link RestorePlan} in a scratch directory. It only reads the backups, the witnesses and
 * the archive, and accepts no link, so the running fleet is not affected.
 */
public final class BackupDrill {
  /**
   * A drill that found nothing wrong.
   *
   * @param endCsn the commit that a restore would have reached
   */
  public record Report(long backupCsn, long endCsn, ReplaySummary replay, SourceSummary sources) {}

  private BackupDrill() {}

  /**
   * Call it on the main loop, which it blocks on the disk. It fails wherever a restore would
   * refuse, or where a fleet with witnesses would need {@code --accept-gap}.
   */
  public static CompletableFuture<Report> verifyBackup(
      Environment environment,
      Disk scratch,
      CommitSettings settings,
      RestoreFleet fleet,
      Path backupDirectory,
      @Nullable ArchiveReplay archive) {
    WitnessClient client =
        new WitnessClient(environment, environment.getMainLoop(), fleet.witnesses());
    return CompletableFuture.completedFuture(fleet.listSources(backupDirectory, archive, settings))
        .thenApply(
            sources -> new RestorePlan(environment, scratch, settings, fleet, sources, client))
        .thenCompose(
            plan ->
                plan.createPlan(/* acceptsGap= */ fleet.witnesses().isEmpty())
                    .thenApply(
                        result ->
                            new Report(
                                plan.getNamedBackup().csn(),
                                result.end().csn(),
                                plan.getReplaySummary(),
                                result.sources())))
        .whenComplete((_, _) -> client.close());
  }
}
