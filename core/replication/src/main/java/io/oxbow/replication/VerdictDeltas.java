package io.oxbow.replication;

import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.write.Write;
import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Encodes which writes of a list were executed, and what their verdicts add to the writes
 * themselves. A verdict that equals its prediction and follows the previous one takes one byte,
 * which compresses to almost nothing. One thread at a time uses an instance.
 */
public final class VerdictDeltas {
  /** The outcome and the detail follow, because the write does not hold them byte for byte. */
  private static final int EXPLICIT = 1;

  /** The numbers of skipped writes and of skipped CSNs follow. */
  private static final int STARTS_RANGE = 2;

  private static final int FLAG_BITS = 2;

  private final ByteWriter output = new ByteWriter(64);
  private final PartitionLists partitionLists = new PartitionLists();
  private int lastWriteIndex = -1;
  private long lastCsn;

  /** Starts the verdicts that follow {@code fromCsn}. */
  public VerdictDeltas(long fromCsn) {
    lastCsn = fromCsn;
  }

  /**
   * Returns those of {@code writes} that were executed, in order. {@code getReplicaSet} takes an
   * index of them.
   */
  public static List<LoggedWrite> decode(
      byte[] encoded, long fromCsn, List<Write> writes, IntFunction<String> getReplicaSet) {
    List<LoggedWrite> executed = new ArrayList<>(writes.size());
    PartitionLists partitionLists = new PartitionLists();
    int writeIndex = -1;
    long csn = fromCsn;
    for (ByteReader input = new ByteReader(encoded); input.hasRemaining(); ) {
      int header = input.readByte() & 0xff;
      if ((header & STARTS_RANGE) != 0) {
        writeIndex += Math.toIntExact(input.readVarint());
        csn += input.readVarint();
      }
      Write write = writes.get(++writeIndex);
      List<String> partitions = partitionLists.readList(input, header >> FLAG_BITS);
      boolean isExplicit = (header & EXPLICIT) != 0;
      Outcome outcome =
          isExplicit
              ? Outcome.fromCode(input.readByte())
              : Objects.requireNonNull(write.getPredictedOutcome());
      byte[] detail = isExplicit ? readDetail(input) : getPredictedDetail(write);
      Verdict verdict =
          new Verdict(
              write.getSequence(),
              ++csn,
              outcome,
              detail,
              write.getContentHash(),
              partitions,
              ResultChange.compare(write, outcome, detail));
      executed.add(new LoggedWrite(write, verdict, getReplicaSet.apply(writeIndex)));
    }
    return executed;
  }

  /** Returns whether {@code write} holds this outcome and detail byte for byte. */
  public static boolean repeatsPrediction(Write write, Outcome outcome, byte @Nullable [] detail) {
    return outcome == write.getPredictedOutcome()
        && Arrays.equals(detail, getPredictedDetail(write));
  }

  /** Adds the verdict of the list's write at {@code writeIndex}, which exceeds all earlier ones. */
  public void addExplicitVerdict(
      int writeIndex,
      long csn,
      @Nullable List<String> partitions,
      Outcome outcome,
      byte @Nullable [] detail) {
    writeHeader(writeIndex, csn, partitions, /* isExplicit= */ true);
    output.writeByte(outcome.getCode());
    output.writeBytes(detail == null ? new byte[0] : detail);
  }

  /** Like {@link #addExplicitVerdict}, for a verdict that {@link #repeatsPrediction}. */
  public void addPredictedVerdict(int writeIndex, long csn, @Nullable List<String> partitions) {
    writeHeader(writeIndex, csn, partitions, /* isExplicit= */ false);
  }

  private void writeHeader(
      int writeIndex, long csn, @Nullable List<String> partitions, boolean isExplicit) {
    boolean startsRange = writeIndex != lastWriteIndex + 1 || csn != lastCsn + 1;
    int tag = partitionLists.findTag(partitions);
    output.writeByte(
        (tag << FLAG_BITS) | (startsRange ? STARTS_RANGE : 0) | (isExplicit ? EXPLICIT : 0));
    if (startsRange) {
      output.writeVarint(writeIndex - lastWriteIndex - 1);
      output.writeVarint(csn - lastCsn - 1);
    }
    partitionLists.writeList(output, tag, partitions);
    lastWriteIndex = writeIndex;
    lastCsn = csn;
  }

  /** Returns the CSN of the last verdict, or {@code fromCsn} without one. */
  public long getLastCsn() {
    return lastCsn;
  }

  public byte[] encode() {
    return output.toByteArray();
  }

  private static byte @Nullable [] getPredictedDetail(Write write) {
    return write.getPredictedOutcome() == Outcome.CONFLICT
        ? write.getBindingReason()
        : write.getPredictedResult();
  }

  private static byte @Nullable [] readDetail(ByteReader input) {
    byte[] detail = input.readBytes();
    return detail.length == 0 ? null : detail;
  }
}
