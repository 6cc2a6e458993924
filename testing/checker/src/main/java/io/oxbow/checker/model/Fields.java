package io.oxbow.checker.model;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Typed access to a JSON object: a write's arguments, or a record's value. */
record Fields(Map<?, ?> map) {
  /**
   * Returns a map of alternating names and values. Unlike {@code Map.of}, it allows null values.
   */
  static Map<String, Object> createMap(@Nullable Object... namesAndValues) {
    Map<String, Object> map = new HashMap<>(8);
    for (int index = 0; index < namesAndValues.length; index += 2) {
      map.put((String) namesAndValues[index], namesAndValues[index + 1]);
    }
    return map;
  }

  /** Returns a rejection whose details name the record and hold {@code namesAndValues}. */
  static ModelResult createRejection(
      String code, String partition, String key, @Nullable Object... namesAndValues) {
    Map<String, Object> details = createMap(namesAndValues);
    details.put("partition", partition);
    details.put("key", key);
    return ModelResult.createRejection(code, details);
  }

  String getText(String name) {
    return getRequired(name, String.class);
  }

  String getText(String name, String defaultValue) {
    return map.get(name) instanceof String text ? text : defaultValue;
  }

  @Nullable String findText(String name) {
    return map.get(name) instanceof String text ? text : null;
  }

  long getInteger(String name) {
    return getRequired(name, Long.class);
  }

  long getInteger(String name, long defaultValue) {
    return map.get(name) instanceof Long number ? number : defaultValue;
  }

  /** Returns a list field, which is empty if it is absent. */
  List<?> getList(String name) {
    return map.get(name) instanceof List<?> list ? list : List.of();
  }

  Fields getObject(String name) {
    return new Fields(getRequired(name, Map.class));
  }

  Map<String, Object> copyMap() {
    Map<String, Object> copy = new HashMap<>();
    map.forEach((name, value) -> copy.put((String) name, value));
    return copy;
  }

  List<Fields> getObjects(String name) {
    return getList(name).stream().map(element -> new Fields((Map<?, ?>) element)).toList();
  }

  private <T> T getRequired(String name, Class<T> type) {
    Object value = map.get(name);
    if (!type.isInstance(value)) {
      throw new IllegalArgumentException(map + " lacks the " + type.getSimpleName() + " " + name);
    }
    return type.cast(value);
  }
}
