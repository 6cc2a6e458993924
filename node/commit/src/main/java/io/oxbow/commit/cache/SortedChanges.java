package io.oxbow.commit.cache;

import io.oxbow.replication.state.KeyRange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;

/**
 * Finds a key range among one partition's changes. Readers build the index, so a partition without
 * cursors costs nothing. It has sorted runs of geometrically falling size, and an unsorted tail
 * that is sorted once its scans have cost as much as the sort. A look-up therefore takes amortized
 * logarithmic time. Any thread may use it; concurrent readers may repeat each other's sort.
 */
final class SortedChanges {
  /** The cost of sorting one entry, in comparisons of a scan. */
  private static final int SORT_COST = 4;

  private static final int MIN_RUN_CHANGE_COUNT = 16;

  /** The newest entry of each key among the changes {@code [fromIndex, toIndex)}, in key order. */
  private record Run(int fromIndex, int toIndex, long[] addresses) {}

  /** The changes that were scanned since the last sort. */
  private final AtomicLong scannedCount = new AtomicLong();

  private volatile List<Run> runs = List.of();

  /**
   * Adds the entries of {@code range} among the first {@code count} of {@code addresses} to {@code
   * cursor}, and returns how many changes it had to scan or sort.
   */
  int addChanges(
      CacheWindow window, long[] addresses, int count, KeyRange range, ChangeCursor cursor) {
    List<Run> current = runs;
    int sortedCount = 0;
    int tailIndex = current.isEmpty() ? 0 : current.getLast().toIndex();
    if (count - tailIndex >= MIN_RUN_CHANGE_COUNT) {
      int keptRunCount = current.size();
      int fromIndex = tailIndex;
      while (keptRunCount > 0
          && fromIndex - current.get(keptRunCount - 1).fromIndex() <= 2L * (count - fromIndex)) {
        fromIndex = current.get(--keptRunCount).fromIndex();
      }
      if (scannedCount.addAndGet(count - tailIndex) > (long) SORT_COST * (count - fromIndex)) {
        long[] sorted =
            EntrySorter.sortLatest(window, Arrays.copyOfRange(addresses, fromIndex, count));
        current = new ArrayList<>(current.subList(0, keptRunCount));
        current.add(new Run(fromIndex, count, sorted));
        runs = current;
        scannedCount.set(0);
        sortedCount = count - fromIndex;
      }
    }
    int scanIndex = 0;
    for (Run run : current) {
      // A run with later changes may lack the entries that those replace.
      if (run.toIndex() <= count) {
        cursor.addRun(
            run.addresses(),
            findCeilingIndex(window, run.addresses(), range.startKey()),
            findCeilingIndex(window, run.addresses(), range.endKey()));
        scanIndex = run.toIndex();
      }
    }
    if (scanIndex < count) {
      long[] matches = scanChanges(window, addresses, scanIndex, count, range);
      cursor.addRun(matches, 0, matches.length);
    }
    return sortedCount + count - scanIndex;
  }

  private static long[] scanChanges(
      CacheWindow window, long[] addresses, int fromIndex, int toIndex, KeyRange range) {
    LongStream.Builder matches = LongStream.builder();
    for (int index = fromIndex; index < toIndex; index++) {
      if (window.compareKey(addresses[index], range.startKey()) >= 0
          && window.compareKey(addresses[index], range.endKey()) < 0) {
        matches.add(addresses[index]);
      }
    }
    return EntrySorter.sortLatest(window, matches.build().toArray());
  }

  private static int findCeilingIndex(CacheWindow window, long[] sorted, byte[] key) {
    int low = 0;
    for (int high = sorted.length; low < high; ) {
      int middle = (low + high) >>> 1;
      if (window.compareKey(sorted[middle], key) < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
