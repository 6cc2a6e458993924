package io.oxbow.replication.state;

import io.oxbow.storage.StoreBatch;
import java.util.NavigableMap;

/** Effects in their stored form, for one call to a {@link CommittedStore}. One thread fills it. */
public final class EffectBatch implements EffectSink {
  private final StoreBatch records;
  private TombstoneIndex tombstoneIndex = new TombstoneIndex();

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
    if (keyBuffer[keyOffset] == 0) {
      throw new IllegalArgumentException("a record has an empty partition name");
    }
    StoredRecords.putRecord(
        records, keyBuffer, keyOffset, keyLength, version, valueBuffer, valueOffset, valueLength);
    if (valueLength == DELETION) {
      tombstoneIndex.addKey(keyBuffer, keyOffset, keyLength, version);
    }
  }

  public void clear() {
    records.clear();
    tombstoneIndex = new TombstoneIndex();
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
