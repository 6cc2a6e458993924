package io.oxbow.checker.model;

import io.oxbow.checker.history.RecordDigest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The model's records, as the store returns them but without the opaque fields, and the sites of
 * their holders. Values are never mutated.
 */
public final class ModelState {
  /** Some site other than headquarters. */
  static final String UNKNOWN_SITE = "";

  /** One record's value before a write changed it; null if it was absent. */
  public record Change(String partition, String key, @Nullable Map<String, Object> previousValue) {}

  private record Version(long csn, Map<String, Object> value) {}

  private static final class Partition {
    final Map<String, Version> records = new HashMap<>();
    final Map<String, String> holderSites = new HashMap<>();
    final Set<String> deletedInitialKeys = new HashSet<>();
    @Nullable RecordDigest cachedDigest;

    /** The records under each prefix that has been scanned. Workloads scan only a few prefixes. */
    final Map<String, Map<String, Version>> recordsByPrefix = new HashMap<>();

    Map<String, Version> getPrefixIndex(String prefix) {
      return prefix.isEmpty()
          ? records
          : recordsByPrefix.computeIfAbsent(prefix, this::findRecords);
    }

    /** Stores {@code version}, or deletes the record if it is null. */
    void replaceRecord(String key, @Nullable Version version) {
      cachedDigest = null;
      recordsByPrefix.forEach(
          (prefix, index) -> {
            if (key.startsWith(prefix)) {
              index.compute(key, (_, _) -> version);
            }
          });
      records.compute(key, (_, _) -> version);
    }

    private Map<String, Version> findRecords(String prefix) {
      Map<String, Version> found = new HashMap<>();
      records.forEach(
          (key, version) -> {
            if (key.startsWith(prefix)) {
              found.put(key, version);
            }
          });
      return found;
    }
  }

  private final Map<String, Partition> partitions = new HashMap<>();
  private final InitialRecords initialRecords;
  private List<Change> lastChanges = new ArrayList<>();
  private long currentCsn;

  public ModelState() {
    this(InitialRecords.NONE);
  }

  /** {@link #scanRecords} and {@link #getVersion} do not account for {@code initialRecords}. */
  public ModelState(InitialRecords initialRecords) {
    this.initialRecords = initialRecords;
  }

  public @Nullable Map<String, Object> getValue(String partitionName, String key) {
    Partition partition = getPartition(partitionName);
    Version version = partition.records.get(key);
    if (version != null) {
      return version.value();
    }
    return partition.deletedInitialKeys.contains(key)
        ? null
        : initialRecords.findValue(partitionName, key);
  }

  /** Visits the records that writes have stored, and with null the deleted initial ones. */
  private void visitWrittenRecords(
      String partitionName, BiConsumer<String, @Nullable Map<String, Object>> visitor) {
    Partition partition = getPartition(partitionName);
    partition.records.forEach((key, version) -> visitor.accept(key, version.value()));
    partition.deletedInitialKeys.stream()
        .filter(key -> !partition.records.containsKey(key))
        .forEach(key -> visitor.accept(key, null));
  }

  /** Returns the CSN that last wrote the record, or 0 if it is absent. */
  public long getVersion(String partition, String key) {
    Version version = getPartition(partition).records.get(key);
    return version == null ? 0 : version.csn();
  }

  /**
   * Visits the records with a key prefix, in no order. Only the first scan of a prefix takes time
   * for the whole partition.
   */
  public void scanRecords(
      String partitionName, String prefix, BiConsumer<String, Map<String, Object>> consumer) {
    Partition partition = getPartition(partitionName);
    partition
        .getPrefixIndex(prefix)
        .forEach((key, version) -> consumer.accept(key, version.value()));
  }

  /** Returns the digest of the records that differ from the initial ones. */
  public RecordDigest getDigest(String partitionName) {
    Partition partition = getPartition(partitionName);
    if (partition.cachedDigest == null) {
      RecordDigest digest = new RecordDigest();
      visitWrittenRecords(
          partitionName,
          (key, value) ->
              digest.addChange(key, value, initialRecords.findValue(partitionName, key)));
      partition.cachedDigest = digest;
    }
    return partition.cachedDigest;
  }

  /** Returns the partitions that writes have used, sorted. */
  List<String> listPartitions() {
    return partitions.keySet().stream().sorted().toList();
  }

  /** Returns the changes of the latest write, in order. */
  public List<Change> getLastChanges() {
    return lastChanges;
  }

  /** Returns whether {@code site} can be the record's {@code holder_site}. */
  public boolean matchesHolderSite(String partition, String key, @Nullable Object site) {
    String expected = getHolderSite(partition, key);
    return UNKNOWN_SITE.equals(expected) || Objects.equals(expected, site);
  }

  @Nullable String getHolderSite(String partition, String key) {
    return getPartition(partition).holderSites.get(key);
  }

  void setHolderSite(String partition, String key, @Nullable String site) {
    getPartition(partition).holderSites.compute(key, (_, _) -> site);
  }

  void beginWrite(long csn) {
    currentCsn = csn;
    lastChanges = new ArrayList<>(4);
  }

  /** Stores {@code value}, or deletes the record if it is null. */
  void putValue(String partitionName, String key, @Nullable Map<String, Object> value) {
    Version version = value == null ? null : new Version(currentCsn, value);
    lastChanges.add(new Change(partitionName, key, getValue(partitionName, key)));
    getPartition(partitionName).replaceRecord(key, version);
    if (value == null && initialRecords.findValue(partitionName, key) != null) {
      getPartition(partitionName).deletedInitialKeys.add(key);
    }
  }

  /** Stores one field of a record, which it creates if necessary, and keeps the other fields. */
  void putField(String partition, String key, String name, Object field) {
    Map<String, Object> value =
        new HashMap<>(Objects.requireNonNullElse(getValue(partition, key), Map.of()));
    value.put(name, field);
    putValue(partition, key, value);
  }

  private Partition getPartition(String name) {
    return partitions.computeIfAbsent(name, _ -> new Partition());
  }
}
