package io.oxbow.fleet;

import io.oxbow.server.NodeMain;
import io.oxbow.server.config.NodeConfiguration;
import io.oxbow.server.config.Topology;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the nodes that a topology file assigns to one host running. It restarts a node that exits,
 * follows the file as far as {@link AcceptedTopology} allows, and adopts the nodes that a killed
 * supervisor left running. It never deletes data. One thread calls {@link #superviseNodes}; any may
 * call {@link #stopNodes}.
 */
public final class MachineSupervisor {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);
  private static final Duration MIN_RESTART_DELAY = Duration.ofMillis(250);
  private static final Duration MAX_RESTART_DELAY = Duration.ofSeconds(30);
  private static final Duration STOP_GRACE_PERIOD = Duration.ofSeconds(20);

  /** Spreads the start of a machine's many JVMs, which would otherwise starve one another. */
  private static final int MAX_STARTS_PER_POLL =
      Math.max(1, Runtime.getRuntime().availableProcessors() / 4);

  /**
   * What the nodes of one machine have in common.
   *
   * @param secure false for plaintext, which nodes allow on loopback only
   * @param linkProxyOffset a node's link proxy is on loopback, at its node port plus this
   */
  public record Machine(
      Path topologyFile,
      String host,
      Path directory,
      KeyDirectory keys,
      boolean secure,
      @Nullable String listenHost,
      @Nullable Integer linkProxyOffset,
      Map<String, String> settings,
      List<String> siteJvmOptions,
      List<String> commitJvmOptions,
      List<String> witnessJvmOptions) {

    List<String> getJvmOptions(Topology.Node node) {
      if (node.isWitness()) {
        return witnessJvmOptions;
      }
      return node.isCommitNode() ? commitJvmOptions : siteJvmOptions;
    }
  }

  private static final class Child {
    private final Topology.Node node;
    private @Nullable ProcessHandle process;
    private long startTimeNanos = System.nanoTime();
    private Duration restartDelay = MIN_RESTART_DELAY;

    Child(Topology.Node node, @Nullable ProcessHandle process) {
      this.node = node;
      this.process = process;
    }
  }

  private final Machine machine;
  private final ProcessGroup processes;
  private final Consumer<String> log;
  private final Map<String, Child> children = new TreeMap<>();
  private final AcceptedTopology topology;
  private @Nullable List<Topology.Node> localNodes;
  private boolean stopped;

  public MachineSupervisor(Machine machine, Consumer<String> log) throws IOException {
    if (!Files.isDirectory(machine.directory())) {
      Files.createDirectories(machine.directory());
    }
    this.machine = machine;
    this.processes = ProcessGroup.createInCurrentSession(machine.directory());
    this.log = log;
    topology =
        new AcceptedTopology(
            machine.topologyFile(), machine.directory().toAbsolutePath(), machine.host(), log);
  }

  /** Returns after {@link #stopNodes}. {@code onLocked} runs once no other supervisor can run. */
  public void superviseNodes(Runnable onLocked) throws IOException, InterruptedException {
    Path lockFile = machine.directory().resolve("machine.lock");
    try (FileChannel lock =
        FileChannel.open(lockFile, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
      if (lock.tryLock() == null) {
        throw new ClusterException("another supervisor uses " + machine.directory());
      }
      topology.reloadSource();
      List<Topology.Node> nodes = topology.listLocalNodes();
      if (nodes.isEmpty()) {
        throw new ClusterException(
            machine.topologyFile() + " has no node with host " + machine.host() + "; see --host");
      }
      // A node without its key waits for it alone, unless the machine can start none.
      if (nodes.stream().noneMatch(node -> findMissingKeyFile(node).isEmpty())) {
        checkKeyFiles(nodes.getFirst());
      }
      NodeMain.checkSettings(machine.settings());
      onLocked.run();
      while (reconcileNodes()) {
        Thread.sleep(POLL_INTERVAL);
      }
    }
  }

  public synchronized void stopNodes() {
    stopped = true;
    processes.stopAll(STOP_GRACE_PERIOD);
  }

  private synchronized boolean reconcileNodes() {
    if (stopped) {
      return false;
    }
    reloadTopology();
    int startCount = 0;
    for (Child child : children.values()) {
      if (child.process != null && !ProcessGroup.isRunning(child.process)) {
        scheduleRestart(child, "exited");
      }
      if (child.process == null
          && System.nanoTime() - child.startTimeNanos >= 0
          && startCount++ < MAX_STARTS_PER_POLL) {
        startNode(child);
      }
    }
    return true;
  }

  private void reloadTopology() {
    topology.reloadSource();
    List<Topology.Node> nodes = topology.listLocalNodes();
    if (nodes.equals(localNodes)) {
      return;
    }
    localNodes = nodes;
    children.values().removeIf(child -> !nodes.contains(child.node) && stopNode(child));
    Map<String, ProcessHandle> running = processes.findProcesses();
    for (Topology.Node node : nodes) {
      children.putIfAbsent(node.name(), new Child(node, running.get(node.name())));
    }
    running.keySet().removeAll(children.keySet());
    ProcessGroup.stopProcesses(running.values(), STOP_GRACE_PERIOD);
  }

  private boolean stopNode(Child child) {
    if (child.process != null) {
      ProcessGroup.stopProcesses(List.of(child.process), STOP_GRACE_PERIOD);
    }
    log.accept(child.node.name() + " stopped, because its entry in the topology changed");
    return true;
  }

  private void startNode(Child child) {
    Topology.Node node = child.node;
    child.startTimeNanos = System.nanoTime();
    try {
      checkKeyFiles(node);
      List<Topology.Node> nodes = children.values().stream().map(each -> each.node).toList();
      Process process =
          NodeLauncher.createCommand(
                  processes,
                  node,
                  nodes,
                  writeConfiguration(node),
                  null,
                  machine.getJvmOptions(node))
              .redirectOutput(Redirect.INHERIT)
              .start();
      child.process = process.toHandle();
      log.accept(node.name() + " started as process " + process.pid());
    } catch (IOException | ClusterException e) {
      scheduleRestart(child, "cannot start: " + e.getMessage());
    }
  }

  private void scheduleRestart(Child child, String cause) {
    if (System.nanoTime() - child.startTimeNanos > MAX_RESTART_DELAY.toNanos()) {
      child.restartDelay = MIN_RESTART_DELAY;
    }
    log.accept(
        "%s %s; next start in %d ms"
            .formatted(child.node.name(), cause, child.restartDelay.toMillis()));
    child.process = null;
    child.startTimeNanos = System.nanoTime() + child.restartDelay.toNanos();
    Duration doubled = child.restartDelay.multipliedBy(2);
    child.restartDelay = doubled.compareTo(MAX_RESTART_DELAY) < 0 ? doubled : MAX_RESTART_DELAY;
  }

  private Path writeConfiguration(Topology.Node node) throws IOException {
    NodeDirectory directory = new NodeDirectory(machine.directory().toAbsolutePath(), node.name());
    KeyDirectory keys = new KeyDirectory(machine.keys().path().toAbsolutePath());
    Integer proxyOffset = machine.linkProxyOffset();
    new NodeConfiguration(
            NodeConfiguration.FORMAT_VERSION,
            topology.getFile(),
            node.name(),
            directory.getDataDirectory(),
            keys.getTokenPublicKeyFile(),
            machine.secure() ? keys.getTlsFiles(node.name()) : null,
            machine.listenHost(),
            proxyOffset == null ? null : "127.0.0.1:" + (node.nodePort() + proxyOffset),
            node.isCommitNode() && children.size() == 1
                ? CommitNodeSizing.addDefaults(
                    machine.settings(),
                    NodeLauncher.computeMemoryShareBytes(List.of(node)),
                    Runtime.getRuntime().availableProcessors())
                : machine.settings())
        .write(directory.getConfigurationFile());
    return directory.getConfigurationFile();
  }

  private void checkKeyFiles(Topology.Node node) {
    Optional<Path> file = findMissingKeyFile(node);
    if (file.isPresent()) {
      throw new ClusterException(
          file.get() + " is missing or unreadable; `oxbow admin create-keys` creates it");
    }
  }

  private Optional<Path> findMissingKeyFile(Topology.Node node) {
    KeyDirectory keys = machine.keys();
    List<Path> files =
        machine.secure()
            ? List.of(
                keys.getTokenPublicKeyFile(),
                keys.getCaCertificateFile(),
                keys.getTlsFiles(node.name()).identity())
            : List.of(keys.getTokenPublicKeyFile());
    return files.stream().filter(file -> !Files.isReadable(file)).findFirst();
  }
}
