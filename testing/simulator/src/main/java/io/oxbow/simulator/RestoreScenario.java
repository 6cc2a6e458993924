package io.oxbow.simulator;

import io.oxbow.checker.history.HistoryEvent;
import io.oxbow.commit.CommitNode;
import io.oxbow.commit.PendingRestore;
import io.oxbow.commit.state.RecoveryRecords;
import io.oxbow.engine.Histories;
import io.oxbow.engine.RestoreRecord;
import io.oxbow.engine.SessionKey;
import io.oxbow.engine.WriteId;
import io.oxbow.replication.ExceptionRecord;
import io.oxbow.replication.SetRecords;
import io.oxbow.replication.state.Effect;
import io.oxbow.replication.state.StateView;
import io.oxbow.replication.wire.ListedWrite;
import io.oxbow.testkit.Simulation;
import java.nio.file.Path;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Destroys the commit group's disks, once or twice, under load and faults, and follows the runbook.
 * Just before each loss it gives the checker every verdict of the group, since a client may have
 * read any. No site loses a disk, so every acknowledged write must survive, unless the operator
 * gives it up.
 */
final class RestoreScenario implements Participant {
  /** Below the tick of a recovery, and far below the shortest retention of verdicts. */
  private static final long POLL_INTERVAL_MILLIS = 50;

  private final RunContext run;
  private final SimulatedCluster cluster;
  private final Simulation simulation;
  private final RandomGenerator random;
  private final RestoreOperator operator;
  private final RestoreLedger ledger;
  private final SequentialWriters writers;
  private final List<RestoreReader> readers;

  /** The CSNs at which the group has received a node's report, in any history. */
  private final NavigableSet<Long> reportCsns = new TreeSet<>(List.of(0L));

  private @Nullable String siteWithRemovedNode;

  /** Whether a recovery was told not to wait for missing nodes. A later one keeps its order. */
  private boolean isWaitAbandoned;

  RestoreScenario(RunContext run, Path directory) {
    this.run = run;
    cluster = run.cluster();
    simulation = cluster.getSimulation();
    random = run.getRandom();
    ledger = new RestoreLedger(run);
    writers = new SequentialWriters(run, ledger);
    readers =
        SimulatedCluster.SITES.stream().map(site -> new RestoreReader(run, ledger, site)).toList();
    operator = new RestoreOperator(run, directory);
    pollGroup();
  }

  /** Runs the simulation until some time after the last recovery has started. */
  void runRestores() {
    operator.startFaults();
    Path backup = null;
    for (int count = random.nextInt(3) == 0 ? 2 : 1; count > 0; count--) {
      if (backup == null || random.nextBoolean()) {
        simulation.runFor(random.nextInt(2000));
        backup = operator.takeBackup();
      }
      writers.startRoamingSessions();
      simulation.runFor(random.nextInt(run.ledger().hasShortRetention() ? 15_000 : 6000));
      if (siteWithRemovedNode == null && random.nextInt(4) == 0) {
        siteWithRemovedNode = run.drawSite();
        operator.removeSiteNode(run.drawSiteNode(siteWithRemovedNode));
      }
      PendingRestore restore =
          operator.restoreGroup(
              backup,
              null,
              member -> {
                recordVerdicts(member);
                writers.endRoamingSessions();
              });
      ledger.recordRestore(operator.findLatestMember().getCatalog().getRestores());
      if (random.nextBoolean()) {
        operator.cutSite(run.drawSite());
      }
      // A removal that is repeated late ends the recovery's wait for that node.
      boolean repeatsRemovalLate = random.nextBoolean();
      if (siteWithRemovedNode != null && !repeatsRemovalLate) {
        operator.putSite(siteWithRemovedNode);
      }
      releaseSites(restore);
      if (count == 1) {
        // Another restore would lose headquarters' writes.
        writers.resumeSessionsAtHeadquarters();
      }
      simulation.runFor(random.nextInt(8000));
      if (siteWithRemovedNode != null && repeatsRemovalLate) {
        operator.putSite(siteWithRemovedNode);
      }
    }
  }

