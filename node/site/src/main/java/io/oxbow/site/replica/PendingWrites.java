package io.oxbow.site.replica;

import static io.oxbow.replay.memory.PagedHeap.NULL;

import io.oxbow.engine.write.SessionKey;
import io.oxbow.engine.write.Stamp;
import io.oxbow.replay.memory.Archive;
import io.oxbow.replay.memory.BumpAllocator;
import io.oxbow.replay.memory.HashIndex;
import io.oxbow.replay.memory.PageCache;
import io.oxbow.replay.memory.PagedHeap;
import io.oxbow.replay.memory.Treap;
import io.oxbow.runtime.Invariants;
import org.jspecify.annotations.Nullable;

/**
 * The stamps of the tentative writes by session and sequence, in paged memory. A session has a
 * <em>node</em> while it has tentative writes, and a <em>row</em> for each. Owned by the main loop.
 */
final class PendingWrites {
  // Offsets in a node, after the header of its rows.
  private static final int ROW_COUNT = Treap.HEADER_BYTES;
  private static final int DECIDED_ROW_COUNT = ROW_COUNT + 4;
  private static final int PREVIOUS_NODE = DECIDED_ROW_COUNT + 4;
  private static final int NEXT_NODE = PREVIOUS_NODE + 4;
  private static final int SAVED_STATE = NEXT_NODE + 4;
  private static final int KEY_LENGTH = SAVED_STATE + SessionState.STATE_LONGS * Long.BYTES;
  private static final int KEY = KEY_LENGTH + 4;

  // Offsets in a row.
  private static final int SEQUENCE = 0;
  private static final int TIMESTAMP = 8;
  private static final int ORIGIN_ID = 16;
  private static final int INDEX = 24;
  private static final int LINKS = 28;
  private static final int ROW_BYTES = LINKS + Treap.LINK_BYTES;

  /** A bit of a row's INDEX field: the tail has had several copies of the write. */
  private static final int HAS_OTHER_COPY = 1 << 30;

  private final PagedHeap heap;
  private final BumpAllocator nodeAllocator;
  private final BumpAllocator rowAllocator;
  private final HashIndex nodesByKey;
  private final Treap rows;
  private int firstNode;
  private int lastNode;
  private int cursorNode;

  /** The list of the rows that {@link #removeDecidedRows} has yet to free. */
  private int firstRemovedRow;

  PendingWrites(PageCache pages) {
    heap = new PagedHeap(pages);
    nodeAllocator = new BumpAllocator(heap);
    rowAllocator = new BumpAllocator(heap);
    nodesByKey = new HashIndex(pages);
    rows = new Treap(heap, 0, LINKS);
  }

  /** Returns the session's node, or NULL. */
  int findNode(SessionKey key) {
    byte[] encoded = key.getEncoded();
    return nodesByKey.find(
        key.hashCode(),
        node ->
            heap.getInt(node, KEY_LENGTH) == encoded.length
                && heap.matchesBytes(node, KEY, encoded));
  }

  int addNode(SessionKey key) {
    byte[] encoded = key.getEncoded();
    int node = nodeAllocator.allocate(KEY + encoded.length);
    heap.clearBytes(node, KEY_LENGTH);
    heap.putInt(node, KEY_LENGTH, encoded.length);
    heap.putBytes(node, KEY, encoded, 0, encoded.length);
    nodesByKey.insert(key.hashCode(), node);
    linkNodes(lastNode, node);
    lastNode = node;
    return node;
  }

  /** Frees a node that has no rows. */
  void freeNode(int node, SessionKey key) {
    int next = heap.getInt(node, NEXT_NODE);
    linkNodes(heap.getInt(node, PREVIOUS_NODE), next);
    cursorNode = cursorNode == node ? next : cursorNode;
    nodesByKey.remove(key.hashCode(), node);
    heap.free(node);
  }

  /** Starts the one scan of all nodes. Nodes may be added and freed while it runs. */
  void startScan() {
    cursorNode = firstNode;
  }

  /** Returns the scan's next session, or null at its end. */
  @Nullable SessionKey readNextKey() {
    if (cursorNode == NULL) {
      return null;
    }
    byte[] encoded = new byte[heap.getInt(cursorNode, KEY_LENGTH)];
    heap.getBytes(cursorNode, KEY, encoded, 0, encoded.length);
    cursorNode = heap.getInt(cursorNode, NEXT_NODE);
    return SessionKey.wrap(encoded);
  }

  long loadState(int node, int index) {
    return heap.getLong(node, SAVED_STATE + index * Long.BYTES);
  }

  void saveState(int node, int index, long value) {
    heap.putLong(node, SAVED_STATE + index * Long.BYTES, value);
  }

  int getRowCount(int node) {
    return node == NULL ? 0 : heap.getInt(node, ROW_COUNT);
  }

