package io.oxbow.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.oxbow.cluster.ClusterManifest.Phase;
import io.oxbow.engine.write.Role;
import io.oxbow.fleet.ClusterException;
import io.oxbow.fleet.GroupFounder;
import io.oxbow.fleet.KeyDirectory;
import io.oxbow.fleet.NodeDirectory;
import io.oxbow.server.NodeMain;
import io.oxbow.server.config.ConfigurationFiles;
import io.oxbow.server.config.NodeConfiguration;
import io.oxbow.server.config.Topology;
import io.oxbow.server.security.Credential;
import io.oxbow.server.security.FleetAuthority;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;

/** The files in a local cluster's directory. */
record ClusterFiles(Path directory) {
  Path getTopologyFile() {
    return directory.resolve("topology.json");
  }

  Path getAdminTokenFile() {
    return directory.resolve("admin.token");
  }

  Path getProxyLogFile() {
    return directory.resolve("proxy.log");
  }

  Path getBackupDirectory() {
    return directory.resolve("backups");
  }

  KeyDirectory getKeys() {
    return new KeyDirectory(directory.resolve("keys"));
  }

  NodeDirectory getNodeDirectory(String nodeName) {
    return new NodeDirectory(directory, nodeName);
  }

  /** Creates the cluster's files, or updates those of a stopped cluster and keeps its data. */
  void prepareStart(ClusterOptions options) throws IOException {
    NodeMain.checkSettings(mergeSettings(Map.of(), options));
    ClusterManifest previous =
        Files.exists(ClusterManifest.getFile(directory))
            ? ClusterManifest.readFrom(directory)
            : null;
    if (previous == null) {
      checkNoForeignFiles();
    }
    if (previous == null || previous.phase() == Phase.CREATING) {
      createCluster(options);
    } else {
      updateCluster(options, previous);
    }
  }

  private void checkNoForeignFiles() {
    for (Path path :
        List.of(
            getTopologyFile(),
            getKeys().path(),
            getBackupDirectory(),
            directory.resolve("nodes"))) {
      if (Files.exists(path)) {
        throw new ClusterException(
            path + " exists but is not part of a local cluster; choose another directory");
      }
    }
  }

  private void createCluster(ClusterOptions options) throws IOException {
    List<Topology.Site> sites = LocalTopology.createSites(options);
    boolean hasWitnesses = options.hasWitnesses(true);
    int basePort = chooseBasePort(options, ClusterOptions.DEFAULT_BASE_PORT, hasWitnesses);
    Topology topology =
        LocalTopology.createTopology(
            "local-" + UUID.randomUUID(),
            sites,
            basePort,
            hasWitnesses ? getBackupDirectory() : null);
    ClusterManifest manifest =
        new ClusterManifest(
            ClusterManifest.FORMAT_VERSION,
            Phase.CREATING,
            basePort,
            options.isSecure(),
            mergeSettings(Map.of(), options),
            options.getCpuLists(),
            options.getJvmOptions());
    checkTargets(manifest, topology);
    manifest.writeTo(directory);
    NodeDirectory.deleteRecursively(directory.resolve("nodes"));
    getKeys().createTokenKey();
    if (options.isSecure()) {
      getKeys()
          .issueCertificates(
              topology, topology.nodes(), FleetAuthority.DEFAULT_CERTIFICATE_LIFETIME);
    }
    writeConfiguration(manifest, topology, options.areLinksProxied());
    long historyId = GroupFounder.generateHistoryId();
    for (Topology.Node node : topology.listCommitNodes()) {
      GroupFounder.createMember(
          topology,
          getNodeDirectory(node.name()).getDataDirectory(),
          historyId,
          options.getLoadedBackup());
    }
    manifest.withPhase(Phase.FOUNDED).writeTo(directory);
  }

