package io.oxbow.simulator;

import io.oxbow.engine.catalog.SiteRecord;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.service.NodeService;
import io.oxbow.service.RequestContext;
import io.oxbow.service.SessionToken;
import io.oxbow.testkit.SimulatedNetwork;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;

/**
 * The fault that leads to promotions. A node misses its site's new subscription, and defers a batch
 * until its verdict. A peer runs a resend, and the two exchange their copies while the site is cut.
 */
final class MissedSubscription {
  private static final int POLL_INTERVAL_MILLIS = 20;
  private static final int MAX_POLL_COUNT = 200;

  private final RunContext run;
  private final FaultActions actions;
  private final Administrator administrator;
  private final String session;
  private final String site;
  private final List<String> peers;
  private final String staleNode;

  MissedSubscription(
      RunContext run, FaultActions actions, Administrator administrator, String session) {
    this.run = run;
    this.actions = actions;
    this.administrator = administrator;
    this.session = session;
    site = run.drawSite();
    staleNode = run.drawSiteNode(site);
    peers = new ArrayList<>(SimulatedCluster.getNodeNames(site));
    peers.remove(staleNode);
  }

  void startFault() {
    administrator.putSite(site, /* holdsOptionalPartition= */ false);
    waitUntil(() -> hasSubscription(staleNode, false), this::subscribeWithoutNode, MAX_POLL_COUNT);
  }

  private void subscribeWithoutNode() {
    SimulatedNetwork network = run.cluster().getSimulation().getNetwork();
    network.isolate(List.of(staleNode));
    administrator.putSite(site, /* holdsOptionalPartition= */ true);
    String peer = run.drawElement(peers);
    waitUntil(() -> hasSubscription(peer, true), () -> sendCopies(peer), MAX_POLL_COUNT);
    actions.scheduleStep(
        (long) POLL_INTERVAL_MILLIS * MAX_POLL_COUNT, () -> actions.healNodes(List.of(staleNode)));
  }

  private void sendCopies(String peer) {
    run.trace().accept(staleNode + " has missed a subscription of " + peer);
    actions.isolateNodes(SimulatedCluster.getNodeNames(site));
    List<WriteRequest> batch = new ArrayList<>();
    for (int remaining = run.getRandom().nextInt(1, 4); remaining > 0; remaining--) {
      String partition =
          batch.isEmpty() || run.getRandom().nextBoolean()
              ? SimulatedCluster.OPTIONAL_PARTITION
              : SimulatedCluster.SHARED_PARTITION;
      batch.add(
          WriteRequest.createCall(
              session,
              batch.size() + 1,
              "receive_stock",
              Map.of("partition", partition, "sku", session, "quantity", 1L)));
    }
    SimulatedNetwork network = run.cluster().getSimulation().getNetwork();
    Runnable rejoin = () -> peers.forEach(name -> network.heal(staleNode, name));
    sendBatch(staleNode, batch, () -> sendBatch(peer, batch, rejoin));
  }

  private void sendBatch(String node, List<WriteRequest> batch, Runnable nextStep) {
    RequestContext context =
        new RequestContext(RunContext.createCaller("resender"), SessionToken.EMPTY);
    run.api().submitWrites(node, context, batch, 0, _ -> actions.scheduleStep(0, nextStep));
  }

  private boolean hasSubscription(String node, boolean isExpected) {
    NodeService service = run.cluster().isReady(node) ? run.cluster().findService(node) : null;
    SiteRecord record = service == null ? null : service.getCatalog().getSite(site);
    return record != null
        && record.subscriptions().contains(SimulatedCluster.OPTIONAL_PARTITION) == isExpected;
  }

  /** Abandons the fault if {@code condition} is still false after {@code pollCount} polls. */
  private void waitUntil(BooleanSupplier condition, Runnable nextStep, int pollCount) {
    if (condition.getAsBoolean()) {
      nextStep.run();
    } else if (pollCount > 0) {
      actions.scheduleStep(
          POLL_INTERVAL_MILLIS, () -> waitUntil(condition, nextStep, pollCount - 1));
    }
  }
}
