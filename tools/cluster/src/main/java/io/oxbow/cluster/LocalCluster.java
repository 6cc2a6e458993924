package io.oxbow.cluster;

import io.oxbow.client.ClientOptions;
import io.oxbow.client.OxbowClient;
import io.oxbow.client.http.CertificateTrust;
import io.oxbow.cluster.proxy.ConditionChange;
import io.oxbow.cluster.proxy.UplinkTraffic;
import io.oxbow.engine.write.Role;
import io.oxbow.fleet.ClusterException;
import io.oxbow.fleet.KeyDirectory;
import io.oxbow.fleet.NodeDirectory;
import io.oxbow.fleet.NodeLauncher;
import io.oxbow.fleet.Polling;
import io.oxbow.fleet.ProcessGroup;
import io.oxbow.server.config.Topology;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.net.URI;
import java.net.http.HttpClient;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * A cluster on this machine: a process per node, and a proxy process that carries all node links.
 * Thread-safe. Methods block, and throw {@link ClusterException}.
 *
 * <p>A target is a node name, a site name (including {@code hq} and {@code witness}) or {@link
 * ClusterOptions#ALL_SITES}. A link fault on a site affects its links to the outside, and one on a
 * node all its links. Clients always reach their nodes.
 */
public final class LocalCluster implements AutoCloseable {
  private static final Duration STOP_GRACE_PERIOD = Duration.ofSeconds(10);

  private final ClusterFiles files;
  private final boolean owned;
  private final ClusterManifest manifest;
  private final Topology topology;
  private final ProcessGroup processes;
  private final String adminToken;
  private final HttpClient httpClient;
  private final ClusterRequests requests;
  private final Thread shutdownHook = new Thread(this::killAll, "cluster-shutdown");
  private boolean shuttingDown;
  private @Nullable ProcessHandle proxyProcess;

  private LocalCluster(Path directory, boolean owned) throws IOException {
    this.manifest = ClusterManifest.readFrom(directory);
    this.files = new ClusterFiles(directory.toRealPath());
    this.owned = owned;
    this.topology = Topology.read(files.getTopologyFile());
    this.processes = new ProcessGroup(directory);
    this.adminToken = Files.readString(files.getAdminTokenFile());
    HttpClient.Builder builder = HttpClient.newBuilder();
    if (manifest.secure()) {
      builder.sslContext(
          CertificateTrust.readFile(files.getKeys().getCaCertificateFile()).sslContext());
    }
    this.httpClient = builder.build();
    this.requests = new ClusterRequests(httpClient, adminToken, manifest.basePort());
  }

  /**
   * Creates a cluster, or restarts a stopped one with its data. Returns when every node is ready
   * and knows the sites and the freight procedures. After a failure, no process is left.
   */
  public static LocalCluster start(ClusterOptions options) {
    try {
      if (!Files.isDirectory(options.getDirectory())) {
        Files.createDirectories(options.getDirectory());
      }
      ClusterFiles files = new ClusterFiles(options.getDirectory().toRealPath());
      Path lockFile = files.directory().resolve("start.lock");
      try (FileChannel lock =
          FileChannel.open(lockFile, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
        if (lock.tryLock() == null
            || !new ProcessGroup(files.directory()).findProcesses().isEmpty()) {
          throw new ClusterException(
              "the cluster in %s is running; stop it with `oxbow cluster stop`"
                  .formatted(options.getDirectory()));
        }
        files.prepareStart(options);
        LocalCluster cluster = new LocalCluster(files.directory(), !options.isDetached());
        cluster.startProcesses(options);
        return cluster;
      }
    } catch (IOException e) {
      throw new ClusterException("cannot start in " + options.getDirectory() + ": " + e, e);
    }
  }

  /** Opens the cluster in {@code directory}, running or not. Closing it does not stop it. */
  public static LocalCluster attach(Path directory) {
    return open(directory, /* owned= */ false);
  }

  /** Takes over the running cluster in {@code directory}, as if this process had started it. */
  static LocalCluster adopt(Path directory) {
    LocalCluster cluster = open(directory, /* owned= */ true);
    Runtime.getRuntime().addShutdownHook(cluster.shutdownHook);
    return cluster;
  }

  private static LocalCluster open(Path directory, boolean owned) {
    try {
      return new LocalCluster(directory, owned);
    } catch (IOException e) {
      throw new ClusterException("cannot open the cluster in " + directory + ": " + e, e);
    }
  }

  public static boolean existsIn(Path directory) {
    return Files.exists(ClusterManifest.getFile(directory));
  }

  public Path getDirectory() {
    return files.directory();
  }

  public Topology getTopology() {
    return topology;
  }

  public Path getTopologyFile() {
    return files.getTopologyFile();
  }

  public KeyDirectory getKeys() {
    return files.getKeys();
  }

  /** Returns the site names in order, without {@code hq} and {@code witness}. */
  public List<String> getSiteNames() {
    return topology.sites().stream().map(Topology.Site::name).toList();
  }

  /** Returns the nodes that hold records, which witnesses do not. */
  public List<ClusterNode> getNodes() {
    return getNodesAndWitnesses().stream().filter(node -> !node.isWitness()).toList();
  }

  public List<ClusterNode> getNodesAndWitnesses() {
    return topology.nodes().stream().map(this::describeNode).toList();
  }

  public boolean hasWitnesses() {
    return !topology.listWitnesses().isEmpty();
  }

  public List<ClusterNode> getNodes(String target) {
    return selectNodes(topology, target).stream().map(this::describeNode).toList();
  }

  public String getAdminToken() {
    return adminToken;
  }

  /** Returns a scanner token for {@code principal} at {@code site}. */
  public String issueToken(String principal, String site) {
    return getKeys().issueToken(principal, Role.SCANNER, List.of(site));
  }

  /** Returns the CA certificate (PEM) of a secure cluster. */
  public Optional<Path> getCaCertificateFile() {
    return Optional.of(getKeys().getCaCertificateFile()).filter(_ -> manifest.secure());
  }

  /** Returns an HTTP client that trusts the nodes. It is closed with this object. */
  public HttpClient getHttpClient() {
    return httpClient;
  }

  /** Returns the options of a client of the nodes of {@code target}. */
  public ClientOptions createClientOptions(String target, String bearerToken) {
    List<URI> urls = getNodes(target).stream().map(ClusterNode::url).toList();
    ClientOptions options = new ClientOptions(urls, bearerToken);
    try {
      return manifest.secure()
          ? options.setCaCertificate(getKeys().getCaCertificateFile())
          : options;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns an admin's client of the commit group, with timeouts that outlast an election. */
  public OxbowClient createAdminClient() {
    return new OxbowClient(
        createClientOptions(ClusterNames.HEADQUARTERS, adminToken)
            .setFailoverTimeout(Duration.ofSeconds(10))
            .setRequestTimeout(Duration.ofSeconds(120)));
  }

  /** Returns the process id of each running node, by node name. */
  public Map<String, Long> getProcessIds() {
    Map<String, Long> pids = new TreeMap<>();
    processes.findProcesses().forEach((name, process) -> pids.put(name, process.pid()));
    pids.remove(ProxyMain.PROCESS_NAME);
    return pids;
  }

  public List<ProbedStatus> getStatus() {
    return fetchStatus(getNodes());
  }

  public List<ProbedStatus> getStatus(String target) {
    return fetchStatus(getNodes(target));
  }

  public void waitUntilReady(String target, Duration timeout) {
    if (!Polling.waitUntil(
        timeout, () -> getStatus(target).stream().allMatch(ProbedStatus::ready))) {
      throw new ClusterException(target + " is not ready after " + timeout.toSeconds() + " s");
    }
  }

  public ClusterNode waitForLeader(Duration timeout) {
    AtomicReference<ClusterNode> leader = new AtomicReference<>();
    Polling.waitUntil(
        timeout,
        () -> {
          getStatus(ClusterNames.HEADQUARTERS).stream()
              .filter(status -> status.leader() && status.ready())
              .forEach(status -> leader.set(status.node()));
          return leader.get() != null;
        });
    return Optional.ofNullable(leader.get())
        .orElseThrow(() -> new ClusterException("no leader after " + timeout.toSeconds() + " s"));
  }

  /** Returns the bytes that crossed each site's uplink, including that of {@code hq}. */
  public Map<String, UplinkTraffic> getUplinkTraffic() {
    checkRunning();
    return requests.fetchUplinkTraffic();
  }

  public void cut(String target) {
    changeConditions(new ConditionChange(expandTarget(target), true, null, null));
  }

  /** Ends a cut. A delay or throttle stays. */
  public void heal(String target) {
    changeConditions(new ConditionChange(expandTarget(target), false, null, null));
  }

  /** Ends the cuts of {@code targets} at the same instant. */
  public void heal(List<String> targets) {
    List<String> names = targets.stream().flatMap(target -> expandTarget(target).stream()).toList();
    changeConditions(new ConditionChange(names, false, null, null));
  }

  /** Ends the cut, the delay and the throttle of {@code target}. */
  public void clearLinkFaults(String target) {
    changeConditions(new ConditionChange(expandTarget(target), false, 0L, 0L));
  }

  /** Adds half of {@code roundTrip} to each direction. Zero removes the delay. */
  public void delay(String target, Duration roundTrip) {
    long micros = TimeUnit.MICROSECONDS.convert(roundTrip);
    changeConditions(new ConditionChange(expandTarget(target), null, micros, null));
  }

  /** Limits each direction, for all the target's connections together. 0 removes the limit. */
  public void throttle(String target, long bitsPerSecond) {
    changeConditions(new ConditionChange(expandTarget(target), null, null, bitsPerSecond));
  }

  public void pause(String target) {
    ProcessGroup.sendSignal(findProcesses(target), "STOP");
  }

  public void resume(String target) {
    ProcessGroup.sendSignal(findProcesses(target), "CONT");
  }

  /** Sends SIGKILL, and returns when the processes have ended. */
  public void kill(String target) {
    ProcessGroup.killProcesses(findProcesses(target));
  }

  /** Kills the target if it runs, and starts it. It does not wait for readiness. */
  public void restart(String target) {
    checkRunning();
    kill(target);
    getNodes(target).forEach(this::launchNode);
  }

  /** Deletes the target's data. A running node is killed first, and started again afterwards. */
  public void wipe(String target) {
    Map<String, Long> running = getProcessIds();
    kill(target);
    for (ClusterNode node : getNodes(target)) {
      try {
        files.getNodeDirectory(node.name()).deleteData();
      } catch (IOException e) {
        throw new ClusterException("cannot delete " + node.dataDirectory() + ": " + e, e);
      }
      if (running.containsKey(node.name())) {
        launchNode(node);
      }
    }
  }

  /** Ends every process of the cluster, paused ones too. The data stays. */
  public void stop() {
    processes.stopAll(STOP_GRACE_PERIOD);
  }

  /** Stops the cluster, unless it is detached or was attached to. */
  @Override
  public void close() {
    httpClient.shutdownNow();
    if (owned) {
      boolean interrupted = Thread.interrupted();
      stop();
      removeShutdownHook();
      if (interrupted) {
        Thread.currentThread().interrupt();
      }
    }
  }

  static List<Topology.Node> selectNodes(Topology topology, String target) {
    List<Topology.Node> nodes =
        topology.nodes().stream()
            .filter(node -> ClusterManifest.listTargets(node).contains(target))
            .toList();
    if (nodes.isEmpty() && !target.equals(ClusterOptions.ALL_SITES)) {
      throw new ClusterException(
          "no node or site is named " + target + "; `oxbow cluster status` lists them");
    }
    return nodes;
  }

  ClusterRequests getRequests() {
    return requests;
  }

  synchronized Process launchNode(ClusterNode node) {
    if (shuttingDown) {
      throw new ClusterException("the cluster is shutting down");
    }
    Topology.Node entry = topology.getNode(node.name());
    try {
      return NodeLauncher.createCommand(
              processes,
              entry,
              topology.nodes(),
              node.configurationFile(),
              manifest.findCpuList(entry),
              manifest.listJvmOptions(entry))
          .redirectOutput(Redirect.appendTo(node.logFile().toFile()))
          .start();
    } catch (IOException e) {
      throw new ClusterException("cannot start " + node.name() + ": " + e.getMessage(), e);
    }
  }

  private void startProcesses(ClusterOptions options) throws IOException {
    Runtime.getRuntime().addShutdownHook(shutdownHook);
    try {
      new ClusterStartup(this, files, processes, options).startProcesses();
    } catch (IOException | RuntimeException e) {
      killAll();
      httpClient.shutdownNow();
      removeShutdownHook();
      throw e;
    }
    if (!owned) {
      removeShutdownHook();
    }
  }

  private synchronized void killAll() {
    shuttingDown = true;
    processes.stopAll(Duration.ZERO);
  }

  private void removeShutdownHook() {
    try {
      Runtime.getRuntime().removeShutdownHook(shutdownHook);
    } catch (IllegalStateException _) {
      // The JVM is shutting down, and the hook does the same work.
    }
  }

  private ClusterNode describeNode(Topology.Node node) {
    NodeDirectory directory = files.getNodeDirectory(node.name());
    return new ClusterNode(
        node.name(),
        node.site(),
        URI.create(node.formatUrl(manifest.secure())),
        directory.getDataDirectory(),
        directory.getConfigurationFile(),
        directory.getLogFile());
  }

  public List<ProbedStatus> fetchStatus(List<ClusterNode> nodes) {
    Map<String, Long> pids = getProcessIds();
    List<CompletableFuture<ProbedStatus>> replies =
        nodes.stream().map(node -> requests.fetchStatus(node, pids.get(node.name()))).toList();
    return replies.stream().map(CompletableFuture::join).toList();
  }

  /** Checks the name, and replaces {@code sites} by the names of all sites. */
  public List<String> expandTarget(String target) {
    selectNodes(topology, target);
    return target.equals(ClusterOptions.ALL_SITES) ? getSiteNames() : List.of(target);
  }

  public void changeConditions(ConditionChange change) {
    checkRunning();
    requests.changeConditions(change);
  }

  private List<ProcessHandle> findProcesses(String target) {
    Map<String, ProcessHandle> running = processes.findProcesses();
    List<ClusterNode> nodes = getNodes(target);
    return nodes.stream().map(node -> running.get(node.name())).filter(Objects::nonNull).toList();
  }

  /** Without this check, a request could reach another cluster that has taken over the port. */
  private synchronized void checkRunning() {
    if (proxyProcess == null || !ProcessGroup.isRunning(proxyProcess)) {
      proxyProcess = processes.findProcesses().get(ProxyMain.PROCESS_NAME);
    }
    if (proxyProcess == null) {
      throw new ClusterException("the cluster in " + getDirectory() + " is not running");
    }
  }
}
