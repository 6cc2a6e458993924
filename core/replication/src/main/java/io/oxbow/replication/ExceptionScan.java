package io.oxbow.replication;

import io.oxbow.replication.state.Effect;
import io.oxbow.replication.state.KeyRange;
import io.oxbow.replication.state.StateCursor;
import java.util.ArrayList;
import java.util.List;

/** Collects one page of exceptions, in steps of bounded work. Owned by one thread. */
public final class ExceptionScan {
  private final List<ExceptionRecord> exceptions = new ArrayList<>();
  private final int limit;
  private long cursorCsn;
  private long byteCount;

  public ExceptionScan(long afterCsn, int limit) {
    cursorCsn = afterCsn;
    this.limit = limit;
  }

  public List<ExceptionRecord> getExceptions() {
    return exceptions;
  }

  /** Returns the CSN after which the scan continues. */
  public long getCursorCsn() {
    return cursorCsn;
  }

  public void skipThrough(long csn) {
    cursorCsn = Math.max(cursorCsn, csn);
  }

  /**
   * Examines up to {@code maxCount} records and tombstones. Returns whether the page is complete.
   */
  public boolean readRecords(SetReader reader, int maxCount) {
    SetRecords records = reader.records();
    KeyRange range =
        KeyRange.ofPrefix(records.getExceptionPrefix())
            .startAfter(records.createExceptionKey(cursorCsn));
    try (StateCursor cursor = reader.state().openCursor(range, StateCursor.Direction.ASCENDING)) {
      for (int count = 0; count < maxCount && !isFull(); count++) {
        Effect record = cursor.readNext();
        if (record == null) {
          return true;
        }
        cursorCsn = SetRecords.getKeyNumber(record.key());
        if (!record.isDeletion()) {
          exceptions.add(ExceptionRecord.decode(record.getLiveValue()));
          byteCount += record.getSizeBytes();
        }
      }
    }
    return isFull();
  }

  private boolean isFull() {
    return exceptions.size() >= limit || byteCount >= SetReader.MAX_PAGE_BYTES;
  }
}
