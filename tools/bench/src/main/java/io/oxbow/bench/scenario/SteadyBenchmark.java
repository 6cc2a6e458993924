package io.oxbow.bench.scenario;

import io.oxbow.bench.load.BacklogSampler;
import io.oxbow.bench.load.ClientKind;
import io.oxbow.bench.load.LoadDriver;
import io.oxbow.bench.load.LoadException;
import io.oxbow.bench.load.ProgressLog;
import io.oxbow.bench.load.SiteClient;
import io.oxbow.bench.measure.LatencyKind;
import io.oxbow.bench.measure.Measurements;
import io.oxbow.bench.measure.WallClock;
import io.oxbow.bench.report.BenchmarkReport;
import io.oxbow.bench.report.Figure;
import io.oxbow.bench.report.LoadFigures;
import io.oxbow.bench.workload.SiteWorkload;
import io.oxbow.bench.workload.WorkloadShape;
import io.oxbow.cluster.LocalCluster;
import io.oxbow.cluster.proxy.UplinkTraffic;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Measures latency at peak load, the wait that a failed node causes, and one site's capacity. */
public record SteadyBenchmark(LoadPlan load, Duration duration, Set<Part> parts)
    implements LocalRun.Script {
  /** The measurements of a run, in the order in which they are taken. */
  public enum Part {
    PEAK,
    KILL,
    PAUSE,
    CAPACITY
  }

  private static final String PEAK_PHASE = "peak";
  private static final double FAULT_SECONDS = 5;
  private static final Duration READY_TIMEOUT = Duration.ofMinutes(2);
  private static final int SINGLE_WRITE_CLIENTS = 128;
  private static final int BATCH_CLIENTS = 8;
  private static final int PALLETS_PER_CAPACITY_CLIENT = 200;
  private static final double CAPACITY_WARMUP_SECONDS = 10;
  private static final double CAPACITY_SECONDS = 5;
  private static final double MEGABITS_PER_BYTE = 8e-6;
  private static final int SYNC_SAMPLE_COUNT = 201;
  private static final int SYNC_BYTES = 4_096;

  @Override
  public void runScript(LocalRun run) throws IOException {
    LoadDriver driver = run.getDriver();
    LocalCluster cluster = run.getCluster();
    run.getReport().putField("fdatasync_p50_ms", measureSyncMillis(run.getDirectory()));
    StormPlan noStorm = new StormPlan(load.shape().siteCount(), 0, 0, 0, Duration.ZERO);
    StormSteps steps = new StormSteps(driver, load, noStorm, run.getSiteIndexes());
    steps.loadInitialData();
    try (var _ = new BacklogSampler(driver, driver.getClients())) {
      steps.startForeground();
      driver.sleepSeconds(load.warmupSeconds());
      if (parts.contains(Part.PEAK)) {
        measurePeak(run);
      }
      if (parts.contains(Part.KILL)) {
        measureFault(run, "kill", cluster::kill, cluster::restart);
      }
      if (parts.contains(Part.PAUSE)) {
        measureFault(run, "pause", cluster::pause, cluster::resume);
      }
      if (parts.contains(Part.CAPACITY)) {
        measureCapacity(run);
      }
    }
  }

  private void measurePeak(LocalRun run) {
    ProgressLog.printMessage("measuring peak load");
    double seconds = duration.toMillis() / 1e3;
    run.beginMeasurement();
    run.getDriver().beginPhase(PEAK_PHASE);
    run.getDriver().sleepSeconds(seconds);
    Measurements measurements = run.endMeasurement();
    long verdictCount =
        measurements.getLatency(PEAK_PHASE, LatencyKind.LIVE_VERDICT).getSampleCount();
    run.getReport().putFigure(Figure.VERDICTS_PER_SECOND, verdictCount / seconds);
    LoadFigures.putLatency(run.getReport(), measurements, PEAK_PHASE);
  }

  /** Fails the node that the busiest site's scanners prefer. The phase includes its return. */
  private static void measureFault(
      LocalRun run, String name, Consumer<String> fault, Consumer<String> repair) {
    LoadDriver driver = run.getDriver();
    String node = run.getCluster().getNodes(WorkloadShape.getSiteName(0)).getFirst().name();
    ProgressLog.printMessage("measuring a " + name + " of " + node);
    driver.beginPhase(name);
    fault.accept(node);
    driver.sleepSeconds(FAULT_SECONDS);
    repair.accept(node);
    run.getCluster().waitUntilReady(node, READY_TIMEOUT);
    driver.sleepSeconds(FAULT_SECONDS);
    driver.beginPhase("after_" + name);
    Measurements measurements = driver.collectMeasurements();
    double maxWaitMillis =
        Math.max(
            measurements.getLatency(name, LatencyKind.ACK).getPercentileMillis(100),
            measurements.getLatency(name, LatencyKind.READ).getPercentileMillis(100));
    run.getReport().putField(name + "_max_wait_ms", maxWaitMillis);
    run.getReport().putField(name + "_phase", LoadFigures.describePhase(measurements, name));
  }

  private void measureCapacity(LocalRun run) {
    ProgressLog.printMessage("measuring one site's capacity");
    LoadDriver driver = run.getDriver();
    driver.getClients().forEach(SiteClient::stopForeground);
    WorkloadShape standard = load.shape();
    WorkloadShape shape =
        new WorkloadShape(
            standard.seed(),
            standard.siteCount(),
            1,
            PALLETS_PER_CAPACITY_CLIENT,
            standard.skusPerSite(),
            standard.sharedRecordCount(),
            standard.sharedRatio(),
            standard.isWarehouse(),
            standard.recordSeed(),
            standard.bodyShare());
    List<SiteClient> clients =
        IntStream.rangeClosed(1, SINGLE_WRITE_CLIENTS)
            .mapToObj(stream -> SiteWorkload.createStream(shape, 0, stream))
            .map(
                workload ->
                    driver.addClient(WorkloadShape.getSiteName(0), ClientKind.BULK, workload))
            .toList();
    driver.loadInitialData(clients);
    clients.forEach(client -> client.setVerdictsFollowed(false));
    measureRate(run, "single", clients, 1);
    measureRate(run, "batched", clients.subList(0, BATCH_CLIENTS), SiteClient.MAX_BATCH_WRITES);
  }

  /** Reports the acknowledged writes per second of closed-loop clients, and the uplink's load. */
  private static void measureRate(
      LocalRun run, String name, List<SiteClient> clients, int batchSize) {
    LoadDriver driver = run.getDriver();
    long deadlineMicros =
        WallClock.getMicros() + WallClock.toMicros(CAPACITY_WARMUP_SECONDS + CAPACITY_SECONDS);
    clients.forEach(
        client ->
            client.startBulkLoad(
                SiteWorkload::nextWrite, Long.MAX_VALUE, batchSize, deadlineMicros));
    driver.sleepSeconds(CAPACITY_WARMUP_SECONDS);
    ProgressLog.printMessage("measuring requests of " + batchSize + " writes");
    UplinkTraffic initialTraffic = fetchUplinkTraffic(run);
    long startMicros = WallClock.getMicros();
    long initialCount = countAcknowledgements(clients);
    driver.sleepUntil(deadlineMicros);
    long count = countAcknowledgements(clients) - initialCount;
    double seconds = WallClock.toSeconds(WallClock.getMicros() - startMicros);
    UplinkTraffic traffic = fetchUplinkTraffic(run);
    if (!driver.awaitAcknowledgements(clients)) {
      throw new LoadException("the site stopped acknowledging batches of " + batchSize);
    }
    BenchmarkReport report = run.getReport();
    report.putField(name + "_writes_per_second", count / seconds);
    report.putField(
        name + "_sent_mbit_per_second",
        (traffic.sentBytes() - initialTraffic.sentBytes()) * MEGABITS_PER_BYTE / seconds);
    report.putField(
        name + "_received_mbit_per_second",
        (traffic.receivedBytes() - initialTraffic.receivedBytes()) * MEGABITS_PER_BYTE / seconds);
  }

  private static UplinkTraffic fetchUplinkTraffic(LocalRun run) {
    return Objects.requireNonNull(
        run.getCluster().getUplinkTraffic().get(WorkloadShape.getSiteName(0)));
  }

  private static long countAcknowledgements(List<SiteClient> clients) {
    return clients.stream().mapToLong(client -> client.getProgress().acknowledgedCount()).sum();
  }

  /** Returns the median time to overwrite and sync one block, the floor of an acknowledgement. */
  private static double measureSyncMillis(Path directory) throws IOException {
    long[] micros = new long[SYNC_SAMPLE_COUNT];
    try (FileChannel channel =
        FileChannel.open(
            directory.resolve("sync-probe"),
            StandardOpenOption.CREATE_NEW,
            StandardOpenOption.WRITE,
            StandardOpenOption.DELETE_ON_CLOSE)) {
      for (int index = 0; index < micros.length; index++) {
        long startMicros = WallClock.getMicros();
        channel.write(ByteBuffer.allocate(SYNC_BYTES), 0);
        channel.force(false);
        micros[index] = WallClock.getMicros() - startMicros;
      }
    }
    Arrays.sort(micros);
    return micros[micros.length / 2] / 1e3;
  }
}
