package io.oxbow.commit.log;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.ByteWriter;
import io.oxbow.storage.Disk;
import io.oxbow.storage.ExportedSegments;
import io.oxbow.storage.SegmentLog;
import io.oxbow.storage.SegmentLogOptions;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.PriorityQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A log of records in batches, each of which covers a range of CSNs and ends with a directory in
 * its owner's format. A second, small log lists the batches, so opening does not scan the records.
 * The oldest batches expire by age and size, unless a {@link Hold} keeps them.
 *
 * <p>One thread commits and truncates. Any thread may append, read and hold. All calls but those
 * for appending and holding may block on the disk.
 */
public final class IndexedLog implements AutoCloseable {
  private static final String RECORD_LOG_NAME = "chunks";
  private static final String INDEX_LOG_NAME = "index";
  private static final int FORMAT_VERSION = 1;
  private static final long MIN_SEGMENT_BYTES = 4 << 10;
  private static final long MAX_SEGMENT_BYTES = 64 << 20;
  private static final long MAX_INDEX_SEGMENT_BYTES = 256 << 10;

  /** The log exceeds its retention by at most one of this many segments. */
  private static final int SEGMENTS_PER_RETENTION = 8;

  /** The records of the CSNs ({@code fromCsn}, {@code toCsn}]. */
  public record Batch(
      long fromCsn,
      long toCsn,
      long timeMillis,
      long startPosition,
      long directoryPosition,
      long indexPosition) {}

  /** Keeps batches from being truncated. It must be closed exactly once. */
  public interface Hold extends AutoCloseable {
    @Override
    void close();
  }

  private final long retentionBytes;
  private final long retentionMillis;
  private final Disk disk;
  private final String directory;
  private volatile SegmentLog recordLog;
  private volatile SegmentLog indexLog;
  private final NavigableMap<Long, Batch> batchesByToCsn = new ConcurrentSkipListMap<>();

  /** Guarded by its own monitor. */
  private final PriorityQueue<Long> heldCsns = new PriorityQueue<>();

  /** Keeps a batch from being truncated while it is read. */
  private final ReadWriteLock truncationLock = new ReentrantReadWriteLock();

  /** Opens the log, and removes the batches that end after {@code maxCsn}. */
  public IndexedLog(
      Disk disk, String directory, long retentionBytes, long retentionMillis, long maxCsn) {
    this.retentionBytes = retentionBytes;
    this.retentionMillis = retentionMillis;
    this.disk = disk;
    this.directory = directory;
    recordLog = openSegments(RECORD_LOG_NAME, MAX_SEGMENT_BYTES);
    indexLog = openSegments(INDEX_LOG_NAME, MAX_INDEX_SEGMENT_BYTES);
    recoverBatches(maxCsn);
  }

  /** Closes the log, lets {@code replaceDirectory} run, and opens it as the constructor does. */
  public void reopen(Runnable replaceDirectory, long maxCsn) {
    runWithoutReaders(
        () -> {
          batchesByToCsn.clear();
          close();
          replaceDirectory.run();
          recordLog = openSegments(RECORD_LOG_NAME, MAX_SEGMENT_BYTES);
          indexLog = openSegments(INDEX_LOG_NAME, MAX_INDEX_SEGMENT_BYTES);
          recoverBatches(maxCsn);
        });
  }

  /**
   * Moves the files of {@link #exportSegments}, if any, into the unopened log in {@code directory}.
   */
  public static void importSegments(Disk disk, String pathPrefix, String directory) {
    for (String name : List.of(RECORD_LOG_NAME, INDEX_LOG_NAME)) {
      ExportedSegments.importSegments(disk, pathPrefix + name, directory + "/" + name);
    }
  }

  /**
   * Links the files of the batches that end after {@code afterCsn} to immutable ones whose paths
   * start with {@code pathPrefix}, and returns the CSN at which those batches start.
   */
  @CanIgnoreReturnValue
  public long exportSegments(String pathPrefix, long afterCsn) {
    Batch first = findBatchAfter(afterCsn);
    recordLog.exportSegments(
        pathPrefix + RECORD_LOG_NAME, first == null ? 0 : first.startPosition());
    indexLog.exportSegments(pathPrefix + INDEX_LOG_NAME, first == null ? 0 : first.indexPosition());
    return first == null ? afterCsn : first.fromCsn();
  }

  public long getSizeBytes() {
    return recordLog.getSizeBytes();
  }

  /** Returns the position that the next record will get. */
  public long getEndPosition() {
    return recordLog.getEndPosition();
  }

  public @Nullable Batch findLastBatch() {
    Map.Entry<Long, Batch> last = batchesByToCsn.lastEntry();
    return last == null ? null : last.getValue();
  }

  /** Returns the last batch that ends at or before {@code csn}, or null. */
  @Nullable Batch findLastBatchThrough(long csn) {
    Map.Entry<Long, Batch> last = batchesByToCsn.floorEntry(csn);
    return last == null ? null : last.getValue();
  }

  /** Returns the first batch that ends after {@code csn}, or null. */
  public @Nullable Batch findBatchAfter(long csn) {
    Map.Entry<Long, Batch> next = batchesByToCsn.higherEntry(csn);
    return next == null ? null : next.getValue();
  }

