package io.oxbow.storage;

import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * Reads a possibly damaged {@link SegmentLog} up to its first invalid, unreadable or missing
 * record, and changes nothing. It ignores segment headers, because a record's checksum covers its
 * position. One thread at a time uses it.
 */
public final class LogPrefixReader implements AutoCloseable {
  /** Reading further ahead could meet a bad sector, and lose the records before it. */
  private static final int READ_AHEAD_BYTES = Segment.RECORD_HEADER_BYTES;

  private final Disk disk;
  private final String directory;
  private final ArrayDeque<String> segmentNames = new ArrayDeque<>();
  private final SegmentReader reader = new SegmentReader(READ_AHEAD_BYTES);
  private @Nullable Segment segment;
  private long position;

  public LogPrefixReader(Disk disk, String directory) {
    this.disk = disk;
    this.directory = directory;
    disk.listFiles(directory).stream().filter(SegmentLog::isSegmentName).forEach(segmentNames::add);
    position = segmentNames.isEmpty() ? 0 : SegmentLog.parseStartPosition(segmentNames.getFirst());
  }

  public boolean hasSegments() {
    return segment != null || !segmentNames.isEmpty();
  }

  /** Returns the position of the next record. */
  public long getPosition() {
    return position;
  }

  /** Returns the next record, or null at the end of the readable prefix. */
  public byte @Nullable [] readNext() {
    if (!segmentNames.isEmpty()
        && SegmentLog.parseStartPosition(segmentNames.getFirst()) == position) {
      close();
      segment = Segment.open(disk, directory + "/" + segmentNames.removeFirst(), position);
      segment.extendToFileEnd(
          segmentNames.isEmpty()
              ? Long.MAX_VALUE
              : SegmentLog.parseStartPosition(segmentNames.getFirst()));
    }
    byte[] record;
    try {
      record = segment == null ? null : reader.readRecord(segment, position);
    } catch (DamagedDataException _) {
      return null;
    }
    if (record != null) {
      position = SegmentLog.getNextPosition(position, record);
    }
    return record;
  }

  @Override
  public void close() {
    if (segment != null) {
      segment.close();
      segment = null;
    }
  }
}
