package io.oxbow.site.trace;

/** The times of the last advances of a CSN or a timestamp. Owned by the main loop. */
final class WatermarkHistory {
  private static final int CAPACITY = 256;

  private final long[] values = new long[CAPACITY];
  private final long[] timesNanos = new long[CAPACITY];
  private long advanceCount;

  void recordValue(long value, long nowNanos) {
    if (advanceCount == 0 || value > values[(int) ((advanceCount - 1) % CAPACITY)]) {
      int index = (int) (advanceCount++ % CAPACITY);
      values[index] = value;
      timesNanos[index] = nowNanos;
    }
  }

  /** Returns the first retained time with at least {@code value}, or {@code defaultNanos}. */
  long findNanos(long value, long defaultNanos) {
    long nanos = defaultNanos;
    for (long advance = advanceCount - 1;
        advance >= Math.max(0, advanceCount - CAPACITY)
            && values[(int) (advance % CAPACITY)] >= value;
        advance--) {
      nanos = timesNanos[(int) (advance % CAPACITY)];
    }
    return nanos;
  }
}
