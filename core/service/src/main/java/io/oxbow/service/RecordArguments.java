package io.oxbow.service;

import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.value.MapValues;
import io.oxbow.engine.value.Values;
import java.util.List;
import java.util.Map;

/** Reduces the arguments of a built-in procedure that lists many records to those of one record. */
final class RecordArguments {
  private RecordArguments() {}

  /** {@code args} are those of a committed call. Any other procedure's are returned unchanged. */
  static byte[] selectArgs(String procedure, byte[] args, RecordKey key) {
    Map<String, byte[]> fields = MapValues.splitMap(args);
    switch (procedure) {
      case "put_records" -> {
        // A record rule can change a record with an equal key in another partition.
        boolean isSamePartition = key.getPartition().equals(decodeString(fields, "partition"));
        for (String name : List.of("records", "expected_digests")) {
          fields.computeIfPresent(
              name,
              (_, map) -> {
                Map<String, byte[]> entries = MapValues.splitMap(map);
                entries.keySet().removeIf(each -> !isSamePartition || !each.equals(key.getKey()));
                return MapValues.joinMap(entries);
              });
        }
      }
      case "override_owner" -> {
        String nestedProcedure = decodeString(fields, "procedure");
        fields.computeIfPresent("args", (_, nested) -> selectArgs(nestedProcedure, nested, key));
      }
      case "_announce_revert", "_revert", "_cancel_revert" -> {
        for (String name : List.of("changes", "marks")) {
          fields.computeIfPresent(name, (_, list) -> selectElements(list, key));
        }
      }
      default -> {
        return args;
      }
    }
    return MapValues.joinMap(fields);
  }

  private static byte[] selectElements(byte[] list, RecordKey key) {
    return Values.toJava(list) instanceof List<?> elements
        ? Values.fromJava(elements.stream().filter(element -> hasKey(element, key)).toList())
        : list;
  }

  private static boolean hasKey(Object element, RecordKey key) {
    return element instanceof Map<?, ?> fields
        && key.getPartition().equals(fields.get("partition"))
        && key.getKey().equals(fields.get("key"));
  }

  private static String decodeString(Map<String, byte[]> fields, String name) {
    byte[] value = fields.get(name);
    return value != null && Values.toJava(value) instanceof String text ? text : "";
  }
}
