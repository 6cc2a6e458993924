package io.oxbow.simulator;

import io.oxbow.checker.history.HistoryEvent;
import io.oxbow.checker.history.Operation;
import io.oxbow.engine.write.WriteId;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.service.RequestContext;
import io.oxbow.service.SessionToken;
import io.oxbow.service.WriteResult;
import io.oxbow.service.WriteStatus;
import io.oxbow.service.WriteSubmission;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Clients without an outbox, for a {@link RestoreScenario}. Each repeats a write until a node
 * acknowledges it and never afterwards, so only the sites can bring it back. A roaming session
 * awaits each verdict, and takes the token to any site. It may pause after a verdict, and then
 * sends its next write to the restored group.
 */
final class SequentialWriters {
  private static final int WRITERS_PER_SITE = 2;
  private static final int ROAMING_SESSION_COUNT = 3;
  private static final int MEAN_ROAMING_WRITE_COUNT = 20;
  private static final int MEAN_PAUSE_MILLIS = 60;
  private static final RequestContext CONTEXT =
      new RequestContext(RestoreLedger.CALLER, SessionToken.EMPTY);

  private final RunContext run;
  private final RestoreLedger ledger;

  /** The last write of each roaming session, which has no known verdict. */
  private final Set<WriteId> roamingIds = new LinkedHashSet<>();

  /** The next write of each paused session, and the token that has its predecessor's verdict. */
  private final Map<WriteId, SessionToken> pausedSessions = new LinkedHashMap<>();

  private int runningCount;
  private boolean isStopped;

  SequentialWriters(RunContext run, RestoreLedger ledger) {
    this.ledger = ledger;
    this.run = run;
    for (String site : SimulatedCluster.SITES) {
      for (int index = 0; index < WRITERS_PER_SITE; index++) {
        runningCount++;
        startWrite(site, new WriteId("writer-" + site + "-" + index, 1));
      }
    }
  }

  void startRoamingSessions() {
    for (int index = 0; index < ROAMING_SESSION_COUNT; index++) {
      runningCount++;
      startRoamingSession();
    }
  }

  void endRoamingSessions() {
    roamingIds.clear();
  }

  void resumeSessionsAtHeadquarters() {
    pausedSessions.forEach(
        (id, token) -> {
          runningCount++;
          run.recorder().incrementCount("sessions_resumed_at_headquarters");
          sendUntilAcknowledged(
              () -> run.drawElement(SimulatedCluster.COMMIT_NODES),
              new RequestContext(CONTEXT.caller(), token.dropReadGuarantees()),
              createRequest(id),
              () -> runningCount--);
        });
    pausedSessions.clear();
  }

  void stop() {
    isStopped = true;
  }

  boolean isFinished() {
    return runningCount == 0;
  }

  private void startWrite(String site, WriteId id) {
    if (isStopped) {
      runningCount--;
      return;
    }
    if (run.getRandom().nextInt(10) == 0) {
      // Two sites accept this one, and each gets its verdict.
      WriteRequest roaming = createRequest(new WriteId("roamer-" + ledger.getWriteCount(), 1));
      for (String target : List.of(site, run.drawSite())) {
        runningCount++;
        sendUntilAcknowledged(target, roaming, () -> runningCount--);
      }
    }
    sendUntilAcknowledged(
        site,
        createRequest(id),
        () -> startWrite(site, new WriteId(id.session(), id.sequence() + 1)));
  }

  private void startRoamingSession() {
    startRoamingWrite(new WriteId("roamer-" + ledger.getWriteCount(), 1), SessionToken.EMPTY);
  }

  private void startRoamingWrite(WriteId id, SessionToken token) {
    roamingIds.add(id);
    sendUntilDecided(run.drawSite(), createRequest(id), token);
  }

  private void sendUntilDecided(String site, WriteRequest request, SessionToken token) {
    WriteId id = new WriteId(request.session(), request.sequence());
    RequestContext context = new RequestContext(CONTEXT.caller(), token);
    run.cluster()
        .<List<WriteResult>>sendRequest(
            run.drawSiteNode(site),
            500,
            (service, responder) ->
                service.submitWrites(
                    context, List.of(new WriteSubmission(request)), 300, responder),
            answer -> {
              WriteStatus status = recordAcknowledgement(answer.value());
              if (ledger.checkExpiredReply(request, answer.value())) {
                roamingIds.remove(id);
              }
              if (!roamingIds.contains(id)) {
                runningCount--;
              } else if (status == null || status.isTentative()) {
                run.scheduleTask(MEAN_PAUSE_MILLIS, () -> sendUntilDecided(site, request, token));
              } else {
                roamingIds.remove(id);
                run.recorder().incrementCount("roaming_writes_before_restore");
                continueRoamingSession(
                    new WriteId(id.session(), id.sequence() + 1), answer.token());
              }
            });
  }

  /** A new session replaces one that pauses. */
  private void continueRoamingSession(WriteId nextId, SessionToken token) {
    if (run.getRandom().nextInt(MEAN_ROAMING_WRITE_COUNT) == 0) {
      pausedSessions.put(nextId, token);
      startRoamingSession();
    } else {
      startRoamingWrite(nextId, token);
    }
  }

  private @Nullable WriteStatus recordAcknowledgement(@Nullable List<WriteResult> results) {
    if (results == null || !(results.getFirst() instanceof WriteStatus status)) {
      return null;
    }
    run.recorder()
        .recordEvent(new HistoryEvent.Acknowledgement(status.session(), status.sequence()));
    return status;
  }

  private WriteRequest createRequest(WriteId id) {
    Operation operation =
        new ContendedWorkload(run.getRandom(), id.session())
            .drawSharedOperation(
                SimulatedCluster.SHARED_PARTITION, SimulatedCluster.SHARED_PARTITION);
    return ledger.createRequest(id, operation);
  }

  private void sendUntilAcknowledged(String site, WriteRequest request, Runnable onAcknowledged) {
    sendUntilAcknowledged(() -> run.drawSiteNode(site), CONTEXT, request, onAcknowledged);
  }

  private void sendUntilAcknowledged(
      Supplier<String> drawNode,
      RequestContext context,
      WriteRequest request,
      Runnable onAcknowledged) {
    run.cluster()
        .<List<WriteResult>>sendRequest(
            drawNode.get(),
            500,
            (service, responder) ->
                service.submitWrites(context, List.of(new WriteSubmission(request)), 0, responder),
            answer -> {
              Runnable next =
                  () -> sendUntilAcknowledged(drawNode, context, request, onAcknowledged);
              if (recordAcknowledgement(answer.value()) != null
                  || ledger.checkExpiredReply(request, answer.value())) {
                next = onAcknowledged;
              }
              run.scheduleTask(run.getRandom().nextInt(2 * MEAN_PAUSE_MILLIS), next);
            });
  }
}
