package io.oxbow.systemtests;

import static io.oxbow.systemtests.Commands.TIMEOUT;
import static io.oxbow.systemtests.Commands.runForJson;
import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.cluster.LocalCluster;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class LostRetirementTest {
  @Test
  void retirementThatAGapHasLostCanBeRepeated(@TempDir Path directory) throws Exception {
    try (LocalCluster cluster =
        LocalCluster.start(
            TestClusters.createOptions(directory.resolve("cluster"), 2).setWitnesses(false))) {
      Path backup = directory.resolve("backup");
      String retire = "admin retire-site site-001 --dir %s";
      runForJson("admin backup %s --node hq-2 --dir %s", backup, cluster.getDirectory());
      runForJson(retire, cluster.getDirectory());
      Commands.waitUntil(
          "the site knows of its retirement",
          () ->
              cluster.getStatus().stream()
                  .filter(node -> node.node().site().equals("site-001"))
                  .noneMatch(node -> node.ready()));
      cluster.kill("hq");
      cluster.wipe("hq");
      runForJson(
          "admin restore %s --accept-gap --generation 1 --topology %s --data %s --node hq-1",
          backup, cluster.getTopologyFile(), cluster.getDirectory());
      cluster.restart("hq");
      cluster.waitUntilReady("hq", TIMEOUT);
      assertThat(runForJson("admin confirm-gap --dir %s", cluster.getDirectory()).toString())
          .contains("retired_site/site-001");

      assertThat(runForJson(retire, cluster.getDirectory()).path("retired").asText())
          .isEqualTo("site-001");
    }
  }
}
