package io.oxbow.commit.execution;

import io.oxbow.commit.execution.records.Slot;
import io.oxbow.commit.execution.records.WorkingSet;
import io.oxbow.commit.hints.HintFormat;
import io.oxbow.engine.record.Execution;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.runtime.ByteReader;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The part of a hint that is outside its components: the keys that those writes access, with the
 * committed values that the preparer read, and the writes' executions. {@link CommandWriteRunner}
 * validates such an execution as it does one of this member's speculation, so only a write whose
 * reads have changed runs again, and it needs no read of the store for those keys.
 */
final class PreparedExecutions {
  /** The version of a key whose committed value the preparer did not read. */
  private static final long UNKNOWN_VERSION = -1;

  /** A {@code freeKey} of the {@link HintFormat}. */
  @SuppressWarnings("ArrayRecordComponent")
  record FreeKey(RecordKey key, long baseVersion, byte @Nullable [] baseValue) {
    static FreeKey readFrom(ByteReader input) {
      RecordKey key = RecordKey.wrap(input.readBytes());
      long version = input.readVarint() + UNKNOWN_VERSION;
      return new FreeKey(key, version, version > 0 ? input.readBytes() : null);
    }

    boolean hasCommittedBase() {
      return baseVersion != UNKNOWN_VERSION;
    }
  }

  private final LoadedHint hint;

  /** The index of the first free key in the hint's confirmation. */
  private final int firstKeyIndex;

  private final WorkingSet records;
  private final CommandWriteRunner runner;
  private final Slot[] slots;
  private final long[] baseVersions;
  private final byte[] @Nullable [] baseValues;

  /** Each key's value after the executions that have been read so far. */
  private final byte[] @Nullable [] currentValues;

  private int executionCount;

  /** Reads {@code freeKeyCount freeKey*} of the {@link HintFormat}. */
  PreparedExecutions(
      LoadedHint hint, int firstKeyIndex, WorkingSet records, CommandWriteRunner runner) {
    this.hint = hint;
    this.firstKeyIndex = firstKeyIndex;
    this.records = records;
    this.runner = runner;
    ByteReader input = hint.input();
    slots = new Slot[input.readLength()];
    baseVersions = new long[slots.length];
    baseValues = new byte[slots.length][];
    for (int index = 0; index < slots.length; index++) {
      FreeKey free = FreeKey.readFrom(input);
      slots[index] = records.getSlot(free.key());
      baseVersions[index] = free.baseVersion();
      baseValues[index] = free.baseValue();
    }
    currentValues = baseValues.clone();
    supplyBases();
  }

  int getExecutionCount() {
    return executionCount;
  }

  /** Reads an {@code execution}, and makes it the latest one of {@code pending}. */
  void adoptExecution(ByteReader input, PendingWrite pending) {
    executionCount++;
    Outcome outcome = Outcome.fromCode(input.readByte());
    byte[] detail = HintFormat.readValue(input);
    runner.startExecution(pending);
    for (int count = input.readLength(); count > 0; count--) {
      int reference = (int) input.readVarint();
      int index = reference >>> 1;
      if ((reference & 1) != 0) {
        currentValues[index] = HintFormat.readValue(input);
      }
      runner.recordAccess(slots[index], currentValues[index]);
    }
    RecordKey[] keys = new RecordKey[input.readLength()];
    byte[][] values = new byte[keys.length][];
    for (int effectIndex = 0; effectIndex < keys.length; effectIndex++) {
      int index = (int) input.readVarint();
      currentValues[index] = HintFormat.readValue(input);
      keys[effectIndex] = slots[index].key;
      values[effectIndex] = currentValues[index];
    }
    runner.finishExecution(
        pending, hint.catalog(), new Execution(outcome, detail, keys, values), 0);
  }

  /** Adds the slots whose bases this member must read itself. */
  void collectUnconfirmedSlots(List<Slot> unconfirmedSlots) {
    for (int index = 0; index < slots.length; index++) {
      if (isUnconfirmed(index)) {
        unconfirmedSlots.add(slots[index]);
      }
    }
  }

  /** Returns a key whose base contradicts this member's record, after the command's last pass. */
  @Nullable RecordKey findContradictedKey() {
    for (int index = 0; index < slots.length; index++) {
      if (isUnconfirmed(index)
          && records.isUnchangedSince(slots[index], baseVersions[index], hint.baseCsn())
          && !Arrays.equals(slots[index].baseValue, baseValues[index])) {
        return slots[index].key;
      }
    }
    return null;
  }

  private boolean isUnconfirmed(int index) {
    return baseVersions[index] != UNKNOWN_VERSION && !hint.isConfirmed(firstKeyIndex + index);
  }

  private void supplyBases() {
    records.prefetchBases(Arrays.asList(slots));
    for (int index = 0; index < slots.length; index++) {
      if (baseVersions[index] != UNKNOWN_VERSION && !isUnconfirmed(index)) {
        slots[index].hintedBase =
            new Slot.HintedBase(baseVersions[index], baseValues[index], hint.getConfirmedCsn());
      }
    }
  }
}
