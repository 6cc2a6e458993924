package io.oxbow.replication;

import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.ByteWriter;
import io.oxbow.runtime.Invariants;
import io.oxbow.runtime.MalformedDataException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The verdicts of consecutive writes of one session, stored as one record. The record's key holds
 * the session and {@code lastSequence}. The runs of one session in one partition never overlap. A
 * store's {@code VerdictPack} parses this format too, and must follow a change of it.
 *
 * @param commitTimeMillis when the run was stored, by the leader's clock, for retention
 * @param verdicts one for each sequence of the run; empty once they have expired
 */
public record VerdictRun(
    long firstSequence, long lastSequence, long commitTimeMillis, List<Verdict> verdicts) {
  /** Adds the verdicts' partitions. A run without any is still written as version 1. */
  private static final int VERSION_WITH_PARTITIONS = 2;

  /** Every verdict of such a run has a known change, and none of an earlier version has. */
  private static final int FORMAT_VERSION = 3;

  public boolean isExpired() {
    return verdicts.isEmpty();
  }

  /** Returns the verdict of {@code sequence}, or null if it is outside the run or has expired. */
  public @Nullable Verdict findVerdict(long sequence) {
    long index = sequence - firstSequence;
    return index >= 0 && index < verdicts.size() ? verdicts.get((int) index) : null;
  }

  public static VerdictRun decode(long lastSequence, byte[] value) {
    ByteReader input = new ByteReader(value);
    Reader reader = new Reader(input);
    long firstSequence = reader.nextSequence;
    List<Verdict> verdicts = new ArrayList<>();
    while (input.hasRemaining()) {
      verdicts.add(reader.readVerdict());
    }
    if (firstSequence < 1
        || firstSequence > lastSequence
        || (!verdicts.isEmpty() && verdicts.size() != lastSequence - firstSequence + 1)) {
      throw new MalformedDataException(
          "verdict run of sequences %d to %d holds %d verdicts"
              .formatted(firstSequence, lastSequence, verdicts.size()));
    }
    return new VerdictRun(firstSequence, lastSequence, reader.commitTimeMillis, verdicts);
  }

  /** Reads a run's header, and then one verdict at a time. */
  static final class Reader {
    private final ByteReader input;
    private final PartitionLists partitionLists = new PartitionLists();
    private final boolean hasKnownChanges;
    private final long commitTimeMillis;
    private long nextSequence;
    private long lastCsn;

    Reader(ByteReader input) {
      this.input = input;
      hasKnownChanges = input.readVersion(FORMAT_VERSION, "verdict run") == FORMAT_VERSION;
      nextSequence = input.readVarint();
      commitTimeMillis = input.readVarint();
    }

    Verdict readVerdict() {
      Verdict verdict =
          Verdict.readFrom(input, nextSequence++, lastCsn, partitionLists, hasKnownChanges);
      lastCsn = verdict.csn();
      return verdict;
    }
  }

  /** Encodes a run. Without any verdict added, it encodes an expired one. */
  public static final class Builder {
    private final ByteWriter output;
    private final PartitionLists partitionLists = new PartitionLists();
    private long nextSequence;
    private long lastCsn;
    private boolean isEmpty = true;

    public Builder(long firstSequence, long commitTimeMillis) {
      this(firstSequence, commitTimeMillis, 0);
    }

    /** {@code expectedBytes} sizes the buffer; see {@link Verdict#estimateBytes}. */
    public Builder(long firstSequence, long commitTimeMillis, int expectedBytes) {
      output = new ByteWriter(expectedBytes + expectedBytes / 8 + 64);
      output.writeByte(1);
      output.writeVarint(firstSequence);
      output.writeVarint(commitTimeMillis);
      nextSequence = firstSequence;
    }

    public long getNextSequence() {
      return nextSequence;
    }

    /** Returns whether {@code verdict} has a known change exactly if the earlier ones have. */
    public boolean canAddVerdict(Verdict verdict) {
      return isEmpty || (verdict.change() != null) == (output.getBuffer()[0] == FORMAT_VERSION);
    }

    public void addVerdict(Verdict verdict) {
      if (verdict.sequence() != nextSequence) {
        Invariants.check(false, "sequence %s follows %s", verdict.sequence(), nextSequence - 1);
      }
      if (!canAddVerdict(verdict)) {
        Invariants.check(false, "%s and the run differ in whether they have a change", verdict);
      }
      if (verdict.change() != null) {
        output.getBuffer()[0] = FORMAT_VERSION;
      } else if (verdict.partitions() != null) {
        output.getBuffer()[0] = VERSION_WITH_PARTITIONS;
      }
      isEmpty = false;
      verdict.writeTo(output, lastCsn, partitionLists);
      lastCsn = verdict.csn();
      nextSequence++;
    }

    public byte[] build() {
      return output.toByteArray();
    }
  }
}
