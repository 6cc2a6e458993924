package io.oxbow.bench.load;

import io.oxbow.bench.http.HttpReply;
import io.oxbow.bench.http.JsonObject;
import io.oxbow.bench.measure.LatencyKind;
import io.oxbow.bench.measure.LoadCounter;
import io.oxbow.bench.measure.WallClock;
import io.oxbow.bench.workload.WorkloadRead;
import io.oxbow.checker.history.HistoryEvent.Extent;
import io.oxbow.checker.history.HistoryEvent.Read;
import io.oxbow.checker.history.HistoryEvent.ReadRecord;
import io.oxbow.checker.history.HistoryEvent.SessionContext;
import io.oxbow.client.core.NodePool;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.TimeUnit;

/** Sends one session's reads, and records what they return. Owned by the site's loop. */
final class ReadSender {
  /** How a read is sent. */
  enum Mode {
    TENTATIVE(""),
    /** Without a token, so it is answered at once, even during a cut. */
    COMMITTED("view=committed"),
    /** Waits for the verdicts of the session's writes. */
    COMMITTED_IN_SESSION("view=committed"),
    LATEST("view=latest");

    private final String query;

    Mode(String query) {
      this.query = query;
    }
  }

  /** Leaves most of the concurrent requests of the pool to writes and look-ups. */
  private static final int MAX_CONCURRENT_READS = 8;

  private static final int MAX_QUEUED_READS = 1_000;

  private static final long COMMITTED_TIMEOUT_MILLIS = 2_000;

  private record Request(WorkloadRead read, Mode mode, long scheduledMicros) {}

  private final SiteContext site;
  private final ScannerTransport transport;
  private final NodePool pool;
  private final SessionRecorder recorder;
  private final Queue<Request> queue = new ArrayDeque<>();
  private int activeCount;

  /** The highest CSN that the session tokens are known to cover. */
  private long coveredCsn;

  ReadSender(
      SiteContext site, ScannerTransport transport, NodePool pool, SessionRecorder recorder) {
    this.site = site;
    this.transport = transport;
    this.pool = pool;
    this.recorder = recorder;
  }

  void raiseCoveredCsn(long csn) {
    coveredCsn = Math.max(coveredCsn, csn);
  }

  boolean isIdle() {
    return activeCount == 0;
  }

  void submitRead(WorkloadRead read, Mode mode, long scheduledMicros) {
    Request request = new Request(read, mode, scheduledMicros);
    if (activeCount < MAX_CONCURRENT_READS) {
      activeCount++;
      sendRequest(request);
    } else if (queue.size() < MAX_QUEUED_READS) {
      queue.add(request);
    } else {
      site.worker().incrementCount(LoadCounter.UNANSWERED_READS);
    }
  }

  private void sendRequest(Request request) {
    String path = getPath(request);
    if (request.mode() == Mode.COMMITTED) {
      int nodeIndex = transport.mapNodeIndex(pool.getCurrentIndex());
      site.endpoints()
          .get(nodeIndex)
          .sendRequest(
              path,
              COMMITTED_TIMEOUT_MILLIS,
              reply ->
                  finishRequest(
                      request, recordReply(request, nodeIndex, reply, SessionContext.NONE)));
      return;
    }
    long minimumCsn = coveredCsn;
    long writtenSequence = recorder.getAcknowledgedSequence();
    long startMicros = WallClock.getMicros();
    long serviceMillis = request.mode() == Mode.TENTATIVE ? 0 : COMMITTED_TIMEOUT_MILLIS;
    pool.sendRequest(
        new ScannerTransport.RawRequest(path, null, TimeUnit.MILLISECONDS.toNanos(serviceMillis)),
        result -> {
          SessionContext context =
              new SessionContext(
                  recorder.getSession(),
                  minimumCsn,
                  writtenSequence,
                  recorder.getIssuedSequence(),
                  request.read().isExclusive(),
                  startMicros,
                  WallClock.getMicros());
          ScannerTransport.RawReply answer = result.value();
          finishRequest(
              request,
              answer != null && recordReply(request, answer.nodeIndex(), answer.reply(), context));
        });
  }

  /** Returns whether {@code reply} answers the read. */
  private boolean recordReply(
      Request request, int nodeIndex, HttpReply reply, SessionContext context) {
    WorkloadRead read = request.read();
    String node = site.nodes().get(nodeIndex).name();
    JsonObject body = reply.parseBody();
    List<ReadRecord> records;
    if (reply.status() == 404 && body.hasField("csn")) {
      records = List.of();
    } else if (reply.isSuccess()) {
      List<JsonObject> objects = read.isScan() ? body.getObjects("records") : List.of(body);
      records = objects.stream().map(ApiMessages::toRecord).toList();
    } else {
      site.checkReadFailure(nodeIndex, getPath(request), reply);
      return false;
    }
    Extent scanExtent = body.hasField("next") ? Extent.PAGE : Extent.PREFIX;
    long csn = body.getInteger("csn");
    if (request.mode() != Mode.COMMITTED) {
      raiseCoveredCsn(csn);
    }
    site.worker()
        .history()
        .accept(
            new Read(
                node,
                request.mode() == Mode.TENTATIVE,
                read.partition(),
                read.key(),
                read.isScan() ? scanExtent : Extent.KEY,
                csn,
                records,
                context));
    return true;
  }

  /** An abandoned read counts with the time that it took, so giving up never improves latency. */
  private void finishRequest(Request request, boolean isAnswered) {
    if (request.mode() == Mode.TENTATIVE) {
      site.recordLatency(LatencyKind.READ, request.scheduledMicros());
      if (!isAnswered) {
        site.worker().incrementCount(LoadCounter.UNANSWERED_READS);
      }
    }
    if (queue.isEmpty()) {
      activeCount--;
    } else {
      sendRequest(queue.remove());
    }
  }

  private static String getPath(Request request) {
    WorkloadRead read = request.read();
    String path =
        "/v1/records/" + read.partition() + (read.isScan() ? "?prefix=" : "/") + read.key();
    String query = request.mode().query;
    return query.isEmpty() ? path : path + (read.isScan() ? "&" : "?") + query;
  }
}
