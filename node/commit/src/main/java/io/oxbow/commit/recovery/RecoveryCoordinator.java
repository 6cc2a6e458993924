package io.oxbow.commit.recovery;

import io.oxbow.commit.admission.Admission;
import io.oxbow.commit.execution.CommandResult;
import io.oxbow.commit.state.CommitState;
import io.oxbow.commit.state.RecoveryRecords;
import io.oxbow.engine.Catalog;
import io.oxbow.engine.Histories;
import io.oxbow.engine.RecoveredExecutor;
import io.oxbow.engine.RestoreRecord;
import io.oxbow.engine.SiteRecord;
import io.oxbow.replication.KnownRestores;
import io.oxbow.replication.state.Effect;
import io.oxbow.replication.state.StateView;
import io.oxbow.replication.wire.NodeReport;
import io.oxbow.replication.wire.NoteLocation;
import io.oxbow.replication.wire.RecoveryStep;
import io.oxbow.replication.wire.RecoveryTotals;
import io.oxbow.replication.wire.ReportChunk;
import io.oxbow.replication.wire.ReportedWrite;
import io.oxbow.replication.wire.StagedChunk;
import io.oxbow.runtime.EventLoop;
import io.oxbow.runtime.Invariants;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Drives a recovery for one term, in rounds. A round stages reports until the nodes that it expects
 * have reported or its timeout has passed, and then replays all staged writes in their old order.
 * The first round expects every node, and authorizes the history. Later ones serve the nodes that
 * were unreachable, and expect only their replica sets. All progress is in the replicated state, so
 * the next leader continues. Owned by the main loop.
 *
 * <p>A node holds only some of its replica set's writes, and a session may use several sets. If a
 * session has a gap that a missing report may fill, the set of its next write is <em>held</em>: its
 * writes stay staged from there on, and its nodes go on as if they were cut off, until the reports
 * are complete.
 */
final class RecoveryCoordinator {
  private static final Logger LOG = LoggerFactory.getLogger(RecoveryCoordinator.class);

  /** Each has one chunk in flight, so this bounds the leader's memory. */
  private static final int MAX_CONCURRENT_REPORTS = 64;

  /** How long a late report waits for those of its replica set's other nodes. */
  private static final long LATE_ROUND_TIMEOUT_MILLIS = 8000;

  /** LOADING leads to COLLECTING, which alternates with REPLAYING. */
  private enum Phase {
    LOADING,
    COLLECTING,
    REPLAYING
  }

  private record StoredProgress(
      RecoveryTotals totals,
      long lastArchivedCsn,
      Map<String, Effect> nodeRecords,
      boolean isUndo,
      KnownRestores knownRestores,
      Set<String> lateSets) {}

  private final EventLoop loop;
  private final CommitState state;
  private final Executor readers;
  private final Admission admission;
  private final long term;
  private final RecoveryRecords keys;
  private final RecoveryRoster roster = new RecoveryRoster();
  private final ReportGate gate = new ReportGate(roster);
  private final Set<String> unreplayedNodes = new HashSet<>();

  /** After the round's timeout these get no further attempt, so that the round ends. */
  private final Set<String> requestedNodes = new HashSet<>();

  private Phase phase = Phase.LOADING;
  private Set<String> heldSets = Set.of();

  /** The held sets whose own reports were incomplete, so that completing them may end the hold. */
  private Set<String> incompleteHeldSets = Set.of();

  /** The retired sites whose reports are awaited, according to {@link #retirementCatalog}. */
  private List<SiteRecord> retiredSites = List.of();

  /** If the restore has no recovery, the sets whose reports an earlier recovery still lacked. */
  private Set<String> lateSets = Set.of();

  /** Those of {@link #retiredSites} whose reports are incomplete. Null before the first tick. */
  private @Nullable List<SiteRecord> lateRetiredSites;

  private Catalog retirementCatalog = Catalog.EMPTY;
  private boolean hasIncompleteSets = true;
  private boolean isUndo;

  /** Whether every expected report has been replayed at some time. */
  private boolean hasHadAllReports;

  /** The incomplete sets without whose reports the first round could not go on. */
  private @Nullable Set<String> blockingSets;

  private long lastArchivedCsn;
  private long roundMillis;
  private int stagingCount;

