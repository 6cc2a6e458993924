package io.oxbow.simulator;

import io.oxbow.checker.Check;
import io.oxbow.commit.CommitNode;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.service.NodeService;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * An operator who replaces commit members by nodes with new names, and repeats a failed command.
 */
final class MemberReplacementScenario {
  private static final long TIMEOUT_MILLIS = 4000;

  private final RunContext run;
  private final FaultActions actions;
  private final DiskFaults diskFaults;
  private int memberCount = SimulatedCluster.COMMIT_NODES.size();
  private boolean running;

  MemberReplacementScenario(RunContext run, FaultActions actions, DiskFaults diskFaults) {
    this.run = run;
    this.actions = actions;
    this.diskFaults = diskFaults;
  }

  boolean isRunning() {
    return running;
  }

  /** The old member's disk is gone afterwards, so this counts as the group's one lost disk. */
  void startReplacement() {
    if (!diskFaults.tryReserveSite(Catalog.HEADQUARTERS, () -> !running)) {
      return;
    }
    running = true;
    String oldName = run.drawElement(run.cluster().getMemberNames());
    String newName = "hq-" + ++memberCount;
    run.trace().accept("replacing " + oldName + " by " + newName);
    run.cluster().addMember(newName);
    diskFaults.superviseNode(actions.getNode(newName));
    sendCommand(oldName, newName);
  }

  private void sendCommand(String oldName, String newName) {
    Map<String, Object> arguments = Map.of("old", oldName, "new", newName);
    run.cluster()
        .<Map<String, Object>>sendRequest(
            actions.findLeader().getName(),
            TIMEOUT_MILLIS,
            (service, responder) ->
                ((CommitNode) service).runAdminCommand("replace-member", arguments, responder),
            answer -> {
              run.trace().accept("replace-member: " + answer);
              if (answer.value() == null) {
                run.scheduleTask(500, () -> sendCommand(oldName, newName));
              } else {
                run.cluster().removeNode(oldName);
                run.recorder().incrementCount("member_replacements");
                running = false;
              }
            });
  }

  /** Checks that the group's voters are the members that the operator was told about. */
  void checkVoters() {
    List<String> expectedNames = run.cluster().getMemberNames();
    String leader = actions.findLeader().getName();
    NodeService service = run.cluster().findService(leader);
    if (service == null) {
      return;
    }
    Object group = service.getStatus().details().get("group");
    if (!(group instanceof Map<?, ?> fields
        && fields.get("voters") instanceof List<?> voters
        && Set.copyOf(voters).equals(Set.copyOf(expectedNames)))) {
      run.recorder()
          .addViolation(
              Check.CONVERGENCE,
              leader + " has the group " + group + "; expected the voters " + expectedNames);
    }
  }
}
