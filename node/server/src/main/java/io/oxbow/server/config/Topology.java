package io.oxbow.server.config;

import static io.oxbow.server.config.ConfigurationFiles.requireField;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The topology file: the nodes' addresses, and the sites that an admin registers in the catalog.
 * Running nodes reload it when it changes.
 *
 * @param revision the catalog's revision from which the file was edited; 0 if it states none
 * @param unprotected confirms that the fleet has no witnesses; implied before format version 3
 * @param backupDirectory where the commit group writes its scheduled backups, or null for none
 * @param nodes all nodes; those of site {@value #COMMIT_SITE} form the commit group, and those of
 *     site {@value #WITNESS_SITE} are its witnesses
 * @param sites all sites but these two
 */
public record Topology(
    int formatVersion,
    String clusterId,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) long revision,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean unprotected,
    @Nullable Path backupDirectory,
    List<Node> nodes,
    List<Site> sites) {
  /** Version 1 has no revision, and version 2 no witnesses and no backup directory. */
  public static final int FORMAT_VERSION = 3;

  /** The site of the witnesses. */
  public static final String WITNESS_SITE = "witness";

  /** The number of witnesses in a fleet that has any. */
  public static final int WITNESS_COUNT = 3;

  /** The site of the commit nodes. */
  public static final String COMMIT_SITE = "hq";

  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,62}");
  private static final Pattern HOST = Pattern.compile("[A-Za-z0-9._:-]{1,253}");

  /** A node. It serves clients on {@code httpPort} and other nodes on {@code nodePort}. */
  public record Node(String name, String site, String host, int httpPort, int nodePort) {
    public Node {
      checkName(name, "node name");
      checkName(site, "site of node " + name);
      if (!HOST.matcher(requireField(host, "host of node " + name)).matches()) {
        throw new ConfigurationException(
            "host of node " + name + " is not a host name or an IP address");
      }
      checkPort(httpPort, "http_port of node " + name);
      checkPort(nodePort, "node_port of node " + name);
    }

    @JsonIgnore
    public boolean isCommitNode() {
      return site.equals(COMMIT_SITE);
    }

    @JsonIgnore
    public boolean isWitness() {
      return site.equals(WITNESS_SITE);
    }

    @JsonIgnore
    public boolean isSiteNode() {
      return !isCommitNode() && !isWitness();
    }

    @JsonIgnore
    public String getRole() {
      return getRoleOfSite(site);
    }

    /** Returns the base URL of the HTTP API, without a trailing slash. */
    public String formatUrl(boolean tls) {
      String authority = host.contains(":") ? "[" + host + "]" : host;
      return (tls ? "https://" : "http://") + authority + ":" + httpPort;
    }
  }

  /**
   * A site, as an admin registers it. A node uses {@code replicaSet} only to find its first peers,
   * and follows the catalog once it has one.
   */
  public record Site(
      String name,
      String replicaSet,
      List<String> subscriptions,
      List<String> writablePartitions,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
          List<String> ownedPartitions) {
    /** Creates a site that owns no partition. */
    public Site(
        String name,
        String replicaSet,
        List<String> subscriptions,
        List<String> writablePartitions) {
      this(name, replicaSet, subscriptions, writablePartitions, List.of());
    }

    public Site {
      ownedPartitions = List.copyOf(ownedPartitions);
      checkName(name, "site name");
      checkName(replicaSet, "replica_set of site " + name);
      subscriptions = List.copyOf(requireField(subscriptions, "subscriptions of site " + name));
      writablePartitions =
          List.copyOf(requireField(writablePartitions, "writable_partitions of site " + name));
      if (name.equals(COMMIT_SITE) || replicaSet.equals(COMMIT_SITE)) {
        throw new ConfigurationException(COMMIT_SITE + " is reserved for the commit group");
      }
      if (name.equals(WITNESS_SITE)) {
        throw new ConfigurationException(WITNESS_SITE + " is reserved for the witnesses");
      }
    }
  }

  public Topology {
    if (formatVersion != 1 && formatVersion != 2) {
      ConfigurationFiles.checkFormatVersion(formatVersion, FORMAT_VERSION);
    }
    if (revision < 0) {
      throw new ConfigurationException("revision is " + revision + ", expected at least 0");
    }
    checkName(clusterId, "cluster_id");
    nodes = List.copyOf(requireField(nodes, "nodes"));
    sites = List.copyOf(requireField(sites, "sites"));
    checkReferences(nodes, sites);
    checkProtection(formatVersion, unprotected, backupDirectory, nodes);
  }

  /** Creates a topology without a backup directory, and therefore without witnesses. */
  public Topology(String clusterId, List<Node> nodes, List<Site> sites) {
    this(clusterId, null, nodes, sites);
  }

  /** Creates a topology that is unprotected if {@code nodes} has no witness. */
  public Topology(
      String clusterId, @Nullable Path backupDirectory, List<Node> nodes, List<Site> sites) {
    this(
        FORMAT_VERSION,
        clusterId,
        0,
        nodes.stream().noneMatch(Node::isWitness),
        backupDirectory,
        nodes,
        sites);
  }

  /** Keeps format version 2, which nodes of release 0.6.0 can read. */
  public Topology withRevision(long newRevision) {
    return new Topology(
        Math.max(2, formatVersion),
        clusterId,
        newRevision,
        unprotected,
        backupDirectory,
        nodes,
        sites);
  }

  /** Returns {@code "commit"}, {@code "witness"} or {@code "site"}. */
  public static String getRoleOfSite(String site) {
    return switch (site) {
      case COMMIT_SITE -> "commit";
      case WITNESS_SITE -> "witness";
      default -> "site";
    };
  }

  /** Throws if {@code next} is of another cluster, or states an earlier revision than this one. */
  public void checkSuccessor(Topology next) {
    if (!next.clusterId.equals(clusterId)) {
      throw new ConfigurationException(
          "cluster_id changed from " + clusterId + " to " + next.clusterId);
    }
    if (next.revision != 0 && next.revision < revision) {
      throw new ConfigurationException(
          "revision went back from " + revision + " to " + next.revision);
    }
  }

  public static Topology read(Path file) {
    return ConfigurationFiles.readJson(file, Topology.class);
  }

  /** Replaces {@code file} atomically. */
  public void write(Path file) throws IOException {
    ConfigurationFiles.writeJson(file, this);
  }

  public @Nullable Node findNode(String name) {
    return nodes.stream().filter(node -> node.name().equals(name)).findFirst().orElse(null);
  }

  public Node getNode(String name) {
    return requireField(findNode(name), "the topology's node " + name);
  }

  public Site getSite(String name) {
    Site found = sites.stream().filter(site -> site.name().equals(name)).findFirst().orElse(null);
    return requireField(found, "the topology's site " + name);
  }

  public List<Node> listCommitNodes() {
    return nodes.stream().filter(Node::isCommitNode).toList();
  }

  public List<Node> listWitnesses() {
    return nodes.stream().filter(Node::isWitness).toList();
  }

  public List<String> listNodeNames(String site) {
    return nodes.stream().filter(node -> node.site().equals(site)).map(Node::name).toList();
  }

  /** Returns the nodes of all sites of {@code replicaSet}, in file order. */
  public List<Node> listReplicaSetNodes(String replicaSet) {
    List<String> siteNames =
        sites.stream()
            .filter(site -> site.replicaSet().equals(replicaSet))
            .map(Site::name)
            .toList();
    return nodes.stream().filter(node -> siteNames.contains(node.site())).toList();
  }

  private static void checkReferences(List<Node> nodes, List<Site> sites) {
    Set<String> siteNames = new HashSet<>();
    for (Site site : sites) {
      checkUnique(siteNames, "site " + site.name());
    }
    Set<String> nodeKeys = new HashSet<>();
    for (Node node : nodes) {
      checkUnique(nodeKeys, "node " + node.name());
      checkUnique(nodeKeys, "address " + node.host() + ":" + node.httpPort());
      checkUnique(nodeKeys, "address " + node.host() + ":" + node.nodePort());
      if (node.isSiteNode() && !siteNames.contains("site " + node.site())) {
        throw new ConfigurationException(
            "node " + node.name() + " names site " + node.site() + ", which is not in sites");
      }
    }
    if (nodes.stream().noneMatch(Node::isCommitNode)) {
      throw new ConfigurationException("nodes has no commit node (site " + COMMIT_SITE + ")");
    }
  }

  private static void checkProtection(
      int formatVersion, boolean unprotected, @Nullable Path backupDirectory, List<Node> nodes) {
    long witnessCount = nodes.stream().filter(Node::isWitness).count();
    if (formatVersion < 3) {
      if (witnessCount > 0 || unprotected || backupDirectory != null) {
        throw new ConfigurationException(
            "witnesses, backup_directory and unprotected need format_version 3, but it is "
                + formatVersion);
      }
    } else if (unprotected && witnessCount > 0) {
      throw new ConfigurationException("unprotected is true, but nodes has witnesses; remove it");
    } else if (!unprotected && witnessCount != WITNESS_COUNT) {
      throw new ConfigurationException(
          ("nodes has %d witnesses (site %s), expected %d. To run without any, set"
                  + " \"unprotected\": true; losing the commit nodes' disks then loses writes")
              .formatted(witnessCount, WITNESS_SITE, WITNESS_COUNT));
    } else if (!unprotected && backupDirectory == null) {
      throw new ConfigurationException(
          "backup_directory is missing; witnesses truncate their logs only behind a backup");
    }
    if (backupDirectory != null && !backupDirectory.isAbsolute()) {
      throw new ConfigurationException(
          "backup_directory is " + backupDirectory + ", expected an absolute path");
    }
  }

  private static void checkUnique(Set<String> seen, String description) {
    if (!seen.add(description)) {
      throw new ConfigurationException(description + " is listed twice");
    }
  }

  private static void checkName(@Nullable String name, String field) {
    if (!NAME.matcher(requireField(name, field)).matches()) {
      throw new ConfigurationException(field + " is \"" + name + "\", expected " + NAME);
    }
  }

  private static void checkPort(int port, String field) {
    if (port < 1 || port > 65_535) {
      throw new ConfigurationException(field + " is " + port + ", expected 1 to 65535");
    }
  }
}
