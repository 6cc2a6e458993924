package io.oxbow.commit.execution;

import io.oxbow.commit.execution.records.Slot;
import io.oxbow.commit.execution.records.WorkingSet;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.replication.state.Effect;
import io.oxbow.runtime.Invariants;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeSet;

/**
 * Verifies what members otherwise trust in a hint. A difference means that the memory, disk or
 * build of one of the two members is faulty, and stops this one.
 */
public record HintAudit(String preparerName) {
  /** Checks that a key which lacks the hint's version has changed since {@code baseCsn}. */
  void checkChangedKey(WorkingSet records, Slot slot, long baseCsn) {
    Invariants.check(
        !records.isUnchangedSince(slot, baseCsn),
        "the hint of %s differs from this member's value of %s at CSN %s",
        preparerName,
        slot.key,
        baseCsn);
  }

  /** Compares all records that a command writes with its hints and without, verdicts included. */
  void checkEffects(Map<RecordKey, Effect> hinted, Map<RecordKey, Effect> executed) {
    TreeSet<RecordKey> keys = new TreeSet<>(hinted.keySet());
    keys.addAll(executed.keySet());
    for (RecordKey key : keys) {
      Effect left = hinted.get(key);
      Effect right = executed.get(key);
      Invariants.check(
          left != null
              && right != null
              && left.version() == right.version()
              && Arrays.equals(left.value(), right.value()),
          "the hint of %s differs from this member's execution in %s",
          preparerName,
          key);
    }
  }
}
