package io.oxbow.engine;

/**
 * The shifts of one record's counter that an execution is indifferent to. If the counter that it
 * read changes by at most these amounts, then its outcome, reads and effects stay the same, except
 * that the counter which it writes to that record, if any, changes by the same amount.
 *
 * @param fieldIndex the counter's index among the fields of the record that was read
 */
public record CounterRange(int fieldIndex, long maxDecrease, long maxIncrease) {}
