package io.oxbow.bench.torture;

import io.oxbow.bench.load.BacklogSampler;
import io.oxbow.bench.load.ClientKind;
import io.oxbow.bench.load.FinalAudit;
import io.oxbow.bench.load.FleetObserver;
import io.oxbow.bench.load.LoadDriver;
import io.oxbow.bench.load.LoadException;
import io.oxbow.bench.load.ParallelTasks;
import io.oxbow.bench.load.ProgressLog;
import io.oxbow.bench.load.SiteClient;
import io.oxbow.bench.measure.LatencyKind;
import io.oxbow.bench.measure.LoadCounter;
import io.oxbow.bench.measure.Measurements;
import io.oxbow.bench.report.BenchmarkReport;
import io.oxbow.bench.scenario.LoadPlan;
import io.oxbow.bench.scenario.LocalRun;
import io.oxbow.bench.scenario.StormPlan;
import io.oxbow.bench.scenario.StormSteps;
import io.oxbow.bench.workload.SiteWorkload;
import io.oxbow.cluster.ClusterNames;
import io.oxbow.cluster.ClusterNode;
import io.oxbow.cluster.ClusterOptions;
import io.oxbow.cluster.Installation;
import io.oxbow.cluster.LocalCluster;
import io.oxbow.engine.catalog.FeatureVersion;
import io.oxbow.fleet.Polling;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Upgrades a fleet under load from an older installation to this build, in the steps of the manual.
 * The last site is cut until the upgrade is finalized. The one before it is upgraded late.
 *
 * <p>Every other site must get a verdict at least every 5 s, except while the members of release
 * 0.6.0 restart together. Every acknowledgement must cover two disks.
 */
public final class UpgradeScript implements LocalRun.Script {
  private static final Duration MAX_VERDICT_GAP = Duration.ofSeconds(5);
  private static final Duration READY_TIMEOUT = Duration.ofMinutes(2);

  /** How long each mixture of versions runs. */
  private static final double STEP_SECONDS = 4;

  /** The late site's bulk writes commit in parts, so that its scanners wait behind no backlog. */
  private static final int PART_WRITE_COUNT = 4000;

  private final LoadPlan load;
  private final Installation oldInstallation;
  private final long lateWriteCount;
  private final List<String> phases = new ArrayList<>();

  /** The late site accepts {@code lateWriteCount} further writes before it is upgraded. */
  public UpgradeScript(LoadPlan load, Installation oldInstallation, long lateWriteCount) {
    if (load.shape().siteCount() < 3) {
      throw new LoadException("--sites is " + load.shape().siteCount() + ", expected at least 3");
    }
    this.load = load;
    this.oldInstallation = oldInstallation;
    this.lateWriteCount = lateWriteCount;
  }

  @Override
  public LocalCluster startCluster(ClusterOptions options) {
    return oldInstallation.startCluster(options.useGrowingHeaps());
  }

  @Override
  public void runScript(LocalRun run) {
    LoadDriver driver = run.getDriver();
    LocalCluster cluster = run.getCluster();
    BenchmarkReport report = run.getReport();
    int oldVersion = fetchFeatureVersion(cluster);
    if (oldVersion >= FeatureVersion.CURRENT) {
      throw new LoadException(
          "--from has feature version %d, expected less than %d"
              .formatted(oldVersion, FeatureVersion.CURRENT));
    }
    List<String> connectedSites = new ArrayList<>(cluster.getSiteNames());
    String cutSite = connectedSites.removeLast();
    StormPlan oneCutSite = new StormPlan(load.shape().siteCount(), 1, 0, 0, Duration.ZERO);
    StormSteps steps = new StormSteps(driver, load, oneCutSite, run.getSiteIndexes());
    steps.loadInitialData();
    try (var _ = new BacklogSampler(driver, driver.getClients())) {
      steps.startForeground();
      driver.sleepSeconds(load.warmupSeconds());
      cluster.cut(cutSite);
      steps.beginOutage();
      run.beginMeasurement();
      List<ProgressProbe> probes =
          connectedSites.stream()
              .map(site -> new ProgressProbe(cluster, site, MAX_VERDICT_GAP))
              .toList();
      AtomicBoolean isRunning = new AtomicBoolean(true);
      CompletableFuture<?> probing =
          ParallelTasks.startTask(
              () -> {
                ParallelTasks.runAll(probes, probe -> probe.sendProbes(isRunning::get));
                return probes;
              });
      try {
        if (oldVersion == FeatureVersion.RELEASE_0_6) {
          upgradeMembersTogether(run, probes);
        } else {
          upgradeMembersInTurn(run);
        }
        upgradeSites(run, connectedSites, cutSite);
      } finally {
        isRunning.set(false);
      }
      var _ = ParallelTasks.awaitResult(probing);
      probes.forEach(probe -> probe.getViolations().forEach(report::addViolation));
      report.putField(
          "max_verdict_gap_ms",
          probes.stream().mapToLong(ProgressProbe::getMaxGapMillis).max().orElseThrow());
      report.putField("offered_moves", countOfferedMoves(driver.getObserver()));
      addFigures(report, run.endMeasurement());
      driver.getClients().forEach(SiteClient::stopForeground);
      new FinalAudit(driver).awaitEmptyTails();
    }
    report.putField("feature_versions", List.of(oldVersion, fetchFeatureVersion(cluster)));
  }

