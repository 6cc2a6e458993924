package io.oxbow.storage;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.oxbow.runtime.ByteWriter;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * One file of a {@link SegmentLog}; docs/internals/storage.md has the format. One thread at a time
 * writes, and any thread reads.
 *
 * <p>The header holds a sync mark, which is written after each sync and so never exceeds what is
 * durable. An invalid record below the mark is damage, and one at or above it is a torn write. The
 * mark moves to the other of two slots once it is durable, so that tearing one leaves the other.
 *
 * <p>Most groups of records are synced without the header's page, which would be a third disk
 * request beside the records' page and the cache flush. So each group's write ends with a trailer,
 * which has the position that was durable before it. The trailer is no record, and the next group
 * overwrites it.
 */
final class Segment implements AutoCloseable {
  static final int FORMAT_VERSION = 1;
  static final int RECORD_HEADER_BYTES = 2 * Integer.BYTES;
  static final int TRAILER_BYTES = 2 * Long.BYTES + Integer.BYTES;
  static final String DAMAGE_MESSAGE_PREFIX = "log segment ";

  private static final int MAGIC = 0x4f58_4c47; // "OXLG"

  /** "OXTR", and a length of 0, which no record has. */
  private static final long TRAILER_PREFIX = 0x4f58_5452_0000_0000L;

  private static final int IDENTITY_BYTES = 3 * Integer.BYTES + Long.BYTES;
  private static final int MARK_BYTES = Long.BYTES + Integer.BYTES;
  private static final int HEADER_BYTES = IDENTITY_BYTES + 2 * MARK_BYTES;
  private static final int MIN_PREWRITE_BYTES = 16 << 10;

  /** Bounds the groups whose mark a power loss can drop. */
  private static final int MAX_UNMARKED_GROUPS = 16;

  private final String path;
  private final DiskFile file;
  private final long startPosition;
  private volatile long endPosition;
  private long syncedPosition;
  private long fileBytes;
  private int nextMarkSlot;
  private int unsyncedMarkCount;
  private boolean hasUnsyncedRecords;

  private Segment(String path, DiskFile file, long startPosition) {
    this.path = path;
    this.file = file;
    this.startPosition = startPosition;
    this.endPosition = startPosition;
    this.syncedPosition = startPosition;
    this.fileBytes = file.getSizeBytes();
  }