  private void releaseSites(PendingRestore restore) {
    if (random.nextInt(5) == 0) {
      ledger.abandonLostWrites(operator.findLatestMember().getCatalog().getRestores());
      operator.authorizeHistory(restore);
      return;
    }
    if (run.ledger().hasShortRetention()) {
      run.recorder().incrementCount("recoveries_with_expiring_verdicts");
    }
    long timeoutSeconds = random.nextLong(6);
    isWaitAbandoned |= timeoutSeconds == 0;
    operator.startRecovery(restore, timeoutSeconds);
  }

  private void pollGroup() {
    if (isWaitAbandoned || run.ledger().hasShortRetention()) {
      operator.pollLatestMember(
          member ->
              member.readState(
                  view -> {
                    ledger.recordNewVerdicts(view, member.getCatalog().getRestores());
                    return recordReports(view, member.getStatus().csn());
                  }));
    }
    run.scheduleTask(POLL_INTERVAL_MILLIS, this::pollGroup);
  }

  private boolean recordReports(StateView view, long csn) {
    return reportCsns.addAll(
        new RecoveryRecords(Histories.getGeneration(csn))
            .readNodeRecords(view).values().stream().map(Effect::version).toList());
  }

  @Override
  public void stop() {
    operator.stopFaults();
    writers.stop();
    readers.forEach(RestoreReader::stop);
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
        && readers.stream().allMatch(RestoreReader::isFinished)
        && cluster.getNodes().stream()
            .map(node -> cluster.findService(node.getName()))
            .allMatch(service -> service != null && service.getStatus().csn() == historyCsn);
  }

  @Override
  public void checkFinalState() {
    CommitNode member = operator.findLatestMember();
    recordVerdicts(member);
    for (RestoreRecord restore : member.getCatalog().getRestores().listRecords()) {
      run.recorder()
          .recordEvent(new HistoryEvent.Restore(restore.forkCsn(), restore.getStartCsn()));
    }
  }

  /** Also records the recovery's list, which the operator has saved. */
  private void recordVerdicts(CommitNode member) {
    long csn = member.getStatus().csn();
    RecoveryRecords keys = new RecoveryRecords(Histories.getGeneration(csn));
    List<Effect> listedRecords =
        member.readState(
            view -> {
              ledger.recordVerdicts(view);
              recordReports(view, csn);
              recordLateWrites(view);
              run.recorder()
                  .getCounts()
                  .merge(
                      "late_recovery_rounds",
                      keys.readTotals(view).getFinishedCsn()
                              > keys.readTotals(view).getAuthorizedCsn()
                          ? 1L
                          : 0L,
                      Long::sum);
              run.recorder()
                  .getCounts()
                  .merge("recovered_writes", keys.readTotals(view).getExecutedCount(), Long::sum);
              return view.scan(keys.getListedPrefix(), null, Integer.MAX_VALUE);
            });
    for (Effect record : listedRecords) {
      ListedWrite listed = RecoveryRecords.decodeValue(ListedWrite.parser(), record.value());
      String session = SessionKey.wrap(listed.getSessionKey().toByteArray()).getSession();
      run.recorder().recordEvent(new HistoryEvent.ListedWrite(session, listed.getSequence()));
      run.recorder()
          .incrementCount(
              listed.getPreviousVerdict().isEmpty() ? "unknown_verdicts" : "changed_verdicts");
    }
  }

  private void recordLateWrites(StateView view) {
    for (String set : SimulatedCluster.SITES) {
      for (Effect record :
          view.scan(new SetRecords(set).getExceptionPrefix(), null, Integer.MAX_VALUE)) {
        ExceptionRecord listed = ExceptionRecord.decode(record.getLiveValue());
        if (RecoveredState.listCauseCodes(listed).contains("late_write")) {
          excuseOrder(listed);
        }
      }
    }
  }

  /** A write may be late only if the admin gave it up, or the wait for it. */
  private void excuseOrder(ExceptionRecord late) {
    String session = late.write().getSessionKey().getSession();
    boolean isAbandoned = ledger.isAbandoned(new WriteId(session, late.write().getSequence()));
    if (isWaitAbandoned || isAbandoned) {
      // A write that was given up returns by itself, from the tail of any node that lagged.
      long csn = late.verdict().csn();
      long reportCsn = isAbandoned ? csn : Objects.requireNonNull(reportCsns.floor(csn));
      run.recorder()
          .recordEvent(new HistoryEvent.LateWrite(session, late.write().getSequence(), reportCsn));
    }
  }
}
