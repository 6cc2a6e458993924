package io.oxbow.commit.restore;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.oxbow.commit.BackupDirectory.StoredBackup;
import io.oxbow.commit.Backups;
import io.oxbow.commit.CommitSettings;
import io.oxbow.commit.restore.LogSelector.Selection;
import io.oxbow.commit.state.StoredPosition;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.catalog.Histories;
import io.oxbow.engine.catalog.StartRecord;
import io.oxbow.runtime.Environment;
import io.oxbow.storage.DamagedDataException;
import io.oxbow.storage.Disk;
import io.oxbow.storage.UnusableDirectoryException;
import io.oxbow.witness.Lineage;
import io.oxbow.witness.WitnessClient;
import io.oxbow.witness.WitnessException;
import io.oxbow.witness.WitnessSurvey;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Builds the restored state on one disk, from every reachable witness, retained backup and archive.
 * It changes none of those, and has every refusal that depends on them. A drill is only this plan.
 * Owned by the main loop, which it blocks on the disk.
 */
final class RestorePlan {
  private static final Logger LOG = LoggerFactory.getLogger(RestorePlan.class);

  /**
   * The state that the disk holds.
   *
   * @param log the witnesses' answers, with the log that the state continues
   * @param usedGeneration the highest generation in which the state, a backup or the archive has a
   *     CSN
   */
  record Result(
      WitnessSurvey log,
      StoredPosition end,
      int usedGeneration,
      List<String> gapReasons,
      SourceSummary sources) {}

  private final Disk disk;
  private final RestoreFleet fleet;
  private final RestoreSources sources;
  private final WitnessClient client;
  private final LogScanner scanner;
  private final LogReplay replay;
  private final StoredPosition namedBackup;

  /** The backup from which the state on the disk descends. */
  private StoredPosition installed;

  private @Nullable Selection followed;

  /** Whether the archive has advanced the state, whose index is then stale. */
  private boolean isBeyondIndex;

  /** Copies the named backup to {@code disk}. */
  RestorePlan(
      Environment environment,
      Disk disk,
      CommitSettings settings,
      RestoreFleet fleet,
      RestoreSources sources,
      WitnessClient client) {
    this.disk = disk;
    this.fleet = fleet;
    this.sources = sources;
    this.client = client;
    scanner = new LogScanner(environment.getMainLoop(), client);
    replay = new LogReplay(environment, disk, settings, scanner);
    var _ = Backups.installBackup(sources.backup(), disk);
    namedBackup = StoredPosition.read(disk);
    installed = namedBackup;
  }

  StoredPosition getNamedBackup() {
    return namedBackup;
  }

  ReplaySummary getReplaySummary() {
    return replay.getSummary();
  }

  CompletableFuture<Result> createPlan(boolean acceptsGap) {
    return createPlan(
        acceptsGap, fleet.listRevokedWitnesses(namedBackup.catalog()), namedBackup.catalog());
  }

  /** It starts again if the log revokes a witness that may have supplied it. */
  private CompletableFuture<Result> createPlan(
      boolean acceptsGap, List<String> revokedNames, Catalog catalog) {
    client.setRevoked(revokedNames, catalog::isCredentialRevoked);
    return inspectSources(acceptsGap)
        .thenCompose(
            result -> {
              Catalog endCatalog = result.end().catalog();
              client.setRevoked(
                  fleet.listRevokedWitnesses(endCatalog), endCatalog::isCredentialRevoked);
              List<String> revokedAtEnd = client.listRevokedNames();
              if (result.log().listSilentNames().containsAll(revokedAtEnd)) {
                return completedFuture(result);
              }
              LOG.info("the log revokes {}, so the restore starts again", revokedAtEnd);
              installNamedBackup();
              followed = null;
              return createPlan(
                  acceptsGap,
                  Stream.concat(revokedNames.stream(), revokedAtEnd.stream()).distinct().toList(),
                  endCatalog);
            });
  }

