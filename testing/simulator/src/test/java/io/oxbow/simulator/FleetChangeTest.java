package io.oxbow.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.api.ErrorCode;
import io.oxbow.commit.CommitSettings;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.service.NodeStatus;
import io.oxbow.service.WriteStatus;
import io.oxbow.site.SiteSettings;
import io.oxbow.testkit.SimulatedProcess;
import io.oxbow.testkit.Simulation;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The nodes' topology file makes {@link #SITE} and {@link #PEER} one replica set. */
final class FleetChangeTest {
  private static final String SITE = "site-002";
  private static final String PEER = "site-003";
  private static final List<String> NODES = SimulatedCluster.getNodeNames(SITE);
  private static final List<String> PEER_NODES = SimulatedCluster.getNodeNames(PEER);
  private static final String NODE = NODES.getFirst();

  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(simulation, SiteSettings.DEFAULTS, CommitSettings.DEFAULTS, true);
  private final Administrator administrator = startCommitGroup();
  private int writeCount;

  @Test
  void writeOfACutSiteRunsInTheRegionThatTheSiteHasLeft() {
    startSite(SITE, SITE, NODES);
    simulation.getNetwork().isolate(NODES);
    WriteRequest receipt = logReceipt(NODE);
    putSite(SITE, SITE, "south", NODES);
    assertThat(findPendingSeal().get("blocking_nodes")).isEqualTo(NODES);

    simulation.getNetwork().healAll();
    assertCommits(NODE, receipt);
    assertThat(createScanner().listExceptions(NODE))
        .extracting(entry -> Values.toJavaMap(entry.causes().getFirst()).get("code"))
        .containsExactly("right_removed");
    assertThat(findPendingSeal()).isNull();
  }

  @Test
  void deadNodeBlocksTheSealUntilItIsRemovedAndRevoked() {
    startSite(SITE, SITE, NODES);
    simulation.getNode(NODES.getLast()).kill();
    commitCall("revoke", Map.of("principal", "lost", "all_pending_writes", false));
    assertThat(findPendingSeal().get("blocking_nodes")).isEqualTo(List.of(NODES.getLast()));
    putSite(SITE, SITE, "north", NODES.subList(0, 2));
    assertThat(findPendingSeal().get("blocking_nodes")).isEqualTo(List.of(NODES.getLast()));
    commitCall("revoke", Map.of("principal", "node:" + NODES.getLast()));
    assertThat(findPendingSeal()).isNull();
  }

  @Test
  void revocationOfARemovedNodeListsNoPendingWrite() {
    startSite(SITE, SITE, NODES);
    simulation.getNetwork().isolate(NODES);
    WriteRequest receipt = logReceipt(NODE);
    putSite(SITE, SITE, "north", NODES.subList(0, 2));
    commitCall("revoke", Map.of("principal", "node:" + NODES.getLast()));

    simulation.getNetwork().healAll();
    assertCommits(NODE, receipt);
    assertThat(createScanner().listExceptions(NODE)).isEmpty();
  }

  @Test
  void expiryAwaitsThePickOfRemovedNodes() {
    startSite(SITE, SITE, NODES);
    assertCommits(NODE, logReceipt(NODE));
    long nowMillis = SimulatedProcess.WALL_CLOCK_START_MILLIS + simulation.getNowMillis();
    Map<String, Object> arguments =
        new HashMap<>(Map.of("partition", "north", "reservation_id", "r"));
    WriteRequest pick = WriteRequest.createCall("pick", 1, "pick_stock", arguments);
    String expiry = Instant.ofEpochMilli(nowMillis + 20_000).toString();
    arguments.putAll(Map.of("sku", "A", "quantity", 1, "expires_at", expiry));
    createScanner()
        .decideWrite(NODE, WriteRequest.createCall("hold", 1, "reserve_stock", arguments));
    simulation.runFor(1000);
    simulation.getNetwork().isolate(NODES.subList(1, 3));
    assertThat(createScanner().logWrite(NODES.getLast(), pick).outcome())
        .isEqualTo(Outcome.APPLIED);

    putSite(SITE, SITE, "north", List.of(NODE));
    simulation.runFor(40_000);
    simulation.getNetwork().healAll();

    assertCommits("hq-1", pick);
  }

