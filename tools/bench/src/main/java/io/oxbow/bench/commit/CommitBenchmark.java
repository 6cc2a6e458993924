package io.oxbow.bench.commit;

import io.oxbow.bench.load.HeadquartersLoad;
import io.oxbow.bench.load.LoadException;
import io.oxbow.bench.load.ParallelTasks;
import io.oxbow.bench.load.ProgressLog;
import io.oxbow.bench.measure.Measurements.ResourceUse;
import io.oxbow.bench.measure.ResourceSampler;
import io.oxbow.bench.report.BenchmarkReport;
import io.oxbow.bench.report.Figure;
import io.oxbow.bench.scenario.DirectoryTrees;
import io.oxbow.bench.scenario.LocalSetup;
import io.oxbow.bench.workload.HeadquartersWorkload;
import io.oxbow.bench.workload.WorkloadShape;
import io.oxbow.bench.workload.WorkloadWrite;
import io.oxbow.client.http.CertificateTrust;
import io.oxbow.cluster.ClusterNames;
import io.oxbow.cluster.ClusterOptions;
import io.oxbow.cluster.LocalCluster;
import io.oxbow.cluster.proxy.UplinkTraffic;
import io.oxbow.fleet.KeyDirectory;
import io.oxbow.server.config.Topology;
import java.io.IOException;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IntSummaryStatistics;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/**
 * Drains backlogs into a commit group of real processes. The stand-in sites create their records;
 * then some are disconnected and build backlogs while the others send live writes. The time runs
 * from the reconnection until every site has received its last verdict through the feed.
 */
public final class CommitBenchmark {
  private static final String COMMIT_ROLE = "commit";
  private static final String WITNESS_ROLE = "witness";
  private static final String DRIVER_ROLE = "driver";
  private static final int TRUNCATION_TIMEOUT_SECONDS = 600;

  /** Bounds the memory that one site's initial records take while they are uploaded. */
  private static final int MAX_INITIAL_ENTRIES = 512;

  private final CommitPlan plan;
  private final CommitGroup group;
  private final BenchmarkReport report;
  private final WriteSources sources;
  private final StandInFleet fleet;
  private final AnswerCheck check;
  private final List<RunningSite> sites;
  private final List<RunningSite> backlogSites;
  private final Recorder liveLatencyMicros = new Recorder(3);

  private CommitBenchmark(
      CommitPlan plan, CommitGroup group, BenchmarkReport report, StandInFleet fleet)
      throws IOException {
    this.plan = plan;
    this.group = group;
    this.report = report;
    this.fleet = fleet;
    sources = new WriteSources(plan);
    check = new AnswerCheck(report, fleet.getChunkFiles());
    sites = fleet.startSites(plan.getTotalSiteCount(), sources);
    backlogSites = sites.subList(0, plan.siteCount());
    report.putField("workload", plan.workload().name().toLowerCase(Locale.ROOT));
    report.putField("seed", plan.shape().seed());
    report.putField("sites", plan.siteCount());
    report.putField("writes", countBacklogWrites());
    report.putField("processor_count", Runtime.getRuntime().availableProcessors());
  }

  /** Starts a commit group on this machine, and measures it. */
  public static BenchmarkReport runBenchmark(
      CommitPlan plan, LocalSetup setup, List<String> jvmOptions)
      throws IOException, InterruptedException {
    Path directory = setup.createDirectory("commit");
    ProgressLog.printMessage("starting a commit group in " + directory);
    ClusterOptions options =
        setup
            .createOptions(directory.resolve("cluster"), plan.getTotalSiteCount())
            .setSitesStarted(false)
            .setLinksProxied(setup.witnessRoundTrip().isPositive())
            .putSetting("transport.proxied_site", ClusterNames.WITNESSES);
    for (String option : jvmOptions) {
      int separatorIndex = option.startsWith("-") ? -1 : option.indexOf('=');
      options.addJvmOption(
          separatorIndex < 0 ? ClusterNames.HEADQUARTERS : option.substring(0, separatorIndex),
          option.substring(separatorIndex + 1));
    }
    BenchmarkReport report = new BenchmarkReport("commit");
    CommitBenchmark benchmark;
    try (LocalCluster cluster = LocalCluster.start(options)) {
      setup.prepareWitnesses(cluster, report);
      KeyDirectory keys =
          cluster.getCaCertificateFile().map(Path::getParent).map(KeyDirectory::new).orElse(null);
      CommitGroup group =
          new CommitGroup(
              cluster.getTopology(),
              keys,
              cluster.getHttpClient(),
              cluster.getAdminToken(),
              cluster.getProcessIds());
      benchmark = runLoad(plan, group, report, directory);
    }
    benchmark.checkAnswers(directory);
    if (benchmark.report.getViolationCount() == 0 && !setup.isEverythingKept()) {
      DirectoryTrees.deleteTree(
          setup.outputDirectory() == null ? directory : directory.resolve("cluster"));
    }
    return benchmark.report;
  }

