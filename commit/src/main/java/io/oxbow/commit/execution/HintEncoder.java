package io.oxbow.commit.execution;

import io.oxbow.engine.Catalog;
import io.oxbow.engine.ExceptionCause;
import io.oxbow.engine.Execution;
import io.oxbow.runtime.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Serializes one block's speculation in the {@link HintFormat}, on the thread that owns it. */
final class HintEncoder {
  /** For sizing only. */
  private static final int KEY_BYTES_PER_WRITE = 48;

  private static final int EXECUTION_BYTES_PER_WRITE = 192;

  private final WriteRunner runner;
  private final ByteWriter keys;
  private final ByteWriter executions;

  /** The last value in the hint of each key, by the key's index. */
  private final List<byte @Nullable []> lastValues;

  private long maxCommittedVersion;

  /** Encodes those executions of {@code writes} that ran with {@code catalog}. */
  HintEncoder(WriteRunner runner, List<PendingWrite> writes, Catalog catalog) {
    this.runner = runner;
    keys = new ByteWriter(KEY_BYTES_PER_WRITE * writes.size());
    executions = new ByteWriter(EXECUTION_BYTES_PER_WRITE * writes.size());
    lastValues = new ArrayList<>(2 * writes.size());
    for (PendingWrite pending : writes) {
      Execution execution = pending.execution;
      if (execution == null || !catalog.equals(pending.catalog)) {
        executions.writeByte(HintFormat.NO_EXECUTION);
      } else {
        writeExecution(pending, execution);
      }
    }
  }

  /** Returns the highest version of a value that the hint calls committed. */
  long getMaxCommittedVersion() {
    return maxCommittedVersion;
  }

  ByteWriter buildBody(HintAssumptions assumptions) {
    ByteWriter body = new ByteWriter(64 + keys.getLength() + executions.getLength());
    body.writeByte(HintFormat.VERSION);
    assumptions.writeTo(body);
    body.writeVarint(lastValues.size());
    body.writeRaw(keys.getBuffer(), 0, keys.getLength());
    body.writeRaw(executions.getBuffer(), 0, executions.getLength());
    return body;
  }

  private void writeExecution(PendingWrite pending, Execution execution) {
    boolean isAsPredicted = Arrays.equals(pending.predictedResult, execution.getDetail());
    executions.writeByte(
        execution.getOutcome().getCode() | (isAsPredicted ? HintFormat.AS_PREDICTED : 0));
    executions.writeVarint(pending.excessSteps);
    executions.writeVarint(pending.readCount);
    int effectIndex = pending.accessIndex + pending.readCount;
    for (int index = pending.accessIndex; index < effectIndex; index++) {
      writeRead(runner.getAccessedSlot(index), runner.getAccessedValue(index));
    }
    executions.writeVarint(execution.getEffectCount());
    for (int index = 0; index < execution.getEffectCount(); index++) {
      writeEffect(
          pending, runner.getAccessedSlot(effectIndex + index), execution.getEffectValue(index));
    }
    if (!isAsPredicted) {
      writeValue(execution.getDetail());
    }
    executions.writeVarint(execution.getCauses().size());
    for (ExceptionCause cause : execution.getCauses()) {
      String replicaSet = cause.replicaSet();
      executions.writeByte(replicaSet == null ? 0 : 1);
      if (replicaSet != null) {
        executions.writeString(replicaSet);
      }
      executions.writeBytes(cause.reason());
    }
  }

  private void writeRead(Slot slot, byte @Nullable [] value) {
    boolean isFirstUse = slot.hintIndex == Slot.NOT_IN_HINT;
    writeKeyIndex(slot);
    if (!isFirstUse && Arrays.equals(value, lastValues.get(slot.hintIndex))) {
      executions.writeByte(HintFormat.REPEATED);
      return;
    }
    // The base may have been loaded only after this execution assumed its absence.
    boolean isCommitted = slot.hasLocalBase() && Arrays.equals(value, slot.baseValue);
    executions.writeByte(isCommitted ? HintFormat.COMMITTED : HintFormat.SPECULATED);
    writeValue(value);
    if (isCommitted) {
      executions.writeVarint(slot.speculativelyWritten ? 0 : slot.baseVersion);
      maxCommittedVersion = Math.max(maxCommittedVersion, slot.baseVersion);
    }
    lastValues.set(slot.hintIndex, value);
  }

  private void writeEffect(PendingWrite pending, Slot slot, byte @Nullable [] value) {
    int readIndex = 0;
    while (readIndex < pending.readCount
        && !slot.equals(runner.getAccessedSlot(pending.accessIndex + readIndex))) {
      readIndex++;
    }
    executions.writeVarint(readIndex);
    if (readIndex == pending.readCount) {
      writeKeyIndex(slot);
    }
    writeValue(value);
    lastValues.set(slot.hintIndex, value);
  }

  private void writeKeyIndex(Slot slot) {
    executions.writeVarint(slot.hintIndex + 1L);
    if (slot.hintIndex == Slot.NOT_IN_HINT) {
      slot.hintIndex = lastValues.size();
      lastValues.add(null);
      keys.writeBytes(slot.key.getEncoded());
    }
  }

  private void writeValue(byte @Nullable [] value) {
    executions.writeVarint(value == null ? 0 : value.length + 1L);
    if (value != null) {
      executions.writeRaw(value);
    }
  }
}
