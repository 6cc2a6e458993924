package io.oxbow.bench.commit;

import io.oxbow.bench.load.ParallelTasks;
import io.oxbow.bench.load.ProgressLog;
import io.oxbow.bench.measure.Measurements.ResourceUse;
import io.oxbow.bench.measure.ResourceSampler;
import io.oxbow.bench.report.BenchmarkReport;
import io.oxbow.bench.report.Figure;
import io.oxbow.cluster.proxy.UplinkTraffic;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/**
 * Measures outages and the drains that follow them. Each one's figures replace those of the
 * previous one in the report. One thread uses it.
 */
final class Drain {
  private static final String COMMIT_ROLE = "commit";
  private static final String WITNESS_ROLE = "witness";
  private static final String DRIVER_ROLE = "driver";
  private static final Duration COMPACTION_POLL_INTERVAL = Duration.ofSeconds(1);

  private final DrainPlan plan;
  private final CommitGroup group;
  private final StandInFleet fleet;
  private final List<RunningSite> backlogSites;
  private final BenchmarkReport report;
  private final List<Double> healSeconds = new ArrayList<>();
  private final List<Double> compactionSeconds = new ArrayList<>();
  private int unsettledStormCount;

  /** The members' work under the live load alone. */
  private MemberCounters liveWork = new MemberCounters(Map.of(), 1);

  Drain(
      DrainPlan plan,
      CommitGroup group,
      StandInFleet fleet,
      List<RunningSite> backlogSites,
      BenchmarkReport report) {
    this.plan = plan;
    this.group = group;
    this.fleet = fleet;
    this.backlogSites = backlogSites;
    this.report = report;
  }

  /** Waits for {@code outage}, and measures the live writes in its second half. */
  void measureOutage(Duration outage, Recorder liveLatencyMicros) throws InterruptedException {
    Thread.sleep(outage.dividedBy(2));
    MemberCounters before = MemberCounters.fetchCounters(group);
    long startCsn = fleet.findHighestCsn();
    liveLatencyMicros.reset();
    Thread.sleep(outage.dividedBy(2));
    long writeCount = fleet.findHighestCsn() - startCsn;
    Histogram latencyMicros = liveLatencyMicros.getIntervalHistogram();
    liveWork = MemberCounters.fetchCounters(group).subtractCounters(before);
    if (latencyMicros.getTotalCount() > 0 && writeCount > 0) {
      report.putField("outage_verdicts_per_second", writeCount / liveWork.seconds());
      report.putField("outage_verdict_p50_ms", latencyMicros.getValueAtPercentile(50) / 1e3);
      report.putField("outage_verdict_p99_ms", latencyMicros.getValueAtPercentile(99) / 1e3);
      liveWork.reportCosts("live", (double) writeCount, report);
    }
  }

  /** Reconnects the sites, whose backlogs have {@code writeCount} writes together. */
  void drainBacklogs(double writeCount, Recorder liveLatencyMicros, Path timelineFile)
      throws IOException, InterruptedException {
    ProgressLog.printMessage("draining the backlogs");
    Map<Long, String> roles = group.findProcessRoles();
    roles.put(ProcessHandle.current().pid(), DRIVER_ROLE);
    MemberCounters countersBefore = MemberCounters.fetchCounters(group);
    UplinkTraffic trafficBefore = sumBacklogTraffic();
    MemberCounters countersAfter;
    try (ResourceSampler resources = new ResourceSampler(() -> roles)) {
      resources.resetCpuTime();
      var _ = fleet.takeMaxPauseNanos();
      long[] loopNanosBefore = fleet.listLoopCpuNanos();
      long startCsn = fleet.findHighestCsn();
      long startNanos = System.nanoTime();
      DrainTimeline timeline =
          new DrainTimeline(timelineFile, fleet::findHighestCsn, liveLatencyMicros);
      CompletableFuture<Void> drainEnd = new CompletableFuture<>();
      CompletableFuture<Void> fault = scheduleFault(drainEnd);
      double seconds;
      try (timeline;
          LogConsumers consumers = new LogConsumers(group, plan.logConsumerCount())) {
        List<SiteHeal> heals = healSites(startNanos);
        seconds = (System.nanoTime() - startNanos) / 1e9;
        healSeconds.add(heals.stream().mapToDouble(SiteHeal::getHealSeconds).max().orElseThrow());
        SiteHeal.reportPhases(heals, report, timelineFile.resolveSibling("sites.csv"));
        if (plan.logConsumerCount() > 0) {
          report.putField("log_consumed_writes_per_second", consumers.getWriteCount() / seconds);
        }
      } finally {
        drainEnd.complete(null);
      }
      double verdictCount = (double) (fleet.findHighestCsn() - startCsn);
      UplinkTraffic traffic = sumBacklogTraffic().subtractTraffic(trafficBefore);
      reportHealTime(timeline.getTotalLatencyMicros());
      report.putField("drain_seconds", seconds);
      report.putFigure(Figure.VERDICTS_PER_SECOND, writeCount / seconds);
      report.putField("total_verdicts_per_second", verdictCount / seconds);
      reportLatency(timeline.getTotalLatencyMicros());
      report.putFigure(Figure.WIRE_BYTES_PER_WRITE, traffic.sentBytes() / writeCount);
      report.putFigure(Figure.DOWNLOAD_BYTES_PER_WRITE, traffic.receivedBytes() / writeCount);
      report.putField("driver_max_pause_ms", fleet.takeMaxPauseNanos() / 1e6);
      long[] loopNanos = fleet.listLoopCpuNanos();
      report.putField(
          "driver_loop_busy_ratio",
          IntStream.range(0, loopNanos.length)
              .mapToObj(index -> (loopNanos[index] - loopNanosBefore[index]) / 1e9 / seconds)
              .toList());
      reportResources(resources.measureUse());
      ParallelTasks.awaitResult(fault);
      countersAfter = MemberCounters.fetchCounters(group);
      countersAfter.reportSince(countersBefore, verdictCount, report);
    }
    if (plan.settleTime().isPositive()) {
      Path file = timelineFile.resolveSibling("settle-" + timelineFile.getFileName());
      try (var _ = new DrainTimeline(file, fleet::findHighestCsn, liveLatencyMicros)) {
        measureCompaction(countersBefore);
      }
      MemberCounters settled = MemberCounters.fetchCounters(group);
      settled
          .subtractCounters(countersAfter)
          .subtractRates(liveWork)
          .reportCosts("deferred", writeCount, report);
      settled.reportGauges("settled_", report);
    }
  }

