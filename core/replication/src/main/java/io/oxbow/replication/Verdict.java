package io.oxbow.replication;

import io.oxbow.engine.Caller;
import io.oxbow.engine.Catalog;
import io.oxbow.engine.Execution;
import io.oxbow.engine.Outcome;
import io.oxbow.engine.value.Values;
import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.ByteWriter;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The final answer for one write. A conflict is a rejection.
 *
 * @param detail an encoded value: the reason of a rejection, otherwise the result
 * @param contentHash the hash of the client's fields, which tells a retry from a reused sequence
 * @param partitions those whose records {@code detail} may show; null if unknown, as in release
 *     0.1.0
 */
public record Verdict(
    long sequence,
    long csn,
    Outcome outcome,
    byte @Nullable [] detail,
    long contentHash,
    @Nullable List<String> partitions) {
  private static final int OUTCOME_BITS = 2;
  private static final byte[] NO_DETAIL = new byte[0];
  private static final Map<String, Boolean> WITHHELD = Map.of("withheld", true);
  private static final byte[] ENCODED_WITHHELD = encodeWithheld();

  public Verdict(
      long sequence, long csn, Outcome outcome, byte @Nullable [] detail, long contentHash) {
    this(sequence, csn, outcome, detail, contentHash, null);
  }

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

  /** Returns whether {@code detail} is what {@link #withholdDetail} leaves of one. */
  public static boolean isWithheld(Outcome outcome, byte @Nullable [] detail) {
    return detail != null
        && (outcome == Outcome.CONFLICT
            ? WITHHELD.equals(Values.toJavaMap(detail).get("details"))
            : Arrays.equals(detail, ENCODED_WITHHELD));
  }

  /** Returns whether the detail is known to show only partitions that pass {@code isReadable}. */
  public boolean showsOnly(Predicate<String> isReadable) {
    return partitions != null && partitions.stream().allMatch(isReadable);
  }

  /** Returns whether {@code caller} may see the detail of this verdict of {@code replicaSet}. */
  public boolean isReadableBy(Caller caller, Catalog catalog, String replicaSet) {
    return caller.canReadReplicaSet(catalog, replicaSet)
        || showsOnly(partition -> caller.canReadPartition(catalog, partition));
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
                    "the details show a partition that this token may not read",
                    WITHHELD)
                .getDetail()
            : encodeWithheld();
    return new Verdict(sequence, csn, outcome, replacement, contentHash, partitions);
  }

  /** Returns about how many bytes {@link #writeTo} takes for a verdict with {@code detail}. */
  public static int estimateBytes(byte @Nullable [] detail) {
    return Long.BYTES + 5 + (detail == null ? 0 : detail.length);
  }

  /** Writes everything but the sequence, with the CSN as its distance from {@code baseCsn}. */
  void writeTo(ByteWriter output, long baseCsn, PartitionLists lists) {
    output.writeLong(contentHash);
    output.writeSignedVarint(csn - baseCsn);
    int tag = lists.findTag(partitions);
    output.writeByte(outcome.getCode() | (tag << OUTCOME_BITS));
    lists.writeList(output, tag, partitions);
    output.writeBytes(detail == null ? NO_DETAIL : detail);
  }

  static Verdict readFrom(ByteReader input, long sequence, long baseCsn, PartitionLists lists) {
    long contentHash = input.readLong();
    long csn = baseCsn + input.readSignedVarint();
    int outcomeAndTag = input.readByte() & 0xff;
    Outcome outcome = Outcome.fromCode(outcomeAndTag & ((1 << OUTCOME_BITS) - 1));
    List<String> partitions = lists.readList(input, outcomeAndTag >> OUTCOME_BITS);
    byte[] detail = input.readBytes();
    return new Verdict(
        sequence, csn, outcome, detail.length == 0 ? null : detail, contentHash, partitions);
  }

  /** Returns whether this is a rejection whose reason has {@code code}. */
  public boolean hasReason(String code) {
    return outcome == Outcome.CONFLICT
        && detail != null
        && code.equals(Values.toJavaMap(detail).get("code"));
  }
}
