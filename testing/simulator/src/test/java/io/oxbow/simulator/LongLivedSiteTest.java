package io.oxbow.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.commit.CommitSettings;
import io.oxbow.replication.CommittedOrigins;
import io.oxbow.service.SessionToken;
import io.oxbow.testkit.SimulatedNode;
import io.oxbow.testkit.Simulation;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A site whose nodes have restarted often, or pause often. */
final class LongLivedSiteTest extends SessionTestBase {
  private static final int RESTART_COUNT = CommittedOrigins.MAX_ORIGIN_COUNT + 8;

  private Simulation simulation;
  private long lastSequence;

  @BeforeEach
  void startDefaultCluster() {
    startCluster(CommitSettings.DEFAULTS);
    simulation = cluster.getSimulation();
  }

  @Test
  void vectorsOnANewLinkDoNotGrowWithTheOrigins() {
    addOrigins();
    long initialBytes = measureReconnectionBytes();

    addOrigins();

    assertThat(measureReconnectionBytes() - initialBytes).isLessThan(RESTART_COUNT * 4);
  }

  @Test
  void prunedOriginStaysCommittedForTokensAndForAStalePeer() {
    isolateNodes(SITE_NODES);
    scanner.logWrite(NODE_C, createReceipt("early", 1, 1000));
    readStock(NODE_C);
    SessionToken earlyToken = scanner.token;
    simulation.getNode(NODE_C).kill();
    healNetwork();
    addOrigins();

    isolateNodes(SITE_NODES);
    restartNode(NODE_C);
    restartNode(NODE_B);
    simulation.runFor(2000);

    assertThat(earlyToken.readVector().size()).isEqualTo(1);
    for (String node : SITE_NODES) {
      scanner.token = earlyToken;
      assertThat(readStock(node)).isEqualTo(1000L + RESTART_COUNT);
      assertThat(cluster.findService(node).getStatus().tentativeCount()).isZero();
    }
  }

  @Test
  void nodeIsNotReadyWhileItPausesRepeatedly() {
    pauseNode();
    assertThat(cluster.isReady(NODE_A)).isTrue();

    pauseNode();
    pauseNode();
    assertThat(cluster.isReady(NODE_A)).isFalse();

    simulation.runFor(3000);
    assertThat(cluster.isReady(NODE_A)).isTrue();
  }

  private void pauseNode() {
    SimulatedNode node = simulation.getNode(NODE_A);
    node.pause();
    simulation.runFor(12_000);
    node.resume();
    simulation.runFor(200);
  }

  private void addOrigins() {
    for (int count = 0; count < RESTART_COUNT; count++) {
      restartNode(NODE_A);
      scanner.decideWrite(NODE_A, createReceipt("s", ++lastSequence, 1));
    }
    simulation.runFor(12_000);
  }

  private void restartNode(String name) {
    if (simulation.getNode(name).isRunning()) {
      simulation.getNode(name).kill();
    }
    cluster.startNode(name);
    simulation.runUntil(() -> cluster.isReady(name), ScriptedScanner.TIMEOUT_MILLIS);
  }

  private long measureReconnectionBytes() {
    long initialBytes = simulation.getNetwork().getSentBytes(NODE_B, NODE_C);
    simulation.getNetwork().resetLinks(NODE_B, NODE_C);
    simulation.runUntil(
        () -> simulation.getNetwork().getSentBytes(NODE_B, NODE_C) > initialBytes + 100,
        ScriptedScanner.TIMEOUT_MILLIS);
    return simulation.getNetwork().getSentBytes(NODE_B, NODE_C) - initialBytes;
  }
}
