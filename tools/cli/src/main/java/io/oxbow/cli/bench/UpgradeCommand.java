package io.oxbow.cli.bench;

import io.oxbow.bench.report.BenchmarkReport;
import io.oxbow.bench.scenario.LoadPlan;
import io.oxbow.bench.torture.UpgradeScript;
import io.oxbow.cluster.Installation;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "upgrade",
    description = "Upgrades a fleet to this build under load, and measures the waits for verdicts.")
final class UpgradeCommand extends LocalBenchmarkCommand {
  @Option(
      names = "--from",
      required = true,
      paramLabel = "D",
      description = "An installation of the previous release.")
  Path oldHome = Path.of("");

  @Option(names = "--sites", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
  int siteCount = 3;

  @Option(
      names = "--late-writes",
      paramLabel = "N",
      description = "What one site takes before it is upgraded. Default: an hour's, 480000.")
  long lateWriteCount = 480_000;

  @Mixin WorkloadOptions workloadOptions = new WorkloadOptions();

  /** Removes the other benchmarks' setting, which release 0.6.0 does not know. */
  @Override
  Map<String, String> getNodeSettings() {
    return Map.of("backup.interval_millis", "");
  }

  @Override
  BenchmarkReport createReport() throws IOException {
    LoadPlan load = loadOptions.createPlan(siteCount, workloadOptions);
    return runScript(load, new UpgradeScript(load, new Installation(oldHome), lateWriteCount));
  }
}
