package io.oxbow.engine.record;

import java.util.Arrays;

/**
 * The encoding of a {@link RecordKey} inside a larger buffer, with the same hashes. Code that
 * passes many keys through without reading them uses it to avoid an array for each.
 */
public record KeySlice(
    byte[] buffer, int offset, int length, int partitionLength, int localityHash, int hash) {

  public static KeySlice of(byte[] buffer, int offset, int length) {
    int partitionLength = RecordKey.findPartitionLength(buffer, offset, length);
    long wideHash = RecordKey.computeWideHash(buffer, offset, length);
    return new KeySlice(
        buffer, offset, length, partitionLength, (int) wideHash, RecordKey.mixHash(wideHash));
  }

  public RecordKey copyKey() {
    return RecordKey.wrap(Arrays.copyOfRange(buffer, offset, offset + length));
  }

  /** See {@link RecordKey#isInternal}. */
  public boolean isInternal() {
    return buffer[offset] == RecordKey.INTERNAL_PREFIX;
  }

  /** See {@link RecordKey#computeStableHash}. */
  public long computeStableHash() {
    return ByteHashing.computeHash(buffer, offset, offset + length);
  }
}
