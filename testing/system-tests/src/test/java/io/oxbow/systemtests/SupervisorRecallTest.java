package io.oxbow.systemtests;

import static io.oxbow.systemtests.Commands.runCommand;
import static io.oxbow.systemtests.Commands.runForJson;
import static io.oxbow.systemtests.Commands.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.cluster.LocalCluster;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code oxbow recall place} with a supervisor's token, which cannot read the catalog. */
final class SupervisorRecallTest {
  private static final String SITE = "site-001";

  @Test
  void countsAPalletBeforeAndAfterALateChangeOfItsLot(@TempDir Path directory) throws Exception {
    try (LocalCluster cluster =
        ClassArchive.startCluster(TestClusters.createOptions(directory.resolve("cluster"), 1))) {
      Path clusterDirectory = cluster.getDirectory();
      Path tokenFile = directory.resolve("supervisor.token");
      String write = "write %s partition=global --site site-001 --dir %s";
      String place =
          "recall place lot --index lots --equals [\"L1\"] --reason r --wait 0s --token-file %s --dir %s";
      runForJson(
          "admin issue-token sue --role supervisor --site hq --keys %s --output %s",
          cluster.getKeys().path(), tokenFile);
      runForJson("index register lots pallet/ value.attributes.lot --dir %s", clusterDirectory);
      runForJson(
          write.formatted(
              "create_pallet pallet_id=P location=x attributes={\"lot\":\"L1\"} --wait 60s", "%s"),
          clusterDirectory);
      cluster.cut(SITE);
      runForJson(
          write.formatted("set_attributes key=pallet/P attributes={\"lot\":\"L2\"}", "%s"),
          clusterDirectory);

      assertThat(runCommand(place, tokenFile, clusterDirectory).toString())
          .contains("It selects 1 pallets");
      cluster.heal(SITE);
      waitUntil(
          "the site confirms",
          () -> runCommand("recall status lot --dir %s", clusterDirectory).exitCode() == 0);

      assertThat(
              runForJson("get global pallet/P --view latest --dir %s", clusterDirectory).toString())
          .contains("L2", "retained_restrictions");
      assertThat(runCommand(place, tokenFile, clusterDirectory).toString())
          .contains("It selects 1 pallets");
    }
  }
}
