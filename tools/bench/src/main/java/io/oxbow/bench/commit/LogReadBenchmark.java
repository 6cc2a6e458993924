package io.oxbow.bench.commit;

import com.fasterxml.jackson.databind.JsonNode;
import io.oxbow.api.LogFilter;
import io.oxbow.api.LogReply;
import io.oxbow.api.Protocol;
import io.oxbow.bench.load.ProgressLog;
import io.oxbow.bench.report.BenchmarkReport;
import io.oxbow.client.ClientOptions;
import io.oxbow.client.LogReader;
import io.oxbow.client.OxbowClient;
import io.oxbow.server.config.Topology;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.HdrHistogram.Histogram;

/**
 * Reads the write log of an idle group from one member, with the Java client: first with a {@link
 * LogReader}, then with one request at a time, and then the histories of records that it has seen
 * change.
 */
final class LogReadBenchmark {
  private static final int UNPIPELINED_WRITE_COUNT = 2_000_000;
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
    client = createClient(group, 0);
  }

  /** Returns a client of one member alone. {@code memberIndex} wraps around. */
  static OxbowClient createClient(CommitGroup group, int memberIndex) throws IOException {
    List<Topology.Node> members = group.topology().listCommitNodes();
    Topology.Node member = members.get(memberIndex % members.size());
    ClientOptions options =
        new ClientOptions(
            List.of(URI.create(member.formatUrl(group.keys() != null))), group.adminToken());
    if (group.keys() != null) {
      options.setCaCertificate(group.keys().getCaCertificateFile());
    }
    return new OxbowClient(options);
  }

  /** The log must still start at CSN 0, and end at {@code finalCsn} or later. */
  void run(long finalCsn) {
    ProgressLog.printMessage("reading the write log");
    Map<String, Double> metrics =
        Objects.requireNonNull(
            MemberCounters.fetchCounters(group).valuesByMember().get(member.name()));
    long startNanos = System.nanoTime();
    long writeCount = readWholeLog(finalCsn);
    report.putField("log_writes", writeCount);
    report.putField(
        "log_reader_writes_per_second", writeCount * 1e9 / (System.nanoTime() - startNanos));
    report.putField(
        "log_bytes_per_write", metrics.getOrDefault("commit_write_log_bytes", 0.0) / writeCount);
    if (writeCount != metrics.getOrDefault("commit_verdicts", 0.0)) {
      report.addViolation(
          "the log has %d writes, but %s executed %s"
              .formatted(writeCount, member.name(), metrics.get("commit_verdicts")));
    }
    startNanos = System.nanoTime();
    int unpipelinedCount = 0;
    for (long csn = 0; csn < finalCsn && unpipelinedCount < UNPIPELINED_WRITE_COUNT; ) {
      LogReply page = client.getLog(csn, LogFilter.ALL, Protocol.MAX_PAGE_SIZE, Duration.ZERO);
      unpipelinedCount += page.writes().size();
      csn = page.next();
    }
    report.putField(
        "log_unpipelined_writes_per_second",
        unpipelinedCount * 1e9 / (System.nanoTime() - startNanos));
    measureHistories();
  }

  private long readWholeLog(long finalCsn) {
    long writeCount = 0;
    try (LogReader reader = client.openLog(0, LogFilter.ALL, Protocol.MAX_PAGE_SIZE)) {
      for (long csn = 0; csn < finalCsn; ) {
        LogReply page = reader.readPage(Duration.ofSeconds(1));
        page.writes().forEach(this::sampleWrite);
        writeCount += page.writes().size();
        csn = page.next();
      }
    }
    return writeCount;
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
