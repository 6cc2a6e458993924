package io.oxbow.site;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * A queue of rows of longs, sorted by their first column. It holds millions of rows in few heap
 * objects, and grows and shrinks by fixed-size pages, so that no operation copies the whole table.
 */
final class LongTable {
  private static final int PAGE_ROWS = 2048;
  private static final int INITIAL_ROWS = 4;

  private final int columnCount;
  private final List<long[]> pages = new ArrayList<>(1);

  /** The number of removed rows at the start of the first page. */
  private int firstRowOffset;

  private int rowCount;

  LongTable(int columnCount) {
    this.columnCount = columnCount;
  }

  int size() {
    return rowCount;
  }

  boolean isEmpty() {
    return rowCount == 0;
  }

  long get(int row, int column) {
    int index = firstRowOffset + row;
    return pages.get(index / PAGE_ROWS)[index % PAGE_ROWS * columnCount + column];
  }

  void set(int row, int column, long value) {
    int index = firstRowOffset + row;
    pages.get(index / PAGE_ROWS)[index % PAGE_ROWS * columnCount + column] = value;
  }

  /** Adds a row with {@code key} in its first column, and returns its index. Cheap at the end. */
  int insertRow(long key) {
    int row = rowCount == 0 || get(rowCount - 1, 0) < key ? rowCount : findRowAfter(key);
    reserveRow();
    for (int moved = rowCount++; moved > row; moved--) {
      for (int column = 0; column < columnCount; column++) {
        set(moved, column, get(moved - 1, column));
      }
    }
    set(row, 0, key);
    return row;
  }

  /** Returns the index of the first row whose key exceeds {@code key}, or the size. */
  int findRowAfter(long key) {
    int low = 0;
    int high = rowCount;
    if (high == 0 || get(high - 1, 0) <= key) {
      return high;
    }
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (get(middle, 0) <= key) {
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
    firstRowOffset += count;
    if (rowCount == 0) {
      pages.clear();
      firstRowOffset = 0;
    } else {
      pages.subList(0, firstRowOffset / PAGE_ROWS).clear();
      firstRowOffset %= PAGE_ROWS;
    }
  }

  private void reserveRow() {
    int index = firstRowOffset + rowCount;
    int pageIndex = index / PAGE_ROWS;
    if (pageIndex == pages.size()) {
      pages.add(new long[(pageIndex == 0 ? INITIAL_ROWS : PAGE_ROWS) * columnCount]);
    }
    long[] page = pages.get(pageIndex);
    if (index % PAGE_ROWS * columnCount == page.length) {
      pages.set(pageIndex, Arrays.copyOf(page, page.length * 2));
    }
  }
}
