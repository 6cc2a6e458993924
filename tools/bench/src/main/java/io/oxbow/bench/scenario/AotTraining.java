package io.oxbow.bench.scenario;

import io.oxbow.bench.load.ClientKind;
import io.oxbow.bench.load.Fleet;
import io.oxbow.bench.load.LoadDriver;
import io.oxbow.bench.load.SiteClient;
import io.oxbow.bench.workload.SiteWorkload;
import io.oxbow.bench.workload.WorkloadShape;
import io.oxbow.cluster.ClusterNames;
import io.oxbow.cluster.ClusterOptions;
import io.oxbow.cluster.LocalCluster;
import io.oxbow.fleet.AotCache;
import io.oxbow.fleet.ClusterException;
import io.oxbow.fleet.ProcessGroup;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/**
 * Creates the site nodes' {@link AotCache}. One node of a temporary cluster on loopback records
 * what it runs: TLS, scanners that move between the site's nodes, an outage and its backlog.
 */
public final class AotTraining {
  private static final String SITE = ClusterNames.getSiteName(1);
  private static final String RECORDED_NODE = SITE + "-a";
  private static final long SEED = 1;
  private static final double WRITES_PER_SECOND = 500;
  private static final double CONNECTED_SECONDS = 4;
  private static final long BACKLOG_WRITES = 10_000;

  /** The recorded node assembles the cache while it exits. */
  private static final Duration EXIT_TIMEOUT = Duration.ofMinutes(5);

  /** The other nodes only have to start cheaply. */
  private static final List<String> SUPPORTING_NODE_OPTIONS =
      List.of("-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC", "-Xms32m", "-XX:-AlwaysPreTouch");

  private AotTraining() {}

  public static void createCache(AotCache cache) throws IOException {
    if (!Files.isWritable(Files.createDirectories(cache.file().getParent()))) {
      throw new IOException("cannot write to " + cache.file().getParent());
    }
    Path directory = Files.createTempDirectory("oxbow-training-");
    Path trainedFile = directory.resolve("site.aot");
    try (LocalCluster cluster = LocalCluster.start(createOptions(directory, trainedFile))) {
      applyLoad(cluster, directory.resolve("history"));
      List<ProcessHandle> recorded =
          ProcessHandle.of(cluster.getProcessIds().getOrDefault(RECORDED_NODE, -1L)).stream()
              .toList();
      cluster.kill(ClusterNames.HEADQUARTERS);
      ProcessGroup.stopProcesses(recorded, EXIT_TIMEOUT);
    }
    if (!Files.exists(trainedFile)) {
      throw new ClusterException("the training node's JVM wrote no AOT cache");
    }
    cache.installFile(trainedFile);
    // After a failure the directory stays, since the error names a log in it.
    DirectoryTrees.deleteTree(directory);
  }

  private static ClusterOptions createOptions(Path directory, Path trainedFile) {
    ClusterOptions options =
        new ClusterOptions(directory, 1)
            .setBasePort(ClusterOptions.ANY_BASE_PORT)
            .setSecure(true)
            .setWitnesses(false);
    for (String target : List.of(ClusterNames.HEADQUARTERS, SITE + "-b", SITE + "-c")) {
      SUPPORTING_NODE_OPTIONS.forEach(option -> options.addJvmOption(target, option));
    }
    AotCache.listTrainingOptions(trainedFile)
        .forEach(option -> options.addJvmOption(RECORDED_NODE, option));
    return options;
  }

  private static void applyLoad(LocalCluster cluster, Path historyFile) throws IOException {
    try (LoadDriver driver = new LoadDriver(Fleet.fromCluster(cluster), 1, SEED, 0, historyFile)) {
      SiteWorkload workload = new SiteWorkload(WorkloadShape.createStandard(SEED, 1), 0);
      SiteClient client = driver.addClient(SITE, ClientKind.ROAMING, workload);
      List<SiteClient> clients = List.of(client);
      driver.loadInitialData(clients);
      client.startForeground(WRITES_PER_SECOND);
      driver.sleepSeconds(CONNECTED_SECONDS);
      client.stopForeground();
      var _ = driver.awaitAcknowledgements(clients);
      cluster.cut(SITE);
      client.startBulkLoad(
          SiteWorkload::nextWrite, BACKLOG_WRITES, SiteClient.MAX_BATCH_WRITES, Long.MAX_VALUE);
      var _ = driver.awaitAcknowledgements(clients);
      cluster.heal(SITE);
      var _ = driver.awaitVerdicts(clients);
    }
  }
}
