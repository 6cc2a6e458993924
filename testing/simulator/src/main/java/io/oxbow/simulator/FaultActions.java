package io.oxbow.simulator;

import io.oxbow.commit.CommitNode;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.testkit.SimulatedNetwork;
import io.oxbow.testkit.SimulatedNode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** The steps that faults are made of. Each schedules its own repair. */
final class FaultActions {
  private final RunContext run;
  private final SimulatedCluster cluster;
  private final SimulatedNetwork network;
  private final RandomGenerator random;
  private final List<Runnable> repairs = new ArrayList<>();
  private boolean stopped;

  FaultActions(RunContext run) {
    this.run = run;
    this.cluster = run.cluster();
    this.network = cluster.getSimulation().getNetwork();
    this.random = run.getRandom();
  }

  /** Repairs everything, and cancels the faults' remaining steps. */
  void stop() {
    stopped = true;
    List.copyOf(repairs).forEach(Runnable::run);
    repairs.clear();
    network.healAll();
    cluster.getNodesAndWitnesses().forEach(this::repairNode);
  }

  /** Restarts or resumes the node, unless it has left the topology. */
  void repairNode(SimulatedNode node) {
    if (cluster.getNodesAndWitnesses().contains(node)) {
      node.getDisk().clearFaults();
      node.resume();
      cluster.startNode(node.getName());
    }
  }

  /** Leaves {@code repair} to {@link #stop}. */
  void addFinalRepair(Runnable repair) {
    repairs.add(repair);
  }

  void scheduleNodeRepair(SimulatedNode node) {
    scheduleRepair(node.getName(), () -> repairNode(node));
  }

  void scheduleRepair(String target, Runnable repair) {
    repairs.add(repair);
    run.scheduleTask(
        random.nextInt(3) == 0 ? random.nextInt(300) : random.nextInt(8000),
        () -> {
          if (repairs.removeIf(pending -> pending.equals(repair))) {
            run.trace().accept("repair " + target);
            repair.run();
          }
        });
  }

  void scheduleStep(long delayMillis, Runnable step) {
    run.scheduleTask(
        delayMillis,
        () -> {
          if (!stopped) {
            step.run();
          }
        });
  }

  /** Runs {@code fault} on the next of these nodes that acknowledges a write of a gateway. */
  void runAfterAcknowledgement(List<String> names, Consumer<SimulatedNode> fault) {
    run.recorder()
        .setAcknowledgementListener(
            name -> {
              if (!stopped && names.contains(name)) {
                run.recorder().setAcknowledgementListener(_ -> {});
                run.trace().accept("fault after an acknowledgement by " + name);
                fault.accept(getNode(name));
              }
            });
  }

  void cutPower(SimulatedNode node) {
    if (node.isRunning()) {
      node.crash();
    }
    scheduleNodeRepair(node);
  }

  void isolateNodes(List<String> names) {
    network.isolate(names);
    scheduleRepair(names.toString(), () -> healNodes(names));
  }

  void healNodes(List<String> names) {
    names.forEach(
        name -> cluster.getNodesAndWitnesses().forEach(peer -> network.heal(name, peer.getName())));
  }

  SimulatedNode getNode(String name) {
    return cluster.getSimulation().getNode(name);
  }

  /** Returns the names of the nodes at the site of {@code node}, or those of the commit group. */
  List<String> getSiteNodeNames(SimulatedNode node) {
    return isMember(node)
        ? cluster.getMemberNames()
        : SimulatedCluster.getNodeNames(node.getSite());
  }

  /** Returns a member that considers itself the leader, or else a random one. */
  SimulatedNode findLeader() {
    List<String> leaders =
        cluster.getMemberNames().stream()
            .filter(
                name ->
                    cluster.findService(name) instanceof CommitNode member
                        && member.getStatus().leader())
            .toList();
    return getNode(run.drawElement(leaders.isEmpty() ? cluster.getMemberNames() : leaders));
  }

  List<String> listMembersFromLeader() {
    List<String> members = new ArrayList<>(cluster.getMemberNames());
    Collections.rotate(members, -members.indexOf(findLeader().getName()));
    return members;
  }

  static boolean isMember(SimulatedNode node) {
    return node.getSite().equals(Catalog.HEADQUARTERS);
  }
}
