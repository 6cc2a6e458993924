package io.oxbow.commit.admission;

import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.catalog.SiteRecord;
import io.oxbow.replication.wire.FeedReport;
import io.oxbow.replication.wire.SiteReport;
import io.oxbow.replication.wire.SiteSummary;
import io.oxbow.runtime.Clock;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The last report of each site. The leader receives the reports and relays summaries to the other
 * members, so a new leader still knows the sites that were cut off before its term. Owned by the
 * main loop.
 */
public final class SiteReports {
  /** Sites report, and the leader relays, about once a second. */
  private static final long MAX_CONNECTED_AGE_MILLIS = 3_500;

  private static final long RATE_INTERVAL_MILLIS = 5_000;

  private sealed interface Entry {
    SiteSummary summarize(long nowMillis);
  }

  /** A site whose upload has reached this member as the leader. */
  private static final class DirectEntry implements Entry {
    private final String site;
    private final MemberSession.Upload upload;
    private final DrainEstimator estimator = new DrainEstimator();
    private SiteReport report = SiteReport.getDefaultInstance();
    private long receiveMillis;

    /** Until then, the upload's own reports are older than one that came over a feed link. */
    private long feedReportExpiryMillis = Long.MIN_VALUE;

    private boolean isFeedReport;
    private long rateStartMillis;
    private long rateStartBytes;
    private long bytesPerSecond;

    DirectEntry(String site, MemberSession.Upload upload, long nowMillis) {
      rateStartMillis = nowMillis;
      rateStartBytes = upload.getArrivedBytes();
      this.site = site;
      this.upload = upload;
    }

    void recordArrival(long nowMillis) {
      receiveMillis = nowMillis;
      estimator.recordCount(nowMillis, getBacklogCount());
      // While a feed report shows a block in transit, the interval ends only with that block.
      if (nowMillis - rateStartMillis >= RATE_INTERVAL_MILLIS
          && (!isFeedReport || upload.getArrivedBytes() > rateStartBytes)) {
        bytesPerSecond =
            1_000 * (upload.getArrivedBytes() - rateStartBytes) / (nowMillis - rateStartMillis);
        rateStartMillis = nowMillis;
        rateStartBytes = upload.getArrivedBytes();
      }
    }

    private long getBacklogCount() {
      return isFeedReport ? upload.getExactBacklogCount(report) : upload.getBacklogCount(report);
    }

    @Override
    public SiteSummary summarize(long nowMillis) {
      long ageMillis = nowMillis - receiveMillis;
      // On a slow link, one block can take longer than the limit.
      boolean isConnected = ageMillis <= MAX_CONNECTED_AGE_MILLIS || upload.isResponsive();
      SiteSummary.Builder summary =
          SiteSummary.newBuilder()
              .setSite(site)
              .setReport(report)
              .setAgeMillis(ageMillis)
              .setConnected(isConnected)
              .setInBacklogLane(upload.getBacklogWriteCount() > 0)
              .setUploadBytesPerSecond(isConnected ? bytesPerSecond : 0)
              .setBacklogCount(getBacklogCount());
      if (isConnected && upload.isDraining()) {
        upload
            .limitDrainEstimate(estimator.estimateMillis(nowMillis))
            .ifPresent(summary::setDrainEstimateMillis);
      }
      return summary.build();
    }
  }

  private record RelayedEntry(SiteSummary summary, long receiveMillis) implements Entry {
    @Override
    public SiteSummary summarize(long nowMillis) {
      long elapsedMillis = nowMillis - receiveMillis;
      SiteSummary.Builder aged =
          summary.toBuilder().setAgeMillis(summary.getAgeMillis() + elapsedMillis);
      if (elapsedMillis > MAX_CONNECTED_AGE_MILLIS) {
        aged.setConnected(false).clearUploadBytesPerSecond().clearDrainEstimateMillis();
      }
      return aged.build();
    }
  }

  private final Clock clock;
  private final Map<String, Entry> entriesBySite = new TreeMap<>();

  SiteReports(Clock clock) {
    this.clock = clock;
  }

  public @Nullable SiteSummary findSummary(String site) {
    Entry entry = entriesBySite.get(site);
    return entry == null ? null : entry.summarize(clock.getMonotonicMillis());
  }

  /** Returns a CSN that every site of {@code replicaSet} is known to hold. */
  public long getHeldCsn(Catalog catalog, String replicaSet) {
    long csn = Long.MAX_VALUE;
    for (SiteRecord site : catalog.getReplicaSetMembers(replicaSet)) {
      SiteSummary summary = findSummary(site.name());
      csn = Math.min(csn, summary == null ? 0 : summary.getReport().getCsn());
    }
    return csn;
  }

  List<SiteSummary> listSummaries() {
    long nowMillis = clock.getMonotonicMillis();
    return entriesBySite.values().stream().map(entry -> entry.summarize(nowMillis)).toList();
  }

  void recordSummaries(List<SiteSummary> summaries) {
    for (SiteSummary summary : summaries) {
      entriesBySite.put(summary.getSite(), new RelayedEntry(summary, clock.getMonotonicMillis()));
    }
  }

  void recordReport(String site, MemberSession.Upload upload, SiteReport report) {
    long nowMillis = clock.getMonotonicMillis();
    DirectEntry entry =
        entriesBySite.get(site) instanceof DirectEntry current && current.upload.equals(upload)
            ? current
            : new DirectEntry(site, upload, nowMillis);
    if (nowMillis >= entry.feedReportExpiryMillis) {
      entry.report = report;
      entry.isFeedReport = false;
    }
    entry.recordArrival(nowMillis);
    entriesBySite.put(site, entry);
  }

  void recordFeedReport(FeedReport received) {
    if (entriesBySite.get(received.getSite()) instanceof DirectEntry entry
        && entry.upload.isOpen()
        && entry.upload.getNodeName().equals(received.getNodeName())) {
      long nowMillis = clock.getMonotonicMillis();
      entry.report = received.getReport();
      entry.isFeedReport = true;
      entry.feedReportExpiryMillis = nowMillis + MAX_CONNECTED_AGE_MILLIS;
      entry.recordArrival(nowMillis);
    }
  }

  void recordBacklogBlock(String site, MemberSession.Upload upload) {
    Entry entry = entriesBySite.get(site);
    if (entry instanceof DirectEntry direct && direct.upload.equals(upload)) {
      direct.recordArrival(clock.getMonotonicMillis());
    } else if (entry != null) {
      // The upload has outlasted a leader, and its next report may be minutes away.
      recordReport(site, upload, entry.summarize(clock.getMonotonicMillis()).getReport());
    }
  }
}
