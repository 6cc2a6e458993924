package io.oxbow.storage;

import java.lang.foreign.MemorySegment;
import java.util.concurrent.atomic.AtomicLongArray;
import org.jspecify.annotations.Nullable;

/**
 * A Bloom filter of the keys that were written through the memtable since the last flush. One
 * thread at a time adds keys, and any may probe them.
 */
final class MemtableKeys implements StoreBatch.Visitor {
  private static final int PROBE_BIT_COUNT = 4;
  private static final int BIT_INDEX_BITS = 6;

  private final int wordCount;
  private volatile @Nullable AtomicLongArray words;
  private volatile boolean hasRangeDeletion;

  MemtableKeys(long sizeBytes) {
    wordCount = Integer.highestOneBit(Math.clamp(sizeBytes / Long.BYTES, 1, 1 << 24));
  }

  /** {@code hash} is from {@link TableBlocks#hashKey}. */
  boolean mayContain(long hash) {
    AtomicLongArray current = words;
    return hasRangeDeletion
        || (current != null && (~current.get(getWordIndex(hash)) & getBits(hash)) == 0);
  }

  @Override
  public void put(byte[] buffer, int keyOffset, int keyLength, int valueOffset, int valueLength) {
    AtomicLongArray current = words;
    if (current == null) {
      current = new AtomicLongArray(wordCount);
      words = current;
    }
    long hash = TableBlocks.hashKey(MemorySegment.ofArray(buffer).asSlice(keyOffset, keyLength));
    int index = getWordIndex(hash);
    current.setRelease(index, current.getPlain(index) | getBits(hash));
  }

  @Override
  public void delete(byte[] key) {
    put(key, 0, key.length, 0, 0);
  }

  @Override
  public void deleteRange(byte[] startKey, byte[] endKey) {
    hasRangeDeletion = true;
  }

  private int getWordIndex(long hash) {
    return (int) hash & (wordCount - 1);
  }

  private static long getBits(long hash) {
    long bits = 0;
    for (int probe = 1; probe <= PROBE_BIT_COUNT; probe++) {
      bits |= 1L << (hash >>> (Long.SIZE - probe * BIT_INDEX_BITS));
    }
    return bits;
  }
}
