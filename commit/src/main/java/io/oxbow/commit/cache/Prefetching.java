package io.oxbow.commit.cache;

/** Java has no prefetch instruction, but a loop of independent loads overlaps their misses. */
final class Prefetching {
  /** Never read. The compiler removes a load whose value is not used. */
  static long sink;

  private Prefetching() {}

  /** Loads the element of each hash from {@code table}, whose length is a power of two. */
  static void loadElements(long[] table, int[] hashes) {
    long sum = 0;
    for (int hash : hashes) {
      sum += table[hash & (table.length - 1)];
    }
    sink = sum;
  }
}