  private void updateCluster(ClusterOptions options, ClusterManifest previous) throws IOException {
    if (options.getLoadedBackup() != null) {
      throw new ClusterException("--from needs a new cluster, and " + directory + " has one");
    }
    Topology stored = Topology.read(getTopologyFile());
    if (stored.sites().size() != options.getSiteCount()
        || (options.isSecure() && !previous.secure())
        || !(options.getPeerGroups().isEmpty() || hasPeerGroups(stored, options))) {
      throw new ClusterException(
          "%s holds a %s cluster of %d sites; its sites, peers and security cannot change"
              .formatted(
                  directory, previous.secure() ? "secure" : "plaintext", stored.sites().size()));
    }
    boolean hadWitnesses = !stored.listWitnesses().isEmpty();
    boolean hasWitnesses = options.hasWitnesses(hadWitnesses);
    if (hadWitnesses && !hasWitnesses) {
      throw new ClusterException(directory + " holds a cluster with witnesses, which it keeps");
    }
    int basePort = chooseBasePort(options, previous.basePort(), hasWitnesses);
    Map<String, String> settings = mergeSettings(previous.settings(), options);
    ClusterManifest manifest =
        new ClusterManifest(
            ClusterManifest.FORMAT_VERSION,
            previous.phase(),
            basePort,
            previous.secure(),
            settings,
            options.getCpuLists(),
            options.getJvmOptions());
    Topology topology =
        LocalTopology.createTopology(
                stored.clusterId(),
                stored.sites(),
                basePort,
                hasWitnesses ? getBackupDirectory() : null)
            .withRevision(stored.revision());
    checkTargets(manifest, topology);
    if (previous.secure() && hasWitnesses && !hadWitnesses) {
      getKeys()
          .issueCertificates(
              topology, topology.listWitnesses(), FleetAuthority.DEFAULT_CERTIFICATE_LIFETIME);
    }
    writeConfiguration(manifest, topology, options.areLinksProxied());
    manifest.writeTo(directory);
  }

  private void writeConfiguration(ClusterManifest manifest, Topology topology, boolean linksProxied)
      throws IOException {
    if (topology.backupDirectory() != null) {
      Files.createDirectories(topology.backupDirectory());
    }
    topology.write(getTopologyFile());
    // By default, each witness would take most of the disk that all nodes share.
    Map<String, String> witnessDefaults =
        Map.of(
            "witness.max_log_bytes",
            String.valueOf(Files.getFileStore(directory).getTotalSpace() / 10));
    String adminToken = getKeys().issueToken("admin", Role.ADMIN, Credential.ALL_SITES);
    ConfigurationFiles.writeSecretFile(getAdminTokenFile(), adminToken.getBytes(UTF_8));
    for (Topology.Node node : topology.nodes()) {
      NodeDirectory nodeDirectory = getNodeDirectory(node.name());
      new NodeConfiguration(
              NodeConfiguration.FORMAT_VERSION,
              getTopologyFile(),
              node.name(),
              nodeDirectory.getDataDirectory(),
              getKeys().getTokenPublicKeyFile(),
              manifest.secure() ? getKeys().getTlsFiles(node.name()) : null,
              null,
              linksProxied
                  ? LocalTopology.HOST + ":" + LocalTopology.getRoute(node).proxyPort()
                  : null,
              node.isWitness()
                  ? mergeMaps(witnessDefaults, manifest.settings())
                  : manifest.settings())
          .write(nodeDirectory.getConfigurationFile());
    }
  }

  private static boolean hasPeerGroups(Topology stored, ClusterOptions options) {
    return stored.sites().equals(LocalTopology.createSites(options));
  }

  private static int chooseBasePort(ClusterOptions options, int defaultPort, boolean hasWitnesses) {
    int portCount = LocalTopology.getPortCount(options.getSiteCount(), hasWitnesses);
    int basePort = options.getBasePort().orElse(defaultPort);
    if (basePort == ClusterOptions.ANY_BASE_PORT) {
      return PortRanges.findFreeRange(portCount);
    }
    PortRanges.checkRangeIsFree(basePort, portCount);
    return basePort;
  }

  private static void checkTargets(ClusterManifest manifest, Topology topology) {
    for (String target : mergeMaps(manifest.cpuLists(), manifest.jvmOptions()).keySet()) {
      if (!target.equals(ClusterNames.WITNESSES)) {
        LocalCluster.selectNodes(topology, target);
      }
    }
  }

  /** An empty value removes a setting. */
  private static Map<String, String> mergeSettings(
      Map<String, String> stored, ClusterOptions options) {
    Map<String, String> settings = mergeMaps(stored, options.getSettings());
    settings.values().removeIf(String::isEmpty);
    return settings;
  }

  private static <V> Map<String, V> mergeMaps(
      Map<String, ? extends V> base, Map<String, ? extends V> overrides) {
    Map<String, V> merged = new TreeMap<>(base);
    merged.putAll(overrides);
    return merged;
  }
}
