package io.oxbow.storage;

import java.lang.foreign.MemorySegment;
import org.jspecify.annotations.Nullable;

/**
 * The keys that were written through the memtable since the last flush. One thread at a time adds
 * keys, and any may probe them.
 */
final class MemtableKeys implements StoreBatch.Visitor {
  private final long sizeBytes;
  private volatile @Nullable HashFilter filter;
  private volatile boolean hasRangeDeletion;

  MemtableKeys(long sizeBytes) {
    this.sizeBytes = sizeBytes;
  }

  /** {@code hash} is from {@link TableBlocks#hashKey}. */
  boolean mayContain(long hash) {
    HashFilter current = filter;
    return hasRangeDeletion || (current != null && current.mayContain(hash));
  }

  @Override
  public void put(byte[] buffer, int keyOffset, int keyLength, int valueOffset, int valueLength) {
    HashFilter current = filter;
    if (current == null) {
      current = new HashFilter(sizeBytes);
      filter = current;
    }
    current.addHash(
        TableBlocks.hashKey(MemorySegment.ofArray(buffer).asSlice(keyOffset, keyLength)));
  }

  @Override
  public void delete(byte[] key) {
    put(key, 0, key.length, 0, 0);
  }

  @Override
  public void deleteRange(byte[] startKey, byte[] endKey) {
    hasRangeDeletion = true;
  }
}
