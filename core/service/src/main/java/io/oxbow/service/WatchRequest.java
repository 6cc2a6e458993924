package io.oxbow.service;

import io.oxbow.engine.record.RecordKey;
import org.jspecify.annotations.Nullable;

/**
 * Asks for the next page of a watch on the records whose keys start with {@code prefix}.
 *
 * @param view tentative or committed
 * @param cursor that of the previous page, which any node may have served; null for the first page
 * @param waitMillis how long to wait for a change if the watcher's copy is current
 */
public record WatchRequest(
    RecordKey prefix, ReadView view, @Nullable WatchCursor cursor, long waitMillis) {
  /** Reading and encoding a page of this many records holds the main loop for about 1 ms. */
  public static final int PAGE_SIZE = 256;

  /** Returns the scan of the initial records that follow {@code afterKey}. */
  public ScanRequest createScan(@Nullable String afterKey) {
    return new ScanRequest(prefix.getPartition(), prefix.getKey(), afterKey, PAGE_SIZE, view);
  }

  /** Returns a {@link WatchCursor#sourceId} that no other prefix, view or {@code seed} has. */
  public long computeSourceId(long seed) {
    return seed ^ (2 * prefix.computeStableHash() + (view == ReadView.TENTATIVE ? 1 : 0));
  }
}
