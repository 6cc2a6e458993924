package io.oxbow.engine.expression;

/** The records as one execution sees them. Every int is a reference into its {@link Frame}. */
public interface RecordAccess {
  /** Returns the record, including this execution's own changes, or {@link Frame#NULL}. */
  int read(int partition, int key);

  /** Returns the list of the first {@code limit} records whose keys start with {@code prefix}. */
  int scan(int partition, int prefix, int limit);

  /**
   * Returns the list of the first records whose leading fields in an index equal {@code values}.
   */
  int lookUp(int partition, int index, int values, int from, int to, int limit);

  /** Puts a record, or deletes it if {@code value} is {@link Frame#NULL}. */
  void write(int partition, int key, int value);

  /** Returns whether the accepting site may read {@code partition}, a valid partition name. */
  boolean canRead(int partition);

  boolean canWrite(int partition);

  /** Returns whether {@code value}, of any type, is the name of a partition that exists. */
  boolean isPartition(int value);

  /**
   * Returns whether this is a record rule, and the write that it follows has deleted the record.
   */
  boolean wasDeleted(int partition, int key);

  /**
   * Returns the restriction that applies if {@code key} has {@code record}, or {@link Frame#NULL}.
   */
  int findRestriction(int key, int record);
}
