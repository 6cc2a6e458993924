package io.oxbow.cluster;

import io.oxbow.api.WriteReply;
import io.oxbow.client.OxbowException;
import io.oxbow.cluster.ClusterManifest.Phase;
import io.oxbow.fleet.CatalogAdmin;
import io.oxbow.fleet.ClusterException;
import io.oxbow.fleet.JvmOptions;
import io.oxbow.fleet.Polling;
import io.oxbow.fleet.ProcessGroup;
import io.oxbow.server.config.Topology;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.ProcessBuilder.Redirect;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;

/**
 * Starts a cluster's processes in order: proxy, witnesses and commit group, catalog, sites.
 * Single-threaded.
 */
final class ClusterStartup {
  /** More JVMs than this loading classes at once would starve the running nodes' heartbeats. */
  private static final int MAX_STARTING_NODES = 2 * Runtime.getRuntime().availableProcessors();

  /** Witnesses that have lost their disks may wait for an admin, who needs a running cluster. */
  private static final Duration RESTARTED_WITNESS_TIMEOUT = Duration.ofSeconds(20);

  private final LocalCluster cluster;
  private final ClusterFiles files;
  private final ProcessGroup processes;
  private final ClusterOptions options;
  private final long deadlineNanos;
  private final Map<Path, Process> processesByLogFile = new LinkedHashMap<>();

  ClusterStartup(
      LocalCluster cluster, ClusterFiles files, ProcessGroup processes, ClusterOptions options) {
    this.cluster = cluster;
    this.files = files;
    this.processes = processes;
    this.options = options;
    this.deadlineNanos = System.nanoTime() + options.getReadyTimeout().toNanos();
  }

  void startProcesses() throws IOException {
    ClusterManifest manifest = ClusterManifest.readFrom(files.directory());
    Process proxy = startProxy();
    List<ClusterNode> witnesses =
        cluster.hasWitnesses() ? cluster.getNodes(ClusterNames.WITNESSES) : List.of();
    startNodes(witnesses);
    startNodes(cluster.getNodes(ClusterNames.HEADQUARTERS));
    waitUntil("the link proxy", () -> isListening(manifest.basePort()));
    long catalogCsn = 0;
    // Only a new group is awaited here, since a restored one needs the sites to become ready.
    if (manifest.phase() != Phase.COMPLETE) {
      waitUntilReady(cluster.getNodes(ClusterNames.HEADQUARTERS), 0);
      waitUntilReady(witnesses, 0);
      catalogCsn = registerCatalog();
      manifest.withPhase(Phase.COMPLETE).writeTo(files.directory());
    }
    if (options.areSitesStarted()) {
      startNodes(cluster.getNodes(ClusterOptions.ALL_SITES));
    }
    if (waitUntilGroupIsReady(witnesses, catalogCsn) && options.areSitesStarted()) {
      waitUntilReady(cluster.getNodes(ClusterOptions.ALL_SITES), catalogCsn);
    }
    if (options.isDetached()) {
      try (OutputStream pipe = proxy.getOutputStream()) {
        pipe.write(ProxyMain.DETACH_COMMAND);
      }
    }
  }

  /** Returns false if the members cannot become ready, since two witnesses wait for an admin. */
  private boolean waitUntilGroupIsReady(List<ClusterNode> witnesses, long minimumCsn) {
    List<ClusterNode> members = cluster.getNodes(ClusterNames.HEADQUARTERS);
    waitUntil(
        "the commit group (log: " + members.getFirst().logFile() + ")",
        () -> cluster.fetchStatus(members).stream().anyMatch(ProbedStatus::leader));
    Polling.waitUntil(
        RESTARTED_WITNESS_TIMEOUT, () -> checkProcessesRun() && countUnready(witnesses) == 0);
    if (countUnready(witnesses) > 1) {
      return false;
    }
    waitUntilReady(members, minimumCsn);
    return true;
  }

  private long countUnready(List<ClusterNode> nodes) {
    return cluster.fetchStatus(nodes).stream().filter(status -> !status.ready()).count();
  }

  /** The JDK keeps a child's pipe open for as long as the child runs. */
  private Process startProxy() throws IOException {
    Process proxy =
        processes
            .createCommand(
                ProxyMain.PROCESS_NAME,
                null,
                JvmOptions.forProxy(),
                ProxyMain.class,
                List.of(files.directory().toString()))
            .redirectInput(Redirect.PIPE)
            .redirectErrorStream(true)
            .redirectOutput(Redirect.appendTo(files.getProxyLogFile().toFile()))
            .start();
    processesByLogFile.put(files.getProxyLogFile(), proxy);
    return proxy;
  }

  private void startNodes(List<ClusterNode> nodes) {
    for (int index = 0; index < nodes.size(); index++) {
      if (index >= MAX_STARTING_NODES
          && !nodes.get(index).site().equals(ClusterNames.HEADQUARTERS)) {
        ClusterNode earlier = nodes.get(index - MAX_STARTING_NODES);
        waitUntil(earlier.name(), () -> isListening(earlier.url().getPort()));
      }
      processesByLogFile.put(nodes.get(index).logFile(), cluster.launchNode(nodes.get(index)));
    }
  }

  private long registerCatalog() throws IOException {
    CatalogAdmin admin = new CatalogAdmin(cluster.createAdminClient());
    Topology topology = cluster.getTopology();
    try {
      admin.commitCalls(CatalogAdmin.createFreightCalls(/* keepPreviousOpen= */ false));
      WriteReply verdict = admin.applyTopology(topology);
      topology.withRevision(CatalogAdmin.getRevision(verdict)).write(files.getTopologyFile());
      return Objects.requireNonNull(verdict.csn());
    } catch (OxbowException e) {
      throw new ClusterException("cannot register the sites and procedures: " + e.getMessage(), e);
    }
  }

  private void waitUntilReady(List<ClusterNode> nodes, long minimumCsn) {
    for (ClusterNode node : nodes) {
      long pid = Objects.requireNonNull(processesByLogFile.get(node.logFile())).pid();
      waitUntil(
          node.name() + " (log: " + node.logFile() + ")",
          () -> {
            ProbedStatus status = cluster.getRequests().fetchStatus(node, pid).join();
            return status.ready() && status.csn() >= minimumCsn;
          });
    }
  }

  private void waitUntil(String subject, BooleanSupplier condition) {
    Duration remaining = Duration.ofNanos(deadlineNanos - System.nanoTime());
    if (!Polling.waitUntil(remaining, () -> checkProcessesRun() && condition.getAsBoolean())) {
      throw new ClusterException(
          subject + " is not ready after " + options.getReadyTimeout().toSeconds() + " s");
    }
  }

  private boolean checkProcessesRun() {
    processesByLogFile.forEach(
        (logFile, process) -> {
          if (!process.isAlive()) {
            throw new ClusterException(
                "a process exited with status %d: %s (log: %s)"
                    .formatted(process.exitValue(), readLastLine(logFile), logFile));
          }
        });
    return true;
  }

  private static String readLastLine(Path logFile) {
    try {
      String log = new String(Files.readAllBytes(logFile), StandardCharsets.UTF_8).strip();
      return log.substring(log.lastIndexOf('\n') + 1).replaceFirst("^oxbow: ", "");
    } catch (IOException e) {
      return "its log is unreadable";
    }
  }

  private static boolean isListening(int port) {
    try (Socket _ = new Socket(InetAddress.getLoopbackAddress(), port)) {
      return true;
    } catch (IOException _) {
      return false;
    }
  }
}
