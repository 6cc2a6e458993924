package io.oxbow.cli.bench;

import io.oxbow.bench.scenario.LocalSetup;
import io.oxbow.cluster.ClusterOptions;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of a run that starts its own cluster. */
final class LocalOptions {
  @Option(
      names = "--dir",
      paramLabel = "D",
      description =
          "An empty directory for the cluster, history and timeline. Default: a temporary one.")
  @Nullable Path directory;

  @Option(
      names = "--keep",
      description = "Keeps the history and the nodes' files of a run that passes.")
  boolean isEverythingKept;

  @Option(names = "--base-port", paramLabel = "P", description = "Default: any free range.")
  int basePort = ClusterOptions.ANY_BASE_PORT;

  @Option(names = "--secure", description = "Uses TLS for clients and between nodes.")
  boolean isSecure;

  @Option(names = "--no-witnesses", description = "Runs the commit group unprotected.")
  boolean isUnprotected;

  @Option(
      names = "--witness-round-trip",
      paramLabel = "DURATION",
      description = "Between the members and the witnesses. Default: 0.")
  Duration witnessRoundTrip = Duration.ZERO;

  @Option(
      names = "--direct-reads",
      description = "The members read their stores without the page cache.")
  boolean usesDirectReads;

  @Option(names = "--set", paramLabel = "KEY=VALUE", description = "A setting of every node.")
  Map<String, String> settings = new LinkedHashMap<>();

  @Option(
      names = "--cpus",
      paramLabel = "TARGET=LIST",
      description = "Pins a node, a site, `hq` or `sites` to CPUs, such as hq-1=0-7.")
  Map<String, String> cpuLists = new LinkedHashMap<>();

  @Option(names = "--site-jvm-option", paramLabel = "OPTION", description = "For site nodes.")
  List<String> siteJvmOptions = new ArrayList<>();

  /** Returns the setup, in which {@code --set} overrides {@code defaultSettings}. */
  LocalSetup createSetup(Map<String, String> defaultSettings) {
    Map<String, String> merged = new LinkedHashMap<>();
    // A backup's copying would count in the figures.
    merged.put("backup.interval_millis", "0");
    if (usesDirectReads) {
      merged.put("pipeline.direct_reads", "true");
    }
    merged.putAll(defaultSettings);
    merged.putAll(settings);
    return new LocalSetup(
        directory,
        isEverythingKept,
        basePort,
        isSecure,
        !isUnprotected,
        witnessRoundTrip,
        merged,
        cpuLists,
        siteJvmOptions);
  }
}
