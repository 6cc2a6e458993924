package io.oxbow.simulator;

import io.oxbow.checker.Check;
import io.oxbow.checker.RevertCase;
import io.oxbow.commit.CommitNode;
import io.oxbow.commit.revert.RevertCommands;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.service.ReadView;
import io.oxbow.service.RecordPage;
import io.oxbow.service.Refusal;
import io.oxbow.service.RequestContext;
import io.oxbow.service.ScanRequest;
import io.oxbow.service.SessionToken;
import io.oxbow.service.WriteResult;
import io.oxbow.service.WriteStatus;
import io.oxbow.service.WriteSubmission;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reverts the writes of {@link RevertCase}s at any member, while their site picks the reservation.
 * Each plan replays everything else that the run has committed, and compares the verdicts.
 */
final class RevertingAdmin implements Participant {
  private static final String PARTITION = OwnedWriter.POOL_PARTITION;
  private static final String PREFIX = "reverted-";
  private static final int CASE_COUNT = 2;
  private static final int MAX_ATTEMPT_COUNT = 4;
  private static final int MAX_START_MILLIS = 8000;
  private static final int MAX_PAUSE_MILLIS = 2000;
  private static final long SEAL_WAIT_MILLIS = 3000;
  private static final long COMMAND_TIMEOUT_MILLIS = 8000;
  private static final RequestContext CONTEXT =
      new RequestContext(RunContext.createCaller("reverts"), SessionToken.EMPTY);

  /** The name is that of the SKU, the reservation and the session. */
  private static final class Subject {
    final String name;
    final String site;
    @Nullable RevertCase check;
    boolean isPickApplied;
    int attemptCount;

    Subject(String name, String site) {
      this.name = name;
      this.site = site;
    }
  }

  private final RunContext run;
  private final List<Subject> subjects = new ArrayList<>();
  private int activeCount;
  private boolean isStopped;

  RevertingAdmin(RunContext run) {
    this.run = run;
    for (int index = 0; index < CASE_COUNT; index++) {
      Subject subject = new Subject(PREFIX + index, run.drawSite());
      subjects.add(subject);
      run.scheduleTask(run.getRandom().nextInt(MAX_START_MILLIS), () -> submitMistakes(subject));
    }
  }

  @Override
  public void stop() {
    isStopped = true;
  }

  @Override
  public boolean isFinished() {
    return activeCount == 0;
  }

  @Override
  public void checkFinalState() {
    scanRecords(
        "stock/", stock -> scanRecords("reservation/", holdings -> checkCases(stock, holdings)));
  }

  @Override
  public String toString() {
    return activeCount + " running reverts";
  }

  private void submitMistakes(Subject subject) {
    Map<String, Object> reservation = describeStock(subject, RevertCase.RESERVED_QUANTITY);
    reservation.put("reservation_id", subject.name);
    List<WriteRequest> requests =
        List.of(
            WriteRequest.createCall(
                subject.name, 1, "receive_stock", describeStock(subject, RevertCase.KEPT_QUANTITY)),
            WriteRequest.createCall(
                subject.name,
                2,
                "receive_stock",
                describeStock(subject, RevertCase.MISTAKEN_QUANTITY)),
            WriteRequest.createCall(subject.name, 3, "reserve_stock", reservation));
    submitWrites(
        subject,
        requests,
        MAX_PAUSE_MILLIS,
        statuses -> {
          if (isStopped) {
            return;
          }
          if (statuses.size() < requests.size()
              || statuses.stream().anyMatch(WriteStatus::isTentative)) {
            schedulePause(() -> submitMistakes(subject));
          } else if (statuses.stream().noneMatch(WriteStatus::isRejected)) {
            subject.check =
                new RevertCase(subject.name, statuses.get(1).csn(), statuses.get(2).csn());
            activeCount++;
            schedulePause(() -> planRevert(subject));
            if (run.getRandom().nextBoolean()) {
              schedulePause(() -> pickUnit(subject));
            }
          }
        });
  }

  private void pickUnit(Subject subject) {
    if (isStopped) {
      return;
    }
    Map<String, ?> arguments =
        Map.of("partition", PARTITION, "reservation_id", subject.name, "quantity", 1);
    submitWrites(
        subject,
        List.of(WriteRequest.createCall(subject.name, 4, "pick_stock", arguments)),
        0,
        statuses ->
            subject.isPickApplied =
                !statuses.isEmpty() && statuses.getFirst().outcome() == Outcome.APPLIED);
  }

