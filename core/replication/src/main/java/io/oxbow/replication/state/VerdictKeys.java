package io.oxbow.replication.state;

import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.runtime.ByteReader;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * What a store knows of the keys of verdict runs: a replica set's partition, {@link #RUN_TAG}, a
 * session, a zero byte, and the run's last sequence in 8 bytes.
 */
public final class VerdictKeys {
  public static final byte RUN_TAG = 'v';

  private static final byte[] PARTITION_PREFIX =
      Catalog.getSetPartition("").getBytes(StandardCharsets.UTF_8);

  /** The keys of all replica sets' partitions. */
  static final KeyRange ALL_SETS = createPrefixRange(PARTITION_PREFIX);

  private VerdictKeys() {}

  public static boolean isRunKey(RecordKey key) {
    return hasTag(key, RUN_TAG);
  }

  static boolean hasTag(RecordKey key, byte tag) {
    int offset = key.getPartitionLength() + 1;
    return key.isInternal()
        && offset < key.getEncoded().length
        && key.getEncoded()[offset] == tag
        && Arrays.mismatch(key.getEncoded(), PARTITION_PREFIX) == PARTITION_PREFIX.length;
  }

  /** Returns the keys of all runs of {@code partition}. */
  static KeyRange getPartitionRange(String partition) {
    return KeyRange.ofPrefix(RecordKey.of(partition, new byte[] {RUN_TAG}));
  }

  /** Returns whether {@code range} may contain a run. Most short scans of a set cannot. */
  static boolean mayContainRuns(KeyRange range) {
    KeyRange sets = range.intersect(ALL_SETS);
    if (sets.isEmpty()) {
      return false;
    }
    int commonLength = Arrays.mismatch(sets.startKey(), sets.endKey());
    for (int index = 0; index < commonLength; index++) {
      if (sets.startKey()[index] == 0) {
        return !sets.intersect(getPartitionRange(RecordKey.wrap(sets.startKey()).getPartition()))
            .isEmpty();
      }
    }
    return true;
  }

  /** Returns the part of a run's key that precedes its sequence. */
  static byte[] getSessionPrefix(byte[] runKey) {
    return Arrays.copyOf(runKey, runKey.length - Long.BYTES);
  }

  static KeyRange getSessionRange(byte[] runKey) {
    return createPrefixRange(getSessionPrefix(runKey));
  }

  /** Returns whether {@code key} starts with the session prefix of {@code runKey}. */
  static boolean isInSession(byte[] key, byte[] runKey) {
    int length = runKey.length - Long.BYTES;
    return key.length >= length && Arrays.equals(key, 0, length, runKey, 0, length);
  }

  static long getSequence(byte[] runKey) {
    return new ByteReader(runKey, runKey.length - Long.BYTES, Long.BYTES).readLong();
  }

  static byte[] replaceSequence(byte[] runKey, long sequence) {
    return ByteBuffer.wrap(runKey.clone()).putLong(runKey.length - Long.BYTES, sequence).array();
  }

  /** The last byte of {@code prefix} is below 0xff. */
  private static KeyRange createPrefixRange(byte[] prefix) {
    byte[] endKey = prefix.clone();
    endKey[endKey.length - 1]++;
    return new KeyRange(prefix, endKey);
  }
}
