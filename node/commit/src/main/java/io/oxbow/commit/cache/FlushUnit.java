package io.oxbow.commit.cache;

import io.oxbow.engine.record.KeySlice;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.schedule.ScheduledCalls;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The changes of consecutive commands that are flushed together, indexed by partition. The executor
 * loop adds to it; any thread may call {@link #findPartition}.
 */
public final class FlushUnit {
  private static final int RECENT_PARTITION_SLOTS = 4096;

  private final Map<String, PartitionChanges> partitions = new ConcurrentHashMap<>();

  /** A direct-mapped cache of {@code partitions}, which saves decoding each key's partition. */
  private final @Nullable PartitionChanges[] recentPartitions =
      new PartitionChanges[RECENT_PARTITION_SLOTS];

  private final ChangedPartitions epochPartitions = new ChangedPartitions();
  private final List<RecordKey> changedCallKeys = new ArrayList<>();
  private @Nullable PartitionChanges lastPartition;

  private final String unservedPartition;
  private long sizeBytes;
  private long largestPartitionBytes;

  /** No frame carries {@code unservedPartition}, so it never counts as the largest partition. */
  public FlushUnit(String unservedPartition) {
    this.unservedPartition = unservedPartition;
  }

  public long getSizeBytes() {
    return sizeBytes;
  }

  public long getLargestPartitionBytes() {
    return largestPartitionBytes;
  }

  public @Nullable PartitionChanges findPartition(String partition) {
    return partitions.get(partition);
  }

  /** Any thread may call it. */
  public Set<String> getPartitionNames() {
    return Collections.unmodifiableSet(partitions.keySet());
  }

  /** Returns the changed partitions in the order of their encoded keys. */
  public List<PartitionChanges> listPartitions() {
    List<PartitionChanges> sorted = new ArrayList<>(partitions.values());
    sorted.sort(Comparator.comparing(changes -> RecordKey.of(changes.getPartition(), "")));
    return sorted;
  }

  /** Records that the cache entry at {@code address} is a change that the store lacks. */
  public void addChange(RecordKey key, long address, int entryBytes) {
    addChange(key.toSlice(), address, entryBytes);
  }

  public void addChange(KeySlice key, long address, int entryBytes) {
    PartitionChanges changes = getOrCreatePartition(key);
    epochPartitions.recordChange(changes);
    changes.addAddress(address, entryBytes);
    sizeBytes += entryBytes;
    if (key.isInternal() && changes.getPartition().equals(ScheduledCalls.PARTITION)) {
      changedCallKeys.add(key.copyKey());
    }
    if (changes.getSizeBytes() > largestPartitionBytes
        && !changes.getPartition().equals(unservedPartition)) {
      largestPartitionBytes = changes.getSizeBytes();
    }
  }

  /**
   * Returns the keys of the scheduled calls that changed since the last call. Executor loop only.
   */
  public List<RecordKey> takeChangedCallKeys() {
    List<RecordKey> keys = List.copyOf(changedCallKeys);
    changedCallKeys.clear();
    return keys;
  }

  /** Counts a clean entry, which cannot be evicted before the changes that precede it. */
  public void addCleanBytes(int entryBytes) {
    sizeBytes += entryBytes;
  }

  public ChangedPartitions getEpochPartitions() {
    return epochPartitions;
  }

  private PartitionChanges getOrCreatePartition(KeySlice key) {
    if (lastPartition != null && lastPartition.hasPartition(key)) {
      return lastPartition;
    }
    int hash = 0;
    for (int index = 0; index < key.partitionLength(); index++) {
      hash = 31 * hash + key.buffer()[key.offset() + index];
    }
    int slot = hash & (RECENT_PARTITION_SLOTS - 1);
    PartitionChanges changes = recentPartitions[slot];
    if (changes == null || !changes.hasPartition(key)) {
      changes = partitions.computeIfAbsent(key.copyKey().getPartition(), PartitionChanges::new);
      recentPartitions[slot] = changes;
    }
    lastPartition = changes;
    return changes;
  }
}
