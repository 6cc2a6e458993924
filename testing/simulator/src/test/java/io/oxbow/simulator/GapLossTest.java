package io.oxbow.simulator;

import static io.oxbow.simulator.RecoveryCluster.NODE_A;
import static io.oxbow.simulator.RecoveryCluster.SITE;
import static io.oxbow.simulator.RecoveryCluster.createReceipt;
import static io.oxbow.testkit.ExpectedFailure.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.engine.write.WriteRequest;
import io.oxbow.site.SiteSettings;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a gap still loses in a fleet without witnesses. */
final class GapLossTest {
  private RestoreRunbook runbook;
  private RecoveryCluster fleet;

  @BeforeEach
  void startFleet(@TempDir Path directory) {
    runbook =
        RestoreRunbook.startFleetAndBackUp(1, SiteSettings.DEFAULTS, directory.resolve("backup"));
    fleet = runbook.fleet();
  }

  @Test
  void siteResubmitsAWriteAfterItsDisksWereReplacedInTurn() {
    fleet.commitWrite(NODE_A, createReceipt("s", 2, 30));
    fleet.simulation.runFor(5000);
    for (String name : SimulatedCluster.getNodeNames(SITE)) {
      fleet.wipeNode(name);
      fleet.startNodes(List.of(name));
      fleet.simulation.runFor(3000);
    }

    runbook.restoreGroup();
    runbook.confirmGap(3);

    long stock = runbook.waitForCommonStock();
    expectFailure("gap-loses-write-of-replaced-disks", () -> assertThat(stock).isEqualTo(130));
  }

  @Test
  void reportNamesARevocationThatNoSiteHasSeen() {
    SimulatedCluster.SITES.forEach(fleet::cutSite);
    fleet.commitWrite(
        "hq-2",
        WriteRequest.createCall(
            "revocation", 1, "revoke", Map.of("principal", "bob", "all_pending_writes", true)));

    fleet.killNodes(RestoreRunbook.MEMBERS);
    fleet.simulation.getNetwork().healAll();
    runbook.restoreGroup();
    fleet.simulation.runFor(20_000);

    List<?> changes = (List<?>) runbook.runCommand("gap-status", Map.of()).get("catalog_changes");
    assertThat(changes).isNotNull();
    expectFailure(
        "gap-omits-unseen-revocation",
        () -> assertThat(changes.toString()).contains("revocation/principal/bob"));
  }
}
