package io.oxbow.bench.scenario;

import io.oxbow.cluster.ClusterOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How a run on this machine creates its cluster, and where its files go.
 *
 * @param outputDirectory null for a new temporary one
 * @param isEverythingKept whether to keep the history and the nodes' data of a run that passed
 * @param settings node settings by dotted key
 * @param cpuLists taskset lists by node, site or {@code sites}
 * @param siteJvmOptions added to the default options of site nodes
 */
public record LocalSetup(
    @Nullable Path outputDirectory,
    boolean isEverythingKept,
    int basePort,
    boolean isSecure,
    Map<String, String> settings,
    Map<String, String> cpuLists,
    List<String> siteJvmOptions) {

  public ClusterOptions createOptions(Path directory, int siteCount) {
    ClusterOptions options =
        new ClusterOptions(directory, siteCount).setBasePort(basePort).setSecure(isSecure);
    settings.forEach(options::putSetting);
    cpuLists.forEach(options::putCpuList);
    siteJvmOptions.forEach(option -> options.addJvmOption(ClusterOptions.ALL_SITES, option));
    return options;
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
