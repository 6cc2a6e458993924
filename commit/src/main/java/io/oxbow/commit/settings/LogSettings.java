package io.oxbow.commit.settings;

import static io.oxbow.runtime.SettingRanges.checkRange;

/**
 * The retention of the committed log, from which sites catch up. It never waits for a site.
 *
 * @param retentionBytes the oldest changes are truncated while the log is larger than this
 * @param retentionMillis changes are truncated once they are older than this
 */
public record LogSettings(long retentionBytes, long retentionMillis) {
  public static final LogSettings DEFAULTS = new LogSettings(16L << 30, 12 * 3_600_000L);

  public LogSettings {
    checkRange("retentionBytes", retentionBytes, 0, Long.MAX_VALUE);
    checkRange("retentionMillis", retentionMillis, 0, Long.MAX_VALUE);
  }
}
