package io.oxbow.simulator;

import io.oxbow.checker.history.HistoryEvent;
import io.oxbow.client.core.NodePool;
import io.oxbow.client.core.Request;
import io.oxbow.client.core.StoredWrite;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.write.WriteId;
import io.oxbow.service.ReadView;
import io.oxbow.service.RecordPage;
import io.oxbow.service.RecordResult;
import io.oxbow.service.Refusal;
import io.oxbow.service.Responder;
import io.oxbow.service.ScanRequest;
import io.oxbow.service.SessionToken;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * One scanner process's reads, and what it has seen, which bounds the views that may answer them.
 */
final class ScannerReads {
  private static final List<String> SHARED_PREFIXES =
      List.of("stock/sku-", "reservation/r-", "pallet/p-", "dock/");

  private final RunContext run;
  private final RandomGenerator random;
  private final NodePool pool;
  private final List<String> nodeNames;
  private Session session;
  private long seenCsn;
  private int openReadCount;
  private List<WriteId> seenTentativeIds = List.of();
  private boolean hasDroppedGuarantees;

  /**
   * The progress of one server-side session. Only it writes the records under {@code
   * exclusivePrefix}.
   */
  private static final class Session {
    final RecordKey exclusivePrefix;
    String name = "";
    long issuedSequence;
    long acknowledgedSequence;
    long verdictSequence;

    Session(RecordKey exclusivePrefix) {
      this.exclusivePrefix = exclusivePrefix;
    }
  }

  ScannerReads(RunContext run, NodePool pool, List<String> nodeNames, RecordKey exclusivePrefix) {
    this.run = run;
    this.random = run.getRandom();
    this.pool = pool;
    this.nodeNames = nodeNames;
    session = new Session(exclusivePrefix);
  }

  void startSession(RecordKey exclusivePrefix) {
    session = new Session(exclusivePrefix);
  }

  void recordSubmission(StoredWrite write) {
    session.name = write.session();
    session.issuedSequence = write.sequence();
  }

  void recordAcknowledgement(StoredWrite write) {
    if (write.session().equals(session.name)) {
      session.acknowledgedSequence = Math.max(session.acknowledgedSequence, write.sequence());
    }
  }

  void recordVerdict(StoredWrite write, long csn) {
    seenCsn = Math.max(seenCsn, csn);
    if (write.session().equals(session.name)) {
      session.verdictSequence = write.sequence();
    }
  }

  /** Returns the writes that were tentative in the last {@link #readGatewayWrites}. */
  List<WriteId> getSeenTentativeIds() {
    return seenTentativeIds;
  }

  /** Reads the records of {@link GatewayClient}, whose keys name the writes that created them. */
  void readGatewayWrites(String partition) {
    sendRead(
        createRead(RecordKey.of(partition, "stock/gateway-"), false, ReadView.TENTATIVE),
        _ -> {},
        (_, page) ->
            seenTentativeIds =
                page.records().stream()
                    .filter(RecordResult::tentative)
                    .map(record -> record.key().getKey().substring("stock/".length()))
                    .map(gatewaySession -> new WriteId(gatewaySession, 1))
                    .toList());
  }

  void dropReadGuarantees() {
    run.recorder().incrementCount("dropped_read_guarantees");
    hasDroppedGuarantees = true;
    pool.sendRequest(new Request.DropReadGuarantees(), _ -> {});
  }

  SessionToken getSessionToken() {
    return ApiConversions.mergeTokens(pool.getSessionTokens());
  }

  boolean isReading() {
    return openReadCount > 0;
  }

  /**
   * Asks some node, with the client's tokens, about a write whose verdict the client has reported.
   */
  void checkLastVerdict() {
    for (SentWrite write :
        run.ledger().getContents(new WriteId(session.name, session.verdictSequence))) {
      String node =
          random.nextInt(4) == 0 ? run.drawSiteNode(run.drawSite()) : run.drawElement(nodeNames);
      run.api().checkStatusStaysFinal(node, getSessionToken(), write);
    }
  }

  /**
   * Reads exclusive records, or shared ones of {@code partition}. {@code onEnd} learns whether that
   * succeeded.
   */
  void readRecords(String partition, Consumer<Boolean> onEnd) {
    Session current = session;
    boolean isExclusive = random.nextBoolean() && !current.name.isEmpty();
    ReadView view =
        isExclusive || random.nextBoolean()
            ? ReadView.TENTATIVE
            : random.nextInt(4) == 0 ? ReadView.LATEST : ReadView.COMMITTED;
    RecordKey prefix =
        isExclusive
            ? current.exclusivePrefix
            : RecordKey.of(partition, run.drawElement(SHARED_PREFIXES));
    boolean isPointRead = random.nextInt(3) == 0;
    RecordKey key =
        isPointRead
            ? RecordKey.of(prefix.getPartition(), prefix.getKey() + random.nextInt(2))
            : prefix;
    long startMicros = getNowMicros();
    long writtenSequence = current.acknowledgedSequence;
    long minimumCsn = seenCsn;
    long reportedCsn = run.recorder().getHighestVerdictCsn();
    sendRead(
        createRead(key, isPointRead, view),
        onEnd,
        (node, page) -> {
          if (view == ReadView.LATEST) {
            run.recorder().checkLatestRead(node, page.csn(), reportedCsn);
          }
          run.recorder().incrementCount(isPointRead ? "session_point_reads" : "session_scans");
          run.recorder()
              .recordEvent(
                  new HistoryEvent.Read(
                      node,
                      view == ReadView.TENTATIVE,
                      key.getPartition(),
                      key.getKey(),
                      isPointRead ? HistoryEvent.Extent.KEY : HistoryEvent.Extent.PREFIX,
                      page.csn(),
                      Recorder.toReadRecords(page.records()),
                      hasDroppedGuarantees
                          ? HistoryEvent.SessionContext.NONE
                          : new HistoryEvent.SessionContext(
                              current.name,
                              minimumCsn,
                              writtenSequence,
                              current.issuedSequence,
                              isExclusive,
                              startMicros,
                              getNowMicros())));
          seenCsn = Math.max(seenCsn, page.csn());
        });
  }

  private void sendRead(
      SimulatedTransport.Read<RecordPage> read,
      Consumer<Boolean> onEnd,
      BiConsumer<String, RecordPage> onPage) {
    openReadCount++;
    pool.sendRequest(
        read,
        result -> {
          openReadCount--;
          RecordPage page = result.value();
          if (page != null) {
            onPage.accept(nodeNames.get(result.nodeIndex()), page);
          }
          onEnd.accept(page != null);
        });
  }

  private static SimulatedTransport.Read<RecordPage> createRead(
      RecordKey key, boolean isPointRead, ReadView view) {
    if (!isPointRead) {
      ScanRequest request = new ScanRequest(key.getPartition(), key.getKey(), null, 10_000, view);
      return (service, context, responder) -> service.scanRecords(context, request, responder);
    }
    return (service, context, responder) ->
        service.getRecord(
            context,
            key,
            view,
            new Responder<>() {
              @Override
              public void respond(RecordResult record, SessionToken token) {
                responder.respond(new RecordPage(List.of(record), null, record.csn()), token);
              }

              @Override
              public void refuse(Refusal refusal) {
                responder.refuse(refusal);
              }
            });
  }

  private long getNowMicros() {
    return run.cluster().getSimulation().getNowNanos() / 1000;
  }
}
