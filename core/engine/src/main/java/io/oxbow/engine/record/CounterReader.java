package io.oxbow.engine.record;

import org.jspecify.annotations.Nullable;

/** A reader that asks a site's executor for the {@link CounterRange} of one record. */
public interface CounterReader extends RecordReader {
  /** Returns null if no range is worth the slower execution. */
  @Nullable RecordKey getCounterKey();

  /** Is called at the end of an execution that has read the record and has a range. */
  void acceptCounterRange(CounterRange range);
}
