package io.oxbow.commit.cache;

/** The cache's end address after each of the latest commands. Thread-safe. */
public final class CsnAddresses {
  /** A few seconds of commands, which is more than a hint's usual age. */
  private static final int CAPACITY = 1 << 12;

  private final long[] csns = new long[CAPACITY];
  private final long[] endAddresses = new long[CAPACITY];
  private long count;

  /** Records that all changes through {@code csn} are below {@code endAddress}, and no others. */
  public synchronized void addCommand(long csn, long endAddress) {
    csns[getIndex(count)] = csn;
    endAddresses[getIndex(count++)] = endAddress;
  }

  /** Returns an address that no change after {@code csn} is below. */
  public synchronized long findLowerBound(long csn) {
    long address = 0;
    long low = Math.max(0, count - CAPACITY);
    for (long high = count; low < high; ) {
      long middle = (low + high) >>> 1;
      if (csns[getIndex(middle)] <= csn) {
        address = endAddresses[getIndex(middle)];
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return address;
  }

  private static int getIndex(long position) {
    return (int) position & (CAPACITY - 1);
  }
}
