package io.oxbow.cli.bench;

import io.oxbow.bench.report.BenchmarkReport;
import io.oxbow.bench.scenario.LoadPlan;
import io.oxbow.bench.scenario.StormBenchmark;
import io.oxbow.bench.scenario.StormPlan;
import java.io.IOException;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "long-tail",
    description = "Gives one cut site a day of writes, restarts it, and times the drain.")
final class LongTailCommand extends LocalBenchmarkCommand {
  private static final int SITE_COUNT = 2;

  @Option(names = "--backlog", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
  long backlog = 12_000_000;

  @Option(names = "--heal-timeout", paramLabel = "DURATION", description = "Default: 1h.")
  Duration healTimeout = Duration.ofHours(1);

  @Mixin WorkloadOptions workloadOptions = new WorkloadOptions();

  @Override
  BenchmarkReport createReport() throws IOException {
    LoadPlan load = loadOptions.createPlan(SITE_COUNT, workloadOptions);
    StormPlan storm = new StormPlan(SITE_COUNT, 1, backlog, 0, healTimeout);
    return runScript(load, new StormBenchmark(load, storm, false, true));
  }
}
