package io.oxbow.cli.bench;

import io.oxbow.bench.fleet.MachineUplinks;
import io.oxbow.bench.load.ProgressLog;
import io.oxbow.bench.scenario.LoadPlan;
import io.oxbow.bench.scenario.StormPlan;
import io.oxbow.server.config.Topology;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "uplinks",
    description = "Across machines: proxies this machine's node links, and cuts them on schedule.")
final class UplinksCommand implements Callable<Integer> {
  @Parameters(arity = "1..*", paramLabel = "NODE_FILE", description = "The nodes on this machine.")
  List<Path> nodeFiles = new ArrayList<>();

  @Option(
      names = "--flap-seconds",
      paramLabel = "N",
      description = "During the outage, alternates the cut links between down and up.")
  double flapSeconds;

  @Option(
      names = "--linger",
      paramLabel = "DURATION",
      description =
          "How long to keep proxying after the schedule, for the final audit. Default: 1h.")
  Duration linger = Duration.ofHours(1);

  @Mixin FleetOptions options = new FleetOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    Topology topology = Topology.read(options.topologyFile);
    LoadPlan load = options.createLoadPlan(topology);
    StormPlan storm = options.stormOptions.createPlan(topology.sites().size());
    try (MachineUplinks uplinks = new MachineUplinks(topology, nodeFiles, load, storm)) {
      Path file = uplinks.followSchedule(options.createSchedule(), flapSeconds, options.directory);
      try {
        options.uploadFiles(load, List.of(file));
      } catch (IOException failure) {
        // The nodes still depend on this proxy.
        ProgressLog.printMessage(String.valueOf(failure.getMessage()));
      }
      Thread.sleep(linger);
    }
    return 0;
  }
}
