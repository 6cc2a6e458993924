package io.oxbow.commit.execution;

import io.oxbow.commit.execution.records.Slot;
import io.oxbow.commit.execution.records.WorkingSet;
import io.oxbow.commit.hints.HintFormat;
import io.oxbow.engine.record.Execution;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.runtime.ByteReader;
import java.util.Arrays;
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

  private final LoadedHint hint;
  private final WorkingSet records;
  private final CommandWriteRunner runner;
  private final Slot[] slots;
  private final long[] baseVersions;
  private final byte[] @Nullable [] baseValues;

  /** Each key's value after the executions that have been read so far. */
  private final byte[] @Nullable [] currentValues;

  private int executionCount;

  /** Reads {@code freeKeyCount freeKey*} of the {@link HintFormat}. */
  PreparedExecutions(LoadedHint hint, WorkingSet records, CommandWriteRunner runner) {
    this.hint = hint;
    this.records = records;
    this.runner = runner;
    ByteReader input = hint.input();
    slots = new Slot[input.readLength()];
    baseVersions = new long[slots.length];
    baseValues = new byte[slots.length][];
    for (int index = 0; index < slots.length; index++) {
      slots[index] = records.getSlot(RecordKey.wrap(input.readBytes()));
      baseVersions[index] = input.readVarint() + UNKNOWN_VERSION;
      baseValues[index] = baseVersions[index] > 0 ? input.readBytes() : null;
    }
    currentValues = baseValues.clone();
    if (hint.audit() == null) {
      supplyBases();
    }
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

  /** Compares the values that other members take from the hint with this member's own. */
  void auditBases(HintAudit audit) {
    for (int index = 0; index < slots.length; index++) {
      if (baseVersions[index] != UNKNOWN_VERSION
          && !Arrays.equals(records.readNow(slots[index]), baseValues[index])) {
        audit.checkChangedKey(records, slots[index], hint.baseCsn());
      }
    }
  }

  private void supplyBases() {
    records.prefetchBases(Arrays.asList(slots));
    for (int index = 0; index < slots.length; index++) {
      if (baseVersions[index] != UNKNOWN_VERSION) {
        slots[index].hintedBase =
            new Slot.HintedBase(baseVersions[index], baseValues[index], hint.baseCsn());
      }
    }
  }
}
