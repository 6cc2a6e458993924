package io.oxbow.commit.settings;

import static io.oxbow.runtime.SettingRanges.checkRange;

/**
 * The retention of the committed log, from which sites catch up.
 *
 * @param retentionBytes the oldest changes are truncated while the log is larger than this
 * @param retentionMillis changes are truncated once they are older than this
 * @param catchUpBytes bounds both the log that is held beyond its retention for connected sites,
 *     and the compacted changes that are kept for absent ones
 */
public record LogSettings(long retentionBytes, long retentionMillis, long catchUpBytes) {
  public static final LogSettings DEFAULTS = new LogSettings(16L << 30, 12 * 3_600_000L, 8L << 30);

  public LogSettings {
    checkRange("retentionBytes", retentionBytes, 0, Long.MAX_VALUE);
    checkRange("retentionMillis", retentionMillis, 0, Long.MAX_VALUE);
    checkRange("catchUpBytes", catchUpBytes, 0, Long.MAX_VALUE);
  }
}
