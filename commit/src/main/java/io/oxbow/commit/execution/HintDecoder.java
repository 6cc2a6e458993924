package io.oxbow.commit.execution;

import io.oxbow.engine.Catalog;
import io.oxbow.engine.ExceptionCause;
import io.oxbow.engine.Execution;
import io.oxbow.engine.Outcome;
import io.oxbow.engine.RecordKey;
import io.oxbow.runtime.ByteReader;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Gives a block's writes the executions of its hint, as if this member had speculated them. It
 * validates nothing: {@link WriteRunner} compares their reads in every pass. It runs on the thread
 * that owns the command.
 */
final class HintDecoder {
  private final ByteReader input;
  private final long baseCsn;
  private final WorkingSet records;
  private final WriteRunner runner;
  private final @Nullable HintAudit audit;

  /** Each key's slot and its last value in the hint, by the key's index. */
  private final Slot[] slots;

  private final byte[] @Nullable [] lastValues;
  private int usedKeyCount;

  /** Reads the keys from {@code input}, a {@link HintFormat} body after its assumptions. */
  HintDecoder(
      ByteReader input,
      long baseCsn,
      WorkingSet records,
      WriteRunner runner,
      @Nullable HintAudit audit) {
    this.input = input;
    this.baseCsn = baseCsn;
    this.records = records;
    this.runner = runner;
    this.audit = audit;
    slots = new Slot[input.readLength()];
    for (int index = 0; index < slots.length; index++) {
      slots[index] = records.getSlot(RecordKey.wrap(input.readBytes()));
    }
    lastValues = new byte[slots.length][];
    records.loadCachedBases(slots);
  }

  void readExecutions(List<PendingWrite> writes, Catalog catalog) {
    for (PendingWrite pending : writes) {
      int outcomeCode = input.readByte();
      if (outcomeCode != HintFormat.NO_EXECUTION) {
        readExecution(pending, catalog, outcomeCode);
      }
    }
  }

  private void readExecution(PendingWrite pending, Catalog catalog, int outcomeCode) {
    long excessSteps = input.readVarint();
    runner.startExecution(pending);
    int readCount = input.readLength();
    for (int index = 0; index < readCount; index++) {
      readAccess();
    }
    RecordKey[] keys = new RecordKey[input.readLength()];
    byte[][] values = new byte[keys.length][];
    for (int index = 0; index < keys.length; index++) {
      int readIndex = (int) input.readVarint();
      Slot slot =
          readIndex < readCount
              ? runner.getAccessedSlot(pending.accessIndex + readIndex)
              : readSlot();
      keys[index] = slot.key;
      values[index] = readValue(null);
      lastValues[slot.hintIndex] = values[index];
      runner.recordAccess(slot, values[index]);
    }
    Outcome outcome = Outcome.fromCode(outcomeCode & ~HintFormat.AS_PREDICTED);
    byte[] detail =
        (outcomeCode & HintFormat.AS_PREDICTED) != 0 ? pending.predictedResult : readValue(null);
    Execution execution = new Execution(outcome, detail, keys, values);
    for (int count = input.readLength(); count > 0; count--) {
      String replicaSet = input.readByte() == 0 ? null : input.readString();
      execution = execution.withCause(new ExceptionCause(replicaSet, input.readBytes()));
    }
    runner.finishExecution(pending, catalog, execution, excessSteps);
    if (audit != null) {
      audit.checkExecution(runner, pending, catalog, execution);
    }
  }

  private void readAccess() {
    Slot slot = readSlot();
    int kind = input.readByte();
    if (kind != HintFormat.REPEATED) {
      lastValues[slot.hintIndex] = readValue(slot.baseValue);
    }
    byte[] value = lastValues[slot.hintIndex];
    if (kind == HintFormat.COMMITTED) {
      long version = input.readVarint();
      if (audit == null) {
        records.offerBase(slot, value, version, baseCsn);
      } else {
        audit.addCommittedValue(slot, value);
      }
    }
    runner.recordAccess(slot, value);
  }

  private Slot readSlot() {
    int code = (int) input.readVarint();
    int index = code == 0 ? usedKeyCount++ : code - 1;
    slots[index].hintIndex = index;
    return slots[index];
  }

  /** Returns {@code candidate} itself if it is equal, so that later comparisons read no bytes. */
  private byte @Nullable [] readValue(byte @Nullable [] candidate) {
    int length = (int) input.readVarint() - 1;
    if (length < 0) {
      return null;
    }
    int start = input.skip(length);
    byte[] body = input.getBuffer();
    return candidate != null
            && Arrays.equals(body, start, start + length, candidate, 0, candidate.length)
        ? candidate
        : Arrays.copyOfRange(body, start, start + length);
  }
}
