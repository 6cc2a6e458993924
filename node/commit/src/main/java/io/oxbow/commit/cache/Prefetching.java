package io.oxbow.commit.cache;

import org.jspecify.annotations.Nullable;

/** Java has no prefetch instruction, but a loop of independent loads overlaps their misses. */
public final class Prefetching {
  private static final int CACHE_LINE_BYTES = 64;
  private static final int TYPICAL_KEY_BYTES = 32;

  /** More loads than a processor keeps in flight, and few enough for its first-level cache. */
  private static final int ENTRY_BATCH_COUNT = 64;

  /** Never read. The compiler removes a load whose value is not used. */
  static long sink;

  private Prefetching() {}

  /**
   * Loads the first and last bytes of {@code bytes}. Pass the sum of the results to {@link
   * #keepLoads}.
   */
  public static int loadBytes(byte @Nullable [] bytes) {
    return bytes == null || bytes.length == 0 ? 0 : bytes[bytes.length - 1];
  }

  public static void keepLoads(long sum) {
    sink = sum;
  }

  /**
   * Call it for each {@code index} of a loop over {@code addresses}. At the start of each batch, it
   * loads the first cache lines of the batch's entries.
   */
  public static void loadEntryBatch(CacheWindow window, long[] addresses, int index) {
    if (index % ENTRY_BATCH_COUNT != 0) {
      return;
    }
    long sum = 0;
    for (int next = index; next < Math.min(addresses.length, index + ENTRY_BATCH_COUNT); next++) {
      byte[] segment = window.getSegment(addresses[next]);
      int offset = CacheWindow.getKeyOffset(addresses[next]) - Long.BYTES;
      sum += loadEntry(segment, offset);
    }
    sink = sum;
  }

  /** Loads the byte at which a typical key ends, without waiting for the entry's own key length. */
  static int loadKeyEnd(CacheWindow window, long address) {
    byte[] segment = window.getSegment(address);
    return segment[
        Math.min(CacheWindow.getKeyOffset(address) + TYPICAL_KEY_BYTES, segment.length - 1)];
  }

  /** Loads the three cache lines that hold a typical entry, from within its header. */
  private static int loadEntry(byte[] segment, int offset) {
    int lastOffset = segment.length - 1;
    return segment[offset]
        + segment[Math.min(offset + CACHE_LINE_BYTES, lastOffset)]
        + segment[Math.min(offset + 2 * CACHE_LINE_BYTES, lastOffset)];
  }

  /** Loads the element of each hash from {@code table}, whose length is a power of two. */
  static void loadElements(long[] table, int[] hashes) {
    long sum = 0;
    for (int hash : hashes) {
      sum += table[hash & (table.length - 1)];
    }
    sink = sum;
  }
}
