package io.oxbow.simulator;

import static io.oxbow.simulator.RecoveryCluster.NODE_A;
import static io.oxbow.simulator.RecoveryCluster.SITE;
import static io.oxbow.simulator.RecoveryCluster.createReceipt;
import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.engine.catalog.GapEnd;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class GapEndTest extends RecoveryTestBase {
  @Test
  void gapEndsWithItsLastNodeAndOnlyAnotherGapOpensIt(@TempDir Path laterBackup) {
    startFleet(SETTINGS);
    fleet.commitWrite(NODE_A, createReceipt("lost", 1, 30));
    restoreGroup();
    fleet.cutSite(SITE);
    runbook.submitConfirmation(3);
    fleet.simulation.runFor(30_000);
    assertThat(getStatus()).containsEntry("serves_sites", true);
    assertThat(hasOpenGap("hq-1")).isTrue();

    network.healAll();
    fleet.waitUntil(() -> !hasOpenGap("hq-1") && !hasOpenGap(NODE_A));
    commitCall(
        "hq-1",
        "put_site",
        Map.of("site", "new-site", "subscriptions", List.of(), "writable_partitions", List.of()));
    fleet.simulation.runFor(10_000);
    assertThat(hasOpenGap("hq-1")).isFalse();

    runbook = RestoreRunbook.takeBackup(fleet, laterBackup);
    restoreGroup();
    assertThat(hasOpenGap("hq-1")).isTrue();
  }

  private boolean hasOpenGap(String node) {
    return GapEnd.hasOpenGap(fleet.cluster.findService(node).getCatalog());
  }
}
