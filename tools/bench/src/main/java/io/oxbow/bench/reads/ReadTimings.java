package io.oxbow.bench.reads;

import io.oxbow.api.Protocol;
import io.oxbow.api.WriteReply;
import io.oxbow.bench.load.LoadException;
import io.oxbow.bench.load.ParallelTasks;
import io.oxbow.bench.measure.WallClock;
import io.oxbow.bench.report.BenchmarkReport;
import io.oxbow.bench.scenario.DirectoryTrees;
import io.oxbow.bench.totals.ConstantStock;
import io.oxbow.client.FleetQuery;
import io.oxbow.client.FleetReader;
import io.oxbow.client.Freight;
import io.oxbow.client.IndexRange;
import io.oxbow.client.OxbowClient;
import io.oxbow.client.ProcedureCall;
import io.oxbow.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Times each read across partitions, and a site's verdicts beside the largest. It checks the
 * answers.
 */
final class ReadTimings {
  static final String ITEM_PREFIX = "stock/item-";

  private static final int CALL_COUNT = 300;
  private static final int RECORDS_PER_WRITE = 1000;
  private static final int UNIT_COUNT = 100;
  private static final int ROUND_COUNT = 3;
  private static final double ROUND_SECONDS = 5;
  private static final long PROBE_INTERVAL_MICROS = 40_000;

  private final LocalCluster cluster;
  private final ReadsPlan plan;
  private final BenchmarkReport report;
  private final SplittableRandom random;
  private final OxbowClient admin;
  private final Map<String, List<Double>> millisByCall = new LinkedHashMap<>();

  ReadTimings(
      LocalCluster cluster, ReadsPlan plan, BenchmarkReport report, SplittableRandom random) {
    this.cluster = cluster;
    this.plan = plan;
    this.report = report;
    this.random = random;
    admin = cluster.createAdminClient();
  }

  /** Gives each partition a site without nodes, items, and units with fleet-wide numbers. */
  void loadRecords() {
    admin.sendWrite(
        ProcedureCall.of(
            "register_index",
            Map.of("name", "by_number", "prefix", "unit/", "fields", List.of("value.number"))),
        Duration.ofSeconds(30));
    ParallelTasks.runOnProcessors(
        IntStream.range(0, plan.partitionCount()).boxed().toList(),
        index -> {
          String partition = ReadsPlan.formatPartition(index);
          Map<String, ?> site =
              Map.of(
                  "site",
                  partition,
                  "subscriptions",
                  List.of(partition),
                  "writable_partitions",
                  List.of(partition));
          admin.sendWrite(ProcedureCall.of("put_site", site), Duration.ofSeconds(30));
          ConstantStock.putRecords(
              admin,
              partition,
              IntStream.range(index * UNIT_COUNT, (index + 1) * UNIT_COUNT)
                  .boxed()
                  .collect(
                      Collectors.toMap(
                          number -> "unit/" + number, number -> Map.of("number", number))));
          for (int start = 0; start < plan.getItemCount(); start += RECORDS_PER_WRITE) {
            ConstantStock.putRecords(
                admin,
                partition,
                IntStream.range(start, Math.min(start + RECORDS_PER_WRITE, plan.getItemCount()))
                    .boxed()
                    .collect(
                        Collectors.toMap(
                            item -> ITEM_PREFIX + item, item -> Map.of("available", item + 1))));
          }
        });
  }

  void timeReads(ConstantStock stock) throws IOException, InterruptedException {
    FleetReader reader = admin.getFleetReader();
    int unitCount = UNIT_COUNT * plan.partitionCount();
    timeQuery(
        "key_in_one_partition", () -> FleetQuery.ofKey("unit/" + random.nextInt(unitCount)), 1);
    timeQuery(
        "key_in_all_partitions",
        () -> FleetQuery.ofKey(ITEM_PREFIX + random.nextInt(plan.getItemCount())),
        plan.partitionCount());
    timeQuery("empty_scan", () -> FleetQuery.ofPrefix("absent/"), 0);
    timeQuery(
        "index_range_of_10",
        () -> {
          int from = random.nextInt(unitCount - 10);
          return FleetQuery.ofIndex("by_number", new IndexRange(List.of(), from, from + 10));
        },
        10);
    timeCalls(
        "partitions",
        () ->
            checkCount(
                "partitions",
                reader.listPartitions().stream()
                    .filter(name -> name.startsWith("warehouse-"))
                    .count(),
                plan.partitionCount()));
    timeCalls("total_in_one_page", () -> stock.readCopy(reader, Protocol.MAX_PAGE_SIZE));
    timeCalls("total_in_pages_of_1000", () -> stock.readCopy(reader, 1000));
    timeScansAndVerdicts();
    report.putField("p50_p99_max_ms", millisByCall);
    timeExport();
  }

