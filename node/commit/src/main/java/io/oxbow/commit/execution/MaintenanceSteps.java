package io.oxbow.commit.execution;

import io.oxbow.commit.execution.records.Slot;
import io.oxbow.commit.execution.records.WorkingSet;
import io.oxbow.commit.log.CommandFeature;
import io.oxbow.engine.builtin.ImportLedger;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.exception.ExceptionLocation;
import io.oxbow.engine.exception.ExceptionResolution;
import io.oxbow.engine.exception.LockedRetry;
import io.oxbow.engine.record.Execution;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.schedule.Seal;
import io.oxbow.engine.transaction.IndexStep;
import io.oxbow.engine.write.SessionKey;
import io.oxbow.replication.ExceptionRecord;
import io.oxbow.replication.OneWriteSessions;
import io.oxbow.replication.SetRecords;
import io.oxbow.replication.UnpredictedVerdicts;
import io.oxbow.replication.state.Effect;
import io.oxbow.replication.state.VerdictFloor;
import java.util.Arrays;
import java.util.Objects;

/** The sections that the leader submits itself. Each takes one CSN, and gets no verdict. */
final class MaintenanceSteps {
  private MaintenanceSteps() {}

  static void runExpiry(
      WorkingSet records,
      CommandSessions sessions,
      Catalog catalog,
      DecodedSection.Expiry expiry,
      long csn) {
    for (Effect replacement : expiry.replacements()) {
      if (ExceptionResolution.isExceptionOrResolutionKey(replacement.key())) {
        expireException(records, replacement, sessions.getCommandVersion(), csn);
        continue;
      }
      if (ExceptionResolution.isRetryLockKey(replacement.key())) {
        endLockedRetry(records, sessions, catalog, replacement, csn);
        continue;
      }
      String sealedSet = Seal.findReplicaSet(replacement.key());
      if (sealedSet != null) {
        Seal seal = Seal.readFrom(key -> records.readNow(records.getSlot(key)), sealedSet);
        records.write(records.getSlot(replacement.key()), csn, seal.withRequest().encode());
        continue;
      }
      if (replacement.key().equals(ImportLedger.LIVE_INDEX_KEY)) {
        raiseLiveIndex(records, replacement, csn);
        continue;
      }
      if (VerdictFloor.isFloorKey(replacement.key())) {
        raiseFloor(records, replacement, csn);
        continue;
      }
      if (Arrays.equals(replacement.value(), OneWriteSessions.encodeExpiryRequest())) {
        records.write(records.getSlot(replacement.key()), csn, null);
        sessions.expireOneWriteSession(replacement.key(), csn);
        continue;
      }
      records.write(records.getSlot(replacement.key()), csn, replacement.value());
      if (replacement.value() != null) {
        sessions.expireMarks(replacement.key(), csn);
      }
    }
  }

  /** A former leader may have proposed a lower floor, whose runs some stores have dropped. */
  private static void raiseFloor(WorkingSet records, Effect floor, long csn) {
    Slot slot = records.getSlot(floor.key());
    if (VerdictFloor.decode(floor.value()).covers(VerdictFloor.decode(records.readNow(slot)))) {
      records.write(slot, csn, floor.value());
    }
  }

  /** A former leader may have proposed a lower index, whose claim has been deleted. */
  private static void raiseLiveIndex(WorkingSet records, Effect index, long csn) {
    Slot slot = records.getSlot(index.key());
    if (ImportLedger.decodeIndex(index.value()) > ImportLedger.decodeIndex(records.readNow(slot))) {
      records.write(slot, csn, index.value());
    }
  }

  /** Deletes an exception, unless it was reopened after the leader saw {@code resolution}. */
  private static void expireException(
      WorkingSet records, Effect resolution, int commandVersion, long csn) {
    Slot slot = records.getSlot(resolution.key());
    if (Arrays.equals(records.readNow(slot), resolution.value())) {
      records.write(slot, csn, null);
      ExceptionLocation location = SetRecords.toExceptionLocation(resolution.key());
      Slot entry = records.getSlot(location.createExceptionKey());
      byte[] listed = commandVersion >= 3 ? records.readTransiently(entry) : null;
      if (listed != null) {
        keepUnpredictedVerdict(
            records, location.replicaSet(), ExceptionRecord.decode(listed), commandVersion, csn);
      }
      records.write(entry, csn, null);
      Slot previous = records.getSlot(location.createPreviousResolutionKey());
      if (records.readNow(previous) != null) {
        records.write(previous, csn, null);
      }
    }
  }

  private static void keepUnpredictedVerdict(
      WorkingSet records, String replicaSet, ExceptionRecord entry, int commandVersion, long csn) {
    boolean isKept =
        entry.showsVerdict()
            ? UnpredictedVerdicts.isUnpredicted(entry.write(), entry.verdict())
            : CommandFeature.UNVERIFIABLE_COPY_MARKS.isEnabledIn(commandVersion);
    if (isKept && !replicaSet.equals(Catalog.HEADQUARTERS)) {
      UnpredictedVerdicts keys = new UnpredictedVerdicts(replicaSet);
      RecordKey key =
          entry.showsVerdict() ? keys.createKey(entry.write()) : keys.createCopyKey(entry.write());
      records.write(records.getSlot(key), csn, UnpredictedVerdicts.encodeVerdict(entry.verdict()));
    }
  }

  /** {@code retry} has the key of the lock, and the resolution for a call that has committed. */
  private static void endLockedRetry(
      WorkingSet records, CommandSessions sessions, Catalog catalog, Effect retry, long csn) {
    ExceptionResolution resolution = ExceptionResolution.decode(retry.getLiveValue());
    SessionKey session =
        SessionKey.of(resolution.principal(), Objects.requireNonNull(resolution.retrySession()));
    LockedRetry.listFinalEffects(
            catalog,
            key -> records.readNow(records.getSlot(key)),
            SetRecords.toExceptionLocation(retry.key()).replicaSet(),
            resolution,
            sessions.getRecord(sessions.getSession(session)).isCommitted(LockedRetry.CALL_SEQUENCE))
        .forEach((key, value) -> records.write(records.getSlot(key), csn, value));
  }

  /** Returns the catalog after the step. */
  static Catalog runIndexStep(WorkingSet records, Catalog catalog, IndexStep step, long csn) {
    return applyExecution(
        records, catalog, step.execute(catalog, key -> records.readNow(records.getSlot(key))), csn);
  }

  /** Writes the effects of {@code execution} at {@code csn}, and returns the catalog after them. */
  static Catalog applyExecution(
      WorkingSet records, Catalog catalog, Execution execution, long csn) {
    for (int index = 0; index < execution.getEffectCount(); index++) {
      records.write(
          records.getSlot(execution.getEffectKey(index)), csn, execution.getEffectValue(index));
    }
    return catalog.withEffects(execution, csn);
  }
}
