package io.oxbow.storage;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An ordered store without a write-ahead log: its owner has a log from which it can redo recent
 * batches. A crash leaves a prefix of the batches and ingestions, each whole or absent. Any thread
 * may use it; concurrent changes have no defined order.
 */
public interface KeyValueStore extends KeyValueReader, AutoCloseable {
  /**
   * The work of point reads since the store was opened.
   *
   * @param blockReadCount blocks of table files that were read, filters and indexes included
   * @param fallbackCount keys that took the slow path, as those of the memtable do
   * @param metadataBytes the filters and indexes that are on the heap now
   */
  record ReadStatistics(long blockReadCount, long fallbackCount, long metadataBytes) {
    public static final ReadStatistics NONE = new ReadStatistics(0, 0, 0);
  }

  /**
   * Returns the latest values of {@code keys} in their order, with null for an absent one. The list
   * ends once they reach {@code maxBytes}. A concurrent change may show in only some of them.
   */
  default List<byte @Nullable []> getLeadingValues(List<byte[]> keys, long maxBytes) {
    List<byte @Nullable []> values = new ArrayList<>(keys.size());
    for (long sizeBytes = 0; values.size() < keys.size() && sizeBytes < maxBytes; ) {
      byte[] value = get(keys.get(values.size()));
      values.add(value);
      sizeBytes += value == null ? 0 : value.length;
    }
    return values;
  }

  /** Returns whether one call of {@link #getLeadingValues} keeps many reads at the disk. */
  default boolean overlapsReads() {
    return false;
  }

  default ReadStatistics getReadStatistics() {
    return ReadStatistics.NONE;
  }

  /** Frees the files that compactions have replaced. The owner calls it every few seconds. */
  default void releaseObsoleteFiles() {}

  /** Applies {@code batch} atomically. It blocks only while flushes or compactions lag. */
  void write(StoreBatch batch);

  /**
   * Writes {@code sortedBatch} to a table file, without changing the store. Threads may prepare
   * several runs in parallel.
   *
   * @param sortedBatch one or more puts and deletes in strictly ascending key order
   */
  default PreparedRun prepareRun(StoreBatch sortedBatch) {
    try (RunWriter writer = openRun()) {
      writer.append(sortedBatch);
      return writer.finish();
    }
  }

  /** Starts a table file for a run that is too large for one batch. */
  RunWriter openRun();

  /**
   * Applies and closes {@code runs}, which must have no key in common, atomically and durably.
   * Earlier batches become durable first. Metadata that must match the data is one more run.
   */
  void ingest(List<PreparedRun> runs);

  /** Blocks until all earlier batches are durable. */
  void flush();

  /** Returns the current state, without I/O. */
  StoreSnapshot openSnapshot();

  /**
   * Flushes, and replaces {@code directory} of the store's {@link Disk} by a durable copy of the
   * store. Another node copies its files and calls {@link Disk#installCheckpoint}.
   *
   * @return the sorted names of the checkpoint's files
   */
  List<String> createCheckpoint(String directory);

  /** While it is paused, no compaction starts, and no write is delayed or stopped for one. */
  void setCompactionPaused(boolean paused);

  /** Returns the new table files, which a read may all have to probe. */
  long getLevel0FileCount();

  /** Returns the bytes by which the levels exceed their target sizes. */
  long getCompactionDebtBytes();

  /** Returns about the number of keys, with each version that compaction has not dropped. */
  long estimateKeyCount();

  /** Like {@link #estimateKeyCount()}, for the files that lie wholly in [startKey, endKey). */
  long estimateKeyCount(byte[] startKey, byte[] endKey);

  /** Returns the size of the store's files. */
  long getSizeBytes();

  /** Closes the store and its snapshots, once its iterators are closed. It need not flush. */
  @Override
  void close();

  /** Writes one sorted run. Closing it before {@link #finish} discards the run. */
  interface RunWriter extends AutoCloseable {
    /** Adds puts and deletes in strictly ascending key order, after all earlier keys. */
    void append(StoreBatch sortedBatch);

    /** Returns the run, which must not be empty, and closes the writer. */
    PreparedRun finish();

    @Override
    void close();
  }

  /** A sorted run on disk. Closing it before ingestion discards it. */
  interface PreparedRun extends AutoCloseable {
    @Override
    void close();
  }
}
