package io.oxbow.replay;

import io.oxbow.engine.record.Execution;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.record.RecordReader;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** A committed prefix that lists its changes, and fails if it is read after being released. */
final class MapBase implements RecordReader {
  private final NavigableMap<RecordKey, byte[]> records = new TreeMap<>();
  private final List<Rebase.Change> changes = new ArrayList<>();
  private boolean isReleased;
  private long readCount;

  MapBase createSuccessor() {
    MapBase successor = new MapBase();
    successor.records.putAll(records);
    return successor;
  }

  void putRecord(RecordKey key, byte[] value) {
    records.put(key, value);
    changes.add(new Rebase.Change(key, value));
  }

  void applyEffects(Execution execution) {
    for (int index = 0; index < execution.getEffectCount(); index++) {
      putRecord(execution.getEffectKey(index), execution.getEffectValue(index));
    }
  }

  List<Rebase.Change> getChanges() {
    return changes;
  }

  long getReadCount() {
    return readCount;
  }

  void releaseRecords() {
    isReleased = true;
  }

  @Override
  public byte[] read(RecordKey key) {
    if (isReleased) {
      throw new AssertionError("read " + key + " from a released base");
    }
    readCount++;
    return records.get(key);
  }

  @Override
  public List<RecordKey> listKeys(RecordKey start, RecordKey end, int limit) {
    List<RecordKey> keys = new ArrayList<>();
    for (Iterator<RecordKey> all = records.subMap(start, end).keySet().iterator();
        keys.size() < limit && all.hasNext(); ) {
      RecordKey key = all.next();
      if (read(key) != null) {
        keys.add(key);
      }
    }
    return keys;
  }
}