  private void upgradeMembersTogether(LocalRun run, List<ProgressProbe> probes) {
    beginPhase(run, "members");
    probes.forEach(probe -> probe.setGroupAvailable(false));
    long startNanos = System.nanoTime();
    run.getCluster().restart(ClusterNames.HEADQUARTERS);
    run.getCluster().waitUntilReady(ClusterNames.HEADQUARTERS, READY_TIMEOUT);
    probes.forEach(probe -> probe.setGroupAvailable(true));
    run.getReport().putField("group_restart_seconds", (System.nanoTime() - startNanos) / 1e9);
    run.getDriver().sleepSeconds(STEP_SECONDS);
  }

  /** Two followers go first and then the leader, so that both builds lead the other. */
  private void upgradeMembersInTurn(LocalRun run) {
    beginPhase(run, "members");
    LocalCluster cluster = run.getCluster();
    List<ClusterNode> oldMembers = new ArrayList<>(cluster.getNodes(ClusterNames.HEADQUARTERS));
    List<String> leaderBuilds = new ArrayList<>();
    while (!oldMembers.isEmpty()) {
      ClusterNode leader = cluster.waitForLeader(READY_TIMEOUT);
      leaderBuilds.add(oldMembers.contains(leader) ? "old" : "new");
      boolean prefersLeader = leaderBuilds.size() > 2;
      ClusterNode next =
          oldMembers.stream()
              .filter(member -> member.equals(leader) == prefersLeader)
              .findFirst()
              .orElse(oldMembers.getFirst());
      if (oldMembers.size() == 1) {
        checkFinalizationWaits(run, next);
      }
      upgradeNode(run, next);
      oldMembers.remove(next);
    }
    run.getReport().putField("leader_before_each_member", leaderBuilds);
    if (cluster.hasWitnesses()) {
      beginPhase(run, "witnesses");
      checkFinalizationWaits(run, cluster.getNodes(ClusterNames.WITNESSES).getLast());
      upgradeSite(run, ClusterNames.WITNESSES);
    }
  }

  private void upgradeSites(LocalRun run, List<String> connectedSites, String cutSite) {
    beginPhase(run, "early_sites");
    connectedSites.subList(0, connectedSites.size() - 1).forEach(site -> upgradeSite(run, site));
    beginPhase(run, "late_writes");
    submitLateWrites(run, connectedSites.size() - 1);
    beginPhase(run, "late_site");
    upgradeSite(run, connectedSites.getLast());

    beginPhase(run, "finalize");
    String directoryOption = "--dir=" + run.getCluster().getDirectory();
    Installation current = Installation.findCurrent();
    current.runCheckedCommand(
        List.of("admin", "upgrade", "finalize", "--exclude=" + cutSite, directoryOption));
    current.runCheckedCommand(List.of("procedure", "register", "--freight", directoryOption));
    run.getDriver().sleepSeconds(STEP_SECONDS);

    // The site returns with its old build, which the fleet now refuses. It is upgraded while cut,
    // since a node that has learned of the finalization refuses its old peers too.
    beginPhase(run, "cut_site");
    run.getCluster().heal(cutSite);
    run.getDriver().sleepSeconds(STEP_SECONDS);
    run.getCluster().cut(cutSite);
    upgradeSite(run, cutSite);
    run.getCluster().heal(cutSite);
    run.getDriver().sleepSeconds(STEP_SECONDS);
  }

