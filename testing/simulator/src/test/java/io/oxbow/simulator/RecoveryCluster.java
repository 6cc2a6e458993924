package io.oxbow.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.commit.CommitSettings;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.service.NodeService;
import io.oxbow.service.NodeStatus;
import io.oxbow.service.ReadView;
import io.oxbow.service.RecordResult;
import io.oxbow.service.Responder;
import io.oxbow.service.WriteResult;
import io.oxbow.service.WriteStatus;
import io.oxbow.service.WriteSubmission;
import io.oxbow.site.SiteSettings;
import io.oxbow.testkit.SimulatedDisk;
import io.oxbow.testkit.Simulation;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;

/** A simulated cluster under default settings, whose nodes a test stops, wipes and starts. */
final class RecoveryCluster {
  static final String SITE = "site-001";
  static final String OTHER_SITE = "site-002";
  static final String NODE_A = SITE + "-a";
  static final String NODE_B = SITE + "-b";
  static final String NODE_C = SITE + "-c";
  static final long TIMEOUT_MILLIS = 60_000;

  private static final long POLL_INTERVAL_MILLIS = 50;
  private static final RecordKey STOCK_KEY = RecordKey.of("global", "stock/bolt");

  /** Each start of a member allocates an eighth of the cache for its buckets. */
  static final CommitSettings COMMIT_SETTINGS =
      SettingsRecords.replaceComponents(
          CommitSettings.DEFAULTS,
          Map.of(
              "pipeline",
              SettingsRecords.replaceComponents(
                  CommitSettings.DEFAULTS.pipeline(), Map.of("cacheBytes", 128L << 20))));

  final Simulation simulation;
  final SimulatedCluster cluster;
  final Administrator administrator;

  /** Starts the commit group, and registers {@code sites} without starting their nodes. */
  RecoveryCluster(long seed, String... sites) {
    this(seed, SiteSettings.DEFAULTS, sites);
  }

  RecoveryCluster(long seed, SiteSettings siteSettings, String... sites) {
    this(seed, siteSettings, COMMIT_SETTINGS, sites);
  }

  RecoveryCluster(
      long seed, SiteSettings siteSettings, CommitSettings commitSettings, String... sites) {
    this(seed, siteSettings, commitSettings, /* hasPeerSites= */ false, sites);
  }

  RecoveryCluster(
      long seed,
      SiteSettings siteSettings,
      CommitSettings commitSettings,
      boolean hasPeerSites,
      String... sites) {
    simulation = new Simulation(seed);
    cluster = new SimulatedCluster(simulation, siteSettings, commitSettings, hasPeerSites);
    SimulatedCluster.COMMIT_NODES.forEach(cluster::startNode);
    administrator = new Administrator(cluster);
    for (String site : sites) {
      administrator.putSite(site, false);
    }
    waitUntil(administrator::isIdle);
  }

  void startSite(String site) {
    startNodes(SimulatedCluster.getNodeNames(site));
    simulation.runFor(2000);
  }

  void startNodes(List<String> names) {
    names.forEach(cluster::startNode);
    waitUntil(() -> names.stream().allMatch(cluster::isReady));
  }

  void killNodes(List<String> names) {
    names.forEach(name -> simulation.getNode(name).kill());
  }

  void wipeNode(String name) {
    simulation.getNode(name).kill();
    getDisk(name).wipe();
    cluster.getCsnMonitor().recordDiskLoss(name);
  }

  void cutSite(String site) {
    simulation.getNetwork().isolate(SimulatedCluster.getNodeNames(site));
  }

  SimulatedDisk getDisk(String name) {
    return simulation.getNode(name).getDisk();
  }

  NodeStatus getStatus(String name) {
    return cluster.findService(name).getStatus();
  }

  /** Polls, because a node's status is too costly to read after every event. */
  void waitUntil(BooleanSupplier condition) {
    for (long waitedMillis = 0; !condition.getAsBoolean(); waitedMillis += POLL_INTERVAL_MILLIS) {
      assertThat(waitedMillis)
          .as("wait with seed %d", simulation.getSeed())
          .isLessThan(TIMEOUT_MILLIS);
      simulation.runFor(POLL_INTERVAL_MILLIS);
    }
  }

  static WriteRequest createReceipt(String session, long sequence, long quantity) {
    return WriteRequest.createCall(
        session,
        sequence,
        "receive_stock",
        Map.of("partition", "global", "sku", "bolt", "quantity", quantity));
  }

  WriteStatus submitWrite(String name, WriteRequest request, long waitMillis) {
    List<WriteResult> results =
        sendRequest(
            name,
            (service, responder) ->
                service.submitWrites(
                    NodePair.CONTEXT,
                    List.of(new WriteSubmission(request)),
                    waitMillis,
                    responder));
    assertThat(results).singleElement().isInstanceOf(WriteStatus.class);
    return (WriteStatus) results.getFirst();
  }

  WriteStatus commitWrite(String name, WriteRequest request) {
    WriteStatus status = submitWrite(name, request, TIMEOUT_MILLIS / 2);
    assertThat(status.isTentative() || status.isRejected()).as("%s", status).isFalse();
    return status;
  }

  long readStock(String name, ReadView view) {
    RecordResult record =
        sendRequest(
            name,
            (service, responder) ->
                service.getRecord(NodePair.CONTEXT, STOCK_KEY, view, responder));
    return record.value() == null ? 0 : (Long) Values.toJavaMap(record.value()).get("available");
  }

  /** Runs the simulation until {@code request} has a response. A refusal fails the test. */
  <T> T sendRequest(String name, BiConsumer<NodeService, Responder<T>> request) {
    List<SimulatedCluster.Answer<T>> answers = new ArrayList<>();
    cluster.sendRequest(name, TIMEOUT_MILLIS - 1, request, answers::add);
    simulation.runUntil(() -> !answers.isEmpty(), TIMEOUT_MILLIS);
    assertThat(answers.getFirst().value()).as("%s", answers).isNotNull();
    return answers.getFirst().value();
  }
}
