package io.oxbow.server.http;

import io.oxbow.replication.ExceptionScan;
import io.oxbow.service.Responders;
import io.oxbow.service.SessionToken;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.atomic.LongAdder;

/**
 * The count of open exceptions: a site's own, or the fleet's at a commit node. The series appears
 * with the first count, and keeps its value while the node cannot count. Main loop only.
 */
final class OpenExceptionGauge {
  /** The pause after scanning, as a multiple of its duration. */
  private static final int PAUSE_FACTOR = 50;

  /** A count pauses between two replica sets once it has scanned for this long. */
  private static final long SLICE_MILLIS = 200;

  private static final long MIN_PAUSE_MILLIS = 5_000;
  private static final long RETRY_DELAY_MILLIS = 1_000;

  private final ApiContext api;
  private final ExceptionRequests requests;

  /** The replica sets that the current count has yet to scan, and what the others had. */
  private final Queue<String> remainingSets = new ArrayDeque<>();

  private long partialCount;

  /** The time spent scanning since the last pause. */
  private long scanNanos;

  private OpenExceptionGauge(ApiContext api, ExceptionRequests requests) {
    this.api = api;
    this.requests = requests;
  }

  static void start(ApiContext api, ExceptionRequests requests) {
    api.threads().getMainLoop().execute(new OpenExceptionGauge(api, requests)::startCount);
  }

  private void startCount() {
    remainingSets.clear();
    remainingSets.addAll(requests.listReplicaSets(ExceptionRequests.ALL_SITES));
    partialCount = 0;
    scanNextSet();
  }

  private void scanNextSet() {
    long startNanos = System.nanoTime();
    LongAdder count = new LongAdder();
    ExceptionScan scan =
        new ExceptionScan(
            List.of(remainingSets.remove()),
            0,
            exception -> {
              count.add(exception.resolution() == null ? 1 : 0);
              return true;
            });
    api.service()
        .scanExceptions(
            SessionToken.EMPTY,
            scan,
            Responders.create(
                (_, _) -> finishSet(count.sum(), System.nanoTime() - startNanos),
                _ -> api.threads().getMainLoop().schedule(RETRY_DELAY_MILLIS, this::startCount)));
  }

  private void finishSet(long count, long nanos) {
    partialCount += count;
    scanNanos += nanos;
    if (remainingSets.isEmpty()) {
      publishCount(partialCount);
      pauseBefore(this::startCount);
    } else if (scanNanos >= SLICE_MILLIS * 1_000_000) {
      pauseBefore(this::scanNextSet);
    } else {
      scanNextSet();
    }
  }

  private void publishCount(long count) {
    api.metrics()
        .registerGauge(
            "open_exceptions",
            "Unresolved exceptions of the replica set, or of the fleet at a commit node",
            () -> count);
  }

  private void pauseBefore(Runnable action) {
    long delayMillis = Math.max(MIN_PAUSE_MILLIS, PAUSE_FACTOR * scanNanos / 1_000_000);
    scanNanos = 0;
    api.threads().getMainLoop().schedule(delayMillis, action);
  }
}