  int getFirstRow(int node) {
    return node == NULL ? NULL : rows.getFirst(node);
  }

  int getNextRow(int row) {
    return rows.getNext(row);
  }

  /** Returns the last row at or before {@code sequence}, or NULL. */
  int findFloorRow(int node, long sequence) {
    int last = node == NULL ? NULL : rows.getLast(node);
    // Each new write asks several times, and follows the last row.
    return last == NULL || getSequence(last) <= sequence
        ? last
        : rows.findLast(node, row -> getSequence(row) <= sequence);
  }

  long getSequence(int row) {
    return heap.getLong(row, SEQUENCE);
  }

  Stamp getStamp(int row) {
    return new Stamp(
        heap.getLong(row, TIMESTAMP),
        heap.getLong(row, ORIGIN_ID),
        heap.getInt(row, INDEX) & ~HAS_OTHER_COPY);
  }

  boolean hasOtherCopy(int row) {
    return (heap.getInt(row, INDEX) & HAS_OTHER_COPY) != 0;
  }

  void markOtherCopy(int row) {
    heap.putInt(row, INDEX, heap.getInt(row, INDEX) | HAS_OTHER_COPY);
  }

  void putRow(int node, long sequence, Stamp stamp) {
    int previous = findFloorRow(node, sequence);
    if (previous != NULL && getSequence(previous) == sequence) {
      setStamp(previous, stamp);
      markOtherCopy(previous);
    } else {
      insertRow(node, previous, sequence, stamp);
    }
  }

  /** Like {@link #putRow}, but it keeps the rows that have {@code sequence}. */
  void addRow(int node, long sequence, Stamp stamp) {
    insertRow(node, findFloorRow(node, sequence), sequence, stamp);
  }

  private void insertRow(int node, int previous, long sequence, Stamp stamp) {
    int row = rowAllocator.allocate(ROW_BYTES);
    heap.putLong(row, SEQUENCE, sequence);
    setStamp(row, stamp);
    rows.insertAfter(node, previous, row);
    heap.putInt(node, ROW_COUNT, getRowCount(node) + 1);
  }

  private void setStamp(int row, Stamp stamp) {
    heap.putLong(row, TIMESTAMP, stamp.timestamp());
    heap.putLong(row, ORIGIN_ID, stamp.originId());
    heap.putInt(row, INDEX, stamp.index());
  }

  void removeRow(int node, int row) {
    rows.remove(node, row);
    heap.free(row);
    heap.putInt(node, ROW_COUNT, getRowCount(node) - 1);
  }

  /** Counts {@code rowCount} more of the first rows for {@link #removeDecidedRows}. */
  void addDecidedRows(int node, int rowCount) {
    heap.putInt(node, DECIDED_ROW_COUNT, heap.getInt(node, DECIDED_ROW_COUNT) + rowCount);
  }

  /**
   * Removes the rows through {@code sequence} in logarithmic time. {@link #addDecidedRows} must
   * have counted exactly those, and {@link #freeRemovedRows} frees them later.
   */
  void removeDecidedRows(int node, long sequence) {
    int last = findFloorRow(node, sequence);
    if (last != NULL) {
      int first = rows.getFirst(node);
      rows.removePrefix(node, last, firstRemovedRow);
      firstRemovedRow = first;
      int rowCount = getRowCount(node) - heap.getInt(node, DECIDED_ROW_COUNT);
      Invariants.check(
          rowCount >= 0 && (rowCount == 0) == (rows.getFirst(node) == NULL),
          "a row count of %s does not match the rows after sequence %s",
          rowCount,
          sequence);
      heap.putInt(node, ROW_COUNT, rowCount);
      heap.putInt(node, DECIDED_ROW_COUNT, 0);
    }
  }

  /** Frees up to {@code maxRowCount} removed rows, and returns their number. */
  int freeRemovedRows(int maxRowCount) {
    int rowCount = 0;
    for (; rowCount < maxRowCount && firstRemovedRow != NULL; rowCount++) {
      int row = firstRemovedRow;
      firstRemovedRow = rows.getNext(row);
      heap.free(row);
    }
    return rowCount;
  }

  /** No decided or removed row may remain. */
  void transferState(Archive archive) {
    nodesByKey.transferState(archive);
    nodeAllocator.transferState(archive);
    rowAllocator.transferState(archive);
    heap.transferState(archive);
    firstNode = archive.transferInt(firstNode);
    lastNode = archive.transferInt(lastNode);
  }

  private void linkNodes(int previous, int next) {
    if (previous == NULL) {
      firstNode = next;
    } else {
      heap.putInt(previous, NEXT_NODE, next);
    }
    if (next == NULL) {
      lastNode = previous;
    } else {
      heap.putInt(next, PREVIOUS_NODE, previous);
    }
  }
}
