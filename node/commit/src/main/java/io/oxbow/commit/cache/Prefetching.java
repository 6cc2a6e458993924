package io.oxbow.commit.cache;

import org.jspecify.annotations.Nullable;

/** Java has no prefetch instruction, but a loop of independent loads overlaps their misses. */
public final class Prefetching {
  private static final int KEY_BYTES = 32;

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

  /** Loads the header and the start of the key of each entry. */
  static void loadKeys(CacheWindow window, long[] addresses) {
    long sum = 0;
    for (long address : addresses) {
      byte[] segment = window.getSegment(address);
      int keyOffset = CacheWindow.getKeyOffset(address);
      sum += segment[keyOffset - 1] + segment[Math.min(keyOffset + KEY_BYTES, segment.length - 1)];
    }
    sink = sum;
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