  RecoveryCoordinator(
      EventLoop loop, CommitState state, Executor readers, Admission admission, int generation) {
    this.loop = loop;
    this.state = state;
    this.readers = readers;
    this.admission = admission;
    term = admission.getLeaderTerm();
    keys = new RecoveryRecords(generation);
    // Once this step has run, so have those of all earlier leaders.
    submitStep(RecoveryStep.newBuilder(), 0, _ -> loadReports());
  }

  long getTerm() {
    return term;
  }

  /** Returns whether reported writes are about to run, which no other write may overtake. */
  boolean hasPendingReplay() {
    return phase != Phase.COLLECTING || !unreplayedNodes.isEmpty();
  }

  /** Returns the retired sites from which a report is due, or null while that is unknown. */
  @Nullable List<SiteRecord> findLateRetiredSites() {
    return hasHadAllReports ? List.of() : lateRetiredSites;
  }

  /** Returns whether every expected report has arrived, and none of its writes is still staged. */
  boolean hasReplayedAllReports() {
    return hasHadAllReports || (!hasIncompleteSets && !hasPendingReplay() && heldSets.isEmpty());
  }

  void stageChunk(ReportLink link, ReportChunk chunk) {
    StagedChunk.Builder received = link.receiveChunk(chunk).toBuilder();
    if (isUndo) {
      RestoreRecord restore =
          Objects.requireNonNull(state.getApplied().catalog().getRestores().findLatest());
      received.setArchivedGeneration(Histories.getGeneration(restore.forkCsn()));
      if (Histories.getGeneration(received.getOfferedCsn()) >= received.getArchivedGeneration()) {
        received.setLastArchivedCsn(lastArchivedCsn);
      }
    }
    StagedChunk staged = received.build();
    stagingCount++;
    submitStep(
        RecoveryStep.newBuilder().setStage(staged),
        chunk.getRawBytes(),
        status -> {
          stagingCount--;
          if (status == CommandResult.Status.SKIPPED) {
            link.rejectChunk();
            return;
          }
          if (chunk.getLast()) {
            roster.addReport(link.getNodeName(), RecoveryRecords.createNodeReport(staged));
            unreplayedNodes.add(link.getNodeName());
          }
          link.acknowledgeChunk(chunk.getLast());
        });
  }

  void handleTick(RestoreRecord restore, Collection<ReportLink> links) {
    if (phase != Phase.COLLECTING) {
      return;
    }
    Catalog catalog = state.getApplied().catalog();
    if (!catalog.equals(retirementCatalog)) {
      loadRetiredSites(catalog, restore);
      return;
    }
    gate.addOffers(links);
    links.forEach(link -> roster.addFollowingNodes(link.listPeersFollowing(restore.historyId())));
    for (SiteRecord site : catalog.getSites()) {
      roster.addFollowingNodes(admission.getReports().findSummary(site.name()), restore);
    }
    // A timeout of 0 gives up on the missing nodes.
    Set<String> incompleteSets =
        restore.recoveryTimeoutSeconds() == 0
            ? Set.of()
            : roster.listIncompleteSets(listExpectedSites(catalog));
    lateRetiredSites =
        retiredSites.stream().filter(site -> incompleteSets.contains(site.replicaSet())).toList();
    hasIncompleteSets =
        incompleteSets.stream().anyMatch(set -> restore.isRecovered() || lateSets.contains(set));
    if (!hasHadAllReports
        && restore.authorized()
        && (restore.recoveryTimeoutSeconds() > 0 || !lateSets.isEmpty())
        && hasReplayedAllReports()) {
      hasHadAllReports = true;
      submitStep(RecoveryStep.newBuilder().setHasAllReports(true), 0, _ -> {});
    }
    blockingSets =
        !incompleteSets.isEmpty() && incompleteSets.equals(blockingSets) ? blockingSets : null;
    boolean isRoundOpen =
        !restore.authorized()
            || !unreplayedNodes.isEmpty()
            || (incompleteSets.isEmpty() && !heldSets.isEmpty())
            || !incompleteSets.containsAll(incompleteHeldSets);
    roundMillis = isRoundOpen ? roundMillis + RecoveryServer.TICK_MILLIS : 0;
    boolean hasTimedOut =
        roundMillis
            > (restore.authorized()
                ? LATE_ROUND_TIMEOUT_MILLIS
                : 1000 * restore.recoveryTimeoutSeconds());
    long reportingCount = links.stream().filter(ReportLink::isReporting).count();
    for (ReportLink link : links) {
      link.handleTick(RecoveryServer.TICK_MILLIS);
      String nodeName = link.getNodeName();
      if (!link.isWaiting()) {
        continue;
      }
      // A node that is retired after it has followed the history has lost nothing.
      if (!catalog.getRestores().needsReport(link.getOfferedCsn())
          || (restore.authorized() && link.getOfferedCsn() >= restore.getStartCsn())) {
        link.release(restore, /* minFollowedCsn= */ 0);
      } else if (roster.hasReport(nodeName, link.getOfferedCsn())) {
        // No node is offered the history before the first round has been replayed.
        if (restore.authorized()
            ? !unreplayedNodes.contains(nodeName) && !heldSets.contains(link.getReplicaSet())
            : !roster.mayBeHeld(link.getReplicaSet(), incompleteSets)) {
          link.release(restore, state.getApplied().csn());
        }
      } else if (reportingCount < MAX_CONCURRENT_REPORTS
          && !isReportDelayed(link, restore, catalog)
          && (requestedNodes.add(nodeName) || !hasTimedOut || blockingSets != null)) {
        reportingCount++;
        link.requestReport(catalog.getRestores(), gate.getKnownRestores());
      }
    }
    if (isRoundOpen
        && blockingSets == null
        && reportingCount + stagingCount == 0
        && (hasTimedOut || haveExpectedNodesReported(catalog, restore.authorized()))) {
      startReplay(restore, incompleteSets);
    }
  }

