package io.oxbow.simulator;

import io.oxbow.api.ErrorCode;
import io.oxbow.checker.Check;
import io.oxbow.engine.builtin.ExceptionProcedures;
import io.oxbow.engine.exception.ExceptionResolution;
import io.oxbow.engine.write.Caller;
import io.oxbow.engine.write.Role;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.replication.ExceptionScan;
import io.oxbow.replication.ListedException;
import io.oxbow.service.Refusal;
import io.oxbow.service.RequestContext;
import io.oxbow.service.SessionToken;
import io.oxbow.service.WriteResult;
import io.oxbow.service.WriteStatus;
import io.oxbow.service.WriteSubmission;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/**
 * The only supervisor of a replica set's exceptions, who resolves and reopens them at any of its
 * nodes, in one session. Each list must show the resolutions that the session's acknowledged writes
 * give, and in the end so must the commit group's.
 */
final class ExceptionResolver implements Participant {
  private static final int MAX_PAUSE_MILLIS = 300;
  private static final int MAX_PENDING_COUNT = 20;

  /** Only the oldest exceptions are changed, so that each is changed often. */
  private static final int MAX_CHANGED_COUNT = 8;

  private final RunContext run;
  private final String replicaSet;
  private final Caller caller;
  private final NavigableMap<Long, WriteRequest> pendingWrites = new TreeMap<>();
  private final Map<Long, String> expectedNotesByCsn = new TreeMap<>();
  private final List<Long> listedCsns = new ArrayList<>();
  private final Map<Long, String> idsByCsn = new HashMap<>();
  private SessionToken token = SessionToken.EMPTY;
  private long lastSequence;
  private boolean isStopped;

  private ExceptionResolver(RunContext run, String replicaSet) {
    this.run = run;
    this.replicaSet = replicaSet;
    String principal = "resolver-" + replicaSet;
    caller = new Caller(principal, principal, Role.SUPERVISOR, Caller.ANY_SITE);
    scheduleRound();
  }

  static List<ExceptionResolver> startResolvers(RunContext run) {
    return SimulatedCluster.SITES.stream()
        .map(run.cluster()::getReplicaSet)
        .distinct()
        .map(replicaSet -> new ExceptionResolver(run, replicaSet))
        .toList();
  }

  @Override
  public void stop() {
    isStopped = true;
  }

  @Override
  public boolean isFinished() {
    return pendingWrites.isEmpty();
  }

  @Override
  public void checkFinalState() {
    checkList(run.drawElement(run.cluster().getMemberNames()), () -> {});
  }

  @Override
  public String toString() {
    return caller.principal() + " with sequences " + pendingWrites.keySet();
  }

  private void scheduleRound() {
    run.scheduleTask(run.getRandom().nextInt(MAX_PAUSE_MILLIS), this::runRound);
  }

  private void runRound() {
    if (!isStopped && !listedCsns.isEmpty() && pendingWrites.size() < MAX_PENDING_COUNT) {
      addWrite(run.drawElement(listedCsns));
    }
    if (!pendingWrites.isEmpty()) {
      sendPendingWrites();
    } else if (!isStopped) {
      checkList(run.drawSiteNode(replicaSet), this::scheduleRound);
    }
  }

  private void addWrite(long csn) {
    String note = "note-" + ++lastSequence;
    boolean isReopening = run.getRandom().nextInt(3) == 0;
    // The first resolution keeps its note.
    expectedNotesByCsn.compute(
        csn, (_, previous) -> isReopening ? null : Objects.requireNonNullElse(previous, note));
    Map<String, Object> args = new HashMap<>(Map.of("csns", List.of(csn)));
    if (!isReopening) {
      args.put("note", note);
    }
    // The endpoints pass ids, and a program that calls the procedures may not.
    if (lastSequence % 2 == 0) {
      args.put("ids", List.of(Objects.requireNonNull(idsByCsn.get(csn))));
    }
    pendingWrites.put(
        lastSequence,
        WriteRequest.createCall(
            caller.principal(),
            lastSequence,
            isReopening ? ExceptionProcedures.REOPEN : ExceptionProcedures.RESOLVE,
            args));
  }

  private void sendPendingWrites() {
    List<WriteRequest> sent = List.copyOf(pendingWrites.values());
    List<WriteSubmission> submissions = sent.stream().map(WriteSubmission::new).toList();
    RequestContext context = new RequestContext(caller, token);
    run.cluster()
        .<List<WriteResult>>sendRequest(
            run.drawSiteNode(replicaSet),
            WriteApi.TIMEOUT_MILLIS,
            (service, responder) -> service.submitWrites(context, submissions, 0, responder),
            answer -> {
              List<WriteResult> results = answer.value();
              token = token.merge(answer.token());
              for (int index = 0; results != null && index < results.size(); index++) {
                if (isFinal(results.get(index))) {
                  pendingWrites.remove(sent.get(index).sequence());
                }
              }
              if (results != null && results.getLast() instanceof WriteStatus) {
                checkList(run.drawSiteNode(replicaSet), this::scheduleRound);
              } else {
                scheduleRound();
              }
            });
  }

  private static boolean isFinal(WriteResult result) {
    return switch (result) {
      case WriteStatus status -> !status.isTentative();
      case Refusal refusal -> refusal.code() == ErrorCode.EXPIRED;
    };
  }

  private void checkList(String node, Runnable onComplete) {
    List<ListedException> entries = new ArrayList<>();
    ExceptionScan scan =
        new ExceptionScan(
            List.of(replicaSet),
            0,
            entry -> entries.add(entry) && entries.size() < MAX_CHANGED_COUNT);
    run.cluster()
        .<ExceptionScan>sendRequest(
            node,
            WriteApi.TIMEOUT_MILLIS,
            (service, responder) -> service.scanExceptions(token, scan, responder),
            answer -> {
              if (answer.value() != null) {
                // The token keeps the listed exceptions in the view of the next write's node.
                token = token.merge(answer.token());
                compareEntries(node, entries);
              }
              onComplete.run();
            });
  }

  private void compareEntries(String node, List<ListedException> entries) {
    Map<Long, String> notesByCsn = new TreeMap<>();
    List<Long> previousCsns = List.copyOf(listedCsns);
    listedCsns.clear();
    for (ListedException entry : entries) {
      listedCsns.add(entry.getCsn());
      idsByCsn.computeIfAbsent(entry.getCsn(), _ -> entry.decodeRecord().computeId());
      ExceptionResolution resolution = entry.resolution();
      if (resolution != null) {
        notesByCsn.put(entry.getCsn(), resolution.note());
        run.recorder()
            .incrementCount(entry.isTentative() ? "tentative_resolutions" : "resolutions");
      }
    }
    if (Collections.indexOfSubList(listedCsns, previousCsns) != 0) {
      run.recorder()
          .addViolation(
              Check.SESSION_GUARANTEES,
              "%s lists %s after %s, so a cursor would miss an entry"
                  .formatted(node, listedCsns, previousCsns));
    }
    if (!notesByCsn.equals(expectedNotesByCsn)) {
      run.recorder()
          .addViolation(
              Check.SESSION_GUARANTEES,
              "%s lists %s with the resolutions %s after write %d of %s, expected %s"
                  .formatted(
                      node,
                      listedCsns,
                      notesByCsn,
                      lastSequence,
                      caller.principal(),
                      expectedNotesByCsn));
    }
  }
}
