package io.oxbow.bench.torture;

import io.oxbow.bench.load.ProgressLog;
import io.oxbow.bench.measure.WallClock;
import io.oxbow.client.OxbowException;
import io.oxbow.cluster.ClusterNode;
import io.oxbow.cluster.LocalCluster;
import io.oxbow.fleet.CatalogAdmin;
import io.oxbow.fleet.ClusterException;
import io.oxbow.server.config.Topology;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;

/** Subscribes random sites to another site's busy partition, and unsubscribes them again. */
final class SubscriptionChanges {
  private static final double INTERVAL_SECONDS = 8;

  private final LocalCluster cluster;
  private final String partition;
  private final SplittableRandom random;
  private final Set<String> subscribedSets = new HashSet<>();

  /** The site that owns {@code partition} keeps its subscription. */
  SubscriptionChanges(LocalCluster cluster, String partition, SplittableRandom random) {
    this.cluster = cluster;
    this.partition = partition;
    this.random = random;
  }

  /** Makes the changes on the calling thread. */
  void changeSubscriptions(long endMicros) {
    List<Topology.Site> sites =
        cluster.getTopology().sites().stream()
            .filter(site -> !site.subscriptions().contains(partition))
            .toList();
    while (WallClock.getMicros() < endMicros) {
      WallClock.sleepSeconds(INTERVAL_SECONDS);
      toggleSubscription(sites.get(random.nextInt(sites.size())));
    }
  }

  private void toggleSubscription(Topology.Site site) {
    List<String> subscriptions = new ArrayList<>(site.subscriptions());
    if (!subscribedSets.remove(site.replicaSet())) {
      subscribedSets.add(site.replicaSet());
      subscriptions.add(partition);
    }
    ProgressLog.printMessage("subscriptions " + site.name() + " " + subscriptions);
    try {
      new CatalogAdmin(cluster.createAdminClient())
          .commitCall(
              "put_site",
              CatalogAdmin.describeSite(
                  new Topology.Site(
                      site.name(),
                      site.replicaSet(),
                      subscriptions,
                      site.writablePartitions(),
                      site.ownedPartitions()),
                  cluster.getNodes(site.name()).stream().map(ClusterNode::name).toList()));
    } catch (OxbowException | ClusterException e) {
      ProgressLog.printMessage(
          "the change of " + site.name() + " was interrupted: " + e.getMessage());
    }
  }
}
