package io.oxbow.commit.state;

import io.oxbow.engine.RecordKey;
import io.oxbow.engine.SessionKey;
import io.oxbow.engine.Write;
import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the commit group knows of one session. One thread at a time uses an instance.
 *
 * <p>The partition {@code _sessions}, which only commit nodes hold, has two kinds of record:
 *
 * <ul>
 *   <li>{@code 's' session}: this record.
 *   <li>{@code 'o' originId}: the origin's last committed timestamp, whatever its replica set, for
 *       the session tokens of roaming clients.
 * </ul>
 */
public final class SessionRecord {
  public static final String PARTITION = "_sessions";

  private static final int FORMAT_VERSION = 1;
  private static final int WINDOW_WORDS = Write.MAX_REQUIRES_DISTANCE / Long.SIZE;
  private static final byte[] SESSION_PREFIX = RecordKey.of(PARTITION, "s").getEncoded();
  private static final byte[] ORIGIN_PREFIX = RecordKey.of(PARTITION, "o").getEncoded();

  /** Whether each of the most recent sequences was rejected, at the sequence modulo the length. */
  private final long[] rejectedWindow = new long[WINDOW_WORDS];

  private final List<String> replicaSets = new ArrayList<>(1);
  private long highWaterMark;
  private long acknowledgedSequence;

  private SessionRecord() {}

  public static RecordKey createKey(SessionKey session) {
    ByteWriter output = new ByteWriter(SESSION_PREFIX.length + session.getEncoded().length);
    output.writeRaw(SESSION_PREFIX);
    output.writeRaw(session.getEncoded());
    return RecordKey.wrap(output.getBuffer());
  }

  public static RecordKey createOriginKey(long originId) {
    ByteWriter output = new ByteWriter(ORIGIN_PREFIX.length + Long.BYTES);
    output.writeRaw(ORIGIN_PREFIX);
    output.writeLong(originId);
    return RecordKey.wrap(output.getBuffer());
  }

  /** Returns the stored record, or that of a new session if {@code value} is null. */
  public static SessionRecord decode(byte @Nullable [] value) {
    SessionRecord record = new SessionRecord();
    if (value == null) {
      return record;
    }
    ByteReader input = new ByteReader(value);
    input.expectVersion(FORMAT_VERSION, "session record");
    record.highWaterMark = input.readVarint();
    record.acknowledgedSequence = input.readVarint();
    for (long words = input.readVarint(); words != 0; words &= words - 1) {
      record.rejectedWindow[Long.numberOfTrailingZeros(words)] = input.readLong();
    }
    while (input.hasRemaining()) {
      record.replicaSets.add(input.readString());
    }
    return record;
  }

  public byte[] encode() {
    ByteWriter output = new ByteWriter(192);
    output.writeByte(FORMAT_VERSION);
    output.writeVarint(highWaterMark);
    output.writeVarint(acknowledgedSequence);
    long nonZeroWords = 0;
    for (int index = 0; index < WINDOW_WORDS; index++) {
      nonZeroWords |= rejectedWindow[index] == 0 ? 0 : 1L << index;
    }
    output.writeVarint(nonZeroWords);
    for (long word : rejectedWindow) {
      if (word != 0) {
        output.writeLong(word);
      }
    }
    replicaSets.forEach(output::writeString);
    return output.toByteArray();
  }

  /** Returns the highest executed sequence. A write at or below it is a duplicate. */
  public long getHighWaterMark() {
    return highWaterMark;
  }

  public long getAcknowledgedSequence() {
    return acknowledgedSequence;
  }

  /** Returns the replica sets whose partitions hold the session's first verdicts. */
  public List<String> getReplicaSets() {
    return replicaSets;
  }

  /** Returns whether {@code sequence}, which is within the window, was rejected or skipped. */
  public boolean isRejected(long sequence) {
    return sequence > highWaterMark
        || (rejectedWindow[getWordIndex(sequence)] & 1L << sequence) != 0;
  }

  /** Advances the mark to {@code sequence}. Sequences that it skips count as rejected. */
  public void recordVerdict(long sequence, long acknowledged, boolean rejected) {
    for (long skipped = Math.max(highWaterMark + 1, sequence - Write.MAX_REQUIRES_DISTANCE);
        skipped < sequence;
        skipped++) {
      rejectedWindow[getWordIndex(skipped)] |= 1L << skipped;
    }
    int index = getWordIndex(sequence);
    rejectedWindow[index] =
        rejected
            ? rejectedWindow[index] | 1L << sequence
            : rejectedWindow[index] & ~(1L << sequence);
    highWaterMark = sequence;
    acknowledgedSequence = Math.max(acknowledgedSequence, acknowledged);
  }

  public void addReplicaSet(String replicaSet) {
    if (!replicaSets.contains(replicaSet)) {
      replicaSets.add(replicaSet);
    }
  }

  private static int getWordIndex(long sequence) {
    return (int) (sequence / Long.SIZE % WINDOW_WORDS);
  }
}
