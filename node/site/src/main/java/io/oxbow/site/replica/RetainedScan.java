package io.oxbow.site.replica;

import io.oxbow.site.log.RetainedWrites;
import io.oxbow.storage.Disk;
import io.oxbow.storage.LogPrefixReader;
import io.oxbow.storage.SegmentLog;
import java.util.ArrayDeque;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Reads the records of the retained and then of the live segments of the tentative log, none of
 * which is deleted meanwhile. Owned by the store's loop; every call blocks on the disk.
 */
final class RetainedScan implements AutoCloseable {
  private final Disk disk;
  private final RetainedWrites retained;
  private final ArrayDeque<RetainedWrites.Batch> batches;
  private final SegmentLog.Cursor tailCursor;
  private final long tailEndPosition;

  private @Nullable LogPrefixReader batchReader;
  private long batchEndPosition;
  private long batchCsn;
  private long damagedCsn;

  RetainedScan(Disk disk, SiteStorage storage) {
    this.disk = disk;
    retained = storage.getRetainedWrites();
    batches = new ArrayDeque<>(retained.pinBatches());
    SegmentLog tail = storage.getTailSegments();
    tailCursor = tail.scan(tail.getStartPosition());
    tailEndPosition = tail.getEndPosition();
  }

  /** Returns the CSN of the last batch that could not be read to its end, or 0. */
  long getDamagedCsn() {
    return damagedCsn;
  }

  /** Returns the CSN of the batch that held the last record, or nothing for the live segments. */
  OptionalLong findBatchCsn() {
    return batchReader == null ? OptionalLong.empty() : OptionalLong.of(batchCsn);
  }

  /** Returns null at the end. */
  byte @Nullable [] readRecord() {
    while (batchReader != null || !batches.isEmpty()) {
      if (batchReader == null) {
        RetainedWrites.Batch batch = batches.removeFirst();
        batchReader = new LogPrefixReader(disk, batch.getPath());
        batchEndPosition = batchReader.getPosition() + batch.sizeBytes();
        batchCsn = batch.csn();
      }
      byte[] record = batchReader.readNext();
      if (record != null) {
        return record;
      }
      damagedCsn = batchReader.getPosition() == batchEndPosition ? damagedCsn : batchCsn;
      batchReader.close();
      batchReader = null;
    }
    return tailCursor.getPosition() < tailEndPosition ? tailCursor.readNext() : null;
  }

  @Override
  public void close() {
    if (batchReader != null) {
      batchReader.close();
    }
    retained.unpin();
  }
}
