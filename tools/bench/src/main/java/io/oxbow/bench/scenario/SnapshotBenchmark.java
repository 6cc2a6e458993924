package io.oxbow.bench.scenario;

import io.oxbow.bench.load.BacklogSampler;
import io.oxbow.bench.load.ClientKind;
import io.oxbow.bench.load.Fleet;
import io.oxbow.bench.load.FleetObserver;
import io.oxbow.bench.load.LoadDriver;
import io.oxbow.bench.load.LoadException;
import io.oxbow.bench.load.ProgressLog;
import io.oxbow.bench.load.SiteClient;
import io.oxbow.bench.measure.Measurements;
import io.oxbow.bench.measure.Measurements.Recovery;
import io.oxbow.bench.measure.WallClock;
import io.oxbow.bench.report.BenchmarkReport;
import io.oxbow.bench.report.Figure;
import io.oxbow.bench.report.LoadFigures;
import io.oxbow.bench.workload.SiteWorkload;
import io.oxbow.bench.workload.WorkloadShape;
import io.oxbow.cluster.LocalCluster;
import java.time.Duration;
import java.util.List;
import java.util.Objects;

/**
 * Cuts off the last site, changes {@code recordCount} records that it subscribes to until the
 * committed log no longer reaches back to it, and times its return under load.
 */
public record SnapshotBenchmark(LoadPlan load, long recordCount, Duration healTimeout)
    implements LocalRun.Script {
  private static final String SNAPSHOT_METRIC = "site_installed_snapshots";

  /** Time for truncation, and for the connected sites to finish receiving the same records. */
  private static final double CUT_SECONDS = 10;

  public SnapshotBenchmark {
    if (load.shape().siteCount() < 2 || recordCount < 1) {
      throw new IllegalArgumentException("a snapshot run needs at least 2 sites and 1 record");
    }
  }

  @Override
  public void runScript(LocalRun run) {
    LoadDriver driver = run.getDriver();
    int siteCount = load.shape().siteCount();
    String site = WorkloadShape.getSiteName(siteCount - 1);
    StormSteps steps =
        new StormSteps(
            driver, load, new StormPlan(siteCount, 1, 0, 0, healTimeout), run.getSiteIndexes());
    run.markCutSites(List.of(site));
    steps.loadInitialData();
    try (var _ = new BacklogSampler(driver, driver.getClients())) {
      steps.startForeground();
      driver.sleepSeconds(load.warmupSeconds());
      run.getCluster().cut(site);
      steps.beginOutage();
      changeRecords(driver);
      driver.beginPhase(StormSteps.CUT_PHASE);
      driver.sleepSeconds(CUT_SECONDS);
      measureReturn(run, steps, site);
    }
  }

  private void changeRecords(LoadDriver driver) {
    ProgressLog.printMessage("changing " + recordCount + " records");
    SiteClient writer =
        driver.addClient(
            WorkloadShape.getSiteName(0),
            ClientKind.BULK,
            SiteWorkload.createStream(load.shape(), 0, 1));
    writer.setVerdictsFollowed(true);
    writer.startBulkLoad(
        SiteWorkload::nextGlobalPalletCreation,
        recordCount,
        SiteClient.MAX_BATCH_WRITES,
        Long.MAX_VALUE);
    if (!driver.awaitVerdicts(List.of(writer))) {
      throw new LoadException("changing the records makes no progress");
    }
  }

  private void measureReturn(LocalRun run, StormSteps steps, String site) {
    FleetObserver observer = run.getDriver().getObserver();
    List<Fleet.Node> nodes = observer.getFleet().getNodes(site);
    long initialSnapshots = observer.fetchMetricSum(nodes, SNAPSHOT_METRIC);
    long initialBytes = getReceivedBytes(run.getCluster(), site);
    run.beginMeasurement();
    steps.healSites(WallClock.getMicros(), run.getCluster()::heal);
    long receivedBytes = getReceivedBytes(run.getCluster(), site) - initialBytes;
    Measurements measurements = run.endMeasurement();
    long snapshotCount = observer.fetchMetricSum(nodes, SNAPSHOT_METRIC) - initialSnapshots;
    if (snapshotCount == 0) {
      throw new LoadException(
          site + " returned without a snapshot; raise --records or lower log.retention_bytes");
    }
    Recovery recovery = Objects.requireNonNull(measurements.recoveries().get(site));
    double healSeconds = WallClock.toSeconds(recovery.healedMicros() - recovery.reconnectMicros());
    double transferSeconds = receivedBytes * (double) Byte.SIZE / load.uplinkBitsPerSecond();
    BenchmarkReport report = run.getReport();
    report.putField("records", recordCount);
    report.putFigure(Figure.HEAL_SECONDS, healSeconds);
    report.putField("installed_snapshots", snapshotCount);
    report.putField("wire_bytes_per_record", (double) receivedBytes / recordCount);
    report.putField("transfer_seconds", transferSeconds);
    report.putField("heal_to_transfer_ratio", healSeconds / transferSeconds);
    LoadFigures.putLatency(report, measurements, StormSteps.HEAL_PHASE);
  }

  private static long getReceivedBytes(LocalCluster cluster, String site) {
    return Objects.requireNonNull(cluster.getUplinkTraffic().get(site)).receivedBytes();
  }
}
