package io.oxbow.simulator;

import io.oxbow.checker.history.HistoryEvent;
import io.oxbow.commit.CommitNode;
import io.oxbow.commit.PendingRestore;
import io.oxbow.commit.state.RecoveryRecords;
import io.oxbow.engine.Histories;
import io.oxbow.engine.RestoreRecord;
import io.oxbow.engine.SessionKey;
import io.oxbow.engine.WriteRequest;
import io.oxbow.replication.state.Effect;
import io.oxbow.replication.wire.ListedWrite;
import io.oxbow.runtime.Invariants;
import io.oxbow.service.RequestContext;
import io.oxbow.service.Responder;
import io.oxbow.service.SessionToken;
import io.oxbow.service.WriteResult;
import io.oxbow.service.WriteStatus;
import io.oxbow.service.WriteSubmission;
import io.oxbow.testkit.SimulatedNode;
import io.oxbow.testkit.Simulation;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Destroys the commit group's disks, once or twice, under load and faults, and follows the runbook.
 * Just before each loss it gives the checker every verdict of the group, since a client may have
 * read any. No site loses a disk, so every acknowledged write must survive.
 */
final class RestoreScenario implements Participant {
  private static final List<String> MEMBERS = SimulatedCluster.COMMIT_NODES;
  private static final long STEP_TIMEOUT_MILLIS = 120_000;

  private final RunContext run;
  private final SimulatedCluster cluster;
  private final Simulation simulation;
  private final RandomGenerator random;
  private final FaultActions actions;
  private final SequentialWriters writers;
  private final int meanFaultGapMillis;
  private boolean areMemberFaultsPaused;

  RestoreScenario(RunContext run) {
    this.run = run;
    cluster = run.cluster();
    simulation = cluster.getSimulation();
    random = run.getRandom();
    actions = new FaultActions(run);
    writers = new SequentialWriters(run);
    meanFaultGapMillis = random.nextInt(300, 2500);
  }

