package io.oxbow.site.replica;

import io.oxbow.site.log.RetainedWrites;
import io.oxbow.storage.Disk;
import io.oxbow.storage.LogPrefixReader;
import io.oxbow.storage.SegmentLog;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Reads the records of the retained and then of the live segments of the tentative log, none of
 * which is deleted meanwhile. Owned by the store's loop; every call blocks on the disk.
 */
public final class RetainedScan implements AutoCloseable {
  private final Disk disk;
  private final RetainedWrites retained;
  private final ArrayDeque<RetainedWrites.Batch> batches = new ArrayDeque<>();
  private final SegmentLog.Cursor tailCursor;
  private final long tailEndPosition;

  /** Where the batch ends with which this node's own log began. */
  private final long firstOwnBatchEndPosition;

  private @Nullable LogPrefixReader batchReader;
  private long batchEndPosition;
  private long batchIndex;
  private long batchCsn;
  private long damagedCsn;
  private boolean isCopy;

  /** Reads the batches whose CSNs pass {@code isSelected}. */
  public RetainedScan(Disk disk, SiteStorage storage, LongPredicate isSelected) {
    this.disk = disk;
    retained = storage.getRetainedWrites();
    List<RetainedWrites.Batch> pinned = retained.pinBatches();
    pinned.stream().filter(batch -> isSelected.test(batch.csn())).forEach(batches::add);
    SegmentLog tail = storage.getTailSegments();
    tailCursor = tail.scan(tail.getStartPosition());
    tailEndPosition = tail.getEndPosition();
    firstOwnBatchEndPosition =
        pinned.stream()
            .mapToLong(this::readStartPosition)
            .filter(position -> position > 0)
            .findFirst()
            .orElse(tail.getStartPosition());
  }

  private long readStartPosition(RetainedWrites.Batch batch) {
    try (LogPrefixReader reader = new LogPrefixReader(disk, batch.getPath())) {
      return reader.getPosition();
    }
  }

  /**
   * Returns whether the last record was copied from a peer. Each copied batch starts at position 0,
   * whereas the batches and segments of the own log are consecutive.
   */
  public boolean isCopy() {
    return isCopy;
  }

  /** Returns the index of the last batch that was opened. */
  public long getBatchIndex() {
    return batchIndex;
  }

  /** Returns the CSN of the last record's batch, or {@code Long.MAX_VALUE} in the live segments. */
  public long getBatchCsn() {
    return batchCsn;
  }

  /** Returns the CSN of the last batch that could not be read to its end, or 0. */
  public long getDamagedCsn() {
    return damagedCsn;
  }

  /** Returns null at the end. */
  public byte @Nullable [] readRecord() {
    while (batchReader != null || !batches.isEmpty()) {
      if (batchReader == null) {
        RetainedWrites.Batch batch = batches.removeFirst();
        // A copy may have been renamed for a higher CSN. The scan keeps its order by the former
        // one.
        batchIndex = batch.index();
        String path = Objects.requireNonNull(retained.findBatch(batchIndex)).getPath();
        batchReader = new LogPrefixReader(disk, path);
        batchEndPosition = batchReader.getPosition() + batch.sizeBytes();
        batchCsn = batch.csn();
        isCopy = batchReader.getPosition() == 0 && batchEndPosition != firstOwnBatchEndPosition;
      }
      byte[] record = batchReader.readNext();
      if (record != null) {
        return record;
      }
      damagedCsn = batchReader.getPosition() == batchEndPosition ? damagedCsn : batchCsn;
      batchReader.close();
      batchReader = null;
    }
    batchCsn = Long.MAX_VALUE;
    isCopy = false;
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
