package io.oxbow.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.commit.CommitSettings;
import io.oxbow.runtime.LinkProtocol;
import io.oxbow.testkit.Simulation;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A site has a node of the previous release, which only its peers supply. */
final class OldPeerTest extends SessionTestBase {
  private static final long APPLY_DELAY_MILLIS = 6000;

  /** Only the applied catalog shows whether the frame has finalized the upgrade. */
  @Test
  void oldPeerGetsAFrameOnlyOnceItsSenderHasAppliedIt() {
    startCluster(CommitSettings.DEFAULTS);
    Simulation simulation = cluster.getSimulation();
    simulation.getNode(NODE_B).setProtocolVersion(LinkProtocol.PREVIOUS);
    SimulatedCluster.COMMIT_NODES.forEach(member -> simulation.getNetwork().cut(NODE_B, member));
    for (String node : List.of(NODE_A, NODE_C)) {
      simulation.getNetwork().resetLinks(node, NODE_B);
      simulation.getNode(node).setLowPriorityDelayMillis(APPLY_DELAY_MILLIS);
    }
    simulation.runFor(5000);
    long initialCsn = cluster.findService(NODE_B).getStatus().csn();

    // A large frame is applied at low priority.
    byte[] text = new byte[100_000];
    simulation.getRandom().nextBytes(text);
    Map<String, Object> record = Map.of("text", Base64.getEncoder().encodeToString(text));
    commitAtHeadquarters(
        "put_records", Map.of("partition", PARTITION, "records", Map.of("item/a", record)));
    assertThat(cluster.findService(NODE_B).getStatus().csn()).isEqualTo(initialCsn);

    simulation.runFor(APPLY_DELAY_MILLIS);
    assertThat(scanner.readRecord(NODE_B, PARTITION, "item/a")).isEqualTo(record);
  }
}
