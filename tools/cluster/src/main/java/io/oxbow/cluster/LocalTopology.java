package io.oxbow.cluster;

import io.oxbow.cluster.proxy.ProxyRoute;
import io.oxbow.fleet.ClusterException;
import io.oxbow.server.config.Topology;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The names, partitions and ports of a local cluster. The base port is the proxy's control port.
 * Each node then has three: HTTP, node links, and its port on the proxy. The witnesses come last.
 */
final class LocalTopology {
  static final String HOST = "127.0.0.1";

  private static final int COMMIT_NODE_COUNT = 5;
  private static final List<String> NODE_SUFFIXES = List.of("-a", "-b", "-c");
  private static final int PORTS_PER_NODE = 3;

  private LocalTopology() {}

  static int getPortCount(int siteCount, boolean hasWitnesses) {
    int witnessCount = hasWitnesses ? Topology.WITNESS_COUNT : 0;
    return 1
        + PORTS_PER_NODE * (COMMIT_NODE_COUNT + NODE_SUFFIXES.size() * siteCount + witnessCount);
  }

  static ProxyRoute getRoute(Topology.Node node) {
    return new ProxyRoute(
        node.name(), node.site(), node.host(), node.nodePort(), node.nodePort() + 1);
  }

  /** The cluster has witnesses unless {@code backupDirectory} is null. */
  static Topology createTopology(
      String clusterId, List<Topology.Site> sites, int basePort, @Nullable Path backupDirectory) {
    List<Topology.Node> nodes = new ArrayList<>();
    for (int number = 1; number <= COMMIT_NODE_COUNT; number++) {
      addNode(nodes, Topology.COMMIT_SITE + "-" + number, Topology.COMMIT_SITE, basePort);
    }
    for (Topology.Site site : sites) {
      NODE_SUFFIXES.forEach(suffix -> addNode(nodes, site.name() + suffix, site.name(), basePort));
    }
    if (backupDirectory != null) {
      for (int number = 1; number <= Topology.WITNESS_COUNT; number++) {
        addNode(nodes, Topology.WITNESS_SITE + "-" + number, Topology.WITNESS_SITE, basePort);
      }
    }
    return new Topology(clusterId, backupDirectory, nodes, sites);
  }

  /** The sites of a peer group hold each other's partitions, but each writes only its own. */
  static List<Topology.Site> createSites(ClusterOptions options) {
    int siteCount = options.getSiteCount();
    List<List<String>> peerGroups = options.getPeerGroups();
    Map<String, List<String>> partitionsBySite = new LinkedHashMap<>();
    for (int number = 1; number <= siteCount; number++) {
      String name = ClusterNames.getSiteName(number);
      Set<String> partitions =
          new LinkedHashSet<>(
              List.of(name, ClusterNames.getRegionName(number), ClusterNames.GLOBAL_PARTITION));
      partitions.addAll(options.getSharedPartitions());
      partitions.addAll(options.listOwnedPartitions(name));
      partitionsBySite.put(name, List.copyOf(partitions));
    }
    Set<String> peers = new HashSet<>();
    for (String peer : peerGroups.stream().flatMap(List::stream).toList()) {
      if (!partitionsBySite.containsKey(peer) || !peers.add(peer)) {
        throw new ClusterException("peer site " + peer + " does not exist or is listed twice");
      }
    }
    List<Topology.Site> sites = new ArrayList<>();
    partitionsBySite.forEach(
        (name, writable) -> {
          List<String> members =
              peerGroups.stream()
                  .filter(group -> group.contains(name))
                  .findFirst()
                  .orElse(List.of(name));
          List<String> subscriptions =
              members.stream()
                  .flatMap(member -> Objects.requireNonNull(partitionsBySite.get(member)).stream())
                  .distinct()
                  .toList();
          List<String> owned = options.listOwnedPartitions(name);
          sites.add(new Topology.Site(name, members.getFirst(), subscriptions, writable, owned));
        });
    return sites;
  }

  private static void addNode(List<Topology.Node> nodes, String name, String site, int basePort) {
    int httpPort = basePort + 1 + PORTS_PER_NODE * nodes.size();
    nodes.add(new Topology.Node(name, site, HOST, httpPort, httpPort + 1));
  }
}
