package io.oxbow.service;

import io.oxbow.engine.record.RecordKey;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The changes of CSNs ({@code fromCsn}, {@code toCsn}], to be applied together and in order. A
 * change without a value is a deletion.
 */
public record ChangePage(long fromCsn, long toCsn, List<RecordResult> changes) {
  /** Returns the newest change of each key that starts with {@code prefix}. */
  public List<RecordResult> listLastChanges(RecordKey prefix) {
    Map<RecordKey, RecordResult> lastChanges = new LinkedHashMap<>();
    for (RecordResult change : changes) {
      if (change.key().startsWith(prefix)) {
        lastChanges.put(change.key(), change);
      }
    }
    return List.copyOf(lastChanges.values());
  }
}
