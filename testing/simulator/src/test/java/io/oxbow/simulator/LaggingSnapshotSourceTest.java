package io.oxbow.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.InstanceOfAssertFactories.LIST;

import com.google.protobuf.InvalidProtocolBufferException;
import io.oxbow.commit.CommitSettings;
import io.oxbow.replication.wire.Envelope;
import io.oxbow.runtime.Channel;
import io.oxbow.service.NodeStatus;
import io.oxbow.testkit.SimulatedNetwork;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Node c has a new partition. Node a has later commits, but was cut off while it fetched that. */
final class LaggingSnapshotSourceTest extends SessionTestBase {
  @ParameterizedTest
  @ValueSource(strings = {NODE_A, NODE_C})
  void siteCatchesUpThroughTheUplinkOfEitherNode(String uplinkNode) {
    startCluster(CommitSettings.DEFAULTS);
    SimulatedNetwork network = cluster.getSimulation().getNetwork();
    isolateNodes(List.of(NODE_A, NODE_B));
    commitAtHeadquarters("put_site", cluster.describeSite("site-001", true, List.of()));
    network.isolate(List.of(NODE_C));
    network.interceptMessages(
        Channel.FEED,
        (message, send) -> {
          if (!isSnapshotRequest(message)) {
            send.accept(message);
          }
        });
    SimulatedCluster.COMMIT_NODES.forEach(member -> network.heal(NODE_A, member));
    cluster.getSimulation().runFor(10_000);
    commitAtHeadquarters(
        "receive_stock", Map.of("partition", PARTITION, "sku", "A", "quantity", 5));
    isolateNodes(SITE_NODES);
    network.interceptMessages(Channel.FEED, (message, send) -> send.accept(message));
    assertThat(getStatus(NODE_A).csn()).isGreaterThan(getStatus(NODE_C).csn());
    assertThat(getStatus(NODE_A).details().get("partitions"))
        .isNotEqualTo(getStatus(NODE_C).details().get("partitions"));
    network.heal(NODE_A, NODE_C);
    cluster.getSimulation().runFor(10_000);

    SimulatedCluster.COMMIT_NODES.forEach(member -> network.heal(uplinkNode, member));
    cluster.getSimulation().runFor(60_000);

    for (String node : List.of(NODE_A, NODE_C)) {
      assertThat(getStatus(node).details())
          .extractingByKey("partitions", LIST)
          .contains(SimulatedCluster.OPTIONAL_PARTITION);
      assertThat(readStock(node)).isEqualTo(5L);
    }
  }

  private NodeStatus getStatus(String node) {
    return cluster.findService(node).getStatus();
  }

  private static boolean isSnapshotRequest(byte[] message) {
    try {
      return Envelope.parseFrom(message).hasSnapshotRequest();
    } catch (InvalidProtocolBufferException e) {
      throw new AssertionError("a feed's message is no envelope", e);
    }
  }
}
