package io.oxbow.engine.expression;

import static io.oxbow.engine.expression.FunctionCall.STEPS_PER_CONVERSION;

import io.oxbow.engine.value.Encoding;
import io.oxbow.engine.value.Timestamps;
import io.oxbow.engine.value.Values;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The functions on timestamps and half-open intervals. */
final class TimeFunctions {
  private static final byte[] START = Values.fromJava("start");
  private static final byte[] END = Values.fromJava("end");

  /** The tag of a string as long as a UTC timestamp in whole seconds. */
  private static final byte WHOLE_SECONDS_TAG = Values.fromJava("1970-01-01T00:00:00Z")[0];

  private TimeFunctions() {}

  static long parseTimestamp(Frame frame, int value) {
    frame.checkString(value);
    int end = frame.getEnd(value);
    frame.chargeBytes(end - value);
    long nanos = Timestamps.parseNanos(frame.getBytes(), frame.getContentStart(value), end);
    if (nanos == Timestamps.INVALID) {
      throw new EvaluationException(
          "'" + frame.abbreviateString(value) + "' is not " + Timestamps.DESCRIPTION);
    }
    return nanos;
  }

  /** Lists the UTC dates that the half-open interval overlaps. */
  static int listDays(Frame frame, int start, int end) {
    long startNanos = parseTimestamp(frame, start);
    long endNanos = parseTimestamp(frame, end);
    int base = frame.getStackSize();
    long lastDay = startNanos < endNanos ? (endNanos - 1) / Timestamps.NANOS_PER_DAY : -1;
    for (long day = startNanos / Timestamps.NANOS_PER_DAY; day <= lastDay; day++) {
      frame.chargeSteps(STEPS_PER_CONVERSION);
      frame.push(frame.appendString(Timestamps.formatDay(day)));
    }
    return frame.popContainer(Encoding.LIST, base);
  }

  /** Lists the elements whose fields {@code start} and {@code end} overlap the interval. */
  static int listOverlapping(Frame frame, int list, int start, int end) {
    if (frame.getTag(list) != Encoding.LIST) {
      throw frame.createTypeError("a list", list);
    }
    int startKey = frame.appendEncoded(START, 0, START.length);
    int endKey = frame.appendEncoded(END, 0, END.length);
    int base = frame.getStackSize();
    int listEnd = frame.getEnd(list);
    for (int element = frame.getContentStart(list);
        element < listEnd;
        element = frame.getEnd(element)) {
      if (isBefore(frame, start, ContainerExpressions.getField(frame, element, endKey))
          && isBefore(frame, ContainerExpressions.getField(frame, element, startKey), end)) {
        frame.push(element);
      }
    }
    return frame.popContainer(Encoding.LIST, base);
  }

  /**
   * Returns the earliest {@code {start, end}} of {@code duration} nanoseconds within the half-open
   * interval that overlaps no element of {@code list}, or null.
   */
  static int findFirstGap(Frame frame, int list, int start, int end, int duration) {
    long durationNanos = frame.getInt(duration);
    if (durationNanos < 1) {
      throw new EvaluationException("duration is " + durationNanos + ", expected at least 1");
    }
    int overlaps = listOverlapping(frame, list, start, end);
    int startKey = frame.appendEncoded(START, 0, START.length);
    int endKey = frame.appendEncoded(END, 0, END.length);
    NavigableMap<Long, Long> endsByStart = new TreeMap<>();
    for (int element = frame.getContentStart(overlaps);
        element < frame.getEnd(overlaps);
        element = frame.getEnd(element)) {
      frame.chargeSteps(2 * STEPS_PER_CONVERSION);
      endsByStart.merge(
          parseTimestamp(frame, ContainerExpressions.getField(frame, element, startKey)),
          parseTimestamp(frame, ContainerExpressions.getField(frame, element, endKey)),
          Math::max);
    }
    long gapStart = parseTimestamp(frame, start);
    for (Map.Entry<Long, Long> taken : endsByStart.entrySet()) {
      if (taken.getKey() - gapStart < durationNanos) {
        gapStart = Math.max(gapStart, taken.getValue());
      }
    }
    if (parseTimestamp(frame, end) - gapStart < durationNanos) {
      return Frame.NULL;
    }
    int base = frame.getStackSize();
    frame.push(endKey);
    frame.push(frame.appendString(Timestamps.format(gapStart + durationNanos)));
    frame.push(startKey);
    frame.push(frame.appendString(Timestamps.format(gapStart)));
    return frame.popContainer(Encoding.MAP, base);
  }

  /** UTC timestamps in whole seconds sort as text, which is several times faster than parsing. */
  private static boolean isBefore(Frame frame, int left, int right) {
    if (isSortable(frame, left) && isSortable(frame, right)) {
      frame.chargeSteps(2);
      return Encoding.compareStrings(frame.getBytes(), left, frame.getBytes(), right) < 0;
    }
    int order = frame.getWrite().ordersTimestampsAsText() ? compareSeconds(frame, left, right) : 0;
    if (order != 0) {
      frame.chargeSteps(2);
      return order < 0;
    }
    frame.chargeSteps(STEPS_PER_CONVERSION);
    return parseTimestamp(frame, left) < parseTimestamp(frame, right);
  }

  /** Returns 0 unless both are strings whose whole seconds decide their order. */
  private static int compareSeconds(Frame frame, int left, int right) {
    return Encoding.isString(frame.getTag(left)) && Encoding.isString(frame.getTag(right))
        ? Timestamps.compareSeconds(
            frame.getBytes(),
            frame.getContentStart(left),
            frame.getEnd(left),
            frame.getContentStart(right),
            frame.getEnd(right))
        : 0;
  }

  private static boolean isSortable(Frame frame, int value) {
    return frame.getTag(value) == WHOLE_SECONDS_TAG
        && Timestamps.isNormalized(frame.getBytes(), frame.getContentStart(value));
  }
}
