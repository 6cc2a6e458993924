package io.oxbow.commit.settings;

import static io.oxbow.runtime.SettingRanges.checkRange;

import io.oxbow.runtime.Setting;
import io.oxbow.storage.Disk;

/**
 * The write log. Its retention does not affect that of verdicts, which move to the store before
 * their part of the log is truncated.
 *
 * @param retentionBytes the oldest writes are truncated while the log is larger than this, which
 *     may be {@link Disk#SIZE_FROM_CAPACITY}
 * @param retentionMillis writes are truncated once they are older than this
 * @param minRunBytes a verdict run of this size is stored as a reference to the log. A smaller run
 *     would save little beside its key, and would make each read of it decode a record of the log
 * @param archiveDirectory an existing directory, on the same storage at every member, to which the
 *     log is copied continuously, so that a restore loses seconds in place of everything since the
 *     backup. It is empty, and archiving off, because only the operator knows storage that outlives
 *     the members. Set it in production (journal/write-log.md)
 */
public record WriteLogSettings(
    @Setting("write_log.retention_bytes") long retentionBytes,
    @Setting("write_log.retention_millis") long retentionMillis,
    @Setting("write_log.min_run_bytes") int minRunBytes,
    @Setting("write_log.archive_directory") String archiveDirectory) {
  public static final WriteLogSettings DEFAULTS =
      new WriteLogSettings(Disk.SIZE_FROM_CAPACITY, 14 * 86_400_000L, 512);

  private static final long MIN_DERIVED_BYTES = 64L << 30;

  /** Settings without an archive. */
  public WriteLogSettings(long retentionBytes, long retentionMillis, int minRunBytes) {
    this(retentionBytes, retentionMillis, minRunBytes, "");
  }

  public WriteLogSettings {
    checkRange(
        "write_log.retention_bytes", retentionBytes, Disk.SIZE_FROM_CAPACITY, Long.MAX_VALUE);
    checkRange("write_log.retention_millis", retentionMillis, 0, Long.MAX_VALUE);
    checkRange("write_log.min_run_bytes", minRunBytes, 0, Integer.MAX_VALUE);
  }

  /** An eighth of the disk for 2 TB of records holds a day at peak, for a member that is away. */
  public long deriveRetentionBytes(long capacityBytes) {
    return retentionBytes == Disk.SIZE_FROM_CAPACITY
        ? Math.max(MIN_DERIVED_BYTES, capacityBytes / 8)
        : retentionBytes;
  }
}
