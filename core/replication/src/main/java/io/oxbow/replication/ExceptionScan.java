package io.oxbow.replication;

import io.oxbow.engine.exception.ExceptionResolution;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.replication.state.Effect;
import io.oxbow.replication.state.KeyRange;
import io.oxbow.replication.state.StateCursor;
import io.oxbow.replication.state.StateView;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Visits the exceptions of some replica sets, one set after the other and each in CSN order. It
 * runs in steps of bounded work, which may read different views. It ignores exceptions that commit
 * after its first step, so that a client which continues from the highest CSN misses none in an
 * earlier set. One thread at a time uses it.
 */
public final class ExceptionScan {
  private static final int MAX_STEP_BYTES = 1 << 20;

  /** Visiting an entry takes about as long as skipping this many tombstones. */
  private static final int TOMBSTONES_PER_ENTRY = 25;

  /** Receives the entries, on the thread that runs the step. */
  public interface Visitor {
    /** Returns false to skip the rest of the entry's replica set. */
    boolean visitException(ListedException exception);
  }

  private final List<String> replicaSets;
  private final long afterCsn;
  private final Visitor visitor;
  private int setIndex;
  private long cursorCsn;
  private long endCsn = Long.MAX_VALUE;
  private long firstVisitedCsn;
  private boolean hasTentativeEntry;

  public ExceptionScan(List<String> replicaSets, long afterCsn, Visitor visitor) {
    this.replicaSets = replicaSets;
    this.afterCsn = afterCsn;
    this.visitor = visitor;
    cursorCsn = afterCsn;
  }

  public List<String> getReplicaSets() {
    return replicaSets;
  }

  public long getAfterCsn() {
    return afterCsn;
  }

  /** In a scan of one set, returns the CSN through which it has found only deleted entries. */
  public long getDeletedThroughCsn() {
    return firstVisitedCsn == 0 ? cursorCsn : firstVisitedCsn - 1;
  }

  public boolean hasTentativeEntry() {
    return hasTentativeEntry;
  }

  public void skipThrough(long csn) {
    cursorCsn = Math.max(cursorCsn, csn);
  }

  /**
   * Visits up to {@code maxCount} entries, and returns whether the scan has ended.
   *
   * @param findTentativeEffect returns what tentative writes have done to a key, or null
   */
  public boolean runStep(
      StateView state, Function<RecordKey, @Nullable Effect> findTentativeEffect, int maxCount) {
    endCsn = Math.min(endCsn, state.getPosition().getCsn());
    String replicaSet = replicaSets.get(setIndex);
    SetRecords records = new SetRecords(replicaSet);
    KeyRange range =
        KeyRange.ofPrefix(records.getExceptionPrefix())
            .startAfter(records.createExceptionKey(cursorCsn));
    try (StateCursor cursor = state.openCursor(range, StateCursor.Direction.ASCENDING)) {
      long byteCount = 0;
      long budget = (long) maxCount * TOMBSTONES_PER_ENTRY;
      while (budget > 0 && byteCount < MAX_STEP_BYTES) {
        Effect record = cursor.readNext();
        if (record == null || SetRecords.getKeyNumber(record.key()) > endCsn) {
          return finishSet();
        }
        cursorCsn = SetRecords.getKeyNumber(record.key());
        byteCount += record.getSizeBytes();
        budget -= record.isDeletion() ? 1 : TOMBSTONES_PER_ENTRY;
        if (record.isDeletion()) {
          continue;
        }
        firstVisitedCsn = firstVisitedCsn == 0 ? cursorCsn : firstVisitedCsn;
        RecordKey resolutionKey = records.createResolutionKey(cursorCsn);
        Effect tentative = findTentativeEffect.apply(resolutionKey);
        hasTentativeEntry |= tentative != null;
        byte[] value = tentative == null ? state.readValue(resolutionKey) : tentative.value();
        ExceptionResolution resolution = value == null ? null : ExceptionResolution.decode(value);
        if (!visitor.visitException(
            new ListedException(replicaSet, record, resolution, tentative != null))) {
          return finishSet();
        }
      }
    }
    return false;
  }

  private boolean finishSet() {
    if (++setIndex == replicaSets.size()) {
      return true;
    }
    cursorCsn = afterCsn;
    return false;
  }
}
