package io.oxbow.replication.state;

import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.row.SplitRecords;
import io.oxbow.storage.StoreBatch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;

/** Effects in their stored form, for one call to a {@link CommittedStore}. One thread fills it. */
public final class EffectBatch implements EffectSink {
  private final StoreBatch records;
  private final StoreBatch bodies = new StoreBatch();
  private final List<RecordKey> bodyKeys = new ArrayList<>();
  private TombstoneIndex tombstoneIndex = new TombstoneIndex(TombstoneIndex.Kind.RECORDS);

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
    StoreBatch batch = records;
    byte[] storedKey = keyBuffer;
    int offset = keyOffset;
    int length = keyLength;
    if (SplitRecords.isBodyKey(keyBuffer, keyOffset, keyLength)) {
      bodyKeys.add(RecordKey.wrap(Arrays.copyOfRange(keyBuffer, keyOffset, keyOffset + keyLength)));
      batch = bodies;
      storedKey = StoredRecords.getStoredKey(bodyKeys.getLast());
      offset = 0;
      length = storedKey.length;
    }
    StoredRecords.putRecord(
        batch, storedKey, offset, length, version, valueBuffer, valueOffset, valueLength);
    if (valueLength == DELETION) {
      tombstoneIndex.addKey(storedKey, offset, length, version);
    }
  }

  public void clear() {
    records.clear();
    bodies.clear();
    bodyKeys.clear();
    tombstoneIndex = new TombstoneIndex(TombstoneIndex.Kind.RECORDS);
  }

  public boolean isEmpty() {
    return records.isEmpty() && bodies.isEmpty();
  }

  public int getSizeBytes() {
    return records.getSizeBytes() + bodies.getSizeBytes();
  }

  StoreBatch getBodies() {
    return bodies;
  }

  List<RecordKey> getBodyKeys() {
    return bodyKeys;
  }

  /** Returns all rows but the bodies. */
  StoreBatch getRecords() {
    return records;
  }

  NavigableMap<byte[], byte[]> finishIndexRows() {
    return tombstoneIndex.finishRows();
  }
}
