package io.oxbow.replay.memory;

import static io.oxbow.replay.memory.PagedHeap.NULL;

import java.util.function.IntConsumer;
import java.util.function.IntPredicate;

/**
 * Operations on ordered sequences of {@link PagedHeap} objects: doubly linked lists with a treap
 * over each for searching. Owned by one thread.
 *
 * <p>The links live in the nodes and the header in an owner object, at offsets fixed per instance,
 * so a sequence allocates nothing. A zeroed header is an empty sequence. Search and {@link
 * #removePrefix} take expected logarithmic time and every other operation expected constant time. A
 * node's priority is a hash of its address, which keeps runs reproducible.
 */
public final class Treap {
  public static final int HEADER_BYTES = 12;
  public static final int LINK_BYTES = 20;

  private final PagedHeap heap;
  private final int rootOffset;
  private final int firstOffset;
  private final int lastOffset;
  private final int previousOffset;
  private final int nextOffset;
  private final int parentOffset;
  private final int leftOffset;
  private final int rightOffset;

  public Treap(PagedHeap heap, int headerOffset, int linkOffset) {
    this.heap = heap;
    rootOffset = headerOffset;
    firstOffset = headerOffset + 4;
    lastOffset = headerOffset + 8;
    previousOffset = linkOffset;
    nextOffset = linkOffset + 4;
    parentOffset = linkOffset + 8;
    leftOffset = linkOffset + 12;
    rightOffset = linkOffset + 16;
  }

  public int getFirst(int owner) {
    return heap.getInt(owner, firstOffset);
  }

  public int getLast(int owner) {
    return heap.getInt(owner, lastOffset);
  }

  public int getPrevious(int node) {
    return heap.getInt(node, previousOffset);
  }

  public int getNext(int node) {
    return heap.getInt(node, nextOffset);
  }

  /** Returns the successor of {@code node}, or the first node if {@code node} is NULL. */
  public int getNextOrFirst(int owner, int node) {
    return node == NULL ? getFirst(owner) : getNext(node);
  }

  /**
   * Returns the last node that satisfies {@code isInPrefix}, or NULL. The predicate must hold for a
   * prefix of the sequence. Takes constant time if that prefix is empty or the whole sequence.
   */
  public int findLast(int owner, IntPredicate isInPrefix) {
    int last = getLast(owner);
    if (last == NULL || isInPrefix.test(last)) {
      return last;
    }
    int found = getFirst(owner);
    if (found == last || !isInPrefix.test(found)) {
      return NULL;
    }
    for (int node = heap.getInt(owner, rootOffset); node != NULL; ) {
      if (isInPrefix.test(node)) {
        found = node;
        node = heap.getInt(node, rightOffset);
      } else {
        node = heap.getInt(node, leftOffset);
      }
    }
    return found;
  }

  /**
   * Passes a uniform sample of the nodes to {@code action}, each with {@code probability}. They are
   * the top of the tree, so no other node but their children is visited.
   */
  public void forEachSampled(int owner, double probability, IntConsumer action) {
    long minPriority = Integer.MAX_VALUE - (long) (probability * (1L << Integer.SIZE));
    visitSubtree(heap.getInt(owner, rootOffset), minPriority, action);
  }

  private void visitSubtree(int node, long minPriority, IntConsumer action) {
    if (node != NULL && getPriority(node) >= minPriority) {
      visitSubtree(heap.getInt(node, leftOffset), minPriority, action);
      action.accept(node);
      visitSubtree(heap.getInt(node, rightOffset), minPriority, action);
    }
  }

