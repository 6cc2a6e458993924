package io.oxbow.engine.catalog;

import io.oxbow.engine.record.PartitionSet;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The partitions that only one replica set may write. Immutable. */
public final class Owners {
  private final Map<String, String> setsByPartition = new HashMap<>();
  private final Map<String, PartitionSet> partitionsBySet = new HashMap<>();
  private final PartitionSet allPartitions;

  Owners(Collection<SiteRecord> sites) {
    Map<String, List<String>> namesBySet = new HashMap<>();
    for (SiteRecord site : sites) {
      for (String partition : site.ownedPartitions().getNames()) {
        setsByPartition.putIfAbsent(partition, site.replicaSet());
        namesBySet.computeIfAbsent(site.replicaSet(), _ -> new ArrayList<>()).add(partition);
      }
    }
    namesBySet.forEach((set, names) -> partitionsBySet.put(set, new PartitionSet(names)));
    allPartitions = new PartitionSet(setsByPartition.keySet());
  }

  /** Returns every partition that has an owner. */
  public PartitionSet getAllPartitions() {
    return allPartitions;
  }

  /** Returns the partitions that {@code replicaSet} owns. */
  public PartitionSet getPartitions(String replicaSet) {
    return partitionsBySet.getOrDefault(replicaSet, PartitionSet.EMPTY);
  }

  /** Returns the replica set that owns {@code partition}, or null. */
  public @Nullable String findOwner(String partition) {
    return setsByPartition.get(partition);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Owners owners && setsByPartition.equals(owners.setsByPartition);
  }

  @Override
  public int hashCode() {
    return setsByPartition.hashCode();
  }
}
