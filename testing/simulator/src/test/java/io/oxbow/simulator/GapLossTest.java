package io.oxbow.simulator;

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
