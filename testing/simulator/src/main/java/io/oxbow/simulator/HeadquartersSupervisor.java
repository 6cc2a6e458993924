package io.oxbow.simulator;

import io.oxbow.checker.history.HistoryEvent;
import io.oxbow.checker.history.Operation;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.write.Caller;
import io.oxbow.engine.write.Role;
import io.oxbow.engine.write.WriteId;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.service.RequestContext;
import io.oxbow.service.SessionToken;
import io.oxbow.service.WriteResult;
import io.oxbow.service.WriteStatus;
import io.oxbow.service.WriteSubmission;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A supervisor who writes at the commit nodes, and so replaces holdings and counts stock while
 * sites are cut off.
 */
final class HeadquartersSupervisor implements Participant {
  private static final String SESSION = "supervisor";
  private static final Caller CALLER =
      new Caller(SESSION, SESSION, Role.SUPERVISOR, Catalog.HEADQUARTERS);
  private static final int MAX_PAUSE_MILLIS = 300;
  private static final int TIMEOUT_MILLIS = 1000;

  private final RunContext run;
  private final ContendedWorkload workload;
  private final @Nullable QuarantineWorkload quarantines;
  private final List<WriteRequest> outbox = new ArrayList<>();
  private long lastSequence;
  private boolean stopped;

  /**
   * {@code drawsQuarantines} must be false if a gap can lose a recall, which is a catalog change.
   */
  HeadquartersSupervisor(RunContext run, boolean drawsQuarantines) {
    quarantines = drawsQuarantines ? new QuarantineWorkload(run) : null;
    this.run = run;
    workload = new ContendedWorkload(run.getRandom(), SESSION);
    run.recorder().recordEvent(new HistoryEvent.SessionSite(SESSION, Catalog.HEADQUARTERS, true));
    sendOutbox();
  }

  @Override
  public void stop() {
    stopped = true;
  }

  @Override
  public boolean isFinished() {
    return outbox.isEmpty();
  }

  @Override
  public String toString() {
    return SESSION + " with " + outbox.size() + " pending writes";
  }

  private void sendOutbox() {
    outbox.removeIf(
        request ->
            run.ledger().getVerdictCsn(new WriteId(SESSION, request.sequence())) != Long.MAX_VALUE);
    if (outbox.isEmpty()) {
      if (stopped) {
        return;
      }
      List<Operation> operations = new ArrayList<>(workload.drawSupervisorOperations());
      if (run.getRandom().nextInt(3) == 0) {
        operations.add(
            workload.drawRedirection(
                SimulatedCluster.SITES.stream().map(run.cluster()::getReplicaSet).toList()));
      }
      if (quarantines != null && run.getRandom().nextInt(3) == 0) {
        operations.add(quarantines.drawOperation());
      }
      if (run.hasHotKey()) {
        operations.add(workload.drawHotKeyOperation());
      }
      for (Operation operation : operations) {
        outbox.add(
            WriteRequest.createCall(
                SESSION, ++lastSequence, operation.procedure(), operation.arguments()));
      }
    }
    outbox.forEach(request -> run.ledger().recordSubmission(CALLER, request));
    List<WriteSubmission> submissions = outbox.stream().map(WriteSubmission::new).toList();
    RequestContext context = new RequestContext(CALLER, SessionToken.EMPTY);
    run.cluster()
        .<List<WriteResult>>sendRequest(
            run.drawElement(run.cluster().getMemberNames()),
            TIMEOUT_MILLIS,
            (service, responder) -> service.submitWrites(context, submissions, 0, responder),
            answer -> {
              // Unlike a site node, a commit node may refuse a valid write.
              for (WriteResult result :
                  Objects.requireNonNullElse(answer.value(), List.<WriteResult>of())) {
                if (result instanceof WriteStatus status) {
                  run.ledger().recordStatus(status);
                }
              }
              run.scheduleTask(run.getRandom().nextInt(MAX_PAUSE_MILLIS), this::sendOutbox);
            });
  }
}
