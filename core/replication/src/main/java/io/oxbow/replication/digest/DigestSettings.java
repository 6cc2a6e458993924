package io.oxbow.replication.digest;

import static io.oxbow.runtime.SettingRanges.checkRange;

import io.oxbow.runtime.Setting;

/**
 * The pace of the comparison between replicas.
 *
 * @param intervalMillis the mean time between a node's comparisons, unless a pass over its records
 *     would then take over a week
 * @param rangeBytes the records that one comparison reads on each side
 */
public record DigestSettings(
    @Setting("digest.interval_millis") long intervalMillis,
    @Setting("digest.range_bytes") int rangeBytes) {
  public static final DigestSettings DEFAULTS = new DigestSettings(30_000, 512 << 10);

  private static final long PASS_MILLIS = 7 * 86_400_000L;

  public DigestSettings {
    checkRange("digest.interval_millis", intervalMillis, 1, Integer.MAX_VALUE);
    checkRange("digest.range_bytes", rangeBytes, 1, 16 << 20);
  }

  /**
   * Returns the time that a comparison of {@code comparedCount} records, out of {@code
   * storedCount}, may take in a pass. Counts, unlike file sizes, do not depend on compression.
   */
  public long getShareMillis(long comparedCount, long storedCount) {
    return storedCount == 0
        ? intervalMillis
        : Math.min(intervalMillis, PASS_MILLIS * comparedCount / storedCount);
  }
}
