package io.oxbow.commit.state;

import io.oxbow.engine.write.Write;
import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.ByteWriter;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/** The sequences at or below a session's high-water mark whose writes have not run. */
final class OpenSequences {
  /**
   * Bounds a session's record. Beyond it the lowest range closes, and a late copy of one of its
   * writes is listed as a duplicate that cannot be verified. That range has always left the window
   * of outcomes. A recovery may exceed the bound, since late reports fill its gaps.
   */
  static final int MAX_RANGE_COUNT = Write.MAX_REQUIRES_DISTANCE / 2;

  private final NavigableMap<Long, Long> lastByFirst = new TreeMap<>();

  private boolean isLimited = true;

  /** Lets this instance open any number of ranges. */
  void suspendLimit() {
    isLimited = false;
  }

  boolean isEmpty() {
    return lastByFirst.isEmpty();
  }

  boolean contains(long sequence) {
    Map.Entry<Long, Long> range = isEmpty() ? null : lastByFirst.floorEntry(sequence);
    return range != null && sequence <= range.getValue();
  }

  /** Returns the highest sequence at or below {@code sequence} that is not open, or 0. */
  long findClosedFloor(long sequence) {
    return contains(sequence) ? lastByFirst.floorKey(sequence) - 1 : sequence;
  }

  /** Opens a range above all others. */
  void openRange(long first, long last) {
    int previousCount = lastByFirst.size();
    lastByFirst.put(findClosedFloor(first - 1) + 1, last);
    enforceLimit(previousCount);
  }

  /** Closes a sequence that is open. */
  void closeSequence(long sequence) {
    int previousCount = lastByFirst.size();
    long first = findClosedFloor(sequence) + 1;
    long last = Objects.requireNonNull(lastByFirst.remove(first));
    if (first < sequence) {
      lastByFirst.put(first, sequence - 1);
    }
    if (sequence < last) {
      lastByFirst.put(sequence + 1, last);
    }
    enforceLimit(previousCount);
  }

  void writeTo(ByteWriter output) {
    output.writeVarint(lastByFirst.size());
    long previous = 0;
    for (Map.Entry<Long, Long> range : lastByFirst.entrySet()) {
      output.writeVarint(range.getKey() - previous);
      output.writeVarint(range.getValue() - range.getKey());
      previous = range.getValue();
    }
  }

  void readFrom(ByteReader input) {
    long last = 0;
    for (int count = input.readLength(); count > 0; count--) {
      long first = last + input.readVarint();
      last = first + input.readVarint();
      lastByFirst.put(first, last);
    }
  }

  private void enforceLimit(int previousCount) {
    if (isLimited && lastByFirst.size() > Math.max(MAX_RANGE_COUNT, previousCount)) {
      lastByFirst.pollFirstEntry();
    }
  }
}
