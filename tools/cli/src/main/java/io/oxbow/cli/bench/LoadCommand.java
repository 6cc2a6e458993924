package io.oxbow.cli.bench;

import io.oxbow.bench.fleet.ShardLoad;
import io.oxbow.bench.load.Fleet;
import io.oxbow.bench.report.BenchmarkReport;
import io.oxbow.bench.scenario.LoadPlan;
import io.oxbow.bench.scenario.StormPlan;
import io.oxbow.server.config.Topology;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "load",
    description = "Across machines: drives one shard of a running fleet's sites.")
final class LoadCommand extends ReportCommand {
  @Option(names = "--shard", paramLabel = "I", description = "This process's index, from 0.")
  int shardIndex;

  @Option(names = "--shards", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
  int shardCount = 1;

  @Option(
      names = "--token-file",
      required = true,
      paramLabel = "FILE",
      description = "An admin's token.")
  Path tokenFile = Path.of("");

  @Option(names = "--ca-certificate", paramLabel = "FILE", description = "Turns on TLS.")
  @Nullable Path caCertificateFile;

  @Option(
      names = "--max-driver-lag",
      paramLabel = "DURATION",
      description =
          "Aborts if the p99 of this process's own delay is longer after the warm-up. Default: 50ms.")
  Duration maxDriverLag = Duration.ofMillis(50);

  @Mixin FleetOptions options = new FleetOptions();

  @Override
  BenchmarkReport createReport() throws IOException {
    Topology topology = Topology.read(options.topologyFile);
    LoadPlan load = options.createLoadPlan(topology);
    StormPlan storm = options.stormOptions.createPlan(topology.sites().size());
    Fleet fleet =
        Fleet.fromTopology(topology, Files.readString(tokenFile).strip(), caCertificateFile);
    List<Path> files =
        new ShardLoad(
                fleet,
                load,
                storm,
                options.createSchedule(),
                shardIndex,
                shardCount,
                options.workloadOptions.createStore(storm.siteCount()),
                maxDriverLag)
            .runShard(options.directory);
    options.uploadFiles(load, files);
    BenchmarkReport report = new BenchmarkReport("load");
    report.putField("unchecked_files", files.stream().map(Path::toString).toList());
    return report;
  }
}
