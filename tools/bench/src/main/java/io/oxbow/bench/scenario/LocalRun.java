package io.oxbow.bench.scenario;

import io.oxbow.bench.load.FinalAudit;
import io.oxbow.bench.load.Fleet;
import io.oxbow.bench.load.LoadDriver;
import io.oxbow.bench.load.LoadException;
import io.oxbow.bench.load.ProgressLog;
import io.oxbow.bench.measure.MeasurementFiles;
import io.oxbow.bench.measure.Measurements;
import io.oxbow.bench.measure.ResourceSampler;
import io.oxbow.bench.measure.WallClock;
import io.oxbow.bench.report.BenchmarkReport;
import io.oxbow.bench.report.LoadFigures;
import io.oxbow.checker.HistoryChecker;
import io.oxbow.checker.history.HistoryWriter;
import io.oxbow.cluster.ClusterNode;
import io.oxbow.cluster.ClusterOptions;
import io.oxbow.cluster.LocalCluster;
import io.oxbow.fleet.ClusterException;
import io.oxbow.server.config.Topology;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * What every run on one machine shares: it starts a cluster with shaped uplinks and a load driver,
 * runs a script, completes the history, stops the cluster, and checks the history.
 */
public final class LocalRun {
  private static final String CUT_SITE_ROLE = "cut_site";

  private final LoadPlan load;
  private final Path directory;
  private final BenchmarkReport report;
  private final LocalCluster cluster;
  private final LoadDriver driver;
  private final ResourceSampler resources;
  private volatile Function<ClusterNode, String> roles =
      node -> Topology.getRoleOfSite(node.site());
  private long timelineOriginMicros = WallClock.getMicros();

  /** The part of a run that differs between benchmarks. */
  @FunctionalInterface
  public interface Script {
    /** Applies load and faults, and adds its figures. It must leave every node running. */
    void runScript(LocalRun run) throws IOException;

    /** Runs once the history is complete, while the cluster is still up. */
    default void runAfterAudit(LocalRun run) {}

    default ClusterOptions configureCluster(ClusterOptions options) {
      return options;
    }

    default LocalCluster startCluster(ClusterOptions options) {
      return LocalCluster.start(options);
    }
  }

  private LocalRun(
      LoadPlan load,
      Path directory,
      BenchmarkReport report,
      LocalCluster cluster,
      LoadDriver driver) {
    this.load = load;
    this.directory = directory;
    this.report = report;
    this.cluster = cluster;
    this.driver = driver;
    this.resources = new ResourceSampler(this::listRoles);
  }

  /**
   * Runs {@code script}, and returns its checked report.
   *
   * @param refetchedCount how many of each session's last verdicts the audit fetches again
   */
  public static BenchmarkReport runBenchmark(
      String name, LocalSetup setup, LoadPlan load, long refetchedCount, Script script)
      throws IOException {
    Path directory = setup.createDirectory(name);
    Path clusterDirectory = directory.resolve("cluster");
    Path historyFile = directory.resolve("load" + HistoryWriter.FILE_SUFFIX);
    long seed = load.shape().seed();
    BenchmarkReport report = new BenchmarkReport(name);
    report.putField("workload", load.shape().isWarehouse() ? "warehouse" : "standard");
    report.putField("seed", seed);
    report.putField("sites", load.shape().siteCount());
    report.putField("rate", load.writesPerSecondPerSite());
    report.putField("processor_count", Runtime.getRuntime().availableProcessors());
    ProgressLog.printMessage("starting a cluster in " + directory + " with seed " + seed);
    try (LocalCluster cluster =
            script.startCluster(
                script.configureCluster(
                    setup.createOptions(clusterDirectory, load.shape().siteCount())));
        LoadDriver driver =
            new LoadDriver(
                Fleet.fromCluster(cluster),
                load.threadCount(),
                seed,
                load.getRoundTripMicros(),
                historyFile)) {
      setup.prepareWitnesses(cluster, report);
      new LocalRun(load, directory, report, cluster, driver).runAndAudit(script, refetchedCount);
    } catch (LoadException | ClusterException failure) {
      throw new LoadException(
          failure.getMessage() + " (seed " + seed + "; logs are in " + clusterDirectory + ")",
          failure);
    }
    ProgressLog.printMessage("checking the history");
    LoadFigures.putCheckResult(report, HistoryChecker.checkFiles(List.of(historyFile), directory));
    report.putField("output_directory", directory.toString());
    if (report.getViolationCount() == 0 && !setup.isEverythingKept()) {
      DirectoryTrees.deleteTree(clusterDirectory);
      Files.delete(historyFile);
    }
    return report;
  }

  public LocalCluster getCluster() {
    return cluster;
  }

  public LoadDriver getDriver() {
    return driver;
  }

  public BenchmarkReport getReport() {
    return report;
  }

  public Path getDirectory() {
    return directory;
  }

  public List<Integer> getSiteIndexes() {
    return IntStream.range(0, load.shape().siteCount()).boxed().toList();
  }

  /** Reports the nodes of {@code cutSites} as a role of their own. */
  public void markCutSites(List<String> cutSites) {
    Function<ClusterNode, String> defaults = roles;
    roles = node -> cutSites.contains(node.site()) ? CUT_SITE_ROLE : defaults.apply(node);
  }

  /** Returns the peak memory of the cut sites' current processes, without any that were killed. */
  public long getCutSitePeakRssBytes() {
    return resources.getRunningPeakRssBytes(CUT_SITE_ROLE);
  }

  /** Starts the interval that CPU time covers, and the timeline's second 0. */
  public void beginMeasurement() {
    resources.resetCpuTime();
    timelineOriginMicros = WallClock.getMicros();
  }

  /** Ends the current phase and the interval, and returns the measurements so far. */
  public Measurements endMeasurement() {
    driver.beginPhase("unmeasured");
    var useByRole = resources.measureUse();
    driver.updateMeasurements(measurements -> measurements.resources().putAll(useByRole));
    return driver.collectMeasurements();
  }

  private void runAndAudit(Script script, long refetchedCount) throws IOException {
    try (resources) {
      cluster.delay(ClusterOptions.ALL_SITES, load.roundTrip());
      cluster.throttle(ClusterOptions.ALL_SITES, load.uplinkBitsPerSecond());
      script.runScript(this);
      new FinalAudit(driver).completeHistory(getSiteIndexes(), refetchedCount);
      LoadFigures.putTotals(report, driver.collectMeasurements());
      script.runAfterAudit(this);
    } finally {
      MeasurementFiles.writeTimeline(
          directory.resolve("timeline.csv"), driver.collectMeasurements(), timelineOriginMicros);
    }
  }

  private Map<Long, String> listRoles() {
    Map<Long, String> rolesByProcessId = new HashMap<>();
    rolesByProcessId.put(ProcessHandle.current().pid(), LoadFigures.DRIVER_ROLE);
    Map<String, Long> processIds = cluster.getProcessIds();
    for (ClusterNode node : cluster.getNodesAndWitnesses()) {
      Long processId = processIds.get(node.name());
      if (processId != null) {
        rolesByProcessId.put(processId, roles.apply(node));
      }
    }
    return rolesByProcessId;
  }
}