  /** Waits for the settle time, and reports when the members had compacted the drain's files. */
  private void measureCompaction(MemberCounters beforeDrain) throws InterruptedException {
    long startNanos = System.nanoTime();
    long endNanos = startNanos + plan.settleTime().toNanos();
    Set<String> compactingNames = new TreeSet<>(beforeDrain.valuesByMember().keySet());
    while (!compactingNames.isEmpty() && System.nanoTime() < endNanos) {
      Thread.sleep(COMPACTION_POLL_INTERVAL);
      compactingNames.retainAll(
          MemberCounters.fetchCounters(group).listCompactingMembers(beforeDrain));
    }
    compactionSeconds.add((System.nanoTime() - startNanos) / 1e9);
    ProgressLog.printMessage(
        String.format(
            Locale.ROOT,
            "%s after %.0f s",
            compactingNames.isEmpty() ? "compacted" : compactingNames + " still compacting",
            compactionSeconds.getLast()));
    unsettledStormCount += compactingNames.isEmpty() ? 0 : 1;
    report.putField("storm_compaction_seconds", List.copyOf(compactionSeconds));
    report.putField("unsettled_storms", unsettledStormCount);
    Thread.sleep(Duration.ofNanos(Math.max(0, endNanos - System.nanoTime())));
  }

  private CompletableFuture<Void> scheduleFault(CompletableFuture<Void> drainEnd) {
    MemberFault fault = plan.fault();
    return fault == null
        ? CompletableFuture.allOf()
        : fault.scheduleFault(Objects.requireNonNull(group.localCluster()), drainEnd);
  }

  private List<SiteHeal> healSites(long startNanos) {
    List<SiteHeal> heals = new ArrayList<>();
    for (RunningSite site : backlogSites) {
      Duration delay = plan.spread().multipliedBy(site.index()).dividedBy(backlogSites.size());
      SiteHeal heal = new SiteHeal(site, startNanos + delay.toNanos());
      heals.add(heal);
      site.loop()
          .execute(
              () -> {
                site.standIn().setCommitListener(heal::recordCommit);
                site.loop().schedule(delay.toMillis(), () -> site.standIn().setConnected(true));
              });
    }
    fleet.waitUntil(backlogSites, site -> site.countTentativeEntries() == 0);
    for (RunningSite site : backlogSites) {
      CompletableFuture.runAsync(() -> site.standIn().setCommitListener(_ -> {}), site.loop())
          .join();
    }
    return heals;
  }

  private void reportHealTime(Histogram latencyMicros) {
    ProgressLog.printMessage(
        String.format(
            Locale.ROOT,
            "healed in %.1f s, with a live verdict p99 of %.0f ms",
            healSeconds.getLast(),
            latencyMicros.getValueAtPercentile(99) / 1e3));
    report.putFigure(Figure.HEAL_SECONDS, healSeconds.getLast());
    report.putField("storm_heal_seconds", List.copyOf(healSeconds));
  }

  private UplinkTraffic sumBacklogTraffic() {
    return UplinkTraffic.sumTraffic(backlogSites.stream().map(site -> site.network().getTraffic()));
  }

  private void reportLatency(Histogram latencyMicros) {
    if (latencyMicros.getTotalCount() > 0) {
      report.putField("live_verdict_p50_ms", latencyMicros.getValueAtPercentile(50) / 1e3);
      report.putFigure(Figure.LIVE_VERDICT_P99_MS, latencyMicros.getValueAtPercentile(99) / 1e3);
      report.putField("live_verdict_max_ms", latencyMicros.getMaxValue() / 1e3);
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
}
