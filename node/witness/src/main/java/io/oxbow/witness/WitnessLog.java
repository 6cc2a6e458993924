package io.oxbow.witness;

import com.google.protobuf.UnsafeByteOperations;
import io.oxbow.runtime.ByteReader;
import io.oxbow.storage.DamagedDataException;
import io.oxbow.storage.Disk;
import io.oxbow.storage.SegmentLog;
import io.oxbow.storage.SegmentLogOptions;
import io.oxbow.witness.wire.Entry;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A witness's entries, in a segment log. A record is a version byte, the index and the term as 8
 * bytes each, and the command. Indexes grow, but may skip. A search reads the first records of a
 * few segments and then one segment, so neither the heap nor a start depends on the log's size.
 *
 * <p>The main loop appends. The synchronized methods block on the disk, and any loop may call them.
 */
final class WitnessLog {
  static final String DIRECTORY = "witness-log";

  private static final int FORMAT_VERSION = 1;
  private static final int COPY_BATCH_BYTES = 4 << 20;
  private static final int HEADER_BYTES = 1 + 2 * Long.BYTES;

  /** Where the last read ended, so that the next of a sequence needs no search. */
  static final class Bookmark {
    private @Nullable WitnessLog log;
    private long nextIndex;
    private long position;
    private long truncationCount = -1;
  }

  private final SegmentLog segments;
  private volatile long firstIndex;
  private volatile long lastIndex;
  private @Nullable Entry lastEntry;
  private long truncationCount;

  WitnessLog(Disk disk, String directory, long segmentBytes) {
    segments = SegmentLog.open(disk, directory, SegmentLogOptions.withSegmentBytes(segmentBytes));
    try {
      recoverEnds();
    } catch (RuntimeException e) {
      segments.close();
      throw e;
    }
  }

  SegmentLog getSegments() {
    return segments;
  }

  /** Returns 0 for an empty log. */
  long getFirstIndex() {
    return firstIndex;
  }

  /** Returns the last entry, synced or not; 0 for an empty log. */
  long getLastIndex() {
    return lastIndex;
  }

  @Nullable Entry getLastEntry() {
    return lastEntry;
  }

  void append(long index, Entry entry) {
    ByteBuffer record = ByteBuffer.allocate(HEADER_BYTES + entry.getCommand().size());
    record.put((byte) FORMAT_VERSION).putLong(index).putLong(entry.getTerm());
    entry.getCommand().copyTo(record);
    segments.append(record.array());
    if (lastIndex == 0) {
      firstIndex = index;
    }
    lastIndex = index;
    lastEntry = entry;
  }

  /** Returns consecutive synced entries from {@code startIndex}; none if the log lacks that one. */
  synchronized List<Entry> read(long startIndex, long maxIndex, int maxBytes, Bookmark bookmark) {
    List<Entry> entries = new ArrayList<>();
    if (startIndex < firstIndex || startIndex > lastIndex) {
      return entries;
    }
    boolean isBookmarked =
        equals(bookmark.log)
            && bookmark.nextIndex == startIndex
            && bookmark.truncationCount == truncationCount;
    long position = isBookmarked ? bookmark.position : findPosition(startIndex);
    SegmentLog.Cursor cursor = segments.scan(position);
    long startPosition = position;
    long index = startIndex;
    while (index <= maxIndex
        && position < segments.getDurablePosition()
        && position - startPosition < maxBytes) {
      byte[] record = cursor.readNext();
      if (decodeIndex(record) != index) {
        break;
      }
      entries.add(decodeEntry(record));
      position = cursor.getPosition();
      index++;
    }
    bookmark.log = this;
    bookmark.nextIndex = index;
    bookmark.position = position;
    bookmark.truncationCount = truncationCount;
    return entries;
  }

