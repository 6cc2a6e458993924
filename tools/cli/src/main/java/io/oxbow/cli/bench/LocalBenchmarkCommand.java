package io.oxbow.cli.bench;

import io.oxbow.bench.report.BenchmarkReport;
import io.oxbow.bench.scenario.LoadPlan;
import io.oxbow.bench.scenario.LocalRun;
import io.oxbow.bench.scenario.StormSteps;
import java.io.IOException;
import java.util.Map;
import java.util.Objects;
import picocli.CommandLine.Mixin;

/** A command that starts a local cluster, and runs a script against it under load. */
abstract class LocalBenchmarkCommand extends ReportCommand {
  @Mixin LoadOptions loadOptions = new LoadOptions();
  @Mixin LocalOptions localOptions = new LocalOptions();

  /** Returns the nodes' settings that the script depends on. */
  Map<String, String> getNodeSettings() {
    return Map.of();
  }

  /** Returns how many verdicts are fetched a second time after the script. */
  long getRefetchedVerdictCount() {
    return StormSteps.REFETCHED_VERDICT_COUNT;
  }

  final BenchmarkReport runScript(LoadPlan load, LocalRun.Script script) throws IOException {
    return LocalRun.runBenchmark(
        Objects.requireNonNull(spec).name(),
        localOptions.createSetup(getNodeSettings()),
        load,
        getRefetchedVerdictCount(),
        script);
  }
}
