package io.oxbow.commit.restore;

import static io.oxbow.commit.restore.WitnessPolls.pollWitnesses;

import io.oxbow.commit.Backups;
import io.oxbow.commit.CommitSettings;
import io.oxbow.commit.GenerationClaimant;
import io.oxbow.commit.PendingRestore;
import io.oxbow.commit.archive.ArchiveReplay;
import io.oxbow.commit.execution.replay.CommandReplayer;
import io.oxbow.commit.log.Command;
import io.oxbow.commit.state.StoredPosition;
import io.oxbow.consensus.RaftGroup;
import io.oxbow.engine.catalog.Histories;
import io.oxbow.engine.catalog.StartRecord;
import io.oxbow.replication.wire.Position;
import io.oxbow.runtime.Environment;
import io.oxbow.storage.Disk;
import io.oxbow.storage.UnusableDirectoryException;
import io.oxbow.witness.Branch;
import io.oxbow.witness.Lineage;
import io.oxbow.witness.WitnessClient;
import io.oxbow.witness.WitnessSurvey;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes one member's data directory that of a founder of the next generation. It runs with that
 * member's identity, in place of the member, and its process ends with it.
 *
 * <p>The claim fences the running group, if there is one. So it follows the replay, and with it all
 * that can refuse the backup; only the entries that arrived meanwhile are replayed after it. The
 * directory counts as incomplete until the end, and a repetition starts again from the backup.
 *
 * <p>Owned by the main loop, which it blocks on the disk.
 */
public final class GroupRestore {
  private static final Logger LOG = LoggerFactory.getLogger(GroupRestore.class);

  /**
   * What the admin asked for.
   *
   * @param generation 0, or the generation to start without asking the sites for one
   * @param siteWaitMillis how long a restore with two witnesses waits for a majority of the sites
   */
  public record Request(
      Path backupDirectory,
      @Nullable ArchiveReplay archive,
      boolean acceptsGap,
      int generation,
      long siteWaitMillis) {}

  private final Environment environment;
  private final Disk disk;
  private final RestoreFleet fleet;
  private final Request request;
  private final StoredPosition backup;
  private final long historyId;
  private final WitnessClient client;
  private final LogReplay replay;
  private final Set<String> gapReasons = new LinkedHashSet<>();

  private GroupRestore(
      Environment environment,
      Disk disk,
      CommitSettings settings,
      RestoreFleet fleet,
      Request request) {
    this.environment = environment;
    this.disk = disk;
    this.fleet = fleet;
    this.request = request;
    var _ = Backups.installBackup(request.backupDirectory(), disk);
    backup = StoredPosition.read(disk);
    historyId = Histories.deriveHistoryId(backup.historyId(), environment.getRandom().nextLong());
    client = new WitnessClient(environment, environment.getMainLoop(), fleet.witnesses());
    replay = new LogReplay(environment, disk, settings, client, request.archive());
  }

  /**
   * Restores a fleet that has witnesses. Call it on the main loop, while the network accepts links.
   */
  public static CompletableFuture<RestoreReport> restoreGroup(
      Environment environment,
      Disk disk,
      CommitSettings settings,
      RestoreFleet fleet,
      Request request) {
    return CompletableFuture.completedFuture(request)
        .thenApply(_ -> new GroupRestore(environment, disk, settings, fleet, request))
        .thenCompose(
            restore ->
                pollWitnesses(restore.client::inspect)
                    .thenCompose(restore::handleInspection)
                    .whenComplete((_, _) -> restore.client.close()));
  }

  private CompletableFuture<RestoreReport> handleInspection(WitnessSurvey survey) {
    if (!survey.hasQuorum()) {
      return restoreWithGap(survey);
    }
    if (!survey.hasQuorumWithSpace()) {
      throw new UnusableDirectoryException(
          ("two witnesses must store the start record, but %s. Enlarge their disks or raise"
                  + " witness.max_log_bytes, and restore again")
              .formatted(survey.describe()));
    }
    return replay
        .replayToEnd(survey)
        .thenCompose(
            position -> {
              Backups.checkNoMemberIsRevoked(disk, fleet.members());
              int known = Math.max(survey.getPromisedGeneration(), position.getGeneration());
              return claimGeneration(Math.max(known + 1, request.generation()));
            });
  }

