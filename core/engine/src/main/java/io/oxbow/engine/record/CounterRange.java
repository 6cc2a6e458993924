package io.oxbow.engine.record;

import io.oxbow.engine.value.CounterShift;

/**
 * The shifts of one record's counter that an execution is indifferent to. If the counter that it
 * read changes by at most these amounts, then its outcome, reads and effects stay the same, except
 * that the counter which it writes to that record, if any, changes by the same amount.
 *
 * @param fieldIndex the counter's index among the fields of the record that was read
 * @param totalIndex that of a <em>total</em>, a second such field that may shift by any amount, or
 *     {@link CounterShift#NO_FIELD}
 */
public record CounterRange(int fieldIndex, long maxDecrease, long maxIncrease, int totalIndex) {
  public CounterRange(int fieldIndex, long maxDecrease, long maxIncrease) {
    this(fieldIndex, maxDecrease, maxIncrease, CounterShift.NO_FIELD);
  }
}
