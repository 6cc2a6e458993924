package io.oxbow.commit.settings;

import static io.oxbow.runtime.SettingRanges.checkRange;

import io.oxbow.runtime.Setting;
import io.oxbow.storage.Disk;

/**
 * The retention of the committed log, from which sites catch up. Either size may be {@link
 * Disk#SIZE_FROM_CAPACITY}.
 *
 * @param retentionBytes the oldest changes are truncated while the log is larger than this
 * @param retentionMillis changes are truncated once they are older than this
 * @param catchUpBytes bounds both the log that is held beyond its retention for connected sites,
 *     and the compacted changes that are kept for absent ones
 */
public record LogSettings(
    @Setting("log.retention_bytes") long retentionBytes,
    @Setting("log.retention_millis") long retentionMillis,
    @Setting("log.catch_up_bytes") long catchUpBytes) {
  public static final LogSettings DEFAULTS =
      new LogSettings(Disk.SIZE_FROM_CAPACITY, 48 * 3_600_000L, Disk.SIZE_FROM_CAPACITY);

  private static final long SMALL_DISK_RETENTION_BYTES = 16L << 30;

  public LogSettings {
    checkRange("log.retention_bytes", retentionBytes, Disk.SIZE_FROM_CAPACITY, Long.MAX_VALUE);
    checkRange("log.retention_millis", retentionMillis, 0, Long.MAX_VALUE);
    checkRange("log.catch_up_bytes", catchUpBytes, Disk.SIZE_FROM_CAPACITY, Long.MAX_VALUE);
  }

  /** Returns these settings with the sizes for a disk of {@code capacityBytes} filled in. */
  public LogSettings deriveSizes(long capacityBytes) {
    long derivedBytes =
        Math.clamp(SMALL_DISK_RETENTION_BYTES, capacityBytes / 16, capacityBytes / 4);
    return new LogSettings(
        retentionBytes == Disk.SIZE_FROM_CAPACITY ? derivedBytes : retentionBytes,
        retentionMillis,
        catchUpBytes == Disk.SIZE_FROM_CAPACITY ? derivedBytes / 4 : catchUpBytes);
  }
}
