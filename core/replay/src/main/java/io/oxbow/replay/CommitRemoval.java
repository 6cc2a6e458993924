package io.oxbow.replay;

import static io.oxbow.replay.ValueTable.NONE;
import static io.oxbow.replay.memory.PagedHeap.NULL;

import io.oxbow.engine.write.Stamp;
import io.oxbow.engine.write.VersionVector;
import io.oxbow.replay.memory.PagedLongs;

/**
 * Takes the committed writes out of the tail at the start of a {@link ScopedPass}, in tentative
 * order and without reading their values. Owned by the view's thread.
 *
 * <p>A committed writer that is first on its key leaves its output as the key's <em>observed
 * base</em>: the value that the remaining accesses take for the base. Once the rebase's changes are
 * applied, one comparison per key tells whether they are still right, however many writes
 * committed. A key with no remaining access needs none.
 */
final class CommitRemoval {
  private final WriteTable writes;
  private final AccessTable accesses;
  private final KeyTable keys;
  private final ValueTable values;
  private final VersionVector committedVector;
  private final PhantomTracker phantoms;

  /** The first covered write of each origin. */
  private final VisitQueue coveredWrites;

  private final PagedLongs keysWithObservedBase;

  CommitRemoval(TailTables tables, VersionVector committedVector, PhantomTracker phantoms) {
    this.phantoms = phantoms;
    writes = tables.writes();
    accesses = tables.accesses();
    keys = tables.keys();
    values = tables.passValues();
    this.committedVector = committedVector;
    coveredWrites = new VisitQueue(tables.pages());
    keysWithObservedBase = new PagedLongs(tables.pages());
    writes.forEachFirstOfOrigin(this::enqueueIfCovered);
  }

  /** Removes one write, or returns false if none is covered. */
  boolean removeNextWrite() {
    int writeNode = coveredWrites.poll();
    if (writeNode == NULL) {
      return false;
    }
    enqueueIfCovered(writes.getNextOfOrigin(writeNode));
    for (int node = writes.getFirstAccess(writeNode); node != NULL; ) {
      int next = accesses.getNextOfWrite(node);
      if (accesses.isWriter(node)) {
        removeWriter(node);
      } else {
        removeReader(node);
      }
      node = next;
    }
    writes.markRemoved(writeNode);
    return true;
  }

  /** Compares one key's observed base with its new base, or returns false if none is left. */
  boolean checkNextObservedBase() {
    if (keysWithObservedBase.size() == 0) {
      return false;
    }
    int keyNode = (int) keysWithObservedBase.get(0);
    keysWithObservedBase.removeFirst(1);
    int handle = keys.swapObservedBase(keyNode, NONE);
    if (handle != NONE) {
      byte[] observed = values.load(handle);
      values.free(handle);
      if (!keys.matchesBaseValue(keyNode, observed)) {
        accesses.invalidateNode(accesses.getFirstOfKey(keyNode), observed);
      }
    }
    return true;
  }

  private void enqueueIfCovered(int writeNode) {
    if (writeNode != NULL) {
      Stamp stamp = writes.getStamp(writeNode);
      if (committedVector.covers(stamp)) {
        coveredWrites.add(stamp, writeNode);
      }
    }
  }

  private void removeWriter(int node) {
    phantoms.onCommittedWriter(node);
    int keyNode = accesses.getKeyNode(node);
    boolean isFirst = accesses.getFirstOfKey(keyNode) == node;
    boolean isLastWriter = accesses.getLastWriter(keyNode) == node;
    if (!isFirst) {
      accesses.invalidateNode(accesses.findNextOfKey(node), accesses.loadOutput(node));
    }
    int output = accesses.removeNode(node);
    if (isLastWriter) {
      if (accesses.hasAccesses(keyNode)) {
        if (isFirst) {
          setObservedBase(keyNode, values.store(values.load(output)));
        }
      } else {
        forgetBase(keyNode);
      }
      keys.freezeNode(keyNode, output);
      keys.refreshFlags(keyNode);
    } else if (isFirst) {
      setObservedBase(keyNode, output);
    } else {
      values.free(output);
    }
  }

  private void removeReader(int node) {
    int keyNode = accesses.getKeyNode(node);
    if (accesses.hasObservedInput(node)) {
      accesses.invalidateNode(accesses.findNextOfKey(node), accesses.takeObservedInput(node));
    }
    accesses.freeNode(node);
    if (!accesses.hasAccesses(keyNode)) {
      forgetBase(keyNode);
      keys.freezeNode(keyNode);
    }
  }

  private void setObservedBase(int keyNode, int handle) {
    int previous = keys.swapObservedBase(keyNode, handle);
    if (previous == NONE) {
      keysWithObservedBase.addLast(keyNode);
    }
    values.free(previous);
  }

  /** The pass skips the changes of a key without accesses, which may yet get new ones. */
  private void forgetBase(int keyNode) {
    values.free(keys.swapObservedBase(keyNode, NONE));
    keys.invalidateBaseValue(keyNode);
  }
}
