package io.oxbow.server.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class TopologyTest {
  private static final String NODE =
      "{'name': '%1$s-%2$d', 'site': '%1$s', 'host': '%1$s%2$d', 'http_port': 1, 'node_port': 2}";

  @TempDir private Path directory;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          3 | ""                                               | 0 | has 0 witnesses
          3 | 'backup_directory': '/b',                        | 2 | has 2 witnesses
          3 | 'backup_directory': '/b',                        | 4 | has 4 witnesses
          3 | ""                                               | 3 | backup_directory is missing
          3 | 'backup_directory': 'b',                         | 3 | expected an absolute path
          3 | 'backup_directory': '/b', 'unprotected': true,   | 3 | unprotected is true
          2 | 'backup_directory': '/b',                        | 3 | need format_version 3
          """)
  void refusesIncompleteProtection(
      int formatVersion, String fields, int witnessCount, String expectedText) {
    assertThatThrownBy(() -> readTopology(formatVersion, fields, witnessCount))
        .isInstanceOf(ConfigurationException.class)
        .hasMessageContaining(expectedText);
  }

  @Test
  void readsWhatItWrote() throws IOException {
    Topology topology = readTopology(3, "'backup_directory': '/b',", 3).withRevision(4);
    topology.write(getFile());

    assertThat(Topology.read(getFile())).isEqualTo(topology);
    assertThat(topology.backupDirectory()).isEqualTo(Path.of("/b"));
    assertThat(topology.listWitnesses()).hasSize(3).noneMatch(Topology.Node::isSiteNode);
    assertThat(readTopology(3, "'unprotected': true,", 0).listWitnesses()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void newRevisionOfAnOlderFileHasOnlyTheFieldsOfVersion2(int formatVersion) throws IOException {
    readTopology(formatVersion, "", 0).withRevision(4).write(getFile());

    assertThat(Topology.read(getFile()).formatVersion()).isEqualTo(2);
    assertThat(getFile()).content().doesNotContain("unprotected", "backup_directory", "witness");
  }

  private Topology readTopology(int formatVersion, String fields, int witnessCount)
      throws IOException {
    StringBuilder nodes = new StringBuilder(NODE.formatted(Topology.COMMIT_SITE, 1));
    for (int number = 1; number <= witnessCount; number++) {
      nodes.append(", ").append(NODE.formatted(Topology.WITNESS_SITE, number));
    }
    String text =
        "{'format_version': %d, 'cluster_id': 'fleet', %s 'nodes': [%s], 'sites': []}"
            .formatted(formatVersion, fields, nodes);
    return Topology.read(Files.writeString(getFile(), text.replace('\'', '"')));
  }

  private Path getFile() {
    return directory.resolve("topology.json");
  }
}
