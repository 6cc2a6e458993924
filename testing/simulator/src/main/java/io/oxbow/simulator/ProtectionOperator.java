package io.oxbow.simulator;

import io.oxbow.commit.CommitNode;
import io.oxbow.service.NodeService;
import io.oxbow.service.NodeStatus;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** An operator who either suspends protection whenever the group waits, or never does. */
final class ProtectionOperator {
  private static final long TIMEOUT_MILLIS = 2000;

  private final SimulatedCluster cluster;
  private final OptionalLong delayMillis;
  private boolean hasSuspended;

  /** {@code delayMillis} is the interval at which the operator reads the status. */
  ProtectionOperator(SimulatedCluster cluster, OptionalLong delayMillis) {
    this.cluster = cluster;
    this.delayMillis = delayMillis;
  }

  /** Returns whether the operator never suspends protection. */
  boolean isSynchronous() {
    return delayMillis.isEmpty();
  }

  /** Returns whether the operator has sent the command. */
  boolean hasSuspended() {
    return hasSuspended;
  }

  void start(RunContext run) {
    delayMillis.ifPresent(
        millis ->
            run.scheduleTask(
                millis,
                () -> {
                  String leader = findWaitingLeader(cluster);
                  if (leader != null) {
                    hasSuspended = true;
                    run.trace().accept("suspend-protection at " + leader);
                    run.recorder().incrementCount("protection_suspensions");
                    sendCommand(cluster, leader, _ -> {});
                  }
                  start(run);
                }));
  }

  /** Runs the simulation until the group waits for its witnesses, and then suspends protection. */
  static void suspendProtection(SimulatedCluster cluster) {
    boolean[] isDone = {false};
    for (int attempt = 0; attempt < 300 && !isDone[0]; attempt++) {
      String leader = findWaitingLeader(cluster);
      if (leader != null) {
        sendCommand(cluster, leader, isAccepted -> isDone[0] |= isAccepted);
      }
      cluster.getSimulation().runFor(200);
    }
    if (!isDone[0]) {
      throw new AssertionError("no waiting leader has accepted suspend-protection");
    }
  }

  private static @Nullable String findWaitingLeader(SimulatedCluster cluster) {
    for (String name : cluster.getMemberNames()) {
      NodeService member = cluster.findService(name);
      if (member != null && !cluster.getSimulation().getNode(name).isPaused()) {
        NodeStatus status = member.getStatus();
        if (status.leader()
            && "waiting".equals(WitnessAudit.getDetails(status, "protection").get("state"))) {
          return name;
        }
      }
    }
    return null;
  }

  private static void sendCommand(
      SimulatedCluster cluster, String leader, Consumer<Boolean> onAnswer) {
    cluster.<Map<String, Object>>sendRequest(
        leader,
        TIMEOUT_MILLIS,
        (service, responder) ->
            ((CommitNode) service).runAdminCommand("suspend-protection", Map.of(), responder),
        answer -> onAnswer.accept(answer.value() != null));
  }
}
