package io.oxbow.replay;

import static io.oxbow.replay.memory.PagedHeap.NULL;

import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.record.RecordReader;
import io.oxbow.engine.transaction.ExecutionFilter;
import io.oxbow.engine.transaction.ExecutionFilter.RowAccess;
import io.oxbow.engine.write.Stamp;
import io.oxbow.engine.write.VersionVector;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Marks the writes that the {@link Rebase#filter} matches as stale, and queues them. It precedes
 * the other phases of a {@link ScopedPass}, so the chains still show what each write read. Owned by
 * the view's thread.
 */
final class FilterScan {
  private final WriteTable writes;
  private final AccessTable accesses;
  private final KeyTable keys;
  private final RecordReader publishedBase;
  private final ExecutionFilter filter;
  private final VersionVector committedVector;
  private final Stamp lastStamp;

  /** The next write of each origin that has any left. */
  private final Queue<Integer> nextWrites = new ArrayDeque<>();

  private final class RecordedAccess implements RowAccess {
    private final int node;
    private final RecordKey key;

    RecordedAccess(int node, RecordKey key) {
      this.node = node;
      this.key = key;
    }

    @Override
    public RecordKey getKey() {
      return key;
    }

    @Override
    public boolean isWritten() {
      return accesses.isWriter(node);
    }

    @Override
    public byte @Nullable [] loadInput() {
      if (!accesses.isRead(node)) {
        return null;
      }
      int keyNode = accesses.getKeyNode(node);
      int writer =
          accesses.findPreviousWriter(keyNode, writes.getStamp(accesses.getWriteNode(node)), node);
      if (writer != NULL) {
        return accesses.loadOutput(writer);
      }
      return keys.hasBaseValue(keyNode) ? keys.loadBaseValue(keyNode) : publishedBase.read(key);
    }

    @Override
    public byte @Nullable [] loadOutput() {
      return isWritten() ? accesses.loadOutput(node) : null;
    }
  }

  FilterScan(
      AbstractView view, TailTables tables, ExecutionFilter filter, VersionVector committedVector) {
    writes = tables.writes();
    accesses = tables.accesses();
    keys = tables.keys();
    publishedBase = view.getPublishedBase();
    this.filter = filter;
    this.committedVector = committedVector;
    lastStamp = view.getGreatestStamp();
    writes.forEachFirstOfOrigin(this::enqueueWrite);
  }

  /** Returns false for a write that was appended during the pass, which must run again. */
  boolean coversWrite(int writeNode) {
    return writes.compareStamp(writeNode, lastStamp) <= 0;
  }

  /** Tests one write, or returns false if none is left. */
  boolean testNextWrite() {
    Integer writeNode = nextWrites.poll();
    if (writeNode == null) {
      return false;
    }
    enqueueWrite(writes.getNextOfOrigin(writeNode));
    if (!committedVector.covers(writes.getStamp(writeNode)) && matchesWrite(writeNode)) {
      writes.markStale(writeNode);
      writes.enqueueVisit(writeNode);
    }
    return true;
  }

  boolean matchesWrite(int writeNode) {
    return filter.matchesExecution(
        () -> writes.loadWrite(writeNode),
        writes.getCatalogUses(writeNode),
        () -> listAccesses(writeNode));
  }

  private List<RowAccess> listAccesses(int writeNode) {
    List<RowAccess> listed = new ArrayList<>(4);
    int node = writes.getFirstAccess(writeNode);
    for (; node != NULL; node = accesses.getNextOfWrite(node)) {
      RecordKey key = RecordKey.wrap(keys.loadKey(accesses.getKeyNode(node)));
      if (!RangeGuards.isGuard(key)) {
        listed.add(new RecordedAccess(node, key));
      }
    }
    return listed;
  }

  private void enqueueWrite(int writeNode) {
    if (writeNode != NULL && coversWrite(writeNode)) {
      nextWrites.add(writeNode);
    }
  }
}
