package io.oxbow.systemtests;

import static io.oxbow.systemtests.Commands.TIMEOUT;
import static io.oxbow.systemtests.Commands.runForJson;
import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.api.WriteReply;
import io.oxbow.client.Freight;
import io.oxbow.client.OxbowClient;
import io.oxbow.cluster.ClusterOptions;
import io.oxbow.cluster.LocalCluster;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The commit group's processes, without any site's. */
@Timeout(600)
class CommitRecoveryTest {
  @Test
  void overrideResumesCommitsWithThreeMembers(@TempDir Path directory) {
    try (LocalCluster cluster =
        LocalCluster.start(
            new ClusterOptions(directory, 1)
                .setBasePort(ClusterOptions.ANY_BASE_PORT)
                .setSitesStarted(false)
                .addJvmOption("hq", TestClusters.QUICK_START_OPTION))) {
      WriteReply before = receiveStock(cluster, "hq-1", 1);
      cluster.kill("hq-4");
      cluster.kill("hq-5");
      cluster.restart("hq-3");
      OxbowClient restarted = createClient(cluster, "hq-3");
      assertThat(restarted.getStatus().toString()).containsIgnoringCase("awaiting_reports");

      runForJson("admin override-restart-rule --dir %s --node hq-3 --disk-is-current", directory);

      cluster.waitUntilReady("hq-3", TIMEOUT);
      assertThat(receiveStock(cluster, "hq-3", 2).csn()).isGreaterThan(before.csn());
      assertThat(restarted.getWrite("session", 1, Duration.ZERO).orElseThrow().csn())
          .isEqualTo(before.csn());
    }
  }

  private static WriteReply receiveStock(LocalCluster cluster, String node, long sequence) {
    WriteReply reply =
        createClient(cluster, node)
            .sendWrite(
                new Freight("region-01").receiveStock("A100", 1).toBody("session", sequence, 0),
                Duration.ofSeconds(30));
    assertThat(reply.status()).isEqualTo(WriteReply.Status.COMMITTED);
    return reply;
  }

  private static OxbowClient createClient(LocalCluster cluster, String node) {
    return new OxbowClient(
        cluster.createClientOptions(node, cluster.getAdminToken()).setRequestTimeout(TIMEOUT));
  }
}
