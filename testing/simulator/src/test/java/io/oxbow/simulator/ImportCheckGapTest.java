package io.oxbow.simulator;

import static io.oxbow.simulator.RecoveryCluster.NODE_A;
import static io.oxbow.simulator.RecoveryCluster.SITE;
import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.engine.builtin.ImportLedger;
import io.oxbow.engine.write.WriteRequest;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** An import's dry run is a write without an effect, which a site resubmits like any other. */
final class ImportCheckGapTest extends RecoveryTestBase {
  @Test
  void dryRunIsNotListedIfTheLedgerAnswersDifferentlyAfterAGap() {
    startFleet(SETTINGS);
    callLedger("hq-1", ImportLedger.CLAIM, "lost-import");
    WriteRequest check = callLedger(NODE_A, ImportLedger.CHECK, "dry-run");
    byte[] formerResult = getVerdict(check).detail();
    runbook.waitForCommonStock();

    recoverGroup(600);
    runbook.waitForCommonStock();

    assertThat(getVerdict(check).detail()).isNotEqualTo(formerResult);
    assertThat(listWrites()).isEmpty();
    assertThat(listExceptions(SITE + "-b")).isEmpty();
  }

  private WriteRequest callLedger(String node, String action, String importId) {
    return commitCall(
        node,
        ImportLedger.NAME,
        Map.of(
            "action",
            action,
            "import_id",
            importId,
            "first_sequence",
            1,
            "calls",
            List.of(Map.of("hash", "0123456789abcdef", "sequence", 1))));
  }
}
