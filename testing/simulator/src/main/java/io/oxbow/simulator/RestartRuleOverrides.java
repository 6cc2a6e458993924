package io.oxbow.simulator;

import io.oxbow.commit.CommitNode;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.testkit.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * An operator who overrides the restart rule while two members are down. Every disk is current, so
 * no checker is told, and whatever the new generation changes is a violation.
 */
final class RestartRuleOverrides implements Participant {
  private static final int POLL_INTERVAL_MILLIS = 100;
  private static final long TIMEOUT_MILLIS = 2000;

  private final RunContext run;
  private final SimulatedCluster cluster;
  private final FaultActions actions;
  private final DiskFaults diskFaults;
  private boolean isCommandPending;

  RestartRuleOverrides(RunContext run, DiskFaults diskFaults) {
    this.run = run;
    this.cluster = run.cluster();
    this.actions = new FaultActions(run);
    this.diskFaults = diskFaults;
    actions.scheduleStep(run.getRandom().nextInt(5000), this::stopMembers);
  }

  @Override
  public void stop() {
    actions.stop();
  }

  @Override
  public boolean isFinished() {
    return !isCommandPending;
  }

  private void stopMembers() {
    if (!diskFaults.tryReserveSite(Catalog.HEADQUARTERS, this::hasRecovered)) {
      actions.scheduleStep(POLL_INTERVAL_MILLIS, this::stopMembers);
      return;
    }
    isCommandPending = true;
    List<String> names = new ArrayList<>(cluster.getMemberNames());
    for (int count = 0; count < 2; count++) {
      actions.cutPower(actions.getNode(names.remove(run.getRandom().nextInt(names.size()))));
    }
    SimulatedNode restarted = actions.getNode(run.drawElement(names));
    if (restarted.isRunning()) {
      restarted.crash();
    }
    actions.repairNode(restarted);
    run.scheduleTask(run.getRandom().nextInt(100, 500), () -> sendCommand(restarted.getName()));
  }

  private boolean hasRecovered() {
    return !isCommandPending && cluster.getMemberNames().stream().allMatch(cluster::isReady);
  }

  /** The member refuses if the others have returned and admitted it. */
  private void sendCommand(String name) {
    cluster.<Map<String, Object>>sendRequest(
        name,
        TIMEOUT_MILLIS,
        (service, responder) ->
            ((CommitNode) service).runAdminCommand("override-restart-rule", Map.of(), responder),
        answer -> {
          run.trace().accept("override-restart-rule at " + name + ": " + answer);
          isCommandPending = false;
          if (answer.value() != null) {
            run.recorder().incrementCount("restart_rule_overrides");
          }
        });
  }
}
