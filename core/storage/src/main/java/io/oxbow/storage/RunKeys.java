package io.oxbow.storage;

import java.lang.foreign.MemorySegment;
import java.util.Arrays;

/** The hashes of a run's keys, unless it has more than a limit. One thread at a time uses it. */
final class RunKeys implements StoreBatch.Visitor {
  private final int maxCount;
  private long[] hashes = {};
  private int count;
  private boolean isComplete;

  RunKeys(int maxCount) {
    this.maxCount = maxCount;
    isComplete = maxCount > 0;
  }

  boolean isComplete() {
    return isComplete;
  }

  int getCount() {
    return count;
  }

  void addBatch(StoreBatch batch) {
    if (isComplete) {
      batch.visitOperations(this);
    }
  }

  void addTo(HashFilter filter) {
    for (int index = 0; index < count; index++) {
      filter.addHash(hashes[index]);
    }
  }

  @Override
  public void put(byte[] buffer, int keyOffset, int keyLength, int valueOffset, int valueLength) {
    if (count == maxCount) {
      isComplete = false;
      hashes = new long[0];
      return;
    }
    if (count == hashes.length) {
      hashes = Arrays.copyOf(hashes, Math.min(maxCount, 2 * count + 64));
    }
    hashes[count++] =
        TableBlocks.hashKey(MemorySegment.ofArray(buffer).asSlice(keyOffset, keyLength));
  }

  @Override
  public void delete(byte[] key) {
    put(key, 0, key.length, 0, 0);
  }

  @Override
  public void deleteRange(byte[] startKey, byte[] endKey) {
    isComplete = false;
  }
}
