package io.oxbow.checker.history;

import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A 64-bit digest of a set of records. It ignores the order of records and of JSON fields.
 *
 * <p>The model has no {@code defer~} records. Each must have the id that the entry {@code *} of its
 * stock record has, and the two then cancel out in the digest. If one is absent, has another id or
 * lacks sites, the digest differs from the model's.
 */
public final class RecordDigest {
  /** It holds the catalog's ids of recalls. The model checks the verdicts that follow from it. */
  private static final String RETAINED_FIELD = "retained_restrictions";

  /**
   * A history does not determine these: hashes of write ids, a node's clock, and a roaming client's
   * site.
   */
  private static final Set<String> OPAQUE_FIELDS =
      Set.of(
          "count_id",
          "count_time_ms",
          "deferred_writes",
          "holding_id",
          "holder_principal",
          "holder_site",
          RETAINED_FIELD);

  /** The fields that lead to a quarantine in a pallet, a title or a handover. */
  private static final Set<String> QUARANTINE_PATH_FIELDS =
      Set.of("quarantine", "pallet", "shipments");

  /** The records with the entries that no longer fit into {@code deferred_writes}. */
  private static final String OPAQUE_KEY_PREFIX = "defer~";

  private static final String STOCK_PREFIX = "stock/";

  /** The entries move to a {@code defer~} record with the deferred write of a fifth site. */
  private static final int MIN_MOVED_SITE_COUNT = 5;

  private static final Map<String, Object> DELETION = Map.of("", "deleted");

  private long recordCount;
  private long digest;
  private long opaqueDigest;

  public void addRecord(String key, Map<String, Object> value) {
    if (isOpaqueRecord(key)) {
      opaqueDigest += hashEntry(key, value);
      boolean hasAllSites = value.size() - 1 >= MIN_MOVED_SITE_COUNT;
      String stockKey = STOCK_PREFIX + key.substring(OPAQUE_KEY_PREFIX.length());
      digest -= hashEntry(stockKey, hasAllSites ? value.get("*id") : null);
      return;
    }
    recordCount++;
    digest += hashEntry(key, removeOpaqueFields(value));
    addOpaqueFields(key, value);
  }

  /**
   * Adds a record only if it differs from the one that the store was loaded with, so that the
   * checker need not enumerate those. Null stands for an absent record.
   */
  public void addChange(
      String key, @Nullable Map<String, Object> value, @Nullable Map<String, Object> initialValue) {
    if (value == null) {
      if (initialValue != null) {
        addRecord(key, DELETION);
      }
    } else if (initialValue != null && removeOpaqueFields(value).equals(initialValue)) {
      addOpaqueFields(key, value);
    } else {
      addRecord(key, value);
    }
  }

  private void addOpaqueFields(String key, Map<String, Object> value) {
    if (value.get("deferred_writes") instanceof Map<?, ?> writeIds && writeIds.containsKey("*")) {
      digest += hashEntry(key, writeIds.get("*"));
    }
    for (String field : OPAQUE_FIELDS) {
      if (value.containsKey(field)) {
        opaqueDigest += hashEntry(List.of(key, field), value.get(field));
      }
    }
  }

  /** Returns whether the model lacks the record. */
  public static boolean isOpaqueRecord(String key) {
    return key.startsWith(OPAQUE_KEY_PREFIX);
  }

  /** Returns the fields of a record that the digest covers and the model reproduces. */
  public static Map<String, Object> removeOpaqueFields(Map<String, Object> value) {
    if (Collections.disjoint(OPAQUE_FIELDS, value.keySet())
        && Collections.disjoint(QUARANTINE_PATH_FIELDS, value.keySet())) {
      return value;
    }
    Map<String, Object> fields = new HashMap<>(value);
    fields.keySet().removeAll(OPAQUE_FIELDS);
    fields.replaceAll(RecordDigest::reduceQuarantines);
    return fields;
  }

  /** Of a quarantine in the field {@code name}, a history determines only the reason. */
  private static @Nullable Object reduceQuarantines(Object name, @Nullable Object value) {
    if (!QUARANTINE_PATH_FIELDS.contains(name)) {
      return value;
    }
    if (value instanceof List<?> list) {
      return list.stream().map(element -> reduceQuarantines(name, element)).toList();
    }
    if (!(value instanceof Map<?, ?> map)) {
      return value;
    }
    Map<Object, @Nullable Object> fields = new HashMap<>(map);
    fields.remove(RETAINED_FIELD);
    if (name.equals("quarantine")) {
      fields.keySet().retainAll(Set.of("reason"));
    }
    fields.replaceAll(RecordDigest::reduceQuarantines);
    return fields;
  }

  public long getRecordCount() {
    return recordCount;
  }

  public long getDigest() {
    return digest;
  }

  /** Returns the events that report these records as {@code node}'s copy of {@code partition}. */
  public List<HistoryEvent> createEvents(String node, String partition, long csn) {
    return List.of(
        new HistoryEvent.ReplicaDigest(node, partition, csn, recordCount, digest),
        new HistoryEvent.ExactDigest(node, partition, csn, digest + opaqueDigest));
  }

  private static long hashEntry(Object key, @Nullable Object value) {
    return mixBits(mixBits(hashValue(key)) + hashValue(value));
  }

  private static long hashValue(@Nullable Object value) {
    long hash = 1;
    switch (value) {
      case null -> {}
      case Long number -> hash = mixBits(number + 2);
      case List<?> list -> {
        for (Object element : list) {
          hash = mixBits(hash + hashValue(element));
        }
      }
      case Map<?, ?> map -> {
        for (Map.Entry<?, ?> entry : map.entrySet()) {
          hash += hashEntry(entry.getKey(), entry.getValue());
        }
      }
      default -> {
        String text = value.toString();
        for (int index = 0; index < text.length(); index++) {
          hash = mixBits(hash + text.charAt(index));
        }
      }
    }
    return hash;
  }

  private static long mixBits(long bits) {
    long mixed = (bits ^ (bits >>> 32)) * 0x9e3779b97f4a7c15L;
    return mixed ^ (mixed >>> 29);
  }
}
