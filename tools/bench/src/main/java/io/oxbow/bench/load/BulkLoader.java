package io.oxbow.bench.load;

import io.oxbow.api.BatchReply;
import io.oxbow.api.ErrorCode;
import io.oxbow.api.Problem;
import io.oxbow.api.WriteBody;
import io.oxbow.bench.http.HttpReply;
import io.oxbow.bench.workload.WorkloadWrite;
import io.oxbow.client.core.Json;
import io.oxbow.client.core.NodePool;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Submits a site's writes in a closed loop, as batches that interleave its sessions just as
 * foreground traffic would. The writes are in no outbox, so the store alone must preserve them. It
 * prepares the next batch while one is in flight, and repeats a batch until every write of it is
 * acknowledged. The sessions must be otherwise idle. Owned by the site's loop.
 */
final class BulkLoader {
  /** A batch is not hedged for this long. */
  private static final long SERVICE_NANOS = TimeUnit.SECONDS.toNanos(30);

  private static final long RETRY_DELAY_MICROS = 50_000;

  private record Batch(List<WorkloadWrite> writes, ScannerTransport.RawRequest request) {}

  private final SiteContext site;
  private final List<WorkloadScanner> scanners;
  private final Iterator<WorkloadWrite> source;
  private final int batchSize;
  private final NodePool pool;
  private @Nullable Batch nextBatch;
  private boolean isFinished;

  BulkLoader(
      SiteContext site,
      List<WorkloadScanner> scanners,
      Iterator<WorkloadWrite> source,
      int batchSize) {
    this.site = site;
    this.scanners = scanners;
    this.source = source;
    this.batchSize = batchSize;
    this.pool = new ScannerTransport(site, new ScannerTransport.Recorder() {}).createPool();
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
    List<WriteBody> bodies = new ArrayList<>(batchSize);
    while (writes.size() < batchSize && source.hasNext()) {
      WorkloadWrite write = source.next();
      WorkloadScanner scanner = scanners.get(write.sessionIndex());
      scanner.addBulkWrite(write);
      writes.add(write);
      bodies.add(
          ApiMessages.toBody(
              write, scanner.recorder.getSession(), scanner.recorder.getAcknowledgeableSequence()));
    }
    if (writes.isEmpty()) {
      return null;
    }
    boolean isSingle = writes.size() == 1;
    byte[] body = Json.encodeValue(isSingle ? bodies.getFirst() : Map.of("writes", bodies));
    return new Batch(
        writes,
        new ScannerTransport.RawRequest(
            isSingle ? "/v1/writes" : "/v1/writes/batch", body, SERVICE_NANOS));
  }

  private void sendNextBatch() {
    if (nextBatch == null) {
      scanners.forEach(scanner -> pool.getSessionTokens().forEach(scanner.pool::addSessionToken));
      isFinished = true;
      return;
    }
    sendBatch(nextBatch);
    nextBatch = prepareBatch();
  }

  private void sendBatch(Batch batch) {
    pool.sendRequest(
        batch.request(),
        result -> {
          if (result.value() != null
              && acceptResults(batch.writes(), result.value().reply(), result.nodeIndex())) {
            sendNextBatch();
          } else {
            site.worker().runAfterMicros(RETRY_DELAY_MICROS, () -> sendBatch(batch));
          }
        });
  }

  /** Returns whether the node acknowledged every write. */
  private boolean acceptResults(List<WorkloadWrite> writes, HttpReply reply, int nodeIndex) {
    List<BatchReply.Result> results = ApiMessages.decodeResults(reply, writes.size());
    for (int index = 0; index < writes.size(); index++) {
      WorkloadWrite write = writes.get(index);
      WorkloadScanner scanner = scanners.get(write.sessionIndex());
      Problem problem = results.get(index).error();
      if (problem != null) {
        site.recordRefusal(nodeIndex, scanner.recorder.getSession(), write.sequence(), problem);
        if (!problem.hasCode(ErrorCode.OVERLOADED)) {
          pool.switchToNextNode(nodeIndex);
        }
        return false;
      }
      scanner.acknowledgeBulkWrite(write, Objects.requireNonNull(results.get(index).write()));
    }
    return true;
  }
}
