package io.oxbow.bench.commit;

import io.oxbow.bench.commit.BlockSource.StampedBlock;
import io.oxbow.bench.load.LoadException;
import io.oxbow.bench.load.ProgressLog;
import io.oxbow.bench.measure.Measurements.ResourceUse;
import io.oxbow.bench.measure.ResourceSampler;
import io.oxbow.bench.report.BenchmarkReport;
import io.oxbow.bench.report.Figure;
import io.oxbow.bench.scenario.DirectoryTrees;
import io.oxbow.bench.scenario.LocalSetup;
import io.oxbow.bench.workload.WorkloadShape;
import io.oxbow.client.http.CertificateTrust;
import io.oxbow.cluster.ClusterNames;
import io.oxbow.cluster.ClusterOptions;
import io.oxbow.cluster.LocalCluster;
import io.oxbow.cluster.fleet.KeyDirectory;
import io.oxbow.engine.Catalog;
import io.oxbow.engine.PartitionSet;
import io.oxbow.engine.RecordKey;
import io.oxbow.engine.SiteRecord;
import io.oxbow.freight.FreightPack;
import io.oxbow.runtime.Environment;
import io.oxbow.runtime.EventLoop;
import io.oxbow.server.config.Topology;
import java.io.IOException;
import java.net.http.HttpClient;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/**
 * Drains prepared backlogs into a commit group of real processes. The time runs from the first
 * backlog block until every site has received its last verdict through the feed.
 */
public final class CommitBenchmark {
  private static final long STALL_TIMEOUT_SECONDS = 60;
  private static final String COMMIT_ROLE = "commit";
  private static final String DRIVER_ROLE = "driver";

  private final CommitPlan plan;
  private final BenchmarkReport report = new BenchmarkReport("commit");
  private final WriteSources sources;
  private final List<PreparedSite> prepared;
  private final long wireBytes;
  private final List<RunningSite> sites = new ArrayList<>();
  private final Recorder liveLatencyMicros = new Recorder(3);

  private record PreparedSite(
      int index,
      BlockSource source,
      int initialCount,
      int backlogCount,
      List<StampedBlock> initialBlocks,
      List<StampedBlock> backlogBlocks) {

    String getName() {
      return WorkloadShape.getSiteName(index);
    }

    void buildBacklog() {
      backlogBlocks.addAll(source.buildBlocks(backlogCount));
      source.discardState();
    }
  }

  private record RunningSite(
      PreparedSite prepared, EventLoop loop, StandInSite site, LiveLoad live) {}

  private CommitBenchmark(CommitPlan plan) {
    this.plan = plan;
    sources = new WriteSources(plan);
    prepared = prepareSites();
    wireBytes =
        prepared.stream()
            .flatMap(site -> site.backlogBlocks().stream())
            .mapToLong(each -> each.block().getSerializedSize())
            .sum();
  }