  private boolean isReportDelayed(ReportLink link, RestoreRecord restore, Catalog catalog) {
    long timeoutMillis = 1000 * restore.recoveryTimeoutSeconds();
    // No node may have followed the missed restore, so half of the wait remains for the reports.
    return (!restore.authorized()
            && roundMillis < timeoutMillis / 2
            && gate.awaitsRestore(link, restore, listExpectedSites(catalog)))
        || (timeoutMillis > 0 && gate.awaitsNotes(link, catalog.getRestores(), catalog.getSites()));
  }

  private void startReplay(RestoreRecord restore, Set<String> incompleteSets) {
    phase = Phase.REPLAYING;
    readState(
        view -> RecoveryBlockers.listBlockers(view, restore),
        blockers -> {
          Catalog catalog = state.getApplied().catalog();
          // A site whose registration has just ended a blocker is not expected yet.
          if (blockers.isEmpty() && (restore.authorized() || catalog.equals(retirementCatalog))) {
            LOG.info("replaying the reports of {} site nodes", unreplayedNodes.size());
            boolean hasAllReports =
                incompleteSets.isEmpty() && restore.recoveryTimeoutSeconds() != 0;
            NotePlacement notes =
                roster.createNotePlacement(catalog.getSites(), listExpectedSites(catalog));
            replayAfter(new ReplayPlanner(keys, incompleteSets, hasAllReports, notes), List.of());
          } else {
            phase = Phase.COLLECTING;
          }
        });
  }

  private List<SiteRecord> listExpectedSites(Catalog catalog) {
    List<SiteRecord> sites = new ArrayList<>(catalog.getSites());
    sites.addAll(retiredSites);
    return sites;
  }

  private List<String> listExpectedSiteNames() {
    return listExpectedSites(retirementCatalog).stream().map(SiteRecord::name).toList();
  }

  private boolean haveExpectedNodesReported(Catalog catalog, boolean isLateRound) {
    List<SiteRecord> sites = listExpectedSites(catalog);
    Set<String> incompleteSets = roster.listIncompleteSets(sites);
    // Release 0.1.0 registered a site without its nodes, so only the timeout ends the wait for it.
    return sites.stream()
        .noneMatch(
            site ->
                site.nodes().isEmpty()
                    || (incompleteSets.contains(site.replicaSet())
                        && (!isLateRound
                            || site.nodes().stream().anyMatch(unreplayedNodes::contains))));
  }

