package io.oxbow.systemtests;

import io.oxbow.client.OxbowClient;
import io.oxbow.cluster.ClusterOptions;
import io.oxbow.cluster.LocalCluster;
import java.nio.file.Path;

/** Starts the clusters and clients of the tests. */
final class TestClusters {
  /** Short-lived nodes gain nothing from the optimizing compiler, which competes for the cores. */
  static final String QUICK_START_OPTION = "-XX:TieredStopAtLevel=1";

  private TestClusters() {}

  static LocalCluster startCluster(Path directory, int siteCount) {
    return ClassArchive.startCluster(createOptions(directory, siteCount));
  }

  static ClusterOptions createOptions(Path directory, int siteCount) {
    return new ClusterOptions(directory, siteCount)
        .setBasePort(ClusterOptions.ANY_BASE_PORT)
        .addJvmOption("hq", QUICK_START_OPTION)
        .addJvmOption("witness", QUICK_START_OPTION)
        .addJvmOption(ClusterOptions.ALL_SITES, QUICK_START_OPTION);
  }

  static OxbowClient createScannerClient(LocalCluster cluster, String site) {
    return new OxbowClient(
        cluster
            .createClientOptions(site, cluster.issueToken("scanner", site))
            .setRequestTimeout(Commands.TIMEOUT));
  }
}
