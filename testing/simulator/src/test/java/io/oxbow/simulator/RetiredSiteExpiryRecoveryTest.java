package io.oxbow.simulator;

import static io.oxbow.simulator.RecoveryCluster.OTHER_SITE;
import static io.oxbow.simulator.RestoreRunbook.MEMBERS;
import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.engine.write.WriteRequest;
import io.oxbow.service.ReadView;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The backup has a reservation of a site that is retired later, and misses the recovery's wait. */
final class RetiredSiteExpiryRecoveryTest extends RecoveryTestBase {
  private static final long LIFETIME_MILLIS = 20_000;
  private static final List<String> RETIRED_NODES = SimulatedCluster.getNodeNames(OTHER_SITE);

  @BeforeEach
  void backUpReservation(@TempDir Path laterBackup) {
    startFleet(SETTINGS);
    runbook.waitForCommonStock();
    long nowMillis =
        fleet.simulation.getNode("hq-1").getEnvironment().getClock().getWallClockMillis();
    commitCall(
        OTHER_NODE,
        "reserve_stock",
        Map.of(
            "partition", "global",
            "sku", "bolt",
            "quantity", 100,
            "reservation_id", "r1",
            "expires_at", Instant.ofEpochMilli(nowMillis + LIFETIME_MILLIS).toString()));
    runbook = RestoreRunbook.takeBackup(fleet, laterBackup);
  }

  @Test
  void expiryDoesNotOvertakeTheLateReportOfAPick() {
    WriteRequest pick =
        commitCall(OTHER_NODE, "pick_stock", Map.of("partition", "global", "reservation_id", "r1"));
    recoverWithoutRetiredSite();
    fleet.killNodes(MEMBERS);
    fleet.startNodes(MEMBERS);
    fleet.simulation.runFor(5000);

    RETIRED_NODES.forEach(fleet.cluster::startNode);
    fleet.waitUntil(() -> getStatus().get("missing_nodes").equals(List.of()));
    repeatRetirement();
    fleet.simulation.runFor(15_000);

    assertThat(getVerdict(pick).isRejected()).isFalse();
    assertThat(fleet.readStock("hq-1", ReadView.LATEST)).isZero();
  }

  @Test
  void expiryRunsOnceTheSiteHasReported() {
    recoverWithoutRetiredSite();

    RETIRED_NODES.forEach(fleet.cluster::startNode);
    fleet.waitUntil(() -> getStatus().get("missing_nodes").equals(List.of()));
    repeatRetirement();
    fleet.waitUntil(() -> fleet.readStock("hq-1", ReadView.LATEST) == 100);
  }

  /** In release 0.6.0, the second confirmation's wait stopped headquarters' expiries for good. */
  @Test
  void expiriesContinueAfterTheSiteIsGivenUpAndTheGapIsConfirmedAgain() {
    recoverWithoutRetiredSite();
    confirmGap(0);
    repeatRetirement();
    fleet.waitUntil(() -> fleet.readStock("hq-1", ReadView.LATEST) == 100);

    confirmGap(120);
    reserveStockForSite("r2", RecoveryCluster.SITE, 5000);

    assertThat(fleet.readStock("hq-1", ReadView.LATEST)).isZero();
    fleet.waitUntil(() -> fleet.readStock("hq-1", ReadView.LATEST) == 100);
  }

  private void repeatRetirement() {
    commitCall("hq-1", "remove_site", Map.of("site", OTHER_SITE));
  }

  private void recoverWithoutRetiredSite() {
    fleet.simulation.runFor(2000);
    commitCall("hq-1", "remove_site", Map.of("site", OTHER_SITE));
    fleet.killNodes(RETIRED_NODES);
    restoreGroup();
    confirmGap(3);
    fleet.simulation.runFor(2 * LIFETIME_MILLIS);
  }
}
