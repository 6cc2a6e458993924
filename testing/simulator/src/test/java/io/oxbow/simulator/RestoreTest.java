package io.oxbow.simulator;

import static io.oxbow.simulator.RecoveryCluster.NODE_A;
import static io.oxbow.simulator.RecoveryCluster.NODE_B;
import static io.oxbow.simulator.RecoveryCluster.NODE_C;
import static io.oxbow.simulator.RecoveryCluster.SITE;
import static io.oxbow.simulator.RecoveryCluster.createReceipt;
import static io.oxbow.simulator.RestoreRunbook.MEMBERS;
import static io.oxbow.simulator.RestoreRunbook.SITE_NODES;
import static io.oxbow.simulator.RestoreRunbook.THIRD_SITE;
import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.api.LogFilter;
import io.oxbow.commit.CommitNode;
import io.oxbow.commit.PendingRestore;
import io.oxbow.engine.catalog.Restores;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.service.ForkCheck;
import io.oxbow.service.LogPage;
import io.oxbow.service.LogRequest;
import io.oxbow.service.ReadView;
import io.oxbow.site.SiteSettings;
import io.oxbow.testkit.SimulatedNetwork;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Follows the runbook of docs/operators/gaps.md. The backup holds a stock of 100. */
final class RestoreTest {
  @TempDir private Path backup;
  private RestoreRunbook runbook;
  private RecoveryCluster fleet;
  private SimulatedNetwork network;

  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, Long.getLong("oxbow.seeds", 5));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void writeThatStoppedNodesHoldAsTentativeTakesEffectOnce(int stoppedNodeCount) {
    startFleetAndBackUp(1);
    List<String> stoppedNodes = List.of(NODE_C, NODE_B, NODE_A).subList(0, stoppedNodeCount);
    fleet.submitWrite(NODE_C, createReceipt("s", 2, 10), 0);
    fleet.simulation.runFor(35);
    fleet.killNodes(stoppedNodes);
    fleet.simulation.runFor(3000);
    assertThat(fleet.readStock("site-002-a", ReadView.COMMITTED)).isEqualTo(110);

    runbook.restoreGroup();
    runbook.confirmGap(3);
    fleet.simulation.runFor(10_000);
    fleet.startNodes(stoppedNodes);

    assertThat(runbook.waitForCommonStock()).isEqualTo(110);
  }

  @Test
  void startingNodeLearnsOfACommitThatTheRestoreHasLost() {
    startFleetAndBackUp(1);
    fleet.submitWrite(NODE_C, createReceipt("s", 2, 10), 0);
    fleet.killNodes(List.of(NODE_C));
    fleet.simulation.runFor(3000);
    fleet.killNodes(List.of(NODE_A, NODE_B));
    runbook.restoreGroup();
    runbook.confirmGap(3);

    fleet.startNodes(List.of(NODE_A, NODE_C));

    fleet.startNodes(SITE_NODES);
    assertThat(runbook.waitForCommonStock()).isEqualTo(110);
  }

  @Test
  void sitesFollowOnlyOnceTheGapIsConfirmed() {
    startFleetAndBackUp(1);
    fleet.commitWrite(NODE_A, createReceipt("s", 2, 10));
    runbook.restoreGroup();
    fleet.submitWrite(NODE_A, createReceipt("s", 3, 1), 0);

    fleet.simulation.runFor(15_000);

    assertSiteStaysDisconnected("confirm-gap");
    assertThat(fleet.readStock(NODE_A, ReadView.TENTATIVE)).isEqualTo(111);

    runbook.confirmGap(3);
    assertThat(runbook.waitForCommonStock()).isEqualTo(111);
    fleet.commitWrite(NODE_A, createReceipt("s", 4, 1));
  }

  @Test
  void sitesRefuseAGroupThatWasFoundedAgainUntilTheirSettingNamesIt() {
    startFleetAndBackUp(1);
    MEMBERS.forEach(fleet::wipeNode);
    long historyId = fleet.simulation.getRandom().nextLong();
    CommitNode.createGroup(fleet.getDisk("hq-1"), MEMBERS, historyId);
    fleet.startNodes(MEMBERS);
    new Administrator(fleet.cluster).putSite(SITE, false);
    fleet.simulation.runFor(15_000);

    assertSiteStaysDisconnected("site.follow_history_id");
    assertThat(fleet.readStock(NODE_A, ReadView.COMMITTED)).isEqualTo(100);

    fleet.submitWrite(NODE_A, createReceipt("pending", 1, 7), 0);
    List<String> names = SimulatedCluster.getNodeNames(SITE);
    fleet.killNodes(names);
    names.forEach(fleet.cluster.getCsnMonitor()::recordDiskLoss);
    fleet.cluster.setSiteSettings(
        SettingsRecords.replaceComponents(
            SiteSettings.DEFAULTS, Map.of("siteFollowHistoryId", Long.toHexString(historyId))));
    fleet.startNodes(names);

    fleet.waitUntil(
        () -> names.stream().allMatch(name -> fleet.getStatus(name).tentativeCount() == 0));
    fleet.simulation.runFor(2000);
    assertThat(names).allMatch(name -> fleet.readStock(name, ReadView.COMMITTED) == 7);
    assertThat(fleet.readStock("hq-1", ReadView.LATEST)).isEqualTo(7);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void twoRestoresOfOneBackupUseDifferentCsns(boolean isFirstAuthorized) {
    startFleetAndBackUp(1);
    fleet.cutSite(THIRD_SITE);
    runbook.restoreGroup();
    long firstCsn = fleet.commitWrite("hq-1", createCatalogChange("first")).csn();
    if (isFirstAuthorized) {
      runbook.confirmGap(3);
      fleet.commitWrite("hq-1", createReceipt("first", 2, 10));
      fleet.waitUntil(() -> fleet.getStatus(NODE_A).csn() > firstCsn);
    }
    SITE_NODES.forEach(name -> fleet.simulation.getNode(name).crash());
    MEMBERS.forEach(fleet::wipeNode);
    network.healAll();
    fleet.cutSite(SITE);
    fleet.startNodes(SITE_NODES);

    PendingRestore second = runbook.restoreGroup();
    long secondCsn = fleet.commitWrite("hq-1", createCatalogChange("second")).csn();
    fleet.commitWrite("hq-1", createCatalogChange("first"));
    runbook.confirmGap(3);
    fleet.commitWrite("hq-1", createReceipt("second", 2, 1));
    network.healAll();

    assertThat(List.of(firstCsn, secondCsn)).containsExactly((1L << 45) + 1, (2L << 45) + 1);
    assertThat(runbook.waitForCommonStock()).isEqualTo(101);
    Restores restores = fleet.cluster.findService(NODE_A).getCatalog().getRestores();
    assertThat(ForkCheck.findFork(restores, firstCsn).forkCsn()).isEqualTo(second.forkCsn());
  }

  @Test
  void restoreWaitsForAMajorityOfTheNodesOfAMajorityOfTheReplicaSets() {
    startFleetAndBackUp(1);
    fleet.cutSite(THIRD_SITE);
    fleet.killNodes(List.of(NODE_B, NODE_C));
    runbook.startRestore(0);
    fleet.simulation.runFor(30_000);
    assertThat(MEMBERS).noneMatch(fleet.cluster::isReady);

    fleet.simulation.getNode("hq-1").crash();
    fleet.cluster.startNode(NODE_B);
    fleet.startNodes(MEMBERS);

    assertThat(fleet.getStatus("hq-1").csn()).isEqualTo(1L << 45);
  }

  @Test
  void writeLogContinuesFromTheBackupWithoutTheLostWrites() {
    startFleetAndBackUp(1);
    fleet.commitWrite("hq-1", createReceipt("lost", 1, 10));
    runbook.restoreGroup();
    runbook.confirmGap(3);
    fleet.simulation.runFor(1000);
    fleet.commitWrite("hq-3", createReceipt("new", 1, 1));

    LogRequest request = new LogRequest(0, 10, 0, new LogFilter("global", null, null));
    LogPage page =
        fleet.sendRequest(
            "hq-3",
            (service, responder) ->
                service.readLog(NodePair.CONTEXT, request, each -> each, responder));
    assertThat(page.writes())
        .extracting(logged -> logged.write().getSessionKey().getSession())
        .containsExactly("s", "new");
  }

  @Test
  void explicitGenerationNeedsNoSite() {
    startFleetAndBackUp(1);
    fleet.killNodes(SITE_NODES);
    runbook.startRestore(7);
    fleet.startNodes(MEMBERS);

    assertThat(fleet.commitWrite("hq-2", createCatalogChange("first")).csn())
        .isEqualTo((7L << 45) + 1);
  }

  /** No other write commits before the authorization. */
  private static WriteRequest createCatalogChange(String session) {
    return WriteRequest.createCall(
        session, 1, "revoke", Map.of("principal", session, "all_pending_writes", false));
  }

  /** Each receipt has its own bit of the stock, and every other bit shows a repeated one. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void convergesWithoutRepeatingAWriteUnderFaults(long seed) {
    startFleetAndBackUp(seed);
    long allowedBits = 0;

    for (int index = 0; index < 14; index++) {
      if (index == 7) {
        runbook.startRestore(1);
        fleet.startNodes(MEMBERS);
        runbook.confirmGap(3);
      }
      String name = drawNode();
      long quantity = 1L << (2 * index);
      if (fleet.cluster.isReady(name)) {
        fleet.submitWrite(name, createReceipt("s" + index, 1, quantity), 0);
        allowedBits |= quantity;
      }
      injectFault();
    }
    network.healAll();
    fleet.startNodes(SITE_NODES);

    long receivedBits = runbook.waitForCommonStock() - 100;

    assertThat(receivedBits).isEqualTo(allowedBits);
  }

  private String drawNode() {
    return SimulatedCluster.getNodeNames(SITE).get(fleet.simulation.getRandom().nextInt(3));
  }

  private void injectFault() {
    String name = drawNode();
    switch (fleet.simulation.getRandom().nextInt(6)) {
      case 0 -> fleet.simulation.getNode(name).crash();
      case 1 -> network.isolate(List.of(name));
      case 2 -> fleet.cutSite(SITE);
      case 3 -> SITE_NODES.forEach(fleet.cluster::startNode);
      default -> network.healAll();
    }
    fleet.simulation.runFor(fleet.simulation.getRandom().nextLong(3000));
  }

  private void startFleetAndBackUp(long seed) {
    runbook = RestoreRunbook.startFleetAndBackUp(seed, SiteSettings.DEFAULTS, backup);
    fleet = runbook.fleet();
    network = fleet.simulation.getNetwork();
  }

  private void assertSiteStaysDisconnected(String expectedAdvice) {
    List<String> names = SimulatedCluster.getNodeNames(SITE);
    BooleanSupplier isConnected =
        () ->
            names.stream()
                .anyMatch(
                    name -> fleet.getStatus(name).details().get("site_connected").equals(true));
    assertThat(fleet.simulation.tryRunUntil(isConnected, 6000)).isFalse();
    assertThat(fleet.getStatus(NODE_A).details().get("uplink_error"))
        .asString()
        .contains(expectedAdvice);
  }
}
