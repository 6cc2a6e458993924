package io.oxbow.checker.model;

import io.oxbow.checker.history.RecordDigest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** The model's records, in the form in which the store returns them. Values are never mutated. */
public final class ModelState {
  /** One record's value before a write changed it; null if it was absent. */
  public record Change(String partition, String key, @Nullable Map<String, Object> previousValue) {}

  private record Version(long csn, Map<String, Object> value) {}

  private static final class Partition {
    final Map<String, Version> records = new HashMap<>();
    @Nullable RecordDigest cachedDigest;
  }

  private final Map<String, Partition> partitions = new HashMap<>();
  private List<Change> lastChanges = new ArrayList<>();
  private long currentCsn;

  public @Nullable Map<String, Object> getValue(String partition, String key) {
    Version version = getPartition(partition).records.get(key);
    return version == null ? null : version.value();
  }

  /** Returns the CSN that last wrote the record, or 0 if it is absent. */
  public long getVersion(String partition, String key) {
    Version version = getPartition(partition).records.get(key);
    return version == null ? 0 : version.csn();
  }

  /** Visits the records with a key prefix, in no order. It takes time for the whole partition. */
  public void scanRecords(
      String partition, String prefix, BiConsumer<String, Map<String, Object>> consumer) {
    getPartition(partition)
        .records
        .forEach(
            (key, version) -> {
              if (key.startsWith(prefix)) {
                consumer.accept(key, version.value());
              }
            });
  }

  public RecordDigest getDigest(String partitionName) {
    Partition partition = getPartition(partitionName);
    if (partition.cachedDigest == null) {
      partition.cachedDigest = new RecordDigest();
      scanRecords(partitionName, "", partition.cachedDigest::addRecord);
    }
    return partition.cachedDigest;
  }

  /** Returns the changes of the latest write, in order. */
  public List<Change> getLastChanges() {
    return lastChanges;
  }

  void beginWrite(long csn) {
    currentCsn = csn;
    lastChanges = new ArrayList<>(4);
  }

  /** Stores {@code value}, or deletes the record if it is null. */
  void putValue(String partitionName, String key, @Nullable Map<String, Object> value) {
    Partition partition = getPartition(partitionName);
    partition.cachedDigest = null;
    Version previous =
        value == null
            ? partition.records.remove(key)
            : partition.records.put(key, new Version(currentCsn, value));
    lastChanges.add(new Change(partitionName, key, previous == null ? null : previous.value()));
  }

  private Partition getPartition(String name) {
    return partitions.computeIfAbsent(name, _ -> new Partition());
  }
}
