package io.oxbow.simulator;

import io.oxbow.checker.Check;
import io.oxbow.engine.acceptance.FirstAcceptance;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.Caller;
import io.oxbow.engine.write.Role;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.service.ConflictPolicy;
import io.oxbow.service.ReadView;
import io.oxbow.service.RecordResult;
import io.oxbow.service.RequestContext;
import io.oxbow.service.SessionToken;
import io.oxbow.service.WriteResult;
import io.oxbow.service.WriteStatus;
import io.oxbow.service.WriteSubmission;
import io.oxbow.service.WriteSubmission.Attempt;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * Competes for scarce stock with reservations whose conflict is binding, and sends each to several
 * nodes. A reservation that any node has answered with a conflict must never take effect. With the
 * default policy it also books slots, each of which must commit as it was answered, or not at all.
 */
final class BindingWriter implements Participant {
  private static final String PARTITION = OwnedWriter.POOL_PARTITION;
  private static final String PRINCIPAL = "binder";
  private static final String BOOKING_PROCEDURE = "book_next_slot";
  private static final int MEAN_PAUSE_MILLIS = 120;
  private static final int MAX_RESEND_DELAY_MILLIS = 2000;
  private static final RequestContext FLEET_CONTEXT =
      new RequestContext(RunContext.createCaller(PRINCIPAL), SessionToken.EMPTY);

  private final RunContext run;
  private final RandomGenerator random;
  private final ConflictPolicy policy;

  /** Starts the names of this writer's sessions and its SKU. */
  private final String prefix;

  private final UnrecordedWrites receipts;
  private final List<Report> reports = new ArrayList<>();

  /** A reply on which a worker may have acted. Its session also names the record of the write. */
  private record Report(String node, WriteRequest request, WriteStatus status) {}

  private int sentCount;
  private int unansweredCount;
  private boolean isStopped;

  private BindingWriter(
      RunContext run, RandomGenerator random, ConflictPolicy policy, String prefix) {
    this.run = run;
    this.random = random;
    this.policy = policy;
    this.prefix = prefix;
    receipts = new UnrecordedWrites(run.cluster(), FLEET_CONTEXT, prefix + "receipt-");
    runStep();
  }

  /** Starts a writer with {@code "on_predicted_conflict": "reject"}. */
  static BindingWriter startExplicitWriter(RunContext run) {
    return new BindingWriter(run, run.getRandom(), ConflictPolicy.EXPLICIT, "");
  }

  /** Starts a writer with the default policy, which takes no draws from the other participants. */
  static BindingWriter startDefaultWriter(RunContext run) {
    RandomGenerator random = new SplittableRandom(run.cluster().getSimulation().getSeed()).split();
    return new BindingWriter(run, random, ConflictPolicy.BINDING, "default-");
  }

  @Override
  public void stop() {
    isStopped = true;
  }

  @Override
  public boolean isFinished() {
    return unansweredCount == 0 && receipts.isIdle();
  }

  @Override
  public void checkFinalState() {
    reports.forEach(this::checkReport);
  }

  private void runStep() {
    if (isStopped) {
      return;
    }
    String site = drawElement(SimulatedCluster.SITES);
    switch (random.nextInt(5)) {
      case 0, 1 ->
          receipts.submitCall(
              drawAnyNode(),
              "receive_stock",
              Map.of("partition", PARTITION, "sku", prefix + "scarce", "quantity", 1L));
      case 2 -> sendWithAttempts(site);
      default -> sendWithoutAttempts(site);
    }
    run.scheduleTask(random.nextInt(2 * MEAN_PAUSE_MILLIS), this::runStep);
  }

  /** Acts as a client that says nothing about its earlier requests. */
  private void sendWithoutAttempts(String site) {
    WriteSubmission submission = createSubmission();
    boolean isRoaming = random.nextInt(4) == 0;
    RequestContext context =
        isRoaming
            ? FLEET_CONTEXT
            : new RequestContext(
                new Caller(PRINCIPAL, site, Role.SCANNER, site), SessionToken.EMPTY);
    String replicaSet = run.cluster().getReplicaSet(site);
    for (int count = random.nextInt(1, 4); count > 0; count--) {
      String node = isRoaming ? drawAnyNode() : drawElement(SimulatedCluster.getNodeNames(site));
      sendLater(
          node,
          context,
          submission,
          status -> {
            // A node that has lost the copy which it confirmed can accept another.
            if (status.isTentative() && run.recorder().getLostDiskCount(replicaSet) == 0) {
              addReport("confirmed", new Report(node, submission.request(), status));
            }
          });
    }
  }