  /**
   * Measures the running group of {@code topology}. It must have the freight procedures and the
   * sites of a local cluster, and no site node may ever have run.
   */
  public static BenchmarkReport runOnGroup(
      CommitPlan plan, Topology topology, KeyDirectory keys, String adminToken, Path directory)
      throws IOException, InterruptedException {
    for (int index = 0; index < plan.getTotalSiteCount(); index++) {
      String site = WorkloadShape.getSiteName(index);
      if (topology.listReplicaSetNodes(site).isEmpty()) {
        throw new LoadException("the topology has no node in replica set " + site);
      }
    }
    CertificateTrust trust = CertificateTrust.readFile(keys.getCaCertificateFile());
    try (HttpClient httpClient = HttpClient.newBuilder().sslContext(trust.sslContext()).build()) {
      BenchmarkReport report = new BenchmarkReport("commit");
      report.putField("witnesses", topology.listWitnesses().size());
      CommitBenchmark benchmark =
          runLoad(
              plan,
              new CommitGroup(topology, keys, httpClient, adminToken, Map.of()),
              report,
              directory);
      benchmark.checkAnswers(directory);
      return benchmark.report;
    }
  }

  private static CommitBenchmark runLoad(
      CommitPlan plan, CommitGroup group, BenchmarkReport report, Path directory)
      throws IOException, InterruptedException {
    try (StandInFleet fleet =
            new StandInFleet(group, Files.createDirectory(getChunkDirectory(directory)));
        HeadquartersLoad headquarters = new HeadquartersLoad(group.createFleet())) {
      CommitBenchmark benchmark = new CommitBenchmark(plan, group, report, fleet);
      benchmark.runPhases(headquarters, directory.resolve("timeline.csv"));
      return benchmark;
    }
  }

  private static Path getChunkDirectory(Path directory) {
    return directory.resolve("feed");
  }

  private void runPhases(HeadquartersLoad headquarters, Path timelineFile)
      throws IOException, InterruptedException {
    ProgressLog.printMessage("creating the records with seed " + plan.shape().seed());
    if (plan.isTruncated()) {
      fleet.enableSnapshots();
    }
    ParallelTasks.runOnProcessors(sites, this::createRecords);
    fleet.waitUntil(sites, site -> site.countTentativeEntries() == 0);
    backlogSites.forEach(site -> site.setConnected(false));
    for (RunningSite site : sites) {
      site.source().acknowledgeAllVerdicts();
      site.loop().execute(() -> site.network().setUplink(plan.uplink()));
    }
    ProgressLog.printMessage("building the backlogs");
    ParallelTasks.runOnProcessors(backlogSites, site -> buildBacklog(site, 0));
    ProgressLog.printMessage("starting the live load");
    List<LiveLoad> liveLoads =
        sites.subList(plan.siteCount(), sites.size()).stream()
            .map(site -> new LiveLoad(site, plan.liveWritesPerSecond(), liveLatencyMicros))
            .toList();
    liveLoads.forEach(LiveLoad::start);
    if (plan.shape().isWarehouse()) {
      headquarters.start(
          new HeadquartersWorkload(plan.shape(), sites.stream().map(RunningSite::getName).toList()),
          check::addHeadquartersWrite);
    }
    runStorm(0, timelineFile);
    for (int stormIndex = 1; stormIndex < plan.stormCount(); stormIndex++) {
      int nextIndex = stormIndex;
      backlogSites.forEach(site -> site.setConnected(false));
      ParallelTasks.runOnProcessors(backlogSites, site -> buildBacklog(site, nextIndex));
      runStorm(stormIndex, timelineFile);
    }
    liveLoads.forEach(LiveLoad::stop);
    headquarters.stop();
    fleet.waitUntil(sites, site -> site.countTentativeEntries() == 0);
    long finalCsn = fleet.findHighestCsn();
    fleet.waitUntil(sites, site -> site.getCsn() >= finalCsn);
    if (plan.readsLog()) {
      new LogReadBenchmark(group, report).run(finalCsn);
    }
  }