  @Test
  void siteWithoutRegisteredNodesServesAndIsSealedOnceItHasThem() {
    startSite(SITE, SITE, List.of());
    commitCall("revoke", Map.of("principal", "lost", "all_pending_writes", false));
    assertThat(createScanner().logWrite(NODE, createReceipt()).singleDisk()).isFalse();
    assertThat(findPendingSeal().get("sites_without_nodes")).isEqualTo(List.of(SITE));
    putSite(SITE, SITE, "north", NODES);
    assertThat(findPendingSeal()).isNull();
  }

  @Test
  void removedNodeUploadsItsTailAndServesAgainOnlyOnceItIsAdded() {
    startSite(SITE, SITE, NODES);
    simulation.getNetwork().isolate(List.of(NODE));
    simulation.runFor(5000);
    WriteRequest receipt = logReceipt(NODE);
    putSite(SITE, SITE, "north", NODES.subList(1, 3));
    simulation.runFor(5000);
    simulation.getNetwork().healAll();
    simulation.runFor(10_000);
    assertThat(cluster.isReady(NODE)).isFalse();
    assertCommits(NODES.getLast(), receipt);

    putSite(SITE, SITE, "north", NODES);
    simulation.runUntil(() -> cluster.isReady(NODE), ScriptedScanner.TIMEOUT_MILLIS);
    assertThat(createScanner().logWrite(NODE, createReceipt()).singleDisk()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void sitesThatOnlyTheFileMakesPeersExchangeNoWrites(boolean areNodesRegistered) {
    startSite(SITE, SITE, areNodesRegistered ? NODES : List.of());
    startSite(PEER, PEER, areNodesRegistered ? PEER_NODES : List.of());
    cutUplink(NODES);
    WriteRequest receipt = logReceipt(NODE);
    simulation.runFor(10_000);
    simulation.getNetwork().healAll();
    assertCommits(NODE, receipt);
    assertCommits(PEER_NODES.getFirst(), logReceipt(PEER_NODES.getFirst()));
  }

  @Test
  void siteGetsVerdictsWhileALaterPeerSiteIsCutAndAfterItsRetirement() {
    startSite(SITE, SITE, NODES);
    startSite(PEER, SITE, PEER_NODES);
    simulation.getNetwork().isolate(PEER_NODES);
    assertCommits(NODE, logReceipt(NODE));
    commitCall("remove_site", Map.of("site", PEER));
    assertCommits(NODE, logReceipt(NODE));
  }

  @Test
  void retiredPeerSitesWriteInTheTailBlocksNothing() {
    startSite(SITE, SITE, NODES);
    startSite(PEER, SITE, PEER_NODES);
    cutUplink(NODES);
    cutUplink(PEER_NODES);
    simulation.runFor(10_000);
    WriteRequest discarded = logReceipt(PEER_NODES.getFirst());
    simulation.runFor(1000);
    commitCall("remove_site", Map.of("site", PEER));
    simulation.getNetwork().healAll();
    assertCommits(NODE, logReceipt(NODE));
    assertThat(createScanner().awaitVerdict(NODE, discarded).isRejected()).isTrue();
  }

  @Test
  void revokedNodeServesNoClientUntilItIsReinstated() {
    startSite(SITE, SITE, NODES);
    commitCall("revoke", Map.of("principal", "node:" + NODE));
    simulation.runFor(5_000);
    assertThat(NODES).filteredOn(cluster::isReady).isEqualTo(NODES.subList(1, 3));

    commitCall("reinstate", Map.of("principal", "node:" + NODE));
    simulation.runFor(5_000);
    assertCommits(NODE, logReceipt(NODE));
  }

  @Test
  void statusTellsASitesTentativeWritesFromThoseOfItsPeerSite() {
    startSite(SITE, SITE, NODES);
    startSite(PEER, SITE, PEER_NODES);
    cutUplink(NODES);
    cutUplink(PEER_NODES);
    logReceipt(NODE);
    simulation.runFor(5_000);

    for (String node : List.of(NODES.getLast(), PEER_NODES.getLast())) {
      NodeStatus status = cluster.findService(node).getStatus();
      assertThat(status.tentativeCount()).isOne();
      assertThat(status.details().get("site_tentative_count"))
          .isEqualTo(NODES.contains(node) ? 1L : 0L);
    }
  }

  @Test
  void predictionOfAPeerSitesRetryDoesNotHideASitesTentativeWrites() {
    startSite(SITE, SITE, NODES);
    startSite(PEER, SITE, PEER_NODES);
    simulation.getNetwork().isolate(PEER_NODES);
    cutUplink(NODES);
    // Only the second reservation's prediction changes once the receipt precedes it.
    logReceipt(NODES.getLast());
    logReservation(PEER_NODES.getFirst(), 1000);
    WriteRequest retried = logReservation(PEER_NODES.getFirst(), 1);
    NODES.forEach(node -> PEER_NODES.forEach(other -> simulation.getNetwork().heal(node, other)));
    simulation.runFor(5_000);

    createScanner().logWrite(NODE, retried);
    for (int index = 0; index < 10; index++) {
      logReceipt(NODE);
    }

    NodeStatus status = cluster.findService(NODE).getStatus();
    assertThat(status.tentativeCount()).isEqualTo(14);
    assertThat(status.details().get("site_tentative_count")).isEqualTo(11L);
  }

  /** Of two peers only the earlier name connects, so both orders are tested. */
  @ParameterizedTest
  @ValueSource(strings = {SITE, PEER})
  void retiredSiteStopsServingOnceOneOfItsNodesReachesAPeerSite(String retired) {
    startSite(SITE, SITE, NODES);
    startSite(PEER, SITE, PEER_NODES);
    List<String> retiredNodes = SimulatedCluster.getNodeNames(retired);
    List<String> otherNodes = retired.equals(SITE) ? PEER_NODES : NODES;
    simulation.getNetwork().isolate(retiredNodes);
    commitCall("remove_site", Map.of("site", retired));
    simulation.runFor(10_000);
    assertThat(retiredNodes).allMatch(cluster::isReady);

    simulation.getNetwork().healAll();
    cutUplink(retiredNodes);
    for (String node : List.of(retiredNodes.getFirst(), retiredNodes.getLast())) {
      otherNodes.forEach(other -> simulation.getNetwork().cut(node, other));
    }
    simulation.runFor(10_000);

    assertThat(retiredNodes).noneMatch(cluster::isReady);
    assertCommits(otherNodes.getFirst(), logReceipt(otherNodes.getFirst()));
  }

  @Test
  void retiredSiteStopsServingAlsoAfterARestartWithoutAnUplink() {
    startSite(SITE, SITE, NODES);
    simulation.getNetwork().isolate(NODES);
    logReceipt(NODE);
    commitCall("remove_site", Map.of("site", SITE));
    simulation.getNetwork().healAll();
    simulation.runFor(10_000);
    assertThat(NODES).noneMatch(cluster::isReady);
    assertThat(createScanner().readRecord("hq-1", "north", "stock/A")).isNull();

    simulation.getNetwork().isolate(NODES);
    NODES.forEach(name -> simulation.getNode(name).crash());
    NODES.forEach(cluster::startNode);
    simulation.runFor(10_000);
    assertThat(NODES).noneMatch(cluster::isReady);
  }

  @ParameterizedTest
  @ValueSource(strings = {"hq-1", SITE + "-a"})
  void closedVersionRefusesANewWriteButAnswersARetry(String node) {
    startSite(SITE, SITE, NODES);
    commitCall("register_procedure", describeConstant(1));
    simulation.runFor(2000);
    WriteRequest first = WriteRequest.createCall("s", 1, "constant", Map.of()).withVersion(1);
    long csn = createScanner().decideWrite(node, first).csn();
    commitCall("register_procedure", describeConstant(2));
    simulation.runFor(2000);

    assertThat(createScanner().logWrite(node, first).csn()).isEqualTo(csn);
    WriteRequest second = WriteRequest.createCall("s", 2, "constant", Map.of());
    assertThat(createScanner().submitWrite(node, second.withVersion(1)))
        .hasFieldOrPropertyWithValue("code", ErrorCode.VERSION_CLOSED);
    assertThat(createScanner().decideWrite(node, second).outcome()).isEqualTo(Outcome.APPLIED);
  }

  private static Map<String, ?> describeConstant(int result) {
    return Map.of(
        "definition", Map.of("name", "constant", "update", List.of(Map.of("result", result))));
  }

  private Administrator startCommitGroup() {
    SimulatedCluster.COMMIT_NODES.forEach(cluster::startNode);
    return new Administrator(cluster);
  }

  private void startSite(String site, String replicaSet, List<String> registeredNodes) {
    putSite(site, replicaSet, "north", registeredNodes);
    List<String> nodes = SimulatedCluster.getNodeNames(site);
    nodes.forEach(cluster::startNode);
    simulation.runUntil(
        () -> nodes.stream().allMatch(cluster::isReady), ScriptedScanner.TIMEOUT_MILLIS);
    simulation.runFor(3000);
  }

  private void putSite(String site, String replicaSet, String region, List<String> nodes) {
    commitCall(
        "put_site",
        Map.of(
            "site", site,
            "replica_set", replicaSet,
            "nodes", nodes,
            "subscriptions", List.of(region),
            "writable_partitions", List.of(region)));
  }

  private void commitCall(String procedure, Map<String, ?> arguments) {
    administrator.submitCall(procedure, arguments, _ -> {});
    simulation.runUntil(administrator::isIdle, ScriptedScanner.TIMEOUT_MILLIS);
  }

  private void cutUplink(List<String> nodes) {
    for (String member : SimulatedCluster.COMMIT_NODES) {
      nodes.forEach(node -> simulation.getNetwork().cut(node, member));
    }
  }

  /** Gives the markers time to commit, and returns what the status then says about the site. */
  private Map<?, ?> findPendingSeal() {
    simulation.runFor(15_000);
    List<?> sites = (List<?>) cluster.findService("hq-1").getStatus().details().get("sites");
    return (Map<?, ?>) ((Map<?, ?>) sites.getFirst()).get("pending_seal");
  }

  private ScriptedScanner createScanner() {
    return new ScriptedScanner(cluster);
  }

  private WriteRequest createReceipt() {
    return WriteRequest.createCall(
        "session-" + writeCount++,
        1,
        "receive_stock",
        Map.of("partition", "north", "sku", "A", "quantity", 1));
  }

  private WriteRequest logReservation(String node, int quantity) {
    String id = "session-" + writeCount++;
    WriteRequest reservation =
        WriteRequest.createCall(
            id,
            1,
            "reserve_stock",
            Map.of("partition", "north", "sku", "A", "quantity", quantity, "reservation_id", id));
    createScanner().logWrite(node, reservation);
    return reservation;
  }

  private WriteRequest logReceipt(String node) {
    WriteRequest receipt = createReceipt();
    createScanner().logWrite(node, receipt);
    return receipt;
  }

  private void assertCommits(String node, WriteRequest request) {
    WriteStatus verdict = createScanner().awaitVerdict(node, request);
    assertThat(verdict.outcome()).isEqualTo(Outcome.APPLIED);
  }
}
