package io.oxbow.bench.commit;

import io.oxbow.bench.workload.WorkloadShape;
import java.time.Duration;

/**
 * The sizes of one run.
 *
 * @param shape of the sites that run the mix of freight procedures, as live sites always do
 * @param siteCount sites that upload a backlog
 * @param writeCount the writes of all backlogs together
 * @param stormCount the backlogs are built and drained in this many equal parts
 * @param keyCount the stock records of {@code RESERVATIONS} and {@code COLD}
 * @param skuBytes their SKUs are padded to this length with incompressible characters
 * @param liveSiteCount further sites without a backlog, whose verdict latency is measured
 * @param liveWritesPerSecond the rate of each live site
 * @param outage how long the live load runs between building the backlogs and draining them
 * @param isTruncated whether the outage then goes on until the sites are behind every member's log
 * @param readsLog whether reads of the write log are measured after the drain
 * @param measuresTransfers whether a backup, a restore and a rebuild are measured after the drain
 */
public record CommitPlan(
    Workload workload,
    WorkloadShape shape,
    int siteCount,
    int writeCount,
    int stormCount,
    int keyCount,
    int skuBytes,
    int liveSiteCount,
    int liveWritesPerSecond,
    UplinkShape uplink,
    Duration outage,
    boolean isTruncated,
    boolean readsLog,
    boolean measuresTransfers,
    DrainPlan drain) {
  private static final int MAX_SKU_BYTES = 128;

  /** What the backlogs consist of. */
  public enum Workload {
    /** Conditional stock reservations over keys that follow Zipf 0.99, each key at one site. */
    RESERVATIONS,
    /** The standard mix of freight procedures, with shared partitions. */
    STANDARD,
    /** The same mix with large records, writes that span partitions, and headquarters' writes. */
    WAREHOUSE,
    /** Only the warehouse workload's moves within a site, 2% of them from a wrong location. */
    MOVES,
    /** Reservations over uniform keys, so that caches smaller than the data do not help. */
    COLD
  }

  public CommitPlan {
    if (siteCount < 1 || writeCount < siteCount || keyCount < siteCount) {
      throw new IllegalArgumentException(
          "siteCount %d must be positive, and at most writeCount %d and keyCount %d"
              .formatted(siteCount, writeCount, keyCount));
    }
    if (stormCount < 1 || stormCount > writeCount / siteCount) {
      throw new IllegalArgumentException(
          "stormCount is %d, expected 1 to %d".formatted(stormCount, writeCount / siteCount));
    }
    if (skuBytes < 0 || skuBytes > MAX_SKU_BYTES) {
      throw new IllegalArgumentException(
          "skuBytes is %d, expected 0 to %d".formatted(skuBytes, MAX_SKU_BYTES));
    }
    if (liveSiteCount < 0 || liveWritesPerSecond < 0) {
      throw new IllegalArgumentException(
          "liveSiteCount %d and liveWritesPerSecond %d must not be negative"
              .formatted(liveSiteCount, liveWritesPerSecond));
    }
  }

  int getTotalSiteCount() {
    return siteCount + liveSiteCount;
  }
}
