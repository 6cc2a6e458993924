package io.oxbow.storage;

import java.util.concurrent.atomic.AtomicLongArray;

/**
 * A Bloom filter of results of {@link TableBlocks#hashKey}. A key's bits share one word, so a probe
 * costs one miss of the processor's cache. One thread at a time adds keys, and any may probe them.
 */
final class HashFilter {
  private static final int PROBE_BIT_COUNT = 4;
  private static final int BIT_INDEX_BITS = 6;

  /** At this density, about 2% of other keys pass. */
  private static final int MAX_KEYS_PER_WORD = 6;

  private final AtomicLongArray words;
  private long keyCount;

  HashFilter(long sizeBytes) {
    words = new AtomicLongArray(getWordCount(sizeBytes));
  }

  /** Returns how many keys a filter of {@code sizeBytes} holds well. */
  static int getCapacity(long sizeBytes) {
    return getWordCount(sizeBytes) * MAX_KEYS_PER_WORD;
  }

  boolean hasRoom(int addedKeyCount) {
    return keyCount + addedKeyCount <= (long) words.length() * MAX_KEYS_PER_WORD;
  }

  boolean mayContain(long hash) {
    return (~words.get(getWordIndex(hash)) & getBits(hash)) == 0;
  }

  /** Another thread sees the key only after some other synchronization with this one. */
  void addHash(long hash) {
    int index = getWordIndex(hash);
    words.setPlain(index, words.getPlain(index) | getBits(hash));
    keyCount++;
  }

  private static int getWordCount(long sizeBytes) {
    return Math.clamp(sizeBytes / Long.BYTES, 1, 1 << 24);
  }

  private int getWordIndex(long hash) {
    return (int) (((hash & 0xffffffffL) * words.length()) >>> Integer.SIZE);
  }

  private static long getBits(long hash) {
    long bits = 0;
    for (int probe = 1; probe <= PROBE_BIT_COUNT; probe++) {
      bits |= 1L << (hash >>> (Long.SIZE - probe * BIT_INDEX_BITS));
    }
    return bits;
  }
}
