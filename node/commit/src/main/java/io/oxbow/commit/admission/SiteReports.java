package io.oxbow.commit.admission;

import io.oxbow.engine.Catalog;
import io.oxbow.engine.SiteRecord;
import io.oxbow.replication.wire.SiteReport;
import io.oxbow.runtime.Clock;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** What each site last told this member while it led. Owned by the main loop. */
public final class SiteReports {
  /** The weight of the newest interval in a site's drain rate. */
  private static final double RATE_WEIGHT = 0.5;

  private static final long MIN_RATE_INTERVAL_MILLIS = 100;

  /**
   * A site's last report.
   *
   * @param receiveMillis monotonic time
   * @param drainPerSecond how fast the site's backlog shrinks
   */
  public record Entry(
      BooleanSupplier isUploadOpen,
      SiteReport report,
      long receiveMillis,
      boolean backlogged,
      double drainPerSecond) {}

  private final Clock clock;
  private final Map<String, Entry> entriesBySite = new HashMap<>();

  SiteReports(Clock clock) {
    this.clock = clock;
  }

  public @Nullable Entry findEntry(String site) {
    return entriesBySite.get(site);
  }

  /** Returns a CSN that every site of {@code replicaSet} is known to hold. */
  public long getHeldCsn(Catalog catalog, String replicaSet) {
    long csn = Long.MAX_VALUE;
    for (SiteRecord site : catalog.getReplicaSetMembers(replicaSet)) {
      Entry entry = entriesBySite.get(site.name());
      csn = Math.min(csn, entry == null ? 0 : entry.report().getCsn());
    }
    return csn;
  }

  void recordReport(
      String site, SiteReport report, boolean backlogged, BooleanSupplier isUploadOpen) {
    long nowMillis = clock.getMonotonicMillis();
    Entry previous = entriesBySite.get(site);
    double rate = previous == null ? 0 : previous.drainPerSecond();
    if (previous != null && nowMillis - previous.receiveMillis() >= MIN_RATE_INTERVAL_MILLIS) {
      double drainedCount = previous.report().getTentativeCount() - report.getTentativeCount();
      double latest = Math.max(0, drainedCount * 1000 / (nowMillis - previous.receiveMillis()));
      rate = rate == 0 ? latest : RATE_WEIGHT * latest + (1 - RATE_WEIGHT) * rate;
    }
    entriesBySite.put(site, new Entry(isUploadOpen, report, nowMillis, backlogged, rate));
  }
}
