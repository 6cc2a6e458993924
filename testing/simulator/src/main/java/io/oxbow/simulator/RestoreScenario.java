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
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Destroys the commit group's disks, once or twice, under load and faults, and follows the runbook.
 * Just before each loss it gives the checker every verdict of the group, since a client may have
 * read any. No site loses a disk, so every acknowledged write must survive.
 */
final class RestoreScenario implements Participant {
  private final RunContext run;
  private final SimulatedCluster cluster;
  private final Simulation simulation;
  private final RandomGenerator random;
  private final RestoreOperator operator;
  private final SequentialWriters writers;

  /** Whether a recovery was told not to wait for missing nodes. A later one keeps its order. */
  private boolean isWaitAbandoned;

  /** Each may overtake a late write; see journal/bug-new-write-overtakes-late-site.md. */
  private final List<WriteId> undecidedRoamingIds = new ArrayList<>();

  RestoreScenario(RunContext run, Path directory) {
    this.run = run;
    cluster = run.cluster();
    simulation = cluster.getSimulation();
    random = run.getRandom();
    writers = new SequentialWriters(run);
    operator = new RestoreOperator(run, directory);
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
      simulation.runFor(random.nextInt(6000));
      PendingRestore restore =
          operator.restoreGroup(
              backup,
              null,
              member -> {
                undecidedRoamingIds.addAll(member.readState(writers::endRoamingSessions));
                recordVerdicts(member);
              });
      if (random.nextBoolean()) {
        operator.cutSite(run.drawSite());
      }
      long timeoutSeconds = random.nextLong(6);
      isWaitAbandoned |= timeoutSeconds == 0;
      operator.startRecovery(restore, timeoutSeconds);
      simulation.runFor(random.nextInt(8000));
    }
  }

  @Override
  public void stop() {
    operator.stopFaults();
    writers.stop();
  }

  @Override
  public boolean isFinished() {
    long historyCsn = operator.findLatestMember().getStatus().csn();
    return writers.isFinished()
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
              writers.recordVerdicts(view);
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
          excuseOrder(listed.write().getSessionKey().getSession(), listed.write().getSequence());
        }
      }
    }
  }

  /** Unless the wait was abandoned, only a write that the lost group never decided may be early. */
  private void excuseOrder(String session, long lateSequence) {
    List<WriteId> ids =
        isWaitAbandoned ? List.of(new WriteId(session, lateSequence)) : undecidedRoamingIds;
    ids.stream()
        .filter(id -> id.session().equals(session))
        .forEach(
            id -> run.recorder().recordEvent(new HistoryEvent.LateWrite(session, id.sequence())));
  }
}
