package io.oxbow.site.replica;

import com.google.protobuf.ByteString;
import io.oxbow.engine.write.VersionVector;
import io.oxbow.replication.Entry;
import io.oxbow.replication.ResubmissionCodec;
import io.oxbow.replication.wire.RetainedWritesChunk;
import io.oxbow.site.log.OpenStampProgress;
import io.oxbow.site.log.TentativeLog;
import io.oxbow.storage.Disk;

/**
 * Reads this disk's committed entries for a peer's {@link RetainedImport}. Owned by the store's
 * loop; every call blocks on the disk.
 */
public final class RetainedExport implements AutoCloseable {
  private static final int CHUNK_BYTES = 1 << 20;

  private final RetainedScan entries;
  private final VersionVector committedVector;
  private final VersionVector discardedVector;
  private final OpenStampProgress progress;
  private final long committedCsn;
  private final long droppedCsn;

  public RetainedExport(Disk disk, SiteStorage storage) {
    try (CommittedPrefix prefix = CommittedPrefix.load(storage.getStore().openView())) {
      committedVector = prefix.getSetReader().readCommittedVector();
      committedCsn = prefix.getCsn();
    }
    discardedVector = storage.getDiscardedVector();
    progress = storage.getOpenStampProgress();
    droppedCsn = storage.getRetainedWrites().getDroppedCsn();
    entries = new RetainedScan(disk, storage);
  }

  public RetainedWritesChunk readChunk() {
    RetainedWritesChunk.Builder chunk = RetainedWritesChunk.newBuilder();
    for (long bytes = 0; bytes < CHUNK_BYTES; ) {
      byte[] record = entries.readRecord();
      if (record == null) {
        chunk.setLast(true);
        break;
      }
      bytes += record.length;
      Entry entry = TentativeLog.decodeEntry(record);
      if (committedVector.covers(entry.originId(), entry.timestamp())
          && !discardedVector.covers(entry.originId(), entry.timestamp())) {
        chunk.addRecords(ByteString.copyFrom(record));
        chunk.setCsn(entries.findBatchCsn().orElse(committedCsn));
      }
    }
    return chunk
        .setDroppedCsn(Math.max(droppedCsn, entries.getDamagedCsn()))
        .setSubmittedVector(ResubmissionCodec.encodeVector(progress.submittedVector()))
        .setExecutedCsn(progress.executedCsn())
        .build();
  }

  @Override
  public void close() {
    entries.close();
  }
}
