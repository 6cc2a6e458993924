package io.oxbow.simulator;

import io.oxbow.checker.Check;
import io.oxbow.service.RecordPage;
import io.oxbow.service.RequestContext;
import io.oxbow.service.ScanRequest;
import io.oxbow.service.SessionToken;
import io.oxbow.service.View;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * A client that reads from any node without a token. A scanner's token makes a lagging node wait,
 * so only this client sees the views that such a node passes through.
 */
final class SimulatedObserver {
  private static final int MEAN_PAUSE_MILLIS = 25;
  private static final long TIMEOUT_MILLIS = 3000;
  private static final int READS_PER_LATEST_READ = 8;
  private static final RequestContext CONTEXT =
      new RequestContext(Administrator.CALLER, SessionToken.EMPTY);

  private final SimulatedCluster cluster;
  private final Recorder recorder;
  private final RandomGenerator random;
  private final List<SimulatedScanner> scanners;
  private boolean stopped;

  /** Starts to read the records of {@code scanners}, none of which may roam. */
  SimulatedObserver(SimulatedCluster cluster, Recorder recorder, List<SimulatedScanner> scanners) {
    this.cluster = cluster;
    this.recorder = recorder;
    this.random = cluster.getSimulation().getRandom();
    this.scanners = scanners;
    scheduleNextRead();
  }

  void stop() {
    stopped = true;
  }

  private void scheduleNextRead() {
    cluster.getSimulation().schedule(random.nextInt(2 * MEAN_PAUSE_MILLIS), this::startRead);
  }

  private void startRead() {
    if (stopped) {
      return;
    }
    SimulatedScanner scanner = drawElement(scanners);
    ExclusiveRecords records = scanner.getExclusiveRecords();
    if (random.nextInt(READS_PER_LATEST_READ) == 0) {
      readLatestView(drawElement(SimulatedCluster.COMMIT_NODES), records);
    } else {
      String node = drawElement(SimulatedCluster.getNodeNames(scanner.getSite()));
      scanRecords(node, records, View.TENTATIVE, _ -> {});
    }
    scheduleNextRead();
  }

  private void readLatestView(String node, ExclusiveRecords records) {
    long reportedCsn = recorder.getHighestVerdictCsn();
    scanRecords(
        node,
        records,
        View.LATEST,
        page -> {
          if (page.csn() < reportedCsn) {
            recorder.addViolation(
                Check.COMMIT_IS_DURABLE,
                "a latest read on %s at CSN %d followed a verdict at %d"
                    .formatted(node, page.csn(), reportedCsn));
          }
        });
  }

  private void scanRecords(
      String node, ExclusiveRecords records, View view, Consumer<RecordPage> onPage) {
    ScanRequest request =
        new ScanRequest(records.getPartition(), records.getKeyPrefix(), null, 100, view);
    cluster.<RecordPage>sendRequest(
        node,
        TIMEOUT_MILLIS,
        (service, responder) -> service.scanRecords(CONTEXT, request, responder),
        answer -> {
          RecordPage page = answer.value();
          if (page != null) {
            recorder.incrementCount("observer_reads");
            String violation =
                records.findViolation(Recorder.toReadRecords(page.records()), page.csn());
            if (violation != null) {
              recorder.addViolation(Check.CONSISTENT_VIEW, node + ": " + violation);
            }
            onPage.accept(page);
          }
        });
  }

  private <T> T drawElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
