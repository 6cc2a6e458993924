package io.oxbow.bench.http;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;

/** A JSON object as the Java values of a history. An absent field reads as empty, 0 or false. */
public record JsonObject(Map<String, Object> fields) {
  public static final JsonObject EMPTY = new JsonObject(Map.of());

  private static final ObjectMapper MAPPER =
      new ObjectMapper().enable(DeserializationFeature.USE_LONG_FOR_INTS);
  private static final ObjectReader READER = MAPPER.readerFor(Object.class);

  public static JsonObject parseBytes(byte[] bytes, int offset, int length) {
    try {
      return fromValue(READER.readValue(bytes, offset, length));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  public boolean hasField(String name) {
    return fields.get(name) != null;
  }

  public String getText(String name) {
    return fields.get(name) instanceof String text ? text : "";
  }

  public long getInteger(String name) {
    return fields.get(name) instanceof Long number ? number : 0;
  }

  public boolean isTrue(String name) {
    return fields.get(name) instanceof Boolean flag && flag;
  }

  public JsonObject getObject(String name) {
    return hasField(name) ? fromValue(fields.getOrDefault(name, Map.of())) : EMPTY;
  }

  public List<JsonObject> getObjects(String name) {
    return fields.get(name) instanceof List<?> list
        ? list.stream().map(JsonObject::fromValue).toList()
        : List.of();
  }

  @SuppressWarnings("unchecked") // The keys of a parsed JSON object are strings.
  private static JsonObject fromValue(Object value) {
    if (value instanceof Map<?, ?> map) {
      return new JsonObject((Map<String, Object>) map);
    }
    throw new IllegalArgumentException("expected a JSON object, but got " + value);
  }
}
