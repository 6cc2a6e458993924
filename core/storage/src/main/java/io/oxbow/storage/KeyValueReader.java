package io.oxbow.storage;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads keys that are ordered as unsigned bytes. Any thread may use it. A failed checksum throws
 * {@link DamagedDataException}.
 */
public interface KeyValueReader {
  /** The largest value that {@link #getLeadingValues} returns. */
  int MAX_BATCHED_VALUE_BYTES = 2 << 10;

  byte @Nullable [] get(byte[] key);

  /**
   * Returns the values of some prefix of {@code keys}, with null for an absent one, at less cost
   * than single reads. It ends before a large value, and may end before one that cannot be read.
   */
  default List<byte @Nullable []> getLeadingValues(List<byte[]> keys) {
    return keys.stream()
        .<byte @Nullable []>map(this::get)
        .takeWhile(value -> value == null || value.length <= MAX_BATCHED_VALUE_BYTES)
        .toList();
  }

  /** Returns the values of {@code keys} in their order, with null for an absent one. */
  List<byte @Nullable []> multiGet(List<byte[]> keys);

  /** Opens an unpositioned iterator over {@code [startKey, endKey)}, as of this call. */
  StoreIterator openIterator(byte[] startKey, byte[] endKey);
}
