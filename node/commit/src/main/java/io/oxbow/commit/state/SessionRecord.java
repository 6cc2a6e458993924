package io.oxbow.commit.state;

import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.record.RecordReader;
import io.oxbow.engine.write.SessionKey;
import io.oxbow.engine.write.Write;
import io.oxbow.replication.OneWriteSessions;
import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.ByteWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the commit group knows of one session. One thread at a time uses an instance.
 *
 * <p>The partition {@code _sessions}, which only commit nodes hold, has three kinds of record:
 *
 * <ul>
 *   <li>{@code 's' session}: this record.
 *   <li>{@code 'w' page}: the expired {@link OneWriteSessions}, in place of their records.
 *   <li>{@code 'o' originId}: the origin's last committed timestamp, whatever its replica set, for
 *       the session tokens of roaming clients.
 * </ul>
 */
public final class SessionRecord {
  public static final String PARTITION = "_sessions";
  public static final OneWriteSessions EXPIRED_SESSIONS = new OneWriteSessions(PARTITION);

  /**
   * Version 2 adds the open sequences and the marked partitions. A record with neither is written
   * as version 1, so a member that replays old commands stores the same bytes as one that flushed
   * them.
   */
  private static final int FORMAT_VERSION = 2;

  /** For sizing only: all but the window and the names. */
  private static final int COUNTER_BYTES = 16;

  private static final int WINDOW_WORDS = Write.MAX_REQUIRES_DISTANCE / Long.SIZE;
  private static final byte[] SESSION_PREFIX = RecordKey.of(PARTITION, "s").getEncoded();
  private static final byte[] ORIGIN_PREFIX = RecordKey.of(PARTITION, "o").getEncoded();

  /** Whether each of the most recent sequences was rejected, at the sequence modulo the length. */
  private final long[] rejectedWindow = new long[WINDOW_WORDS];

  private EncodedNames replicaSets = EncodedNames.EMPTY;
  private EncodedNames markedPartitions = EncodedNames.EMPTY;
  private final OpenSequences openSequences = new OpenSequences();
  private long highWaterMark;
  private long acknowledgedSequence;

  private SessionRecord() {}

  public static RecordKey createKey(SessionKey session) {
    ByteWriter output = new ByteWriter(SESSION_PREFIX.length + session.getEncoded().length);
    output.writeRaw(SESSION_PREFIX);
    output.writeRaw(session.getEncoded());
    return RecordKey.wrap(output.getBuffer());
  }

  public static RecordKey createPrincipalPrefix(String principal) {
    return SessionKey.appendPrincipal(RecordKey.wrap(SESSION_PREFIX), principal);
  }

  public static RecordKey createOriginKey(long originId) {
    ByteWriter output = new ByteWriter(ORIGIN_PREFIX.length + Long.BYTES);
    output.writeRaw(ORIGIN_PREFIX);
    output.writeLong(originId);
    return RecordKey.wrap(output.getBuffer());
  }

  /**
   * Like {@link #decode}, but an absent {@code value} may be in a page, which {@code reader} has.
   */
  public static SessionRecord readRecord(
      SessionKey session, byte @Nullable [] value, RecordReader reader) {
    SessionRecord record = decode(value);
    if (value == null && OneWriteSessions.hasPage(session)) {
      byte[] page = reader.read(EXPIRED_SESSIONS.createPageKey(session));
      if (OneWriteSessions.isUsed(page, session)) {
        record.recordVerdict(1, 0, OneWriteSessions.isRejected(page, session));
      }
    }
    return record;
  }

  /** Returns the stored record, or that of a new session if {@code value} is null. */
  public static SessionRecord decode(byte @Nullable [] value) {
    SessionRecord record = new SessionRecord();
    if (value == null) {
      return record;
    }
    ByteReader input = new ByteReader(value);
    int version = input.readVersion(FORMAT_VERSION, "session record");
    record.highWaterMark = input.readVarint();
    record.acknowledgedSequence = input.readVarint();
    for (long words = input.readVarint(); words != 0; words &= words - 1) {
      record.rejectedWindow[Long.numberOfTrailingZeros(words)] = input.readLong();
    }
    if (version > 1) {
      record.openSequences.readFrom(input);
      record.markedPartitions = EncodedNames.readCountedNames(input);
    }
    record.replicaSets = EncodedNames.readRemainingNames(input);
    return record;
  }

