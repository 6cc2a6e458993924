package io.oxbow.checker;

import io.oxbow.checker.history.HistoryEvent.Read;
import io.oxbow.checker.history.HistoryEvent.ReadRecord;
import io.oxbow.checker.history.RecordDigest;
import io.oxbow.checker.model.ModelState;
import java.util.HashMap;
import java.util.Map;

/** The records that a read returned, and those that it would return from the model, by key. */
final class ReadSets {
  private ReadSets() {}

  static Map<String, Map<String, Object>> getObserved(Read read) {
    Map<String, Map<String, Object>> records = new HashMap<>();
    read.records()
        .forEach(
            record -> records.put(record.key(), RecordDigest.removeOpaqueFields(record.value())));
    return records;
  }

  static Map<String, Map<String, Object>> getExpected(Read read, ModelState state) {
    Map<String, Map<String, Object>> records = new HashMap<>();
    switch (read.extent()) {
      case KEY -> records.compute(read.key(), (key, _) -> state.getValue(read.partition(), key));
      case PREFIX -> state.scanRecords(read.partition(), read.key(), records::put);
      case PAGE -> {
        for (ReadRecord record : read.records()) {
          records.compute(record.key(), (key, _) -> state.getValue(read.partition(), key));
        }
      }
    }
    return records;
  }

  /** Returns whether {@code read} says anything about this record, including that it is absent. */
  static boolean isCovered(Read read, String partition, String key) {
    return partition.equals(read.partition())
        && switch (read.extent()) {
          case KEY -> key.equals(read.key());
          case PREFIX -> key.startsWith(read.key());
          case PAGE -> read.records().stream().anyMatch(record -> record.key().equals(key));
        };
  }
}
