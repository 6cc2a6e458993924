package io.oxbow.cli.bench;

import io.oxbow.bench.report.BenchmarkReport;
import io.oxbow.bench.scenario.LoadPlan;
import io.oxbow.bench.scenario.SteadyBenchmark;
import io.oxbow.bench.scenario.SteadyBenchmark.Part;
import java.io.IOException;
import java.time.Duration;
import java.util.EnumSet;
import java.util.Set;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "steady",
    description =
        "Measures latency at peak load, the effect of a failed node, and a site's capacity.")
final class SteadyCommand extends LocalBenchmarkCommand {
  @Option(names = "--sites", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
  int siteCount = 12;

  @Option(names = "--duration", paramLabel = "DURATION", description = "Of the peak. Default: 30s.")
  Duration duration = Duration.ofSeconds(30);

  @Option(
      names = "--parts",
      split = ",",
      paramLabel = "PART",
      description = "Any of peak, kill, pause and capacity. Default: all.")
  Set<Part> parts = EnumSet.allOf(Part.class);

  @Mixin WorkloadOptions workloadOptions = new WorkloadOptions();

  @Override
  BenchmarkReport createReport() throws IOException {
    LoadPlan load = loadOptions.createPlan(siteCount, workloadOptions);
    return runScript(load, new SteadyBenchmark(load, duration, parts));
  }
}