  /** Starts a commit group on this machine, and measures it. */
  public static BenchmarkReport runBenchmark(
      CommitPlan plan, LocalSetup setup, List<String> jvmOptions)
      throws IOException, InterruptedException {
    Path directory = setup.createDirectory("commit");
    ProgressLog.printMessage("building the backlogs with seed " + plan.seed());
    CommitBenchmark benchmark = new CommitBenchmark(plan);
    ProgressLog.printMessage("starting a commit group in " + directory);
    ClusterOptions options =
        setup
            .createOptions(directory.resolve("cluster"), plan.getTotalSiteCount())
            .setSitesStarted(false)
            .setLinksProxied(false);
    for (String option : jvmOptions) {
      int separatorIndex = option.startsWith("-") ? -1 : option.indexOf('=');
      options.addJvmOption(
          separatorIndex < 0 ? ClusterNames.HEADQUARTERS : option.substring(0, separatorIndex),
          option.substring(separatorIndex + 1));
    }
    try (LocalCluster cluster = LocalCluster.start(options)) {
      KeyDirectory keys =
          cluster.getCaCertificateFile().map(Path::getParent).map(KeyDirectory::new).orElse(null);
      benchmark.runLoad(
          new CommitGroup(
              cluster.getTopology(),
              keys,
              cluster.getHttpClient(),
              cluster.getAdminToken(),
              cluster.getProcessIds().values()),
          directory);
    }
    benchmark.checkAnswers();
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
      ProgressLog.printMessage("building the backlogs with seed " + plan.seed());
      CommitBenchmark benchmark = new CommitBenchmark(plan);
      benchmark.runLoad(
          new CommitGroup(topology, keys, httpClient, adminToken, List.of()), directory);
      benchmark.checkAnswers();
      return benchmark.report;
    }
  }

  private List<PreparedSite> prepareSites() {
    Catalog catalog =
        FreightPack.createCatalog(
            IntStream.range(0, plan.getTotalSiteCount())
                .mapToObj(CommitBenchmark::createSiteRecord)
                .toList());
    Map<RecordKey, byte[]> sharedRecords = new ConcurrentHashMap<>();
    // A backlog that reads no shared record is built at once, which frees its site's state early.
    boolean sharesRecords = plan.workload() == CommitPlan.Workload.STANDARD;
    List<PreparedSite> result =
        IntStream.range(0, plan.getTotalSiteCount())
            .parallel()
            .mapToObj(
                index -> {
                  WriteSources.Source writes = sources.openSource(index);
                  String name = WorkloadShape.getSiteName(index);
                  BlockSource source =
                      new BlockSource(name, index + 1L, catalog, writes.writes(), sharedRecords);
                  List<StampedBlock> initial = source.buildBlocks(writes.initialCount());
                  source.publishSharedRecords();
                  PreparedSite site =
                      new PreparedSite(
                          index,
                          source,
                          writes.initialCount(),
                          writes.backlogCount(),
                          initial,
                          new ArrayList<>());
                  if (!sharesRecords && index < plan.siteCount()) {
                    site.buildBacklog();
                  }
                  return site;
                })
            .toList();
    if (sharesRecords) {
      result.subList(0, plan.siteCount()).parallelStream().forEach(PreparedSite::buildBacklog);
    }
    return result;
  }

  private static SiteRecord createSiteRecord(int index) {
    String name = WorkloadShape.getSiteName(index);
    PartitionSet partitions =
        new PartitionSet(
            List.of(name, WorkloadShape.getRegionName(index), WorkloadShape.GLOBAL_PARTITION));
    return new SiteRecord(name, name, partitions, partitions, 0);
  }

  private void runLoad(CommitGroup group, Path directory) throws IOException, InterruptedException {
    SiteEnvironments environments = new SiteEnvironments(group);
    try {
      startSites(group.listMemberNames(), environments);
      drainBacklogs(group, directory.resolve("timeline.csv"));
    } finally {
      environments.stop();
    }
  }

  private void drainBacklogs(CommitGroup group, Path timelineFile) throws IOException {
    ProgressLog.printMessage("creating the records");
    List<RunningSite> liveSites = sites.subList(plan.siteCount(), sites.size());
    uploadAndWait(liveSites, PreparedSite::initialBlocks);
    // A backlog arrives at a group that is already serving live sites.
    liveSites.forEach(running -> running.loop().execute(running.live()::start));
    List<RunningSite> backlogSites = sites.subList(0, plan.siteCount());
    uploadAndWait(backlogSites, PreparedSite::initialBlocks);
    ProgressLog.printMessage("draining the backlogs");
    Map<Long, String> roles = new HashMap<>();
    roles.put(ProcessHandle.current().pid(), DRIVER_ROLE);
    group.processIds().forEach(processId -> roles.put(processId, COMMIT_ROLE));
    MemberCounters countersBefore = MemberCounters.fetchCounters(group);
    long feedBytesBefore = countFeedBytes();
    try (ResourceSampler resources = new ResourceSampler(() -> roles)) {
      resources.resetCpuTime();
      long startNanos = System.nanoTime();
      DrainTimeline timeline =
          new DrainTimeline(timelineFile, this::findHighestCsn, liveLatencyMicros);
      double seconds;
      try (timeline) {
        uploadAndWait(backlogSites, PreparedSite::backlogBlocks);
        seconds = (System.nanoTime() - startNanos) / 1e9;
      }
      Map<String, ResourceUse> use = resources.measureUse();
      Map<RunningSite, Long> lastTimestamps = new HashMap<>();
      for (RunningSite running : liveSites) {
        lastTimestamps.put(
            running, CompletableFuture.supplyAsync(running.live()::stop, running.loop()).join());
      }
      waitUntil(
          sites,
          each -> each.site().getCommittedTimestamp() >= lastTimestamps.getOrDefault(each, 0L));
      long finalCsn = findHighestCsn();
      waitUntil(sites, each -> each.site().getCsn() >= finalCsn);
      reportFigures(
          seconds, timeline.getTotalLatencyMicros(), use, countFeedBytes() - feedBytesBefore);
      try {
        MemberCounters.fetchCounters(group).reportSince(countersBefore, report);
      } catch (CompletionException | LoadException e) {
        // The run has failed, but its answers can still be checked.
        report.addViolation(
            "a member's metrics are unavailable after the drain: " + e.getMessage());
      }
    }
  }

  private void startSites(List<String> members, SiteEnvironments environments) {
    List<String> keptPartitions = new ArrayList<>();
    for (PreparedSite site : prepared) {
      List<String> kept =
          new ArrayList<>(createSiteRecord(site.index()).subscriptions().getNames());
      kept.removeAll(keptPartitions);
      keptPartitions.addAll(kept);
      Environment environment = environments.createEnvironment(site.getName());
      EventLoop loop = environment.getMainLoop();
      StandInSite standIn =
          new StandInSite(
              environment, site.getName(), site.index() + 1L, members, site.index(), kept);
      LiveLoad live =
          new LiveLoad(loop, standIn, site.source(), plan.liveWritesPerSecond(), liveLatencyMicros);
      sites.add(new RunningSite(site, loop, standIn, live));
    }
  }

  /** Hands the selected blocks over to their sites, which free them as they commit. */
  private static void uploadAndWait(
      List<RunningSite> uploaders, Function<PreparedSite, List<StampedBlock>> selectBlocks) {
    Map<StandInSite, Long> lastTimestamps = new HashMap<>();
    for (RunningSite running : uploaders) {
      List<StampedBlock> blocks = selectBlocks.apply(running.prepared());
      lastTimestamps.put(running.site(), blocks.isEmpty() ? 0 : blocks.getLast().timestamp());
      running
          .loop()
          .execute(
              () -> {
                running.site().addBlocks(blocks);
                blocks.clear();
              });
    }
    waitUntil(
        uploaders,
        each ->
            each.site().getCommittedTimestamp() >= lastTimestamps.getOrDefault(each.site(), 0L));
  }

  /** Waits for {@code condition} at each awaited site, and fails if the feed stalls. */
  private static void waitUntil(List<RunningSite> awaited, Predicate<RunningSite> condition) {
    for (RunningSite running : awaited) {
      long progressNanos = System.nanoTime();
      for (long timestamp = 0; !condition.test(running); ) {
        if (running.site().getCommittedTimestamp() != timestamp) {
          timestamp = running.site().getCommittedTimestamp();
          progressNanos = System.nanoTime();
        }
        if (running.site().isTruncated()) {
          throw new LoadException(
              running.prepared().getName() + " fell behind the log; raise log.retention_bytes");
        }
        if (System.nanoTime() - progressNanos > TimeUnit.SECONDS.toNanos(STALL_TIMEOUT_SECONDS)) {
          throw new LoadException(
              running.prepared().getName() + " got no verdict for " + STALL_TIMEOUT_SECONDS + " s");
        }
        LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(1));
      }
    }
  }

  private long findHighestCsn() {
    return sites.stream().mapToLong(each -> each.site().getCsn()).max().orElseThrow();
  }

  private long countFeedBytes() {
    return sites.stream().mapToLong(running -> running.site().getReceivedBytes()).sum();
  }

  private void reportFigures(
      double seconds, Histogram latencyMicros, Map<String, ResourceUse> use, long feedBytes) {
    double writeCount = prepared.stream().mapToLong(PreparedSite::backlogCount).sum();
    report.putField("workload", plan.workload().name().toLowerCase(Locale.ROOT));
    report.putField("seed", plan.seed());
    report.putField("sites", plan.siteCount());
    report.putField("writes", (long) writeCount);
    report.putField("processor_count", Runtime.getRuntime().availableProcessors());
    report.putFigure(Figure.HEAL_SECONDS, seconds);
    report.putFigure(Figure.VERDICTS_PER_SECOND, writeCount / seconds);
    if (latencyMicros.getTotalCount() > 0) {
      report.putField("live_verdict_p50_ms", latencyMicros.getValueAtPercentile(50) / 1e3);
      report.putFigure(Figure.LIVE_VERDICT_P99_MS, latencyMicros.getValueAtPercentile(99) / 1e3);
    }
    report.putFigure(Figure.WIRE_BYTES_PER_WRITE, wireBytes / writeCount);
    report.putField("feed_bytes_per_write", feedBytes / writeCount);
    report.putField(
        "driver_cpu_seconds", Objects.requireNonNull(use.get(DRIVER_ROLE)).cpuSeconds());
    ResourceUse members = use.get(COMMIT_ROLE);
    if (members != null) {
      report.putFigure(Figure.CPU_SECONDS, members.cpuSeconds());
      report.putFigure(Figure.MAX_RSS_BYTES, members.maxRssBytes());
    }
  }

  private void checkAnswers() {
    ProgressLog.printMessage("checking every verdict and record");
    AnswerCheck check = new AnswerCheck(report, plan.workload() == CommitPlan.Workload.STANDARD);
    for (RunningSite running : sites) {
      PreparedSite site = running.prepared();
      check.addSite(
          site.getName(),
          sources.openSource(site.index()).writes(),
          (long) site.initialCount() + site.backlogCount() + running.live().getWriteCount(),
          running
              .site()
              .getChunksByPartition()
              .getOrDefault(Catalog.getSetPartition(site.getName()), List.of()));
    }
    check.checkVerdicts();
    sites.parallelStream()
        .flatMap(running -> running.site().getChunksByPartition().entrySet().stream())
        .filter(kept -> !kept.getKey().startsWith("_"))
        .forEach(kept -> check.checkRecords(kept.getKey(), kept.getValue()));
    report.putField("rejected_ratio", check.getRejectedRatio());
  }
}
