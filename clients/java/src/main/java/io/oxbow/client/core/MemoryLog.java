package io.oxbow.client.core;

import java.util.ArrayList;
import java.util.List;

/** A log that a simulated device can copy. */
public final class MemoryLog<T> implements RecordLog<T> {
  private final List<T> records = new ArrayList<>();

  public MemoryLog<T> copy() {
    MemoryLog<T> copy = new MemoryLog<>();
    copy.records.addAll(records);
    return copy;
  }

  @Override
  public List<T> readRecords() {
    return List.copyOf(records);
  }

  @Override
  public void appendRecord(T record) {
    records.add(record);
  }

  @Override
  public void replaceRecords(List<T> newRecords) {
    records.clear();
    records.addAll(newRecords);
  }
}
