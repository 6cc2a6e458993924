package io.oxbow.simulator;

import io.oxbow.service.NodeService;
import io.oxbow.testkit.SimulatedNetwork;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/**
 * Takes the witnesses from the leader alone: it gets the topology file from before them, or is cut
 * from them. It has a random source of its own, so the other faults of a seed are drawn as before.
 */
final class LeaderWitnessFaults implements Participant {
  private final RunContext run;
  private final SimulatedCluster cluster;
  private final RandomGenerator random;
  private Runnable repair = () -> {};
  private boolean isStopped;

  LeaderWitnessFaults(RunContext run) {
    this.run = run;
    cluster = run.cluster();
    random = new SplittableRandom(~cluster.getSimulation().getSeed());
    run.scheduleTask(random.nextInt(30_000), this::injectFault);
  }

  @Override
  public void stop() {
    isStopped = true;
    repair.run();
  }

  @Override
  public boolean isFinished() {
    return true;
  }

  private void injectFault() {
    if (isStopped) {
      return;
    }
    String leader = findLeader();
    if (random.nextBoolean()) {
      run.trace().accept("outdated topology at " + leader);
      run.recorder().incrementCount("fault_outdated_topology");
      cluster.setOutdatedMember(leader);
      repair = () -> cluster.setOutdatedMember(null);
    } else {
      run.trace().accept("cut of all witnesses from " + leader);
      run.recorder().incrementCount("fault_leader_without_witnesses");
      SimulatedNetwork network = cluster.getSimulation().getNetwork();
      SimulatedCluster.WITNESSES.forEach(witness -> network.cut(leader, witness));
      repair = () -> SimulatedCluster.WITNESSES.forEach(witness -> network.heal(leader, witness));
    }
    run.scheduleTask(
        random.nextInt(1_000, 10_000),
        () -> {
          repair.run();
          repair = () -> {};
          run.scheduleTask(random.nextInt(30_000), this::injectFault);
        });
  }

  /** Returns the first member if none leads. */
  private String findLeader() {
    for (String name : cluster.getMemberNames()) {
      NodeService member = cluster.findService(name);
      if (member != null && member.getStatus().leader()) {
        return name;
      }
    }
    return cluster.getMemberNames().getFirst();
  }
}
