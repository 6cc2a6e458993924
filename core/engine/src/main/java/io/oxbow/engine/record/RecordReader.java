package io.oxbow.engine.record;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The state that a write executes against. The implementation records the read set. Its exceptions
 * pass through the executor, so that an I/O error never becomes a verdict.
 */
@FunctionalInterface
public interface RecordReader {
  /**
   * Returns the row of {@code SplitRecords} under {@code key}, or null. One execution calls this at
   * most once per key, and does not modify the array.
   */
  byte @Nullable [] read(RecordKey key);

  /**
   * Returns the first {@code limit} keys in {@code [start, end)} that have a row, in order. The
   * bounds are in one partition. The read set gains the interval that the result covers: up to its
   * last key if it is full, and otherwise up to {@code end}.
   *
   * <p>By default the write is deferred. That suits a speculative reader, whose write then runs in
   * its turn.
   */
  default List<RecordKey> listKeys(RecordKey start, RecordKey end, int limit) {
    throw new DeferredException();
  }

  /**
   * Returns the CSN that last wrote the row under {@code key}, or 0 if it has no row. Only the
   * commit group's final pass knows it, so by default the write is deferred.
   */
  default long readVersion(RecordKey key) {
    throw new DeferredException();
  }

  /** Returns whether this node holds the partition of {@code key}. See {@link PartitionSet}. */
  default boolean holdsPartition(RecordKey key) {
    return true;
  }
}
