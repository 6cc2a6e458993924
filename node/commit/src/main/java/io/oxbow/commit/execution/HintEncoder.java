package io.oxbow.commit.execution;

import io.oxbow.commit.execution.ConflictComponents.KeyHistory;
import io.oxbow.engine.Catalog;
import io.oxbow.engine.Execution;
import io.oxbow.engine.RecordKey;
import io.oxbow.runtime.ByteWriter;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Serializes one block's speculation in the {@link HintFormat}, on the thread that owns it. */
final class HintEncoder {
  /** For sizing only. */
  private static final int KEY_BYTES_PER_WRITE = 160;

  private static final int RESULT_BYTES_PER_WRITE = 64;

  private static final class SessionEntry {
    final int index;
    long lastSequence;

    SessionEntry(int index) {
      this.index = index;
    }
  }

  private final CommandWriteRunner runner;
  private final int writeCount;
  private final ConflictComponents components;
  private final ByteWriter keys;
  private final ByteWriter results;
  private final Map<SessionProgress, SessionEntry> sessions = new LinkedHashMap<>();
  private final Map<HintedWrite.Shape, Integer> shapeIndexes = new LinkedHashMap<>();

  /** For each write and key of the block, its index among those that the hint includes. */
  private final int[] hintedWriteIndexes;

  private final int[] hintedKeyIndexes;
  private int keyCount;
  private int effectCount;
  private long maxChargeBytes;
  private long maxCommittedVersion;

  /** Encodes those executions of {@code writes} that ran with {@code catalog}. */
  HintEncoder(
      CommandWriteRunner runner,
      List<PendingWrite> writes,
      Catalog catalog,
      Predicate<RecordKey> isShared) {
    this.runner = runner;
    writeCount = writes.size();
    components = new ConflictComponents(runner, writes, catalog, isShared);
    keys = new ByteWriter(KEY_BYTES_PER_WRITE * writeCount);
    results = new ByteWriter(RESULT_BYTES_PER_WRITE * writeCount);
    hintedWriteIndexes = new int[writeCount];
    for (int index = 0, count = 0; index < writeCount; index++) {
      hintedWriteIndexes[index] = count;
      count += components.getComponent(index) == ConflictComponents.NONE ? 0 : 1;
    }
    hintedKeyIndexes = new int[components.keys.size()];
    for (KeyHistory key : components.keys) {
      if (components.getComponent(key.firstWriteIndex) != ConflictComponents.NONE) {
        hintedKeyIndexes[key.slot.hintIndex] = keyCount++;
        writeKey(key);
      }
    }
    for (int index = 0; index < writeCount; index++) {
      results.writeVarint(components.getComponent(index) + 1L);
      if (components.getComponent(index) != ConflictComponents.NONE) {
        writeResult(writes.get(index));
      }
    }
  }

  /** Returns the highest version of a value that the hint calls committed. */
  long getMaxCommittedVersion() {
    return maxCommittedVersion;
  }

  ByteWriter buildBody(HintAssumptions assumptions) {
    ByteWriter body = new ByteWriter(4096 + keys.getLength() + results.getLength());
    body.writeByte(HintFormat.VERSION);
    assumptions.writeTo(body);
    body.writeVarint(writeCount);
    body.writeVarint(maxChargeBytes);
    body.writeVarint(components.getComponentCount());
    body.writeVarint(effectCount);
    body.writeVarint(sessions.size());
    sessions.keySet().forEach(session -> body.writeBytes(session.key.getEncoded()));
    body.writeVarint(shapeIndexes.size());
    shapeIndexes.keySet().forEach(shape -> writeShape(body, shape));
    body.writeVarint(keyCount);
    body.writeRaw(keys.getBuffer(), 0, keys.getLength());
    body.writeRaw(results.getBuffer(), 0, results.getLength());
    return body;
  }

  private void writeKey(KeyHistory key) {
    Slot slot = key.slot;
    // The base may have been loaded only after the pass assumed its absence.
    boolean isCommitted =
        key.isRead
            && slot.hasLocalBase()
            && Arrays.equals(key.firstValue, slot.baseValue)
            && (slot.baseValue == null || slot.baseVersion != 0);
    boolean isSpeculated = key.isRead && !isCommitted;
    keys.writeBytes(slot.key.getEncoded());
    keys.writeVarint(components.getComponent(key.firstWriteIndex));
    keys.writeByte(
        (key.isRead ? HintFormat.KEY_IS_READ : 0)
            | (isSpeculated ? HintFormat.KEY_IS_SPECULATED : 0)
            | (key.isShared ? HintFormat.KEY_IS_SHARED : 0));
    if (isSpeculated) {
      writeValue(keys, key.firstValue);
    } else {
      keys.writeVarint(isCommitted && slot.baseValue != null ? slot.baseVersion : 0);
    }
    if (isCommitted) {
      maxCommittedVersion = Math.max(maxCommittedVersion, slot.baseVersion);
    }
    if (key.lastWriterIndex == ConflictComponents.NONE) {
      keys.writeVarint(0);
    } else {
      keys.writeVarint(hintedWriteIndexes[key.lastWriterIndex] + 1L);
      writeValue(keys, key.lastValue);
    }
  }

  private void writeResult(PendingWrite pending) {
    Execution execution = Objects.requireNonNull(pending.execution);
    SessionEntry session =
        sessions.computeIfAbsent(pending.session, _ -> new SessionEntry(sessions.size()));
    results.writeVarint(session.index);
    results.writeSignedVarint(pending.sequence - session.lastSequence);
    session.lastSequence = pending.sequence;
    results.writeVarint(pending.acknowledgedSequence);
    results.writeLong(pending.contentHash);
    results.writeVarint(pending.requires.length);
    for (long required : pending.requires) {
      results.writeSignedVarint(pending.sequence - required);
    }
    results.writeVarint(
        shapeIndexes.computeIfAbsent(createShape(pending, execution), _ -> shapeIndexes.size()));
    writeValue(results, execution.getDetail());
    results.writeVarint(execution.getEffectCount());
    effectCount += execution.getEffectCount();
    int effectIndex = pending.accessIndex + pending.readCount;
    for (int index = effectIndex; index < effectIndex + execution.getEffectCount(); index++) {
      results.writeVarint(hintedKeyIndexes[runner.getAccessedSlot(index).hintIndex]);
    }
    maxChargeBytes += runner.getMaxChargeBytes(pending, execution);
  }

  private static HintedWrite.Shape createShape(PendingWrite pending, Execution execution) {
    boolean isPredicted = pending.isPredictedSuccess(execution.getOutcome(), execution.getDetail());
    int flags =
        (isPredicted ? HintFormat.WRITE_IS_PREDICTED_SUCCESS : 0)
            | (pending.mispredicted ? HintFormat.WRITE_IS_MISPREDICTED : 0);
    return new HintedWrite.Shape(execution.getOutcome(), flags, pending.partitions);
  }

  private static void writeShape(ByteWriter output, HintedWrite.Shape shape) {
    output.writeByte(shape.outcome().getCode());
    output.writeByte(shape.flags());
    List<String> partitions = shape.partitions();
    output.writeVarint(partitions == null ? 0 : partitions.size() + 1L);
    if (partitions != null) {
      partitions.forEach(output::writeString);
    }
  }

  private static void writeValue(ByteWriter output, byte @Nullable [] value) {
    output.writeVarint(value == null ? 0 : value.length + 1L);
    if (value != null) {
      output.writeRaw(value);
    }
  }
}
