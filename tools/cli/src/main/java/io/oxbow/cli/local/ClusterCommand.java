package io.oxbow.cli.local;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.oxbow.bench.load.LoadException;
import io.oxbow.bench.scenario.AotTraining;
import io.oxbow.cli.CommandException;
import io.oxbow.cli.Output;
import io.oxbow.cli.TextTable;
import io.oxbow.cluster.ClusterOptions;
import io.oxbow.cluster.LocalCluster;
import io.oxbow.cluster.ProbedStatus;
import io.oxbow.fleet.AotCache;
import io.oxbow.fleet.ClusterException;
import io.oxbow.server.config.Topology;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code oxbow cluster}. */
@Command(
    name = "cluster",
    description = "Starts, inspects and stops a cluster on this machine.",
    subcommands = {
      ClusterCommand.Start.class,
      ClusterCommand.Status.class,
      ClusterCommand.Stop.class
    })
public final class ClusterCommand {
  @Command(
      name = "start",
      description = "Starts a new cluster, or a stopped one with its data, and waits until ready.")
  static final class Start implements Runnable {
    /** From here on, a training run costs less than it saves. See journal/cold-start.md. */
    private static final int MIN_SITES_FOR_AOT_CACHE = 30;

    @Mixin private DirectoryOption directory;
    @Mixin private Output output;

    @Option(names = "--sites", paramLabel = "N", description = "Sites of 3 nodes. Needed at first.")
    private @Nullable Integer siteCount;

    @Option(
        names = "--base-port",
        paramLabel = "P",
        description = "The first of 9 ports per site and 25 more. Default 7400; 0 for any.")
    private @Nullable Integer basePort;

    @Option(names = "--secure", description = "Uses TLS for clients and mutual TLS between nodes.")
    private boolean secure;

    @Option(
        names = "--witnesses",
        negatable = true,
        description =
            "Runs three witnesses. Default: yes in a new cluster, and otherwise as before.")
    private @Nullable Boolean hasWitnesses;

    @Option(
        names = "--owners",
        description = "Makes each site the owner of the partition with its name.")
    private boolean hasOwners;

    @Option(
        names = "--from",
        paramLabel = "BACKUP",
        description = "A new cluster's records, from `oxbow import --bulk`.")
    private @Nullable Path loadedBackup;

    @Option(
        names = "--set",
        paramLabel = "KEY=VALUE",
        description = "A setting for all nodes. It lasts across restarts; KEY= removes it.")
    private Map<String, String> settings = new LinkedHashMap<>();

    @Option(
        names = "--peers",
        paramLabel = "SITE,SITE",
        description = "Sites that form one replica set. Repeat it for several sets.")
    private List<String> peerGroups = new ArrayList<>();

    @Option(
        names = "--cpus",
        paramLabel = "TARGET=LIST",
        description = "Pins a node, a site or `sites` to CPUs, such as hq=0-7.")
    private Map<String, String> cpuLists = new LinkedHashMap<>();

    @Option(
        names = "--jvm-option",
        paramLabel = "TARGET=OPTION",
        description = "Adds a JVM option for a node, a site or `sites`, such as hq=-Xmx8g.")
    private List<String> jvmOptions = new ArrayList<>();

    @Override
    public void run() {
      ClusterOptions options =
          new ClusterOptions(directory.getPath(), getSiteCount())
              .useGrowingHeaps()
              .setDetached(true)
              .setLoadedBackup(loadedBackup)
              .setSecure(secure);
      if (basePort != null) {
        options.setBasePort(basePort);
      }
      if (hasWitnesses != null) {
        options.setWitnesses(hasWitnesses);
      }
      if (hasOwners) {
        options.enableOwners();
      }
      settings.forEach(options::putSetting);
      cpuLists.forEach(options::putCpuList);
      peerGroups.forEach(group -> options.addPeerGroup(List.of(group.split(",", -1))));
      for (String assignment : jvmOptions) {
        String[] parts = assignment.split("=", 2);
        if (parts.length != 2 || parts[0].startsWith("-")) {
          throw new CommandException("--jvm-option is " + assignment + ", expected TARGET=OPTION");
        }
        options.addJvmOption(parts[0], parts[1]);
      }
      if (getSiteCount() >= MIN_SITES_FOR_AOT_CACHE) {
        AotCache.forInstallation().filter(cache -> !cache.exists()).ifPresent(Start::trainCache);
      }
      try (LocalCluster cluster = LocalCluster.start(options)) {
        printStatus(cluster, output);
      }
    }

