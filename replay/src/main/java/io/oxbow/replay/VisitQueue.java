package io.oxbow.replay;

import static io.oxbow.replay.memory.PagedHeap.NULL;

import io.oxbow.engine.Stamp;
import java.util.PriorityQueue;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** The writes that a pass has yet to visit, in tentative order. Owned by one thread. */
final class VisitQueue {
  private final Queue<Item> items = new PriorityQueue<>();

  /** Precedes all {@link #items} if present. A chain adds each write here and takes it at once. */
  private @Nullable Item first;

  private record Item(long timestamp, long originId, int index, int writeNode)
      implements Comparable<Item> {
    @Override
    public int compareTo(Item other) {
      return timestamp != other.timestamp
          ? Long.compare(timestamp, other.timestamp)
          : getStamp().compareTo(other.getStamp());
    }

    Stamp getStamp() {
      return new Stamp(timestamp, originId, index);
    }
  }

  void add(Stamp stamp, int writeNode) {
    Item item = new Item(stamp.timestamp(), stamp.originId(), stamp.index(), writeNode);
    Item least = first != null ? first : items.peek();
    if (least != null && least.compareTo(item) < 0) {
      items.add(item);
    } else {
      if (first != null) {
        items.add(first);
      }
      first = item;
    }
  }

  /** Removes and returns the node of the earliest write, or NULL. */
  int poll() {
    Item item = first != null ? first : items.poll();
    first = null;
    return item == null ? NULL : item.writeNode;
  }
}
