package io.oxbow.client.core;

import java.util.ArrayList;
import java.util.List;

/** An outbox in memory, for simulated devices. */
public final class MemoryOutbox implements OutboxStorage {
  private List<OutboxRecord> records = new ArrayList<>();

  /** Returns an independent copy, as a backup of the device would hold. */
  public MemoryOutbox copy() {
    MemoryOutbox copy = new MemoryOutbox();
    copy.replaceRecords(records);
    return copy;
  }

  @Override
  public List<OutboxRecord> readRecords() {
    return List.copyOf(records);
  }

  @Override
  public void appendRecord(OutboxRecord record) {
    records.add(record);
  }

  @Override
  public void replaceRecords(List<OutboxRecord> replacement) {
    records = new ArrayList<>(replacement);
  }
}
