package io.oxbow.simulator;

import io.oxbow.checker.Check;
import io.oxbow.checker.history.HistoryEvent;
import io.oxbow.commit.CommitNode;
import io.oxbow.commit.state.GapRecords;
import io.oxbow.engine.catalog.RestoreRecord;
import io.oxbow.engine.write.Write;
import io.oxbow.engine.write.WriteId;
import io.oxbow.replication.ExceptionRecord;
import io.oxbow.replication.GapListings;
import io.oxbow.replication.SetRecords;
import io.oxbow.replication.state.Effect;
import io.oxbow.replication.state.StateView;
import io.oxbow.replication.wire.GapListing;
import io.oxbow.replication.wire.NodeProgress;
import io.oxbow.testkit.Simulation;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Destroys the commit group's disks, once or twice, under load and faults, and follows the runbook.
 * No site loses a disk, so every acknowledged write must survive, and every verdict that a site
 * held must stay or be listed.
 */
final class RestoreScenario implements Participant {
  /** Far below the shortest retention of verdicts. */
  private static final long POLL_INTERVAL_MILLIS = 50;

  private final RunContext run;
  private final SimulatedCluster cluster;
  private final Simulation simulation;
  private final RandomGenerator random;
  private final RestoreOperator operator;
  private final RestoreLedger ledger;
  private final SequentialWriters writers;
  private final List<RestoreReader> readers;
  private final CopyAudit copy;

  private @Nullable String removedNode;

  /** If so, only a write whose lost verdict had reached no site may run out of order. */
  private boolean waitsForEveryNode;

  RestoreScenario(RunContext run, Path directory) {
    this.run = run;
    cluster = run.cluster();
    simulation = cluster.getSimulation();
    random = run.getRandom();
    ledger = new RestoreLedger(run);
    writers = new SequentialWriters(run, ledger);
    readers =
        SimulatedCluster.SITES.stream().map(site -> new RestoreReader(run, ledger, site)).toList();
    copy = new CopyAudit(run);
    operator = new RestoreOperator(run, directory);
    pollGroup();
  }

  /** Runs the simulation until some time after the last gap has been confirmed. */
  void runRestores() {
    operator.startFaults();
    Path backup = null;
    int restoreCount = random.nextInt(3) == 0 ? 2 : 1;
    for (int count = restoreCount; count > 0; count--) {
      if (backup == null || random.nextBoolean()) {
        simulation.runFor(random.nextInt(2000));
        backup = operator.takeBackup();
      }
      operator.drawWitnessFault();
      writers.startRoamingSessions();
      simulation.runFor(random.nextInt(run.ledger().hasShortRetention() ? 15_000 : 6000));
      if (removedNode == null && random.nextInt(4) == 0) {
        removedNode = run.drawSiteNode(run.drawSite());
        operator.removeSiteNode(removedNode);
      }
      operator.restoreGroup(
          backup,
          null,
          member -> {
            recordVerdicts(member);
            recordHeldCsns();
            writers.endRoamingSessions();
          });
      if (random.nextBoolean()) {
        operator.cutSite(run.drawSite());
      }
      if (removedNode != null) {
        operator.putSite(simulation.getNode(removedNode).getSite());
      }
      if (run.ledger().hasShortRetention()) {
        run.recorder().incrementCount("gaps_with_expiring_verdicts");
      }
      waitsForEveryNode =
          restoreCount == 1
              && !run.ledger().hasShortRetention()
              && operator.findLatestMember().getCatalog().getRestores().awaitsAuthorization()
              && random.nextBoolean();
      if (waitsForEveryNode) {
        run.recorder().incrementCount("gaps_that_waited_for_every_node");
      }
      operator.confirmGap(waitsForEveryNode ? 600 : random.nextLong(6));
      if (count == 1) {
        // Another restore would lose headquarters' writes.
        writers.resumeSessionsAtHeadquarters();
      }
      simulation.runFor(random.nextInt(8000));
    }
  }

  /** The second highest CSN of a site is on two disks. */
  private void recordHeldCsns() {
    for (String site : SimulatedCluster.SITES) {
      SimulatedCluster.getNodeNames(site).stream()
          .map(cluster::findService)
          .filter(Objects::nonNull)
          .map(service -> service.getStatus().csn())
          .sorted(Comparator.reverseOrder())
          .skip(1)
          .findFirst()
          .ifPresent(csn -> ledger.recordHeldCsn(cluster.getReplicaSet(site), csn));
    }
  }

  private void pollGroup() {
    operator.pollLatestMember(
        member ->
            member.readState(
                view -> {
                  if (run.ledger().hasShortRetention()) {
                    ledger.recordNewVerdicts(view, member.getCatalog().getRestores());
                  }
                  recordOfferedCsns(view);
                  return true;
                }));
    run.scheduleTask(POLL_INTERVAL_MILLIS, this::pollGroup);
  }

