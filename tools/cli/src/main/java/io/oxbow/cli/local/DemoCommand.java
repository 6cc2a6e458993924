package io.oxbow.cli.local;

import io.oxbow.cli.Output;
import io.oxbow.cluster.ClusterOptions;
import io.oxbow.cluster.LocalCluster;
import io.oxbow.fleet.NodeDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code oxbow demo}. */
@Command(
    name = "demo",
    description = "Lets two disconnected sites compete for one pallet and one dock, then heals.")
public final class DemoCommand implements Callable<Integer> {
  private static final int SITE_COUNT = 3;

  @Option(names = "--secure", description = "Uses TLS for clients and mutual TLS between nodes.")
  private boolean secure;

  @Option(names = "--base-port", paramLabel = "P", description = "Default: any free range.")
  private int basePort = ClusterOptions.ANY_BASE_PORT;

  @Mixin private Output output;

  @Override
  public Integer call() throws IOException {
    Path directory = Files.createTempDirectory("oxbow-demo-");
    output.printLine(
        "Starting 5 commit nodes, 3 witnesses and 3 sites of 3 nodes%s in %s"
            .formatted(secure ? ", with TLS," : "", directory));
    DemoScenario.Summary summary;
    try (LocalCluster cluster =
        LocalCluster.start(
            new ClusterOptions(directory, SITE_COUNT)
                .useGrowingHeaps()
                .setBasePort(basePort)
                .setSecure(secure))) {
      summary = new DemoScenario(cluster, output).runScenario();
    }
    if (summary.failedCount() > 0) {
      output.printResult(
          "%n%d checks FAILED. The nodes' logs are in %s"
              .formatted(summary.failedCount(), directory),
          summary);
      return ExitCode.SOFTWARE;
    }
    NodeDirectory.deleteRecursively(directory);
    output.printResult(
        "%nAll %d checks passed. The cluster is stopped and deleted."
            .formatted(summary.passedCount()),
        summary);
    return ExitCode.OK;
  }
}
