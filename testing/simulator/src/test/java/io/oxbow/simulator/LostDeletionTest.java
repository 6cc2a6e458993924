package io.oxbow.simulator;

import static io.oxbow.simulator.RecoveryCluster.NODE_A;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The gap report infers the catalog changes that leave no record at a site. */
final class LostDeletionTest extends RecoveryTestBase {
  @TempDir private Path directory;

  @BeforeEach
  void startFleetWithDeletableRecords() {
    startFleet(SETTINGS);
    revokePrincipal("kept");
    revokePrincipal("reinstated");
    placeRecall("kept");
    placeRecall("lifted");
    for (String name : List.of("kept", "dropped")) {
      commitCall(
          "hq-1",
          "register_index",
          Map.of("name", name, "prefix", "pallet/", "fields", List.of("value.sku")));
    }
    fleet.simulation.runFor(5000);
    runbook = RestoreRunbook.takeBackup(fleet, directory.resolve("first"));
  }

  @Test
  void lostReinstatementBlocksAndLostDropFollowsTheResubmission() {
    commitCall("hq-1", "reinstate", Map.of("principal", "reinstated"));
    commitCall("hq-1", "drop_index", Map.of("name", "dropped"));
    fleet.simulation.runFor(5000);

    restoreGroup();
    revokePrincipal("new");
    fleet.simulation.runFor(20_000);

    assertThat(listChanges())
        .containsExactlyInAnyOrder(
            "revocation/principal/reinstated missing", "index/dropped repeat_afterwards");
    assertThat(listBlockingChanges()).containsExactly("revocation/principal/reinstated missing");
    commitCall("hq-1", "reinstate", Map.of("principal", "reinstated"));
    confirmGap(600);
    commitCall("hq-1", "drop_index", Map.of("name", "dropped"));
    assertThat(listChanges()).hasSize(2).allMatch(change -> change.endsWith(" repeated"));
  }

  @Test
  void lostLiftingIsReportedAfterARestoreFromBeforeAnEarlierGap() {
    recoverGroup(600);
    commitCall("hq-1", "lift_restriction", Map.of("name", "lifted"));
    fleet.simulation.runFor(20_000);
    placeRecall("later");
    runbook.waitForCommonStock();
    assertThat(fleet.cluster.findService(NODE_A).getCatalog().getRestrictions().getAll())
        .hasSize(2);

    restoreGroup();
    fleet.simulation.runFor(20_000);

    assertThat(listChanges())
        .containsExactlyInAnyOrder(
            "lifted_restriction/lifted missing", "restriction/later missing");
  }

  /** The sites follow a restore of the first backup, and the second one is then restored. */
  @Test
  void recordThatTheSitesNeverHadIsNotReportedAsDeleted() {
    SimulatedCluster.SITES.forEach(fleet::cutSite);
    revokePrincipal("unseen");
    placeRecall("unseen");
    RestoreRunbook second = RestoreRunbook.takeBackup(fleet, directory.resolve("second"));
    fleet.killNodes(RestoreRunbook.MEMBERS);
    network.healAll();
    recoverGroup(600);
    runbook.waitForCommonStock();

    second.restoreGroup();
    fleet.simulation.runFor(20_000);

    assertThat((List<?>) getStatus().get("forked_nodes")).hasSize(9);
    assertThat(listChanges()).isEmpty();
  }

  private List<String> listChanges() {
    return ((List<?>) getStatus().get("catalog_changes"))
        .stream()
            .map(change -> (Map<?, ?>) change)
            .map(change -> change.get("key") + " " + change.get("status"))
            .map(change -> change.replaceAll("/[0-9a-f]{16}", ""))
            .toList();
  }

  private void revokePrincipal(String name) {
    commitCall("hq-1", "revoke", Map.of("principal", name, "all_pending_writes", true));
  }

  private void placeRecall(String name) {
    commitCall(
        "hq-1",
        "place_restriction",
        Map.of("name", name, "reason", "wet", "keys", List.of("pallet/" + name)));
  }
}
