package io.oxbow.systemtests;

import static io.oxbow.systemtests.Commands.runForError;
import static io.oxbow.systemtests.Commands.runForJson;
import static io.oxbow.systemtests.Commands.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import io.oxbow.cluster.ClusterOptions;
import io.oxbow.cluster.LocalCluster;
import io.oxbow.cluster.ProbedStatus;
import io.oxbow.server.config.Topology;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Witnesses as processes with TLS: how an operator adds, watches, replaces and revokes them. */
final class WitnessDeploymentTest {
  @TempDir private Path directory;
  private LocalCluster cluster;
  private SecureFleet fleet;

  @Test
  void witnessesGoThroughTheirLifeCycle() throws IOException {
    try (LocalCluster unprotected = startCluster(/* hasWitnesses= */ false)) {
      assertThat(unprotected.getTopologyFile()).content().contains("\"unprotected\" : true");
      commitWrite();
      waitForProtection("no_witnesses");
    }
    try (LocalCluster _ = startCluster(/* hasWitnesses= */ true)) {
      checkStatus();
      rotationChecksWitnessesThatItsFileLacks();
      survivesOneFailureAndReportsTwo();
      cluster.wipe("witness");
    }
    try (LocalCluster _ = startCluster(/* hasWitnesses= */ true)) {
      foundsWitnessesThatAllLostTheirDisks();
      witnessKeepsRevocations();
      revokedWitnessDoesNotCount();
    }
  }

  private LocalCluster startCluster(boolean hasWitnesses) {
    ClusterOptions options = TestClusters.createOptions(directory, 0).setSecure(true);
    cluster = LocalCluster.start(options.setWitnesses(hasWitnesses));
    fleet = new SecureFleet(cluster);
    return cluster;
  }

  private void checkStatus() {
    long csn = commitWrite();
    waitForProtection("protected");
    waitUntil(
        "every node reports CSN " + csn,
        () ->
            runForJson("cluster status --dir %s", directory).findValues("csn").stream()
                .allMatch(value -> value.asLong() >= csn));
    assertThat(runForJson("cluster status --dir %s", directory).findValuesAsText("name"))
        .endsWith("hq-5", "witness-1", "witness-2", "witness-3");
    assertThat(fleet.runAdmin("admin status --node witness-1").path("role").asText())
        .isEqualTo("witness");
    assertThat(fleet.runForError("get global stock/A --node witness-1"))
        .contains("a witness holds no records");
  }

  private void rotationChecksWitnessesThatItsFileLacks() throws IOException {
    Path earlierTopology = directory.resolve("earlier.json");
    Topology topology = cluster.getTopology();
    new Topology(topology.clusterId(), topology.listCommitNodes(), List.of())
        .write(earlierTopology);
    Path keys = directory.resolve("keys");
    Path token = Files.writeString(directory.resolve("test.token"), cluster.getAdminToken());
    fleet.runAdmin("admin rotate-ca start --keys " + keys);
    assertThat(
            runForError(
                "admin rotate-ca switch --topology %s --keys %s --ca-certificate %s --token-file %s",
                earlierTopology, keys, keys.resolve("ca.crt"), token))
        .contains("witness-1 is not in the topology file", "witness-3 is not in the topology file");
  }

  private void survivesOneFailureAndReportsTwo() {
    runForJson("fault wipe witness-1 --dir %s", directory);
    commitWrite();
    cluster.waitUntilReady("witness", Commands.TIMEOUT);
    runForJson("fault cut witness --dir %s", directory);
    waitForProtection("waiting");
    cluster.restart("hq");
    waitUntil(
        "a leader that is not ready",
        () -> cluster.getStatus("hq").stream().anyMatch(node -> node.leader() && !node.ready()));
    fleet.runAdmin("admin suspend-protection");
    commitWrite();
    waitForProtection("unprotected");
    runForJson("fault heal witness --dir %s", directory);
    waitForProtection("protected");
  }

  private void foundsWitnessesThatAllLostTheirDisks() {
    waitForProtection("waiting");
    waitForWitnessStates("awaiting_peers", "awaiting_peers", "awaiting_peers");
    fleet.runAdmin("admin found-witnesses");
    waitForWitnessStates("active", "active", "active");
    commitWrite();
    waitForProtection("protected");
  }

  private void witnessKeepsRevocations() throws IOException {
    SecureFleet.Token token = fleet.issueToken("prometheus", "reader", "witness");
    assertThat(fleet.fetchLines(token, "witness-2", "/metrics", "text/plain"))
        .anyMatch(line -> line.startsWith("oxbow_witness_last_index"));
    fleet.runAdmin("admin revoke --keep-pending-writes --credential-id " + token.credentialId());
    fleet.waitForRefusal(token, "witness", "revoked");
    Path storedFile =
        cluster.getNodes("witness-2").getFirst().dataDirectory().resolve("revocations");
    waitUntil("the revocation is on disk", () -> Files.exists(storedFile));

    cluster.cut("witness-2");
    cluster.restart("witness-2");
    cluster.waitUntilReady("witness-2", Commands.TIMEOUT);
    assertThat(
            runForError(
                "admin status --node witness-2 --dir %s --token-file %s", directory, token.file()))
        .contains("revoked");
    cluster.heal("witness-2");
  }

  private void revokedWitnessDoesNotCount() {
    fleet.runAdmin("admin revoke --principal node:witness-3");
    waitForWitnessStates("active", "active", "unreachable");
    commitWrite();
    waitForProtection("protected");
  }

  private long commitWrite() {
    return fleet.runAdmin("write noop").path("csn").asLong();
  }

  private void waitForProtection(String state) {
    waitUntil(state, () -> fetchProtection().path("state").asText().equals(state));
  }

  private void waitForWitnessStates(String... states) {
    waitUntil(
        "the witnesses are " + List.of(states),
        () ->
            fetchProtection().path("witnesses").findValuesAsText("state").equals(List.of(states)));
  }

  private JsonNode fetchProtection() {
    // A leader that waits for its witnesses need not be ready.
    return cluster.getStatus("hq").stream()
        .filter(ProbedStatus::leader)
        .map(leader -> fleet.runAdmin("admin status --node " + leader.node().name()))
        .map(status -> status.at("/details/protection"))
        .findFirst()
        .orElse(MissingNode.getInstance());
  }
}
