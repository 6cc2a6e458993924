package io.oxbow.simulator;

import static io.oxbow.simulator.RecoveryCluster.NODE_A;
import static io.oxbow.simulator.RecoveryCluster.createReceipt;
import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.commit.revert.RevertCommands;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class RevertAcrossGapTest extends RecoveryTestBase {
  @Test
  void revertAfterACsnTakesBackTheResubmittedWritesAndKeepsTheConfirmation() {
    startFleet(SETTINGS);
    long backupCsn = fleet.getStatus("hq-2").csn();
    fleet.commitWrite(NODE_A, createReceipt("a", 1, 20));
    runbook.waitForCommonStock();
    recoverGroup(600);
    fleet.commitWrite(NODE_A, createReceipt("a", 2, 3));
    assertThat(runbook.waitForCommonStock()).isEqualTo(123);

    Map<String, Object> plan =
        runRevertCommand(
            RevertCommands.PLAN_COMMAND, Map.of("after", backupCsn, "backup", backup.toString()));
    Map<String, Object> report =
        runRevertCommand(RevertCommands.APPLY_COMMAND, Map.of("plan_id", plan.get("plan_id")));

    assertThat((List<?>) report.get("writes"))
        .map(write -> (Map<?, ?>) write)
        .map(write -> write.get("procedure") + " " + write.get("status"))
        .containsExactly("receive_stock reverted", "receive_stock reverted");
    assertThat(runbook.waitForCommonStock()).isEqualTo(100);
  }

  private Map<String, Object> runRevertCommand(String command, Map<String, Object> arguments) {
    Map<String, Object> complete = new HashMap<>(arguments);
    complete.put(
        RevertCommands.ORIGIN_ARGUMENT, new RevertCommands.Origin(Administrator.CALLER, null));
    return runbook.runCommand(command, complete);
  }
}
