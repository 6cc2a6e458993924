package io.oxbow.bench.totals;

import io.oxbow.api.FleetReply;
import io.oxbow.api.WriteReply;
import io.oxbow.bench.load.LoadException;
import io.oxbow.bench.load.ParallelTasks;
import io.oxbow.bench.report.BenchmarkReport;
import io.oxbow.client.FleetQuery;
import io.oxbow.client.FleetReader;
import io.oxbow.client.Freight;
import io.oxbow.client.OxbowClient;
import io.oxbow.client.ProcedureCall;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.random.RandomGenerator;

/**
 * Stock that only transfers change, so every state of the commit group has the same total. It
 * counts the totals that it checks, and collects the wrong ones. Thread-safe.
 */
public final class ConstantStock {
  private static final long UNITS_PER_RECORD = 1_000_000;
  private static final Duration VERDICT_TIMEOUT = Duration.ofSeconds(30);

  private final String skuPrefix;
  private final int skuCount;
  private final List<String> partitions;
  private final Map<String, Long> counts = new ConcurrentSkipListMap<>();
  private final Queue<String> violations = new ConcurrentLinkedQueue<>();

  public ConstantStock(String skuPrefix, int skuCount, List<String> partitions) {
    this.skuPrefix = skuPrefix;
    this.skuCount = skuCount;
    this.partitions = partitions;
  }

  /** Puts {@code records} into {@code partition}, which need not exist. */
  public static void putRecords(OxbowClient admin, String partition, Map<String, ?> records) {
    Map<String, ?> arguments =
        Map.of("partition", partition, "records", records, "allow_unknown_partition", true);
    WriteReply reply = admin.sendWrite(ProcedureCall.of("put_records", arguments), VERDICT_TIMEOUT);
    if (reply.status() != WriteReply.Status.COMMITTED) {
      throw new LoadException("put_records in " + partition + " ended as " + reply);
    }
  }

  public void loadStock(OxbowClient admin) {
    Map<String, Object> records = new HashMap<>();
    for (int index = 0; index < skuCount; index++) {
      records.put(getKeyPrefix() + index, Map.of("available", UNITS_PER_RECORD));
    }
    ParallelTasks.runOnProcessors(partitions, partition -> putRecords(admin, partition, records));
  }

  public String getKeyPrefix() {
    return "stock/" + skuPrefix;
  }

  public ProcedureCall drawTransfer(RandomGenerator random) {
    return drawTransfer(random, partitions.size());
  }

  /** Draws a transfer into one of the first {@code targetCount} partitions. */
  public ProcedureCall drawTransfer(RandomGenerator random, int targetCount) {
    int to = random.nextInt(targetCount);
    int from = (to + random.nextInt(1, partitions.size())) % partitions.size();
    return new Freight(partitions.get(from))
        .transferStock(
            skuPrefix + random.nextInt(skuCount), random.nextLong(1, 100), partitions.get(to));
  }

  /**
   * Reads and checks a total in pages of {@code limit}, and returns its records by partition and
   * key. Throws {@link OxbowException} if a page fails.
   */
  public StockCopy readCopy(FleetReader reader, int limit) {
    // An older view may precede the loading of the stock.
    FleetQuery query = FleetQuery.ofPrefix(getKeyPrefix()).withLatestView();
    FleetReply page = reader.readPage(query, null, limit);
    StockCopy copy = new StockCopy(this, page.csn());
    while (true) {
      if (page.csn() != copy.getCsn()) {
        violations.add("one read has pages at CSNs " + copy.getCsn() + " and " + page.csn());
      }
      page.records()
          .forEach(record -> copy.putRecord(record.partition(), record.key(), record.value()));
      if (page.next() == null) {
        copy.checkTotal("api_totals");
        return copy;
      }
      page = reader.readPage(query, page.next(), limit);
    }
  }

  /** Checks the {@code total} at {@code csn}, and counts it under {@code source}. */
  public void checkTotal(String source, long csn, long total) {
    long expected = UNITS_PER_RECORD * skuCount * partitions.size();
    incrementCount(source);
    if (total != expected) {
      violations.add(
          "%s: %s at CSN %d has %d units, expected %d"
              .formatted(source, getKeyPrefix(), csn, total, expected));
    }
  }

  public void incrementCount(String name) {
    counts.merge(name, 1L, Long::sum);
  }

  public long getCount(String name) {
    return counts.getOrDefault(name, 0L);
  }

  public void addFigures(BenchmarkReport report, String field) {
    report.putField(field, counts);
    violations.forEach(report::addViolation);
  }
}