  public byte[] encode() {
    long nonZeroWords = 0;
    for (int index = 0; index < WINDOW_WORDS; index++) {
      nonZeroWords |= rejectedWindow[index] == 0 ? 0 : 1L << index;
    }
    int nameBytes = markedPartitions.getByteCount() + replicaSets.getByteCount();
    ByteWriter output =
        new ByteWriter(Long.BYTES * Long.bitCount(nonZeroWords) + COUNTER_BYTES + nameBytes);
    int version = openSequences.isEmpty() && markedPartitions.getCount() == 0 ? 1 : FORMAT_VERSION;
    output.writeByte(version);
    output.writeVarint(highWaterMark);
    output.writeVarint(acknowledgedSequence);
    output.writeVarint(nonZeroWords);
    for (long words = nonZeroWords; words != 0; words &= words - 1) {
      output.writeLong(rejectedWindow[Long.numberOfTrailingZeros(words)]);
    }
    if (version > 1) {
      openSequences.writeTo(output);
      output.writeVarint(markedPartitions.getCount());
      markedPartitions.writeTo(output);
    }
    replicaSets.writeTo(output);
    return output.toByteArray();
  }

  /** Returns the highest sequence that was executed or skipped. */
  public long getHighWaterMark() {
    return highWaterMark;
  }

  public long getAcknowledgedSequence() {
    return acknowledgedSequence;
  }

  /** Returns the replica sets whose partitions hold the session's first verdicts. */
  public List<String> getReplicaSets() {
    return replicaSets.listNames();
  }

  public boolean hasSiteVerdicts() {
    return getReplicaSets().stream()
        .anyMatch(replicaSet -> !replicaSet.equals(Catalog.HEADQUARTERS));
  }

  /** Returns the partitions in which the session has had a mark; see {@code SessionMarks}. */
  public List<String> getMarkedPartitions() {
    return markedPartitions.listNames();
  }

  public void addMarkedPartition(String partition) {
    markedPartitions = markedPartitions.withName(partition);
  }

  /** Returns whether {@code sequence} has a verdict, so that a write with it is a duplicate. */
  public boolean isDecided(long sequence) {
    return sequence <= highWaterMark && !openSequences.contains(sequence);
  }

  public long getLastDecidedSequence() {
    return openSequences.findClosedFloor(highWaterMark);
  }

  /** Returns whether {@code sequence} is decided, and its outcome is still in the window. */
  public boolean hasOutcome(long sequence) {
    return isDecided(sequence) && highWaterMark - sequence < Write.MAX_REQUIRES_DISTANCE;
  }

  /** Returns whether a sequence that {@link #hasOutcome} was rejected. */
  public boolean isRejected(long sequence) {
    return (rejectedWindow[getWordIndex(sequence)] & 1L << sequence) != 0;
  }

  /** Returns whether {@code sequence} is known to have committed. */
  public boolean isCommitted(long sequence) {
    return hasOutcome(sequence) && !isRejected(sequence);
  }

  /** Keeps every gap that opens in this instance, since a late report may fill it. */
  public void suspendGapLimit() {
    openSequences.suspendLimit();
  }

  /** Advances the mark to at least {@code sequence}, and leaves the passed sequences open. */
  public void skipThrough(long sequence) {
    if (sequence > highWaterMark) {
      openSequences.openRange(highWaterMark + 1, sequence);
      highWaterMark = sequence;
    }
  }

  /**
   * Advances the mark to at least {@code sequence}, and counts the passed sequences as rejected.
   */
  public void rejectThrough(long sequence) {
    for (long passed = Math.max(highWaterMark, sequence - Write.MAX_REQUIRES_DISTANCE);
        passed < sequence; ) {
      setRejected(++passed, true);
    }
    highWaterMark = Math.max(highWaterMark, sequence);
  }

  /** Records the verdict of a sequence that is not decided yet. */
  public void recordVerdict(long sequence, long acknowledged, boolean rejected) {
    if (sequence > highWaterMark) {
      skipThrough(sequence - 1);
      highWaterMark = sequence;
    } else {
      openSequences.closeSequence(sequence);
    }
    if (highWaterMark - sequence < Write.MAX_REQUIRES_DISTANCE) {
      setRejected(sequence, rejected);
    }
    acknowledgedSequence = Math.max(acknowledgedSequence, acknowledged);
  }

  private void setRejected(long sequence, boolean rejected) {
    int index = getWordIndex(sequence);
    rejectedWindow[index] =
        rejected
            ? rejectedWindow[index] | 1L << sequence
            : rejectedWindow[index] & ~(1L << sequence);
  }

  public void addReplicaSet(String replicaSet) {
    replicaSets = replicaSets.withName(replicaSet);
  }

  private static int getWordIndex(long sequence) {
    return (int) (sequence / Long.SIZE % WINDOW_WORDS);
  }
}
