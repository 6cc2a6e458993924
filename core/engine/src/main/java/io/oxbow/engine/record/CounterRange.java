package io.oxbow.engine.record;

import io.oxbow.engine.value.CounterShift;
import org.jspecify.annotations.Nullable;

/**
 * The shifts of one record's counter that an execution is indifferent to. If the counter that it
 * read changes by at most these amounts, then its outcome, reads and effects stay the same, except
 * that the counter which it writes to that record, if any, changes by the same amount.
 *
 * @param fieldIndex the counter's index among the fields of the record that was read
 * @param totalIndex that of a <em>total</em>, a second such field that may shift by any amount, or
 *     {@link CounterShift#NO_FIELD}
 * @param absentTotalName the encoded name of a total that the record lacks, if the execution would
 *     copy it to what it writes and not use it otherwise
 */
@SuppressWarnings("ArrayRecordComponent")
public record CounterRange(
    int fieldIndex,
    long maxDecrease,
    long maxIncrease,
    int totalIndex,
    byte @Nullable [] absentTotalName) {
  public CounterRange(int fieldIndex, long maxDecrease, long maxIncrease, int totalIndex) {
    this(fieldIndex, maxDecrease, maxIncrease, totalIndex, null);
  }

  public CounterRange(int fieldIndex, long maxDecrease, long maxIncrease) {
    this(fieldIndex, maxDecrease, maxIncrease, CounterShift.NO_FIELD);
  }
}