    private static void trainCache(AotCache cache) {
      try {
        AotTraining.createCache(cache);
      } catch (IOException | ClusterException | LoadException e) {
        System.err.println("oxbow: the nodes start without an AOT cache: " + e.getMessage());
      }
    }

    private int getSiteCount() {
      if (siteCount != null) {
        return siteCount;
      }
      if (!LocalCluster.existsIn(directory.getPath())) {
        throw new CommandException("a new cluster needs --sites N");
      }
      try (LocalCluster cluster = directory.attachCluster()) {
        return cluster.getSiteNames().size();
      }
    }
  }

  @Command(name = "status", description = "Shows every node.")
  static final class Status implements Runnable {
    @Mixin private DirectoryOption directory;
    @Mixin private Output output;

    @Override
    public void run() {
      try (LocalCluster cluster = directory.attachCluster()) {
        printStatus(cluster, output);
      }
    }
  }

  @Command(name = "stop", description = "Ends every process of the cluster, and keeps its data.")
  static final class Stop implements Runnable {
    @Mixin private DirectoryOption directory;
    @Mixin private Output output;

    @Override
    public void run() {
      try (LocalCluster cluster = directory.attachCluster()) {
        int nodeCount = cluster.getProcessIds().size();
        cluster.stop();
        output.printResult("Stopped " + nodeCount + " nodes.", Map.of("stopped_count", nodeCount));
      }
    }
  }

  private static void printStatus(LocalCluster cluster, Output output) {
    TextTable table = new TextTable("NODE", "STATE", "CSN", "TENTATIVE", "PID", "URL");
    ObjectNode json = JsonNodeFactory.instance.objectNode();
    ArrayNode nodes = json.putArray("nodes");
    List<ProbedStatus> statuses = cluster.fetchStatus(cluster.getNodesAndWitnesses());
    for (ProbedStatus status : statuses) {
      table.addRow(
          status.node().name(),
          describeState(status),
          status.csn(),
          status.tentativeCount(),
          Objects.toString(status.pid(), "-"),
          status.node().url());
      nodes
          .addObject()
          .put("name", status.node().name())
          .put("site", status.node().site())
          .put("url", status.node().url().toString())
          .put("pid", status.pid())
          .put("data_dir", status.node().dataDirectory().toString())
          .put("ready", status.ready())
          .put("leader", status.leader())
          .put("csn", status.csn())
          .put("tentative_count", status.tentativeCount());
    }
    json.put("admin_token", cluster.getAdminToken());
    cluster.getCaCertificateFile().ifPresent(file -> json.put("ca_certificate", file.toString()));
    String dashboardUrl = findDashboardUrl(statuses);
    json.put("dashboard_url", dashboardUrl);
    output.printResult(
        "%s\nThe dashboard is at %s, and each site node's URL shows its site.\nSign in with the admin token, which is in %s%s"
            .formatted(
                table,
                dashboardUrl,
                cluster.getDirectory().resolve("admin.token"),
                cluster
                    .getCaCertificateFile()
                    .map(file -> "\nThe browser must trust the CA in " + file)
                    .orElse("")),
        json);
  }

  /** Returns the URL of a commit node, preferably a running one. */
  private static String findDashboardUrl(List<ProbedStatus> statuses) {
    return statuses.stream()
        .filter(status -> status.node().site().equals(Topology.COMMIT_SITE))
        .min(Comparator.comparing(status -> status.pid() == null))
        .orElseThrow()
        .node()
        .url()
        .toString();
  }

  private static String describeState(ProbedStatus status) {
    if (status.pid() == null) {
      return "stopped";
    }
    if (!status.ready()) {
      return "not ready";
    }
    return status.leader() ? "leader" : "ready";
  }
}
