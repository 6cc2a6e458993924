package io.oxbow.cli.bench;

import io.oxbow.bench.commit.CommitBenchmark;
import io.oxbow.bench.commit.CommitPlan;
import io.oxbow.bench.commit.UplinkShape;
import io.oxbow.bench.report.BenchmarkReport;
import io.oxbow.bench.scenario.LocalSetup;
import io.oxbow.cli.CommandException;
import io.oxbow.fleet.KeyDirectory;
import io.oxbow.server.config.Topology;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "commit",
    description = "Measures how fast the commit group alone gives backlogs their verdicts.")
final class CommitCommand extends ReportCommand {
  @Option(
      names = "--workload",
      paramLabel = "NAME",
      description =
          "One of reservations, standard, warehouse, moves and cold. Default: reservations.")
  CommitPlan.Workload workload = CommitPlan.Workload.RESERVATIONS;

  @Option(
      names = "--sites",
      paramLabel = "N",
      description = "Sites with a backlog. Default: ${DEFAULT-VALUE}.")
  int siteCount = 16;

  @Option(
      names = "--writes",
      paramLabel = "N",
      description = "Writes in all backlogs together. Default: ${DEFAULT-VALUE}.")
  int writeCount = 6_000_000;

  @Option(
      names = "--storms",
      paramLabel = "N",
      description =
          "Divides the writes among this many outages, with the live load running throughout. Default: ${DEFAULT-VALUE}.")
  int stormCount = 1;

  @Option(
      names = "--keys",
      paramLabel = "N",
      description = "Stock records. Default: 1000000, or 10000000 for the cold workload.")
  @Nullable Integer keyCount;

  @Option(names = "--records", paramLabel = "N", description = WorkloadOptions.RECORDS_DESCRIPTION)
  @Nullable Integer recordCount;

  @Option(
      names = "--sku-bytes",
      paramLabel = "N",
      description =
          "Pads the stock records' SKUs to this length, up to 128, for more data per key.")
  int skuBytes;

  @Option(
      names = "--live-sites",
      paramLabel = "N",
      description = "Further sites whose verdict latency is measured. Default: ${DEFAULT-VALUE}.")
  int liveSiteCount = 2;

  @Option(
      names = "--live-rate",
      paramLabel = "N",
      description = "Writes a second at each live site. Default: ${DEFAULT-VALUE}.")
  int liveWritesPerSecond = 133;

  @Option(names = "--seed", paramLabel = "S", description = "Default: a new one.")
  long seed = RandomGenerator.getDefault().nextInt(Integer.MAX_VALUE);

  @Option(
      names = "--jvm-options",
      split = " ",
      paramLabel = "OPTIONS",
      description = "Of the members, or of one as in hq-2=-Xmn1g.")
  List<String> jvmOptions = new ArrayList<>();

  @Option(
      names = "--outage",
      paramLabel = "DURATION",
      description =
          "How long the sites stay disconnected once their backlogs are built. Default: 10s.")
  Duration outage = Duration.ofSeconds(10);

  @Option(
      names = "--truncated",
      description =
          "Extends the outage until the sites are behind every member's log, so that they return by snapshot. Needs a small log.retention_bytes.")
  boolean isTruncated;

  @Option(
      names = "--read-log",
      description = "Afterwards reads the whole write log, and the histories of 500 records.")
  boolean readsLog;

  @Option(
      names = "--log-consumers",
      paramLabel = "N",
      description =
          "Clients that follow the write log during the drain, each at the next member. Default: 0.")
  int logConsumerCount;

  @Mixin UplinkOptions uplinkOptions = new UplinkOptions();

  @Mixin LocalOptions localOptions = new LocalOptions();

  @ArgGroup(exclusive = false)
  @Nullable RunningGroup runningGroup;

  /** A commit group on other machines, which has its own settings and JVM options. */
  static final class RunningGroup {
    @Option(
        names = "--topology",
        paramLabel = "FILE",
        required = true,
        description = "Measures this new, running commit group, and starts none.")
    Path topologyFile = Path.of("");

    @Option(
        names = "--key-directory",
        paramLabel = "DIR",
        required = true,
        description = "The keys of that topology's site nodes, which must not run.")
    Path keyDirectory = Path.of("");

    @Option(
        names = "--token-file",
        paramLabel = "FILE",
        required = true,
        description = "An admin's token, for the members' metrics.")
    Path tokenFile = Path.of("");
  }

  @Override
  BenchmarkReport createReport() throws IOException {
    boolean isCold = workload == CommitPlan.Workload.COLD;
    CommitPlan plan;
    try {
      plan =
          new CommitPlan(
              workload,
              WorkloadOptions.createShape(
                  workload == CommitPlan.Workload.WAREHOUSE
                      || workload == CommitPlan.Workload.MOVES,
                  recordCount,
                  seed,
                  siteCount + liveSiteCount),
              siteCount,
              writeCount,
              stormCount,
              keyCount != null ? keyCount : isCold ? 10_000_000 : 1_000_000,
              skuBytes,
              liveSiteCount,
              liveWritesPerSecond,
              new UplinkShape(uplinkOptions.roundTrip, uplinkOptions.getBitsPerSecond()),
              outage,
              isTruncated,
              readsLog,
              logConsumerCount);
    } catch (IllegalArgumentException e) {
      throw new CommandException(String.valueOf(e.getMessage()), e);
    }
    // Small caches make the cold workload's data about ten times a member's memory for records.
    Map<String, String> settings =
        isCold
            ? Map.of("pipeline.cache_bytes", "33554432", "pipeline.store_memory_bytes", "33554432")
            : Map.of();
    try {
      LocalSetup setup = localOptions.createSetup(settings);
      return runningGroup == null
          ? CommitBenchmark.runBenchmark(plan, setup, jvmOptions)
          : CommitBenchmark.runOnGroup(
              plan,
              Topology.read(runningGroup.topologyFile),
              new KeyDirectory(runningGroup.keyDirectory),
              Files.readString(runningGroup.tokenFile).strip(),
              setup.createDirectory("commit"));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new CommandException("interrupted", e);
    }
  }
}
