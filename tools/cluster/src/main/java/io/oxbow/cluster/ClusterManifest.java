package io.oxbow.cluster;

import com.fasterxml.jackson.core.JacksonException;
import io.oxbow.api.ApiJson;
import io.oxbow.fleet.ClusterException;
import io.oxbow.server.config.ConfigurationFiles;
import io.oxbow.server.config.Topology;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The file {@code cluster.json}: how a local cluster's processes are started. The maps are keyed by
 * target.
 */
record ClusterManifest(
    int formatVersion,
    Phase phase,
    int basePort,
    boolean secure,
    Map<String, String> settings,
    Map<String, String> cpuLists,
    Map<String, List<String>> jvmOptions) {
  static final int FORMAT_VERSION = 1;

  /** How far the first start got, so that an interrupted one can be repeated. */
  enum Phase {
    /** No node has run yet, so the directory holds no data. */
    CREATING,
    /** The commit group exists, but may lack sites and procedures. */
    FOUNDED,
    COMPLETE
  }

  static Path getFile(Path directory) {
    return directory.resolve("cluster.json");
  }

  static ClusterManifest readFrom(Path directory) throws IOException {
    Path file = getFile(directory);
    if (!Files.exists(file)) {
      throw new ClusterException(
          directory + " holds no cluster; create one with `oxbow cluster start`");
    }
    try {
      ClusterManifest manifest = ApiJson.MAPPER.readValue(file.toFile(), ClusterManifest.class);
      if (manifest.formatVersion != FORMAT_VERSION) {
        throw new ClusterException(file + " is not of format_version " + FORMAT_VERSION);
      }
      return manifest;
    } catch (JacksonException e) {
      throw new ClusterException(file + " is malformed: " + e.getOriginalMessage(), e);
    }
  }

  void writeTo(Path directory) throws IOException {
    ConfigurationFiles.writePublicFile(
        getFile(directory),
        ApiJson.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsBytes(this));
  }

  ClusterManifest withPhase(Phase newPhase) {
    return new ClusterManifest(
        formatVersion, newPhase, basePort, secure, settings, cpuLists, jvmOptions);
  }

  @Nullable String findCpuList(Topology.Node node) {
    String cpuList = null;
    for (String target : listTargets(node)) {
      cpuList = cpuLists.containsKey(target) ? cpuLists.get(target) : cpuList;
    }
    return cpuList;
  }

  List<String> listJvmOptions(Topology.Node node) {
    List<String> options = new ArrayList<>();
    listTargets(node).forEach(target -> options.addAll(jvmOptions.getOrDefault(target, List.of())));
    return options;
  }

  /** Returns the targets that include {@code node}, the most specific last. */
  static List<String> listTargets(Topology.Node node) {
    return node.isSiteNode()
        ? List.of(ClusterOptions.ALL_SITES, node.site(), node.name())
        : List.of(node.site(), node.name());
  }
}
