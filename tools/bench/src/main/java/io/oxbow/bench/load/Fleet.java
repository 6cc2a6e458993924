package io.oxbow.bench.load;

import io.oxbow.cluster.ClusterNames;
import io.oxbow.cluster.LocalCluster;
import io.oxbow.server.config.Topology;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The nodes under test, on this machine or on others, and the credentials to reach them.
 *
 * @param scannerTokens gives the bearer token for a principal and a site
 * @param caCertificateFile null for plaintext
 */
public record Fleet(
    List<Node> nodes,
    String adminToken,
    BinaryOperator<String> scannerTokens,
    @Nullable Path caCertificateFile) {
  /** A node and the base URL of its HTTP API. */
  public record Node(String name, String site, URI url) {}

  public static Fleet fromCluster(LocalCluster cluster) {
    return new Fleet(
        cluster.getNodes().stream()
            .map(node -> new Node(node.name(), node.site(), node.url()))
            .toList(),
        cluster.getAdminToken(),
        cluster::issueToken,
        cluster.getCaCertificateFile().orElse(null));
  }

  /** Describes a running fleet. Its scanners use {@code adminToken}, which every site accepts. */
  public static Fleet fromTopology(
      Topology topology, String adminToken, @Nullable Path caCertificateFile) {
    boolean isTls = caCertificateFile != null;
    return new Fleet(
        topology.nodes().stream()
            .filter(node -> !node.isWitness())
            .map(node -> new Node(node.name(), node.site(), URI.create(node.formatUrl(isTls))))
            .toList(),
        adminToken,
        (_, _) -> adminToken,
        caCertificateFile);
  }

  /** Returns a site's nodes, the preferred one first. */
  public List<Node> getNodes(String site) {
    List<Node> siteNodes = nodes.stream().filter(node -> node.site().equals(site)).toList();
    if (siteNodes.isEmpty()) {
      throw new IllegalArgumentException("the fleet has no site " + site);
    }
    return siteNodes;
  }

  public List<Node> getCommitNodes() {
    return getNodes(ClusterNames.HEADQUARTERS);
  }

  public List<Node> getSiteNodes() {
    return nodes.stream().filter(node -> !node.site().equals(ClusterNames.HEADQUARTERS)).toList();
  }

  @Override
  public String toString() {
    return "a fleet of " + nodes.size() + " nodes";
  }
}
