package io.oxbow.commit.execution;

import io.oxbow.commit.execution.DecodedSection.Source;
import io.oxbow.commit.execution.records.HintedKeys;
import io.oxbow.commit.hints.HintFormat;
import io.oxbow.commit.hints.HintFormat.RunningMaximum;
import io.oxbow.commit.log.BatchWriter;
import io.oxbow.commit.log.Command;
import io.oxbow.commit.state.SessionRecord;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.write.SessionKey;
import io.oxbow.engine.write.Write;
import io.oxbow.replication.Entry;
import io.oxbow.replication.ResultChange;
import io.oxbow.replication.Verdict;
import io.oxbow.replication.VerdictDeltas;
import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.ByteWriter;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The writes of a hinted block, by their index in it. A write of a component is an element of some
 * arrays, and is parsed only if it must run or is mispredicted. It has the owner of its command.
 */
final class HintedWrites {
  /** What is common to many verdicts of a block. {@code flags} are those of {@link HintFormat}. */
  record Shape(Outcome outcome, int flags, List<String> partitions) {
    boolean hasFlag(int flag) {
      return (flags & flag) != 0;
    }

    /** Equal lists of partitions become the one in {@code lists}, which is quick to compare. */
    static Shape readFrom(ByteReader input, Map<List<String>, List<String>> lists) {
      Outcome outcome = Outcome.fromCode(input.readByte());
      int flags = input.readByte();
      String[] partitions = new String[input.readLength()];
      Arrays.setAll(partitions, _ -> input.readString());
      return new Shape(outcome, flags, lists.computeIfAbsent(List.of(partitions), list -> list));
    }

    void writeTo(ByteWriter output) {
      output.writeByte(outcome.getCode());
      output.writeByte(flags);
      output.writeVarint(partitions.size());
      partitions.forEach(output::writeString);
    }
  }

  private final Command.Section section;
  private final Function<Write, PendingWrite> prepare;
  private final byte[] buffer;
  private final SessionProgress[] sessions;
  private final Shape[] shapes;
  private final @Nullable PendingWrite[] pendingWrites;

  /** {@link ConflictComponents#NONE} for a write that has no element in the following arrays. */
  private final int[] components;

  private final int[] sessionIndexes;
  private final int[] shapeIndexes;
  private final long[] sequences;

  private final long[] acknowledgedSequences;
  private final long[] contentHashes;

  /** Of each write's {@code requires} and {@code detail} in {@link #buffer}; 0 without any. */
  private final int[] requiresOffsets;

  private final int[] detailOffsets;

  /** The stable hashes of the keys that each write changes, and where each write's hashes start. */
  private final long[] effectHashes;

  private final int[] effectStartIndexes;

  /** The block's own entries, once a write that the hint does not carry has been needed. */
  private @Nullable EncodedWrites blockWrites;

  /** Reads the rest of a hint, from {@code sessionCount} on. */
  HintedWrites(
      ByteReader input,
      Command.Section section,
      HintedKeys keys,
      PreparedExecutions executions,
      CommandSessions allSessions,
      Function<Write, PendingWrite> prepare) {
    this.section = section;
    this.prepare = prepare;
    buffer = input.getBuffer();
    sessions = new SessionProgress[input.readLength()];
    Arrays.setAll(sessions, _ -> allSessions.getSession(SessionKey.wrap(input.readBytes())));
    shapes = new Shape[input.readLength()];
    Map<List<String>, List<String>> partitionLists = new HashMap<>();
    Arrays.setAll(shapes, _ -> Shape.readFrom(input, partitionLists));
    effectHashes = new long[input.readLength()];
    int count = input.readLength();
    pendingWrites = new PendingWrite[count];
    components = new int[count];
    sessionIndexes = new int[count];
    shapeIndexes = new int[count];
    sequences = new long[count];
    requiresOffsets = new int[count];
    detailOffsets = new int[count];
    acknowledgedSequences = new long[count];
    contentHashes = new long[count];
    effectStartIndexes = new int[count + 1];
    SummaryMaximums maximums = new SummaryMaximums(sessions.length);
    for (int index = 0; index < count; index++) {
      int kind = (int) input.readVarint();
      effectStartIndexes[index + 1] = effectStartIndexes[index];
      if (kind == HintFormat.WRITE_IN_COMPONENT) {
        readSummary(input, index, keys, maximums);
      } else {
        components[index] = ConflictComponents.NONE;
        readCarriedWrite(input, index);
        if (kind == HintFormat.WRITE_WITH_EXECUTION) {
          executions.adoptExecution(input, getPending(index));
        }
      }
    }
    for (int index = 0; index < count; index++) {
      if (components[index] != ConflictComponents.NONE) {
        contentHashes[index] = input.readLong();
      }
    }
  }

  int getCount() {
    return components.length;
  }

  /** Returns {@link ConflictComponents#NONE} for a write that takes the ordinary path. */
  int getComponent(int index) {
    return components[index];
  }

  SessionProgress getSession(int index) {
    return sessions[sessionIndexes[index]];
  }

  boolean hasSameSession(int index, int otherIndex) {
    return sessionIndexes[index] == sessionIndexes[otherIndex];
  }

  private Shape getShape(int index) {
    return shapes[shapeIndexes[index]];
  }

  /** Returns the write in the form that can be executed. */
  PendingWrite getPending(int index) {
    PendingWrite pending = pendingWrites[index];
    if (pending == null) {
      blockWrites = blockWrites == null ? new EncodedWrites(section, getCount()) : blockWrites;
      pending = prepare.apply(blockWrites.parseWrite(index));
      pendingWrites[index] = pending;
    }
    return pending;
  }

