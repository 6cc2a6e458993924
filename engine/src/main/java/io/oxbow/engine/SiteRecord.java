package io.oxbow.engine;

import io.oxbow.engine.value.Values;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * A site's entry in the {@link Catalog}. All sites of a replica set have equal subscriptions.
 *
 * @param version the CSN that last changed the entry
 */
public record SiteRecord(
    String name,
    String replicaSet,
    PartitionSet subscriptions,
    PartitionSet writablePartitions,
    long version) {

  /** Returns the subscriptions, {@code _system} and the replica set's partition, sorted. */
  public List<String> getHeldPartitions() {
    List<String> held = new ArrayList<>(subscriptions.getNames());
    held.add(Catalog.SYSTEM_PARTITION);
    held.add(Catalog.getSetPartition(replicaSet));
    held.sort(null);
    return List.copyOf(held);
  }

  /** Returns whether the site's clients may read {@code partition}. */
  public boolean canRead(String partition) {
    return subscriptions.contains(partition) || writablePartitions.contains(partition);
  }

  /** Returns the record's value, which is also valid as the arguments of {@code put_site}. */
  public byte[] encode() {
    return Values.fromJava(
        Map.of(
            "site",
            name,
            "replica_set",
            replicaSet,
            "subscriptions",
            subscriptions.getNames(),
            "writable_partitions",
            writablePartitions.getNames()));
  }

  static SiteRecord decode(byte[] value, long version) {
    var fields = Values.toJavaMap(value);
    String name = (String) Objects.requireNonNull(fields.get("site"));
    return new SiteRecord(
        name,
        (String) Objects.requireNonNullElse(fields.get("replica_set"), name),
        toPartitionSet(Objects.requireNonNull(fields.get("subscriptions"))),
        toPartitionSet(Objects.requireNonNull(fields.get("writable_partitions"))),
        version);
  }

  private static PartitionSet toPartitionSet(Object names) {
    return new PartitionSet(((List<?>) names).stream().map(String.class::cast).toList());
  }
}
