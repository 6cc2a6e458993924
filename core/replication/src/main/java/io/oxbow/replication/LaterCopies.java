package io.oxbow.replication;

import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.write.Write;
import io.oxbow.replication.state.Effect;
import io.oxbow.replication.state.KeyRange;
import io.oxbow.replication.state.StateCursor;
import io.oxbow.replication.state.StateView;
import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.ByteWriter;
import java.util.Arrays;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Marks the copies of a write that reached the commit group after another of the same replica set.
 * Copies differ in what their nodes observed, so a resubmission must run the one that ran before. A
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

  /** Returns the hashes of the last {@code limit} copies that are marked as the first. */
  public Set<Long> readFirstCopyHashes(StateView state, int limit) {
    Set<Long> hashes = new TreeSet<>();
    try (StateCursor cursor =
        state.openCursor(KeyRange.ofPrefix(getPrefix()), StateCursor.Direction.DESCENDING)) {
      for (Effect mark; hashes.size() < limit && (mark = cursor.readNextLive()) != null; ) {
        if (!isLaterCopy(mark.value())) {
          hashes.add(SetRecords.getKeyNumber(mark.key()));
        }
      }
    }
    return hashes;
  }

  public RecordKey createKey(Write copy, long verdictCsn) {
    ByteWriter key = new ByteWriter(1 + 2 * Long.BYTES);
    key.writeByte(KEY_TAG);
    key.writeLong(verdictCsn);
    key.writeLong(copy.computeCopyHash());
    return RecordKey.of(Catalog.getSetPartition(replicaSet), key.toByteArray());
  }
}
