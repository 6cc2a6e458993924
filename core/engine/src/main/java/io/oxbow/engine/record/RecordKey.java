package io.oxbow.engine.record;

import io.oxbow.engine.procedure.PartitionNames;
import io.oxbow.runtime.MalformedDataException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * The address of a record, encoded as {@code partition 0x00 key} and ordered as unsigned bytes.
 * Immutable: arrays are shared, not copied, and nobody may modify them.
 */
public final class RecordKey implements Comparable<RecordKey> {

  public static final int MAX_PARTITION_BYTES = PartitionNames.MAX_BYTES;

  /** The longest key that a write may use, without its partition. */
  public static final int MAX_KEY_BYTES = 512;

  public static final byte INTERNAL_PREFIX = '_';

  private static final long GOLDEN_RATIO = 0x9e3779b97f4a7c15L;

  private final byte[] encoded;
  private final int partitionLength;
  private final int hash;

  private final int localityHash;

  private RecordKey(byte[] encoded, int partitionLength) {
    this.encoded = encoded;
    this.partitionLength = partitionLength;
    long wideHash = computeWideHash(encoded, 0, encoded.length);
    this.localityHash = (int) wideHash;
    this.hash = mixHash(wideHash);
  }

  static long computeWideHash(byte[] buffer, int offset, int length) {
    int lastIndex = offset + length - 1;
    return ByteHashing.computeHash(buffer, offset, lastIndex) + buffer[lastIndex];
  }

  static int mixHash(long wideHash) {
    return (int) ((wideHash * GOLDEN_RATIO) >>> Integer.SIZE);
  }

  public static RecordKey of(String partition, String key) {
    return of(partition, key.getBytes(StandardCharsets.UTF_8));
  }

  public static RecordKey of(String partition, byte[] key) {
    if (partition.indexOf(0) >= 0) {
      throw new IllegalArgumentException("partition contains U+0000");
    }
    byte[] partitionBytes = partition.getBytes(StandardCharsets.UTF_8);
    byte[] encoded = Arrays.copyOf(partitionBytes, partitionBytes.length + 1 + key.length);
    System.arraycopy(key, 0, encoded, partitionBytes.length + 1, key.length);
    return new RecordKey(encoded, partitionBytes.length);
  }

  /** Creates a key from two ranges of {@code buffer}, of which the first has no zero byte. */
  public static RecordKey copyOf(
      byte[] buffer, int partitionStart, int partitionEnd, int keyStart, int keyEnd) {
    int partitionLength = partitionEnd - partitionStart;
    byte[] encoded = new byte[partitionLength + 1 + keyEnd - keyStart];
    System.arraycopy(buffer, partitionStart, encoded, 0, partitionLength);
    System.arraycopy(buffer, keyStart, encoded, partitionLength + 1, keyEnd - keyStart);
    return new RecordKey(encoded, partitionLength);
  }

  /** Takes ownership of the result of {@link #getEncoded}. */
  public static RecordKey wrap(byte[] encoded) {
    return new RecordKey(encoded, findPartitionLength(encoded, 0, encoded.length));
  }

  static int findPartitionLength(byte[] buffer, int offset, int length) {
    for (int index = 0; index < length; index++) {
      if (buffer[offset + index] == 0) {
        return index;
      }
    }
    throw new MalformedDataException("record key of " + length + " bytes has no separator");
  }

  public KeySlice toSlice() {
    return new KeySlice(encoded, 0, encoded.length, partitionLength, localityHash, hash);
  }

  public byte[] getEncoded() {
    return encoded;
  }

  /** Returns the index of the separator in {@link #getEncoded}. */
  public int getPartitionLength() {
    return partitionLength;
  }

  public String getPartition() {
    return new String(encoded, 0, partitionLength, StandardCharsets.UTF_8);
  }

  public String getKey() {
    return new String(getKeyBytes(), StandardCharsets.UTF_8);
  }

  public byte[] getKeyBytes() {
    return Arrays.copyOfRange(encoded, partitionLength + 1, encoded.length);
  }

  /** Returns whether the partition starts with an underscore. */
  public boolean isInternal() {
    return encoded[0] == INTERNAL_PREFIX;
  }

  public boolean hasSamePartition(RecordKey other) {
    return Arrays.equals(encoded, 0, partitionLength, other.encoded, 0, other.partitionLength);
  }

  /** Returns whether this key is in the partition of {@code prefix} and starts with its key. */
  public boolean startsWith(RecordKey prefix) {
    int length = prefix.encoded.length;
    return length <= encoded.length && Arrays.equals(encoded, 0, length, prefix.encoded, 0, length);
  }

  /** Returns the least key that follows this one. */
  public RecordKey getSuccessor() {
    return appendByte((byte) 0);
  }

  public RecordKey appendByte(byte value) {
    byte[] extended = Arrays.copyOf(encoded, encoded.length + 1);
    extended[encoded.length] = value;
    return new RecordKey(extended, partitionLength);
  }

  /**
   * Returns a hash in which keys that differ only in their last byte are consecutive. In a chained
   * table or a filter, ids from a counter then share the processor's cache lines.
   */
  public int getLocalityHash() {
    return localityHash;
  }

  @Override
  public int compareTo(RecordKey other) {
    return Arrays.compareUnsigned(encoded, other.encoded);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof RecordKey key
        && hash == key.hash
        && Arrays.equals(encoded, key.encoded);
  }

  /** Returns a 64-bit hash that is the same in every release, and so may be stored. */
  public long computeStableHash() {
    return ByteHashing.computeHash(encoded, 0, encoded.length);
  }

  /** Returns a well-mixed hash that is the same in every process. */
  @Override
  public int hashCode() {
    return hash;
  }

  @Override
  public String toString() {
    return getPartition() + "/" + getKey();
  }
}
