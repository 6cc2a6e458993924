package io.oxbow.engine.record;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** An immutable set of partition names that tests a {@link RecordKey} without allocation. */
public final class PartitionSet {
  public static final PartitionSet EMPTY = new PartitionSet(List.of());

  private final List<String> names;
  private final NameIndex<Boolean> index;

  public PartitionSet(Collection<String> partitions) {
    Map<String, Boolean> sorted = new TreeMap<>();
    partitions.forEach(partition -> sorted.put(partition, true));
    names = List.copyOf(sorted.keySet());
    index = new NameIndex<>(sorted);
  }

  /** Returns the names in ascending order. */
  public List<String> getNames() {
    return names;
  }

  public boolean isEmpty() {
    return names.isEmpty();
  }

  public boolean contains(String partition) {
    return index.get(partition) != null;
  }

  public boolean containsPartitionOf(RecordKey key) {
    return contains(key.getEncoded(), 0, key.getPartitionLength());
  }

  public boolean contains(byte[] buffer, int start, int end) {
    return index.get(buffer, start, end) != null;
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof PartitionSet set && names.equals(set.names);
  }

  @Override
  public int hashCode() {
    return names.hashCode();
  }

  @Override
  public String toString() {
    return names.toString();
  }
}
