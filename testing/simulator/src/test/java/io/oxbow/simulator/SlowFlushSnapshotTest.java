package io.oxbow.simulator;

import static io.oxbow.simulator.RecoveryCluster.NODE_A;
import static io.oxbow.simulator.RecoveryCluster.SITE;
import static io.oxbow.simulator.RecoveryCluster.createReceipt;
import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.replication.snapshot.SnapshotSettings;
import io.oxbow.service.ReadView;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A site needs a snapshot while commits continue and every member's flushes are slow. */
final class SlowFlushSnapshotTest {
  private static final long FLUSH_MILLIS = 2 * SnapshotSettings.DEFAULTS.viewTimeoutMillis();

  private final RecoveryCluster fleet = new RecoveryCluster(1, SITE);

  @Test
  void senderWaitsForTheFlushOfAnAppliedCsn() {
    assertSnapshotArrives(FLUSH_MILLIS, 2 * FLUSH_MILLIS);
  }

  @Test
  void receiverKeepsItsTargetIfEverySenderGivesUpOnItsFlush() {
    long flushMillis = 2 * SnapshotSettings.DEFAULTS.idleTimeoutMillis();
    assertSnapshotArrives(flushMillis, 3 * flushMillis);
  }

  private void assertSnapshotArrives(long flushMillis, long maxMillis) {
    for (String member : SimulatedCluster.COMMIT_NODES) {
      fleet.simulation.getNode(member).setLowPriorityDelayMillis(flushMillis);
    }
    List<String> nodes = SimulatedCluster.getNodeNames(SITE);
    long startMillis = fleet.simulation.getNowMillis();
    nodes.forEach(fleet.cluster::startNode);

    long receiptCount = 0;
    while (!nodes.stream().allMatch(fleet.cluster::isReady)) {
      assertThat(fleet.simulation.getNowMillis() - startMillis)
          .as("milliseconds without a snapshot")
          .isLessThan(maxMillis);
      fleet.commitWrite("hq-1", createReceipt("hq", ++receiptCount, 1));
      fleet.simulation.runFor(100);
    }

    assertThat(fleet.simulation.getNowMillis() - startMillis).isGreaterThan(flushMillis);
    fleet.simulation.runFor(2_000);
    assertThat(fleet.readStock(NODE_A, ReadView.COMMITTED)).isEqualTo(receiptCount);
  }
}
