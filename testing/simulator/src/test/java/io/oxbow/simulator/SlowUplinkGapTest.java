package io.oxbow.simulator;

import static io.oxbow.simulator.RecoveryCluster.NODE_A;
import static io.oxbow.simulator.RecoveryCluster.SITE;
import static io.oxbow.simulator.RecoveryCluster.createReceipt;
import static io.oxbow.simulator.RestoreRunbook.MEMBERS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** See journal/bug-slow-site-misses-gap.md. */
final class SlowUplinkGapTest extends RecoveryTestBase {
  private static final long WAIT_SECONDS = 3600;

  @ParameterizedTest
  @ValueSource(longs = {1100, 2000})
  void everyNodeBehindALongUplinkResubmitsWithinTheWait(long delayMillis) {
    startFleet(SETTINGS);
    fleet.commitWrite(NODE_A, createReceipt("a", 1, 30));
    fleet.simulation.runFor(2000);
    for (String node : SimulatedCluster.getNodeNames(SITE)) {
      MEMBERS.forEach(member -> network.setDelayMillis(node, member, delayMillis));
    }
    restoreGroup();

    runbook.submitConfirmation(WAIT_SECONDS);
    fleet.simulation.runFor(120_000);

    assertThat(getStatus())
        .containsEntry("missing_nodes", List.of())
        .containsEntry("serves_sites", true);
    assertThat(runbook.waitForCommonStock()).isEqualTo(130);
    assertThat(listWrites()).isEmpty();
  }
}
