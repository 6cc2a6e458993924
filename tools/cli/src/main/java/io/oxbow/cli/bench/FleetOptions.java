package io.oxbow.cli.bench;

import io.oxbow.bench.fleet.FleetSchedule;
import io.oxbow.bench.fleet.ResultTransfer;
import io.oxbow.bench.scenario.LoadPlan;
import io.oxbow.cli.CommandException;
import io.oxbow.server.config.Topology;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that every process of a storm across machines must be given alike. */
final class FleetOptions {
  @Option(
      names = "--topology",
      required = true,
      paramLabel = "FILE",
      description = "The fleet's topology file.")
  Path topologyFile = Path.of("");

  @Option(
      names = "--start-time",
      required = true,
      paramLabel = "UNIX_SECONDS",
      description = "When loading the initial data starts.")
  long startSeconds;

  @Option(
      names = "--load-seconds",
      paramLabel = "N",
      description = "For the initial data. Default: ${DEFAULT-VALUE}.")
  double loadSeconds = 30;

  @Option(
      names = "--cut-seconds",
      paramLabel = "N",
      description = "The outage, in which the backlogs are built. Default: ${DEFAULT-VALUE}.")
  double cutSeconds = 120;

  @Option(
      names = "--measure-seconds",
      paramLabel = "N",
      description = "From the first reconnection until the load stops. Default: ${DEFAULT-VALUE}.")
  double measureSeconds = 120;

  @Option(
      names = "--dir",
      required = true,
      paramLabel = "D",
      description = "For this process's result files.")
  Path directory = Path.of("");

  @Option(names = "--collector", paramLabel = "URL", description = "Where `bench collect` listens.")
  @Nullable URI collector;

  @Mixin StormOptions stormOptions = new StormOptions();
  @Mixin FleetWorkloadOptions workloadOptions = new FleetWorkloadOptions();
  @Mixin LoadOptions loadOptions = new LoadOptions();

  LoadPlan createLoadPlan(Topology topology) {
    if (loadOptions.seed == null) {
      throw new CommandException("--seed is required, and must be the same on all machines");
    }
    return loadOptions.createPlan(
        workloadOptions.createShape(loadOptions.seed, topology.sites().size()));
  }

  FleetSchedule createSchedule() {
    return new FleetSchedule(
        Instant.ofEpochSecond(startSeconds),
        loadSeconds,
        loadOptions.warmupSeconds,
        cutSeconds,
        measureSeconds);
  }

  void uploadFiles(LoadPlan load, List<Path> files) throws IOException {
    if (collector != null) {
      ResultTransfer.uploadFiles(collector, load.shape().seed(), files);
    }
  }
}
