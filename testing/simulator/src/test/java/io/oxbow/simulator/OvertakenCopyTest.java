package io.oxbow.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.commit.CommitSettings;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.write.WriteRequest;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Node a has write 4, which waits for another site's commits, when a restored outbox resends
 * earlier writes. Those copies sort before their predecessor, which only node b gets.
 */
final class OvertakenCopyTest extends SessionTestBase {
  private static final List<WriteRequest> WRITES =
      List.of(
          createReceipt("s", 1, 10), createReservation("s", 2, 4), createReservation("s", 3, 1));

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void laterCopiesRunInTheOrderOfTheirSession(int overtakenCount) {
    startCluster(CommitSettings.DEFAULTS);
    isolateNodes(List.of(NODE_A));
    isolateNodes(SITE_NODES);
    WRITES.forEach(write -> scanner.decideWrite(OTHER_SITE_NODE, write));
    scanner.logWrite(NODE_A, createReceipt("s", 4, 100));
    for (WriteRequest write : WRITES.subList(1, 1 + overtakenCount)) {
      assertThat(new ScriptedScanner(cluster).logWrite(NODE_A, write).outcome())
          .isEqualTo(Outcome.DEFERRED);
    }
    scanner = new ScriptedScanner(cluster);
    for (int sequence = 1; sequence <= 5; sequence++) {
      scanner.logWrite(NODE_B, WriteRequest.createCall("other", sequence, "noop", Map.of()));
    }
    WRITES.forEach(write -> scanner.logWrite(NODE_B, write));
    scanner = new ScriptedScanner(cluster);
    assertThat(readStock(NODE_B)).isEqualTo(5L);

    cluster.getSimulation().getNetwork().heal(NODE_A, NODE_B);
    cluster.getSimulation().getNetwork().heal(NODE_A, NODE_C);
    cluster.getSimulation().runFor(5000);

    for (String node : SITE_NODES) {
      assertThat(readStock(node)).as(node).isEqualTo(5L);
    }
    healNetwork();
    assertThat(readStock(NODE_B)).isEqualTo(105L);
  }
}
