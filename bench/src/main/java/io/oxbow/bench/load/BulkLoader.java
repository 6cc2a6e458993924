package io.oxbow.bench.load;

import io.oxbow.bench.http.HttpReply;
import io.oxbow.bench.http.JsonObject;
import io.oxbow.bench.workload.WorkloadWrite;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Submits a site's writes in a closed loop, as batches that interleave its sessions just as
 * foreground traffic would. It prepares the next batch while one is in flight, and repeats a batch
 * until every write of it is acknowledged. The sessions must be otherwise idle. Owned by the site's
 * loop.
 */
final class BulkLoader {
  private static final long TIMEOUT_MILLIS = 30_000;

  private record Batch(List<WorkloadWrite> writes, byte[] body) {}

  private final SiteContext site;
  private final List<ScannerSession> sessions;
  private final Iterator<WorkloadWrite> source;
  private final int batchSize;
  private final SessionRoute route;
  private @Nullable Batch nextBatch;
  private int failureCount;
  private boolean isFinished;

  BulkLoader(
      SiteContext site,
      List<ScannerSession> sessions,
      Iterator<WorkloadWrite> source,
      int batchSize) {
    this.site = site;
    this.sessions = sessions;
    this.source = source;
    this.batchSize = batchSize;
    this.route = new SessionRoute(site, () -> {});
  }

  void startLoading() {
    nextBatch = prepareBatch();
    sendNextBatch();
  }

  boolean isFinished() {
    return isFinished;
  }

  private @Nullable Batch prepareBatch() {
    List<WorkloadWrite> writes = new ArrayList<>(batchSize);
    while (writes.size() < batchSize && source.hasNext()) {
      WorkloadWrite write = source.next();
      getOutbox(write).addBulkWrite(write);
      writes.add(write);
    }
    return writes.isEmpty()
        ? null
        : new Batch(
            writes,
            ApiMessages.encodeWrites(writes, write -> getOutbox(write).getVerdictSequence()));
  }

  private void sendNextBatch() {
    if (nextBatch == null) {
      for (ScannerSession session : sessions) {
        route.getTokens().forEach(token -> session.route.replaceTokens(List.of(), token));
      }
      isFinished = true;
      return;
    }
    failureCount = 0;
    sendBatch(nextBatch);
    nextBatch = prepareBatch();
  }

  private void sendBatch(Batch batch) {
    route.sendRequest(
        ApiMessages.getWritePath(batch.writes().size()),
        batch.body(),
        TIMEOUT_MILLIS,
        reply -> handleReply(batch, reply));
  }

  private void handleReply(Batch batch, HttpReply reply) {
    List<JsonObject> results = ApiMessages.decodeResults(reply, batch.writes().size());
    for (int index = 0; index < results.size(); index++) {
      WorkloadWrite write = batch.writes().get(index);
      if (results.get(index).hasField("error")) {
        JsonObject error = results.get(index).getObject("error");
        WriteSender.recordRefusal(site, route.getNodeIndex(), write, error);
        if (!error.getText("code").equals("overloaded")) {
          route.reportFailure(route.getNodeIndex());
        }
        route.scheduleRetry(++failureCount, () -> sendBatch(batch));
        return;
      }
      getOutbox(write).acceptAcknowledgement(write, results.get(index));
    }
    sendNextBatch();
  }

  private Outbox getOutbox(WorkloadWrite write) {
    return sessions.get(write.sessionIndex()).outbox;
  }
}
