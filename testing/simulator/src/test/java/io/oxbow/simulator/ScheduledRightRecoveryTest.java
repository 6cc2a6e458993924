package io.oxbow.simulator;

import static io.oxbow.simulator.RecoveryCluster.NODE_A;
import static io.oxbow.simulator.RecoveryCluster.OTHER_SITE;
import static io.oxbow.simulator.RecoveryCluster.SITE;
import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.WriteRequest;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A site gets and loses the right to its reservation's partition after the backup. */
final class ScheduledRightRecoveryTest extends RecoveryTestBase {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void recoveryRepeatsTheExpiry(boolean expiresFirst, @TempDir Path laterBackup) {
    startFleet(SETTINGS);
    setExtraPartitions(OTHER_SITE, List.of("yard"));
    commitCall("hq-1", "receive_stock", Map.of("partition", "yard", "sku", "bolt", "quantity", 5));
    runbook.waitForCommonStock();
    runbook = RestoreRunbook.takeBackup(fleet, laterBackup);
    setExtraPartitions(SITE, List.of("yard"));
    reserveAll(NODE_A, 20);
    fleet.simulation.runFor(expiresFirst ? 60_000 : 0);
    setExtraPartitions(SITE, List.of());
    fleet.simulation.runFor(60_000);
    WriteRequest reservation = reserveAll(OTHER_NODE, 86_400);

    for (int count = 0; count < 2; count++) {
      runbook.waitForCommonStock();
      assertThat(getVerdict(reservation).isRejected()).isFalse();
      recoverGroup(600);

      runbook.waitForCommonStock();
      assertThat(getVerdict(reservation).isRejected()).isFalse();
      assertThat(listWrites()).isEmpty();
      assertThat(listExceptions(NODE_A))
          .flatMap(exception -> exception.causes())
          .map(cause -> String.valueOf(Values.toJavaMap(cause).get("code")))
          .containsOnly("right_removed");
    }
  }

  @Test
  void reservationExpiresAfterTheGap(@TempDir Path laterBackup) {
    startFleet(SETTINGS);
    setExtraPartitions(OTHER_SITE, List.of("yard"));
    commitCall("hq-1", "receive_stock", Map.of("partition", "yard", "sku", "bolt", "quantity", 5));
    runbook.waitForCommonStock();
    runbook = RestoreRunbook.takeBackup(fleet, laterBackup);
    setExtraPartitions(SITE, List.of("yard"));
    reserveAll(NODE_A, 90);
    setExtraPartitions(SITE, List.of());

    recoverGroup(600);
    fleet.simulation.runFor(120_000);

    assertThat(getVerdict(reserveAll(OTHER_NODE, 86_400)).isRejected()).isFalse();
  }

  private WriteRequest reserveAll(String node, long lifeSeconds) {
    long nowMillis =
        fleet.simulation.getNode("hq-1").getEnvironment().getClock().getWallClockMillis();
    String expiresAt = Instant.ofEpochMilli(nowMillis).plusSeconds(lifeSeconds).toString();
    return commitCall(
        node,
        "reserve_stock",
        Map.of(
            "partition",
            "yard",
            "sku",
            "bolt",
            "reservation_id",
            node,
            "quantity",
            5,
            "expires_at",
            expiresAt));
  }

  private void setExtraPartitions(String site, List<String> partitions) {
    commitCall("hq-1", "put_site", fleet.cluster.describeSite(site, false, partitions));
    fleet.simulation.runFor(5000);
  }
}
