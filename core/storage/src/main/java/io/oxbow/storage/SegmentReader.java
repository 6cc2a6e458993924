package io.oxbow.storage;

import static io.oxbow.storage.Segment.RECORD_HEADER_BYTES;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Reads and verifies records through a read-ahead buffer. One thread at a time uses it. */
final class SegmentReader {
  private final int readAheadBytes;
  private byte[] buffer = new byte[0];
  private long bufferPosition;
  private int bufferedBytes;

  SegmentReader(int readAheadBytes) {
    this.readAheadBytes = readAheadBytes;
  }

  /** Returns the record at {@code position}, or null if there is no valid one. */
  byte @Nullable [] readRecord(Segment segment, long position) {
    long availableBytes = segment.getEndPosition() - position;
    if (availableBytes < RECORD_HEADER_BYTES) {
      return null;
    }
    if (position < bufferPosition
        || position + RECORD_HEADER_BYTES > bufferPosition + bufferedBytes) {
      fillBuffer(segment, position, (int) Math.min(readAheadBytes, availableBytes));
    }
    int offset = (int) (position - bufferPosition);
    ByteBuffer header = ByteBuffer.wrap(buffer, offset, RECORD_HEADER_BYTES);
    int checksum = header.getInt();
    int totalBytes = header.getInt();
    if (totalBytes < RECORD_HEADER_BYTES
        || totalBytes > availableBytes
        || totalBytes - RECORD_HEADER_BYTES > SegmentLog.MAX_RECORD_BYTES) {
      return null;
    }
    byte[] record = new byte[totalBytes - RECORD_HEADER_BYTES];
    int copiedBytes = Math.min(record.length, bufferedBytes - offset - RECORD_HEADER_BYTES);
    System.arraycopy(buffer, offset + RECORD_HEADER_BYTES, record, 0, copiedBytes);
    segment.read(
        position + RECORD_HEADER_BYTES + copiedBytes,
        record,
        copiedBytes,
        record.length - copiedBytes);
    return checksum == Segment.computeChecksum(position, record, 0, record.length) ? record : null;
  }

  private void fillBuffer(Segment segment, long position, int length) {
    if (buffer.length < length) {
      buffer = new byte[length];
    }
    segment.read(position, buffer, 0, length);
    bufferPosition = position;
    bufferedBytes = length;
  }
}
