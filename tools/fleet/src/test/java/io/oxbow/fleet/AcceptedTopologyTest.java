package io.oxbow.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.server.config.Topology;
import io.oxbow.server.config.Topology.Node;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AcceptedTopologyTest {
  private static final Node LOCAL = new Node("hq-1", "hq", "local", 1, 2);
  private static final Node REMOTE = new Node("hq-2", "hq", "remote", 1, 2);
  private static final Node ADDED = new Node("hq-3", "hq", "local", 3, 4);
  private static final Node MOVED_LOCAL = new Node("hq-1", "hq", "other", 1, 2);
  private static final Node MOVED_REMOTE = new Node("hq-2", "hq", "other", 3, 4);

  @TempDir private Path directory;
  private final List<String> logLines = new ArrayList<>();

  @BeforeEach
  void acceptRevision2() throws IOException {
    assertThat(offerFile(2, LOCAL, REMOTE)).containsExactly(LOCAL, REMOTE);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1, 2})
  void onlyAHigherRevisionRemovesANodeOrMovesItOffTheHost(long revision) throws IOException {
    assertThat(offerFile(revision, MOVED_LOCAL)).containsExactlyInAnyOrder(LOCAL, REMOTE);
    assertThat(offerFile(revision, REMOTE)).containsExactlyInAnyOrder(LOCAL, REMOTE);
    assertThat(logLines).hasSize(2).allMatch(line -> line.contains("revision"));
    assertThat(offerFile(3, MOVED_LOCAL)).containsExactly(MOVED_LOCAL);
  }

  @Test
  void fileAddsNodesUnlessItStatesAnEarlierRevision() throws IOException {
    assertThat(offerFile(1, LOCAL, REMOTE, ADDED)).doesNotContain(ADDED);
    assertThat(offerFile(0, LOCAL, REMOTE, ADDED)).contains(ADDED);
  }

  @Test
  void fileWithoutARevisionDoesNotBringARemovedNodeBack() throws IOException {
    Files.createDirectories(new NodeDirectory(directory, LOCAL.name()).getDataDirectory());
    assertThat(offerFile(3, REMOTE)).containsExactly(REMOTE);
    assertThat(offerFile(0, LOCAL, REMOTE)).containsExactly(REMOTE);
    assertThat(offerFile(3, LOCAL, REMOTE)).containsExactly(LOCAL, REMOTE);
  }

  @Test
  void currentRevisionChangesAnAddressWithoutTheCommitGroup() throws IOException {
    assertThat(offerFile(0, LOCAL, MOVED_REMOTE)).contains(REMOTE);
    assertThat(offerFile(2, LOCAL, MOVED_REMOTE)).contains(MOVED_REMOTE);
  }

  @Test
  void truncatedOrMissingFileChangesNothing() throws IOException {
    Files.writeString(getSourceFile(), "{\"format_version\": 2, \"clu");
    assertThat(startSupervisor()).containsExactly(LOCAL, REMOTE);
    Files.delete(getSourceFile());
    assertThat(startSupervisor()).containsExactly(LOCAL, REMOTE);
    assertThat(logLines).hasSize(2);
  }

  @Test
  void onlyAHigherRevisionRemovesOrReplacesAWitness() throws IOException {
    Node[] original = {LOCAL, REMOTE, createWitness(1), createWitness(2), createWitness(3)};
    Node[] replaced = {LOCAL, REMOTE, createWitness(1), createWitness(2), createWitness(4)};
    assertThat(offerFile(2, original)).containsExactly(original);
    assertThat(offerFile(2, LOCAL, REMOTE)).containsExactlyInAnyOrder(original);
    assertThat(offerFile(2, replaced)).containsExactlyInAnyOrder(original);
    assertThat(logLines).hasSize(2).allMatch(line -> line.contains("revision"));
    assertThat(offerFile(3, replaced)).containsExactly(replaced);
  }

  private static Node createWitness(int number) {
    return new Node("witness-" + number, Topology.WITNESS_SITE, "witness" + number, 1, 2);
  }

  private List<Node> offerFile(long revision, Node... nodes) throws IOException {
    Path backupDirectory = nodes[nodes.length - 1].isWitness() ? directory : null;
    new Topology("fleet", backupDirectory, List.of(nodes), List.of())
        .withRevision(revision)
        .write(getSourceFile());
    return startSupervisor();
  }

  /** Returns the nodes of the file that the machine's nodes read after two polls. */
  private List<Node> startSupervisor() {
    AcceptedTopology topology =
        new AcceptedTopology(getSourceFile(), directory, "local", logLines::add);
    topology.reloadSource();
    topology.reloadSource();
    return Topology.read(topology.getFile()).nodes();
  }

  private Path getSourceFile() {
    return directory.resolve("topology.json");
  }
}
