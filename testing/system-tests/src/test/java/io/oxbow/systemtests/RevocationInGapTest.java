package io.oxbow.systemtests;

import static io.oxbow.systemtests.Commands.TIMEOUT;
import static io.oxbow.systemtests.Commands.runCommand;
import static io.oxbow.systemtests.Commands.runForJson;
import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.cluster.LocalCluster;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(900)
final class RevocationInGapTest {
  @Test
  void confirmationWaitsForARevocationThatNoSiteHasSeen(@TempDir Path files) throws Exception {
    Path directory = files.resolve("cluster");
    Path backup = files.resolve("backup");
    String revoke = "admin revoke --principal %s %s --force --dir %s";
    String confirm = "admin confirm-gap --wait-seconds 3 --timeout 120s --dir %s";
    try (LocalCluster cluster =
        LocalCluster.start(TestClusters.createOptions(directory, 1).setWitnesses(false))) {
      runForJson(revoke, "earlier", "--all-pending-writes", directory);
      runForJson("admin backup %s --node hq-2 --dir %s", backup, directory);
      cluster.cut("site-001");
      runForJson(revoke, "ana", "--all-pending-writes", directory);
      runForJson(revoke, "bob", "--all-pending-writes", directory);
      runForJson("admin reinstate --principal bob --dir %s", directory);
      cluster.kill("hq");
      cluster.wipe("hq");
      cluster.heal("site-001");
      runForJson(
          "admin restore %s --accept-gap --topology %s --data %s --node hq-1",
          backup, cluster.getTopologyFile(), directory);
      cluster.restart("hq");
      cluster.waitUntilReady("hq", TIMEOUT);

      assertThat(listChanges(directory))
          .containsExactly("revocation/principal/ana missing", "revocation/principal/bob repeated");
      runForJson(revoke, "ana", "--keep-pending-writes", directory);
      Commands.Result refusal = runCommand(confirm, directory);
      assertThat(refusal.exitCode()).isOne();
      assertThat(refusal.errors()).contains("revocation/principal/ana");

      runForJson(revoke, "ana", "--all-pending-writes", directory);
      assertThat(runForJson(confirm, directory).path("serves_sites").asBoolean()).isTrue();
      assertThat(listChanges(directory)).allMatch(change -> change.endsWith(" repeated"));
    }
  }

  private static List<String> listChanges(Path directory) {
    return runForJson("admin gap-report --timeout 120s --dir %s", directory)
        .path("catalog_changes")
        .valueStream()
        .map(change -> change.path("key").asText() + " " + change.path("status").asText())
        .toList();
  }
}