  /** The witnesses are read last, so they have all that a protected group has stored elsewhere. */
  private CompletableFuture<Result> inspectSources(boolean acceptsGap) {
    StoredCommits stored = new StoredCommits(sources, namedBackup.historyId());
    return WitnessPolls.pollWitnesses(client::inspect)
        .thenCompose(
            first ->
                followWithRetry(
                    first,
                    client::inspect,
                    survey -> {
                      checkSurvey(survey, acceptsGap, client.listRevokedNames());
                      return followSurvey(survey, stored);
                    }));
  }

  private static void checkSurvey(
      WitnessSurvey survey, boolean acceptsGap, List<String> revokedNames) {
    if (!survey.hasQuorum() && !acceptsGap) {
      throw new UnusableDirectoryException(
          ("a restore needs two witnesses with their disks, but %s%s. Start them; if they"
                  + " are lost, restore with --accept-gap, which may lose commits")
              .formatted(
                  survey.describe(),
                  revokedNames.isEmpty()
                      ? ""
                      : "; the revoked %s were not asked".formatted(revokedNames)));
    }
    if (survey.hasQuorum() && !survey.hasQuorumWithSpace()) {
      throw new UnusableDirectoryException(
          ("two witnesses must store the start record, but %s. Enlarge their disks or"
                  + " raise witness.max_log_bytes, and restore again")
              .formatted(survey.describe()));
    }
    checkGeneration(survey.getPromisedGeneration() + 1);
  }

  /**
   * Repeats the plan with the answers to a claim. It replays only what is new, if it can.
   *
   * @param repeatClaim makes the same claim again, and gets the time to wait
   */
  CompletableFuture<Result> updatePlan(
      WitnessSurvey claimed, LongFunction<CompletableFuture<WitnessSurvey>> repeatClaim) {
    StoredCommits stored = new StoredCommits(sources, namedBackup.historyId());
    return followWithRetry(claimed, repeatClaim, survey -> followSurvey(survey, stored));
  }

  /**
   * A witness may fail after it has answered {@code survey}, as when a read finds damage to its
   * log. If a read then times out, {@code follow} runs once more with a new result of {@code poll}.
   * That needs a quorum, so that a retry never loses a released entry.
   */
  private CompletableFuture<Result> followWithRetry(
      WitnessSurvey survey,
      LongFunction<CompletableFuture<WitnessSurvey>> poll,
      Function<WitnessSurvey, CompletableFuture<Result>> follow) {
    Selection previous = followed;
    return follow
        .apply(survey)
        .exceptionallyCompose(
            failure -> {
              Throwable cause = Objects.requireNonNullElse(failure.getCause(), failure);
              if (!(cause instanceof WitnessException)) {
                return failedFuture(failure);
              }
              return WitnessPolls.pollWitnesses(poll)
                  .thenCompose(
                      next -> {
                        if (!next.hasQuorum() || hasSameWitnesses(survey, next)) {
                          return failedFuture(failure);
                        }
                        LOG.warn("a witness has failed; continuing with: {}", next.describe());
                        if (!Objects.equals(followed, previous)) {
                          // The replay may have executed entries that only that witness had.
                          installNamedBackup();
                          followed = null;
                        }
                        return follow.apply(next);
                      });
            });
  }

  private static boolean hasSameWitnesses(WitnessSurvey first, WitnessSurvey second) {
    return first.listUnusedNames().equals(second.listUnusedNames())
        && first.listSilentNames().equals(second.listSilentNames());
  }

  static void checkGeneration(int generation) {
    if (generation > Histories.MAX_GENERATION) {
      throw new UnusableDirectoryException(
          "the fleet has used all of its %d generations".formatted(Histories.MAX_GENERATION));
    }
  }

  private CompletableFuture<Result> followSurvey(WitnessSurvey survey, StoredCommits stored) {
    return new LogSelector(scanner, survey, stored, namedBackup)
        .selectLog()
        .thenCompose(
            selection -> {
              boolean isContinued = followed != null && continuesState(followed, selection);
              if (followed != null && !isContinued) {
                LOG.info("the witnesses' log has changed, so the restore starts again");
                installNamedBackup();
              }
              followed = selection;
              return replayLog(selection, stored, /* isNewState= */ !isContinued)
                  .thenCompose(position -> switchToNewerBackup(selection, stored, position))
                  .thenApply(position -> finishPlan(selection, stored, position));
            });
  }