  private void submitLateWrites(LocalRun run, int siteIndex) {
    LoadDriver driver = run.getDriver();
    String site = run.getCluster().getSiteNames().get(siteIndex);
    SiteClient client =
        driver.addClient(
            site, ClientKind.BULK, SiteWorkload.createStream(load.shape(), siteIndex, 1));
    driver.loadInitialData(List.of(client));
    client.setVerdictsFollowed(false);
    for (long count = 0; count < lateWriteCount; count += PART_WRITE_COUNT) {
      client.startBulkLoad(
          SiteWorkload::nextWrite,
          Math.min(PART_WRITE_COUNT, lateWriteCount - count),
          SiteClient.MAX_BATCH_WRITES,
          Long.MAX_VALUE);
      if (!driver.awaitAcknowledgements(List.of(client))
          || !Polling.waitUntil(
              READY_TIMEOUT, () -> countTentativeWrites(run, site) < PART_WRITE_COUNT)) {
        throw new LoadException(site + " stalled after " + count + " late writes");
      }
    }
    run.getReport().putField("late_writes", lateWriteCount);
  }

  private static long countOfferedMoves(FleetObserver observer) {
    return observer.fetchMetricSum(observer.getFleet().getCommitNodes(), "commit_offered_moves");
  }

  private static long countTentativeWrites(LocalRun run, String site) {
    FleetObserver observer = run.getDriver().getObserver();
    return observer.fetchStatus(observer.getFleet().getNodes(site).getFirst()).tentativeCount();
  }

  /** Whichever sites are excluded, the command must not finalize while {@code oldNode} is old. */
  private static void checkFinalizationWaits(LocalRun run, ClusterNode oldNode) {
    LocalCluster cluster = run.getCluster();
    Installation.CommandResult result =
        Installation.findCurrent()
            .runCommand(
                List.of(
                    "admin",
                    "upgrade",
                    "finalize",
                    "--exclude=" + String.join(",", cluster.getSiteNames()),
                    "--dir=" + cluster.getDirectory()));
    if (result.exitStatus() == 0 || !result.output().contains(oldNode.name())) {
      throw new LoadException("finalize did not wait for " + oldNode.name() + ": " + result);
    }
  }

  private static void upgradeSite(LocalRun run, String site) {
    run.getCluster().getNodes(site).forEach(node -> upgradeNode(run, node));
  }

  private static void upgradeNode(LocalRun run, ClusterNode node) {
    ProgressLog.printMessage("upgrading " + node.name());
    run.getCluster().restart(node.name());
    run.getCluster().waitUntilReady(node.name(), READY_TIMEOUT);
    run.getDriver().sleepSeconds(STEP_SECONDS);
  }

  private void beginPhase(LocalRun run, String name) {
    ProgressLog.printMessage("phase " + name);
    phases.add(name);
    run.getDriver().beginPhase(name);
  }

  private void addFigures(BenchmarkReport report, Measurements measurements) {
    Map<String, Double> maxMillisByPhase = new LinkedHashMap<>();
    for (String phase : phases) {
      maxMillisByPhase.put(
          phase, measurements.getLatency(phase, LatencyKind.LIVE_VERDICT).getPercentileMillis(100));
    }
    report.putField("max_live_verdict_ms", maxMillisByPhase);
    long singleDiskCount = measurements.getCount(LoadCounter.SINGLE_DISK_WRITES);
    report.putField("lone_node_writes", singleDiskCount);
    if (singleDiskCount > 0) {
      report.addViolation("Durability: " + singleDiskCount + " acknowledgements covered one disk");
    }
  }

  private static int fetchFeatureVersion(LocalCluster cluster) {
    return cluster
        .createAdminClient()
        .getStatus()
        .details()
        .at("/upgrade/feature_version")
        .asInt(FeatureVersion.RELEASE_0_6);
  }
}