  /** A node may have held more than {@link #recordHeldCsns} saw, and then resubmitted it. */
  private void recordOfferedCsns(StateView view) {
    for (Effect record : view.scan(GapRecords.createNodeKey(""), null, Integer.MAX_VALUE)) {
      NodeProgress node = GapRecords.decodeProgress(record.getLiveValue());
      if (node.getState() == NodeProgress.State.RESUBMITTED) {
        String site = simulation.getNode(node.getNodeName()).getSite();
        ledger.recordHeldCsn(cluster.getReplicaSet(site), node.getOfferedCsn());
      }
    }
  }

  @Override
  public void stop() {
    operator.stopFaults();
    writers.stop();
    copy.stop();
    readers.forEach(RestoreReader::stop);
    if (removedNode != null) {
      operator.stopRemovedNode(removedNode);
    }
  }

  @Override
  public String toString() {
    return "writers finished: %s; unfinished readers: %s"
        .formatted(
            writers.isFinished(), readers.stream().filter(reader -> !reader.isFinished()).toList());
  }

  @Override
  public boolean isFinished() {
    long historyCsn = operator.findLatestMember().getStatus().csn();
    return writers.isFinished()
        && copy.isFinished()
        && readers.stream().allMatch(RestoreReader::isFinished)
        && cluster.getNodes().stream()
            .map(node -> cluster.findService(node.getName()))
            .allMatch(service -> service != null && service.getStatus().csn() == historyCsn);
  }

  @Override
  public void checkFinalState() {
    CommitNode member = operator.findLatestMember();
    recordVerdicts(member);
    member.readState(this::recordListings);
    ledger.finishHistory(member.getCatalog().getRestores());
    for (RestoreRecord restore : member.getCatalog().getRestores().listRecords()) {
      run.recorder()
          .recordEvent(new HistoryEvent.Restore(restore.forkCsn(), restore.getStartCsn()));
    }
  }

  private void recordVerdicts(CommitNode member) {
    ledger.recordForks(member.getCatalog().getRestores());
    member.readState(
        view -> {
          ledger.recordVerdicts(view);
          recordOfferedCsns(view);
          return true;
        });
  }

  /** Only the last history's lists count, so each gap must carry those of the earlier ones. */
  private boolean recordListings(StateView view) {
    for (String set : SimulatedCluster.SITES) {
      for (Effect record : view.scan(new GapListings(set).getPrefix(), null, Integer.MAX_VALUE)) {
        GapListing listing = GapListings.decodeListing(record.getLiveValue());
        String session = SetRecords.getKeySession(record.key()).getSession();
        long sequence = SetRecords.getKeyNumber(record.key());
        if (listing.getKind() == GapListing.Kind.DETAILS_LOST) {
          ledger.recordLostDetails(new WriteId(session, sequence));
        } else if (listing.getKind() != GapListing.Kind.UNKNOWN
            || run.ledger().hasShortRetention()) {
          // Unless it has expired, a verdict that a site held is known, and so is its change.
          run.recorder().recordEvent(new HistoryEvent.ListedWrite(session, sequence));
        }
        run.recorder().incrementCount("gap_" + listing.getKind().name().toLowerCase(Locale.ROOT));
        boolean hasException =
            view.get(new SetRecords(set).createExceptionKey(listing.getExceptionCsn())) != null;
        if (listing.getKind() == GapListing.Kind.WRITE_LOST
            || (listing.getKind() == GapListing.Kind.VERDICT_CHANGED && !hasException)) {
          run.recorder()
              .addViolation(
                  Check.ACKNOWLEDGED_WRITE_SURVIVES,
                  "%s #%d is listed as %s, with an exception: %s"
                      .formatted(session, sequence, listing.getKind(), hasException));
        }
      }
      for (Effect record :
          view.scan(new SetRecords(set).getExceptionPrefix(), null, Integer.MAX_VALUE)) {
        ExceptionRecord listed = ExceptionRecord.decode(record.getLiveValue());
        if (RecoveredState.listCauseCodes(listed).contains("late_write")) {
          Write write = listed.write();
          run.recorder()
              .recordEvent(
                  new HistoryEvent.LateWrite(
                      write.getSessionKey().getSession(), write.getSequence()));
          run.recorder().incrementCount("gap_late_writes");
          WriteId id = new WriteId(write.getSessionKey().getSession(), write.getSequence());
          if (waitsForEveryNode && ledger.isFirstVerdictHeld(id)) {
            run.recorder()
                .addViolation(
                    Check.SESSION_GUARANTEES, id + " ran late, although its CSN was known");
          }
        }
      }
    }
    return true;
  }
}
