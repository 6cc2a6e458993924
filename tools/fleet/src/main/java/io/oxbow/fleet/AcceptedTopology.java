package io.oxbow.fleet;

import io.oxbow.server.config.ConfigurationException;
import io.oxbow.server.config.ConfigurationFiles;
import io.oxbow.server.config.Topology;
import io.oxbow.site.peer.Membership;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The copy of the topology file that a machine's nodes read. A truncated file leaves it unchanged,
 * and only a file with a higher revision removes a node from it, so a stale file stops nothing.
 * Owned by one thread at a time.
 */
final class AcceptedTopology {
  private static final String FILE_NAME = "accepted-topology.json";

  private final Path sourceFile;
  private final Path machineDirectory;
  private final String host;
  private final Consumer<String> log;
  private Topology accepted;
  private byte @Nullable [] sourceBytes;
  private String lastProblem = "";
  private List<Topology.Node> retiredNodes = List.of();

  /** Starts from the machine's copy, or from {@code sourceFile} if it has none. */
  AcceptedTopology(Path sourceFile, Path machineDirectory, String host, Consumer<String> log) {
    this.sourceFile = sourceFile;
    this.machineDirectory = machineDirectory;
    this.host = host;
    this.log = log;
    accepted = Topology.read(Files.exists(getFile()) ? getFile() : sourceFile);
  }

  Path getFile() {
    return machineDirectory.resolve(FILE_NAME);
  }

  List<Topology.Node> listLocalNodes() {
    return accepted.nodes().stream().filter(this::isLocal).toList();
  }

  /** Takes from the source file what its revision allows, and updates the copy. */
  void reloadSource() {
    try {
      byte[] bytes = ConfigurationFiles.readBytes(sourceFile);
      List<Topology.Node> retired = listLocalNodes().stream().filter(this::isRetired).toList();
      if (!Arrays.equals(bytes, sourceBytes)
          || !retired.equals(retiredNodes)
          || !Files.exists(getFile())) {
        sourceBytes = bytes;
        retiredNodes = retired;
        Topology merged = mergeSource(Topology.read(sourceFile));
        merged.write(getFile());
        accepted = merged;
        lastProblem = "";
      }
    } catch (ConfigurationException e) {
      reportProblem(String.valueOf(e.getMessage()));
    } catch (IOException e) {
      sourceBytes = null;
      reportProblem("cannot write " + getFile());
    }
  }

  private void reportProblem(String problem) {
    if (!problem.equals(lastProblem)) {
      lastProblem = problem;
      log.accept("keeping the previous topology: " + problem);
    }
  }

  private Topology mergeSource(Topology source) {
    accepted.checkSuccessor(source);
    if (source.revision() > accepted.revision()) {
      return source;
    }
    Map<String, Topology.Node> nodes = new LinkedHashMap<>();
    source.nodes().stream()
        .filter(node -> source.revision() == accepted.revision() || !wasRemoved(node))
        .filter(node -> !isReplacementWitness(node))
        .forEach(node -> nodes.put(node.name(), node));
    List<String> keptNames = new ArrayList<>();
    for (Topology.Node node : accepted.nodes()) {
      Topology.Node listed = nodes.get(node.name());
      boolean isChangeAllowed =
          listed == null
              ? retiredNodes.contains(node)
              : source.revision() == accepted.revision() && (isLocal(listed) || !isLocal(node));
      if (!node.equals(listed) && !isChangeAllowed) {
        nodes.put(node.name(), node);
        keptNames.add(node.name());
      }
    }
    Map<String, Topology.Site> sites = new LinkedHashMap<>();
    source.sites().forEach(site -> sites.put(site.name(), site));
    accepted.sites().forEach(site -> sites.putIfAbsent(site.name(), site));
    if (!keptNames.isEmpty()) {
      log.accept(
          "keeping the entries of %s: removing or moving a node needs a revision above %d, which `oxbow admin apply-topology` writes to the file"
              .formatted(keptNames, accepted.revision()));
    }
    boolean takesBackupDirectory =
        accepted.backupDirectory() == null
            || (source.backupDirectory() != null && source.revision() == accepted.revision());
    return new Topology(
            accepted.clusterId(),
            takesBackupDirectory ? source.backupDirectory() : accepted.backupDirectory(),
            List.copyOf(nodes.values()),
            List.copyOf(sites.values()))
        .withRevision(accepted.revision());
  }

  /** The number of witnesses is fixed, so adding this one removes another. */
  private boolean isReplacementWitness(Topology.Node node) {
    return node.isWitness()
        && !accepted.listWitnesses().isEmpty()
        && accepted.findNode(node.name()) == null;
  }

  private boolean isLocal(Topology.Node node) {
    return node.host().equals(host);
  }

  /** The machine keeps the data of a node that it no longer runs. */
  private boolean wasRemoved(Topology.Node node) {
    return accepted.findNode(node.name()) == null && Files.exists(getDataDirectory(node));
  }

  private boolean isRetired(Topology.Node node) {
    return Files.exists(getDataDirectory(node).resolve(Membership.RETIRED_FILE));
  }

  private Path getDataDirectory(Topology.Node node) {
    return new NodeDirectory(machineDirectory, node.name()).getDataDirectory();
  }
}