  /** Each storm's figures replace those of the previous one in the report. */
  private void runStorm(int stormIndex, Path timelineFile)
      throws IOException, InterruptedException {
    long cutNanos = System.nanoTime();
    Thread.sleep(plan.outage());
    if (plan.isTruncated()) {
      awaitTruncation();
    }
    report.putField("outage_seconds", (System.nanoTime() - cutNanos) / 1e9);
    int[] earlierSnapshotCounts = countSnapshots().toArray();
    drainBacklogs(
        backlogSites.stream().mapToDouble(site -> countStormWrites(site, stormIndex)).sum(),
        timelineFile);
    if (plan.isTruncated()) {
      reportSnapshots(earlierSnapshotCounts);
    }
  }

  private int countStormWrites(RunningSite site, int stormIndex) {
    return (site.writes().backlogCount() + stormIndex) / plan.stormCount();
  }

  private void awaitTruncation() throws InterruptedException {
    RunningSite site = Collections.max(backlogSites, Comparator.comparingLong(RunningSite::getCsn));
    long cutCsn = site.getCsn();
    ProgressLog.printMessage("waiting until every member has truncated CSN " + cutCsn);
    for (int seconds = 0;
        !group.listMemberNames().stream().allMatch(site.standIn()::isBehindLog);
        seconds++) {
      if (seconds == TRUNCATION_TIMEOUT_SECONDS) {
        throw new LoadException(
            "a member still has CSN %d after %d s; lower log.retention_bytes or raise --live-rate"
                .formatted(cutCsn, seconds));
      }
      Thread.sleep(Duration.ofSeconds(1));
    }
  }

  private IntStream countSnapshots() {
    return backlogSites.stream().mapToInt(site -> site.standIn().getSnapshotCount());
  }

  private void reportSnapshots(int[] earlierCounts) {
    IntSummaryStatistics counts =
        backlogSites.stream()
            .mapToInt(site -> site.standIn().getSnapshotCount() - earlierCounts[site.index()])
            .summaryStatistics();
    report.putField("installed_snapshots", counts.getSum());
    report.putField("min_snapshots_per_site", counts.getMin());
    report.putField("max_snapshots_per_site", counts.getMax());
  }

  private void createRecords(RunningSite site) {
    site.source()
        .buildBlocks(
            site.writes().initialWrites(),
            site.getCsn(),
            block -> {
              site.addBlock(block);
              fleet.waitUntil(
                  List.of(site), each -> each.countTentativeEntries() < MAX_INITIAL_ENTRIES);
            });
    site.source().publishSharedRecords();
    if (site.index() < plan.siteCount()) {
      site.source().compressState();
    }
  }

  private void buildBacklog(RunningSite site, int stormIndex) {
    site.source().restoreState();
    site.source().acknowledgeAllVerdicts();
    Iterator<WorkloadWrite> writes =
        Stream.generate(site.writes().laterWrites()::next)
            .limit(countStormWrites(site, stormIndex))
            .iterator();
    site.source().buildBlocks(writes, site.getCsn(), site::addBlock);
    if (stormIndex < plan.stormCount() - 1) {
      site.source().compressState();
    } else {
      site.source().discardState();
    }
  }

