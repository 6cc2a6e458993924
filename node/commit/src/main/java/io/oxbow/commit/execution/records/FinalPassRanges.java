package io.oxbow.commit.execution.records;

import io.oxbow.commit.state.CommitState;
import io.oxbow.engine.record.LiveKeyCache;
import io.oxbow.engine.record.RecordKey;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * Answers the range reads of a command's final pass. A write with one is never speculated, so it
 * needs no validation: it sees the applied state and the pass's earlier writes. Owned by the
 * executor loop.
 */
final class FinalPassRanges implements LiveKeyCache.Source {
  private final CommitState state;
  private final WorkingSet records;
  private final LiveKeyCache cache;

  /** The keys to which the pass has given a row, which the applied state may lack. */
  private final NavigableSet<RecordKey> writtenKeys = new TreeSet<>();

  private final List<RecordKey> droppedKeys = new ArrayList<>();

  FinalPassRanges(CommitState state, WorkingSet records) {
    this.state = state;
    this.records = records;
    cache = state.getCache().getLiveKeys();
  }

  void addWrittenSlot(Slot slot) {
    if (slot.writtenValue != null && !slot.key.isInternal()) {
      writtenKeys.add(slot.key);
      cache.addKey(slot.key);
    }
  }

  /** Gives the cache back the keys that this pass, which is repeated, may have deleted itself. */
  void abandonPass() {
    droppedKeys.forEach(cache::addKey);
  }

  List<RecordKey> listKeys(RecordKey start, RecordKey end, int limit) {
    return cache.listKeys(start, end, limit, this);
  }

  @Override
  public List<RecordKey> listCandidates(RecordKey start, RecordKey end, int limit) {
    return LiveKeyCache.mergeKeys(
        List.of(
            state.readUnresolvedView(view -> view.listKeys(start, end, limit)),
            writtenKeys.subSet(start, end).stream().limit(limit).toList()),
        limit);
  }

  @Override
  public boolean hasRow(RecordKey key) {
    boolean hasRow = records.read(records.getSlot(key)) != null;
    if (!hasRow) {
      droppedKeys.add(key);
    }
    return hasRow;
  }
}
