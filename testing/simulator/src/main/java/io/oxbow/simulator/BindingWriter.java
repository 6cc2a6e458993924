package io.oxbow.simulator;

import io.oxbow.checker.Check;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.write.Caller;
import io.oxbow.engine.write.Role;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.service.ReadView;
import io.oxbow.service.RecordResult;
import io.oxbow.service.RequestContext;
import io.oxbow.service.SessionToken;
import io.oxbow.service.WriteResult;
import io.oxbow.service.WriteStatus;
import io.oxbow.service.WriteSubmission;
import io.oxbow.service.WriteSubmission.Attempt;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Competes for scarce stock with reservations whose conflict is binding, and sends each to several
 * nodes. A reservation that any node has answered with a conflict must never take effect.
 */
final class BindingWriter implements Participant {
  private static final String PARTITION = OwnedWriter.POOL_PARTITION;
  private static final String PRINCIPAL = "binder";
  private static final String SKU = "scarce";
  private static final int MEAN_PAUSE_MILLIS = 120;
  private static final int MAX_RESEND_DELAY_MILLIS = 2000;
  private static final RequestContext FLEET_CONTEXT =
      new RequestContext(RunContext.createCaller(PRINCIPAL), SessionToken.EMPTY);

  private final RunContext run;
  private final UnrecordedWrites receipts;

  /** The sessions, which also name their reservations, of the writes with a reported conflict. */
  private final Map<String, String> nodesByBoundSession = new LinkedHashMap<>();

  private int sentCount;
  private int unansweredCount;
  private boolean isStopped;

  BindingWriter(RunContext run) {
    this.run = run;
    receipts = new UnrecordedWrites(run.cluster(), FLEET_CONTEXT, "receipt-");
    runStep();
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
    nodesByBoundSession.forEach(this::checkNoReservation);
  }

  private void runStep() {
    if (isStopped) {
      return;
    }
    String site = run.drawSite();
    switch (run.getRandom().nextInt(5)) {
      case 0, 1 ->
          receipts.submitCall(
              drawAnyNode(),
              "receive_stock",
              Map.of("partition", PARTITION, "sku", SKU, "quantity", 1L));
      case 2 -> sendWithAttempts(site);
      default -> sendWithoutAttempts(site);
    }
    run.scheduleTask(run.getRandom().nextInt(2 * MEAN_PAUSE_MILLIS), this::runStep);
  }

  /** Acts as a client that says nothing about its earlier requests. */
  private void sendWithoutAttempts(String site) {
    WriteRequest request = createReservation();
    boolean isRoaming = run.getRandom().nextInt(4) == 0;
    RequestContext context =
        isRoaming
            ? FLEET_CONTEXT
            : new RequestContext(
                new Caller(PRINCIPAL, site, Role.SCANNER, site), SessionToken.EMPTY);
    String replicaSet = run.cluster().getReplicaSet(site);
    for (int count = run.getRandom().nextInt(1, 4); count > 0; count--) {
      String node = isRoaming ? drawAnyNode() : run.drawSiteNode(site);
      sendLater(
          node,
          context,
          new WriteSubmission(request),
          status -> {
            // A node that has lost the copy which it confirmed can accept another.
            if (status.isTentative() && run.recorder().getLostDiskCount(replicaSet) == 0) {
              run.recorder().incrementCount("confirmed_binding_conflicts");
              nodesByBoundSession.put(request.session(), node);
            }
          });
    }
  }

  /** Acts as a client library, which may resend anywhere after a conflict. */
  private void sendWithAttempts(String site) {
    WriteSubmission submission = new WriteSubmission(createReservation());
    String node = run.drawSiteNode(site);
    sendLater(
        node,
        FLEET_CONTEXT,
        submission.withAttempt(Attempt.FIRST),
        _ -> {
          run.recorder().incrementCount("resent_binding_conflicts");
          nodesByBoundSession.put(submission.request().session(), node);
          sendLater(
              drawAnyNode(),
              FLEET_CONTEXT,
              submission.withAttempt(Attempt.AFTER_CONFLICT),
              _ -> {});
        });
  }

  private void sendLater(
      String node,
      RequestContext context,
      WriteSubmission submission,
      Consumer<WriteStatus> onConflict) {
    unansweredCount++;
    run.scheduleTask(
        run.getRandom().nextBoolean() ? 0 : run.getRandom().nextInt(MAX_RESEND_DELAY_MILLIS),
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
                        if (status.outcome() == Outcome.CONFLICT) {
                          onConflict.accept(status);
                        } else if (submission.attempt() == Attempt.AFTER_CONFLICT) {
                          run.recorder()
                              .addViolation(
                                  Check.EXACTLY_ONE_VERDICT,
                                  node + " withdrew a binding conflict: " + status);
                        }
                      }
                    }));
  }

  private void checkNoReservation(String session, String reportingNode) {
    RecordKey key = RecordKey.of(PARTITION, "reservation/" + session);
    RequestContext context = new RequestContext(Administrator.CALLER, SessionToken.EMPTY);
    run.cluster()
        .<RecordResult>sendRequest(
            run.drawElement(run.cluster().getMemberNames()),
            200,
            (service, responder) -> service.getRecord(context, key, ReadView.LATEST, responder),
            answer -> {
              if (answer.value() == null) {
                run.scheduleTask(10, () -> checkNoReservation(session, reportingNode));
              } else if (answer.value().value() != null) {
                run.recorder()
                    .addViolation(
                        Check.EXACTLY_ONE_VERDICT,
                        "%s reported a binding conflict for %s, which took effect"
                            .formatted(reportingNode, session));
              }
            });
  }

  private WriteRequest createReservation() {
    String session = "binding-" + sentCount++;
    return WriteRequest.createCall(
            session,
            1,
            "reserve_stock",
            Map.of("partition", PARTITION, "sku", SKU, "quantity", 1L, "reservation_id", session))
        .withRejectOnPredictedConflict(true);
  }

  private String drawAnyNode() {
    return run.drawElement(run.cluster().getNodes()).getName();
  }
}
