package io.oxbow.simulator;

import static io.oxbow.simulator.RecoveryCluster.NODE_A;
import static io.oxbow.simulator.RecoveryCluster.OTHER_SITE;
import static io.oxbow.simulator.RecoveryCluster.SITE;
import static io.oxbow.simulator.RecoveryCluster.createReceipt;
import static io.oxbow.simulator.RestoreRunbook.THIRD_SITE;
import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.service.ReadView;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A site was both added and retired after the backup. */
final class RetiredSiteRecoveryTest extends RecoveryTestBase {
  private static final String THIRD_NODE = THIRD_SITE + "-a";

  @Test
  void replayWaitsUntilASiteThatWasAddedAndRetiredAfterTheBackupIsRegistered() {
    Map<String, Object> site = addAndRetireSiteAfterBackup();

    restoreGroup();
    runbook.submitConfirmation(600);
    fleet.simulation.runFor(20_000);
    assertThat(getStatus()).containsEntry("serves_sites", false);
    assertThat(listBlockingChanges()).containsExactly("retired_site/" + THIRD_SITE + " missing");
    commitCall("hq-1", "put_site", site);

    assertThat(readFinalStock()).isEqualTo(30);
    assertThat(getStatus()).containsEntry("missing_nodes", List.of());
    assertThat(listWrites()).isEmpty();
  }

  /** The wait ends while the replay is blocked, and the site's nodes need a moment to connect. */
  @Test
  void waitRestartsOnceARetiredSiteIsRegistered() {
    Map<String, Object> site = addAndRetireSiteAfterBackup();
    fleet.commitWrite(NODE_A, createReservation("a", 1, 20));
    restoreGroup();
    runbook.submitConfirmation(120);
    fleet.simulation.runFor(130_000);
    assertThat(listBlockingChanges()).containsExactly("retired_site/" + THIRD_SITE + " missing");

    commitCall("hq-1", "put_site", site);

    fleet.waitUntil(() -> getStatus().get("serves_sites").equals(true));
    assertThat(readFinalStock()).isEqualTo(10);
    assertThat(listWrites()).isEmpty();
  }

  /** The site commits a receipt of 30. Returns its arguments for {@code put_site}. */
  private Map<String, Object> addAndRetireSiteAfterBackup() {
    fleet = new RecoveryCluster(1, SETTINGS, SITE, OTHER_SITE);
    fleet.startSite(SITE);
    fleet.startSite(OTHER_SITE);
    runbook = RestoreRunbook.takeBackup(fleet, backup);
    Map<String, Object> site = fleet.cluster.describeSite(THIRD_SITE, false, List.of());
    commitCall("hq-1", "put_site", site);
    fleet.startSite(THIRD_SITE);
    fleet.commitWrite(THIRD_NODE, createReceipt("c", 1, 30));
    retireSite(THIRD_SITE);
    return site;
  }

  private void retireSite(String site) {
    commitCall("hq-1", "remove_site", Map.of("site", site));
    fleet.simulation.runFor(10_000);
  }

  private long readFinalStock() {
    fleet.simulation.runFor(20_000);
    return fleet.readStock("hq-1", ReadView.LATEST);
  }
}
