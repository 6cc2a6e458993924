package io.oxbow.storage;

import java.util.Arrays;

/** The hashes of a run's keys, unless it has more than a limit. One thread at a time uses it. */
final class RunKeys {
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

  void addHashes(long[] added, int addedCount) {
    isComplete &= addedCount <= maxCount - count;
    if (!isComplete) {
      hashes = new long[0];
      return;
    }
    if (count + addedCount > hashes.length) {
      hashes = Arrays.copyOf(hashes, Math.min(maxCount, 2 * count + addedCount));
    }
    System.arraycopy(added, 0, hashes, count, addedCount);
    count += addedCount;
  }

  void addTo(HashFilter filter) {
    for (int index = 0; index < count; index++) {
      filter.addHash(hashes[index]);
    }
  }
}
