package io.oxbow.consensus;

import com.google.protobuf.UnsafeByteOperations;
import io.oxbow.consensus.wire.Membership;
import io.oxbow.consensus.wire.WitnessPolicy;
import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.ByteWriter;
import io.oxbow.runtime.MalformedDataException;
import io.oxbow.witness.wire.Entry;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One log entry. The leader encodes it once, and the same bytes go to every link and disk: a
 * version byte, a kind byte, the four header fields as 8 bytes each, and the payload.
 *
 * @param commitIndex the leader's commit index when it appended the entry, from which a restarted
 *     member knows a committed prefix of its log
 * @param wallClockMillis when the leader appended the entry, for diagnosis only
 * @param membership null unless the entry changes the membership
 * @param policy null unless the entry changes the witness policy
 */
record LogRecord(
    long index,
    int term,
    long commitIndex,
    long wallClockMillis,
    @Nullable Membership membership,
    @Nullable WitnessPolicy policy,
    byte[] bytes) {

  private static final int FORMAT_VERSION = 1;
  private static final int COMMAND_KIND = 0;
  private static final int MEMBERSHIP_KIND = 1;
  private static final int POLICY_KIND = 2;
  private static final int HEADER_BYTES = 2 + 4 * Long.BYTES;

  /** An estimate of the heap that the objects around {@link #bytes} occupy. */
  private static final int HEAP_OVERHEAD_BYTES = 128;

  /** Encodes {@code membership} if it is not null, and otherwise {@code command}. */
  static LogRecord encode(
      LogPosition position,
      long commitIndex,
      long wallClockMillis,
      @Nullable Membership membership,
      byte[] command) {
    return membership == null
        ? encodeKind(COMMAND_KIND, position, commitIndex, wallClockMillis, command)
        : encodeKind(
            MEMBERSHIP_KIND, position, commitIndex, wallClockMillis, membership.toByteArray());
  }

  static LogRecord encodePolicy(
      LogPosition position, long commitIndex, long wallClockMillis, WitnessPolicy policy) {
    return encodeKind(POLICY_KIND, position, commitIndex, wallClockMillis, policy.toByteArray());
  }

  private static LogRecord encodeKind(
      int kind, LogPosition position, long commitIndex, long wallClockMillis, byte[] payload) {
    ByteWriter writer = new ByteWriter(HEADER_BYTES + payload.length);
    writer.writeByte(FORMAT_VERSION);
    writer.writeByte(kind);
    writer.writeLong(position.index());
    writer.writeLong(position.term());
    writer.writeLong(commitIndex);
    writer.writeLong(wallClockMillis);
    writer.writeRaw(payload);
    return decode(writer.getBuffer());
  }

  static LogRecord decode(byte[] bytes) {
    ByteReader reader = new ByteReader(bytes);
    reader.expectVersion(FORMAT_VERSION, "Raft log record");
    int kind = reader.readByte();
    long index = reader.readLong();
    long term = reader.readLong();
    long commitIndex = reader.readLong();
    long wallClockMillis = reader.readLong();
    WireFormat.checkRange("record kind", kind, POLICY_KIND);
    WireFormat.checkIndex(index);
    WireFormat.checkTerm(term);
    WireFormat.checkRange("commit index", commitIndex, index - 1);
    Membership membership = null;
    if (kind == MEMBERSHIP_KIND) {
      membership = WireFormat.parse(Membership.parser(), bytes, HEADER_BYTES);
      WireFormat.checkMembership(membership);
      if (membership.getIndex() != index) {
        throw new MalformedDataException(
            "entry " + index + " holds membership " + membership.getIndex());
      }
    }
    WitnessPolicy policy = null;
    if (kind == POLICY_KIND) {
      policy = WireFormat.parse(WitnessPolicy.parser(), bytes, HEADER_BYTES);
      WireFormat.checkRange(
          "policy mode", policy.getModeValue(), WitnessPolicy.Mode.REQUIRED_VALUE);
    }
    return new LogRecord(
        index, (int) term, commitIndex, wallClockMillis, membership, policy, bytes);
  }

  boolean hasCommand() {
    return getCommandEnd() > HEADER_BYTES;
  }

  /** Returns what the record counts for against limits in bytes. */
  int getWeightBytes() {
    return bytes.length + HEAP_OVERHEAD_BYTES;
  }

  CommittedEntry toCommittedEntry() {
    return new CommittedEntry(
        index, term, Arrays.copyOfRange(bytes, HEADER_BYTES, getCommandEnd()));
  }

  /** The result shares {@link #bytes}. */
  Entry toWitnessEntry() {
    return Entry.newBuilder()
        .setTerm(term)
        .setCommand(
            UnsafeByteOperations.unsafeWrap(bytes, HEADER_BYTES, getCommandEnd() - HEADER_BYTES))
        .build();
  }

  private int getCommandEnd() {
    return membership == null && policy == null ? bytes.length : HEADER_BYTES;
  }
}
