package io.oxbow.simulator;

import static io.oxbow.simulator.RecoveryCluster.NODE_A;
import static io.oxbow.simulator.RecoveryCluster.NODE_B;
import static io.oxbow.simulator.RecoveryCluster.NODE_C;
import static io.oxbow.simulator.RecoveryCluster.SITE;
import static io.oxbow.simulator.RecoveryCluster.createReceipt;
import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.service.ReadView;
import io.oxbow.site.node.SiteNode;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A site node that has lost its disk, and with it one copy of a tentative write. */
final class EmptyNodeTest {
  private final RecoveryCluster fleet = new RecoveryCluster(1, SITE);

  @BeforeEach
  void wipeNodeOfStoppedSite() {
    fleet.startSite(SITE);
    fleet.commitWrite(NODE_A, createReceipt("s", 1, 100));
    fleet.cutSite(SITE);
    fleet.submitWrite(NODE_A, createReceipt("s", 2, 5), 0);
    fleet.simulation.runFor(1000);
    fleet.killNodes(List.of(NODE_B, NODE_C));
    fleet.wipeNode(NODE_A);
    fleet.simulation.runFor(5000);
    fleet.simulation.getNetwork().healAll();
    fleet.cluster.startNode(NODE_A);
    fleet.simulation.runFor(10_000);
  }

  @Test
  void waitsForAPeerAcrossRestarts() {
    assertThat(fleet.getStatus(NODE_A).csn()).isPositive();
    fleet.simulation.getNode(NODE_A).crash();
    fleet.cluster.startNode(NODE_A);
    fleet.simulation.runFor(10_000);
    assertThat(fleet.cluster.isReady(NODE_A)).isFalse();

    fleet.cluster.startNode(NODE_B);
    fleet.waitUntil(() -> fleet.cluster.isReady(NODE_A));
    fleet.simulation.getNode(NODE_A).crash();
    fleet.simulation.getNode(NODE_B).crash();
    fleet.startNodes(List.of(NODE_A));

    assertThat(fleet.readStock(NODE_A, ReadView.TENTATIVE)).isEqualTo(105);
  }

  @Test
  void doesNotCatchUpFromAnotherEmptyNode() {
    fleet.wipeNode(NODE_B);
    fleet.cluster.startNode(NODE_B);
    fleet.simulation.runFor(10_000);
    assertThat(List.of(NODE_A, NODE_B)).noneMatch(fleet.cluster::isReady);

    fleet.startSite(SITE);

    assertThat(fleet.readStock(NODE_B, ReadView.TENTATIVE)).isEqualTo(105);
  }

  @Test
  void servesAfterTheOverrideAndKeepsTheWritesOfAPeerThatReturns() {
    assertThat(fleet.getStatus(NODE_A).details().get("not_ready_reason"))
        .asString()
        .contains("override-peer-wait");
    fleet.<Map<String, Object>>sendRequest(
        NODE_A,
        (service, responder) ->
            ((SiteNode) service).runAdminCommand("override-peer-wait", responder));
    fleet.simulation.getNode(NODE_A).crash();
    fleet.startNodes(List.of(NODE_A));
    fleet.commitWrite(NODE_A, createReceipt("other", 1, 20));

    fleet.startSite(SITE);

    assertThat(fleet.readStock(NODE_A, ReadView.COMMITTED)).isEqualTo(125);
  }
}
