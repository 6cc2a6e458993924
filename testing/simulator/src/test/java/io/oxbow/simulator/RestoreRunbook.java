package io.oxbow.simulator;

import static io.oxbow.simulator.RecoveryCluster.NODE_A;
import static io.oxbow.simulator.RecoveryCluster.OTHER_SITE;
import static io.oxbow.simulator.RecoveryCluster.SITE;
import static io.oxbow.simulator.RecoveryCluster.createReceipt;
import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.commit.CommitNode;
import io.oxbow.commit.CommitSettings;
import io.oxbow.commit.PendingRestore;
import io.oxbow.engine.builtin.GapConfirmation;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.service.ReadView;
import io.oxbow.site.SiteSettings;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The steps of docs/operators/gaps.md, on three sites. The backup holds a stock of 100. */
record RestoreRunbook(RecoveryCluster fleet, Path backup) {
  static final String THIRD_SITE = "site-003";
  static final List<String> MEMBERS = SimulatedCluster.COMMIT_NODES;
  static final List<String> SITE_NODES =
      Stream.of(SITE, OTHER_SITE, THIRD_SITE)
          .flatMap(site -> SimulatedCluster.getNodeNames(site).stream())
          .toList();

  static RestoreRunbook startFleetAndBackUp(long seed, SiteSettings settings, Path backup) {
    return startFleetAndBackUp(seed, settings, RecoveryCluster.COMMIT_SETTINGS, backup);
  }

  static RestoreRunbook startFleetAndBackUp(
      long seed, SiteSettings siteSettings, CommitSettings commitSettings, Path backup) {
    RecoveryCluster fleet =
        new RecoveryCluster(seed, siteSettings, commitSettings, SITE, OTHER_SITE, THIRD_SITE);
    fleet.startNodes(SITE_NODES);
    fleet.simulation.runFor(2000);
    fleet.commitWrite(NODE_A, createReceipt("s", 1, 100));
    return takeBackup(fleet, backup);
  }

  static RestoreRunbook takeBackup(RecoveryCluster fleet, Path backup) {
    RestoreRunbook runbook = new RestoreRunbook(fleet, backup);
    runbook.runCommand("backup", Map.of("directory", backup.toString()));
    return runbook;
  }

  Map<String, Object> runCommand(String command, Map<String, Object> arguments) {
    return fleet.sendRequest(
        "hq-2",
        (service, responder) ->
            ((CommitNode) service).runAdminCommand(command, arguments, responder));
  }

  PendingRestore startRestore(int generation) {
    MEMBERS.forEach(fleet::wipeNode);
    PendingRestore restore =
        CommitNode.restoreGroup(
            fleet.getDisk("hq-1"),
            backup,
            MEMBERS,
            fleet.simulation.getRandom().nextLong(),
            generation);
    MEMBERS.forEach(fleet.cluster::startNode);
    return restore;
  }

  PendingRestore restoreGroup() {
    PendingRestore restore = startRestore(0);
    fleet.startNodes(MEMBERS);
    return restore;
  }

  /** Confirms the gap, and returns without waiting for the sites. */
  void submitConfirmation(long waitSeconds) {
    submitConfirmation(waitSeconds, /* ignoresCatalogChanges= */ false);
  }

  void submitConfirmation(long waitSeconds, boolean ignoresCatalogChanges) {
    fleet.commitWrite(
        "hq-1",
        WriteRequest.createCall(
            "confirm-" + fleet.simulation.getNowMillis(),
            1,
            GapConfirmation.PROCEDURE,
            Map.of("wait_seconds", waitSeconds, "ignore_catalog_changes", ignoresCatalogChanges)));
  }

  /** Confirms again whenever a node has brought a lost catalog change. */
  void confirmGapWithoutCatalogChanges(long waitSeconds) {
    fleet.waitUntil(
        () -> {
          submitConfirmation(waitSeconds, /* ignoresCatalogChanges= */ true);
          fleet.simulation.runFor(1000);
          return runCommand("gap-status", Map.of()).get("serves_sites").equals(true);
        });
  }

  /** Returns once the history serves the sites. */
  void confirmGap(long waitSeconds) {
    submitConfirmation(waitSeconds);
    fleet.waitUntil(() -> runCommand("gap-status", Map.of()).get("serves_sites").equals(true));
  }

  long waitForCommonStock() {
    for (int second = 0; !hasConverged(); second++) {
      assertThat(second).as("seconds to converge").isLessThan(60);
      fleet.simulation.runFor(1000);
    }
    long stock = fleet.readStock("hq-1", ReadView.LATEST);
    assertThat(SITE_NODES).allMatch(name -> fleet.readStock(name, ReadView.TENTATIVE) == stock);
    return stock;
  }

  private boolean hasConverged() {
    long csn = fleet.getStatus("hq-1").csn();
    return SITE_NODES.stream()
        .map(fleet::getStatus)
        .allMatch(status -> status.csn() == csn && status.tentativeCount() == 0);
  }
}
