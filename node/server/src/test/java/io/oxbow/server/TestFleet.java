package io.oxbow.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.engine.write.Role;
import io.oxbow.server.config.NodeConfiguration;
import io.oxbow.server.config.ServerSettings;
import io.oxbow.server.config.SettingsBinder;
import io.oxbow.server.config.TlsFiles;
import io.oxbow.server.config.Topology;
import io.oxbow.server.security.FleetAuthority;
import io.oxbow.server.security.TokenIssuer;
import io.oxbow.service.SessionToken;
import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.condition.OS;

/** The files of a small fleet, and real servers on loopback around {@link FakeService}s. */
final class TestFleet {
  static final String COMMIT_NODE = "hq-1";
  static final String SITE = "site-001";
  static final String SITE_NODE = "site-001-a";
  static final String OTHER_SITE_NODE = "site-002-a";
  static final Duration TIMEOUT = Duration.ofSeconds(30);

  static final InetAddress HOST = chooseLoopbackAddress();

  /** Below the ephemeral range, so that no outgoing connection takes a chosen port. */
  private static int nextPort = ThreadLocalRandom.current().nextInt(12_100, 12_800);

  final Path directory;
  final Topology topology;
  final TokenIssuer issuer = TokenIssuer.generate();
  final List<Throwable> failures = new CopyOnWriteArrayList<>();
  final Map<String, String> settings = new HashMap<>();
  String topologyFileName = "topology.json";
  String linkProxy;

  private final List<NodeServer> servers = new ArrayList<>();

  TestFleet(Path directory) throws IOException {
    this.directory = directory;
    topology =
        new Topology(
            "test",
            List.of(
                createNode(COMMIT_NODE, Topology.COMMIT_SITE),
                createNode(SITE_NODE, SITE),
                createNode(OTHER_SITE_NODE, "site-002")),
            List.of(createSite(SITE), createSite("site-002")));
    topology.write(directory.resolve("topology.json"));
    issuer.writePublicKey(directory.resolve("tokens.jwks"));
  }

  static Topology.Node createNode(String name, String site) {
    return new Topology.Node(name, site, HOST.getHostAddress(), findFreePort(), findFreePort());
  }

  static synchronized int findFreePort() {
    for (int attempt = 0; attempt < 900; attempt++) {
      nextPort = nextPort == 12_999 ? 12_100 : nextPort + 1;
      try (ServerSocket socket = new ServerSocket(nextPort, 1, HOST)) {
        return socket.getLocalPort();
      } catch (IOException e) {
        assertThat(e).isInstanceOf(BindException.class);
      }
    }
    throw new AssertionError("no free port from 12100 to 12999");
  }

  static void waitUntil(Callable<Boolean> condition) throws Exception {
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    while (!condition.call()) {
      assertThat(deadlineNanos - System.nanoTime()).as("time left to wait").isPositive();
      Thread.sleep(5);
    }
  }

  FleetAuthority openAuthority(String name) throws IOException {
    return FleetAuthority.openOrCreate(directory.resolve(name), "test");
  }

  FleetAuthority.IssuedCertificate issueCertificate(String node) throws IOException {
    return openAuthority("ca").issueNodeCertificate(topology.getNode(node), Duration.ofDays(1));
  }

  TokenIssuer.IssuedToken issueToken(String principal, Role role) {
    return issuer.issueToken(principal, role, List.of(SITE), TokenIssuer.DEFAULT_LIFETIME);
  }

  NodeConfiguration createConfiguration(String node, TlsFiles tls) {
    return new NodeConfiguration(
        NodeConfiguration.FORMAT_VERSION,
        directory.resolve(topologyFileName),
        node,
        directory.resolve("data").resolve(node),
        directory.resolve("tokens.jwks"),
        tls,
        null,
        linkProxy,
        settings);
  }

  FakeService startNode(String node, TlsFiles tls) {
    return startNode(createConfiguration(node, tls));
  }

  FakeService startNode(NodeConfiguration configuration) {
    SettingsBinder binder = new SettingsBinder(configuration.settings());
    ServerSettings serverSettings = binder.bind(ServerSettings.class, ServerSettings.DEFAULTS);
    binder.checkAllKeysBound();
    NodeServer server = new NodeServer(configuration, serverSettings, failures::add);
    servers.add(server);
    AtomicReference<FakeService> service = new AtomicReference<>();
    server.start(
        (environment, _, self, _, _, credential) -> {
          service.set(new FakeService(environment));
          service.get().credential = credential;
          return new NodeServer.RunningRole(
              service.get(),
              self.isCommitNode()
                  ? (command, arguments, responder) ->
                      responder.respond(Map.of(command, arguments), SessionToken.EMPTY)
                  : null);
        });
    return service.get();
  }

  /** Stops every node, and fails if one of them had asked to stop. */
  void stopNodes() throws InterruptedException {
    for (NodeServer server : servers) {
      server.stop();
    }
    servers.clear();
    assertThat(failures).isEmpty();
  }

  /** Linux has all of 127/8, so concurrent test runs need not compete for one address's ports. */
  private static InetAddress chooseLoopbackAddress() {
    if (!OS.LINUX.isCurrentOs()) {
      return InetAddress.getLoopbackAddress();
    }
    ThreadLocalRandom random = ThreadLocalRandom.current();
    return InetAddress.ofLiteral("127.1." + random.nextInt(256) + "." + random.nextInt(1, 255));
  }

  private static Topology.Site createSite(String name) {
    return new Topology.Site(name, name, List.of(name), List.of(name));
  }
}
