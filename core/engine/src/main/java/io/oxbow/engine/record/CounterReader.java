package io.oxbow.engine.record;

/** A reader that asks a site's executor for the {@link CounterRange} of one record. */
public interface CounterReader extends RecordReader {
  /** Returns false if no range is worth the slower execution. */
  boolean isTracing();

  /**
   * Returns whether the range of {@code key}, which has just been read, is of use. An execution
   * traces the first such record that has the procedure's counter.
   */
  boolean isCounterCandidate(RecordKey key);

  /** Is called at the end of an execution that has a range for {@code key}. */
  void acceptCounterRange(RecordKey key, CounterRange range);
}