  boolean hasDecodedBlock() {
    return blockWrites != null;
  }

  /** Returns whether the write is new to {@code record}, and all that it requires has committed. */
  boolean followsSession(int index, SessionRecord record) {
    long sequence = sequences[index];
    if (requiresOffsets[index] != 0) {
      ByteReader input = openReader(requiresOffsets[index]);
      for (long distance; (distance = input.readSignedVarint()) != 0; ) {
        if (!record.isCommitted(sequence - distance)) {
          return false;
        }
      }
    }
    return sequence > record.getHighWaterMark();
  }

  /** Passes the hinted verdict of a component's write, at {@code csn}, to {@code recorder}. */
  void recordVerdict(int index, Source source, DecisionRecorder recorder, long csn) {
    byte[] detail = copyDetail(index);
    Shape shape = getShape(index);
    PendingWrite pending =
        shape.hasFlag(HintFormat.WRITE_IS_MISPREDICTED) ? getPending(index) : null;
    ResultChange change =
        pending != null
            ? ResultChange.compare(pending.write, shape.outcome(), detail)
            : shape.hasFlag(HintFormat.WRITE_HAS_RESULT_CHANGE) ? ResultChange.NONE : null;
    Verdict verdict =
        new Verdict(
            sequences[index],
            csn,
            shape.outcome(),
            detail,
            contentHashes[index],
            shape.partitions(),
            change);
    recorder.recordHintedVerdict(source, getSession(index), verdict, acknowledgedSequences[index]);
    if (pending != null) {
      recorder.recordMisprediction(source, pending, verdict);
    }
  }

  /**
   * Adds the verdict of a component's write at {@code csn}, and its changed keys, to the write log.
   */
  void logVerdict(int index, long csn, VerdictDeltas verdicts, BatchWriter writer) {
    Shape shape = getShape(index);
    if (shape.hasFlag(HintFormat.WRITE_REPEATS_PREDICTION)) {
      verdicts.addPredictedVerdict(index, csn, shape.partitions());
    } else {

      verdicts.addExplicitVerdict(
          index, csn, shape.partitions(), shape.outcome(), copyDetail(index));
    }
    for (int effect = effectStartIndexes[index]; effect < effectStartIndexes[index + 1]; effect++) {
      writer.addChange(effectHashes[effect], csn);
    }
  }

  private ByteReader openReader(int offset) {
    return new ByteReader(buffer, offset, buffer.length - offset);
  }

  private byte @Nullable [] copyDetail(int index) {
    return HintFormat.readValue(openReader(detailOffsets[index]));
  }

  private void readSummary(ByteReader input, int index, HintedKeys keys, SummaryMaximums maximums) {
    components[index] = (int) maximums.components.readValue(input);
    int sessionIndex = (int) input.readVarint();
    sessionIndexes[index] = sessionIndex;
    sequences[index] = maximums.sequences[sessionIndex].readValue(input);
    acknowledgedSequences[index] = maximums.acknowledgements[sessionIndex].readValue(input);
    int requiresOffset = input.getPosition();
    while (input.readSignedVarint() != 0) {
      requiresOffsets[index] = requiresOffset;
    }
    for (int count = input.readLength(); count > 0; count--) {
      effectHashes[effectStartIndexes[index + 1]++] =
          keys.getStableHash((int) maximums.effectKeys.readValue(input));
    }
    shapeIndexes[index] = (int) input.readVarint();
    detailOffsets[index] = input.getPosition();
    int detailLength = Math.max(0, (int) input.readVarint() - 1);
    input.skip(detailLength);
    sessions[sessionIndex].expectedVerdictBytes += Verdict.estimateBytes(null) + detailLength;
    if (getShape(index).hasFlag(HintFormat.WRITE_IS_MISPREDICTED)) {
      readCarriedWrite(input, index);
    }
  }

  private void readCarriedWrite(ByteReader input, int index) {
    int length = input.readLength();
    if (length > 0) {
      pendingWrites[index] = prepare.apply(Write.wrap(buffer, input.skip(length), length));
    }
  }

  /** What the distances in the summaries refer to. The arrays are by session. */
  private static final class SummaryMaximums {
    final RunningMaximum components = new RunningMaximum();
    final RunningMaximum effectKeys = new RunningMaximum();
    final RunningMaximum[] sequences;
    final RunningMaximum[] acknowledgements;

    SummaryMaximums(int sessionCount) {
      sequences = new RunningMaximum[sessionCount];
      acknowledgements = new RunningMaximum[sessionCount];
      Arrays.setAll(sequences, _ -> new RunningMaximum());
      Arrays.setAll(acknowledgements, _ -> new RunningMaximum());
    }
  }

  /** The decompressed writes of a block that has a hint, and therefore no malformed write. */
  private static final class EncodedWrites {
    private final byte[] payload;
    private final int[] offsets;
    private final int[] lengths;

    EncodedWrites(Command.Section section, int writeCount) {
      List<Entry> entries = section.decodeEntries();
      payload = entries.getFirst().buffer();
      offsets = new int[writeCount];
      lengths = new int[writeCount];
      int index = 0;
      for (Entry entry : entries) {
        ByteReader input = new ByteReader(payload, entry.offset(), entry.length());
        for (int count = entry.writeCount(); count > 0; count--) {
          lengths[index] = input.readLength();
          offsets[index] = input.skip(lengths[index]);
          index++;
        }
      }
    }

    Write parseWrite(int index) {
      return Write.wrap(payload, offsets[index], lengths[index]);
    }
  }
}
