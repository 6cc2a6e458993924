package io.oxbow.bench.scenario;

import io.oxbow.bench.load.BacklogSampler;
import io.oxbow.bench.load.Fleet;
import io.oxbow.bench.load.FleetObserver;
import io.oxbow.bench.load.LoadDriver;
import io.oxbow.bench.load.ParallelTasks;
import io.oxbow.bench.load.ProgressLog;
import io.oxbow.bench.load.SiteClient;
import io.oxbow.bench.measure.Measurements;
import io.oxbow.bench.measure.WallClock;
import io.oxbow.bench.report.BenchmarkReport;
import io.oxbow.bench.report.Figure;
import io.oxbow.bench.report.LoadFigures;
import io.oxbow.cluster.LocalCluster;
import io.oxbow.cluster.proxy.UplinkTraffic;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Cuts sites off, gives each a backlog, reconnects them under load and times their healing.
 *
 * @param isLeaderKilled kills the commit leader when half of the backlog has committed
 * @param areCutSitesRestarted kills and restarts all nodes of the cut sites before they reconnect
 */
public record StormBenchmark(
    LoadPlan load, StormPlan storm, boolean isLeaderKilled, boolean areCutSitesRestarted)
    implements LocalRun.Script {
  /** Foreground load on top of the complete backlog, before the links return. */
  private static final double CUT_SECONDS = 5;

  private static final Duration LEADER_TIMEOUT = Duration.ofSeconds(30);
  private static final String REPLAY_METRIC = "site_replayed_writes";

  @Override
  public void runScript(LocalRun run) {
    LoadDriver driver = run.getDriver();
    LocalCluster cluster = run.getCluster();
    BenchmarkReport report = run.getReport();
    report.putField("cut_sites", storm.cutSiteCount());
    report.putField("backlog", storm.backlog());
    report.putField("spread_seconds", storm.spreadSeconds());
    StormSteps steps = new StormSteps(driver, load, storm, run.getSiteIndexes());
    List<String> cutSites = steps.getCutClients().stream().map(SiteClient::getSiteName).toList();
    run.markCutSites(cutSites);
    steps.loadInitialData();
    try (var _ = new BacklogSampler(driver, driver.getClients())) {
      steps.startForeground();
      driver.sleepSeconds(load.warmupSeconds());
      cutSites.forEach(cluster::cut);
      steps.beginOutage();
      long buildMicros = WallClock.getMicros();
      steps.buildBacklog(Long.MAX_VALUE);
      report.putField(
          "backlog_build_seconds", WallClock.toSeconds(WallClock.getMicros() - buildMicros));
      if (areCutSitesRestarted) {
        report.putField("restart_seconds", restartSites(cluster, cutSites));
      }
      steps.resumeForeground();
      driver.sleepSeconds(CUT_SECONDS);
      measureHealing(run, steps, cutSites);
      if (areCutSitesRestarted) {
        report.putField("restarted_max_rss_bytes", run.getCutSitePeakRssBytes());
      }
    }
  }

  private void measureHealing(LocalRun run, StormSteps steps, List<String> cutSites) {
    LoadDriver driver = run.getDriver();
    LocalCluster cluster = run.getCluster();
    FleetObserver observer = driver.getObserver();
    List<Fleet.Node> cutNodes =
        cutSites.stream().flatMap(site -> observer.getFleet().getNodes(site).stream()).toList();
    long initialExecutions = observer.fetchMetricSum(cutNodes, REPLAY_METRIC);
    UplinkTraffic initialTraffic = sumTraffic(cluster, cutSites);
    long halfwayCsn = observer.fetchCommitCsn() + storm.backlog() * storm.cutSiteCount() / 2;
    CompletableFuture<Optional<String>> killedLeader =
        ParallelTasks.startTask(
            () -> isLeaderKilled ? Optional.of(killLeader(run, halfwayCsn)) : Optional.empty());
    run.beginMeasurement();
    steps.healSites(WallClock.getMicros(), cluster::heal);
    steps.countUploadedWrites();
    UplinkTraffic traffic = sumTraffic(cluster, cutSites).subtractTraffic(initialTraffic);
    driver.updateMeasurements(counts -> counts.addTraffic(traffic));
    Measurements measurements = run.endMeasurement();

    BenchmarkReport report = run.getReport();
    putFigures(report, measurements);
    report.putFigure(
        Figure.EXECUTIONS, observer.fetchMetricSum(cutNodes, REPLAY_METRIC) - initialExecutions);
    ParallelTasks.awaitResult(killedLeader)
        .ifPresent(
            leader -> {
              report.putField("killed_leader", leader);
              cluster.restart(leader);
            });
  }

  /** Adds a storm's heal times and its latency, during healing and in the phases before it. */
  public static void putFigures(BenchmarkReport report, Measurements measurements) {
    LoadFigures.putRecovery(report, measurements);
    LoadFigures.putLatency(report, measurements, StormSteps.HEAL_PHASE);
    for (String phase : List.of(StormSteps.BACKLOG_PHASE, StormSteps.CUT_PHASE)) {
      report.putField(phase + "_phase", LoadFigures.describePhase(measurements, phase));
    }
  }

  private double restartSites(LocalCluster cluster, List<String> sites) {
    ProgressLog.printMessage("restarting the cut sites");
    sites.forEach(cluster::kill);
    long startMicros = WallClock.getMicros();
    sites.forEach(cluster::restart);
    sites.forEach(site -> cluster.waitUntilReady(site, storm.healTimeout()));
    return WallClock.toSeconds(WallClock.getMicros() - startMicros);
  }

  private static String killLeader(LocalRun run, long csn) {
    while (run.getDriver().getObserver().fetchCommitCsn() < csn) {
      run.getDriver().sleepSeconds(0.05);
    }
    String leader = run.getCluster().waitForLeader(LEADER_TIMEOUT).name();
    run.getCluster().kill(leader);
    ProgressLog.printMessage("killed the leader " + leader);
    return leader;
  }

  private static UplinkTraffic sumTraffic(LocalCluster cluster, List<String> sites) {
    return UplinkTraffic.sumTraffic(sites.stream().map(cluster.getUplinkTraffic()::get));
  }
}
