package io.oxbow.simulator;

import io.oxbow.checker.history.HistoryEvent;
import io.oxbow.checker.history.Operation;
import io.oxbow.engine.SessionKey;
import io.oxbow.engine.WriteId;
import io.oxbow.engine.WriteRequest;
import io.oxbow.replication.SetReader;
import io.oxbow.replication.SetRecords;
import io.oxbow.replication.Verdict;
import io.oxbow.replication.state.StateView;
import io.oxbow.service.RequestContext;
import io.oxbow.service.SessionToken;
import io.oxbow.service.WriteResult;
import io.oxbow.service.WriteStatus;
import io.oxbow.service.WriteSubmission;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Clients without an outbox, for a {@link RestoreScenario}. Each repeats a write until a node
 * acknowledges it and never afterwards, so only the sites can bring it back. A roaming session
 * awaits each verdict, and takes the token to any site.
 */
final class SequentialWriters {
  private static final int WRITERS_PER_SITE = 2;
  private static final int ROAMING_SESSION_COUNT = 3;
  private static final int MEAN_PAUSE_MILLIS = 60;
  private static final RequestContext CONTEXT =
      new RequestContext(RunContext.createCaller("writer"), SessionToken.EMPTY);

  private final RunContext run;
  private final List<WriteId> sentIds = new ArrayList<>();

  /** The last write of each roaming session, which has no known verdict. */
  private final Set<WriteId> roamingIds = new LinkedHashSet<>();

  private int runningCount;
  private boolean isStopped;

  SequentialWriters(RunContext run) {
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
      startRoamingWrite(new WriteId("roamer-" + sentIds.size(), 1), SessionToken.EMPTY);
    }
  }

  /** Returns the roaming sessions' last writes that have no verdict in {@code view}. */
  List<WriteId> endRoamingSessions(StateView view) {
    List<WriteId> undecidedIds =
        roamingIds.stream().filter(id -> findVerdict(view, id) == null).toList();
    roamingIds.clear();
    return undecidedIds;
  }

  void stop() {
    isStopped = true;
  }

  boolean isFinished() {
    return runningCount == 0;
  }

  /** Gives the checker the verdict of each sent write that the commit group's {@code view} has. */
  void recordVerdicts(StateView view) {
    for (WriteId id : sentIds) {
      Verdict first = findVerdict(view, id);
      if (first != null) {
        run.recorder().recordVerdict(WriteStatus.fromVerdict(id.session(), first), false);
      }
    }
  }

  private static @Nullable Verdict findVerdict(StateView view, WriteId id) {
    SessionKey session = SessionKey.of(CONTEXT.caller().principal(), id.session());
    Verdict first = null;
    for (String replicaSet : SimulatedCluster.SITES) {
      Verdict verdict =
          new SetReader(view, new SetRecords(replicaSet)).findVerdict(session, id.sequence());
      first = verdict == null ? first : Verdict.selectEarlier(first, verdict);
    }
    return first;
  }

  private void startWrite(String site, WriteId id) {
    if (isStopped) {
      runningCount--;
      return;
    }
    if (run.getRandom().nextInt(10) == 0) {
      // Two sites accept this one, and each gets its verdict.
      WriteRequest roaming = createRequest(new WriteId("roamer-" + sentIds.size(), 1));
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
              if (!roamingIds.contains(id)) {
                runningCount--;
              } else if (status == null || status.isTentative()) {
                run.scheduleTask(MEAN_PAUSE_MILLIS, () -> sendUntilDecided(site, request, token));
              } else {
                roamingIds.remove(id);
                run.recorder().incrementCount("roaming_writes_before_restore");
                startRoamingWrite(new WriteId(id.session(), id.sequence() + 1), answer.token());
              }
            });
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
    sentIds.add(id);
    run.recorder()
        .recordEvent(
            new HistoryEvent.Write(id.session(), id.sequence(), operation, List.of(), false));
    return WriteRequest.createCall(
        id.session(), id.sequence(), operation.procedure(), operation.arguments());
  }

  private void sendUntilAcknowledged(String site, WriteRequest request, Runnable onAcknowledged) {
    run.cluster()
        .<List<WriteResult>>sendRequest(
            run.drawSiteNode(site),
            500,
            (service, responder) ->
                service.submitWrites(CONTEXT, List.of(new WriteSubmission(request)), 0, responder),
            answer -> {
              Runnable next = () -> sendUntilAcknowledged(site, request, onAcknowledged);
              if (recordAcknowledgement(answer.value()) != null) {
                next = onAcknowledged;
              }
              run.scheduleTask(run.getRandom().nextInt(2 * MEAN_PAUSE_MILLIS), next);
            });
  }
}
