package io.oxbow.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.commit.CommitSettings;
import io.oxbow.testkit.Simulation;
import org.junit.jupiter.api.Test;

/** Only a new group finalizes itself. One of an earlier release would lock its sites out. */
final class FoundingWriteTest extends SessionTestBase {
  @Test
  void leaderThatHasYetToExecuteItsLogFoundsNoGroup() {
    startCluster(CommitSettings.DEFAULTS);
    Simulation simulation = cluster.getSimulation();
    long csn = cluster.findService(findLeader()).getStatus().csn();

    // Nothing has been flushed, so each member starts at CSN 0.
    SimulatedCluster.COMMIT_NODES.forEach(member -> simulation.getNode(member).crash());
    for (String member : SimulatedCluster.COMMIT_NODES) {
      simulation.getNode(member).setWorkerDelayMillis(3000);
      cluster.startNode(member);
    }
    simulation.runFor(100);
    assertThat(cluster.findService("hq-1").getStatus().csn()).isZero();
    simulation.runFor(5000);
    SimulatedCluster.COMMIT_NODES.forEach(name -> simulation.getNode(name).setWorkerDelayMillis(0));
    simulation.runFor(20_000);

    assertThat(cluster.findService(findLeader()).getStatus().csn()).isEqualTo(csn);
    // In this group a second founding write would be a duplicate of the first.
    assertThat(simulation.getCounterTotal("commit_duplicates")).isZero();
  }
}