  private void planRevert(Subject subject) {
    RevertCase check = Objects.requireNonNull(subject.check);
    // A settled case is sometimes run again, which must change nothing.
    if (subject.attemptCount++ == MAX_ATTEMPT_COUNT
        || (check.isSettled() && run.getRandom().nextBoolean())) {
      activeCount--;
      return;
    }
    String member = run.drawElement(run.cluster().getMemberNames());
    runCommand(
        member,
        RevertCommands.PLAN_COMMAND,
        Map.of("csns", check.formatCsns()),
        subject,
        plan -> {
          check.recordRunStart();
          runCommand(
              member,
              RevertCommands.APPLY_COMMAND,
              Map.of(
                  "plan_id",
                  Objects.requireNonNull(plan.get("plan_id")),
                  "wait_ms",
                  SEAL_WAIT_MILLIS),
              subject,
              report -> {
                check.recordRunEnd(readStatuses(report));
                schedulePause(() -> planRevert(subject));
              });
        });
  }

  private Map<Long, String> readStatuses(Map<String, Object> report) {
    Map<Long, String> statuses = new HashMap<>();
    for (Object element : (List<?>) Objects.requireNonNull(report.get("writes"))) {
      Map<?, ?> write = (Map<?, ?>) element;
      statuses.put((Long) write.get("csn"), String.valueOf(write.get("status")));
      run.recorder().incrementCount("reverts_" + write.get("status"));
    }
    return statuses;
  }

  /** Starts the next attempt if the command fails. */
  private void runCommand(
      String member,
      String command,
      Map<String, Object> arguments,
      Subject subject,
      Consumer<Map<String, Object>> onResult) {
    Map<String, Object> complete = new HashMap<>(arguments);
    complete.put(
        RevertCommands.ORIGIN_ARGUMENT, new RevertCommands.Origin(Administrator.CALLER, null));
    run.cluster()
        .<Map<String, Object>>sendRequest(
            member,
            COMMAND_TIMEOUT_MILLIS,
            (service, responder) ->
                ((CommitNode) service).runAdminCommand(command, complete, responder),
            answer -> {
              Map<String, Object> result = answer.value();
              Refusal refusal = answer.refusal();
              if (result != null) {
                onResult.accept(result);
                return;
              }
              if (refusal != null) {
                run.trace().accept(command + " at " + member + " failed: " + refusal.message());
                if (refusal.message().contains("other verdicts")) {
                  run.recorder().addViolation(Check.SERIAL_EXECUTION, refusal.message());
                }
              }
              schedulePause(() -> planRevert(subject));
            });
  }

  private void submitWrites(
      Subject subject,
      List<WriteRequest> requests,
      long waitMillis,
      Consumer<List<WriteStatus>> onStatuses) {
    List<WriteSubmission> submissions = requests.stream().map(WriteSubmission::new).toList();
    run.cluster()
        .<List<WriteResult>>sendRequest(
            run.drawSiteNode(subject.site),
            WriteApi.TIMEOUT_MILLIS + waitMillis,
            (service, responder) ->
                service.submitWrites(CONTEXT, submissions, waitMillis, responder),
            answer ->
                onStatuses.accept(
                    Objects.requireNonNullElse(answer.value(), List.<WriteResult>of()).stream()
                        .filter(WriteStatus.class::isInstance)
                        .map(WriteStatus.class::cast)
                        .toList()));
  }

  private void scanRecords(String kind, Consumer<Map<String, Map<String, Object>>> onRecords) {
    ScanRequest scan = new ScanRequest(PARTITION, kind + PREFIX, null, CASE_COUNT, ReadView.LATEST);
    run.cluster()
        .<RecordPage>sendRequest(
            run.drawElement(run.cluster().getMemberNames()),
            200,
            (service, responder) -> service.scanRecords(CONTEXT, scan, responder),
            answer -> {
              RecordPage page = answer.value();
              if (page == null) {
                run.scheduleTask(50, () -> scanRecords(kind, onRecords));
              } else {
                onRecords.accept(Recorder.getValuesByKey(page));
              }
            });
  }

  private void checkCases(
      Map<String, Map<String, Object>> stock, Map<String, Map<String, Object>> reservations) {
    for (Subject subject : subjects) {
      RevertCase check = subject.check;
      if (check != null) {
        if (subject.isPickApplied
            && run.recorder().getLostDiskCount(run.cluster().getReplicaSet(subject.site)) == 0) {
          check.recordPromisedPick();
        }
        Object available =
            stock.getOrDefault("stock/" + subject.name, Map.of()).getOrDefault("available", 0L);
        check
            .listViolations((Long) available, reservations.get("reservation/" + subject.name))
            .forEach(text -> run.recorder().addViolation(Check.AT_MOST_ONCE, text));
        run.recorder().incrementCount("checked_reverts");
      }
    }
  }

  private static Map<String, Object> describeStock(Subject subject, long quantity) {
    return new HashMap<>(Map.of("partition", PARTITION, "sku", subject.name, "quantity", quantity));
  }

  private void schedulePause(Runnable task) {
    run.scheduleTask(run.getRandom().nextInt(MAX_PAUSE_MILLIS), task);
  }
}
