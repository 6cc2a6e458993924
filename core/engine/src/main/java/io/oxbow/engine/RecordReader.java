package io.oxbow.engine;

import org.jspecify.annotations.Nullable;

/**
 * The state that a write executes against. The implementation records the read set. Its exceptions
 * pass through the executor, so that an I/O error never becomes a verdict.
 */
@FunctionalInterface
public interface RecordReader {
  /**
   * Returns the row of {@link SplitRecords} under {@code key}, or null. One execution calls this at
   * most once per key, and does not modify the array.
   */
  byte @Nullable [] read(RecordKey key);

  /** Returns whether this node holds the partition of {@code key}. See {@link PartitionSet}. */
  default boolean holdsPartition(RecordKey key) {
    return true;
  }
}
