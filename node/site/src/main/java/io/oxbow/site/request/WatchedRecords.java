package io.oxbow.site.request;

import io.oxbow.engine.record.RecordKey;
import io.oxbow.service.ReadView;
import io.oxbow.service.RecordResult;
import io.oxbow.site.replica.ViewChanges;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * The records that watchers read last, so that a change costs one read of the view however many
 * watchers get it. An entry is valid once every queued change has been passed to this listener.
 */
final class WatchedRecords implements ViewChanges.Listener {
  private static final long MAX_BYTES = 4 << 20;
  private static final int ENTRY_OVERHEAD_BYTES = 200;

  private record Key(RecordKey key, ReadView view) {}

  /** Oldest first. */
  private final SequencedMap<Key, RecordResult> records = new LinkedHashMap<>();

  private final RecordReads reads;
  private long byteCount;

  WatchedRecords(RecordReads reads) {
    this.reads = reads;
  }

  /** The result's {@code csn} is that of its first read since the record last changed. */
  RecordResult readRecord(RecordKey key, ReadView view) {
    RecordResult record = records.get(new Key(key, view));
    if (record == null) {
      record = reads.readRecord(key, view);
      records.put(new Key(key, view), record);
      byteCount += getSizeBytes(record);
      while (byteCount > MAX_BYTES) {
        byteCount -= getSizeBytes(records.pollFirstEntry().getValue());
      }
    }
    return record;
  }

  @Override
  public void onKeyChanged(RecordKey key, boolean isCommitted) {
    byteCount -= getSizeBytes(records.remove(new Key(key, ReadView.TENTATIVE)));
    if (isCommitted) {
      byteCount -= getSizeBytes(records.remove(new Key(key, ReadView.COMMITTED)));
    }
  }

  @Override
  public void onAllKeysChanged() {
    records.clear();
    byteCount = 0;
  }

  private static int getSizeBytes(@Nullable RecordResult record) {
    if (record == null) {
      return 0;
    }
    byte[] value = record.value();
    return ENTRY_OVERHEAD_BYTES
        + record.key().getEncoded().length
        + (value == null ? 0 : value.length);
  }
}
