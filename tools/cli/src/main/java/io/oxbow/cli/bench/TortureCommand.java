package io.oxbow.cli.bench;

import io.oxbow.bench.report.BenchmarkReport;
import io.oxbow.bench.scenario.LoadPlan;
import io.oxbow.bench.torture.TortureScript;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The fault test on real processes. */
@Command(
    name = "torture",
    description = "Injects seeded faults under load, and checks the history.")
public final class TortureCommand extends LocalBenchmarkCommand {
  /** A cut of a few seconds is enough to fall behind the truncation point. */
  private static final Map<String, String> SETTINGS =
      Map.of(
          "log.retention_bytes",
          "65536",
          "log.catch_up_bytes",
          "262144",
          "consensus.retention_bytes",
          "16384",
          "consensus.segment_bytes",
          "16384",
          "consensus.marker_interval_entries",
          "64",
          "replay.checkpoint_writes",
          "64",
          "pipeline.durable_millis",
          "1000",
          "backup.interval_millis",
          "15000");

  @Option(names = "--sites", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
  int siteCount = 5;

  @Option(
      names = "--duration",
      paramLabel = "DURATION",
      description = "Of the faults. Default: 3m.")
  Duration duration = Duration.ofMinutes(3);

  @Option(
      names = "--restores",
      paramLabel = "N",
      description = "Destroys and restores the commit group N times, in place of its other faults.")
  int restoreCount;

  @Mixin WorkloadOptions workloadOptions = new WorkloadOptions();

  @Override
  Map<String, String> getNodeSettings() {
    return SETTINGS;
  }

  @Override
  long getRefetchedVerdictCount() {
    return Long.MAX_VALUE;
  }

  @Override
  BenchmarkReport createReport() throws IOException {
    LoadPlan load = loadOptions.createPlan(siteCount, workloadOptions);
    return runScript(load, new TortureScript(load, duration, restoreCount));
  }
}
