package io.oxbow.replay;

import static io.oxbow.replay.memory.PagedHeap.NULL;

import io.oxbow.engine.write.Stamp;
import io.oxbow.replay.memory.PageCache;
import io.oxbow.replay.memory.PagedLongs;
import org.jspecify.annotations.Nullable;

/** The writes that a pass has yet to visit, in tentative order. Owned by one thread. */
final class VisitQueue {
  private static final int ITEM_LONGS = 3;

  /** A binary min-heap. An item is a timestamp, an origin id, and a node above a stamp's index. */
  private final PagedLongs items;

  /** Precedes all {@link #items} if present. A chain adds each write here and takes it at once. */
  private @Nullable Stamp firstStamp;

  private int firstNode;

  VisitQueue(PageCache pages) {
    items = new PagedLongs(pages);
  }

  void add(Stamp stamp, int writeNode) {
    boolean isFirst =
        firstStamp != null
            ? stamp.compareTo(firstStamp) < 0
            : items.size() == 0 || compareItem(0, stamp) > 0;
    if (!isFirst) {
      pushItem(stamp, writeNode);
      return;
    }
    if (firstStamp != null) {
      pushItem(firstStamp, firstNode);
    }
    firstStamp = stamp;
    firstNode = writeNode;
  }

  /** Removes and returns the node of the earliest write, or NULL. */
  int poll() {
    if (firstStamp != null) {
      firstStamp = null;
      return firstNode;
    }
    return items.size() == 0 ? NULL : popItem();
  }

  /** Returns the node of the earliest write, or NULL. */
  int peek() {
    if (firstStamp != null) {
      return firstNode;
    }
    return items.size() == 0 ? NULL : getTopNode();
  }

  private int getTopNode() {
    return (int) (items.get(2) >> Integer.SIZE);
  }

  private void pushItem(Stamp stamp, int writeNode) {
    int index = items.size() / ITEM_LONGS;
    for (int count = 0; count < ITEM_LONGS; count++) {
      items.addLast(0);
    }
    for (; index > 0 && compareItem((index - 1) / 2, stamp) > 0; index = (index - 1) / 2) {
      copyItem((index - 1) / 2, index);
    }
    items.set(index * ITEM_LONGS, stamp.timestamp());
    items.set(index * ITEM_LONGS + 1, stamp.originId());
    items.set(index * ITEM_LONGS + 2, ((long) writeNode << Integer.SIZE) | stamp.index());
  }

  private int popItem() {
    int writeNode = getTopNode();
    int lastIndex = items.size() / ITEM_LONGS - 1;
    Stamp lastStamp = getStamp(lastIndex);
    int index = 0;
    for (int child = 1; child < lastIndex; child = 2 * index + 1) {
      if (child + 1 < lastIndex && compareItem(child + 1, getStamp(child)) < 0) {
        child++;
      }
      if (compareItem(child, lastStamp) > 0) {
        break;
      }
      copyItem(child, index);
      index = child;
    }
    copyItem(lastIndex, index);
    items.removeLast(ITEM_LONGS);
    return writeNode;
  }

  private int compareItem(int index, Stamp stamp) {
    int order = Long.compare(items.get(index * ITEM_LONGS), stamp.timestamp());
    return order != 0 ? order : getStamp(index).compareTo(stamp);
  }

  private Stamp getStamp(int index) {
    int start = index * ITEM_LONGS;
    return new Stamp(items.get(start), items.get(start + 1), (int) items.get(start + 2));
  }

  private void copyItem(int sourceIndex, int targetIndex) {
    for (int offset = 0; offset < ITEM_LONGS; offset++) {
      items.set(targetIndex * ITEM_LONGS + offset, items.get(sourceIndex * ITEM_LONGS + offset));
    }
  }
}
