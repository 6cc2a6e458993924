package io.oxbow.commit.settings;

import static io.oxbow.runtime.SettingRanges.checkRange;

import io.oxbow.runtime.Setting;

/**
 * The scheduled backups, which the leader writes to the topology's {@code backup_directory}.
 *
 * @param intervalMillis the age of the newest backup at which the next is taken. It bounds what a
 *     restore replays. 0 turns the schedule off, for benchmarks: witnesses then never truncate
 * @param retainedCount how many backups are kept. Witnesses keep the log since the oldest
 */
public record BackupSettings(
    @Setting("backup.interval_millis") long intervalMillis,
    @Setting("backup.retained_count") int retainedCount) {
  public static final BackupSettings DEFAULTS = new BackupSettings(6 * 3_600_000L, 3);

  public BackupSettings {
    checkRange("backup.interval_millis", intervalMillis, 0, 365 * 86_400_000L);
    checkRange("backup.retained_count", retainedCount, 1, 1000);
  }
}