  private void timeQuery(String name, Supplier<FleetQuery> drawQuery, long expectedCount) {
    timeCalls(
        name,
        () ->
            checkCount(
                name, admin.getFleetReader().readRecords(drawQuery.get()).count(), expectedCount));
  }

  /** The first third warms the JVMs up. */
  private void timeCalls(String name, Runnable call) {
    Latencies latencies = new Latencies();
    for (int index = 0; index < CALL_COUNT; index++) {
      (index < CALL_COUNT / 3 ? new Latencies() : latencies).timeCall(call);
    }
    millisByCall.put(name, latencies.summarizeMillis());
  }

  /** Alternates rounds without and with scans, which run at the member that leads. */
  private void timeScansAndVerdicts() {
    String leader = cluster.waitForLeader(Duration.ofSeconds(30)).name();
    FleetReader reader =
        new OxbowClient(cluster.createClientOptions(leader, cluster.getAdminToken()))
            .getFleetReader();
    List<Double> rates = new ArrayList<>();
    Latencies alone = new Latencies();
    Latencies besideScans = new Latencies();
    measureVerdicts(new Latencies(), () -> scanItems(reader));
    for (int round = 0; round < ROUND_COUNT; round++) {
      measureVerdicts(alone, () -> WallClock.sleepSeconds(ROUND_SECONDS));
      measureVerdicts(besideScans, () -> rates.add(scanItems(reader)));
    }
    millisByCall.put("live_verdict", alone.summarizeMillis());
    millisByCall.put("live_verdict_beside_scans", besideScans.summarizeMillis());
    report.putField("scan_records_per_second", rates);
  }

  /** Scans all items repeatedly for one round, and returns the records a second. */
  private double scanItems(FleetReader reader) {
    long startMicros = WallClock.getMicros();
    long recordCount = 0;
    while (WallClock.getMicros() - startMicros < WallClock.toMicros(ROUND_SECONDS)) {
      long count =
          reader
              .readPages(FleetQuery.ofPrefix(ITEM_PREFIX))
              .mapToLong(page -> page.records().size())
              .sum();
      checkCount("scan", count, getItemRecordCount());
      recordCount += count;
    }
    return recordCount / WallClock.toSeconds(WallClock.getMicros() - startMicros);
  }

  private void measureVerdicts(Latencies latencies, Runnable round) {
    String site = cluster.getSiteNames().getFirst();
    OxbowClient scanner =
        new OxbowClient(cluster.createClientOptions(site, cluster.issueToken("scanner", site)));
    Runnable probe =
        () -> {
          WriteReply reply =
              scanner.sendWrite(new Freight(site).receiveStock("probe", 1), Duration.ofSeconds(10));
          if (reply.status() != WriteReply.Status.COMMITTED) {
            throw new LoadException("a live write ended as " + reply);
          }
        };
    try (var _ =
        new BackgroundLoop(4, PROBE_INTERVAL_MICROS, () -> () -> latencies.timeCall(probe))) {
      round.run();
    }
  }

  /** The rates include the start of the command's JVM. */
  private void timeExport() throws IOException, InterruptedException {
    Path directory = cluster.getDirectory().resolve("export");
    List<Double> rates = new ArrayList<>();
    for (int round = 0; round < ROUND_COUNT; round++) {
      long startMicros = WallClock.getMicros();
      if (plan.createCommand(
                  cluster,
                  "export",
                  "--all-partitions",
                  "--prefix",
                  ITEM_PREFIX,
                  "--output",
                  directory.toString())
              .start()
              .waitFor()
          != 0) {
        throw new LoadException("the export failed; see export.log in " + cluster.getDirectory());
      }
      rates.add(getItemRecordCount() / WallClock.toSeconds(WallClock.getMicros() - startMicros));
      long lineCount = 0;
      for (String partition : plan.listPartitions()) {
        lineCount += Files.readAllLines(directory.resolve(partition + ".jsonl")).size();
      }
      checkCount("export", lineCount, getItemRecordCount());
      DirectoryTrees.deleteTree(directory);
    }
    report.putField("export_records_per_second", rates);
  }

  private long getItemRecordCount() {
    return (long) plan.getItemCount() * plan.partitionCount();
  }

  private void checkCount(String name, long count, long expectedCount) {
    if (count != expectedCount) {
      report.addViolation(name + " returned " + count + " records, expected " + expectedCount);
    }
  }
}
