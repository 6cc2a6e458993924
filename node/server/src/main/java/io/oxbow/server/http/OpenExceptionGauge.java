package io.oxbow.server.http;

import io.oxbow.replication.ExceptionScan;
import io.oxbow.service.Responders;
import io.oxbow.service.SessionToken;
import java.util.concurrent.atomic.LongAdder;

/**
 * The count of open exceptions: a site's own, or the fleet's at a commit node. The series appears
 * with the first count, and keeps its value while the node cannot count. Main loop only.
 */
final class OpenExceptionGauge {
  /** The pause after a scan, as a multiple of its duration. */
  private static final int PAUSE_FACTOR = 50;

  private static final long MIN_PAUSE_MILLIS = 5_000;
  private static final long RETRY_DELAY_MILLIS = 1_000;

  private final ApiContext api;
  private final ExceptionRequests requests;

  private OpenExceptionGauge(ApiContext api, ExceptionRequests requests) {
    this.api = api;
    this.requests = requests;
  }

  static void start(ApiContext api, ExceptionRequests requests) {
    api.threads().getMainLoop().execute(new OpenExceptionGauge(api, requests)::startScan);
  }

  private void startScan() {
    long startNanos = System.nanoTime();
    LongAdder count = new LongAdder();
    ExceptionScan scan =
        new ExceptionScan(
            requests.listReplicaSets(ExceptionRequests.ALL_SITES),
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
                (_, _) -> publishCount(count.sum(), (System.nanoTime() - startNanos) / 1_000_000),
                _ -> scheduleScan(RETRY_DELAY_MILLIS)));
  }

  private void publishCount(long count, long scanMillis) {
    api.metrics()
        .registerGauge(
            "open_exceptions",
            "Unresolved exceptions of the replica set, or of the fleet at a commit node",
            () -> count);
    scheduleScan(Math.max(MIN_PAUSE_MILLIS, PAUSE_FACTOR * scanMillis));
  }

  private void scheduleScan(long delayMillis) {
    api.threads().getMainLoop().schedule(delayMillis, this::startScan);
  }
}
