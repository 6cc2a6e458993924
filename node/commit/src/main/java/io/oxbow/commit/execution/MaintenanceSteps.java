package io.oxbow.commit.execution;

import io.oxbow.engine.Catalog;
import io.oxbow.engine.ExceptionResolution;
import io.oxbow.engine.Execution;
import io.oxbow.engine.IndexStep;
import io.oxbow.replication.SetRecords;
import io.oxbow.replication.state.Effect;
import java.util.Arrays;

/** The sections that the leader submits itself. Each takes one CSN, and gets no verdict. */
final class MaintenanceSteps {
  private MaintenanceSteps() {}

  static void runExpiry(
      WorkingSet records, CommandSessions sessions, DecodedSection.Expiry expiry, long csn) {
    for (Effect replacement : expiry.replacements()) {
      if (ExceptionResolution.isExceptionOrResolutionKey(replacement.key())) {
        expireException(records, replacement, csn);
        continue;
      }
      records.write(records.getSlot(replacement.key()), csn, replacement.value());
      if (replacement.value() != null) {
        sessions.expireMarks(replacement.key(), csn);
      }
    }
  }

  /** Deletes an exception, unless it was reopened after the leader saw {@code resolution}. */
  private static void expireException(WorkingSet records, Effect resolution, long csn) {
    Slot slot = records.getSlot(resolution.key());
    if (Arrays.equals(records.readNow(slot), resolution.value())) {
      records.write(slot, csn, null);
      records.write(records.getSlot(SetRecords.toExceptionKey(resolution.key())), csn, null);
    }
  }

  /** Returns the catalog after the step. */
  static Catalog runIndexStep(WorkingSet records, Catalog catalog, IndexStep step, long csn) {
    Execution execution = step.execute(catalog, key -> records.readNow(records.getSlot(key)));
    for (int index = 0; index < execution.getEffectCount(); index++) {
      records.write(
          records.getSlot(execution.getEffectKey(index)), csn, execution.getEffectValue(index));
    }
    return catalog.withEffects(execution, csn);
  }
}
