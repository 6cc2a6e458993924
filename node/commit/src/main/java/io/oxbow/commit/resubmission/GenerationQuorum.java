package io.oxbow.commit.resubmission;

import io.oxbow.commit.admission.SiteReports;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.catalog.RestoreRecord;
import io.oxbow.engine.catalog.SiteRecord;
import io.oxbow.replication.wire.SiteNodeState;
import io.oxbow.replication.wire.SiteReport;
import io.oxbow.replication.wire.SiteSummary;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Decides whether the sites know the generation of an override. A restore without witnesses asks a
 * majority of the nodes of a majority of the replica sets, so the same quorum must know it.
 */
final class GenerationQuorum {
  private GenerationQuorum() {}

  /** {@code claimedNodes} cannot follow the override yet, and have recorded its generation. */
  static boolean hasQuorum(
      Catalog catalog, RestoreRecord override, SiteReports reports, Set<String> claimedNodes) {
    List<String> sets = catalog.getSites().stream().map(SiteRecord::replicaSet).distinct().toList();
    long recordingCount =
        sets.stream()
            .map(catalog::getReplicaSetMembers)
            .filter(sites -> hasMajority(sites, override, reports, claimedNodes))
            .count();
    return sets.isEmpty() || recordingCount > sets.size() / 2;
  }

  private static boolean hasMajority(
      List<SiteRecord> sites,
      RestoreRecord override,
      SiteReports reports,
      Set<String> claimedNodes) {
    Set<String> nodes = new HashSet<>();
    Set<String> recordingNodes = new HashSet<>(claimedNodes);
    for (SiteRecord site : sites) {
      nodes.addAll(site.nodes());
      SiteSummary summary = reports.findSummary(site.name());
      SiteReport report = summary == null ? SiteReport.getDefaultInstance() : summary.getReport();
      for (SiteNodeState node : report.getNodesList()) {
        // Release 0.1.0 registered a site without its nodes.
        nodes.add(node.getName());
        // A node takes the history's id before its disk has the start record.
        if (node.getHistoryId() == override.historyId()
            && report.getCsn() >= override.getStartCsn()) {
          recordingNodes.add(node.getName());
        }
      }
    }
    recordingNodes.retainAll(nodes);
    return recordingNodes.size() > nodes.size() / 2;
  }
}
