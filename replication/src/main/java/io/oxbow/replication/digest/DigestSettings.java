package io.oxbow.replication.digest;

import static io.oxbow.runtime.SettingRanges.checkRange;

/**
 * The pace of the comparison between replicas.
 *
 * @param intervalMillis the mean time between a node's comparisons
 * @param rangeBytes the records that one comparison reads on each side
 */
public record DigestSettings(long intervalMillis, int rangeBytes) {
  public static final DigestSettings DEFAULTS = new DigestSettings(30_000, 512 << 10);

  public DigestSettings {
    checkRange("digest.interval_millis", intervalMillis, 1, Integer.MAX_VALUE);
    checkRange("digest.range_bytes", rangeBytes, 1, 16 << 20);
  }
}
