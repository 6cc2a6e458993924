package io.oxbow.replication.snapshot;

import com.google.protobuf.InvalidProtocolBufferException;
import io.oxbow.replication.wire.SnapshotChunk;
import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.ByteWriter;
import io.oxbow.runtime.MalformedDataException;
import io.oxbow.storage.DamagedDataException;
import io.oxbow.storage.Disk;
import io.oxbow.storage.SegmentLog;
import io.oxbow.storage.SegmentLogOptions;
import java.util.function.ObjIntConsumer;

/** The received chunks of one history on disk, in arrival order. One thread at a time uses it. */
final class StagingLog {
  static final String DIRECTORY = "snapshot";

  private static final int FORMAT_VERSION = 1;
  private static final SegmentLogOptions LOG_OPTIONS = new SegmentLogOptions(64 << 20, 0);

  private final SegmentLog log;
  private final long historyId;

  StagingLog(Disk disk, long historyId) {
    this.log = SegmentLog.open(disk, DIRECTORY, LOG_OPTIONS);
    this.historyId = historyId;
  }

  /** Deletes the log, which must be closed. */
  static void deleteLog(Disk disk) {
    disk.delete(DIRECTORY);
    disk.syncDirectory("");
  }

  void appendChunk(SnapshotChunk chunk, int recordCount) {
    ByteWriter record = new ByteWriter(chunk.getSerializedSize() + 32);
    record.writeByte(FORMAT_VERSION);
    record.writeLong(historyId);
    record.writeVarint(recordCount);
    record.writeBytes(chunk.toByteArray());
    log.append(record.toByteArray());
  }

  /**
   * Passes each chunk and its record count to {@code visitor}.
   *
   * @throws DamagedDataException if the log is damaged, or lacks its start
   * @throws MalformedDataException if it has another format version or history
   */
  void visitChunks(ObjIntConsumer<SnapshotChunk> visitor) {
    if (log.getStartPosition() != 0) {
      throw new DamagedDataException("the staged snapshot lacks its first segment");
    }
    for (SegmentLog.Cursor cursor = log.scan(0); cursor.hasNext(); ) {
      ByteReader record = new ByteReader(cursor.readNext());
      record.expectVersion(FORMAT_VERSION, "staged snapshot chunk");
      if (record.readLong() != historyId) {
        throw new MalformedDataException("the staged snapshot belongs to another history");
      }
      int recordCount = (int) record.readVarint();
      try {
        visitor.accept(SnapshotChunk.parseFrom(record.readBytes()), recordCount);
      } catch (InvalidProtocolBufferException e) {
        throw new MalformedDataException("a staged snapshot chunk does not parse", e);
      }
    }
  }

  long getSizeBytes() {
    return log.getEndPosition();
  }

  long getUnsyncedBytes() {
    return log.getUnsyncedBytes();
  }

  void sync() {
    log.sync();
  }

  void close() {
    log.close();
  }
}
