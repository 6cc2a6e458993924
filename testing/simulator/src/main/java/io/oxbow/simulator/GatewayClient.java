package io.oxbow.simulator;

import io.oxbow.api.ErrorCode;
import io.oxbow.checker.Check;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.Caller;
import io.oxbow.engine.write.Write;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.service.ReadView;
import io.oxbow.service.RecordResult;
import io.oxbow.service.RequestContext;
import io.oxbow.service.SessionToken;
import io.oxbow.service.WriteResult;
import io.oxbow.service.WriteStatus;
import io.oxbow.simulator.SimulatedCluster.Answer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * A program that calls the API without a client library, and gives each write a session of its own.
 * It never resends, so a write that its site loses stays lost, which an outbox would hide. Its many
 * sessions make nodes compact its token, and it sometimes sends two writes under one id.
 */
final class GatewayClient implements Participant {
  private static final int MEAN_PAUSE_MILLIS = 150;
  private static final int TIMEOUT_MILLIS = 1500;

  private final RunContext run;
  private final Recorder recorder;
  private final RandomGenerator random;
  private final String site;
  private final Caller caller;

  /** The acknowledged writes that {@link #token} covers. Each creates a record of its own. */
  private final List<SentWrite> coveredWrites = new ArrayList<>();

  private SessionToken token = SessionToken.EMPTY;
  private int sessionCount;
  private int stepCount;
  private boolean stopped;

  GatewayClient(RunContext run, String site) {
    this.run = run;
    this.recorder = run.recorder();
    this.random = run.getRandom();
    this.site = site;
    caller = RunContext.createCaller("gateway-" + site);
    runStep();
  }

  @Override
  public void stop() {
    stopped = true;
  }

  @Override
  public boolean isFinished() {
    return true;
  }

  private void runStep() {
    if (stopped) {
      return;
    }
    String node = run.drawSiteNode(site);
    int choice = random.nextInt(100);
    if (choice < 45 || coveredWrites.isEmpty()) {
      submitBatch(node);
    } else if (choice < 70) {
      readOwnWrite(node, drawCoveredWrite());
    } else if (choice < 93) {
      lookUpWrite(node, drawCoveredWrite());
    } else {
      reuseWriteId(node);
    }
  }

  private void submitBatch(String node) {
    int count = random.nextInt(8) == 0 ? random.nextInt(2, 2 * SessionToken.MAX_MARKS) : 1;
    List<WriteRequest> requests = new ArrayList<>();
    while (requests.size() < count) {
      // A site that does not hold the optional partition defers the write.
      String partition =
          random.nextInt(40) == 0
              ? SimulatedCluster.OPTIONAL_PARTITION
              : run.cluster().getReplicaSet(site);
      requests.add(createReceipt(createSessionName(), partition, 1));
    }
    run.api()
        .submitWrites(
            node,
            new RequestContext(caller, token),
            requests,
            random.nextInt(8) == 0 ? 200 : 0,
            awaitAnswer(results -> handleResults(node, results)));
  }

  private void handleResults(String node, List<WriteResult> results) {
    for (WriteResult result : results) {
      if (result instanceof WriteStatus status) {
        SentWrite write = run.ledger().getContents(WriteLedger.getId(status)).getFirst();
        coveredWrites.add(write);
        if (status.isTentative() && token.findMark(write.sessionKey) == null) {
          recorder.incrementCount("compacted_token_marks");
        }
      }
    }
    if (results.getLast() instanceof WriteStatus last && last.isTentative()) {
      recorder.recordTentativeAcknowledgement(node);
    }
  }

  private void readOwnWrite(String node, SentWrite write) {
    Map<String, Object> arguments = write.getOperation().arguments();
    RecordKey key =
        RecordKey.of(String.valueOf(arguments.get("partition")), "stock/" + arguments.get("sku"));
    RequestContext context = new RequestContext(caller, token);
    ReadView view = random.nextInt(4) == 0 ? ReadView.COMMITTED : ReadView.TENTATIVE;
    run.cluster()
        .<RecordResult>sendRequest(
            node,
            TIMEOUT_MILLIS,
            (service, responder) -> service.getRecord(context, key, view, responder),
            awaitAnswer(
                record -> {
                  recorder.incrementCount("gateway_reads");
                  byte[] value = record.value();
                  if (value == null
                      || !Long.valueOf(1).equals(Recorder.toJava(value).get("available"))) {
                    recorder.addViolation(
                        Check.SESSION_GUARANTEES,
                        "%s returned %s after %s to the token %s"
                            .formatted(
                                node,
                                value == null ? "no record" : Values.toJson(value),
                                write,
                                context.token()));
                  }
                }));
  }

