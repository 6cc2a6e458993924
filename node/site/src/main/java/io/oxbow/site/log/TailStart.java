package io.oxbow.site.log;

import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.ByteWriter;
import io.oxbow.storage.DamagedDataException;
import io.oxbow.storage.Disk;
import io.oxbow.storage.LogPrefixReader;

/**
 * Records the position below which the tentative log's segments may have been deleted. Without it,
 * a lost oldest segment passes for a truncation. The node would then upload the later entries, and
 * the committed vector would cover the lost ones, so the peers would drop their copies too.
 */
public final class TailStart {
  private static final String FILE = LogDirectories.TAIL_DIRECTORY + "/start-position";
  private static final int FORMAT_VERSION = 1;

  private TailStart() {}

  /** Call it before deleting the segments below {@code position}. It blocks on the disk. */
  public static void recordPosition(Disk disk, long position) {
    ByteWriter output = new ByteWriter(Long.BYTES);
    output.writeLong(position);
    disk.replaceSmallFile(FILE, FORMAT_VERSION, output.toByteArray());
  }

  /** Returns false also if there is no readable record, as in a directory of release 0.1.0. */
  public static boolean hasLostSegment(Disk disk) {
    try (LogPrefixReader log = new LogPrefixReader(disk, LogDirectories.TAIL_DIRECTORY)) {
      byte[] stored = disk.readSmallFile(FILE, FORMAT_VERSION);
      return stored != null
          && (!log.hasSegments() || log.getPosition() > new ByteReader(stored).readLong());
    } catch (DamagedDataException _) {
      return false;
    }
  }
}