  /** Queues {@code record}, and returns its position. It is readable at once. */
  public long appendRecord(byte[] record) {
    return recordLog.append(record);
  }

  /** Writes the queued records, and frees their memory, if they exceed {@code maxBytes}. */
  void syncRecordsAbove(long maxBytes) {
    if (recordLog.getUnsyncedBytes() > maxBytes) {
      recordLog.sync();
    }
  }

  /** Durably adds a batch of records that have been appended. */
  public void commitBatch(
      long fromCsn, long toCsn, long timeMillis, long startPosition, long directoryPosition) {
    recordLog.sync();
    ByteWriter index = new ByteWriter(48);
    index.writeByte(FORMAT_VERSION);
    for (long field : new long[] {fromCsn, toCsn, timeMillis, startPosition, directoryPosition}) {
      index.writeVarint(field);
    }
    long indexPosition = indexLog.append(index.toByteArray());
    indexLog.sync();
    batchesByToCsn.put(
        toCsn,
        new Batch(fromCsn, toCsn, timeMillis, startPosition, directoryPosition, indexPosition));
  }

  /**
   * Calls {@code reader} with the batches that end after {@code afterCsn}; none is truncated
   * meanwhile.
   */
  public <T extends @Nullable Object> T readBatches(
      long afterCsn, Function<Collection<Batch>, T> reader) {
    truncationLock.readLock().lock();
    try {
      return reader.apply(
          Collections.unmodifiableCollection(batchesByToCsn.tailMap(afterCsn, false).values()));
    } finally {
      truncationLock.readLock().unlock();
    }
  }

  /** Returns a record, which a hold or {@link #readBatches} must keep from being truncated. */
  public byte[] readRecord(long position) {
    return recordLog.read(position);
  }

  /** Keeps the batches that end after {@code afterCsn}, unless they are already truncated. */
  public Hold addHold(long afterCsn) {
    Long heldCsn = afterCsn;
    synchronized (heldCsns) {
      heldCsns.add(heldCsn);
    }
    return () -> {
      synchronized (heldCsns) {
        heldCsns.remove(heldCsn);
      }
    };
  }

  /** Returns whether {@code batch} exceeds the retention. The newest one never does. */
  public boolean isExpired(Batch batch, long nowMillis) {
    return findBatchAfter(batch.toCsn()) != null
        && (recordLog.getEndPosition() - batch.startPosition() > retentionBytes
            || nowMillis - batch.timeMillis() > retentionMillis);
  }

  /** Returns the CSN at which the expired batches end, or 0 if there are none. */
  public long findExpiredCsn(long nowMillis) {
    long csn = 0;
    for (Batch batch : batchesByToCsn.values()) {
      if (!isExpired(batch, nowMillis)) {
        break;
      }
      csn = batch.toCsn();
    }
    return csn;
  }

  /** Drops the batches that end at or before {@code throughCsn} and are not held. */
  public void truncatePrefix(long throughCsn) {
    if (batchesByToCsn.floorKey(throughCsn) == null) {
      return;
    }
    runWithoutReaders(
        () -> {
          synchronized (heldCsns) {
            long csn = heldCsns.isEmpty() ? throughCsn : Math.min(throughCsn, heldCsns.element());
            batchesByToCsn.headMap(csn, true).clear();
          }
        });
    Batch oldest = findBatchAfter(0);
    if (oldest != null) {
      recordLog.truncatePrefix(oldest.startPosition());
      indexLog.truncatePrefix(oldest.indexPosition());
    }
  }

  /** Removes every batch, held or not. */
  public void clear() {
    runWithoutReaders(batchesByToCsn::clear);
    indexLog.clear();
    recordLog.clear();
  }

  @Override
  public void close() {
    indexLog.close();
    recordLog.close();
  }

  private SegmentLog openSegments(String name, long maxSegmentBytes) {
    long segmentBytes =
        Math.clamp(retentionBytes / SEGMENTS_PER_RETENTION, MIN_SEGMENT_BYTES, maxSegmentBytes);
    return SegmentLog.open(disk, directory + "/" + name, new SegmentLogOptions(segmentBytes, 0));
  }

  private void runWithoutReaders(Runnable action) {
    truncationLock.writeLock().lock();
    try {
      action.run();
    } finally {
      truncationLock.writeLock().unlock();
    }
  }

  private void recoverBatches(long maxCsn) {
    for (SegmentLog.Cursor cursor = indexLog.scan(indexLog.getStartPosition());
        cursor.hasNext(); ) {
      long indexPosition = cursor.getPosition();
      ByteReader input = new ByteReader(cursor.readNext());
      input.expectVersion(FORMAT_VERSION, "log index");
      Batch batch =
          new Batch(
              input.readVarint(),
              input.readVarint(),
              input.readVarint(),
              input.readVarint(),
              input.readVarint(),
              indexPosition);
      if (batch.toCsn() > maxCsn) {
        indexLog.truncateSuffix(indexPosition);
        break;
      }
      // Damage to the last synced records can pass for a torn tail. The owner then misses its last
      // batch.
      if (batch.startPosition() >= recordLog.getStartPosition()
          && batch.directoryPosition() < recordLog.getEndPosition()) {
        batchesByToCsn.put(batch.toCsn(), batch);
      }
    }
  }
}
