package io.oxbow.commit.cache;

import java.util.ArrayList;
import java.util.List;

/** The partitions that have changed since some address, each once. Owned by the executor loop. */
public final class ChangedPartitions {
  private List<PartitionChanges> partitions = new ArrayList<>();
  private long startAddress = 1;

  /** Returns the partitions, and starts again at {@code endAddress}. */
  public List<PartitionChanges> takePartitions(long endAddress) {
    List<PartitionChanges> taken = partitions;
    partitions = new ArrayList<>();
    startAddress = endAddress;
    return taken;
  }

  /** Call it before adding the change to {@code changes}. */
  void recordChange(PartitionChanges changes) {
    if (changes.getLastAddress() < startAddress) {
      partitions.add(changes);
    }
  }
}
