package io.oxbow.systemtests;

import static io.oxbow.systemtests.Commands.runForError;
import static io.oxbow.systemtests.Commands.runForJson;
import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.cluster.LocalCluster;
import io.oxbow.server.config.Topology;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** {@code apply-topology} refuses a change after which a removed node could never drain. */
@Timeout(600)
class NodeReplacementTest {
  private static final String SITE = "site-001";

  @TempDir private Path directory;
  private Path topologyFile;
  private String options;

  @Test
  void removedNodesMustKnowTheNodesThatTakeTheirWrites() throws IOException {
    Path data = directory.resolve("cluster");
    try (LocalCluster cluster =
        LocalCluster.start(TestClusters.createOptions(data, 1).setSitesStarted(false))) {
      topologyFile = directory.resolve("topology.json");
      options =
          " --topology %s --token-file %s".formatted(topologyFile, data.resolve("admin.token"));
      cluster.getTopology().write(topologyFile);
      runForJson("admin apply-topology" + options);

      for (String suffixes : List.of("def", "cde", "cd", "d")) {
        writeSiteNodes(suffixes);
        for (String command : List.of("admin apply-topology --dry-run", "admin apply-topology")) {
          assertThat(runForError(command + options))
              .contains("nothing was changed", "site-001-a", "site-001-d");
        }
      }
      for (String suffixes : List.of("bcd", "bcde", "bc", "c", "abcdef")) {
        writeSiteNodes(suffixes);
        assertThat(runForJson("admin apply-topology --dry-run" + options).path("changes"))
            .isNotEmpty();
      }

      // In two steps.
      runForJson("admin apply-topology" + options);
      writeSiteNodes("def");
      runForJson("admin apply-topology" + options);

      // A restore has lost both steps, so the file is ahead of the catalog.
      writeSiteNodes("ghi");
      Topology lost = Topology.read(topologyFile);
      lost.withRevision(lost.revision() + 2).write(topologyFile);
      runForJson("admin apply-topology" + options);

      // Destroyed nodes are revoked, and copy nothing.
      writeSiteNodes("jkl");
      for (String node : List.of("site-001-g", "site-001-h", "site-001-i")) {
        assertThat(runForError("admin apply-topology" + options)).contains(node);
        runForJson("admin revoke --force --principal node:" + node + options);
      }
      runForJson("admin apply-topology" + options);
    }
  }

  /** Gives the site one node for each letter of {@code suffixes}, and keeps the revision. */
  private void writeSiteNodes(String suffixes) throws IOException {
    Topology topology = Topology.read(topologyFile);
    List<Topology.Node> nodes = new ArrayList<>(topology.listCommitNodes());
    for (int index = 0; index < suffixes.length(); index++) {
      char suffix = suffixes.charAt(index);
      nodes.add(new Topology.Node(SITE + "-" + suffix, SITE, "127.0.0.1", suffix, 1000 + suffix));
    }
    new Topology(topology.clusterId(), nodes, topology.sites())
        .withRevision(topology.revision())
        .write(topologyFile);
  }
}
