package io.oxbow.bench.commit;

import io.oxbow.bench.load.HeadquartersLoad;
import io.oxbow.bench.load.LoadException;
import io.oxbow.bench.load.ParallelTasks;
import io.oxbow.bench.load.ProgressLog;
import io.oxbow.bench.report.BenchmarkReport;
import io.oxbow.bench.report.Figure;
import io.oxbow.bench.scenario.DirectoryTrees;
import io.oxbow.bench.scenario.LocalSetup;
import io.oxbow.bench.workload.HeadquartersWorkload;
import io.oxbow.bench.workload.LoadedRecords;
import io.oxbow.bench.workload.WorkloadShape;
import io.oxbow.bench.workload.WorkloadWrite;
import io.oxbow.client.http.CertificateTrust;
import io.oxbow.cluster.ClusterNames;
import io.oxbow.cluster.ClusterOptions;
import io.oxbow.cluster.LocalCluster;
import io.oxbow.fleet.KeyDirectory;
import io.oxbow.server.config.Topology;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.IntSummaryStatistics;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.HdrHistogram.Recorder;
import org.jspecify.annotations.Nullable;

/**
 * Drains backlogs into a commit group of real processes. The stand-in sites create the records that
 * the {@link LoadedStore} lacks; then some are disconnected and build backlogs while the others
 * send live writes. The time runs from the reconnection until every site has received its last
 * verdict through the feed.
 */
public final class CommitBenchmark {
  private static final int TRUNCATION_TIMEOUT_SECONDS = 600;

  /** Bounds the memory that one site's initial records take while they are uploaded. */
  private static final int MAX_INITIAL_ENTRIES = 512;

  private final CommitPlan plan;
  private final CommitGroup group;
  private final BenchmarkReport report;
  private final WriteSources sources;
  private final StandInFleet fleet;
  private final AnswerCheck check;
  private final Drain drain;
  private final List<RunningSite> sites;
  private final List<RunningSite> backlogSites;
  private final Recorder liveLatencyMicros = new Recorder(3);

  private CommitBenchmark(
      CommitPlan plan,
      CommitGroup group,
      BenchmarkReport report,
      StandInFleet fleet,
      LoadedStore store)
      throws IOException {
    this.plan = plan;
    this.group = group;
    this.report = report;
    this.fleet = fleet;
    sources = new WriteSources(plan);
    check = new AnswerCheck(report, fleet.getChunkFiles(), store);
    sites = fleet.startSites(plan.getTotalSiteCount(), sources);
    backlogSites = sites.subList(0, plan.siteCount());
    drain = new Drain(plan.drain(), group, fleet, backlogSites, report);
    report.putField("workload", plan.workload().name().toLowerCase(Locale.ROOT));
    report.putField("seed", plan.shape().seed());
    report.putField("sites", plan.siteCount());
    report.putField("writes", countBacklogWrites());
    if (plan.shape().isWarehouse()) {
      report.putField("loaded_records", store.getRecordCount());
      report.putField("body_share", plan.shape().bodyShare());
    }
    report.putField("processor_count", Runtime.getRuntime().availableProcessors());
  }

