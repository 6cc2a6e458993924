package io.oxbow.cli.bench;

import io.oxbow.bench.report.BenchmarkReport;
import io.oxbow.bench.scenario.LoadPlan;
import io.oxbow.bench.scenario.SnapshotBenchmark;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "snapshot", description = "Times a site's return from behind the truncation point.")
final class SnapshotCommand extends LocalBenchmarkCommand {
  private static final Map<String, String> SETTINGS = Map.of("log.retention_bytes", "4194304");

  @Option(names = "--sites", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
  int siteCount = 3;

  @Option(
      names = "--records",
      paramLabel = "N",
      description = "Records that change while the site is cut off. Default: ${DEFAULT-VALUE}.")
  long recordCount = 1_000_000;

  @Option(names = "--heal-timeout", paramLabel = "DURATION", description = "Default: 30m.")
  Duration healTimeout = Duration.ofMinutes(30);

  @Override
  Map<String, String> getNodeSettings() {
    return SETTINGS;
  }

  @Override
  BenchmarkReport createReport() throws IOException {
    LoadPlan load = loadOptions.createPlan(siteCount, new WorkloadOptions());
    return runScript(load, new SnapshotBenchmark(load, recordCount, healTimeout));
  }
}
