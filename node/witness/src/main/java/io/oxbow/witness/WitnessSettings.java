package io.oxbow.witness;

import static io.oxbow.runtime.SettingRanges.checkRange;

import io.oxbow.runtime.Setting;
import io.oxbow.storage.Disk;

/**
 * The settings of a witness.
 *
 * @param maxLogBytes the size at which it stops acknowledging; -1 for nine tenths of its disk
 * @param segmentBytes the size of a log file, which is the unit of truncation
 */
public record WitnessSettings(
    @Setting("witness.max_log_bytes") long maxLogBytes,
    @Setting("witness.segment_bytes") int segmentBytes) {
  public static final WitnessSettings DEFAULTS =
      new WitnessSettings(Disk.SIZE_FROM_CAPACITY, 128 << 20);

  public WitnessSettings {
    checkRange("witness.segment_bytes", segmentBytes, 1 << 10, 1 << 30);
    if (maxLogBytes != Disk.SIZE_FROM_CAPACITY) {
      checkRange("witness.max_log_bytes", maxLogBytes, 1 << 12, Long.MAX_VALUE);
    }
  }

  long getMaxLogBytes(Disk disk) {
    return maxLogBytes == Disk.SIZE_FROM_CAPACITY ? disk.getCapacityBytes() / 10 * 9 : maxLogBytes;
  }

  /** A full log must have several segments, because the last one is never deleted. */
  long getSegmentBytes(Disk disk) {
    return Math.min(segmentBytes, getMaxLogBytes(disk) / 4);
  }
}