  /**
   * Starts a commit group on this machine, and measures it.
   *
   * @param storeDirectory where loaded stores are kept between runs, or null
   */
  public static BenchmarkReport runBenchmark(
      CommitPlan plan, LocalSetup setup, List<String> jvmOptions, @Nullable Path storeDirectory)
      throws IOException, InterruptedException {
    Path directory = setup.createDirectory("commit");
    Path backup =
        plan.shape().isWarehouse()
            ? new LoadedStore(plan.shape())
                .prepareBackup(storeDirectory == null ? directory : storeDirectory)
            : null;
    ProgressLog.printMessage("starting a commit group in " + directory);
    ClusterOptions options =
        setup
            .createOptions(directory.resolve("cluster"), plan.getTotalSiteCount())
            .setLoadedBackup(backup)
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
              cluster);
      benchmark = runLoad(plan, group, report, directory);
    }
    benchmark.checkAnswers(directory);
    if (benchmark.report.getViolationCount() == 0 && !setup.isEverythingKept()) {
      if (backup != null && storeDirectory == null) {
        DirectoryTrees.deleteTree(backup);
      }
      DirectoryTrees.deleteTree(
          setup.outputDirectory() == null ? directory : directory.resolve("cluster"));
    }
    return benchmark.report;
  }

  /**
   * Measures the running group of {@code topology}. It must have the freight procedures and the
   * sites of a local cluster, and no site node may ever have run. The warehouse workload needs a
   * group that was founded from its {@link LoadedStore}.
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
              new CommitGroup(topology, keys, httpClient, adminToken, null),
              report,
              directory);
      benchmark.checkAnswers(directory);
      return benchmark.report;
    }
  }

  private static CommitBenchmark runLoad(
      CommitPlan plan, CommitGroup group, BenchmarkReport report, Path directory)
      throws IOException, InterruptedException {
    LoadedStore store = new LoadedStore(plan.shape());
    checkLastRecordIsLoaded(plan.shape(), store, group);
    try (StandInFleet fleet =
            new StandInFleet(group, store, Files.createDirectory(getChunkDirectory(directory)));
        HeadquartersLoad headquarters = new HeadquartersLoad(group.createFleet())) {
      CommitBenchmark benchmark = new CommitBenchmark(plan, group, report, fleet, store);
      benchmark.runPhases(headquarters, directory.resolve("timeline.csv"));
      return benchmark;
    }
  }

  private static void checkLastRecordIsLoaded(
      WorkloadShape shape, LoadedStore store, CommitGroup group) {
    String site = WorkloadShape.getSiteName(shape.siteCount() - 1);
    LoadedRecords records = store.findRecords(site);
    if (records != null) {
      String path = "/v1/records/" + site + "/" + records.getPalletKey(shape.palletsPerSite() - 1);
      HttpResponse<String> response =
          group.fetchPath(group.topology().listCommitNodes().getFirst(), path + "?view=latest");
      if (response.statusCode() != 200) {
        throw new LoadException(
            "%s has status %d; found the group with `oxbow bench store`, from the store %s"
                .formatted(path, response.statusCode(), store.getName()));
      }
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
    ParallelTasks.runOnProcessors(backlogSites, this::sendWarmUpWrites);
    fleet.waitUntil(sites, site -> site.countTentativeEntries() == 0);
    backlogSites.forEach(site -> site.setConnected(false));
    for (RunningSite site : sites) {
      site.source().acknowledgeAllVerdicts();
      site.loop().execute(() -> site.network().setUplink(plan.uplink()));
    }
    buildBacklogs(0);
    ProgressLog.printMessage("starting the live load");
    List<LiveLoad> liveLoads =
        sites.subList(plan.siteCount(), sites.size()).stream()
            .filter(_ -> plan.liveWritesPerSecond() > 0)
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
      backlogSites.forEach(site -> site.setConnected(false));
      buildBacklogs(stormIndex);
      runStorm(stormIndex, timelineFile);
    }
    if (plan.measuresTransfers()) {
      new TransferBenchmark(group, report, liveLatencyMicros).measureTransfers();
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

  private void runStorm(int stormIndex, Path timelineFile)
      throws IOException, InterruptedException {
    long cutNanos = System.nanoTime();
    drain.measureOutage(plan.outage(), liveLatencyMicros);
    if (plan.isTruncated()) {
      awaitTruncation();
    }
    report.putField("outage_seconds", (System.nanoTime() - cutNanos) / 1e9);
    int[] earlierSnapshotCounts = countSnapshots().toArray();
    drain.drainBacklogs(countStormWrites(stormIndex), liveLatencyMicros, timelineFile);
    if (plan.isTruncated()) {
      reportSnapshots(earlierSnapshotCounts);
    }
  }

  private double countStormWrites(int stormIndex) {
    return backlogSites.stream().mapToDouble(site -> countStormWrites(site, stormIndex)).sum();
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

  private void sendWarmUpWrites(RunningSite site) {
    if (site.writes().warmUpCount() > 0) {
      acceptLaterWrites(site, site.writes().warmUpCount());
      site.source().compressState();
    }
  }

  private void buildBacklogs(int stormIndex) {
    ProgressLog.printMessage("building the backlogs");
    long earlierCount = countColdKeys();
    ParallelTasks.runOnProcessors(backlogSites, site -> buildBacklog(site, stormIndex));
    if (plan.shape().isWarehouse()) {
      report.putFigure(
          Figure.COLD_KEYS_PER_WRITE,
          (countColdKeys() - earlierCount) / countStormWrites(stormIndex));
    }
  }

  private long countColdKeys() {
    return backlogSites.stream().mapToLong(site -> site.source().getColdKeyCount()).sum();
  }

  private void acceptLaterWrites(RunningSite site, int writeCount) {
    site.source().restoreState();
    site.source().acknowledgeAllVerdicts();
    Iterator<WorkloadWrite> writes =
        Stream.generate(site.writes().laterWrites()::next).limit(writeCount).iterator();
    site.source().buildBlocks(writes, site.getCsn(), site::addBlock);
  }

  private void buildBacklog(RunningSite site, int stormIndex) {
    acceptLaterWrites(site, countStormWrites(site, stormIndex));
    if (stormIndex < plan.stormCount() - 1) {
      site.source().compressState();
    } else {
      site.source().discardState();
    }
  }

  private long countBacklogWrites() {
    return backlogSites.stream().mapToLong(site -> site.writes().backlogCount()).sum();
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
