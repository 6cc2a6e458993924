package io.oxbow.commit;

import io.oxbow.commit.admission.SiteReports;
import io.oxbow.commit.feed.FeedServer.SiteFeed;
import io.oxbow.consensus.LogStatus;
import io.oxbow.consensus.MemberHealth;
import io.oxbow.engine.Catalog;
import io.oxbow.engine.SiteRecord;
import io.oxbow.replication.wire.SiteReport;
import io.oxbow.runtime.Clock;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** Describes the group and the sites for operators; docs/commit-group.md lists the fields. */
final class FleetStatus {
  /** Sites report about once a second. */
  private static final long CONNECTED_REPORT_AGE_MILLIS = 3_500;

  private FleetStatus() {}

  static Map<String, Object> describeGroup(
      LogStatus status, MemberHealth health, long appliedIndex) {
    Map<String, Object> group = new LinkedHashMap<>();
    group.put("phase", status.phase().name().toLowerCase(Locale.ROOT));
    group.put("health", health.name().toLowerCase(Locale.ROOT));
    group.put("history_id", HexFormat.of().toHexDigits(status.historyId()));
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
      SiteReports.Entry entry = reports.findEntry(record.name());
      if (entry != null) {
        addReport(site, clock, entry);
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

  private static void addReport(Map<String, Object> site, Clock clock, SiteReports.Entry entry) {
    SiteReport report = entry.report();
    long ageMillis = clock.getMonotonicMillis() - entry.receiveMillis();
    // On a slow link, the next report waits behind the blocks that are arriving.
    boolean connected =
        ageMillis <= CONNECTED_REPORT_AGE_MILLIS || entry.isUploadOpen().getAsBoolean();
    site.put("connected", connected);
    site.put("report_age_ms", ageMillis);
    site.put("lane", entry.backlogged() ? "backlog" : "live");
    site.put("csn", report.getCsn());
    site.put("tentative_count", report.getTentativeCount());
    if (report.getOldestAcceptTimeMillis() > 0) {
      site.put(
          "backlog_age_ms",
          Math.max(0, clock.getWallClockMillis() - report.getOldestAcceptTimeMillis()));
    }
    if (connected && entry.backlogged() && entry.drainPerSecond() >= 1) {
      site.put(
          "drain_estimate_ms", (long) (report.getTentativeCount() * 1000 / entry.drainPerSecond()));
    }
  }
}
