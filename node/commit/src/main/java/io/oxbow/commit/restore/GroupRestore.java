package io.oxbow.commit.restore;

import static io.oxbow.commit.restore.WitnessPolls.pollWitnesses;

import io.oxbow.commit.BackupDirectory.StoredBackup;
import io.oxbow.commit.Backups;
import io.oxbow.commit.CommitSettings;
import io.oxbow.commit.GenerationClaimant;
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
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes one member's data directory that of a founder of the next generation. It runs with that
 * member's identity, in place of the member, and its process ends with it.
 *
 * <p>The claim fences the running group, if there is one. So it follows the {@link RestorePlan},
 * and with it all that can refuse the restore; the plan is then updated with what arrived
 * meanwhile. The directory counts as incomplete until the end, and a repetition starts again from
 * the backup.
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
  private final long historyId;
  private final WitnessClient client;
  private final RestorePlan plan;

  private GroupRestore(
      Environment environment,
      Disk disk,
      CommitSettings settings,
      RestoreFleet fleet,
      Request request,
      WitnessClient client) {
    this.environment = environment;
    this.disk = disk;
    this.fleet = fleet;
    this.request = request;
    this.client = client;
    RestoreSources sources =
        fleet.listSources(request.backupDirectory(), request.archive(), settings);
    plan = new RestorePlan(environment, disk, settings, fleet, sources, client);
    historyId =
        Histories.deriveHistoryId(
            plan.getNamedBackup().historyId(), environment.getRandom().nextLong());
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
    WitnessClient client =
        new WitnessClient(environment, environment.getMainLoop(), fleet.witnesses());
    return CompletableFuture.completedFuture(request)
        .thenApply(_ -> new GroupRestore(environment, disk, settings, fleet, request, client))
        .thenCompose(
            restore ->
                restore.plan.createPlan(request.acceptsGap()).thenCompose(restore::executePlan))
        .whenComplete((_, _) -> client.close());
  }

  /**
   * Restores a fleet that has no witnesses, and needs no network. It blocks.
   *
   * @param generation 0 to claim one from the sites when the member starts
   */
  public static RestoreReport restoreWithoutWitnesses(
      Disk disk, RestoreSources sources, List<String> members, long randomBits, int generation) {
    Position backup = Backups.installBackup(sources.backup(), disk);
    StoredCommits stored = new StoredCommits(sources, backup.getHistoryId());
    StoredBackup newer = stored.findBackupAfter(backup.getCsn(), List.of());
    if (newer != null) {
      StoredCommits.installNewerBackup(newer, disk, backup.getCsn());
    }
    StoredPosition end = stored.replayArchive(disk, List.of());
    return RestoreReport.createUnwitnessed(
        Backups.finishOffline(disk, members, randomBits, generation, stored.getLastGeneration()),
        new ReplaySummary(0, 0, 0, 0),
        new SourceSummary(List.of(), stored.describeOmissions(end), stored.listUnreadSources()),
        "the fleet has no witnesses");
  }

  /** Without a quorum, {@link GapStart} does the rest. */
  private CompletableFuture<RestoreReport> executePlan(RestorePlan.Result planned) {
    int known = Math.max(planned.log().getPromisedGeneration(), planned.usedGeneration());
    if (planned.log().hasQuorum()) {
      return claimGeneration(Math.max(known + 1, request.generation()));
    }
    return CompletableFuture.completedFuture(
        RestoreReport.createUnwitnessed(
            Backups.finishOffline(disk, fleet.members(), historyId, request.generation(), known),
            plan.getReplaySummary(),
            planned.sources(),
            "fewer than two witnesses have the log"));
  }

  private CompletableFuture<RestoreReport> claimGeneration(int generation) {
    RestorePlan.checkGeneration(generation);
    LongFunction<CompletableFuture<WitnessSurvey>> claim =
        waitMillis -> client.claim(generation, historyId, waitMillis);
    return pollWitnesses(claim)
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
              return plan.updatePlan(survey, claim)
                  .thenCompose(
                      updated ->
                          // An override may have started this generation since the first plan.
                          updated.usedGeneration() >= generation
                              ? claimGeneration(updated.usedGeneration() + 1)
                              : askSites(updated, generation));
            });
  }

  private CompletableFuture<RestoreReport> askSites(RestorePlan.Result planned, int generation) {
    return GenerationClaimant.claimGeneration(
            environment, historyId, generation, fleet.replicaSetsBySite(), request.siteWaitMillis())
        .thenCompose(
            sites ->
                sites.generation() > generation
                    ? claimGeneration(sites.generation())
                    : startGeneration(planned, sites));
  }

  private CompletableFuture<RestoreReport> startGeneration(
      RestorePlan.Result planned, GenerationClaimant.Result sites) {
    WitnessSurvey survey = planned.log();
    StoredPosition end = planned.end();
    List<String> gapReasons = new ArrayList<>(planned.gapReasons());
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
                  plan.getReplaySummary(),
                  planned.sources(),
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