  /** Acts as a client library, which may resend anywhere after a conflict. */
  private void sendWithAttempts(String site) {
    WriteSubmission submission = createSubmission();
    String node = drawElement(SimulatedCluster.getNodeNames(site));
    sendLater(
        node,
        FLEET_CONTEXT,
        submission.withAttempt(Attempt.FIRST),
        status -> {
          addReport("resent", new Report(node, submission.request(), status));
          FirstAcceptance acceptance = status.firstAcceptance();
          if (status.outcome() == Outcome.CONFLICT) {
            sendLater(
                drawAnyNode(),
                FLEET_CONTEXT,
                submission.withAttempt(Attempt.AFTER_CONFLICT),
                _ -> {});
          } else if (acceptance != null) {
            sendLater(
                drawAnyNode(), FLEET_CONTEXT, submission.withFirstAcceptance(acceptance), _ -> {});
          }
        });
  }

  private void addReport(String countPrefix, Report report) {
    String kind =
        report.status().outcome() != Outcome.CONFLICT
            ? "choices"
            : policy == ConflictPolicy.EXPLICIT ? "binding_conflicts" : "default_conflicts";
    run.recorder().incrementCount(countPrefix + "_" + kind);
    reports.add(report);
  }

  private void sendLater(
      String node,
      RequestContext context,
      WriteSubmission submission,
      Consumer<WriteStatus> onReport) {
    unansweredCount++;
    run.scheduleTask(
        random.nextBoolean() ? 0 : random.nextInt(MAX_RESEND_DELAY_MILLIS),
        () ->
            run.cluster()
                .<List<WriteResult>>sendRequest(
                    node,
                    WriteApi.TIMEOUT_MILLIS,
                    (service, responder) ->
                        service.submitWrites(context, List.of(submission), 0, responder),
                    answer -> {
                      unansweredCount--;
                      if (answer.value() != null
                          && answer.value().getFirst() instanceof WriteStatus status) {
                        if (status.outcome() == Outcome.CONFLICT
                            || (isBooking(submission.request())
                                && submission.attempt() != Attempt.AFTER_CONFLICT
                                && status.outcome() != Outcome.DEFERRED)) {
                          onReport.accept(status);
                        } else if (submission.attempt() == Attempt.AFTER_CONFLICT) {
                          run.recorder()
                              .addViolation(
                                  Check.EXACTLY_ONE_VERDICT,
                                  node + " withdrew a binding conflict: " + status);
                        }
                      }
                    }));
  }

  private void checkReport(Report report) {
    WriteRequest request = report.request();
    RecordKey key =
        RecordKey.of(
            PARTITION, (isBooking(request) ? "booking/" : "reservation/") + request.session());
    RequestContext context = new RequestContext(Administrator.CALLER, SessionToken.EMPTY);
    run.cluster()
        .<RecordResult>sendRequest(
            drawElement(run.cluster().getMemberNames()),
            200,
            (service, responder) -> service.getRecord(context, key, ReadView.LATEST, responder),
            answer -> {
              if (answer.value() == null) {
                run.scheduleTask(10, () -> checkReport(report));
              } else if (answer.value().value() != null) {
                checkEffect(report, Values.toJavaMap(answer.value().value()));
              }
            });
  }

  private void checkEffect(Report report, Map<String, ?> record) {
    WriteStatus status = report.status();
    if (status.outcome() == Outcome.CONFLICT
        || !Objects.equals(Recorder.getDetail(status).get("start"), record.get("start"))) {
      run.recorder()
          .addViolation(
              Check.EXACTLY_ONE_VERDICT,
              "%s answered %s with %s %s, but it took effect as %s"
                  .formatted(
                      report.node(),
                      status.session(),
                      status.outcome(),
                      Recorder.getDetail(status),
                      record));
    }
  }

  private WriteSubmission createSubmission() {
    String session = prefix + "binding-" + sentCount++;
    WriteRequest reservation =
        WriteRequest.createCall(
            session,
            1,
            "reserve_stock",
            Map.of(
                "partition",
                PARTITION,
                "sku",
                prefix + "scarce",
                "quantity",
                1L,
                "reservation_id",
                session));
    if (policy == ConflictPolicy.EXPLICIT) {
      return new WriteSubmission(reservation.withRejectOnPredictedConflict(true));
    }
    return new WriteSubmission(random.nextInt(3) == 0 ? createBooking(session) : reservation)
        .withConflictPolicy(random.nextInt(4) == 0 ? ConflictPolicy.BINDING_UNATTENDED : policy);
  }

  private static WriteRequest createBooking(String session) {
    return WriteRequest.createCall(
        session,
        1,
        BOOKING_PROCEDURE,
        Map.of(
            "partition",
            PARTITION,
            "booking_id",
            session,
            "earliest_start",
            "2030-01-01T00:00:00Z",
            "latest_end",
            "2030-01-01T08:00:00Z",
            "minutes",
            15L,
            "docks",
            List.of("contended")));
  }

  private static boolean isBooking(WriteRequest request) {
    return BOOKING_PROCEDURE.equals(request.procedure());
  }

  private <T> T drawElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  private String drawAnyNode() {
    return drawElement(run.cluster().getNodes()).getName();
  }
}
