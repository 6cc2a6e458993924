package io.oxbow.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.commit.CommitSettings;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.write.WriteRequest;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Node a has missed a subscription and has write 1, which then commits through another site. Node b
 * has neither write 1 nor that commit, so its copy of a later write waits.
 */
final class WaitingCopyTest extends SessionTestBase {
  private static final String REGION = SimulatedCluster.OPTIONAL_PARTITION;
  private static final WriteRequest TRANSFER =
      WriteRequest.createCall(
          "s",
          2,
          "transfer_stock",
          Map.of("partition", REGION, "sku", "A", "quantity", 5, "to_partition", PARTITION));
  private static final WriteRequest RECEIPT = createReceipt("s", 3, 10);

  @BeforeEach
  void commitFirstWriteElsewhere() {
    startCluster(CommitSettings.DEFAULTS);
    commitAtHeadquarters("receive_stock", Map.of("partition", REGION, "sku", "A", "quantity", 5));
    isolateNodes(List.of(NODE_A));
    commitAtHeadquarters("put_site", cluster.describeSite("site-001", true, List.of()));
    isolateNodes(SITE_NODES);
    for (int sequence = 1; sequence <= 5; sequence++) {
      scanner.logWrite(NODE_A, WriteRequest.createCall("other", sequence, "noop", Map.of()));
    }
    scanner = new ScriptedScanner(cluster);
    scanner.logWrite(NODE_A, createReceipt("s", 1, 1));
    scanner.decideWrite(OTHER_SITE_NODE, createReceipt("s", 1, 1));
  }

  @Test
  void successorOfAnUnrunnableFallbackStaysInTheView() {
    assertThat(scanner.logWrite(NODE_B, TRANSFER).outcome()).isEqualTo(Outcome.DEFERRED);

    assertThat(readStockAfterMerge()).isEqualTo(16L);
  }

  @Test
  void successorOfAnUnrunnableFirstCopyStaysInTheView() {
    scanner.decideWrite(OTHER_SITE_NODE, TRANSFER);
    assertThat(scanner.logWrite(NODE_B, RECEIPT).outcome()).isEqualTo(Outcome.DEFERRED);

    assertThat(readStockAfterMerge()).isEqualTo(11L);
  }

  /** Node a first gets writes 2 and 3 from a restored outbox, and a reader sees write 3 there. */
  private Object readStockAfterMerge() {
    new ScriptedScanner(cluster).submitWrites(NODE_A, 0, TRANSFER, RECEIPT);
    scanner = new ScriptedScanner(cluster);
    assertThat(readStock(NODE_A)).isEqualTo(11L);
    cluster.getSimulation().getNetwork().heal(NODE_A, NODE_B);
    cluster.getSimulation().getNetwork().heal(NODE_A, NODE_C);
    cluster.getSimulation().runFor(5000);
    return readStock(NODE_B);
  }
}