  /** Inserts {@code node} after {@code previous}, or first if {@code previous} is NULL. */
  public void insertAfter(int owner, int previous, int node) {
    int next = getNextOrFirst(owner, previous);
    linkNeighbors(owner, previous, node);
    linkNeighbors(owner, node, next);
    heap.putInt(node, leftOffset, NULL);
    heap.putInt(node, rightOffset, NULL);
    // Of two neighbors, exactly one has no child on the side that faces the other.
    int parent;
    if (previous != NULL && heap.getInt(previous, rightOffset) == NULL) {
      parent = previous;
      heap.putInt(parent, rightOffset, node);
    } else if (next != NULL) {
      parent = next;
      heap.putInt(parent, leftOffset, node);
    } else {
      parent = NULL;
      heap.putInt(owner, rootOffset, node);
    }
    heap.putInt(node, parentOffset, parent);
    while (parent != NULL && getPriority(parent) < getPriority(node)) {
      parent = rotateUp(owner, node, parent);
    }
  }

  public void remove(int owner, int node) {
    linkNeighbors(owner, getPrevious(node), getNext(node));
    while (true) {
      int left = heap.getInt(node, leftOffset);
      int right = heap.getInt(node, rightOffset);
      if (left == NULL || right == NULL) {
        replaceChild(owner, heap.getInt(node, parentOffset), node, left == NULL ? right : left);
        return;
      }
      rotateUp(owner, getPriority(left) > getPriority(right) ? left : right, node);
    }
  }

  /**
   * Removes the nodes through {@code last} in expected logarithmic time. Only their {@link
   * #getNext} stays valid, and that of {@code last} becomes {@code nextRemoved}.
   */
  public void removePrefix(int owner, int last, int nextRemoved) {
    linkNeighbors(owner, NULL, getNext(last));
    heap.putInt(last, nextOffset, nextRemoved);
    // The ancestors that follow last stay, and each takes the remaining subtree as its left child.
    int subtree = heap.getInt(last, rightOffset);
    for (int node = last, parent;
        (parent = heap.getInt(node, parentOffset)) != NULL;
        node = parent) {
      if (heap.getInt(parent, leftOffset) == node) {
        replaceChild(owner, parent, node, subtree);
        subtree = parent;
      }
    }
    replaceChild(owner, NULL, NULL, subtree);
  }

  private void linkNeighbors(int owner, int previous, int next) {
    if (previous == NULL) {
      heap.putInt(owner, firstOffset, next);
    } else {
      heap.putInt(previous, nextOffset, next);
    }
    if (next == NULL) {
      heap.putInt(owner, lastOffset, previous);
    } else {
      heap.putInt(next, previousOffset, previous);
    }
  }

  /** Makes {@code parent} a child of {@code node} and returns the new parent of {@code node}. */
  private int rotateUp(int owner, int node, int parent) {
    boolean isLeftChild = heap.getInt(parent, leftOffset) == node;
    int innerOffset = isLeftChild ? rightOffset : leftOffset;
    int innerChild = heap.getInt(node, innerOffset);
    heap.putInt(parent, isLeftChild ? leftOffset : rightOffset, innerChild);
    if (innerChild != NULL) {
      heap.putInt(innerChild, parentOffset, parent);
    }
    int grandparent = heap.getInt(parent, parentOffset);
    replaceChild(owner, grandparent, parent, node);
    heap.putInt(node, innerOffset, parent);
    heap.putInt(parent, parentOffset, node);
    return grandparent;
  }

  private void replaceChild(int owner, int parent, int oldChild, int newChild) {
    if (parent == NULL) {
      heap.putInt(owner, rootOffset, newChild);
    } else {
      boolean isLeftChild = heap.getInt(parent, leftOffset) == oldChild;
      heap.putInt(parent, isLeftChild ? leftOffset : rightOffset, newChild);
    }
    if (newChild != NULL) {
      heap.putInt(newChild, parentOffset, parent);
    }
  }

  /** The finalizer of MurmurHash3. */
  private static int getPriority(int node) {
    int hash = (node ^ (node >>> 16)) * 0x85ebca6b;
    hash = (hash ^ (hash >>> 13)) * 0xc2b2ae35;
    return hash ^ (hash >>> 16);
  }
}
