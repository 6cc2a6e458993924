package io.oxbow.replication;

import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.record.Execution;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.Caller;
import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.ByteWriter;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The final answer for one write. A conflict is a rejection.
 *
 * @param detail an encoded value: the reason of a rejection, otherwise the result
 * @param contentHash the hash of the client's fields, which tells a retry from a reused sequence
 * @param partitions those whose records {@code detail} may show; null if unknown, as in release
 *     0.1.0
 * @param change null if unknown, as for a write that was accepted before the upgrade to 0.7.0
 */
public record Verdict(
    long sequence,
    long csn,
    Outcome outcome,
    byte @Nullable [] detail,
    long contentHash,
    @Nullable List<String> partitions,
    @Nullable ResultChange change) {
  private static final int OUTCOME_BITS = 2;

  /** No verdict has this outcome, so its code says that the outcome and a change follow. */
  private static final Outcome CHANGE_MARKER = Outcome.DEFERRED;

  private static final byte[] NO_DETAIL = new byte[0];
  private static final Map<String, Boolean> WITHHELD = Map.of("withheld", true);
  private static final byte[] ENCODED_WITHHELD = encodeWithheld();

  public Verdict(
      long sequence, long csn, Outcome outcome, byte @Nullable [] detail, long contentHash) {
    this(sequence, csn, outcome, detail, contentHash, null);
  }

  public Verdict(
      long sequence,
      long csn,
      Outcome outcome,
      byte @Nullable [] detail,
      long contentHash,
      @Nullable List<String> partitions) {
    this(sequence, csn, outcome, detail, contentHash, partitions, null);
  }

  /** Of two verdicts for one write id, returns that of the write which used the id first. */
  public static Verdict selectEarlier(@Nullable Verdict known, Verdict other) {
    if (known != null && other.csn == known.csn) {
      boolean isWithheld =
          known.equalsWithheld() || (known.hasLostDetails() && !other.equalsWithheld());
      Verdict complete = isWithheld ? other : known;
      return complete.withChange(
          ResultChange.selectChanged(complete.change, (isWithheld ? known : other).change));
    }
    return known == null || other.csn < known.csn ? other : known;
  }

  /** Returns the rejection of a write whose id another one had used at {@code firstCsn}. */
  public static Execution createReuseRejection(long sequence, long firstCsn) {
    return Execution.createConflict(
        "sequence_reused",
        "sequence " + sequence + " already belongs to a write with different content",
        Map.of("csn", firstCsn));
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
    // A write that did not run has no partitions, but its prediction had.
    return partitions != null
        && partitions.stream().allMatch(isReadable)
        && !(partitions.isEmpty() && change != null && change.predictedResult() != null);
  }

  /** Returns whether {@code caller} may see the detail of this verdict of {@code replicaSet}. */
  public boolean isReadableBy(Caller caller, Catalog catalog, String replicaSet) {
    return catalog.canReadReplicaSet(caller, replicaSet)
        || showsOnly(partition -> catalog.canReadPartition(caller, partition));
  }

  public Verdict withChange(@Nullable ResultChange newChange) {
    return new Verdict(sequence, csn, outcome, detail, contentHash, partitions, newChange);
  }

  /**
   * Returns this verdict without anything that it or its prediction has read. Of a reason, only the
   * code stays.
   */
  public Verdict withholdDetail() {
    ResultChange withheldChange = change == null ? null : change.withholdResult();
    if (detail == null) {
      return withChange(withheldChange);
    }
    byte[] replacement =
        outcome == Outcome.CONFLICT
            ? encodeWithheldReason("the details show a partition that this token may not read")
            : encodeWithheld();
    return new Verdict(
        sequence, csn, outcome, replacement, contentHash, partitions, withheldChange);
  }

  /** Returns the reason with which a gap repeats this rejection, which a site has stored. */
  public byte[] getRepeatedReason() {
    return equalsWithheld() ? encodeLostReason() : Objects.requireNonNull(detail);
  }

  /** Returns whether a gap has repeated this rejection from a copy without its details. */
  public boolean hasLostDetails() {
    return outcome == Outcome.CONFLICT
        && isWithheld(outcome, detail)
        && Arrays.equals(detail, encodeLostReason());
  }

  /** Returns whether this is {@code rejection} after a gap has lost its details. */
  public boolean isLostFormOf(Verdict rejection) {
    return hasLostDetails()
        && rejection.outcome == Outcome.CONFLICT
        && Arrays.equals(detail, rejection.encodeLostReason());
  }

  private boolean equalsWithheld() {
    return Arrays.equals(detail, withholdDetail().detail);
  }

  private byte[] encodeLostReason() {
    return encodeWithheldReason(
        "a restore lost the details, which the site that resubmitted the write could not read");
  }

  private byte[] encodeWithheldReason(String message) {
    String code = String.valueOf(Values.toJavaMap(Objects.requireNonNull(detail)).get("code"));
    return Objects.requireNonNull(Execution.createConflict(code, message, WITHHELD).getDetail());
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
    if (change != null && change.isChanged()) {
      output.writeByte(CHANGE_MARKER.getCode() | (tag << OUTCOME_BITS));
      output.writeByte(outcome.getCode());
      change.writeTo(output);
    } else {
      output.writeByte(outcome.getCode() | (tag << OUTCOME_BITS));
    }
    lists.writeList(output, tag, partitions);
    output.writeBytes(detail == null ? NO_DETAIL : detail);
  }

  /** {@code hasKnownChange} says whether a verdict without a stored change is as predicted. */
  static Verdict readFrom(
      ByteReader input, long sequence, long baseCsn, PartitionLists lists, boolean hasKnownChange) {
    long contentHash = input.readLong();
    long csn = baseCsn + input.readSignedVarint();
    int outcomeAndTag = input.readByte() & 0xff;
    Outcome outcome = Outcome.fromCode(outcomeAndTag & ((1 << OUTCOME_BITS) - 1));
    ResultChange change = hasKnownChange ? ResultChange.NONE : null;
    if (hasKnownChange && outcome == CHANGE_MARKER) {
      outcome = Outcome.fromCode(input.readByte());
      change = ResultChange.readFrom(input);
    }
    List<String> partitions = lists.readList(input, outcomeAndTag >> OUTCOME_BITS);
    byte[] detail = input.readBytes();
    return new Verdict(
        sequence,
        csn,
        outcome,
        detail.length == 0 ? null : detail,
        contentHash,
        partitions,
        change);
  }

  /** Returns whether this is a rejection whose reason has {@code code}. */
  public boolean hasReason(String code) {
    return outcome == Outcome.CONFLICT
        && detail != null
        && code.equals(Values.toJavaMap(detail).get("code"));
  }
}
