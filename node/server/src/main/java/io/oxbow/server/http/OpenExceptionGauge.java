package io.oxbow.server.http;

import io.oxbow.replication.ExceptionScan;
import io.oxbow.service.Refusal;
import io.oxbow.service.Responder;
import io.oxbow.service.SessionToken;
import java.util.concurrent.atomic.LongAdder;

/**
 * The count of open exceptions: a site's own, or the fleet's at a commit node. A scrape reports the
 * last count and starts the next, so a node that nobody monitors scans nothing. Main loop only.
 */
final class OpenExceptionGauge {
  /** The pause after a scan, as a multiple of its duration. */
  private static final int PAUSE_FACTOR = 50;

  private final ApiContext api;
  private final ExceptionRequests requests;
  private double openCount = Double.NaN;
  private boolean isScanning;
  private long nextScanNanos = System.nanoTime();

  private OpenExceptionGauge(ApiContext api, ExceptionRequests requests) {
    this.api = api;
    this.requests = requests;
  }

  static void register(ApiContext api, ExceptionRequests requests) {
    api.metrics()
        .registerGauge(
            "open_exceptions",
            "Unresolved exceptions of the replica set, or of the fleet at a commit node",
            new OpenExceptionGauge(api, requests)::readCount);
  }

  private double readCount() {
    if (!isScanning && System.nanoTime() - nextScanNanos >= 0) {
      isScanning = true;
      api.threads().getMainLoop().execute(this::startScan);
    }
    return openCount;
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
            new Responder<>() {
              @Override
              public void respond(ExceptionScan value, SessionToken token) {
                finishScan(count.doubleValue(), startNanos);
              }

              @Override
              public void refuse(Refusal refusal) {
                finishScan(Double.NaN, startNanos);
              }
            });
  }

  private void finishScan(double count, long startNanos) {
    long nowNanos = System.nanoTime();
    openCount = count;
    isScanning = false;
    nextScanNanos = nowNanos + PAUSE_FACTOR * (nowNanos - startNanos);
  }
}
