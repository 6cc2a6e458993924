package io.oxbow.server;

import static io.oxbow.server.TestFleet.SITE_NODE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oxbow.server.config.ConfigurationException;
import io.oxbow.server.config.NodeConfiguration;
import io.oxbow.server.config.ReloadingValue;
import io.oxbow.server.config.ServerSettings;
import io.oxbow.server.config.SettingsBinder;
import io.oxbow.server.config.TlsFiles;
import io.oxbow.server.config.Topology;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;

final class ConfigurationTest extends FleetTestBase {
  private static final String NODE_FILE =
      """
      {"format_version": 1, "topology": "topology.json", "node": "site-001-a",
       "data_directory": "data", "token_public_key": "tokens.jwks"%s}
      """;

  @Test
  void readsWhatItWroteAndResolvesRelativePaths() throws Exception {
    Path file = fleet.directory.resolve("node.json");
    NodeConfiguration written =
        fleet.createConfiguration(SITE_NODE, fleet.issueCertificate(SITE_NODE).files());
    written.write(file);

    assertThat(NodeConfiguration.read(file)).isEqualTo(written);
    assertThat(Topology.read(written.topology())).isEqualTo(fleet.topology);
    NodeConfiguration relative = readNodeFile(", \"settings\": {\"http.max_connections\": 5}");
    assertThat(relative.dataDirectory()).isEqualTo(fleet.directory.resolve("data"));
    assertThat(bindSettings(relative.settings()).http().maxConnections()).isEqualTo(5);
  }

  @Test
  void explainsBadFiles() throws Exception {
    assertExplained(() -> readNodeFile(", \"colour\": 1"), "unknown field colour");
    assertExplained(() -> readNodeFile(", \"node\": \"b\""), "Duplicate field 'node'");
    assertExplained(() -> readNodeFile(", \"tls\": {}"), "tls.ca_certificate is missing");
    assertExplained(() -> readNodeFile(","), "node.json:2: ");
    assertExplained(() -> Topology.read(fleet.directory.resolve("none")), "does not exist");
    assertExplained(() -> fleet.startNode("site-009-a", null), "node site-009-a is missing");
    Path file = fleet.directory.resolve("topology.json");
    String valid = Files.readString(file);
    Map.of(
            valid.replace("\"format_version\" : 3", "\"format_version\" : 4"),
                "format_version is 4",
            valid.replace("site-002-a", SITE_NODE), "node site-001-a is listed twice",
            valid.replace("\"site\" : \"site-002\"", "\"site\" : \"x\""), "is not in sites",
            valid.replace("hq-1", "../hq"), "node name is \"../hq\"")
        .forEach(
            (text, explanation) ->
                assertExplained(() -> Topology.read(Files.writeString(file, text)), explanation));
  }

  @Test
  void explainsBadSettings() {
    assertExplained(
        () -> bindSettings(Map.of("http.max_bodies", "1")), "unknown setting http.max_b");
    assertExplained(() -> bindSettings(Map.of("http.max_connections", "many")), "is \"many\"");
    assertExplained(() -> bindSettings(Map.of("http.max_connections", "0")), "expected a positive");
    assertExplained(() -> bindSettings(Map.of("debug_log", "yes")), "debug_log is \"yes\"");
  }

  @Test
  void keepsTheLastValidTopology() throws Exception {
    Path file = fleet.directory.resolve("topology.json");
    ReloadingValue<Topology> topology =
        new ReloadingValue<>(List.of(file), () -> Topology.read(file));

    Files.writeString(file, "{");
    topology.reloadIfChanged();

    assertThat(topology.get()).isEqualTo(fleet.topology);
  }

  @Test
  void refusesPlaintextBeyondLoopback() throws Exception {
    NodeConfiguration configuration = readNodeFile(", \"listen_host\": \"0.0.0.0\"");

    assertExplained(() -> fleet.startNode(configuration), "without TLS");
  }

  @Test
  void refusesAnotherNodesCertificateAndReadableOrMisplacedKeys() throws Exception {
    TlsFiles other = fleet.issueCertificate(TestFleet.OTHER_SITE_NODE).files();
    TlsFiles own = fleet.issueCertificate(SITE_NODE).files();
    Files.setPosixFilePermissions(own.identity(), PosixFilePermissions.fromString("rw-r--r--"));

    assertExplained(() -> fleet.startNode(SITE_NODE, other), "expected node site-001-a");
    assertExplained(() -> fleet.startNode(SITE_NODE, own), "chmod 600");
    fleet.issuer.writePrivateKey(fleet.directory.resolve("tokens.jwks"));
    assertExplained(this::startSiteNode, "public EC keys");
  }

  @Test
  void explainsAPortInUse() throws Exception {
    int port = fleet.topology.getNode(SITE_NODE).httpPort();
    try (var _ = new ServerSocket(port, 1, TestFleet.HOST)) {
      assertExplained(
          this::startSiteNode,
          "cannot listen for HTTP on " + TestFleet.HOST.getHostAddress() + ":" + port);
    }
  }

  private NodeConfiguration readNodeFile(String extraFields) throws Exception {
    Path file = fleet.directory.resolve("node.json");
    return NodeConfiguration.read(Files.writeString(file, NODE_FILE.replace("%s", extraFields)));
  }

  private static ServerSettings bindSettings(Map<String, String> settings) {
    SettingsBinder binder = new SettingsBinder(settings);
    ServerSettings bound = binder.bind(ServerSettings.class, ServerSettings.DEFAULTS);
    binder.checkAllKeysBound();
    return bound;
  }

  private static void assertExplained(ThrowingCallable action, String expectedText) {
    assertThatThrownBy(action)
        .isInstanceOf(ConfigurationException.class)
        .hasMessageContaining(expectedText)
        .hasMessageNotContaining("\n");
  }
}
