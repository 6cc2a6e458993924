package io.oxbow.simulator;

import io.oxbow.testkit.SimulatedNode;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Interrupts members' checkpoint transfers and installations, which are too short for randomly
 * timed faults to hit.
 */
final class CheckpointFaults {
  private static final long POLL_INTERVAL_MILLIS = 10;
  private static final int MAX_FAULT_COUNT = 3;
  private static final int MAX_OPERATION_COUNT = 200;
  private static final String PROGRESS_FILE = "raft/checkpoint-progress";
  private static final String OUTGOING_DIRECTORY = "raft/checkpoint-outgoing";

  private final RunContext run;
  private final FaultActions actions;
  private final RandomGenerator random;
  private int remainingFaultCount;

  CheckpointFaults(RunContext run, FaultActions actions) {
    this.run = run;
    this.actions = actions;
    this.random = run.getRandom();
    remainingFaultCount = random.nextInt(MAX_FAULT_COUNT + 1);
  }

  void pollTransfers() {
    if (remainingFaultCount == 0) {
      return;
    }
    List<SimulatedNode> members =
        run.cluster().getMemberNames().stream()
            .map(actions::getNode)
            .filter(SimulatedNode::isRunning)
            .toList();
    List<SimulatedNode> receivers =
        members.stream().filter(node -> node.getDisk().exists(PROGRESS_FILE)).toList();
    if (!receivers.isEmpty()) {
      remainingFaultCount--;
      interruptTransfer(run.drawElement(receivers), members);
    }
    actions.scheduleStep(
        receivers.isEmpty() ? POLL_INTERVAL_MILLIS : random.nextInt(200, 2000),
        this::pollTransfers);
  }

  private void interruptTransfer(SimulatedNode receiver, List<SimulatedNode> members) {
    run.trace().accept("interrupting the checkpoint of " + receiver.getName());
    run.recorder().incrementCount("interrupted_checkpoints");
    switch (random.nextInt(4)) {
      case 0 -> actions.cutPower(receiver);
      case 1 -> actions.isolateNodes(List.of(receiver.getName()));
      case 2 ->
          members.stream()
              .filter(node -> !node.getDisk().listFiles(OUTGOING_DIRECTORY).isEmpty())
              .forEach(actions::cutPower);
      default -> {
        receiver.getDisk().crashAfterOperations(random.nextInt(1, MAX_OPERATION_COUNT));
        actions.scheduleNodeRepair(receiver);
      }
    }
  }
}
