package io.oxbow.simulator;

import io.oxbow.checker.Check;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.value.ValueNode;
import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.service.ReadView;
import io.oxbow.service.RecordResult;
import io.oxbow.service.RequestContext;
import io.oxbow.service.SessionToken;
import io.oxbow.service.WriteResult;
import io.oxbow.service.WriteSubmission;
import io.oxbow.testkit.SimulatedNode;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Sends batches that exceed one command's step budget, each to several nodes. The leader therefore
 * splits them, and all copies but one are duplicates. Each call records whether it has run before.
 */
final class CostlyBatchSender implements Participant {
  private static final String PARTITION = PermissionChanges.PROBE_PARTITION;
  private static final RecordKey REPORT_KEY = RecordKey.of(PARTITION, "ran-report");
  private static final int MEAN_PAUSE_MILLIS = 4_000;
  private static final int BATCH_SIZE = 24;

  /** Three of these end a command's budget. */
  private static final int COSTLY_CALL_COUNT = 4;

  private static final int COPY_COUNT = 3;
  private static final RequestContext CONTEXT =
      new RequestContext(RunContext.createCaller("costly"), SessionToken.EMPTY);

  private static final String DEFINITION =
      """
      {"name": "run_costly", "parameters": {"p": "partition", "id": "string", "is_costly": "bool"},
       "let": {"days": "is_costly ? utc_days('2027-01-01T00:00:00Z', '2028-01-01T00:00:00Z') : []",
               "repeats": "get_field(read(p, 'ran-report'), 'repeats', 0)\
       + (read(p, 'ran/' + id) == null ? 0 : 1)"},
       "check": "days.all(a, days.all(b, b != ''))",
       "update": [{"put": {"partition": "p", "key": "'ran/' + id", "value": {"ran": "true"}}},
                  {"put": {"partition": "p", "key": "'ran-report'", "value": {"repeats": "repeats"}}}]}
      """;

  private final RunContext run;
  private final SplittableRandom random;
  private int batchCount;
  private int unansweredCount;
  private boolean isStopped;

  CostlyBatchSender(RunContext run, Administrator administrator) {
    this.run = run;
    random = new SplittableRandom(run.cluster().getSimulation().getSeed()).split();
    administrator.submitCall(
        "register_procedure",
        Map.of("definition", Values.toJavaMap(Values.fromJson(DEFINITION))),
        _ -> scheduleBatch());
  }

  @Override
  public void stop() {
    isStopped = true;
  }

  @Override
  public boolean isFinished() {
    return unansweredCount == 0;
  }

  @Override
  public void checkFinalState() {
    run.cluster()
        .<RecordResult>sendRequest(
            drawNode(),
            WriteApi.TIMEOUT_MILLIS,
            (service, responder) ->
                service.getRecord(CONTEXT, REPORT_KEY, ReadView.COMMITTED, responder),
            answer -> checkReport(answer.value() == null ? null : answer.value().value()));
  }

  private void checkReport(byte @Nullable [] report) {
    if (report == null) {
      return;
    }
    run.recorder().incrementCount("costly_batch_reports");
    long repeatCount =
        ValueNode.decode("report", report).getField("repeats").getLong(0, Long.MAX_VALUE);
    if (repeatCount > 0) {
      run.recorder()
          .addViolation(Check.AT_MOST_ONCE, repeatCount + " calls of costly batches ran again");
    }
  }

  private void scheduleBatch() {
    run.scheduleTask(random.nextInt(2 * MEAN_PAUSE_MILLIS), this::sendBatch);
  }

  private void sendBatch() {
    if (isStopped) {
      return;
    }
    String session = "costly-" + batchCount++;
    int firstCostly = 1 + random.nextInt(BATCH_SIZE - COSTLY_CALL_COUNT);
    List<WriteSubmission> batch =
        IntStream.rangeClosed(1, BATCH_SIZE)
            .mapToObj(
                sequence ->
                    createCall(
                        session,
                        sequence,
                        firstCostly <= sequence && sequence < firstCostly + COSTLY_CALL_COUNT))
            .toList();
    for (int count = 0; count < COPY_COUNT; count++) {
      unansweredCount++;
      run.cluster()
          .<List<WriteResult>>sendRequest(
              drawNode(),
              WriteApi.TIMEOUT_MILLIS,
              (service, responder) -> service.submitWrites(CONTEXT, batch, 0, responder),
              _ -> unansweredCount--);
    }
    scheduleBatch();
  }

  private static WriteSubmission createCall(String session, int sequence, boolean isCostly) {
    Map<String, ?> arguments =
        Map.of("p", PARTITION, "id", session + "/" + sequence, "is_costly", isCostly);
    return new WriteSubmission(WriteRequest.createCall(session, sequence, "run_costly", arguments));
  }

  private String drawNode() {
    List<SimulatedNode> nodes = run.cluster().getNodes();
    return nodes.get(random.nextInt(nodes.size())).getName();
  }
}
