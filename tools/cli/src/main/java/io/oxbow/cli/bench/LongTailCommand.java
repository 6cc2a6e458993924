package io.oxbow.cli.bench;

import io.oxbow.bench.report.BenchmarkReport;
import io.oxbow.bench.scenario.LoadPlan;
import io.oxbow.bench.scenario.LocalRun;
import io.oxbow.bench.scenario.StormBenchmark;
import io.oxbow.bench.scenario.StormPlan;
import io.oxbow.bench.scenario.StormSteps;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "long-tail",
    description = "Gives one cut site a day of writes, restarts it, and times the drain.")
final class LongTailCommand extends ReportCommand {
  private static final int SITE_COUNT = 2;

  @Option(names = "--backlog", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
  long backlog = 12_000_000;

  @Option(names = "--heal-timeout", paramLabel = "DURATION", description = "Default: 1h.")
  Duration healTimeout = Duration.ofHours(1);

  @Mixin WorkloadOptions workloadOptions = new WorkloadOptions();
  @Mixin LoadOptions loadOptions = new LoadOptions();
  @Mixin LocalOptions localOptions = new LocalOptions();

  @Override
  BenchmarkReport createReport() throws IOException {
    LoadPlan load = loadOptions.createPlan(SITE_COUNT, workloadOptions);
    StormPlan storm = new StormPlan(SITE_COUNT, 1, backlog, 0, healTimeout);
    return LocalRun.runBenchmark(
        "long-tail",
        localOptions.createSetup(Map.of()),
        load,
        StormSteps.REFETCHED_VERDICT_COUNT,
        new StormBenchmark(load, storm, false, true));
  }
}
