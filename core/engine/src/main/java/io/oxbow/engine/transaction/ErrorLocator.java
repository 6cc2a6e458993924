package io.oxbow.engine.transaction;

import io.oxbow.engine.expression.EvaluationException;
import io.oxbow.engine.expression.Frame;
import io.oxbow.engine.record.RecordKey;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Finds the record from which the offending value of an evaluation error came. Lists and maps hold
 * copies of their elements, so it looks for a copy of each record around that value. This costs an
 * execution nothing unless it fails.
 */
final class ErrorLocator {
  /** The bytes at the start of a record that a position must have before it is compared whole. */
  private static final int PREFIX_BYTES = 8;

  /** Keeps the search linear, whatever the records hold. */
  private static final int MAX_COMPARISONS_PER_RECORD = 4;

  private final Frame frame;
  private final EvaluationException error;
  private @Nullable RecordKey sourceKey;
  private @Nullable RecordKey lastAbsentKey;

  ErrorLocator(Frame frame, EvaluationException error) {
    this.frame = frame;
    this.error = error;
  }

  /** Adds the next record that the execution has used, with its reference. */
  void addRecord(RecordKey key, int record) {
    int value = error.getOffendingValue();
    if (record == Frame.NULL) {
      lastAbsentKey = key;
    } else if ((value >= record && value < frame.getEnd(record))
        || (sourceKey == null && isInCopy(value, record))) {
      sourceKey = key;
    }
  }

  /** Returns the error with {@code path}, that of its statement, and with its record. */
  EvaluationException createError(@Nullable String path) {
    StringBuilder message = new StringBuilder(path == null ? "" : path + ": ");
    message.append(error.getMessage());
    Map<String, String> details = new TreeMap<>();
    if (path != null) {
      details.put("path", path);
    }
    boolean isAbsent = error.getOffendingValue() == Frame.NULL;
    RecordKey key = isAbsent ? lastAbsentKey : sourceKey;
    if (key != null) {
      message.append(
          (isAbsent ? "; the write found no %s in %s" : ", in the record %s of %s")
              .formatted(key.getKey(), key.getPartition()));
      details.put("partition", key.getPartition());
      details.put("key", key.getKey());
    }
    return new EvaluationException(message.toString(), details);
  }

  private boolean isInCopy(int value, int record) {
    int length = frame.getEnd(record) - record;
    int comparisonCount = 0;
    for (int start = value;
        start > Math.max(0, value - length) && comparisonCount < MAX_COMPARISONS_PER_RECORD;
        start--) {
      if (hasSameBytes(start, record, Math.min(length, PREFIX_BYTES))) {
        comparisonCount++;
        if (hasSameBytes(start, record, length)) {
          return true;
        }
      }
    }
    return false;
  }

  private boolean hasSameBytes(int left, int right, int count) {
    byte[] bytes = frame.getBytes();
    return left + count <= frame.getLength()
        && Arrays.equals(bytes, left, left + count, bytes, right, right + count);
  }
}
