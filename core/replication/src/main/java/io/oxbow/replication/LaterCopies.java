package io.oxbow.replication;

import io.oxbow.engine.Catalog;
import io.oxbow.engine.RecordKey;
import io.oxbow.engine.RecoveredExecutor;
import io.oxbow.engine.Write;
import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.ByteWriter;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Marks the copies of a write that reached the commit group after another of the same replica set.
 * Copies differ in what their nodes observed, so a recovery must run the one that ran before. A
 * mark is {@code 'd' verdictCsn copyHash} in the set's partition. It holds the time of its command,
 * and expires with the acknowledged verdicts.
 *
 * <p>The executed writes of an interrupted entry arrive again too. They get a mark with a trailing
 * byte, which says that this copy was the first.
 */
public record LaterCopies(String replicaSet) {
  private static final byte KEY_TAG = 'd';

  public static byte[] encodeTime(long timeMillis) {
    ByteWriter value = new ByteWriter(10);
    value.writeVarint(timeMillis);
    return value.toByteArray();
  }

  public static byte[] encodeFirstCopy(long timeMillis) {
    byte[] time = encodeTime(timeMillis);
    return Arrays.copyOf(time, time.length + 1);
  }

  public static boolean isLaterCopy(byte @Nullable [] mark) {
    return mark != null && mark.length == ByteWriter.computeVarintLength(decodeTime(mark));
  }

  public static long decodeTime(byte[] value) {
    return new ByteReader(value).readVarint();
  }

  public RecordKey getPrefix() {
    return RecordKey.of(Catalog.getSetPartition(replicaSet), new byte[] {KEY_TAG});
  }

  public RecordKey createKey(Write copy, long verdictCsn) {
    ByteWriter key = new ByteWriter(1 + 2 * Long.BYTES);
    key.writeByte(KEY_TAG);
    key.writeLong(verdictCsn);
    key.writeLong(RecoveredExecutor.computeCopyHash(copy));
    return RecordKey.of(Catalog.getSetPartition(replicaSet), key.toByteArray());
  }
}
