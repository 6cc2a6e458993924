package io.oxbow.replay;

import static io.oxbow.replay.memory.PagedHeap.NULL;

import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.write.Stamp;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Finds the changes of a {@link Rebase} that does not list them: it reads each key whose base value
 * the tail has cached from the new base, unless {@link Rebase#mayChangeKey} excludes it. Owned by
 * the view's thread.
 */
final class BaseComparison {
  /** Receives a key's node and its value in the new base, which may be the same as before. */
  interface Listener {
    void onBaseValue(int keyNode, byte @Nullable [] value);
  }

  private final WriteTable writes;
  private final AccessTable accesses;
  private final KeyTable keys;
  private final Rebase rebase;
  private final Stamp lastStamp;
  private final Listener listener;

  /** The next write of each origin that has any left. */
  private final Queue<Integer> nextWrites = new ArrayDeque<>();

  /**
   * Covers the writes through {@code lastStamp}. Create it once the committed writes are removed:
   * until then, an append can keep a key's cached base value alive.
   */
  BaseComparison(TailTables tables, Rebase rebase, Stamp lastStamp, Listener listener) {
    writes = tables.writes();
    accesses = tables.accesses();
    keys = tables.keys();
    this.rebase = rebase;
    this.lastStamp = lastStamp;
    this.listener = listener;
    writes.forEachFirstOfOrigin(this::enqueueWrite);
  }

  /** Reads the keys that one write is the first to use, or returns false if no write is left. */
  boolean compareNextWrite() {
    Integer writeNode = nextWrites.poll();
    if (writeNode == null) {
      return false;
    }
    enqueueWrite(writes.getNextOfOrigin(writeNode));
    int node =
        writes.hasFlag(writeNode, WriteTable.REMOVED) ? NULL : writes.getFirstAccess(writeNode);
    for (; node != NULL; node = accesses.getNextOfWrite(node)) {
      int keyNode = accesses.getKeyNode(node);
      if (accesses.isFirstOfChain(node) && keys.hasBaseValue(keyNode)) {
        RecordKey key = RecordKey.wrap(keys.loadKey(keyNode));
        if (rebase.mayChangeKey().test(key)) {
          listener.onBaseValue(keyNode, rebase.base().read(key));
        }
      }
    }
    return true;
  }

  private void enqueueWrite(int writeNode) {
    if (writeNode != NULL && writes.compareStamp(writeNode, lastStamp) <= 0) {
      nextWrites.add(writeNode);
    }
  }
}
