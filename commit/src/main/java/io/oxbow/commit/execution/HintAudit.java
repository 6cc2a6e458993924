package io.oxbow.commit.execution;

import io.oxbow.engine.Catalog;
import io.oxbow.engine.Execution;
import io.oxbow.engine.RecordKey;
import io.oxbow.runtime.Invariants;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Verifies the two claims of a hint that members otherwise trust: that each execution follows from
 * its reads, and that the committed values were committed. A difference means that the memory, disk
 * or build of one of the two members is faulty, and stops this one. It has the owner of its
 * command.
 */
final class HintAudit {
  private final String preparerName;
  private final String replicaSet;
  private final long baseCsn;
  private final Map<Slot, byte @Nullable []> committedValues = new LinkedHashMap<>();

  HintAudit(String preparerName, String replicaSet, long baseCsn) {
    this.preparerName = preparerName;
    this.replicaSet = replicaSet;
    this.baseCsn = baseCsn;
  }

  void addCommittedValue(Slot slot, byte @Nullable [] value) {
    committedValues.put(slot, value);
  }

  /** Executes {@code pending} again, on the values that its {@code hinted} execution read. */
  void checkExecution(WriteRunner runner, PendingWrite pending, Catalog catalog, Execution hinted) {
    List<RecordKey> hintedKeys = new ArrayList<>();
    Map<RecordKey, byte @Nullable []> hintedValues = new HashMap<>();
    for (int index = pending.accessIndex;
        index < pending.accessIndex + pending.readCount;
        index++) {
      hintedKeys.add(runner.getAccessedSlot(index).key);
      hintedValues.put(hintedKeys.getLast(), runner.getAccessedValue(index));
    }
    List<RecordKey> readKeys = new ArrayList<>();
    long startSteps = runner.getTotalCostSteps();
    Execution actual =
        runner.evaluateWrite(
            pending.write,
            catalog,
            replicaSet,
            key -> {
              readKeys.add(key);
              return hintedValues.get(key);
            });
    Invariants.check(
        readKeys.equals(hintedKeys)
            && StepBudget.computeExcessSteps(pending.write, runner.getTotalCostSteps() - startSteps)
                == pending.excessSteps
            && listFields(actual).equals(listFields(hinted)),
        "the hint of %s differs from this member's execution of sequence %s of session %s",
        preparerName,
        pending.sequence,
        pending.session.key);
  }

  /** Compares the committed values with this member's own, after the final pass. */
  void checkCommittedValues(WorkingSet records) {
    committedValues.forEach(
        (slot, value) ->
            Invariants.check(
                !records.isUnchangedSince(slot, baseCsn) || Arrays.equals(value, slot.baseValue),
                "the hint of %s differs from this member's value of %s at CSN %s",
                preparerName,
                slot.key,
                baseCsn));
  }

  private static List<@Nullable Object> listFields(Execution execution) {
    List<@Nullable Object> fields = new ArrayList<>();
    fields.add(execution.getOutcome());
    fields.add(wrapBytes(execution.getDetail()));
    for (int index = 0; index < execution.getEffectCount(); index++) {
      fields.add(execution.getEffectKey(index));
      fields.add(wrapBytes(execution.getEffectValue(index)));
    }
    for (var cause : execution.getCauses()) {
      fields.add(cause.replicaSet());
      fields.add(wrapBytes(cause.reason()));
    }
    return fields;
  }

  private static @Nullable ByteBuffer wrapBytes(byte @Nullable [] bytes) {
    return bytes == null ? null : ByteBuffer.wrap(bytes);
  }
}
