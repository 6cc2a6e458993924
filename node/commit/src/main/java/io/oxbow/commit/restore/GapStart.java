package io.oxbow.commit.restore;

import io.oxbow.commit.GenerationClaimant;
import io.oxbow.commit.PendingRestore;
import io.oxbow.commit.state.StoredPosition;
import io.oxbow.consensus.RaftGroup;
import io.oxbow.runtime.Environment;
import io.oxbow.storage.Disk;
import io.oxbow.storage.UnusableDirectoryException;
import io.oxbow.witness.Branch;
import io.oxbow.witness.Lineage;
import io.oxbow.witness.WitnessClient;
import io.oxbow.witness.WitnessSurvey;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ends a restore that had no two witnesses, when its member first starts: it chooses a generation
 * at the sites, and founds the witnesses with the start record. It waits for both without a
 * timeout. Owned by the main loop, which it blocks on the disk.
 */
public final class GapStart {
  private static final Logger LOG = LoggerFactory.getLogger(GapStart.class);
  private static final long WITNESS_WAIT_MILLIS = 2000;

  private final Disk disk;
  private final StoredPosition end;
  private final WitnessClient client;

  private GapStart(Environment environment, Disk disk, RestoreFleet fleet) {
    this.disk = disk;
    end = StoredPosition.read(disk);
    client = new WitnessClient(environment, environment.getMainLoop(), fleet.witnesses());
    client.setRevoked(
        fleet.listRevokedWitnesses(end.catalog()), end.catalog()::isCredentialRevoked);
  }

  /**
   * Completes the restore that is pending on {@code disk}, if any. Construct the {@link CommitNode}
   * once the result is complete. Until then the node's network must accept links.
   */
  public static CompletableFuture<Void> completeRestore(
      Environment environment, Disk disk, RestoreFleet fleet) {
    PendingRestore restore = PendingRestore.read(disk);
    if (restore == null || fleet.witnesses().isEmpty() || RaftGroup.hasGroup(disk)) {
      return GenerationClaimant.completeRestore(environment, disk, fleet.replicaSetsBySite());
    }
    GapStart start = new GapStart(environment, disk, fleet);
    return start
        .waitForWitnesses()
        .thenCompose(
            survey -> {
              start.checkNoEntryIsDiscarded(survey, restore);
              return GenerationClaimant.chooseGeneration(
                      environment,
                      disk,
                      restore,
                      survey.getPromisedGeneration(),
                      fleet.replicaSetsBySite())
                  .thenCompose(chosen -> start.startGeneration(survey, chosen));
            })
        .whenComplete((_, _) -> start.client.close());
  }

  private CompletableFuture<WitnessSurvey> waitForWitnesses() {
    return client
        .inspect(WITNESS_WAIT_MILLIS)
        .thenCompose(
            survey -> {
              if (survey.getAnswerCount() >= 2) {
                return CompletableFuture.completedFuture(survey);
              }
              LOG.info("the restore waits for two witnesses: {}", survey.describe());
              return waitForWitnesses();
            });
  }

  /** A witness that was only down during the restore may have the commits of the gap. */
  private void checkNoEntryIsDiscarded(WitnessSurvey survey, PendingRestore restore) {
    Lineage known = survey.getLineage();
    if (known != null
        && known.getLast().historyId() != restore.historyId()
        && survey.getLastIndex() > end.index()
        && LogReplay.findObstacle(survey, end) == null) {
      throw new UnusableDirectoryException(
          ("the restore ends at entry %d, but a witness that it could not reach has entries up to"
                  + " %d; move this data directory away, and restore again while that witness runs")
              .formatted(end.index(), survey.getLastIndex()));
    }
  }

  private CompletableFuture<Void> startGeneration(WitnessSurvey survey, PendingRestore restore) {
    Lineage known = survey.getLineage();
    Lineage parent =
        known != null && LogReplay.isInBranch(end, known.findBranch(end.index()))
            ? known
            : Lineage.of(new Branch(end.getGeneration(), end.historyId(), 0));
    Lineage lineage =
        parent.fork(new Branch(restore.generation(), restore.historyId(), end.index()));
    return client
        .appendStartRecord(lineage, restore.createStart().encode(), /* foundsWitnesses= */ true)
        .thenRun(
            () -> {
              RaftGroup.create(
                  disk, restore.members(), restore.historyId(), end.index() + 1, lineage);
              restore.startHistory(disk);
            });
  }
}
