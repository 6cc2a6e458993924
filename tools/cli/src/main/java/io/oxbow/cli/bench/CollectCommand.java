package io.oxbow.cli.bench;

import io.oxbow.bench.fleet.FleetReport;
import io.oxbow.bench.fleet.ResultTransfer;
import io.oxbow.bench.report.BenchmarkReport;
import io.oxbow.checker.model.InitialRecords;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "collect",
    description = "Across machines: receives, merges and checks all results.")
final class CollectCommand extends ReportCommand {
  @Option(
      names = "--dir",
      required = true,
      paramLabel = "D",
      description = "Holds the files of one run.")
  Path directory = Path.of("");

  @Option(names = "--seed", required = true, paramLabel = "S", description = "The run's seed.")
  long seed;

  @Option(
      names = "--parts",
      paramLabel = "N",
      description =
          "The `load` and `uplinks` processes to wait for. Default: none; use what D holds.")
  int partCount;

  @Option(names = "--listen-host", paramLabel = "HOST", description = "Default: ${DEFAULT-VALUE}.")
  String host = "127.0.0.1";

  @Option(names = "--port", paramLabel = "P", description = "Default: ${DEFAULT-VALUE}.")
  int port = 7399;

  @Option(names = "--timeout", paramLabel = "DURATION", description = "For all parts. Default: 2h.")
  Duration timeout = Duration.ofHours(2);

  @Option(
      names = "--detail-site",
      paramLabel = "SITE",
      split = ",",
      description = "Reports this site's latency separately too.")
  List<String> detailedSites = new ArrayList<>();

  @Option(
      names = "--sites",
      paramLabel = "N",
      description = "The fleet's sites. Needed with --store-seed.")
  int siteCount;

  @Mixin FleetWorkloadOptions workloadOptions = new FleetWorkloadOptions();

  @Override
  BenchmarkReport createReport() throws IOException {
    InitialRecords initialRecords =
        Objects.requireNonNullElse(workloadOptions.createStore(siteCount), InitialRecords.NONE);
    if (partCount > 0) {
      Files.createDirectories(directory);
      ResultTransfer.receiveFiles(
          new InetSocketAddress(host, port), seed, partCount, timeout, directory);
    }
    return FleetReport.mergeResults(directory, seed, initialRecords, detailedSites);
  }
}
