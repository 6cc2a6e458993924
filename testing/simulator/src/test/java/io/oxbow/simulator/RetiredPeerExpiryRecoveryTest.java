package io.oxbow.simulator;

import static io.oxbow.simulator.RecoveryCluster.NODE_A;
import static io.oxbow.simulator.RecoveryCluster.OTHER_SITE;
import static io.oxbow.simulator.RecoveryCluster.SITE;
import static io.oxbow.simulator.RecoveryCluster.createReceipt;
import static io.oxbow.simulator.RestoreRunbook.THIRD_SITE;
import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.engine.write.WriteRequest;
import io.oxbow.service.ReadView;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Headquarters reserves for a site that is retired later, while its peer site stays. */
final class RetiredPeerExpiryRecoveryTest extends RecoveryTestBase {
  private static final long LIFETIME_MILLIS = 20_000;
  private static final List<String> RETIRED_NODES = SimulatedCluster.getNodeNames(THIRD_SITE);
  private static final List<String> PEER_NODES = SimulatedCluster.getNodeNames(OTHER_SITE);

  @Test
  void sealOfThePeerSiteDoesNotExpireAReservationThatTheLateSitePicked() {
    backUpReservation();
    fleet.killNodes(PEER_NODES);
    fleet.simulation.runFor(5000);
    WriteRequest pick =
        commitCall(
            RETIRED_NODES.getFirst(),
            "pick_stock",
            Map.of("partition", "global", "reservation_id", "r1"));
    retireSite("before");
    fleet.killNodes(RETIRED_NODES);
    runbook.startRestore(/* generation= */ 1);
    PEER_NODES.forEach(fleet.cluster::startNode);
    fleet.startNodes(RestoreRunbook.MEMBERS);
    confirmGap(8);
    fleet.simulation.runFor(3 * LIFETIME_MILLIS);

    RETIRED_NODES.forEach(fleet.cluster::startNode);
    fleet.waitUntil(() -> getStatus().get("missing_nodes").equals(List.of()));
    retireSite("after");
    fleet.simulation.runFor(15_000);

    assertThat(getVerdict(pick).isRejected()).isFalse();
    assertThat(fleet.readStock("hq-1", ReadView.LATEST)).isZero();
  }

  private void retireSite(String session) {
    fleet.commitWrite(
        "hq-1", WriteRequest.createCall(session, 1, "remove_site", Map.of("site", THIRD_SITE)));
  }

  private void backUpReservation() {
    fleet =
        new RecoveryCluster(
            1,
            SETTINGS,
            RecoveryCluster.COMMIT_SETTINGS,
            /* hasPeerSites= */ true,
            SITE,
            OTHER_SITE,
            THIRD_SITE);
    fleet.startNodes(RestoreRunbook.SITE_NODES);
    fleet.commitWrite(NODE_A, createReceipt("s", 1, 100));
    reserveStockForSite("r1", THIRD_SITE, LIFETIME_MILLIS);
    runbook = RestoreRunbook.takeBackup(fleet, backup);
  }
}
