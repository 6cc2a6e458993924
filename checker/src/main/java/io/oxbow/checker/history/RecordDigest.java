package io.oxbow.checker.history;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A 64-bit digest of a set of records. It ignores the order of records and of JSON fields. */
public final class RecordDigest {
  private long recordCount;
  private long digest;

  public void addRecord(String key, Map<String, Object> value) {
    recordCount++;
    digest += hashEntry(key, value);
  }

  public long getRecordCount() {
    return recordCount;
  }

  public long getDigest() {
    return digest;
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
