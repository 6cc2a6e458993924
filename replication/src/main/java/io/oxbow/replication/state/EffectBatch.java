package io.oxbow.replication.state;

import io.oxbow.runtime.Invariants;
import io.oxbow.storage.StoreBatch;
import java.util.NavigableMap;

/** Effects in their stored form, for one call to a {@link CommittedStore}. One thread fills it. */
public final class EffectBatch implements EffectSink {
  private final StoreBatch records;
  private final TombstoneIndex tombstoneIndex = new TombstoneIndex();

  public EffectBatch(int initialCapacityBytes) {
    records = new StoreBatch(initialCapacityBytes);
  }

  @Override
  public void add(
      byte[] keyBuffer,
      int keyOffset,
      int keyLength,
      long version,
      byte[] valueBuffer,
      int valueOffset,
      int valueLength) {
    Invariants.check(keyBuffer[keyOffset] != 0, "a record has an empty partition name");
    StoredRecords.putRecord(
        records, keyBuffer, keyOffset, keyLength, version, valueBuffer, valueOffset, valueLength);
    if (valueLength == DELETION) {
      tombstoneIndex.addKey(keyBuffer, keyOffset, keyLength, version);
    }
  }

  public boolean isEmpty() {
    return records.isEmpty();
  }

  public int getSizeBytes() {
    return records.getSizeBytes();
  }

  StoreBatch getRecords() {
    return records;
  }

  NavigableMap<byte[], byte[]> finishIndexRows() {
    return tombstoneIndex.finishRows();
  }
}
