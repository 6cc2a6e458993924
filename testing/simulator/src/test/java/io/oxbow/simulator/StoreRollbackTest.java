package io.oxbow.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.commit.CommitSettings;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.service.RequestContext;
import io.oxbow.service.SessionToken;
import io.oxbow.service.WriteResult;
import io.oxbow.service.WriteSubmission;
import io.oxbow.site.SiteSettings;
import io.oxbow.storage.DamageMarker;
import io.oxbow.storage.KeyValueStore;
import io.oxbow.storage.StoreOptions;
import io.oxbow.testkit.SimulatedNode;
import io.oxbow.testkit.Simulation;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A site node's store goes back in time, while its logs do not. */
class StoreRollbackTest {
  private static final String SITE = "site-001";
  private static final String NODE = "site-001-a";
  private static final RequestContext CONTEXT =
      new RequestContext(Administrator.CALLER, SessionToken.EMPTY);

  private final Simulation simulation = new Simulation(1);

  @Test
  void repairsAStoreThatPrecedesTheTruncatedLogs() {
    SimulatedCluster cluster =
        new SimulatedCluster(simulation, createShortRetention(), CommitSettings.DEFAULTS, false);
    SimulatedNode node = simulation.getNode(NODE);
    cluster.getCsnMonitor().recordDiskLoss(NODE);
    SimulatedCluster.COMMIT_NODES.forEach(cluster::startNode);
    new Administrator(cluster).putSite(SITE, false);
    List<String> names = SimulatedCluster.getNodeNames(SITE);
    names.forEach(cluster::startNode);
    simulation.runUntil(() -> names.stream().allMatch(cluster::isReady), 30_000);
    node.kill();
    try (KeyValueStore store = node.getDisk().openStore("state", StoreOptions.forSiteNode())) {
      assertThat(store.createCheckpoint("old-state")).isNotEmpty();
    }
    cluster.startNode(NODE);
    simulation.runUntil(() -> cluster.isReady(NODE), 30_000);
    commitWrites(cluster, 200);
    long csn = cluster.findService(NODE).getStatus().csn();
    node.kill();
    node.getDisk().installCheckpoint("old-state", "state");
    cluster.getCsnMonitor().recordDiskLoss(NODE);
    List<Throwable> failures = new ArrayList<>();
    node.setFailureHandler(
        failure -> {
          DamageMarker.recordFailure(node.getDisk(), failure);
          failures.add(failure);
        });

    cluster.startNode(NODE);
    simulation.runFor(100);
    assertThat(failures).singleElement().asString().contains("the logs were truncated at CSN");
    cluster.startNode(NODE);
    simulation.runUntil(() -> cluster.isReady(NODE), 30_000);

    assertThat(node.getMetrics().getCount("site_repairs")).isOne();
    assertThat(cluster.findService(NODE).getStatus().csn()).isGreaterThanOrEqualTo(csn);
  }

  private void commitWrites(SimulatedCluster cluster, int writeCount) {
    for (int sequence = 1; sequence <= writeCount; sequence++) {
      Map<String, Object> arguments = Map.of("partition", SITE, "sku", "bolt", "quantity", 1L);
      List<WriteSubmission> writes =
          List.of(
              new WriteSubmission(
                  WriteRequest.createCall("scanner", sequence, "receive_stock", arguments)));
      cluster.<List<WriteResult>>sendRequest(
          NODE,
          5000,
          (service, responder) -> service.submitWrites(CONTEXT, writes, 0, responder),
          answer -> assertThat(answer.value()).hasSize(1));
      simulation.runFor(50);
    }
    simulation.runFor(5000);
  }

  private static SiteSettings createShortRetention() {
    return SettingsRecords.replaceComponents(
        SiteSettings.DEFAULTS, Map.of("logRetentionBytes", 4096L, "logCatchUpBytes", 0L));
  }
}