  private void loadReports() {
    Catalog catalog = state.getApplied().catalog();
    readState(
        view ->
            new StoredProgress(
                keys.readTotals(view),
                keys.readLastArchivedCsn(view),
                keys.readNodeRecords(view),
                view.get(keys.getUndoKey()) != null,
                ReportGate.readKnownRestores(view, keys.generation()),
                RecoveryRoster.readLateSets(view, catalog)),
        loaded -> {
          RecoveryTotals totals = loaded.totals();
          isUndo = loaded.isUndo();
          lastArchivedCsn = loaded.lastArchivedCsn();
          gate.addKnownRestores(loaded.knownRestores());
          lateSets = loaded.lateSets();
          RestoreRecord restore = Objects.requireNonNull(catalog.getRestores().findLatest());
          hasHadAllReports =
              totals.getHasAllReports() || (restore.abandonsLostWrites() && lateSets.isEmpty());
          loaded
              .nodeRecords()
              .forEach(
                  (nodeName, record) -> {
                    roster.addReport(
                        nodeName, RecoveryRecords.decodeValue(NodeReport.parser(), record.value()));
                    if (record.version() > totals.getFinishedCsn()) {
                      unreplayedNodes.add(nodeName);
                    }
                  });
          heldSets = Set.copyOf(totals.getHeldReplicaSetsList());
          incompleteHeldSets = heldSets;
          phase = Phase.COLLECTING;
        });
  }

  private void loadRetiredSites(Catalog catalog, RestoreRecord restore) {
    readState(
        view -> {
          // A retirement after the first round gives up on the site's report.
          long authorizedCsn = keys.readTotals(view).getAuthorizedCsn();
          return RecoveryRoster.readRetiredSites(
              view,
              catalog,
              restore.forkCsn(),
              !restore.isRecovered() ? 0 : restore.authorized() ? authorizedCsn : Long.MAX_VALUE);
        },
        sites -> {
          List<String> formerNames = listExpectedSiteNames();
          retiredSites = sites;
          retirementCatalog = catalog;
          if (!restore.authorized() && !formerNames.containsAll(listExpectedSiteNames())) {
            // The nodes of a new site could not report until now.
            roundMillis = 0;
          }
        });
  }

  /**
   * A step unstages the writes that it runs before its budget ends, so one is in flight at a time.
   * It also ends at an index that is not ready, since the next write may have read that index.
   */
  private void replayAfter(ReplayPlanner planner, List<ReportedWrite> previousStep) {
    if (RecoveredExecutor.awaitsIndex(state.getApplied().catalog())) {
      if (admission.getLeaderTerm() == term) {
        loop.schedule(RecoveryServer.TICK_MILLIS, () -> replayAfter(planner, previousStep));
      }
      return;
    }
    readState(
        view -> Optional.ofNullable(planner.planStep(view, previousStep)),
        planned -> {
          if (planned.isEmpty()) {
            blockingSets = planner.incompleteSets();
            phase = Phase.COLLECTING;
            return;
          }
          RecoveryStep.Builder step = planned.get();
          if (step.hasFinish()) {
            addNoteLocation(step, planner.notes());
          }
          submitStep(
              step,
              0,
              status -> {
                Invariants.check(
                    status == CommandResult.Status.COMPLETED, "a replay step is %s", status);
                if (step.hasFinish()) {
                  finishRound(step.getHeldReplicaSetsList(), planner.incompleteSets());
                } else {
                  replayAfter(
                      planner, step.hasReplay() ? step.getReplay().getWritesList() : previousStep);
                }
              });
        });
  }

  /** The first round always records one, so that its absence shows an earlier release. */
  private void addNoteLocation(RecoveryStep.Builder finish, NotePlacement notes) {
    boolean isFirstRound = state.getApplied().catalog().getRestores().awaitsAuthorization();
    NoteLocation location =
        notes.createLocation(keys.generation(), retiredSites, isFirstRound && isUndo);
    if (isFirstRound || location.getAbsentReplicaSetsCount() > 0) {
      finish.setNoteLocation(location);
    }
  }

  private void finishRound(List<String> newHeldSets, Set<String> incompleteSets) {
    LOG.info(
        "replayed the reports of {} site nodes; held replica sets: {}",
        unreplayedNodes.size(),
        newHeldSets);
    heldSets = Set.copyOf(newHeldSets);
    incompleteHeldSets = Set.copyOf(newHeldSets.stream().filter(incompleteSets::contains).toList());
    unreplayedNodes.clear();
    requestedNodes.clear();
    roundMillis = 0;
    phase = Phase.COLLECTING;
  }

  private <T> void readState(Function<StateView, T> reader, Consumer<T> onRead) {
    readers.execute(
        () -> {
          T result = state.readView(reader);
          loop.execute(() -> onRead.accept(result));
        });
  }

  private void submitStep(
      RecoveryStep.Builder step, int rawBytes, Consumer<CommandResult.Status> onFinished) {
    byte[] payload =
        step.setGeneration(keys.generation()).setRecordsPositions(true).build().toByteArray();
    admission.submitRecoveryStep(term, payload, rawBytes, onFinished);
  }
}
