package io.oxbow.bench.reads;

import io.oxbow.api.ApiJson;
import io.oxbow.bench.measure.WallClock;
import io.oxbow.bench.report.BenchmarkReport;
import io.oxbow.client.FleetQuery;
import io.oxbow.client.Freight;
import io.oxbow.cluster.LocalCluster;
import io.oxbow.mirror.CopyRows;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/** Measures the mirror's first copy, its lag under load and its rate, and PostgreSQL's own rate. */
record MirrorTimings(
    LocalCluster cluster,
    ReadsPlan plan,
    MirrorProcess mirror,
    BenchmarkReport report,
    SplittableRandom random) {
  private static final double LOAD_SECONDS = 20;
  private static final int BULK_BATCH_ROWS = 10_000;
  private static final int BULK_BATCH_COUNT = 40;

  /** Leaves the mirror running. */
  void timeMirror() {
    long startMicros = WallClock.getMicros();
    mirror.startMirror();
    mirror.awaitCurrentTable();
    double copySeconds = WallClock.toSeconds(WallClock.getMicros() - startMicros);
    report.putField(
        "mirror_copy_records_per_second",
        mirror.queryLongs("SELECT count(*) FROM oxbow_records").getFirst() / copySeconds);
    measureLag();
    measureCatchUp();
    checkItems();
    measureBulkUpserts();
  }

  private void measureLag() {
    Latencies lags = new Latencies();
    try (WriteLoad load = startReceipts()) {
      // The first transaction after the copy renews current_at.
      WallClock.sleepSeconds(1);
      for (int sample = 0; sample < 10 * LOAD_SECONDS; sample++) {
        WallClock.sleepSeconds(0.1);
        lags.addSample(
            mirror
                .queryLongs(
                    "SELECT (extract(epoch FROM now() - current_at) * 1e6)::bigint FROM oxbow_mirror")
                .getFirst());
      }
      report.putField("mirror_load_writes_per_second", load.getWritesPerSecond());
    }
    report.putField("mirror_lag_p50_p99_max_ms", lags.summarizeMillis());
    mirror.awaitCurrentTable();
  }

  /** The rate counts each changed record once, and includes the start of the mirror's JVM. */
  private void measureCatchUp() {
    mirror.killMirror();
    long csn = mirror.queryLongs("SELECT csn FROM oxbow_mirror").getFirst();
    try (var _ = startReceipts()) {
      WallClock.sleepSeconds(LOAD_SECONDS);
    }
    long startMicros = WallClock.getMicros();
    mirror.startMirror();
    mirror.awaitCurrentTable();
    double seconds = WallClock.toSeconds(WallClock.getMicros() - startMicros);
    report.putField(
        "mirror_catch_up_csns_per_second",
        (mirror.queryLongs("SELECT csn FROM oxbow_mirror").getFirst() - csn) / seconds);
    report.putField(
        "mirror_catch_up_records_per_second",
        mirror.queryLongs("SELECT count(*) FROM oxbow_records WHERE version > " + csn).getFirst()
            / seconds);
  }

  private void checkItems() {
    long expected =
        cluster
            .createAdminClient()
            .getFleetReader()
            .readRecords(FleetQuery.ofPrefix(ReadTimings.ITEM_PREFIX).withLatestView())
            .mapToLong(record -> record.value().path("available").asLong())
            .sum();
    long mirrored =
        mirror
            .queryLongs(
                "SELECT sum((value->>'available')::bigint) FROM oxbow_records WHERE key LIKE '"
                    + ReadTimings.ITEM_PREFIX
                    + "%'")
            .getFirst();
    if (mirrored != expected) {
      report.addViolation("the mirror's items have " + mirrored + " units, expected " + expected);
    }
  }

  /** Upserts prepared batches of random items into a copy of the table, on one connection. */
  private void measureBulkUpserts() {
    mirror.executeSql(
        """
        CREATE TABLE peer (LIKE oxbow_records INCLUDING ALL) WITH (fillfactor = 80);
        INSERT INTO peer SELECT * FROM oxbow_records;
        CREATE TEMPORARY TABLE peer_staged (LIKE oxbow_records) ON COMMIT DELETE ROWS;
        """);
    int batchRows = Math.min(BULK_BATCH_ROWS, plan.getItemCount() * plan.partitionCount());
    List<CopyRows> batches =
        Stream.generate(() -> drawBatch(batchRows)).limit(BULK_BATCH_COUNT).toList();
    long startMicros = WallClock.getMicros();
    for (CopyRows batch : batches) {
      mirror.executeSql("BEGIN");
      mirror.copyRows("peer_staged", batch);
      mirror.executeSql(
          """
          INSERT INTO peer SELECT * FROM peer_staged
            ON CONFLICT (partition, key) DO UPDATE SET version = excluded.version, value = excluded.value;
          COMMIT
          """);
    }
    report.putField(
        "postgres_upserts_per_second",
        batchRows * BULK_BATCH_COUNT / WallClock.toSeconds(WallClock.getMicros() - startMicros));
    mirror.executeSql("DROP TABLE peer");
  }

  /** The rows are grouped by partition, which is faster than a random order. */
  private CopyRows drawBatch(int rowCount) {
    CopyRows rows = new CopyRows();
    random
        .ints(0, plan.getItemCount() * plan.partitionCount())
        .distinct()
        .limit(rowCount)
        .sorted()
        .forEach(
            index ->
                rows.startRow(4)
                    .addText(ReadsPlan.formatPartition(index / plan.getItemCount()))
                    .addText(ReadTimings.ITEM_PREFIX + index % plan.getItemCount())
                    .addLong(index)
                    .addJsonb(ApiJson.MAPPER.valueToTree(Map.of("available", index))));
    return rows;
  }

  /** Items are drawn uniformly, so that few changes coalesce. */
  private WriteLoad startReceipts() {
    return new WriteLoad(
        cluster,
        plan.mirrorWritesPerSecond(),
        random,
        ownRandom ->
            new Freight(ReadsPlan.formatPartition(ownRandom.nextInt(plan.partitionCount())))
                .receiveStock("item-" + ownRandom.nextInt(plan.getItemCount()), 1));
  }
}
