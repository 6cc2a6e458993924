package io.oxbow.cli.bench;

import io.oxbow.bench.replay.ReplayBenchmark;
import io.oxbow.bench.replay.ReplayOptions;
import io.oxbow.bench.replay.ReplayOptions.Shape;
import io.oxbow.bench.report.BenchmarkReport;
import io.oxbow.cli.CommandException;
import io.oxbow.replay.ReplaySettings;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Option;

@Command(
    name = "replay",
    description = "Drains a long tentative tail while other sites commit, and measures its replay.",
    showDefaultValues = true,
    sortOptions = false)
final class ReplayCommand extends ReportCommand {
  @Option(names = "--tail", paramLabel = "N", description = "Tentative writes at the start.")
  int tailLength = 400_000;

  @Option(names = "--shape", description = "Dependencies in the tail: disjoint, hot-key or merge.")
  Shape shape = Shape.HOT_KEY;

  @Option(names = "--textbook", description = "Undoes and redoes the whole tail in every rebase.")
  boolean isTextbook;

  @Option(names = "--no-coalescing", description = "Runs one rebase per frame.")
  boolean isPerFrame;

  @Option(
      names = "--commit-rate",
      paramLabel = "N",
      description = "Writes of the tail that commit per second.")
  int commitRate = 60_000;

  @Option(
      names = "--throttle",
      paramLabel = "DURATION",
      defaultValue = "0s",
      description = "Commits at a hundredth of that rate for this long first.")
  Duration throttleDuration = Duration.ZERO;

  @Option(
      names = "--foreign-rate",
      paramLabel = "N",
      description = "Writes of other sites that commit per second.")
  int foreignRate = 1_000;

  @Option(
      names = "--accept-rate",
      paramLabel = "N",
      description = "New writes per second during the drain.")
  int acceptRate = 1_000;

  @Option(
      names = "--cpu-share",
      paramLabel = "SHARE",
      description = "The share of a core to which rebases are paced.")
  double cpuShare = 0.5;

  @Option(
      names = "--min-cache-bytes",
      paramLabel = "N",
      description = "The size up to which the tail stays wholly in memory.")
  long minCacheBytes = ReplaySettings.DEFAULTS.minCacheBytes();

  @Option(
      names = "--scratch-dir",
      paramLabel = "DIRECTORY",
      description = "Where to create the temporary directory to which the tail spills.")
  Path scratchParent = Path.of(System.getProperty("java.io.tmpdir"));

  @Option(
      names = "--seed",
      showDefaultValue = Visibility.NEVER,
      description = "The seed of the workload. Random by default.")
  long seed = ThreadLocalRandom.current().nextInt(Integer.MAX_VALUE);

  @Override
  BenchmarkReport createReport() throws IOException {
    return ReplayBenchmark.runBenchmark(createOptions(), scratchParent);
  }

  private ReplayOptions createOptions() {
    try {
      long maxCacheBytes = Math.max(minCacheBytes, ReplaySettings.DEFAULTS.maxCacheBytes());
      return new ReplayOptions(
          tailLength,
          shape,
          isTextbook,
          !isPerFrame,
          commitRate,
          throttleDuration,
          foreignRate,
          acceptRate,
          cpuShare,
          ReplaySettings.DEFAULTS.withCacheBytes(minCacheBytes, maxCacheBytes),
          seed);
    } catch (IllegalArgumentException invalid) {
      throw new CommandException(String.valueOf(invalid.getMessage()), invalid);
    }
  }
}
