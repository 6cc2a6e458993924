package io.oxbow.bench.scenario;

import io.oxbow.bench.report.BenchmarkReport;
import io.oxbow.cluster.ClusterNames;
import io.oxbow.cluster.ClusterOptions;
import io.oxbow.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How a run on this machine creates its cluster, and where its files go.
 *
 * @param outputDirectory null for a new temporary one
 * @param isEverythingKept whether to keep the history and the nodes' data of a run that passed
 * @param witnessRoundTrip the delay that the proxy adds to the witnesses' links
 * @param settings node settings by dotted key
 * @param cpuLists taskset lists by node, site or {@code sites}
 * @param siteJvmOptions added to the default options of site nodes
 */
public record LocalSetup(
    @Nullable Path outputDirectory,
    boolean isEverythingKept,
    int basePort,
    boolean isSecure,
    boolean hasWitnesses,
    Duration witnessRoundTrip,
    Map<String, String> settings,
    Map<String, String> cpuLists,
    List<String> siteJvmOptions) {

  public ClusterOptions createOptions(Path directory, int siteCount) {
    ClusterOptions options =
        new ClusterOptions(directory, siteCount)
            .setBasePort(basePort)
            .setSecure(isSecure)
            .setWitnesses(hasWitnesses);
    settings.forEach(options::putSetting);
    cpuLists.forEach(options::putCpuList);
    siteJvmOptions.forEach(option -> options.addJvmOption(ClusterOptions.ALL_SITES, option));
    return options;
  }

  /** Delays the witnesses' links, and describes the witnesses in {@code report}. */
  public void prepareWitnesses(LocalCluster cluster, BenchmarkReport report) {
    report.putField("witnesses", cluster.getTopology().listWitnesses().size());
    if (cluster.hasWitnesses()) {
      cluster.delay(ClusterNames.WITNESSES, witnessRoundTrip);
      report.putField("witness_round_trip_ms", witnessRoundTrip.toNanos() / 1e6);
    }
  }

  /** Returns the empty output directory of the benchmark {@code name}. */
  public Path createDirectory(String name) throws IOException {
    if (outputDirectory == null) {
      return Files.createTempDirectory("oxbow-" + name + "-");
    }
    try (Stream<Path> entries = Files.list(Files.createDirectories(outputDirectory))) {
      if (entries.findAny().isPresent()) {
        throw new IOException("the output directory " + outputDirectory + " is not empty");
      }
    }
    return outputDirectory.toAbsolutePath();
  }
}