  private void drainBacklogs(double writeCount, Path timelineFile) throws IOException {
    ProgressLog.printMessage("draining the backlogs");
    Map<Long, String> roles = new HashMap<>();
    roles.put(ProcessHandle.current().pid(), DRIVER_ROLE);
    group
        .processIds()
        .forEach(
            (name, processId) -> roles.put(processId, group.topology().getNode(name).getRole()));
    MemberCounters countersBefore = MemberCounters.fetchCounters(group);
    UplinkTraffic trafficBefore = sumBacklogTraffic();
    try (ResourceSampler resources = new ResourceSampler(() -> roles)) {
      resources.resetCpuTime();
      var _ = fleet.takeMaxPauseNanos();
      long startCsn = fleet.findHighestCsn();
      long startNanos = System.nanoTime();
      DrainTimeline timeline =
          new DrainTimeline(timelineFile, fleet::findHighestCsn, liveLatencyMicros);
      double seconds;
      try (timeline;
          LogConsumers consumers = new LogConsumers(group, plan.logConsumerCount())) {
        backlogSites.forEach(site -> site.setConnected(true));
        fleet.waitUntil(backlogSites, site -> site.countTentativeEntries() == 0);
        seconds = (System.nanoTime() - startNanos) / 1e9;
        if (plan.logConsumerCount() > 0) {
          report.putField("log_consumed_writes_per_second", consumers.getWriteCount() / seconds);
        }
      }
      ProgressLog.printMessage(
          String.format(
              Locale.ROOT,
              "healed in %.1f s, with a live verdict p99 of %.0f ms",
              seconds,
              timeline.getTotalLatencyMicros().getValueAtPercentile(99) / 1e3));
      double verdictCount = (double) (fleet.findHighestCsn() - startCsn);
      UplinkTraffic traffic = sumBacklogTraffic().subtractTraffic(trafficBefore);
      report.putFigure(Figure.HEAL_SECONDS, seconds);
      report.putFigure(Figure.VERDICTS_PER_SECOND, writeCount / seconds);
      report.putField("total_verdicts_per_second", verdictCount / seconds);
      reportLatency(timeline.getTotalLatencyMicros());
      report.putFigure(Figure.WIRE_BYTES_PER_WRITE, traffic.sentBytes() / writeCount);
      report.putFigure(Figure.DOWNLOAD_BYTES_PER_WRITE, traffic.receivedBytes() / writeCount);
      report.putField("driver_max_pause_ms", fleet.takeMaxPauseNanos() / 1e6);
      reportResources(resources.measureUse());
      MemberCounters.fetchCounters(group).reportSince(countersBefore, verdictCount, report);
    }
  }

  private long countBacklogWrites() {
    return backlogSites.stream().mapToLong(site -> site.writes().backlogCount()).sum();
  }

  private UplinkTraffic sumBacklogTraffic() {
    return UplinkTraffic.sumTraffic(backlogSites.stream().map(site -> site.network().getTraffic()));
  }

  private void reportLatency(Histogram latencyMicros) {
    if (latencyMicros.getTotalCount() > 0) {
      report.putField("live_verdict_p50_ms", latencyMicros.getValueAtPercentile(50) / 1e3);
      report.putFigure(Figure.LIVE_VERDICT_P99_MS, latencyMicros.getValueAtPercentile(99) / 1e3);
    }
  }

  private void reportResources(Map<String, ResourceUse> use) {
    report.putField(
        "driver_cpu_seconds", Objects.requireNonNull(use.get(DRIVER_ROLE)).cpuSeconds());
    ResourceUse members = use.get(COMMIT_ROLE);
    if (members != null) {
      report.putFigure(Figure.CPU_SECONDS, members.cpuSeconds());
      report.putFigure(Figure.MAX_RSS_BYTES, members.maxRssBytes());
    }
    ResourceUse witnesses = use.get(WITNESS_ROLE);
    if (witnesses != null) {
      report.putField("witness_cpu_seconds", witnesses.cpuSeconds());
      report.putField("witness_max_rss_bytes", witnesses.maxRssBytes());
    }
  }

  private void checkAnswers(Path directory) throws IOException {
    ProgressLog.printMessage("checking every verdict and record");

    ParallelTasks.runOnProcessors(
        sites,
        site ->
            check.checkSite(
                site.getName(), sources.openSource(site.index()), site.source().getWriteCount()));
    check.checkSharedPartitions();
    report.putField("rejected_ratio", check.getRejectedRatio());
    if (report.getViolationCount() == 0) {
      DirectoryTrees.deleteTree(getChunkDirectory(directory));
    }
    ProgressLog.printMessage("checked");
  }
}
