package io.oxbow.replication;

import io.oxbow.engine.Outcome;
import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * The final answer for one write. A conflict is a rejection.
 *
 * @param detail an encoded value: the reason of a rejection, otherwise the result
 * @param contentHash the hash of the client's fields, which tells a retry from a reused sequence
 */
public record Verdict(
    long sequence, long csn, Outcome outcome, byte @Nullable [] detail, long contentHash) {
  private static final byte[] NO_DETAIL = new byte[0];

  /** Of two verdicts for one write id, returns that of the write which used the id first. */
  public static Verdict selectEarlier(@Nullable Verdict known, Verdict other) {
    return known == null || other.csn < known.csn ? other : known;
  }

  /** Returns about how many bytes {@link #writeTo} takes for a verdict with {@code detail}. */
  public static int estimateBytes(byte @Nullable [] detail) {
    return Long.BYTES + 5 + (detail == null ? 0 : detail.length);
  }

  /** Writes everything but the sequence, with the CSN as its distance from {@code baseCsn}. */
  public void writeTo(ByteWriter output, long baseCsn) {
    output.writeLong(contentHash);
    output.writeSignedVarint(csn - baseCsn);
    output.writeByte(outcome.getCode());
    output.writeBytes(detail == null ? NO_DETAIL : detail);
  }

  public static Verdict readFrom(ByteReader input, long sequence, long baseCsn) {
    long contentHash = input.readLong();
    long csn = baseCsn + input.readSignedVarint();
    Outcome outcome = Outcome.fromCode(input.readByte());
    byte[] detail = input.readBytes();
    return new Verdict(sequence, csn, outcome, detail.length == 0 ? null : detail, contentHash);
  }
}
