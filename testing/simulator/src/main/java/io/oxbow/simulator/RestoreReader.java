package io.oxbow.simulator;

import io.oxbow.checker.Check;
import io.oxbow.checker.history.HistoryEvent;
import io.oxbow.checker.history.Operation;
import io.oxbow.engine.write.WriteId;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.service.ForkCheck;
import io.oxbow.service.NodeService;
import io.oxbow.service.ReadView;
import io.oxbow.service.RecordPage;
import io.oxbow.service.RequestContext;
import io.oxbow.service.ScanRequest;
import io.oxbow.service.SessionToken;
import io.oxbow.service.WriteResult;
import io.oxbow.service.WriteStatus;
import io.oxbow.service.WriteSubmission;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/**
 * A client that writes at one site and reads at any node, throughout a {@link RestoreScenario}.
 * Each of its sessions counts its writes in a stock record. A read must show all writes of the
 * present session, and no write of any session twice. It starts a new session where the HTTP server
 * would answer {@code history_forked}.
 */
final class RestoreReader implements Participant {
  private static final int MEAN_PAUSE_MILLIS = 40;
  private static final int TIMEOUT_MILLIS = 500;
  private static final String PARTITION = SimulatedCluster.SHARED_PARTITION;

  private final RunContext run;
  private final RestoreLedger ledger;
  private final RandomGenerator random;
  private final String site;
  private final Map<String, Long> writeCountsByKey = new HashMap<>();
  private String session = "";
  private SessionToken token = SessionToken.EMPTY;
  private boolean isForked = true;
  private boolean isStopped;
  private boolean isFinished;

  RestoreReader(RunContext run, RestoreLedger ledger, String site) {
    this.run = run;
    this.ledger = ledger;
    this.site = site;
    random = run.getRandom();
    runStep();
  }

  @Override
  public void stop() {
    isStopped = true;
  }

  /** After the faults, a node must serve a read with the session's token. */
  @Override
  public boolean isFinished() {
    return isFinished;
  }

  @Override
  public String toString() {
    return session + " with the token " + token;
  }

  private void scheduleStep(Runnable step) {
    run.scheduleTask(random.nextInt(2 * MEAN_PAUSE_MILLIS), step);
  }

  private void runStep() {
    replaceForkedSession();
    if (!isStopped && random.nextInt(4) == 0) {
      Operation receipt =
          new Operation(
              "receive_stock", Map.of("partition", PARTITION, "sku", session, "quantity", 1L));
      long sequence = writeCountsByKey.merge(getCounterKey(), 1L, Long::sum);
      sendUntilAcknowledged(ledger.createRequest(new WriteId(session, sequence), receipt));
    } else {
      readRecords(
          random.nextInt(3) == 0
              ? run.drawElement(run.cluster().getNodes()).getName()
              : run.drawSiteNode(site));
    }
  }

  private void replaceForkedSession() {
    if (isForked) {
      isForked = false;
      session = "reader-" + site + "-" + writeCountsByKey.size();
      token = SessionToken.EMPTY;
      writeCountsByKey.put(getCounterKey(), 0L);
    }
  }

  private void sendUntilAcknowledged(WriteRequest request) {
    String node = run.drawSiteNode(site);
    checkFork(node);
    RequestContext context =
        new RequestContext(RestoreLedger.CALLER, isForked ? token.dropReadGuarantees() : token);
    run.cluster()
        .<List<WriteResult>>sendRequest(
            node,
            TIMEOUT_MILLIS,
            (service, responder) ->
                service.submitWrites(context, List.of(new WriteSubmission(request)), 0, responder),
            answer -> {
              checkFork(node);
              List<WriteResult> results = answer.value();
              if (results != null && results.getFirst() instanceof WriteStatus) {
                run.recorder()
                    .recordEvent(new HistoryEvent.Acknowledgement(session, request.sequence()));
                token = answer.token();
                scheduleStep(this::runStep);
              } else if (ledger.checkExpiredReply(request, results) || isForked) {
                isForked = true;
                scheduleStep(this::runStep);
              } else {
                scheduleStep(() -> sendUntilAcknowledged(request));
              }
            });
  }

  private void readRecords(String node) {
    checkFork(node);
    replaceForkedSession();
    ReadView view = random.nextInt(3) == 0 ? ReadView.COMMITTED : ReadView.TENTATIVE;
    boolean readsCounters = random.nextInt(4) > 0;
    String prefix = readsCounters ? "stock/reader-" + site : "reservation/";
    ScanRequest request = new ScanRequest(PARTITION, prefix, null, 10_000, view);
    RequestContext context = new RequestContext(RestoreLedger.CALLER, token);
    run.cluster()
        .<RecordPage>sendRequest(
            node,
            TIMEOUT_MILLIS,
            (service, responder) -> service.scanRecords(context, request, responder),
            answer -> {
              checkFork(node);
              RecordPage page = answer.value();
              if (page != null && !isForked) {
                recordRead(node, request, page);
                if (readsCounters) {
                  checkCounters(node, view, page);
                }
                token = answer.token();
                isFinished = isStopped;
              }
              if (!isFinished) {
                scheduleStep(this::runStep);
              }
            });
  }

  private void checkFork(String node) {
    NodeService service = run.cluster().findService(node);
    if (service != null && ForkCheck.findFork(service.getCatalog().getRestores(), token) != null) {
      run.recorder().incrementCount("forked_tokens");
      isForked = true;
    }
  }

  private void recordRead(String node, ScanRequest request, RecordPage page) {
    NodeService service = run.cluster().findService(node);
    if (service != null && service.getCatalog().getRestores().awaitsAuthorization()) {
      run.recorder().incrementCount("reads_during_recovery");
    }
    run.recorder()
        .recordEvent(
            new HistoryEvent.Read(
                node,
                request.view() == ReadView.TENTATIVE,
                PARTITION,
                request.prefix(),
                HistoryEvent.Extent.PREFIX,
                page.csn(),
                Recorder.toReadRecords(page.records()),
                new HistoryEvent.SessionContext(session, token.csn(), 0, 0, false, 0, 0)));
  }

  private void checkCounters(String node, ReadView view, RecordPage page) {
    Map<String, Map<String, Object>> records = Recorder.getValuesByKey(page);
    writeCountsByKey.forEach(
        (key, writeCount) -> {
          long count =
              records.getOrDefault(key, Map.of()).get("available") instanceof Long units
                  ? units
                  : 0;
          if (count > writeCount || (count < writeCount && key.equals(getCounterKey()))) {
            run.recorder()
                .addViolation(
                    count > writeCount ? Check.CONSISTENT_VIEW : Check.SESSION_GUARANTEES,
                    "at %d ms, the %s view of %s at CSN %d showed %d of the %d writes of %s to %s"
                        .formatted(
                            run.getNowMillis(),
                            view,
                            node,
                            page.csn(),
                            count,
                            writeCount,
                            key,
                            this));
          }
        });
  }

  private String getCounterKey() {
    return "stock/" + session;
  }
}
