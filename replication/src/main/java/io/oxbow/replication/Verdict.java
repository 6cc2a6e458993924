package io.oxbow.replication;

import io.oxbow.engine.Execution;
import io.oxbow.engine.Outcome;
import io.oxbow.engine.value.Values;
import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.ByteWriter;
import java.util.Arrays;
import java.util.Map;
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
  private static final Map<String, Boolean> WITHHELD = Map.of("withheld", true);

  /** Of two verdicts for one write id, returns that of the write which used the id first. */
  public static Verdict selectEarlier(@Nullable Verdict known, Verdict other) {
    if (known != null && other.csn == known.csn) {
      return Arrays.equals(known.detail, known.withholdDetail().detail) ? other : known;
    }
    return known == null || other.csn < known.csn ? other : known;
  }

  /** Returns the value that replaces one which the reader has no right to see. */
  public static byte[] encodeWithheld() {
    return Values.fromJava(WITHHELD);
  }

  /** Returns this verdict without anything that it has read: of a reason, only the code stays. */
  public Verdict withholdDetail() {
    if (detail == null) {
      return this;
    }
    byte[] replacement =
        outcome == Outcome.CONFLICT
            ? Execution.createConflict(
                    String.valueOf(Values.toJavaMap(detail).get("code")),
                    "the details need a token for the site that accepted the write",
                    WITHHELD)
                .getDetail()
            : encodeWithheld();
    return new Verdict(sequence, csn, outcome, replacement, contentHash);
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
