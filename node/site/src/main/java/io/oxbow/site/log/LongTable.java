package io.oxbow.site.log;

import io.oxbow.replay.memory.PageCache;
import io.oxbow.replay.memory.PagedLongs;

/** A queue of rows of longs in paged memory, sorted by their first column. */
final class LongTable {
  private final int columnCount;
  private final PagedLongs cells;
  private int rowCount;

  LongTable(PageCache pages, int columnCount) {
    this.columnCount = columnCount;
    cells = new PagedLongs(pages);
  }

  int size() {
    return rowCount;
  }

  boolean isEmpty() {
    return rowCount == 0;
  }

  long get(int row, int column) {
    return cells.get(row * columnCount + column);
  }

  /** Adds a row whose first column exceeds that of all others. */
  void appendRow(long... row) {
    for (long cell : row) {
      cells.addLast(cell);
    }
    rowCount++;
  }

  /** Returns the index of the first row whose key exceeds {@code key}, or the size. */
  int findRowAfter(long key) {
    return findRowAfter(0, key);
  }

  /** Does the same for another {@code column} whose values never descend. */
  int findRowAfter(int column, long key) {
    int low = 0;
    int high = rowCount;
    if (high == 0 || get(high - 1, column) <= key) {
      return high;
    }
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (get(middle, column) <= key) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** Returns the index of the row with {@code key}, or -1. */
  int findRow(long key) {
    int row = findRowAfter(key) - 1;
    return row >= 0 && get(row, 0) == key ? row : -1;
  }

  void removeFirstRows(int count) {
    rowCount -= count;
    cells.removeFirst(count * columnCount);
  }
}
