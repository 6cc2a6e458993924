package io.oxbow.replication.digest;

/**
 * The pace of the comparison between replicas.
 *
 * @param intervalMillis the mean time between a node's comparisons
 * @param rangeBytes the records that one comparison reads on each side
 */
public record DigestSettings(long intervalMillis, int rangeBytes) {
  public static final DigestSettings DEFAULTS = new DigestSettings(30_000, 512 << 10);

  public DigestSettings {
    if (intervalMillis < 1 || intervalMillis > Integer.MAX_VALUE) {
      throw new IllegalArgumentException(
          "digest.interval_millis must be from 1 to 2147483647, but is " + intervalMillis);
    }
    if (rangeBytes < 1 || rangeBytes > 16 << 20) {
      throw new IllegalArgumentException(
          "digest.range_bytes must be from 1 to 16777216, but is " + rangeBytes);
    }
  }
}
