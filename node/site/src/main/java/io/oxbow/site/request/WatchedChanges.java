package io.oxbow.site.request;

import io.oxbow.engine.record.RecordKey;
import io.oxbow.service.WatchCursor;
import io.oxbow.service.WatchRequest;
import java.util.Map;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The changed keys of one watched range, as one page sees them. Valid for one step of the main
 * loop.
 *
 * @param sourceId see {@link WatchCursor#sourceId}
 * @param endPosition the position of the last change of any range
 * @param isComplete whether every change of the view has reached the ranges
 */
record WatchedChanges(
    WatchedRanges.Range range, long sourceId, long endPosition, boolean isComplete) {
  /** A page of changes ends once it holds this much. */
  private static final int MAX_PAGE_BYTES = 256 << 10;

  boolean canContinue(WatchCursor cursor) {
    return cursor.sourceId() == sourceId && range.hasAllChangesAfter(cursor.position());
  }

  WatchCursor createStartCursor() {
    return new WatchCursor(sourceId, endPosition, null, false);
  }

  WatchCursor createCursor(long position, @Nullable String scanAfter) {
    boolean isCurrent =
        scanAfter == null && isComplete && range.getChangesAfter(position).isEmpty();
    return new WatchCursor(sourceId, position, scanAfter, isCurrent);
  }

  /**
   * Passes one page of the keys after {@code afterPosition} to {@code addRecord}, which returns the
   * size of what it added. Returns the cursor that follows the page.
   */
  WatchCursor readChanges(long afterPosition, ToLongFunction<RecordKey> addRecord) {
    long position = afterPosition;
    long byteCount = 0;
    int keyCount = 0;
    for (Map.Entry<Long, RecordKey> change : range.getChangesAfter(position).entrySet()) {
      if (keyCount++ == WatchRequest.PAGE_SIZE || byteCount >= MAX_PAGE_BYTES) {
        break;
      }
      byteCount += addRecord.applyAsLong(change.getValue());
      position = change.getKey();
    }
    return createCursor(position, null);
  }
}
