package io.oxbow.site.replica;

import io.oxbow.engine.record.Execution;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.record.RecordReader;
import io.oxbow.engine.write.SessionKey;
import io.oxbow.engine.write.Write;
import io.oxbow.replay.Prediction;
import io.oxbow.replay.Rebase;
import io.oxbow.replay.TentativeValue;
import io.oxbow.replay.TentativeView;
import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.ByteWriter;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Iterator;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Facts about sessions, as records that exist only in the tentative view. Replay then tracks them
 * like any other key, and publishes them atomically with the view.
 *
 * <ul>
 *   <li>{@code 'r' session sequence}: the write is rejected, by prediction or by verdict.
 *   <li>{@code 'd' session}: a write of the session has no local effect until its verdict. The
 *       value is {@link #PROMOTED} if each such write has run because it has a later copy.
 *   <li>{@code 'u' csn}: a write that was accepted at the CSN is <em>suspended</em>: other views
 *       may have run it, but this one lacks a partition or a definition that it needs.
 *   <li>{@code 'v'}: some write is suspended, which spares most reads a scan.
 *   <li>{@code 'f' session sequence}: {@link FollowerSuspension} has suspended the write.
 *   <li>{@code 'a' session}: writes of the session wait. The value is their CSN and their first
 *       sequence.
 *   <li>{@code 'w' session sequence}: {@link #WAITING} while no copy of the write has run, or
 *       {@link #FIRST_COPY_SUSPENDED}. It is the prediction if the write ran as a {@linkplain
 *       Write#isFallback fallback}, or after one.
 *   <li>{@code 'c' csn}: the committed prefix has reached the CSN.
 *   <li>{@code 's' session sequence}: the write has {@linkplain ConflictScopes site scope}.
 *   <li>{@code 'k' hash}: the records whose key has this hash are tainted in the owned partitions.
 *   <li>{@code 'p'}: some record is tainted. The value lists the wholly tainted key prefixes.
 * </ul>
 */
public final class VirtualRecords {
  static final byte[] PRESENT = {1};

  /** The state of a write that a fallback may run. It is no outcome's code. */
  static final byte[] WAITING = {-1};

  /** The state of a write whose fallbacks must record their own suspension. */
  static final byte[] FIRST_COPY_SUSPENDED = {-2};

  static final byte[] PROMOTED = {2};

  private static final RecordKey PREFIX = RecordKey.of("_virtual", "");
  private static final int REJECTED = 'r';
  private static final int DEFERRED = 'd';
  private static final int SUSPENDED = 'u';
  private static final int SUSPENDED_FOLLOWER = 'f';
  private static final int AWAITING = 'a';
  private static final int WRITE_STATE = 'w';
  private static final int CSN = 'c';
  private static final int SITE_SCOPE = 's';
  private static final int TAINTED_KEY = 'k';

  public static final RecordKey ANY_SUSPENDED_KEY = createKey('v', null, 0);
  static final RecordKey TAINTED_PREFIXES_KEY = createKey('p', null, 0);

  private VirtualRecords() {}

  public static boolean isVirtualKey(RecordKey key) {
    return key.isInternal() && key.startsWith(PREFIX);
  }

  /** Returns the value that a virtual record has in {@code prefix}. */
  static byte @Nullable [] readCommittedValue(RecordKey key, CommittedPrefix prefix) {
    ByteReader input = new ByteReader(key.getKeyBytes());
    boolean isPresent =
        switch (input.readByte()) {
          case REJECTED ->
              prefix.isRejected(SessionKey.wrap(input.readBytes()), input.readVarint());
          case CSN -> input.readVarint() <= prefix.getCsn();
          default -> false;
        };
    return isPresent ? PRESENT : null;
  }

  public static boolean hasDeferredWrite(TentativeView view, SessionKey session) {
    TentativeValue record = view.get(createDeferredKey(session));
    return record != null && !Arrays.equals(record.value(), PROMOTED);
  }

  /** Returns whether a suspended write was accepted before {@code csn}. */
  static boolean hasSuspendedWriteBefore(TentativeView view, long csn) {
    if (view.get(ANY_SUSPENDED_KEY) == null) {
      return false;
    }
    Iterator<TentativeValue> records = view.scan(createSuspendedKey(0));
    return records.hasNext() && records.next().key().compareTo(createSuspendedKey(csn)) < 0;
  }

  /** Returns the CSN for which a write of {@code session} waits, or 0. */
  static long readAwaitedCsn(TentativeView view, SessionKey session) {
    TentativeValue record = view.get(createAwaitingKey(session));
    byte[] value = record == null ? null : record.value();
    return value == null ? 0 : new ByteReader(value).readVarint();
  }

  static byte[] encodeWait(long csn, long firstSequence) {
    ByteWriter output = new ByteWriter(20);
    output.writeVarint(csn);
    output.writeVarint(firstSequence);
    return output.toByteArray();
  }

  /** Returns {@code wait} with a first sequence of at most {@code sequence}. */
  static byte[] extendWait(byte[] wait, long sequence) {
    ByteReader input = new ByteReader(wait);
    return encodeWait(input.readVarint(), Math.min(sequence, input.readVarint()));
  }

  /** Returns the first sequence of {@code session} that waits, or {@link Long#MAX_VALUE}. */
  static long readFirstAwaitingSequence(RecordReader reader, SessionKey session) {
    byte[] value = reader.read(createAwaitingKey(session));
    if (value == null) {
      return Long.MAX_VALUE;
    }
    ByteReader input = new ByteReader(value);
    var _ = input.readVarint();
    return input.readVarint();
  }

  static byte[] encodeWriteState(Execution execution) {
    byte[] detail = execution.getDetail();
    ByteWriter output = new ByteWriter(16);
    output.writeByte(execution.getOutcome().getCode());
    if (detail != null) {
      output.writeBytes(detail);
    }
    return output.toByteArray();
  }

  /** Returns the prediction in a write's {@code state}, or null if no copy has run. */
  static @Nullable Prediction decodeWriteState(byte @Nullable [] state) {
    if (state == null
        || Arrays.equals(state, WAITING)
        || Arrays.equals(state, FIRST_COPY_SUSPENDED)) {
      return null;
    }
    ByteReader input = new ByteReader(state);
    Outcome outcome = Outcome.fromCode(input.readByte());
    byte[] detail = input.hasRemaining() ? input.readBytes() : null;
    return outcome == Outcome.CONFLICT
        ? new Prediction(outcome, null, detail)
        : new Prediction(outcome, detail, null);
  }

  static Rebase.Change createRejectionChange(SessionKey session, long sequence) {
    return new Rebase.Change(createRejectionKey(session, sequence), PRESENT);
  }

  static Rebase.Change createCsnChange(long csn) {
    return new Rebase.Change(createCsnKey(csn), PRESENT);
  }

  public static RecordKey createRejectionKey(SessionKey session, long sequence) {
    return createKey(REJECTED, session, sequence);
  }

  static RecordKey createDeferredKey(SessionKey session) {
    return createKey(DEFERRED, session, 0);
  }

  /** These keys sort by {@code acceptedCsn}. */
  static RecordKey createSuspendedKey(long acceptedCsn) {
    return RecordKey.wrap(
        ByteBuffer.allocate(PREFIX.getEncoded().length + 1 + Long.BYTES)
            .put(PREFIX.getEncoded())
            .put((byte) SUSPENDED)
            .putLong(acceptedCsn)
            .array());
  }

  static RecordKey createSuspendedFollowerKey(SessionKey session, long sequence) {
    return createKey(SUSPENDED_FOLLOWER, session, sequence);
  }

  static RecordKey createAwaitingKey(SessionKey session) {
    return createKey(AWAITING, session, 0);
  }

  static RecordKey createWriteStateKey(SessionKey session, long sequence) {
    return createKey(WRITE_STATE, session, sequence);
  }

  static RecordKey createSiteScopeKey(SessionKey session, long sequence) {
    return createKey(SITE_SCOPE, session, sequence);
  }

  /** Keys with one hash share their taint, which can only widen a scope. */
  static RecordKey createTaintKey(String key) {
    return createKey(TAINTED_KEY, null, Integer.toUnsignedLong(hashKey(key)));
  }

  static RecordKey createCsnKey(long csn) {
    return createKey(CSN, null, csn);
  }

  /** String.hashCode collides for short ids such as "A10" and "A0O". */
  private static int hashKey(String key) {
    CRC32C checksum = new CRC32C();
    checksum.update(key.getBytes(StandardCharsets.UTF_8));
    return (int) checksum.getValue();
  }

  private static RecordKey createKey(int kind, @Nullable SessionKey session, long number) {
    ByteWriter output = new ByteWriter(96);
    output.writeRaw(PREFIX.getEncoded());
    output.writeByte(kind);
    if (session != null) {
      output.writeBytes(session.getEncoded());
    }
    output.writeVarint(number);
    return RecordKey.wrap(output.toByteArray());
  }
}
