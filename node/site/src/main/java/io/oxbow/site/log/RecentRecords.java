package io.oxbow.site.log;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * The decoded form of a log's last records. A record is read several times right after its append,
 * for each peer, the uplink and the view, and by then only the file may have it.
 */
final class RecentRecords<T> {
  /** Few enough that most records are dropped before a collection can promote them. */
  private static final int MAX_RECORD_COUNT = 64;

  private static final long MAX_BYTES = 256 << 10;

  private final SequencedMap<Long, T> recordsByPosition = new LinkedHashMap<>();

  /** Adds the record that has just been appended at {@code position}. */
  void addRecord(long position, T record) {
    recordsByPosition.put(position, record);
    while (recordsByPosition.size() > MAX_RECORD_COUNT
        || position - recordsByPosition.firstEntry().getKey() > MAX_BYTES) {
      recordsByPosition.pollFirstEntry();
    }
  }

  @Nullable T findRecord(long position) {
    return recordsByPosition.get(position);
  }
}
