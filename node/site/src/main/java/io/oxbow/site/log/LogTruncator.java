package io.oxbow.site.log;

import io.oxbow.replication.wire.Position;
import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.ByteWriter;
import io.oxbow.storage.DamagedDataException;
import io.oxbow.storage.Disk;
import io.oxbow.storage.SegmentLog;
import java.util.concurrent.Executor;

/**
 * Deletes log segments whose content is committed through {@code csn}, after durably recording that
 * CSN. Damage can pass for a torn tail and take the committed state back. Without the record, the
 * node would then serve a view that lacks the deleted writes but has their successors.
 *
 * @param csn durable in the store or the commit log
 */
public record LogTruncator(
    Disk disk,
    Executor storeLoop,
    SegmentLog tail,
    RetainedWrites retained,
    long historyId,
    long csn) {
  /** A repair deletes it with the commit log. */
  private static final String FILE = LogDirectories.COMMIT_LOG_DIRECTORY + "/truncation-csn";

  private static final int FORMAT_VERSION = 1;

  private record Truncation(long historyId, long csn) {}

  /** Throws {@link DamagedDataException} if {@code recovered} precedes a recorded truncation. */
  public static void checkRecoveredPosition(Disk disk, Position recovered) {
    Truncation last = readLastTruncation(disk);
    // A store that has lost everything names no history.
    boolean isSameHistory =
        recovered.getHistoryId() == last.historyId() || recovered.getHistoryId() == 0;
    if (isSameHistory && recovered.getCsn() < last.csn()) {
      throw new DamagedDataException(
          "the committed state ends at CSN %d, but the logs were truncated at CSN %d"
              .formatted(recovered.getCsn(), last.csn()));
    }
  }

  /** Returns the CSN by which all truncated entries had committed, or 0 without a record. */
  public static long readTruncationCsn(Disk disk) {
    return readLastTruncation(disk).csn();
  }

  private static Truncation readLastTruncation(Disk disk) {
    byte[] stored = disk.readSmallFile(FILE, FORMAT_VERSION);
    if (stored == null) {
      return new Truncation(0, 0);
    }
    ByteReader input = new ByteReader(stored);
    return new Truncation(input.readLong(), input.readVarint());
  }

  /** Deletes the segments of {@code log} below {@code position}, on the store's loop. */
  void truncatePrefix(SegmentLog log, long position) {
    storeLoop.execute(
        () -> {
          if (log.hasSegmentBelow(position) && !retained.isPinned()) {
            ByteWriter output = new ByteWriter(32);
            output.writeLong(historyId);
            output.writeVarint(csn);
            disk.replaceSmallFile(FILE, FORMAT_VERSION, output.toByteArray());
            if (log.equals(tail)) {
              retained.retainSegments(log, position, csn);
              TailStart.recordPosition(disk, position);
            }
            log.truncatePrefix(position);
          }
        });
  }
}
