package io.oxbow.simulator;

import static io.oxbow.simulator.RecoveryCluster.NODE_A;
import static io.oxbow.simulator.RecoveryCluster.SITE;
import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.WriteRequest;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A write is rejected through one site, and a second site stores that verdict without details. */
final class WithheldRejectionRecoveryTest extends RecoveryTestBase {
  private static final List<String> FIRST_NODES = SimulatedCluster.getNodeNames(SITE);
  private static final WriteRequest INSPECTION =
      WriteRequest.createCall("roaming", 1, "inspect", Map.of("target", SITE));

  private byte[] completeReason;

  @BeforeEach
  void registerProcedure(@TempDir Path laterBackup) {
    startFleet(SETTINGS);
    Map<String, Object> definition =
        Map.of(
            "name", "inspect",
            "parameters", Map.of("target", "name"),
            "check", "read('global', 'stock/nut') == null || read(target, 'stock/nut') != null",
            "update", List.of(),
            "merge", List.of(Map.of("reject", Map.of("code", "empty", "message", "no stock"))));
    commitCall("hq-1", "register_procedure", Map.of("definition", definition));
    runbook.waitForCommonStock();
    runbook = RestoreRunbook.takeBackup(fleet, laterBackup);
  }

  private void rejectAtBothSites() {
    fleet.cutSite(RecoveryCluster.OTHER_SITE);
    commitCall(NODE_A, "receive_stock", Map.of("partition", "global", "sku", "nut", "quantity", 1));
    completeReason = fleet.submitWrite(NODE_A, INSPECTION, 20_000).detail();
    fleet.submitWrite(OTHER_NODE, INSPECTION, 0);
    network.healAll();
    fleet.simulation.runFor(15_000);
  }

  @Test
  void firstSiteKeepsTheDetails() {
    rejectAtBothSites();
    recoverGroup(600);

    assertThat(getVerdict(INSPECTION).detail()).isEqualTo(completeReason);
    assertThat(listWrites()).isEmpty();
  }

  @Test
  void lostDetailsAreListedUntilTheFirstSiteReturns() {
    rejectAtBothSites();
    fleet.killNodes(FIRST_NODES);
    recoverGroup(3);

    assertThat(Values.toJavaMap(getVerdict(INSPECTION).detail()))
        .containsEntry("code", "empty")
        .containsEntry("details", Map.of("withheld", true))
        .extractingByKey("message")
        .asString()
        .startsWith("a restore lost the details");
    assertThat(listWrites()).containsExactly("details_lost roaming 1");

    fleet.startNodes(FIRST_NODES);
    runbook.waitForCommonStock();

    assertThat(getVerdict(INSPECTION).detail()).isEqualTo(completeReason);
    assertThat(listWrites()).isEmpty();

    recoverGroup(600);
    runbook.waitForCommonStock();

    assertThat(getVerdict(INSPECTION).detail()).isEqualTo(completeReason);
    assertThat(listWrites()).isEmpty();
  }

  /** Node c has the writes and no verdict, so it uploads them while its peers are down. */
  @Test
  void firstSiteReplacesTheVerdictThatItsLaggingNodeGot() {
    WriteRequest receipt = RecoveryCluster.createReceipt("roaming", 2, 5);
    fleet.cutSite(RecoveryCluster.OTHER_SITE);
    fleet.cutSite(SITE);
    fleet.submitWrite(
        NODE_A,
        WriteRequest.createCall(
            "nuts", 1, "receive_stock", Map.of("partition", "global", "sku", "nut", "quantity", 1)),
        0);
    fleet.submitWrite(NODE_A, INSPECTION, 0);
    fleet.submitWrite(NODE_A, receipt, 0);
    fleet.simulation.runFor(3000);
    fleet.killNodes(List.of(RecoveryCluster.NODE_C));
    network.healAll();
    fleet.cutSite(RecoveryCluster.OTHER_SITE);
    completeReason = fleet.submitWrite(NODE_A, INSPECTION, 20_000).detail();
    fleet.submitWrite(OTHER_NODE, INSPECTION, 0);
    network.healAll();
    fleet.simulation.runFor(15_000);
    fleet.killNodes(FIRST_NODES);
    recoverGroup(3);
    fleet.startNodes(List.of(RecoveryCluster.NODE_C));
    fleet.waitUntil(() -> fleet.getStatus(RecoveryCluster.NODE_C).tentativeCount() == 0);
    assertThat(listWrites()).containsExactly("details_lost roaming 1");

    fleet.startNodes(List.of(NODE_A, RecoveryCluster.NODE_B));

    assertThat(runbook.waitForCommonStock()).isEqualTo(105);
    assertThat(getVerdict(INSPECTION).detail()).isEqualTo(completeReason);
    assertThat(listWrites()).isEmpty();
    for (String node : FIRST_NODES) {
      assertThat(fleet.submitWrite(node, INSPECTION, 5000).detail()).isEqualTo(completeReason);
      assertThat(fleet.submitWrite(node, receipt, 5000).csn()).isEqualTo(getVerdict(receipt).csn());
    }
  }
}
