package io.oxbow.engine.expression;

/** The records as one execution sees them. Every int is a reference into its {@link Frame}. */
public interface RecordAccess {
  /** Returns the record, including this execution's own changes, or {@link Frame#NULL}. */
  int read(int partition, int key);

  /** Puts a record, or deletes it if {@code value} is {@link Frame#NULL}. */
  void write(int partition, int key, int value);

  /** Returns whether the accepting site may read {@code partition}, a valid partition name. */
  boolean canRead(int partition);

  boolean canWrite(int partition);
}
