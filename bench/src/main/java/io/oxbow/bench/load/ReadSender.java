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
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.BiConsumer;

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

  /** Each concurrent response adds a token, and a request may carry at most 64. */
  private static final int MAX_CONCURRENT_READS = 8;

  private static final int MAX_QUEUED_READS = 1_000;
  private static final int MAX_TENTATIVE_ATTEMPTS = 6;
  private static final long COMMITTED_TIMEOUT_MILLIS = 2_000;

  private record Request(WorkloadRead read, Mode mode, long scheduledMicros) {}

  private final String session;
  private final SiteContext site;
  private final SessionRoute route;
  private final Outbox outbox;
  private final Queue<Request> queue = new ArrayDeque<>();
  private int activeCount;

  ReadSender(String session, SiteContext site, SessionRoute route, Outbox outbox) {
    this.session = session;
    this.site = site;
    this.route = route;
    this.outbox = outbox;
  }

  boolean isIdle() {
    return activeCount == 0;
  }

  void submitRead(WorkloadRead read, Mode mode, long scheduledMicros) {
    Request request = new Request(read, mode, scheduledMicros);
    if (activeCount < MAX_CONCURRENT_READS) {
      activeCount++;
      sendRequest(request, 0);
    } else if (queue.size() < MAX_QUEUED_READS) {
      queue.add(request);
    } else {
      site.worker().incrementCount(LoadCounter.UNANSWERED_READS);
    }
  }

  private void sendRequest(Request request, int failureCount) {
    int nodeIndex = route.getNodeIndex();
    String path = getPath(request);
    if (request.mode() == Mode.COMMITTED) {
      route
          .getEndpoint()
          .sendRequest(
              path,
              null,
              List.of(),
              COMMITTED_TIMEOUT_MILLIS,
              reply ->
                  finishRequest(
                      request, recordReply(request, nodeIndex, reply, SessionContext.NONE)));
      return;
    }
    boolean isTentative = request.mode() == Mode.TENTATIVE;
    long minimumCsn = route.getCoveredCsn();
    long writtenSequence = outbox.getAcknowledgedSequence();
    long startMicros = WallClock.getMicros();
    BiConsumer<Integer, HttpReply> onReply =
        (answeringIndex, reply) -> {
          SessionContext context =
              new SessionContext(
                  session,
                  minimumCsn,
                  writtenSequence,
                  outbox.getIssuedSequence(),
                  request.read().isExclusive(),
                  startMicros,
                  WallClock.getMicros());
          boolean isAnswered = recordReply(request, answeringIndex, reply, context);
          if (isAnswered || !isTentative || failureCount + 1 == MAX_TENTATIVE_ATTEMPTS) {
            finishRequest(request, isAnswered);
          } else {
            route.reportFailure(answeringIndex);
            route.scheduleRetry(failureCount + 1, () -> sendRequest(request, failureCount + 1));
          }
        };
    if (isTentative) {
      route.sendHedgedRequest(
          path,
          null,
          failure -> checkFailure(request, failure.nodeIndex(), failure.reply()),
          attempt -> onReply.accept(attempt.nodeIndex(), attempt.reply()));
    } else {
      route.sendRequest(
          path, null, COMMITTED_TIMEOUT_MILLIS, reply -> onReply.accept(nodeIndex, reply));
    }
  }

  /** Ends the run unless {@code reply} is a failure that a healthy fleet may have. */
  private void checkFailure(Request request, int nodeIndex, HttpReply reply) {
    if (reply.status() != 0 && reply.status() != 429 && reply.status() != 503) {
      String node = site.nodes().get(nodeIndex).name();
      throw new LoadException(node + " answered " + request + " with " + reply.getBodyText());
    }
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
      checkFailure(request, nodeIndex, reply);
      return false;
    }
    Extent scanExtent = body.hasField("next") ? Extent.PAGE : Extent.PREFIX;
    long csn = body.getInteger("csn");
    if (request.mode() != Mode.COMMITTED) {
      route.raiseCoveredCsn(csn);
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
      sendRequest(queue.remove(), 0);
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
