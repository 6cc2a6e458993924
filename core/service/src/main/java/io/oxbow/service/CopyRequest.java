package io.oxbow.service;

import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.row.SplitRecords;
import io.oxbow.replication.state.KeyRange;
import org.jspecify.annotations.Nullable;

/**
 * Asks for the next page of a local copy of the records whose keys start with {@code prefix}.
 *
 * @param cursor that of the previous page, which any node may have served; null for the first page
 * @param waitMillis how long to wait for a change if the copy is current
 */
public record CopyRequest(RecordKey prefix, @Nullable CopyCursor cursor, long waitMillis) {
  /** Returns the watch whose changed keys cover both layers. */
  public WatchRequest toWatchRequest() {
    return new WatchRequest(
        prefix, ReadView.TENTATIVE, cursor == null ? null : cursor.watch(), waitMillis);
  }

  /** Returns the keys of the copy that follow {@code afterKey}. */
  public KeyRange getRangeAfter(@Nullable String afterKey) {
    String partition = prefix.getPartition();
    KeyRange range = KeyRange.ofPrefix(prefix).endAt(SplitRecords.createHiddenStartKey(partition));
    return afterKey == null ? range : range.startAfter(RecordKey.of(partition, afterKey));
  }
}