  private boolean continuesState(Selection previous, Selection next) {
    return Objects.equals(previous.log().getLineage(), next.log().getLineage())
        && (!isBeyondIndex || previous.log().getLastIndex() >= next.log().getLastIndex());
  }

  private CompletableFuture<StoredPosition> replayLog(
      Selection selection, StoredCommits stored, boolean isNewState) {
    if (isBeyondIndex || isIrrelevant(selection.log())) {
      return completedFuture(StoredPosition.read(disk));
    }
    return (isNewState
            ? replay.checkBackupIsOnLog(selection.log(), installed)
            : CompletableFuture.<Void>completedFuture(null))
        .thenCompose(
            _ ->
                replay.replayToEnd(
                    selection.log(), selection.getMinCsn(), stored.findArchiveDirectory()));
  }

  /**
   * A single witness may be empty, or may have missed the restore that the backup descends from.
   */
  private boolean isIrrelevant(WitnessSurvey log) {
    Lineage lineage = log.getLineage();
    return !log.hasQuorum()
        && (lineage == null
            || (LogReplay.findBranch(log, installed) == null
                && Histories.haveCommonAncestor(
                    lineage.getLast().historyId(), installed.historyId())
                && lineage.getLast().generation() < installed.getGeneration()));
  }

  private CompletableFuture<StoredPosition> switchToNewerBackup(
      Selection selection, StoredCommits stored, StoredPosition position) {
    StoredBackup newer = stored.findBackupAfter(position.csn(), selection.replacedHistoryIds());
    if (newer == null) {
      return completedFuture(position);
    }
    LOG.info("continuing with {}, which has commits after CSN {}", newer.path(), position.csn());
    StoredCommits.installNewerBackup(newer, disk, namedBackup.csn());
    readInstalledPosition();
    return completedFuture(selection)
        .thenCompose(_ -> replayLog(selection, stored, /* isNewState= */ true))
        .exceptionally(
            failure -> {
              Throwable cause = Objects.requireNonNullElse(failure.getCause(), failure);
              throw cause instanceof UnusableDirectoryException
                      || cause instanceof DamagedDataException
                  ? StoredCommits.createRefusal(newer, cause)
                  : new CompletionException(cause);
            });
  }

  private Result finishPlan(Selection selection, StoredCommits stored, StoredPosition replayed) {
    WitnessSurvey log = selection.log();
    StoredPosition end = stored.replayArchive(disk, selection.replacedHistoryIds());
    isBeyondIndex |= end.csn() > replayed.csn();
    if (end.csn() < selection.getMinCsn()) {
      throw LogReplay.createForkRefusal(selection.setAside().getLast(), end);
    }
    Backups.checkNoMemberIsRevoked(disk, fleet.members());
    int usedGeneration = Math.max(end.getGeneration(), stored.getLastGeneration());

    List<String> gapReasons = new ArrayList<>();
    // While it has its witnesses, a group executes nothing that two of them lack.
    if (installed.index() > log.getLastIndex()
        || isBeyondIndex
        || stored.hasArchiveAfter(end, selection.replacedHistoryIds())) {
      gapReasons.add("the backup or the archive shows that the group ran without its witnesses");
    }
    if (stored.getOverrideGeneration() > end.getGeneration()) {
      gapReasons.add(
          "an override started generation %d without the witnesses"
              .formatted(stored.getOverrideGeneration()));
    }
    if (end.catalog().getRestores().awaitsAuthorization()
        || !selection.setAside().stream().allMatch(StartRecord::isExact)) {
      gapReasons.add("the gap of the previous restore is still open");
    }
    List<String> omissions = new ArrayList<>(selection.omissions());
    omissions.addAll(stored.describeOmissions(end));
    return new Result(
        log,
        end,
        usedGeneration,
        gapReasons,
        new SourceSummary(
            selection.setAside().stream().map(StartRecord::generation).toList(),
            omissions,
            stored.listUnreadSources()));
  }

  private void installNamedBackup() {
    var _ = Backups.installBackup(sources.backup(), disk);
    readInstalledPosition();
  }

  private void readInstalledPosition() {
    installed = StoredPosition.read(disk);
    isBeyondIndex = false;
  }
}
