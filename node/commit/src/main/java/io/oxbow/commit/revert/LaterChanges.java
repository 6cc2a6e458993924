package io.oxbow.commit.revert;

import io.oxbow.commit.log.HistoryIndex;
import io.oxbow.commit.log.WriteLog;
import io.oxbow.commit.log.WriteLogReader;
import io.oxbow.engine.builtin.RevertProcedures;
import io.oxbow.engine.builtin.RevertRecords;
import io.oxbow.engine.builtin.RevertStep;
import io.oxbow.engine.record.Execution;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.replication.LoggedWrite;
import io.oxbow.replication.state.Effect;
import io.oxbow.replication.state.StateView;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongPredicate;

/**
 * Finds later writes of the records that a revert would restore. Values do not show that a pallet
 * has left its location and returned, and the revert itself sees only the writes after its plan. It
 * blocks.
 */
final class LaterChanges {
  private final WriteLog log;
  private final WriteLogReader reader;
  private final StateView view;
  private final LongPredicate isRevertedByPlan;

  /** For each key, a CSN from which on no write stays in effect. It saves repeated searches. */
  private final Map<RecordKey, Long> checkedFromCsns = new HashMap<>();

  LaterChanges(WriteLog log, StateView view, LongPredicate isRevertedByPlan) {
    this.log = log;
    this.view = view;
    this.isRevertedByPlan = isRevertedByPlan;
    reader = new WriteLogReader(log);
  }

  /**
   * Makes {@code revert} a conflict if a write after {@code afterCsn} has changed one of its
   * records, and stays in effect. Returns whether it did.
   */
  boolean rejectIfChanged(PlannedRevert revert, long afterCsn) {
    RevertStep step = Objects.requireNonNull(revert.step);
    for (RecordKey key : step.restoredKeys()) {
      long changedAtCsn = findChange(key, afterCsn);
      if (changedAtCsn != 0 && !step.records().isDone(view::readValue)) {
        revert.recordRejection(
            Objects.requireNonNull(
                Execution.createConflict(
                        "record_changed",
                        "%s in %s has changed since CSN %d"
                            .formatted(key.getKey(), key.getPartition(), revert.csn),
                        RevertStep.describeKey(key))
                    .getReason()));
        revert.changedAtCsn = changedAtCsn;
        return true;
      }
    }
    return false;
  }

  /** Returns the CSN of the newest such write, or 0. */
  private long findChange(RecordKey key, long afterCsn) {
    Effect record = view.get(key);
    if (record == null || record.version() <= afterCsn) {
      return 0;
    }
    long beforeCsn = checkedFromCsns.getOrDefault(key, record.version() + 1);
    for (long csn : HistoryIndex.findCsns(log, key, afterCsn, beforeCsn, Integer.MAX_VALUE)) {
      if (staysInEffect(csn)) {
        return csn;
      }
      checkedFromCsns.put(key, csn);
    }
    return 0;
  }

  private boolean staysInEffect(long csn) {
    if (isRevertedByPlan.test(csn) || new RevertRecords(csn, 0).isDone(view::readValue)) {
      return false;
    }
    LoggedWrite logged = reader.findWrite(csn);
    return logged == null || !RevertProcedures.isPhase(logged.write());
  }
}
