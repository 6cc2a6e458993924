package io.oxbow.cli.bench;

import io.oxbow.bench.report.BenchmarkReport;
import io.oxbow.bench.scenario.LoadPlan;
import io.oxbow.bench.scenario.StormBenchmark;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "storm", description = "Times how cut sites with long backlogs heal under load.")
final class StormCommand extends LocalBenchmarkCommand {
  @Option(names = "--sites", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
  int siteCount = 12;

  @Option(
      names = "--kill-leader",
      description = "Kills the commit leader halfway through the storm.")
  boolean isLeaderKilled;

  @Mixin StormOptions stormOptions = new StormOptions();
  @Mixin WorkloadOptions workloadOptions = new WorkloadOptions();

  @Override
  BenchmarkReport createReport() throws IOException {
    LoadPlan load = loadOptions.createPlan(siteCount, workloadOptions);
    return runScript(
        load, new StormBenchmark(load, stormOptions.createPlan(siteCount), isLeaderKilled, false));
  }
}
