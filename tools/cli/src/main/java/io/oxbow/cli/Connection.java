package io.oxbow.cli;

import com.nimbusds.jwt.JWTParser;
import io.oxbow.client.ClientOptions;
import io.oxbow.client.OxbowClient;
import io.oxbow.client.UnavailableException;
import io.oxbow.cluster.ClusterNames;
import io.oxbow.cluster.ClusterNode;
import io.oxbow.cluster.LocalCluster;
import io.oxbow.fleet.Polling;
import io.oxbow.server.config.Topology;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.text.ParseException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/**
 * The options that say which nodes a command talks to, and with which token. A token is never an
 * argument, since other users can read those.
 */
public final class Connection {
  private static final String TOKEN_VARIABLE = "OXBOW_TOKEN";
  private static final Duration FAILOVER_TIMEOUT = Duration.ofSeconds(2);

  @Option(names = "--dir", paramLabel = "D", description = "A local cluster, as its admin.")
  private @Nullable Path clusterDirectory;

  @Option(names = "--topology", paramLabel = "FILE", description = "A fleet's topology file.")
  private @Nullable Path topologyFile;

  @Option(names = "--url", split = ",", paramLabel = "URL", description = "Nodes, in order.")
  private @Nullable List<URI> urls;

  @Option(
      names = {"--site", "--node"},
      paramLabel = "NAME",
      description = "The site or node of --dir or --topology to talk to. Default: hq.")
  private @Nullable String target;

  @Option(
      names = "--token-file",
      defaultValue = "${env:OXBOW_TOKEN_FILE}",
      paramLabel = "FILE",
      description = "The bearer token. Default: OXBOW_TOKEN_FILE, or the text of OXBOW_TOKEN.")
  private @Nullable Path tokenFile;

  @Option(
      names = "--ca-certificate",
      defaultValue = "${env:OXBOW_CA_CERTIFICATE}",
      paramLabel = "FILE",
      description = "The fleet CA. Default: OXBOW_CA_CERTIFICATE.")
  private @Nullable Path caCertificateFile;

  @Option(
      names = "--timeout",
      paramLabel = "TIME",
      description = "How long to try the nodes. Default: 10s.")
  private Duration timeout = Duration.ofSeconds(10);

  private @Nullable LocalCluster cluster;
  private @Nullable TokenFile renewedToken;

  public OxbowClient createClient() {
    return new OxbowClient(createOptions());
  }