  /** Keeps what a single witness and the archive have. {@link GapStart} does the rest. */
  private CompletableFuture<RestoreReport> restoreWithGap(WitnessSurvey survey) {
    if (!request.acceptsGap()) {
      throw new UnusableDirectoryException(
          ("a restore needs two witnesses with their disks, but %s. Start them; if they are lost,"
                  + " pass --accept-gap, which may lose commits")
              .formatted(survey.describe()));
    }
    String obstacle = LogReplay.findObstacle(survey, backup);
    if (obstacle != null && survey.getLineage() != null) {
      LOG.warn("not using the remaining witness: {}", obstacle);
    }
    return (obstacle == null
            ? replay.replayToEnd(survey)
            : CompletableFuture.completedFuture(backup))
        .thenApply(
            _ -> {
              var _ = replay.replayArchiveToEnd();
              PendingRestore pending =
                  Backups.finishOffline(disk, fleet.members(), historyId, request.generation());
              return RestoreReport.createUnwitnessed(
                  pending, replay.getSummary(), "fewer than two witnesses have the log");
            });
  }

  private CompletableFuture<RestoreReport> claimGeneration(int generation) {
    if (generation > Histories.MAX_GENERATION) {
      throw new UnusableDirectoryException(
          "the fleet has used all of its %d generations".formatted(Histories.MAX_GENERATION));
    }
    return pollWitnesses(waitMillis -> client.claim(generation, historyId, waitMillis))
        .thenCompose(
            survey -> {
              if (survey.isRefused()) {
                return claimGeneration(Math.max(generation, survey.getPromisedGeneration()) + 1);
              }
              if (!survey.hasQuorum()) {
                throw new UnusableDirectoryException(
                    ("fewer than two witnesses granted generation %d: %s. The claim may have fenced"
                            + " the old group, so start them and restore again")
                        .formatted(generation, survey.describe()));
              }
              return replay
                  .replayToEnd(survey)
                  .thenCompose(position -> askSites(survey, generation, position));
            });
  }

  private CompletableFuture<RestoreReport> askSites(
      WitnessSurvey survey, int generation, StoredPosition witnessed) {
    StoredPosition end = replay.replayArchiveToEnd();
    Backups.checkNoMemberIsRevoked(disk, fleet.members());
    // While it has its witnesses, a group executes nothing that two of them lack.
    if (backup.index() > survey.getLastIndex() || end.csn() > witnessed.csn()) {
      gapReasons.add("the backup or the archive shows that the group ran without its witnesses");
    }
    if (end.catalog().getRestores().awaitsAuthorization()) {
      gapReasons.add("the gap of the previous restore is still open");
    }
    return GenerationClaimant.claimGeneration(
            environment, historyId, generation, fleet.replicaSetsBySite(), request.siteWaitMillis())
        .thenCompose(
            sites ->
                sites.generation() > generation
                    ? claimGeneration(sites.generation())
                    : startGeneration(survey, end, sites));
  }

  private CompletableFuture<RestoreReport> startGeneration(
      WitnessSurvey survey, StoredPosition end, GenerationClaimant.Result sites) {
    sites
        .positionsByNode()
        .forEach(
            (node, position) -> {
              if (isBeyondLog(position, end)) {
                gapReasons.add("%s is at CSN %d".formatted(node, position.getCsn()));
              }
            });
    Command start =
        Command.createStart(
            new StartRecord(sites.generation(), historyId, end.csn(), gapReasons.isEmpty()));
    Lineage lineage =
        Objects.requireNonNull(survey.getLineage())
            .fork(new Branch(sites.generation(), historyId, end.index()));
    LOG.info("starting generation {} at two witnesses", sites.generation());
    return client
        .appendStartRecord(lineage, start.encode(), /* foundsWitnesses= */ false)
        .thenApply(
            _ -> {
              CommandReplayer.startGeneration(disk, start, end.index() + 1);
              RaftGroup.create(disk, fleet.members(), historyId, end.index() + 1, lineage);
              Backups.markRestoreComplete(disk);
              return new RestoreReport(
                  historyId,
                  end.csn(),
                  replay.getSummary(),
                  List.copyOf(gapReasons),
                  sites.missingSets(),
                  survey.listUnusedNames(),
                  sites.hasMajority());
            });
  }

  /** A node that an earlier restore forked is no evidence against this one. */
  private static boolean isBeyondLog(Position node, StoredPosition end) {
    return Histories.haveCommonAncestor(node.getHistoryId(), end.historyId())
        && node.getCsn() > end.csn();
  }
}
