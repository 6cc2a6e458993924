package io.oxbow.engine.value;

import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;

/** Splits and joins canonical maps without decoding their values, whose bytes stay unchanged. */
public final class MapValues {
  private MapValues() {}

  /** Returns the entries of a valid map in key order, or none for a value of another type. */
  public static Map<String, byte[]> splitMap(byte[] map) {
    Map<String, byte[]> entries = new LinkedHashMap<>();
    if (map[0] != Encoding.MAP) {
      return entries;
    }
    for (int key = Encoding.getContentStart(map, 0); key < map.length; ) {
      int value = Encoding.getEnd(map, key);
      int end = Encoding.getEnd(map, value);
      entries.put(Encoding.readString(map, key), Arrays.copyOfRange(map, value, end));
      key = end;
    }
    return entries;
  }

  public static byte[] joinMap(Map<String, byte[]> entries) {
    ValueBuilder builder = new ValueBuilder();
    int contentStart = builder.beginContainer();
    entries.forEach(
        (key, value) -> {
          builder.addString(key);
          builder.addEncoded(value);
        });
    builder.endMap(contentStart);
    return builder.build();
  }
}
