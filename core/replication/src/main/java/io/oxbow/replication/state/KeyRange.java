package io.oxbow.replication.state;

import io.oxbow.engine.record.RecordKey;
import java.util.Arrays;

/** The encoded record keys in {@code [startKey, endKey)}. Nobody may modify the arrays. */
public record KeyRange(byte[] startKey, byte[] endKey) {
  /** Partition names are UTF-8, which never contains the byte 0xff. */
  public static final KeyRange ALL_RECORDS = new KeyRange(new byte[] {1}, new byte[] {(byte) 0xff});

  public static KeyRange ofPartition(String partition) {
    return ofPrefix(RecordKey.of(partition, ""));
  }

  /** Returns the keys of the partition of {@code prefix} that start with its key. */
  public static KeyRange ofPrefix(RecordKey prefix) {
    byte[] startKey = prefix.getEncoded();
    int length = startKey.length;
    // The partition separator ends the loop at the latest.
    while (startKey[length - 1] == (byte) 0xff) {
      length--;
    }
    byte[] endKey = Arrays.copyOf(startKey, length);
    endKey[length - 1]++;
    return new KeyRange(startKey, endKey);
  }

  /** Returns the part of this range at or after {@code key}. */
  public KeyRange startAt(RecordKey key) {
    return intersect(new KeyRange(key.getEncoded(), endKey));
  }

  /** Returns the part of this range after {@code key}. */
  public KeyRange startAfter(RecordKey key) {
    return intersect(new KeyRange(getSuccessor(key), endKey));
  }

  /** Returns the part of this range at or before {@code key}. */
  public KeyRange endAt(RecordKey key) {
    return intersect(new KeyRange(startKey, getSuccessor(key)));
  }

  public KeyRange intersect(KeyRange other) {
    return new KeyRange(
        Arrays.compareUnsigned(startKey, other.startKey) >= 0 ? startKey : other.startKey,
        Arrays.compareUnsigned(endKey, other.endKey) <= 0 ? endKey : other.endKey);
  }

  public boolean isEmpty() {
    return Arrays.compareUnsigned(startKey, endKey) >= 0;
  }

  public boolean contains(RecordKey key) {
    return Arrays.compareUnsigned(startKey, key.getEncoded()) <= 0
        && Arrays.compareUnsigned(key.getEncoded(), endKey) < 0;
  }

  private static byte[] getSuccessor(RecordKey key) {
    return Arrays.copyOf(key.getEncoded(), key.getEncoded().length + 1);
  }
}
