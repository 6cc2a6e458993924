package io.oxbow.commit.cache;

import io.oxbow.engine.record.RecordKey;
import io.oxbow.replication.state.KeyRange;
import io.oxbow.replication.state.StateCursor.Direction;
import java.util.ArrayList;
import java.util.List;

/**
 * Returns the newest unflushed entry of each key in a range, in key order. One thread at a time
 * uses it.
 */
public final class ChangeCursor {
  private static final class RunPosition {
    final long[] addresses;
    int index;
    int remainingCount;

    RunPosition(long[] addresses, int index, int remainingCount) {
      this.addresses = addresses;
      this.index = index;
      this.remainingCount = remainingCount;
    }
  }

  private final CacheWindow window;
  private final int step;
  private final List<RunPosition> runs = new ArrayList<>();
  private int scannedCount;

  /**
   * Opens a cursor over the changes of {@code flushUnits} below {@code endAddress}, which {@code
   * window} must hold. {@code range} must be within one partition.
   */
  public ChangeCursor(
      CacheWindow window,
      List<FlushUnit> flushUnits,
      long endAddress,
      KeyRange range,
      Direction direction) {
    this.window = window;
    step = direction == Direction.ASCENDING ? 1 : -1;
    String partition = RecordKey.wrap(range.startKey()).getPartition();
    for (FlushUnit flushUnit : flushUnits) {
      PartitionChanges changes = flushUnit.findPartition(partition);
      if (changes != null) {
        scannedCount += changes.addToCursor(window, endAddress, range, this);
      }
    }
  }

  /** Returns the number of changes that the constructor had to scan or sort. */
  public int getScannedCount() {
    return scannedCount;
  }

  /** Returns the next entry's address, or {@link RecordCache#NOT_FOUND} at the end. */
  public long readNextAddress() {
    long next = RecordCache.NOT_FOUND;
    for (RunPosition run : runs) {
      if (run.remainingCount > 0) {
        long address = run.addresses[run.index];
        int order = next == RecordCache.NOT_FOUND ? -1 : step * window.compareKeys(address, next);
        next = order < 0 || (order == 0 && address > next) ? address : next;
      }
    }
    for (RunPosition run : runs) {
      if (run.remainingCount > 0 && window.compareKeys(run.addresses[run.index], next) == 0) {
        run.index += step;
        run.remainingCount--;
      }
    }
    return next;
  }

  /** Adds the part {@code [fromIndex, toIndex)} of entries with ascending, distinct keys. */
  void addRun(long[] addresses, int fromIndex, int toIndex) {
    if (fromIndex < toIndex) {
      runs.add(new RunPosition(addresses, step > 0 ? fromIndex : toIndex - 1, toIndex - fromIndex));
    }
  }
}
