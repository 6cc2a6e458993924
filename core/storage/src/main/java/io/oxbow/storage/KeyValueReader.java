package io.oxbow.storage;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads keys that are ordered as unsigned bytes. Any thread may use it. A failed checksum throws
 * {@link DamagedDataException}.
 */
public interface KeyValueReader {
  byte @Nullable [] get(byte[] key);

  /** Returns the values of {@code keys} in their order, with null for an absent one. */
  List<byte @Nullable []> multiGet(List<byte[]> keys);

  /** Opens an unpositioned iterator over {@code [startKey, endKey)}, as of this call. */
  StoreIterator openIterator(byte[] startKey, byte[] endKey);
}
