package io.oxbow.simulator;

import static io.oxbow.simulator.RecoveryCluster.NODE_A;
import static io.oxbow.simulator.RecoveryCluster.NODE_B;
import static io.oxbow.simulator.RecoveryCluster.NODE_C;
import static io.oxbow.simulator.RecoveryCluster.SITE;
import static io.oxbow.simulator.RecoveryCluster.createReceipt;
import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.engine.write.WriteRequest;
import io.oxbow.testkit.SimulatedNetwork;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node has served alone, and its only live peer returns far behind. All times are simulated. */
final class ReturningPeerTest {
  private final RecoveryCluster fleet = new RecoveryCluster(1, SITE);
  private final SimulatedNetwork network = fleet.simulation.getNetwork();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void nodeAcknowledgesWhileItsPeerCopiesItsCommits(boolean hasPeerRestarted) {
    fleet.startSite(SITE);
    fleet.killNodes(List.of(NODE_B));
    network.isolate(List.of(NODE_C));
    if (hasPeerRestarted) {
      fleet.killNodes(List.of(NODE_C));
      fleet.startNodes(List.of(NODE_C));
    }
    for (int sequence = 1; sequence <= 30; sequence++) {
      fleet.commitWrite("hq-1", createPut(sequence));
    }
    fleet.simulation.runFor(5000);
    long csn = fleet.getStatus(NODE_A).csn();
    network.setBandwidth(NODE_A, NODE_C, 100_000);
    network.heal(NODE_A, NODE_C);
    fleet.simulation.runFor(3000);

    assertThat(fleet.submitWrite(NODE_A, createReceipt("s", 1, 1), 0).singleDisk()).isTrue();

    assertThat(fleet.getStatus(NODE_C).csn()).isLessThan(csn);
    fleet.waitUntil(() -> fleet.getStatus(NODE_C).csn() >= csn);
    fleet.simulation.runFor(1000);
    assertThat(fleet.submitWrite(NODE_A, createReceipt("s", 2, 1), 0).singleDisk()).isFalse();
  }

  private WriteRequest createPut(int sequence) {
    Map<String, Object> records = new HashMap<>();
    for (int index = 0; index < 30; index++) {
      byte[] bytes = new byte[3000];
      fleet.simulation.getRandom().nextBytes(bytes);
      records.put(
          "item/" + sequence + "-" + index,
          Map.of("text", Base64.getEncoder().encodeToString(bytes)));
    }
    return WriteRequest.createCall(
        "hq", sequence, "put_records", Map.of("partition", "global", "records", records));
  }
}
