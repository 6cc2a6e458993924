package io.oxbow.commit.execution;

import io.oxbow.commit.execution.DecodedSection.StampedWrites;
import io.oxbow.commit.execution.HintedKey.ValueRange;
import io.oxbow.engine.KeySlice;
import io.oxbow.engine.Outcome;
import io.oxbow.engine.SessionKey;
import io.oxbow.engine.Write;
import io.oxbow.replication.Entry;
import io.oxbow.runtime.ByteReader;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Joins a hint in the {@link HintFormat} with its block's entries. It validates nothing; {@link
 * HintedBlock} does, in every pass. It runs on the thread that owns the command.
 */
final class HintDecoder {
  private static final long[] NO_REQUIRES = {};

  private final ByteReader input;
  private final SessionProgress[] sessions;
  private final long[] lastSequences;
  private final HintedWrite.Shape[] shapes;
  private final int[] effectKeyIndexes;
  private final HintedBlock block;
  private int effectCount;

  /** Reads all of {@code hint} but its writes. The block's entries are in {@code payload}. */
  HintDecoder(LoadedHint hint, byte[] payload, WorkingSet records, CommandSessions allSessions) {
    input = hint.input();
    long maxChargeBytes = input.readVarint();
    int componentCount = (int) input.readVarint();
    effectKeyIndexes = new int[(int) input.readVarint()];
    sessions = new SessionProgress[input.readLength()];
    lastSequences = new long[sessions.length];
    for (int index = 0; index < sessions.length; index++) {
      sessions[index] = allSessions.getSession(SessionKey.wrap(input.readBytes()));
    }
    shapes = new HintedWrite.Shape[input.readLength()];
    for (int index = 0; index < shapes.length; index++) {
      shapes[index] = readShape();
    }
    HintedKey[] keys = new HintedKey[input.readLength()];
    for (int index = 0; index < keys.length; index++) {
      keys[index] = readKey();
    }
    block =
        new HintedBlock(
            hint, records, payload, maxChargeBytes, componentCount, keys, effectKeyIndexes);
  }

  HintedBlock getBlock() {
    return block;
  }

  /** Reads the writes of the next entry. {@code prepare} takes those that the hint leaves out. */
  StampedWrites readEntry(Entry entry, Function<Write, PendingWrite> prepare) {
    ByteReader bytes = new ByteReader(entry.buffer(), entry.offset(), entry.length());
    List<CommandWrite> writes = new ArrayList<>(entry.writeCount());
    for (int index = 0; index < entry.writeCount(); index++) {
      int component = (int) input.readVarint() - 1;
      if (component < 0) {
        int length = bytes.readLength();
        writes.add(prepare.apply(Write.wrap(entry.buffer(), bytes.skip(length), length)));
      } else {
        HintedWrite write = readWrite(component);
        write.locateBytes(bytes);
        block.writes.add(write);
        writes.add(write);
      }
    }
    return new StampedWrites(entry.originId(), entry.timestamp(), writes);
  }

  private HintedWrite.Shape readShape() {
    Outcome outcome = Outcome.fromCode(input.readByte());
    int flags = input.readByte();
    int partitionCount = (int) input.readVarint() - 1;
    List<String> partitions = new ArrayList<>();
    while (partitions.size() < partitionCount) {
      partitions.add(input.readString());
    }
    return new HintedWrite.Shape(
        outcome, flags, partitionCount < 0 ? null : List.copyOf(partitions));
  }

  private HintedKey readKey() {
    int length = input.readLength();
    KeySlice slice = KeySlice.of(input.getBuffer(), input.skip(length), length);
    int component = (int) input.readVarint();
    int flags = input.readByte();
    boolean isSpeculated = (flags & HintFormat.KEY_IS_SPECULATED) != 0;
    long baseVersion = isSpeculated ? 0 : input.readVarint();
    ValueRange baseValue = isSpeculated ? skipValue() : ValueRange.ABSENT;
    int lastWriterIndex = (int) input.readVarint() - 1;
    ValueRange lastValue = lastWriterIndex < 0 ? ValueRange.ABSENT : skipValue();
    return new HintedKey(
        slice, component, flags, baseVersion, baseValue, lastWriterIndex, lastValue);
  }

  private ValueRange skipValue() {
    int length = (int) input.readVarint() - 1;
    return length < 0 ? ValueRange.ABSENT : new ValueRange(input.skip(length), length);
  }

  private HintedWrite readWrite(int component) {
    int sessionIndex = (int) input.readVarint();
    long sequence = lastSequences[sessionIndex] + input.readSignedVarint();
    lastSequences[sessionIndex] = sequence;
    long acknowledgedSequence = input.readVarint();
    long contentHash = input.readLong();
    int requiredCount = input.readLength();
    long[] requires = requiredCount == 0 ? NO_REQUIRES : new long[requiredCount];
    for (int index = 0; index < requiredCount; index++) {
      requires[index] = sequence - input.readSignedVarint();
    }
    HintedWrite write =
        new HintedWrite(
            block,
            component,
            sessions[sessionIndex],
            sequence,
            acknowledgedSequence,
            contentHash,
            requires,
            shapes[(int) input.readVarint()],
            readValue());
    write.firstEffectIndex = effectCount;
    for (int count = input.readLength(); count > 0; count--) {
      effectKeyIndexes[effectCount++] = (int) input.readVarint();
    }
    write.endEffectIndex = effectCount;
    return write;
  }

  private byte @Nullable [] readValue() {
    int length = (int) input.readVarint() - 1;
    return length < 0 ? null : input.readRaw(length);
  }
}