  /** For a command that runs until it is stopped: each later request reads the token file. */
  public OxbowClient createRenewingClient() {
    try {
      if (tokenFile != null && renewedToken == null) {
        renewedToken = new TokenFile(tokenFile);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return createClient();
  }

  /** Returns options for the nodes that the user named. */
  public ClientOptions createOptions() {
    resolveSource();
    if (urls == null) {
      return createOptions(getTarget());
    }
    if (target != null) {
      throw new CommandException("--site and --node need --dir or --topology, not --url");
    }
    return completeOptions(urls);
  }

  /** Returns options for the site or node {@code name}. */
  public ClientOptions createOptions(String name) {
    Topology topology = getTopology();
    if (cluster != null) {
      return completeOptions(cluster.getNodes(name).stream().map(ClusterNode::url).toList());
    }
    List<URI> nodeUrls =
        topology.nodes().stream()
            .filter(node -> node.name().equals(name) || node.site().equals(name))
            .map(node -> URI.create(node.formatUrl(caCertificateFile != null)))
            .toList();
    if (nodeUrls.isEmpty()) {
      throw new CommandException(topologyFile + " has no node or site named " + name);
    }
    if (caCertificateFile == null && !nodeUrls.stream().allMatch(Connection::isLoopback)) {
      throw new CommandException("name the fleet CA with --ca-certificate");
    }
    return completeOptions(nodeUrls);
  }

  /** Returns options for the node at {@code url}, which a reply has named. */
  public ClientOptions createOptions(URI url) {
    resolveSource();
    return completeOptions(List.of(url));
  }

  /** Returns options for exactly one node, for a command that acts on the node itself. */
  public ClientOptions createSingleNodeOptions() {
    resolveSource();
    if (urls == null ? getTopology().findNode(getTarget()) == null : urls.size() != 1) {
      throw new CommandException("this command acts on one node; name it with --node or --url");
    }
    return createOptions();
  }

  /** Returns options for the commit group's leader, or for the one node that the user named. */
  public ClientOptions createLeaderOptions() {
    resolveSource();
    if (urls != null || target != null) {
      return createSingleNodeOptions();
    }
    AtomicReference<@Nullable String> leader = new AtomicReference<>();
    // During an election no node is the leader.
    Polling.waitUntil(
        timeout,
        () -> {
          leader.set(findLeaderName());
          return leader.get() != null;
        });
    String leaderName = leader.get();
    if (leaderName == null) {
      throw new CommandException("no commit node reports that it is the leader");
    }
    return createOptions(leaderName);
  }

  private @Nullable String findLeaderName() {
    return getTopology().listCommitNodes().stream()
        .map(Topology.Node::name)
        .filter(name -> isLeader(createOptions(name).setRequestTimeout(FAILOVER_TIMEOUT)))
        .findFirst()
        .orElse(null);
  }

  public Topology getTopology() {
    resolveSource();
    return cluster != null ? cluster.getTopology() : Topology.read(getTopologyFile());
  }

  public Path getTopologyFile() {
    resolveSource();
    if (cluster != null) {
      return cluster.getTopologyFile();
    }
    if (topologyFile == null) {
      throw new CommandException("this command needs --topology or --dir");
    }
    return topologyFile;
  }

  /** Returns the local cluster's key directory, or the directory of the CA certificate, or null. */
  public @Nullable Path findKeyDirectory() {
    resolveSource();
    if (cluster != null) {
      return cluster.getKeys().path();
    }
    return caCertificateFile == null ? null : caCertificateFile.toAbsolutePath().getParent();
  }

  /** Returns whether an option or the environment names nodes. */
  public boolean namesNodes() {
    return clusterDirectory != null
        || topologyFile != null
        || urls != null
        || System.getenv("OXBOW_DIR") != null
        || System.getenv("OXBOW_TOPOLOGY") != null;
  }

  /** Returns options for each of the nodes that the user named. */
  public List<ClientOptions> createOptionsForEachNode() {
    resolveSource();
    if (urls != null) {
      return urls.stream().map(url -> completeOptions(List.of(url))).toList();
    }
    return listTargetNodes().stream().map(node -> createOptions(node.name())).toList();
  }

  /** Returns the nodes of the topology that the user named. */
  public List<Topology.Node> listTargetNodes() {
    return getTopology().nodes().stream()
        .filter(node -> node.name().equals(getTarget()) || node.site().equals(getTarget()))
        .toList();
  }

  private String getTarget() {
    return Objects.requireNonNullElse(target, ClusterNames.HEADQUARTERS);
  }

  /** The environment counts only if no option names the nodes. */
  private void resolveSource() {
    if (clusterDirectory == null && topologyFile == null && urls == null) {
      if (System.getenv("OXBOW_DIR") != null) {
        clusterDirectory = Path.of(System.getenv("OXBOW_DIR"));
      } else if (System.getenv("OXBOW_TOPOLOGY") != null) {
        topologyFile = Path.of(System.getenv("OXBOW_TOPOLOGY"));
      } else {
        throw new CommandException(
            "name the nodes with --dir, --topology or --url, or set OXBOW_DIR or OXBOW_TOPOLOGY");
      }
    }
    if (clusterDirectory != null && topologyFile != null) {
      throw new CommandException("--dir and --topology exclude each other");
    }
    if (clusterDirectory != null && cluster == null) {
      cluster = LocalCluster.attach(clusterDirectory);
      caCertificateFile = cluster.getCaCertificateFile().orElse(null);
    }
  }

  private ClientOptions completeOptions(List<URI> nodeUrls) {
    try {
      ClientOptions options =
          renewedToken == null
              ? new ClientOptions(nodeUrls, readToken())
              : new ClientOptions(nodeUrls, renewedToken);
      if (caCertificateFile != null) {
        options.setCaCertificate(caCertificateFile);
      }
      return options.setFailoverTimeout(FAILOVER_TIMEOUT).setRequestTimeout(timeout);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns the principal that the token names, without verifying it. */
  public String readPrincipal() throws IOException {
    resolveSource();
    try {
      return JWTParser.parse(readToken().trim()).getJWTClaimsSet().getSubject();
    } catch (ParseException e) {
      throw new CommandException("the token is not a JSON Web Token", e);
    }
  }

  private String readToken() throws IOException {
    if (tokenFile != null) {
      return Files.readString(tokenFile);
    }
    String token = System.getenv(TOKEN_VARIABLE);
    if (token != null) {
      return token;
    }
    if (cluster == null) {
      throw new CommandException("name a token with --token-file, or set " + TOKEN_VARIABLE);
    }
    return cluster.getAdminToken();
  }

  private static boolean isLeader(ClientOptions options) {
    try {
      return new OxbowClient(options).getStatus().leader();
    } catch (UnavailableException _) {
      return false;
    }
  }

  private static boolean isLoopback(URI url) {
    return String.valueOf(url.getHost()).matches("localhost|127(\\.\\d+){3}|\\[::1]");
  }
}
