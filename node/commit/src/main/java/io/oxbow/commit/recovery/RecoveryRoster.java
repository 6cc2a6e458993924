package io.oxbow.commit.recovery;

import io.oxbow.commit.state.RecoveryRecords;
import io.oxbow.engine.Catalog;
import io.oxbow.engine.Histories;
import io.oxbow.engine.RecordKey;
import io.oxbow.engine.RestoreRecord;
import io.oxbow.engine.SiteRecord;
import io.oxbow.replication.state.Effect;
import io.oxbow.replication.state.StateView;
import io.oxbow.replication.wire.NodeReport;
import io.oxbow.replication.wire.RecoveryTotals;
import io.oxbow.replication.wire.SiteSummary;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Which site nodes have reported, and which reports are still of use. Owned by the main loop. */
final class RecoveryRoster {
  private static final String RETIRED_SITE_PREFIX = "retired_site/";

  private final Map<String, NodeReport> reportsByNode = new HashMap<>();

  /** These follow the restored history, so they have reported or have an empty disk. */
  private final Set<String> followingNodes = new HashSet<>();

  /** Whether a reported write may wait for another set, and so hold any set behind it. */
  private boolean hasDependentReport;

  /**
   * Returns the sites that were retired after {@code forkCsn} and by {@code lastCsn}. Their nodes
   * hold lost writes.
   */
  static List<SiteRecord> readRetiredSites(
      StateView view, Catalog catalog, long forkCsn, long lastCsn) {
    RecordKey prefix = RecordKey.of(Catalog.SYSTEM_PARTITION, RETIRED_SITE_PREFIX);
    List<SiteRecord> sites = new ArrayList<>();
    for (Effect record : view.scan(prefix, null, Integer.MAX_VALUE)) {
      SiteRecord site =
          catalog.getRetiredSite(record.key().getKey().substring(RETIRED_SITE_PREFIX.length()));
      if (site != null && record.version() > forkCsn && record.version() <= lastCsn) {
        sites.add(site);
      }
    }
    return sites;
  }

  /**
   * Returns the replica sets whose reports the last recovery had yet to run when the backup was
   * taken. Empty unless the latest restore was authorized without a recovery.
   */
  static Set<String> readLateSets(StateView view, Catalog catalog) {
    RestoreRecord latest = Objects.requireNonNull(catalog.getRestores().findLatest());
    RestoreRecord recovered = catalog.getRestores().findLatestRecovered();
    if (latest.isRecovered() || recovered == null || recovered.recoveryTimeoutSeconds() == 0) {
      return Set.of();
    }
    RecoveryRoster replayed = new RecoveryRoster();
    Set<String> lateSets = new TreeSet<>();
    for (int generation = recovered.generation(); generation < latest.generation(); generation++) {
      RecoveryRecords keys = new RecoveryRecords(generation);
      RecoveryTotals totals = keys.readTotals(view);
      if (totals.getHasAllReports()) {
        return Set.of();
      }
      lateSets.addAll(totals.getHeldReplicaSetsList());
      keys.readNodeRecords(view)
          .forEach(
              (nodeName, record) -> {
                if (record.version() <= totals.getFinishedCsn()) {
                  replayed.addReport(
                      nodeName, RecoveryRecords.decodeValue(NodeReport.parser(), record.value()));
                }
              });
    }
    lateSets.addAll(replayed.listIncompleteSets(catalog.getSites()));
    return lateSets;
  }

  void addReport(String nodeName, NodeReport report) {
    reportsByNode.put(nodeName, report);
    hasDependentReport |= report.getDependsOnOtherSets();
  }

  void addFollowingNodes(Collection<String> nodeNames) {
    followingNodes.addAll(nodeNames);
  }

  /** Adds the nodes that follow the history of {@code restore}, according to a site's uplink. */
  void addFollowingNodes(@Nullable SiteSummary summary, RestoreRecord restore) {
    if (summary != null) {
      summary.getReport().getNodesList().stream()
          .filter(node -> node.getHistoryId() == restore.historyId())
          .forEach(node -> followingNodes.add(node.getName()));
    }
  }

  boolean hasReport(String nodeName, long offeredCsn) {
    NodeReport report = reportsByNode.get(nodeName);
    return report != null && report.getOfferedCsn() == offeredCsn;
  }

  /** Returns the generation of the node's last report, or -1 if it has none. */
  int getReportedGeneration(String nodeName) {
    NodeReport report = reportsByNode.get(nodeName);
    return report == null ? -1 : Histories.getGeneration(report.getOfferedCsn());
  }

  boolean isFollowing(String nodeName) {
    return followingNodes.contains(nodeName);
  }

  /** Returns whether a replay without the reports of {@code incompleteSets} may hold the set. */
  boolean mayBeHeld(String replicaSet, Set<String> incompleteSets) {
    return incompleteSets.contains(replicaSet) || (!incompleteSets.isEmpty() && hasDependentReport);
  }

  /** Returns the replica sets of {@code sites} from whose nodes another report is due. */
  Set<String> listIncompleteSets(List<SiteRecord> sites) {
    Set<String> incompleteSets = new TreeSet<>();
    sites.stream()
        .collect(Collectors.groupingBy(SiteRecord::replicaSet))
        .forEach(
            (replicaSet, members) -> {
              if (!isComplete(members)) {
                incompleteSets.add(replicaSet);
              }
            });
    return incompleteSets;
  }

  /** {@code expectedSites} has the {@code activeSites}, and the retired ones that may report. */
  NotePlacement createNotePlacement(List<SiteRecord> activeSites, List<SiteRecord> expectedSites) {
    Set<String> retiredSets = new TreeSet<>();
    Set<String> unreportedSets = new TreeSet<>();
    for (SiteRecord site : expectedSites) {
      List<NodeReport> reports =
          site.nodes().stream().map(reportsByNode::get).filter(Objects::nonNull).toList();
      if (reports.isEmpty()) {
        unreportedSets.add(site.replicaSet());
      } else if (reports.stream().anyMatch(NodeReport::getRetired)) {
        retiredSets.add(site.replicaSet());
      }
    }
    return new NotePlacement(activeSites, retiredSets, unreportedSets);
  }

  private boolean isComplete(List<SiteRecord> members) {
    List<String> nodes =
        members.stream()
            .flatMap(site -> site.nodes().stream())
            .filter(node -> !followingNodes.contains(node))
            .toList();
    if (!reportsByNode.keySet().containsAll(nodes)) {
      return false;
    }
    List<NodeReport> reports =
        nodes.stream().map(node -> Objects.requireNonNull(reportsByNode.get(node))).toList();
    return reports.stream()
        .filter(NodeReport::getHasTentativeWrites)
        .noneMatch(report -> reports.stream().anyMatch(other -> isBehind(report, other)));
  }

  /** The node that is behind catches up, learns verdicts of its writes, and reports again. */
  private static boolean isBehind(NodeReport report, NodeReport other) {
    return report.getOfferedCsn() < other.getOfferedCsn()
        && Histories.getGeneration(report.getOfferedCsn())
            == Histories.getGeneration(other.getOfferedCsn());
  }
}