  private void lookUpWrite(String node, SentWrite write) {
    run.api()
        .getWrite(
            node,
            new RequestContext(caller, token),
            write.getId(),
            random.nextInt(2) * 100L,
            awaitAnswer(
                status -> {
                  if (!status.isTentative()) {
                    run.api().checkStatusStaysFinal(run.drawSiteNode(site), token, write);
                  }
                }));
  }

  private void reuseWriteId(String node) {
    String session = createSessionName();
    String otherNode = run.drawSiteNode(random.nextBoolean() ? site : run.drawSite());
    RequestContext context = new RequestContext(caller, token);
    WriteRequest second = createReceipt(session, SimulatedCluster.SHARED_PARTITION, 2);
    run.scheduleTask(
        random.nextInt(2) * (long) random.nextInt(200),
        () ->
            run.api()
                .submitWrites(
                    otherNode,
                    context,
                    List.of(second),
                    500,
                    answer -> lookUpSecondWrite(second, answer)));
    run.api()
        .submitWrites(
            node,
            context,
            List.of(createReceipt(session, SimulatedCluster.SHARED_PARTITION, 1)),
            0,
            awaitAnswer(_ -> {}));
  }

  /** No node may report the other write's success to a token that {@code second} has produced. */
  private void lookUpSecondWrite(WriteRequest second, Answer<List<WriteResult>> reply) {
    if (reply.value() == null || !(reply.value().getFirst() instanceof WriteStatus)) {
      return;
    }
    String node = run.drawElement(run.cluster().getNodes()).getName();
    RequestContext context =
        new RequestContext(caller, SessionToken.decode(reply.token().encode()));
    run.api()
        .getWrite(
            node,
            context,
            second.getId(),
            1000,
            answer -> {
              WriteStatus status = answer.value();
              if (status != null
                  && status.contentHash() != Write.computeContentHash(second)
                  && (status.outcome() == Outcome.APPLIED || status.outcome() == Outcome.MERGED)) {
                run.recorder()
                    .addViolation(
                        Check.EXACTLY_ONE_VERDICT,
                        node + " reported another write's success for " + second.getId());
              }
            });
  }

  /** Returns the handler of this step's answer. The next step follows it, or a timeout. */
  private <T> Consumer<Answer<T>> awaitAnswer(Consumer<T> onResponse) {
    int step = stepCount;
    Consumer<Answer<T>> handler =
        answer -> {
          if (step != stepCount) {
            return;
          }
          stepCount++;
          if (answer.value() != null) {
            token = answer.token();
            onResponse.accept(answer.value());
          } else if (WriteApi.hasCode(answer, ErrorCode.SESSION_AHEAD) && random.nextInt(4) == 0) {
            // The token may name a write that was on one lost disk only.
            token = SessionToken.EMPTY;
            coveredWrites.clear();
          }
          run.scheduleTask(random.nextInt(2 * MEAN_PAUSE_MILLIS), this::runStep);
        };
    run.scheduleTask(
        TIMEOUT_MILLIS, () -> handler.accept(new Answer<>(null, SessionToken.EMPTY, null)));
    return handler;
  }

  private SentWrite drawCoveredWrite() {
    int firstIndex =
        random.nextBoolean() ? 0 : Math.max(0, coveredWrites.size() - 2 * SessionToken.MAX_MARKS);
    return coveredWrites.get(random.nextInt(firstIndex, coveredWrites.size()));
  }

  private String createSessionName() {
    return caller.principal() + "-" + sessionCount++;
  }

  private static WriteRequest createReceipt(String session, String partition, long quantity) {
    return WriteRequest.createCall(
        session,
        1,
        "receive_stock",
        Map.of("partition", partition, "sku", session, "quantity", quantity));
  }
}