  /**
   * Reads about {@code maxBytes} of synced records after {@code bookmark}, which checks their
   * checksums. Returns false at the end of the log.
   */
  synchronized boolean verifyRecords(int maxBytes, Bookmark bookmark) {
    long position =
        bookmark.truncationCount == truncationCount
            ? bookmark.position
            : findPosition(bookmark.nextIndex);
    long endPosition = segments.getDurablePosition();
    SegmentLog.Cursor cursor = segments.scan(position);
    while (cursor.getPosition() < Math.min(endPosition, position + maxBytes)) {
      bookmark.nextIndex = decodeIndex(cursor.readNext()) + 1;
    }
    bookmark.position = cursor.getPosition();
    bookmark.truncationCount = truncationCount;
    return bookmark.position < endPosition;
  }

  /** Durably appends entries {@code startIndex} to {@code endIndex} of {@code source}. */
  void copyEntries(WitnessLog source, long startIndex, long endIndex) {
    Bookmark bookmark = new Bookmark();
    for (long index = startIndex; index <= endIndex; ) {
      List<Entry> entries = source.read(index, endIndex, COPY_BATCH_BYTES, bookmark);
      if (entries.isEmpty()) {
        throw new DamagedDataException(
            "the log lacks entry %d, expected entries through %d".formatted(index, endIndex));
      }
      for (Entry entry : entries) {
        append(index++, entry);
      }
      segments.sync();
    }
  }

  /** Returns the size of the synced entries after {@code index}. */
  synchronized long measureBytesAfter(long index) {
    return index >= lastIndex ? 0 : segments.getDurablePosition() - findPosition(index + 1);
  }

  /** Durably removes the entries after {@code index}. Only the main loop calls it, after a sync. */
  synchronized void truncateAfter(long index) {
    truncationCount++;
    segments.truncateSuffix(findPosition(index + 1));
    recoverEnds();
  }

  /**
   * Deletes segments that hold no entry after {@code index}, while more than {@code keptBytes}
   * follow them. It never deletes the last entry.
   */
  synchronized void truncateThrough(long index, long keptBytes) {
    long maxPosition = Math.min(findSegment(index + 1), segments.getEndPosition() - keptBytes);
    long position =
        segments.listSegmentPositions().stream()
            .filter(start -> start <= maxPosition)
            .reduce(0L, Math::max);
    if (segments.hasSegmentBelow(position)) {
      truncationCount++;
      firstIndex = decodeIndex(segments.read(position));
      segments.truncatePrefix(position);
    }
  }

  private void recoverEnds() {
    firstIndex = 0;
    lastIndex = 0;
    lastEntry = null;
    if (segments.getSizeBytes() > 0) {
      SegmentLog.Cursor cursor = segments.scan(findSegment(Long.MAX_VALUE));
      byte[] record = cursor.readNext();
      while (cursor.hasNext()) {
        record = cursor.readNext();
      }
      firstIndex = decodeIndex(segments.read(segments.getStartPosition()));
      lastIndex = decodeIndex(record);
      lastEntry = decodeEntry(record);
    }
  }

  /** Returns the position of the first synced entry from {@code index} on, or the end of those. */
  private long findPosition(long index) {
    SegmentLog.Cursor cursor = segments.scan(findSegment(index));
    long endPosition = segments.getDurablePosition();
    long position = cursor.getPosition();
    while (position < endPosition && decodeIndex(cursor.readNext()) < index) {
      position = cursor.getPosition();
    }
    return position;
  }

  /**
   * Returns the last segment whose first entry is synced and at most {@code index}, or the first.
   */
  private long findSegment(long index) {
    long endPosition = segments.getDurablePosition();
    List<Long> positions = segments.listSegmentPositions();
    int low = 0;
    int high = positions.size() - 1;
    while (low < high) {
      int middle = (low + high + 1) >>> 1;
      long position = positions.get(middle);
      if (position < endPosition && decodeIndex(segments.read(position)) <= index) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return positions.get(low);
  }

  private static long decodeIndex(byte[] record) {
    new ByteReader(record).expectVersion(FORMAT_VERSION, "witness log record");
    return ByteBuffer.wrap(record).getLong(1);
  }

  private static Entry decodeEntry(byte[] record) {
    return Entry.newBuilder()
        .setTerm(ByteBuffer.wrap(record).getLong(1 + Long.BYTES))
        .setCommand(
            UnsafeByteOperations.unsafeWrap(record, HEADER_BYTES, record.length - HEADER_BYTES))
        .build();
  }
}
