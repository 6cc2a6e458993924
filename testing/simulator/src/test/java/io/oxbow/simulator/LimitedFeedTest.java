package io.oxbow.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.commit.CommitSettings;
import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.service.WriteStatus;
import io.oxbow.testkit.Simulation;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A site heals over a link that limits its feed, so members merge and compress its frames. */
final class LimitedFeedTest extends SessionTestBase {
  private static final int BATCH_COUNT = 48;
  private static final int SKU_COUNT = 3000;
  private static final int BATCH_WRITE_COUNT = 1000;

  private final List<WriteRequest> sampledWrites = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(longs = {200_000, 1_300_000})
  void siteGetsEveryVerdictAndRecordAcrossACrash(long bytesPerSecond) {
    startCluster(CommitSettings.DEFAULTS);
    Simulation simulation = cluster.getSimulation();
    isolateNodes(SITE_NODES);
    acceptBacklog();
    for (String member : SimulatedCluster.COMMIT_NODES) {
      SITE_NODES.forEach(
          node -> simulation.getNetwork().setBandwidthOneWay(member, node, bytesPerSecond));
    }
    simulation.getNetwork().healAll();
    simulation.runUntil(() -> simulation.getCounterTotal("commit_column_chunks") > 0, 30_000);
    simulation.runFor(300);
    simulation.getNode(NODE_B).crash();
    cluster.startNode(NODE_B);
    simulation.runFor(30_000);

    assertThat(simulation.getCounterTotal("commit_merged_frames")).isPositive();
    for (String node : SITE_NODES) {
      assertThat(cluster.findService(node).getStatus().tentativeCount()).isZero();
      assertThat(scanner.readRecord(node, PARTITION, "stock/" + createSku(0)))
          .containsEntry("available", (long) BATCH_COUNT * BATCH_WRITE_COUNT / SKU_COUNT);
    }
    for (WriteRequest write : sampledWrites) {
      WriteStatus expected = scanner.awaitVerdict(COMMIT_NODE, write);
      assertThat(scanner.awaitVerdict(NODE_B, write))
          .usingRecursiveComparison()
          .isEqualTo(expected);
      String key = "stock/" + Values.toJavaMap(write.args()).get("sku");
      assertThat(scanner.readRecord(NODE_B, PARTITION, key))
          .isEqualTo(scanner.readRecord(COMMIT_NODE, PARTITION, key));
    }
  }

  /** Each record changes again in a later block. */
  private void acceptBacklog() {
    for (int batch = 0; batch < BATCH_COUNT; batch++) {
      WriteRequest[] writes = new WriteRequest[BATCH_WRITE_COUNT];
      for (int index = 0; index < writes.length; index++) {
        long sequence = (long) batch * BATCH_WRITE_COUNT + index + 1;
        writes[index] =
            WriteRequest.createCall(
                "s",
                sequence,
                "receive_stock",
                Map.of("partition", PARTITION, "sku", createSku(sequence), "quantity", 1));
      }
      assertThat(scanner.submitWrites(NODE_A, 0, writes)).hasOnlyElementsOfType(WriteStatus.class);
      sampledWrites.add(writes[2 * batch + 1]);
    }
  }

  private static String createSku(long sequence) {
    byte[] bytes = new byte[45];
    new Random(sequence % SKU_COUNT).nextBytes(bytes);
    return Base64.getUrlEncoder().encodeToString(bytes);
  }
}
