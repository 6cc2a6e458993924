package io.oxbow.cli.bench;

import io.oxbow.bench.scenario.LoadPlan;
import io.oxbow.bench.workload.WorkloadShape;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options of the foreground load and of the uplinks. */
final class LoadOptions {
  /** Seeds stay exact in JSON parsers that read numbers as doubles. */
  private static final long SEED_BOUND = 1L << 48;

  private static final int MAX_DEFAULT_THREADS = 8;

  @Option(
      names = "--seed",
      paramLabel = "S",
      description = "The workload's seed. Default: a new one.")
  @Nullable Long seed;

  @Option(
      names = "--rate",
      paramLabel = "N",
      description = "Foreground writes per second, as the mean per site. Default: 40000/300.")
  double rate = 40_000.0 / 300;

  @Option(names = "--warmup-seconds", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
  double warmupSeconds = 15;

  @Mixin UplinkOptions uplinkOptions = new UplinkOptions();

  @Option(
      names = "--load-threads",
      paramLabel = "N",
      description =
          "Event loops for connected sites; cut sites get as many. Default: ${DEFAULT-VALUE}.")
  int threadCount =
      Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, MAX_DEFAULT_THREADS);

  LoadPlan createPlan(int siteCount, WorkloadOptions workload) {
    long runSeed = seed != null ? seed : ThreadLocalRandom.current().nextLong(SEED_BOUND);
    return createPlan(workload.createShape(runSeed, siteCount));
  }

  LoadPlan createPlan(WorkloadShape shape) {
    return new LoadPlan(
        shape,
        rate,
        warmupSeconds,
        uplinkOptions.roundTrip,
        uplinkOptions.getBitsPerSecond(),
        threadCount);
  }
}
