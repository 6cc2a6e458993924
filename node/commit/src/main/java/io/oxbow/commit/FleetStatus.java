package io.oxbow.commit;

import io.oxbow.commit.admission.SiteReports;
import io.oxbow.commit.feed.FeedServer.SiteFeed;
import io.oxbow.consensus.LogStatus;
import io.oxbow.consensus.MemberHealth;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.catalog.FeatureVersion;
import io.oxbow.engine.catalog.Restriction;
import io.oxbow.engine.catalog.SiteRecord;
import io.oxbow.replication.wire.SiteNodeState;
import io.oxbow.replication.wire.SiteReport;
import io.oxbow.replication.wire.SiteSummary;
import io.oxbow.runtime.Clock;
import io.oxbow.runtime.Metrics;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;

/**
 * Describes the group and the sites for operators; docs/internals/commit-group.md lists the fields.
 */
final class FleetStatus {
  private FleetStatus() {}

  static Map<String, Object> describeGroup(
      LogStatus status, MemberHealth health, long historyId, long appliedIndex) {
    Map<String, Object> group = new LinkedHashMap<>();
    group.put("phase", status.phase().name().toLowerCase(Locale.ROOT));
    group.put("health", health.name().toLowerCase(Locale.ROOT));
    group.put("history_id", HexFormat.of().toHexDigits(historyId));
    group.put("term", status.term());
    if (status.leader() != null) {
      group.put("leader", status.leader());
    }
    group.put("voters", status.voters());
    group.put("learners", status.learners());
    group.put("first_index", status.firstIndex());
    group.put("commit_index", status.commitIndex());
    group.put("applied_index", appliedIndex);
    group.put("log_bytes", status.retainedBytes());
    return group;
  }

  static Map<String, Object> describeUpgrade(Catalog catalog) {
    return Map.of(
        "feature_version",
        catalog.getFeatureVersion(),
        "supported_feature_version",
        FeatureVersion.CURRENT);
  }

  static List<Map<String, Object>> describeRestrictions(Catalog catalog) {
    return catalog.getRestrictions().listActive().stream().map(Restriction::describe).toList();
  }

  static List<Map<String, Object>> describeSites(
      Clock clock,
      Catalog catalog,
      SiteReports reports,
      Map<String, SiteFeed> feeds,
      SealMonitor seals) {
    List<Map<String, Object>> sites = new ArrayList<>();
    for (SiteRecord record : catalog.getSites()) {
      Map<String, Object> site = new LinkedHashMap<>();
      site.put("name", record.name());
      site.put("replica_set", record.replicaSet());
      site.put("connected", false);
      SiteSummary summary = reports.findSummary(record.name());
      if (summary != null) {
        addSummary(site, clock, summary);
      } else {
        site.put(
            "nodes",
            record.nodes().stream()
                .map(name -> describeNode(SiteNodeState.newBuilder().setName(name).build()))
                .toList());
      }
      SiteFeed feed = feeds.get(record.name());
      if (feed != null) {
        site.put("feed_csn", feed.acknowledgedCsn());
        if (feed.snapshotBytes() >= 0) {
          site.put("snapshot_bytes", feed.snapshotBytes());
        }
      }
      site.compute(
          "pending_seal", (_, _) -> seals.describePendingSeal(catalog, record.replicaSet()));
      sites.add(site);
    }
    return sites;
  }

  /** Registers gauges with a {@code site} label, for each site that has reported. */
  static void registerSiteGauges(Metrics metrics, Supplier<Catalog> catalog, SiteReports reports) {
    record Gauge(String name, String description, ToDoubleFunction<SiteSummary> value) {}
    for (Gauge gauge :
        List.of(
            new Gauge(
                "connected", "1 if the site has an upload", site -> site.getConnected() ? 1 : 0),
            new Gauge("backlog_writes", "The site's tentative_count", SiteSummary::getBacklogCount),
            new Gauge(
                "report_age_seconds",
                "The time since the site was heard",
                site -> site.getAgeMillis() / 1e3),
            new Gauge(
                "upload_delay_seconds",
                "The wait of a block on the uplink",
                site -> site.getReport().getUploadDelayMillis() / 1e3),
            new Gauge(
                "upload_bytes_per_second",
                "The rate of arriving blocks",
                SiteSummary::getUploadBytesPerSecond))) {
      metrics.registerGauges(
          "commit_site_" + gauge.name(),
          gauge.description(),
          "site",
          () ->
              catalog.get().getSites().stream()
                  .map(site -> reports.findSummary(site.name()))
                  .filter(Objects::nonNull)
                  .collect(Collectors.toMap(SiteSummary::getSite, gauge.value()::applyAsDouble)));
    }
  }

  private static void addSummary(Map<String, Object> site, Clock clock, SiteSummary summary) {
    SiteReport report = summary.getReport();
    site.put("connected", summary.getConnected());
    site.put("report_age_ms", summary.getAgeMillis());
    site.put("lane", summary.getInBacklogLane() ? "backlog" : "live");
    site.put("csn", report.getCsn());
    site.put("tentative_count", summary.getBacklogCount());
    site.put("verdict_wait_ms", report.getVerdictWaitMillis());
    site.put("upload_delay_ms", report.getUploadDelayMillis());
    site.put("upload_bytes_per_second", summary.getUploadBytesPerSecond());
    if (report.getOldestAcceptTimeMillis() > 0) {
      site.put(
          "backlog_age_ms",
          Math.max(0, clock.getWallClockMillis() - report.getOldestAcceptTimeMillis()));
    }
    if (summary.hasDrainEstimateMillis()) {
      site.put("drain_estimate_ms", summary.getDrainEstimateMillis());
    }
    site.put("nodes", report.getNodesList().stream().map(FleetStatus::describeNode).toList());
  }

  private static Map<String, Object> describeNode(SiteNodeState report) {
    Map<String, Object> node = new LinkedHashMap<>();
    node.put("name", report.getName());
    node.put("ready", report.getReady());
    if (!report.getSoftwareVersion().isEmpty()) {
      node.put("software_version", report.getSoftwareVersion());
      node.put("feature_version", Math.max(FeatureVersion.RELEASE_0_6, report.getFeatureVersion()));
    }
    return node;
  }
}