  /** Creates an empty segment atomically, so that an invalid header always means damage. */
  static Segment create(Disk disk, String path, long startPosition) {
    ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES);
    header.putInt(MAGIC).putInt(FORMAT_VERSION).putLong(startPosition);
    header.putInt(computeChecksum(startPosition, header.array(), 0, header.position()));
    header.put(encodeMark(startPosition)).put(encodeMark(startPosition));
    SmallFiles.writeAtomically(disk, path, header.array());
    return new Segment(path, disk.openFile(path), startPosition);
  }

  /** Opens a file. {@link #recoverFinished} or {@link #recoverTail} must follow. */
  static Segment open(Disk disk, String path, long startPosition) {
    return new Segment(path, disk.openFile(path), startPosition);
  }

  /** Checks a segment that was completely synced before its successor was created. */
  void recoverFinished(long nextStartPosition) {
    long markPosition = readMark();
    if (markPosition != nextStartPosition || fileBytes < getOffset(nextStartPosition)) {
      throw createDamageError(
          "of %d bytes is synced to position %d, but the next segment starts at %d"
              .formatted(fileBytes, markPosition, nextStartPosition));
    }
    endPosition = nextStartPosition;
  }

  /** Returns where the valid records end, or throws if that is below the sync mark. */
  @CanIgnoreReturnValue
  long verifyRecords(int readAheadBytes) {
    long markPosition = readMark();
    extendToFileEnd(Long.MAX_VALUE);
    SegmentReader reader = new SegmentReader(readAheadBytes);
    long position = startPosition;
    for (byte[] record; (record = reader.readRecord(this, position)) != null; ) {
      position = SegmentLog.getNextPosition(position, record);
    }
    checkNotSynced(position, markPosition);
    return position;
  }

  /** Finds the last valid record, and removes what follows it. */
  void recoverTail(int readAheadBytes) {
    long position = verifyRecords(readAheadBytes);
    checkTrailers(position, readAheadBytes);
    // Records above the mark may be in the page cache only. After a failed sync their pages count
    // as clean, so syncing them takes a second write.
    for (long start = readMark(); start < position; start += readAheadBytes) {
      int length = (int) Math.min(readAheadBytes, position - start);
      file.write(getOffset(start), read(start, length));
    }
    syncFile();
    truncate(position);
  }

  /** Lets readers try every byte of the file below {@code maxPosition}, valid or not. */
  void extendToFileEnd(long maxPosition) {
    endPosition = Math.min(maxPosition, startPosition + fileBytes - HEADER_BYTES);
  }

  String getPath() {
    return path;
  }

  long getStartPosition() {
    return startPosition;
  }

  long getEndPosition() {
    return endPosition;
  }

  void read(long position, byte[] target, int offset, int length) {
    try {
      file.read(getOffset(position), target, offset, length);
    } catch (DamagedDataException e) {
      // A repair finds the log to replace by the message.
      throw createDamageError("is unreadable: " + e.getMessage());
    }
  }

  private byte[] read(long position, int length) {
    byte[] bytes = new byte[length];
    read(position, bytes, 0, length);
    return bytes;
  }

  /** Writes records from {@link #encodeRecord} at the end, without syncing. */
  void write(ByteWriter records) {
    file.write(getOffset(endPosition), records.getBuffer(), 0, records.getLength());
    hasUnsyncedRecords = true;
    advanceEnd(records.getLength());
  }

  /** Like {@link #write}, but adds a trailer to {@code records}, and makes all records durable. */
  void writeAndSync(ByteWriter records) {
    int recordBytes = records.getLength();
    long offset = getOffset(endPosition);
    records.writeRaw(encodeTrailer(endPosition + recordBytes, syncedPosition));
    if (hasUnsyncedRecords || unsyncedMarkCount >= MAX_UNMARKED_GROUPS) {
      file.write(offset, records.getBuffer(), 0, records.getLength());
      syncFile();
    } else {
      file.writeDurably(offset, records.getBuffer(), 0, records.getLength());
    }
    fileBytes = Math.max(fileBytes, offset + records.getLength());
    advanceEnd(recordBytes);
    syncedPosition = endPosition;
    writeMark(endPosition);
  }

  /** Makes the records, and then both copies of the mark, durable. */
  void finish() {
    syncFile();
    syncMarks(endPosition);
  }

  /**
   * Removes the records from {@code position}. The bytes are dropped rather than overwritten later,
   * because a stale record that happened to follow a new one would be valid.
   */
  void truncate(long position) {
    // A power loss can leave zeros at position and the old file size. A trailer above position
    // would make that damage.
    if (fileBytes >= getOffset(endPosition) + TRAILER_BYTES) {
      file.write(getOffset(endPosition), new byte[TRAILER_BYTES]);
    }
    syncMarks(position);
    endPosition = position;
    syncedPosition = position;
    fileBytes = getOffset(position);
    file.truncate(fileBytes);
    syncFile();
  }

  /**
   * Keeps zeros ahead of the records, so that a sync need not journal a new file size. The amount
   * grows with the segment, which keeps an idle log small.
   */
  void prewriteZeros(int maxBytes) {
    long stepBytes = Math.min(maxBytes, Math.max(MIN_PREWRITE_BYTES, endPosition - startPosition));
    if (fileBytes - getOffset(endPosition) < stepBytes / 4) {
      file.write(fileBytes, new byte[(int) stepBytes]);
      fileBytes += stepBytes;
      syncFile();
    }
  }

  @Override
  public void close() {
    file.close();
  }

  DamagedDataException createDamageError(String problem) {
    return new DamagedDataException(DAMAGE_MESSAGE_PREFIX + path + " " + problem);
  }

  static void encodeRecord(long position, byte[] record, ByteWriter output) {
    long checksum = computeChecksum(position, record, 0, record.length);
    output.writeLong(checksum << Integer.SIZE | (RECORD_HEADER_BYTES + record.length));
    output.writeRaw(record);
  }

  /** Covers the position too, so that a record is valid only where it was written. */
  static int computeChecksum(long position, byte[] bytes, int offset, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(
        ByteBuffer.allocate(Long.BYTES + Integer.BYTES).putLong(position).putInt(length).array());
    checksum.update(bytes, offset, length);
    return (int) checksum.getValue();
  }

  private void checkNotSynced(long invalidPosition, long knownSyncedPosition) {
    if (invalidPosition < knownSyncedPosition) {
      throw createDamageError(
          "has an invalid record at position %d, but was synced to %d"
              .formatted(invalidPosition, knownSyncedPosition));
    }
  }

  /** Searches the rest of the file, since an invalid record's length cannot be trusted. */
  private void checkTrailers(long invalidPosition, int readAheadBytes) {
    for (long start = invalidPosition; start < endPosition; start += readAheadBytes) {
      int length = (int) Math.min(readAheadBytes + TRAILER_BYTES - 1, endPosition - start);
      ByteBuffer bytes = ByteBuffer.wrap(read(start, length));
      for (int offset = 0; offset <= length - TRAILER_BYTES; offset++) {
        if (bytes.getLong(offset) == TRAILER_PREFIX) {
          long position = bytes.getLong(offset + Long.BYTES);
          ByteBuffer expected = ByteBuffer.wrap(encodeTrailer(start + offset, position));
          if (bytes.slice(offset, TRAILER_BYTES).equals(expected)) {
            checkNotSynced(invalidPosition, position);
          }
        }
      }
    }
  }

  private static byte[] encodeTrailer(long trailerPosition, long syncedPosition) {
    ByteBuffer trailer =
        ByteBuffer.allocate(TRAILER_BYTES).putLong(TRAILER_PREFIX).putLong(syncedPosition);
    return trailer
        .putInt(computeChecksum(trailerPosition, trailer.array(), 0, trailer.position()))
        .array();
  }

  private long readMark() {
    if (fileBytes < HEADER_BYTES) {
      throw createDamageError("has only " + fileBytes + " bytes");
    }
    ByteBuffer header = ByteBuffer.wrap(read(startPosition - HEADER_BYTES, HEADER_BYTES));
    int checksumOffset = IDENTITY_BYTES - Integer.BYTES;
    if (header.getInt(checksumOffset)
        != computeChecksum(startPosition, header.array(), 0, checksumOffset)) {
      throw createDamageError("has an invalid header");
    }
    SmallFiles.checkFormatVersion(path, header.getInt(Integer.BYTES), FORMAT_VERSION);
    Long first = decodeMark(header, 0);
    Long second = decodeMark(header, 1);
    if (first != null) {
      return second == null ? first : Math.max(first, second);
    }
    if (second == null) {
      throw createDamageError("has no valid sync mark");
    }
    return second;
  }

  /** Syncs each slot before it writes the other, so that one of them is valid at every moment. */
  private void syncMarks(long position) {
    for (int slot = 0; slot < 2; slot++) {
      writeMark(position);
      syncFile();
    }
  }

  private void writeMark(long position) {
    file.write(getMarkOffset(nextMarkSlot), encodeMark(position));
    unsyncedMarkCount++;
  }

  private void syncFile() {
    file.sync();
    hasUnsyncedRecords = false;
    if (unsyncedMarkCount > 0) {
      unsyncedMarkCount = 0;
      nextMarkSlot ^= 1;
    }
  }

  private void advanceEnd(int lengthBytes) {
    long newEndPosition = endPosition + lengthBytes;
    fileBytes = Math.max(fileBytes, getOffset(newEndPosition));
    endPosition = newEndPosition;
  }

  private static byte[] encodeMark(long position) {
    return ByteBuffer.allocate(MARK_BYTES)
        .putLong(position)
        .putInt(computeChecksum(position, new byte[0], 0, 0))
        .array();
  }

  private @Nullable Long decodeMark(ByteBuffer header, int slot) {
    long position = header.getLong(getMarkOffset(slot));
    if (header
        .slice(getMarkOffset(slot), MARK_BYTES)
        .equals(ByteBuffer.wrap(encodeMark(position)))) {
      return position;
    }
    nextMarkSlot = slot;
    return null;
  }

  private static int getMarkOffset(int slot) {
    return IDENTITY_BYTES + slot * MARK_BYTES;
  }

  private long getOffset(long position) {
    return HEADER_BYTES + position - startPosition;
  }
}