  /** Runs the simulation until some time after the last recovery has started. */
  void runRestores() {
    injectFault();
    try {
      Path directory = Files.createTempDirectory("oxbow-simulated-backups");
      try {
        Path backup = null;
        for (int count = random.nextInt(3) == 0 ? 2 : 1; count > 0; count--) {
          if (backup == null || random.nextBoolean()) {
            simulation.runFor(random.nextInt(2000));
            backup = takeBackup(directory);
          }
          simulation.runFor(random.nextInt(6000));
          restoreGroup(backup);
          simulation.runFor(random.nextInt(8000));
        }
      } finally {
        try (Stream<Path> paths = Files.walk(directory)) {
          for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
            Files.delete(path);
          }
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void stop() {
    actions.stop();
    writers.stop();
  }

  @Override
  public boolean isFinished() {
    long historyCsn = findLatestMember().getStatus().csn();
    return writers.isFinished()
        && cluster.getNodes().stream()
            .map(node -> cluster.findService(node.getName()))
            .allMatch(service -> service != null && service.getStatus().csn() == historyCsn);
  }

  @Override
  public void checkFinalState() {
    CommitNode member = findLatestMember();
    recordVerdicts(member);
    for (RestoreRecord restore : member.getCatalog().getRestores().listRecords()) {
      run.recorder()
          .recordEvent(new HistoryEvent.Restore(restore.forkCsn(), restore.getStartCsn()));
    }
  }

  private void injectFault() {
    SimulatedNode node = run.drawElement(cluster.getNodes());
    int kind = random.nextInt(6);
    if (!(areMemberFaultsPaused && FaultActions.isMember(node))) {
      run.trace().accept("fault " + kind + " at " + node.getName());
      switch (kind) {
        case 0, 1 -> actions.isolateNodes(actions.getSiteNodeNames(node));
        case 2 -> actions.isolateNodes(List.of(node.getName()));
        case 3 -> actions.cutPower(areMemberFaultsPaused ? node : actions.findLeader());
        case 4 -> actions.cutPower(node);
        default -> {
          node.getDisk()
              .crashAfterOperations(FaultActions.isMember(node) ? 1 : random.nextInt(1, 30));
          actions.scheduleNodeRepair(node);
        }
      }
    }
    actions.scheduleStep(random.nextInt(2 * meanFaultGapMillis), this::injectFault);
  }

  private Path takeBackup(Path directory) {
    List<Path> attempts = new ArrayList<>();
    this.<Map<String, Object>>repeatRequest(
        (member, responder) -> {
          attempts.add(directory.resolve(simulation.getNowMillis() + "-" + attempts.size()));
          member.runAdminCommand(
              "backup", Map.of("directory", attempts.getLast().toString()), responder);
        },
        _ -> true);
    return attempts.getLast();
  }

  private void restoreGroup(Path backup) {
    // A ready group has executed every command whose verdict a site may have.
    areMemberFaultsPaused = true;
    waitUntil(() -> MEMBERS.stream().allMatch(cluster::isReady), "the members are not ready");
    recordVerdicts(findLatestMember());
    for (String name : MEMBERS) {
      simulation.getNode(name).kill();
      simulation.getNode(name).getDisk().wipe();
      // A crash that is still armed would hit the restore, which runs outside the node.
      simulation.getNode(name).getDisk().clearFaults();
    }
    PendingRestore restore =
        CommitNode.restoreGroup(
            simulation.getNode("hq-1").getDisk(), backup, MEMBERS, random.nextLong(), 0);
    run.trace().accept("RESTORE to CSN " + restore.forkCsn());
    run.recorder().incrementCount("restores");
    MEMBERS.forEach(cluster::startNode);
    waitUntil(
        () -> MEMBERS.stream().allMatch(cluster::isReady), "the restored group does not start");
    areMemberFaultsPaused = false;
    String historyId = Long.toHexString(restore.historyId());
    WriteRequest request =
        WriteRequest.createCall(
            "recover-" + historyId,
            1,
            "recover_history",
            Map.of("history_id", historyId, "timeout_seconds", random.nextLong(6)));
    RequestContext context = new RequestContext(Administrator.CALLER, SessionToken.EMPTY);
    this.<List<WriteResult>>repeatRequest(
        (member, responder) ->
            member.submitWrites(context, List.of(new WriteSubmission(request)), 0, responder),
        results -> results.getFirst() instanceof WriteStatus status && !status.isRejected());
  }

  private <T> void repeatRequest(
      BiConsumer<CommitNode, Responder<T>> request, Predicate<T> isSuccess) {
    waitUntil(
        () -> {
          List<SimulatedCluster.Answer<T>> answers = new ArrayList<>();
          cluster.<T>sendRequest(
              run.drawElement(MEMBERS),
              2000,
              (service, responder) -> request.accept((CommitNode) service, responder),
              answers::add);
          simulation.runUntil(() -> !answers.isEmpty(), STEP_TIMEOUT_MILLIS);
          T value = answers.getFirst().value();
          return value != null && isSuccess.test(value);
        },
        "no member runs the admin's request");
  }

  private void waitUntil(BooleanSupplier condition, String failure) {
    long endMillis = simulation.getNowMillis() + STEP_TIMEOUT_MILLIS;
    while (!condition.getAsBoolean()) {
      Invariants.check(
          simulation.getNowMillis() < endMillis, "%s after %s ms", failure, STEP_TIMEOUT_MILLIS);
      simulation.runFor(50);
    }
  }

  private CommitNode findLatestMember() {
    return (CommitNode)
        MEMBERS.stream()
            .map(cluster::findService)
            .filter(Objects::nonNull)
            .max(Comparator.comparingLong(service -> service.getStatus().csn()))
            .orElseThrow();
  }

  /** Also records the recovery's list, which the operator has saved. */
  private void recordVerdicts(CommitNode member) {
    long csn = member.getStatus().csn();
    RecoveryRecords keys = new RecoveryRecords(Histories.getGeneration(csn));
    List<Effect> listedRecords =
        member.readState(
            view -> {
              writers.recordVerdicts(view);
              long authorizedCsn = keys.readTotals(view).getAuthorizedCsn();
              if (keys.generation() > 0) {
                run.recorder()
                    .recordEvent(
                        new HistoryEvent.FirstRecoveryRound(
                            Histories.getStartCsn(keys.generation()),
                            authorizedCsn == 0 ? csn : authorizedCsn));
              }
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
}
