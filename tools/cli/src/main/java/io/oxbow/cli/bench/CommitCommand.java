package io.oxbow.cli.bench;

import io.oxbow.bench.commit.CommitBenchmark;
import io.oxbow.bench.commit.CommitPlan;
import io.oxbow.bench.commit.DrainPlan;
import io.oxbow.bench.commit.MemberFault;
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
import java.util.Objects;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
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
      description = "Sites with a backlog. Default: 16, or 24 for the warehouse workload.")
  @Nullable Integer siteCount;

  @Option(
      names = "--writes",
      paramLabel = "N",
      description =
          "Writes in all backlogs together. Default: 6000000, or 2160000 for the warehouse workload.")
  @Nullable Integer writeCount;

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

  @Mixin LoadedStoreOptions storeOptions = new LoadedStoreOptions();

  @Option(
      names = "--sku-bytes",
      paramLabel = "N",
      description =
          "Pads the stock records' SKUs to this length, up to 128, for more data per key.")
  int skuBytes;

  @Option(
      names = "--live-sites",
      paramLabel = "N",
      description =
          "Further sites whose verdict latency is measured. Default: 2, or 16 for the warehouse workload.")
  @Nullable Integer liveSiteCount;

  @Option(
      names = "--live-rate",
      paramLabel = "N",
      description =
          "Writes a second at each live site. Default: 133, or 62 for the warehouse workload.")
  @Nullable Integer liveWritesPerSecond;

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
      names = "--transfers",
      description =
          "Afterwards times a backup, a plain copy, a restore and a rebuild, under the live load.")
  boolean measuresTransfers;

  @Option(
      names = "--log-consumers",
      paramLabel = "N",
      description =
          "Clients that follow the write log during the drain, each at the next member. Default: 0.")
  int logConsumerCount;

  @Option(
      names = "--spread-seconds",
      paramLabel = "N",
      description = "Reconnects the sites evenly over this time. Default: all at once.")
  double spreadSeconds;

  @Option(
      names = "--kill",
      paramLabel = "MEMBER",
      description = "Kills and restarts `leader`, `follower` or the named member in each drain.")
  @Nullable String killedMember;

  @Option(
      names = "--pause",
      paramLabel = "MEMBER",
      description = "Like --kill, but stops the member with SIGSTOP for up to 15 s.")
  @Nullable String pausedMember;

  @Option(
      names = "--slow",
      paramLabel = "MEMBER",
      description =
          "Like --kill, but stops the member for half of the time, about 10 ms at once, until the drain ends.")
  @Nullable String slowMember;

  @Option(
      names = {"--fault-after", "--kill-after"},
      paramLabel = "DURATION",
      description = "From the start of the drain to --kill, --pause or --slow. Default: 5s.")
  Duration killDelay = Duration.ofSeconds(5);

  @Option(
      names = "--settle",
      paramLabel = "DURATION",
      description =
          "Measures the members' deferred work for this long after each drain. Default: 0.")
  Duration settleTime = Duration.ZERO;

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
    CommitPlan plan;
    try {
      plan = createPlan();
    } catch (IllegalArgumentException e) {
      throw new CommandException(String.valueOf(e.getMessage()), e);
    }
    if (runningGroup != null && (plan.drain().fault() != null || localOptions.usesDirectReads)) {
      throw new CommandException(
          "--kill, --pause, --slow and --direct-reads need a local group; with --topology, signal the member yourself, and set pipeline.direct_reads at its machine");
    }
    if (measuresTransfers && (runningGroup != null || !plan.shape().isWarehouse())) {
      throw new CommandException("--transfers needs a local group and --workload warehouse");
    }
    try {
      LocalSetup setup = localOptions.createSetup(createDefaultSettings(plan));
      return runningGroup == null
          ? CommitBenchmark.runBenchmark(plan, setup, jvmOptions, storeOptions.directory)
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

  private CommitPlan createPlan() {
    boolean isWarehouse = workload == CommitPlan.Workload.WAREHOUSE;
    int cutCount = Objects.requireNonNullElse(siteCount, isWarehouse ? 24 : 16);
    int liveCount = Objects.requireNonNullElse(liveSiteCount, isWarehouse ? 16 : 2);
    return new CommitPlan(
        workload,
        storeOptions.createShape(
            isWarehouse || workload == CommitPlan.Workload.MOVES, seed, cutCount + liveCount),
        cutCount,
        Objects.requireNonNullElse(writeCount, isWarehouse ? 2_160_000 : 6_000_000),
        stormCount,
        Objects.requireNonNullElse(
            keyCount, workload == CommitPlan.Workload.COLD ? 10_000_000 : 1_000_000),
        skuBytes,
        liveCount,
        Objects.requireNonNullElse(liveWritesPerSecond, isWarehouse ? 62 : 133),
        new UplinkShape(uplinkOptions.roundTrip, uplinkOptions.getBitsPerSecond()),
        outage,
        isTruncated,
        readsLog,
        measuresTransfers,
        new DrainPlan(
            Duration.ofMillis((long) (spreadSeconds * 1000)),
            createFault(),
            settleTime,
            logConsumerCount));
  }

  private @Nullable MemberFault createFault() {
    if (Stream.of(killedMember, pausedMember, slowMember).filter(Objects::nonNull).count() > 1) {
      throw new CommandException("--kill, --pause and --slow are mutually exclusive");
    }
    if (killedMember != null) {
      return new MemberFault(MemberFault.Kind.KILL, killedMember, killDelay);
    }
    if (pausedMember != null) {
      return new MemberFault(MemberFault.Kind.PAUSE, pausedMember, killDelay);
    }
    return slowMember == null
        ? null
        : new MemberFault(MemberFault.Kind.SLOW, slowMember, killDelay);
  }

  /** Small caches make the default data several times a member's memory for records. */
  private static Map<String, String> createDefaultSettings(CommitPlan plan) {
    return switch (plan.workload()) {
      case COLD -> createCacheSettings(32 << 20, 32 << 20);
      case WAREHOUSE -> createCacheSettings(128 << 20, 96 << 20);
      case RESERVATIONS, STANDARD, MOVES -> Map.of();
    };
  }

  private static Map<String, String> createCacheSettings(int cacheBytes, int storeMemoryBytes) {
    return Map.of(
        "pipeline.cache_bytes",
        Integer.toString(cacheBytes),
        "pipeline.store_memory_bytes",
        Integer.toString(storeMemoryBytes));
  }
}
