package io.oxbow.commit.execution.records;

import io.oxbow.commit.cache.RecordCache;
import java.util.List;

/**
 * What a prepared block is expected to write, in a few arrays. It outlives several collections of
 * the young generation, each of which would copy the thousands of objects of a {@link WorkingSet}.
 */
public final class PreparedChanges implements Predecessor {
  private final RecordCache changes;
  private final long sizeBytes;
  private final boolean isInterrupted;

  public PreparedChanges(WorkingSet records, String replicaSet) {
    List<Slot> slots = records.listSpeculatedSlots();
    sizeBytes =
        slots.stream()
            .mapToLong(slot -> RecordCache.getEntryBytes(slot.key, slot.speculatedValue))
            .sum();
    changes = new RecordCache(2 * sizeBytes, /* startCsn= */ 0);
    for (Slot slot : slots) {
      changes.put(slot.key, /* version= */ 0, slot.speculatedValue, /* mayBeCached= */ false);
    }
    isInterrupted = records.isInterrupted(replicaSet);
  }

  public long getSizeBytes() {
    return sizeBytes;
  }

  @Override
  public boolean supplyBase(Slot slot) {
    long address = changes.find(changes.getWindow(), slot.key, 0);
    if (address == RecordCache.NOT_FOUND) {
      return false;
    }
    slot.baseValue = changes.getWindow().copyValue(address);
    return true;
  }

  @Override
  public boolean isInterrupted(String replicaSet) {
    return isInterrupted;
  }
}
