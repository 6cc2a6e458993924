package io.oxbow.engine.catalog;

import io.oxbow.engine.record.PartitionSet;
import io.oxbow.engine.value.ValueNode;
import io.oxbow.engine.value.Values;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * A site's entry in the {@link Catalog}. All sites of a replica set have equal subscriptions.
 *
 * @param ownedPartitions the writable partitions that only its replica set may write
 * @param nodes the names of its nodes, sorted; empty if the site was registered without them
 */
public record SiteRecord(
    String name,
    String replicaSet,
    PartitionSet subscriptions,
    PartitionSet writablePartitions,
    PartitionSet ownedPartitions,
    List<String> nodes,
    SiteHistory history) {

  /** Creates an entry without nodes or removed rights, which was written at {@code version}. */
  public SiteRecord(
      String name,
      String replicaSet,
      PartitionSet subscriptions,
      PartitionSet writablePartitions,
      long version) {
    this(
        name,
        replicaSet,
        subscriptions,
        writablePartitions,
        PartitionSet.EMPTY,
        List.of(),
        new SiteHistory(0, version, Map.of(), Map.of(), List.of()));
  }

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

  /** Returns the arguments of {@code put_site}, which release 0.1.0 stored as the record. */
  public byte[] encode() {
    return Values.fromJava(describeArguments());
  }

  /** Returns the entry with the rights that were removed after {@code csn} added back. */
  public SiteRecord withRightsRemovedAfter(long csn) {
    return new SiteRecord(
        name,
        replicaSet,
        restorePartitions(subscriptions, history.removedSubscriptions(), csn),
        restorePartitions(writablePartitions, history.removedWritablePartitions(), csn),
        ownedPartitions,
        nodes,
        history);
  }

  /**
   * Returns this site with every right that it has had, and the right to write {@code
   * usedPartitions}.
   */
  public SiteRecord withProvenRights(List<String> usedPartitions) {
    SiteRecord former = withRightsRemovedAfter(0);
    Set<String> partitions = new TreeSet<>(former.writablePartitions.getNames());
    partitions.addAll(usedPartitions);
    partitions.removeIf(partition -> partition.startsWith("_"));
    return former.withWritablePartitions(new PartitionSet(partitions));
  }

  public SiteRecord withSubscriptions(PartitionSet newSubscriptions) {
    return new SiteRecord(
        name, replicaSet, newSubscriptions, writablePartitions, ownedPartitions, nodes, history);
  }

  public SiteRecord withWritablePartitions(PartitionSet newPartitions) {
    return new SiteRecord(
        name, replicaSet, subscriptions, newPartitions, ownedPartitions, nodes, history);
  }

  public SiteRecord withoutOwnedPartitions() {
    return new SiteRecord(
        name, replicaSet, subscriptions, writablePartitions, PartitionSet.EMPTY, nodes, history);
  }

  /**
   * Returns whether {@code later} differs only in its nodes and write rights, and leaves a write
   * that was accepted at {@code acceptedCsn} every right that this entry gives it.
   */
  public boolean areRightsKeptBy(SiteRecord later, long acceptedCsn) {
    return withoutNodesAndWriteRights().equals(later.withoutNodesAndWriteRights())
        && getWritablePartitionsAt(acceptedCsn).getNames().stream()
            .allMatch(later.getWritablePartitionsAt(acceptedCsn)::contains);
  }

  private PartitionSet getWritablePartitionsAt(long acceptedCsn) {
    return history.getCutoffCsn() <= acceptedCsn
        ? writablePartitions
        : restorePartitions(writablePartitions, history.removedWritablePartitions(), acceptedCsn);
  }

  private SiteRecord withoutNodesAndWriteRights() {
    return new SiteRecord(
        name,
        replicaSet,
        subscriptions,
        PartitionSet.EMPTY,
        ownedPartitions,
        List.of(),
        new SiteHistory(
            history.registrationCsn(),
            history.subscriptionVersion(),
            history.removedSubscriptions(),
            Map.of(),
            List.of()));
  }

  SiteRecord withNodes(List<String> newNodes) {
    return new SiteRecord(
        name, replicaSet, subscriptions, writablePartitions, ownedPartitions, newNodes, history);
  }

  /** Returns the value of the catalog record of this entry with {@code newHistory}. */
  public byte[] encodeRecord(SiteHistory newHistory) {
    Map<String, Object> fields = describeArguments();
    fields.putAll(newHistory.describeFields());
    return Values.fromJava(fields);
  }

  public static SiteRecord decode(byte[] value, long version) {
    return decode(ValueNode.decode("site", value), version);
  }

  static SiteRecord decode(ValueNode fields, long version) {
    String name = fields.getField("site").getString();
    return new SiteRecord(
        name,
        fields.getField("replica_set").withDefault(name).getString(),
        new PartitionSet(decodeNames(fields.getField("subscriptions"))),
        new PartitionSet(decodeNames(fields.getField("writable_partitions"))),
        new PartitionSet(decodeNames(fields.getField("owned_partitions"))),
        decodeNames(fields.getField("nodes")),
        SiteHistory.decode(fields, version));
  }

  public static List<String> decodeNames(ValueNode list) {
    return list.getElements().stream().map(ValueNode::getString).distinct().sorted().toList();
  }

  private Map<String, Object> describeArguments() {
    Map<String, Object> fields = new TreeMap<>();
    fields.put("site", name);
    fields.put("replica_set", replicaSet);
    fields.put("subscriptions", subscriptions.getNames());
    fields.put("writable_partitions", writablePartitions.getNames());
    if (!ownedPartitions.isEmpty()) {
      fields.put("owned_partitions", ownedPartitions.getNames());
    }
    if (!nodes.isEmpty()) {
      fields.put("nodes", nodes);
    }
    return fields;
  }

  private static PartitionSet restorePartitions(
      PartitionSet current, Map<String, Long> removalCsns, long afterCsn) {
    List<String> names = new ArrayList<>(current.getNames());
    removalCsns.forEach(
        (partition, removalCsn) -> {
          if (removalCsn > afterCsn) {
            names.add(partition);
          }
        });
    return new PartitionSet(names);
  }
}
