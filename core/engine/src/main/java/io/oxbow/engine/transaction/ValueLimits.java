package io.oxbow.engine.transaction;

import io.oxbow.engine.expression.AbortException;
import io.oxbow.engine.expression.ExecutionLimits;
import io.oxbow.engine.expression.Frame;
import io.oxbow.engine.value.Encoding;
import io.oxbow.engine.value.RecordHead;
import java.util.Arrays;

/** Copies values out of an execution's frame, and enforces the limits on their size and depth. */
public final class ValueLimits {
  private ValueLimits() {}

  static byte[] copyValue(Frame frame, int value, String description, int maxBytes) {
    frame.checkComplete(value);
    return copyValueOrHead(frame, value, description, maxBytes);
  }

  static byte[] copyValueOrHead(Frame frame, int value, String description, int maxBytes) {
    int end = frame.getEnd(value);
    if (end - value > maxBytes) {
      throw AbortException.createLimitExceeded(description + " size in bytes", maxBytes);
    }
    if (isNestedTooDeeply(frame.getBytes(), value, end)) {
      throw AbortException.createLimitExceeded(
          description + " depth", ExecutionLimits.MAX_RECORD_DEPTH);
    }
    return Arrays.copyOfRange(frame.getBytes(), value, end);
  }

  /** Tests a valid value against the depth limit of records. */
  public static boolean isNestedTooDeeply(byte[] buffer, int start, int end) {
    return exceedsDepth(buffer, start, end, ExecutionLimits.MAX_RECORD_DEPTH);
  }

  private static boolean exceedsDepth(byte[] buffer, int start, int end, int maxDepth) {
    // Each level takes two bytes or more, so a short value needs no scan.
    if (end - start <= 2 * maxDepth
        || (buffer[start] != Encoding.LIST
            && buffer[start] != Encoding.MAP
            && buffer[start] != RecordHead.TAG)) {
      return false;
    }
    if (maxDepth == 0) {
      return true;
    }
    for (int element = RecordHead.getFieldsStart(buffer, start), next;
        element < end;
        element = next) {
      next = Encoding.getEnd(buffer, element);
      if (exceedsDepth(buffer, element, next, maxDepth - 1)) {
        return true;
      }
    }
    return false;
  }
}
