package io.oxbow.bench.commit;

import com.fasterxml.jackson.databind.JsonNode;
import io.oxbow.api.LogFilter;
import io.oxbow.api.LogReply;
import io.oxbow.api.Protocol;
import io.oxbow.bench.load.ProgressLog;
import io.oxbow.bench.report.BenchmarkReport;
import io.oxbow.client.ClientOptions;
import io.oxbow.client.OxbowClient;
import io.oxbow.server.config.Topology;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.random.RandomGenerator;
import org.HdrHistogram.Histogram;

/**
 * Reads the write log of an idle group from one member, with the Java client: first with several
 * pages in flight, then page by page, and then the histories of records that it has seen change.
 */
final class LogReadBenchmark {
  private static final int PAGES_IN_FLIGHT = 4;
  private static final int SEQUENTIAL_WRITE_COUNT = 5_000_000;
  private static final int HISTORY_COUNT = 500;
  private static final int HISTORY_PAGE_SIZE = 100;

  private final CommitGroup group;
  private final BenchmarkReport report;
  private final Topology.Node member;
  private final OxbowClient client;
  private final RandomGenerator random = new SplittableRandom(1);
  private final List<LogReply.Entry> sampledWrites = new ArrayList<>();
  private long candidateCount;

  LogReadBenchmark(CommitGroup group, BenchmarkReport report) throws IOException {
    this.group = group;
    this.report = report;
    member = group.topology().listCommitNodes().getFirst();
    ClientOptions options =
        new ClientOptions(
            List.of(URI.create(member.formatUrl(group.keys() != null))), group.adminToken());
    if (group.keys() != null) {
      options.setCaCertificate(group.keys().getCaCertificateFile());
    }
    client = new OxbowClient(options);
  }

  /** The log must still start at CSN 0, and end at {@code finalCsn} or later. */
  void run(long finalCsn) {
    ProgressLog.printMessage("reading the write log");
    Map<String, Double> metrics =
        Objects.requireNonNull(
            MemberCounters.fetchCounters(group).valuesByMember().get(member.name()));
    long startNanos = System.nanoTime();
    long writeCount = readPipelined(finalCsn);
    report.putField("log_writes", writeCount);
    report.putField(
        "log_pipelined_writes_per_second", writeCount * 1e9 / (System.nanoTime() - startNanos));
    report.putField(
        "log_bytes_per_write", metrics.getOrDefault("commit_write_log_bytes", 0.0) / writeCount);
    if (writeCount != metrics.getOrDefault("commit_verdicts", 0.0)) {
      report.addViolation(
          "the log has %d writes, but %s executed %s"
              .formatted(writeCount, member.name(), metrics.get("commit_verdicts")));
    }
    startNanos = System.nanoTime();
    int sequentialCount = 0;
    for (long csn = 0; csn < finalCsn && sequentialCount < SEQUENTIAL_WRITE_COUNT; ) {
      LogReply page = client.getLog(csn, LogFilter.ALL, Protocol.MAX_PAGE_SIZE, Duration.ZERO);
      sequentialCount += page.writes().size();
      csn = page.next();
    }
    report.putField(
        "log_sequential_writes_per_second",
        sequentialCount * 1e9 / (System.nanoTime() - startNanos));
    measureHistories();
  }

  /**
   * A range of n CSNs holds at most n writes, so later pages can be requested before earlier ones
   * arrive.
   */
  private long readPipelined(long finalCsn) {
    long writeCount = 0;
    try (ExecutorService threads = Executors.newFixedThreadPool(PAGES_IN_FLIGHT)) {
      Queue<CompletableFuture<List<LogReply.Entry>>> pages = new ArrayDeque<>();
      for (long csn = 0; csn < finalCsn || !pages.isEmpty(); ) {
        for (; csn < finalCsn && pages.size() < PAGES_IN_FLIGHT; csn += Protocol.MAX_PAGE_SIZE) {
          long fromCsn = csn;
          pages.add(
              CompletableFuture.supplyAsync(
                  () -> readRange(fromCsn, Math.min(finalCsn, fromCsn + Protocol.MAX_PAGE_SIZE)),
                  threads));
        }
        List<LogReply.Entry> writes = pages.remove().join();
        writes.forEach(this::sampleWrite);
        writeCount += writes.size();
      }
    }
    return writeCount;
  }

  private List<LogReply.Entry> readRange(long fromCsn, long toCsn) {
    List<LogReply.Entry> writes = new ArrayList<>();
    for (long csn = fromCsn; csn < toCsn; ) {
      LogReply page = client.getLog(csn, LogFilter.ALL, (int) (toCsn - csn), Duration.ofSeconds(1));
      page.writes().stream().filter(write -> write.csn() <= toCsn).forEach(writes::add);
      csn = page.next();
    }
    return writes;
  }

  /**
   * Keeps a uniform sample of the committed moves and reservations, so hot records are frequent in
   * it.
   */
  private void sampleWrite(LogReply.Entry write) {
    if (write.reason() == null
        && ("move_pallet".equals(write.procedure()) || "reserve_stock".equals(write.procedure()))) {
      long index = random.nextLong(++candidateCount);
      if (sampledWrites.size() < HISTORY_COUNT) {
        sampledWrites.add(write);
      } else if (index < HISTORY_COUNT) {
        sampledWrites.set((int) index, write);
      }
    }
  }

  private void measureHistories() {
    Histogram latencyMicros = new Histogram(3);
    for (LogReply.Entry write : sampledWrites) {
      JsonNode args = Objects.requireNonNull(write.args());
      String partition = args.path("partition").asText();
      String key =
          args.has("sku")
              ? "stock/" + args.path("sku").asText()
              : "pallet/" + args.path("pallet_id").asText();
      long startNanos = System.nanoTime();
      client.getHistory(partition, key, null, HISTORY_PAGE_SIZE);
      latencyMicros.recordValue((System.nanoTime() - startNanos) / 1000);
      if (!client.getHistory(partition, key, write.csn() + 1, 1).writes().equals(List.of(write))) {
        report.addViolation("the history of %s/%s lacks %s".formatted(partition, key, write));
      }
    }
    report.putField("history_p50_ms", latencyMicros.getValueAtPercentile(50) / 1e3);
    report.putField("history_p99_ms", latencyMicros.getValueAtPercentile(99) / 1e3);
    report.putField("history_max_ms", latencyMicros.getMaxValue() / 1e3);
  }
}
