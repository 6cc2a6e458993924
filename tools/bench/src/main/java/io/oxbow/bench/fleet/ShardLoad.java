package io.oxbow.bench.fleet;

import io.oxbow.bench.commit.LoadedStore;
import io.oxbow.bench.load.BacklogSampler;
import io.oxbow.bench.load.FinalAudit;
import io.oxbow.bench.load.Fleet;
import io.oxbow.bench.load.LoadDriver;
import io.oxbow.bench.load.ParallelTasks;
import io.oxbow.bench.load.SiteClient;
import io.oxbow.bench.measure.MeasurementFiles;
import io.oxbow.bench.measure.Measurements;
import io.oxbow.bench.measure.ResourceSampler;
import io.oxbow.bench.report.LoadFigures;
import io.oxbow.bench.scenario.LoadPlan;
import io.oxbow.bench.scenario.StormPlan;
import io.oxbow.bench.scenario.StormSteps;
import io.oxbow.checker.history.HistoryWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One load process of a fleet's storm. It drives every {@code shardCount}-th site, and fails before
 * the reconnection if the run can no longer give valid figures.
 *
 * @param store the records that the commit group was founded from, or null
 * @param maxDriverLag see {@link ScheduleCheck}
 */
public record ShardLoad(
    Fleet fleet,
    LoadPlan load,
    StormPlan storm,
    FleetSchedule schedule,
    int shardIndex,
    int shardCount,
    @Nullable LoadedStore store,
    Duration maxDriverLag) {
  /** Lets the machines' proxies cut before the backlog starts, despite clock offsets. */
  private static final double CUT_MARGIN_SECONDS = 1;

  public ShardLoad {
    if (shardIndex < 0 || shardIndex >= shardCount || shardCount > storm.siteCount()) {
      throw new IllegalArgumentException(
          "expected 0 <= shard < shards <= sites, but got %d, %d and %d"
              .formatted(shardIndex, shardCount, storm.siteCount()));
    }
  }

  /** Follows the schedule, and returns the history and measurement files that it wrote. */
  public List<Path> runShard(Path directory) throws IOException {
    Files.createDirectories(directory);
    Path historyFile = directory.resolve("load-" + shardIndex + HistoryWriter.FILE_SUFFIX);
    Path measurementFile = directory.resolve("load-" + shardIndex + MeasurementFiles.FILE_SUFFIX);
    List<Integer> siteIndexes =
        IntStream.iterate(
                shardIndex, index -> index < storm.siteCount(), index -> index + shardCount)
            .boxed()
            .toList();
    Measurements measurements = Measurements.createEmpty();
    long seed = load.shape().seed() + shardIndex;
    try (LoadDriver driver =
        new LoadDriver(fleet, load.threadCount(), seed, load.getRoundTripMicros(), historyFile)) {
      followSchedule(driver, new StormSteps(driver, load, storm, siteIndexes), measurements);
      new FinalAudit(driver, partition -> store == null ? null : store.findRecords(partition))
          .completeHistory(siteIndexes, StormSteps.REFETCHED_VERDICT_COUNT);
      measurements.mergeMeasurements(driver.collectMeasurements());
    }
    MeasurementFiles.writeMeasurements(measurementFile, measurements);
    return List.of(historyFile, measurementFile);
  }

  private void followSchedule(LoadDriver driver, StormSteps steps, Measurements measurements) {
    FleetSchedule.awaitStep("the initial data", schedule.getLoadMicros(), measurements);
    if (store == null) {
      steps.loadInitialData();
    } else {
      steps.completeLoadedStore();
    }
    try (var _ = new BacklogSampler(driver, driver.getClients());
        ResourceSampler resources =
            new ResourceSampler(
                () -> Map.of(ProcessHandle.current().pid(), LoadFigures.DRIVER_ROLE))) {
      FleetSchedule.awaitStep("the warm-up", schedule.getWarmupMicros(), measurements);
      steps.startForeground();
      FleetSchedule.awaitStep("the cut", schedule.getCutMicros(), measurements);
      ScheduleCheck.checkPunctuality(measurements);
      ScheduleCheck.checkDriverLag(
          driver.collectMeasurements(), schedule.getCutMicros(), maxDriverLag);
      steps.beginOutage();
      if (storm.backlog() > 0 && storm.cutSiteCount() > 0) {
        driver.sleepSeconds(CUT_MARGIN_SECONDS);
        steps.buildBacklog(schedule.getHealMicros());
        ScheduleCheck.checkBacklog(steps.getSmallestBacklog(), storm.backlog());
        steps.resumeForeground();
      }
      FleetSchedule.awaitStep("the reconnection", schedule.getHealMicros(), measurements);
      resources.resetCpuTime();
      CompletableFuture<StormSteps> healing =
          ParallelTasks.startTask(
              () -> {
                steps.healSites(schedule.getHealMicros(), _ -> {});
                return steps;
              });
      // Every shard stops at the same time, which the final comparison of replicas relies on.
      driver.sleepUntil(schedule.getEndMicros());
      driver.getClients().forEach(SiteClient::stopForeground);
      driver.beginPhase("unmeasured");
      driver.stopHeadquartersWrites();
      measurements.resources().putAll(resources.measureUse());
      ParallelTasks.awaitResult(healing).countUploadedWrites();
    }
  }
}
