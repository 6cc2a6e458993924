package io.oxbow.simulator;

import static io.oxbow.simulator.RecoveryCluster.NODE_A;
import static io.oxbow.simulator.RecoveryCluster.SITE;
import static io.oxbow.simulator.RecoveryCluster.createReceipt;
import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.commit.CommitNode;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.replication.state.StateView;
import io.oxbow.service.WriteStatus;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A wall clock that is wrong for a while expires nothing. */
final class ClockJumpTest {
  private final RecoveryCluster fleet = new RecoveryCluster(1, SITE);

  @ParameterizedTest
  @ValueSource(ints = {91, -91})
  void keepsVerdictsLogsAndTombstones(int jumpDays) {
    fleet.startSite(SITE);
    fleet.commitWrite(NODE_A, createReceipt("s", 1, 5));
    fleet.commitWrite(
        NODE_A,
        WriteRequest.createCall(
            "s",
            2,
            "reserve_stock",
            Map.of("partition", "global", "sku", "bolt", "reservation_id", "r", "quantity", 1L)));
    fleet.commitWrite(
        NODE_A,
        WriteRequest.createCall(
            "s", 3, "release_stock", Map.of("partition", "global", "reservation_id", "r")));
    fleet.simulation.runFor(10_000);
    List<Object> expectedLogStarts = listLogStartCsns();

    long jumpMillis = Duration.ofDays(jumpDays).toMillis();
    fleet.simulation.getNodes().forEach(node -> node.jumpWallClock(jumpMillis));
    fleet.commitWrite(NODE_A, createReceipt("s", 4, 5));
    fleet.commitWrite(NODE_A, createReceipt("during", 1, 5));
    fleet.simulation.runFor(10_000);
    fleet.simulation.getNodes().forEach(node -> node.jumpWallClock(-jumpMillis));
    fleet.commitWrite(NODE_A, createReceipt("s", 5, 5));
    fleet.simulation.runFor(10_000);

    assertThat(listVerdicts("s")).hasSize(5);
    assertThat(listVerdicts("during")).hasSize(1);
    assertThat(listLogStartCsns()).isEqualTo(expectedLogStarts);
    long tombstoneHorizon =
        ((CommitNode) fleet.cluster.findService("hq-1")).readState(StateView::getTombstoneHorizon);
    assertThat(tombstoneHorizon).isZero();
  }

  private List<Object> listLogStartCsns() {
    return Stream.of("hq-1", NODE_A)
        .map(name -> fleet.getStatus(name).details().get("log_start_csn"))
        .toList();
  }

  private List<WriteStatus> listVerdicts(String session) {
    return fleet.sendRequest(
        NODE_A,
        (service, responder) ->
            service.listVerdicts(NodePair.CONTEXT, session, 0, 10, 0, responder));
  }
}
