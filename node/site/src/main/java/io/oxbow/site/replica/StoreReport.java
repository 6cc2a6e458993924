package io.oxbow.site.replica;

import com.google.protobuf.ByteString;
import io.oxbow.engine.RecordKey;
import io.oxbow.engine.SessionKey;
import io.oxbow.engine.value.ValueNode;
import io.oxbow.replication.CatalogChanges;
import io.oxbow.replication.ExceptionRecord;
import io.oxbow.replication.KnownRestores;
import io.oxbow.replication.RecoveryNotes;
import io.oxbow.replication.ScheduledRuns;
import io.oxbow.replication.SetRecords;
import io.oxbow.replication.VerdictRun;
import io.oxbow.replication.state.Effect;
import io.oxbow.replication.state.StateView;
import io.oxbow.replication.wire.FormerCsn;
import io.oxbow.replication.wire.ReportedWrite;
import io.oxbow.replication.wire.ReportedWrites;
import io.oxbow.replication.wire.SessionEnd;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The part of a {@link ReportScan} that comes from the committed state alone: when the catalog
 * changed, which scheduled calls ran, which duplicates were listed, where retired sites' writes
 * ran, and how far each session got. It has the owner of its scan.
 */
final class StoreReport {
  private final StateView state;
  private final SetRecords set;
  private final KnownRestores knownRestores;
  private final LongPredicate isLost;
  private final ScheduledRuns runs;
  private final RecordKey positionPrefix;

  /** The key after which each listing continues, or null once it has ended. */
  private @Nullable RecordKey lastRunKey;

  private @Nullable RecordKey lastPositionKey;
  private @Nullable RecordKey lastExceptionKey;
  private @Nullable RecordKey lastVerdictKey;
  private boolean hasListedCatalog;

  StoreReport(StateView state, SetRecords set, KnownRestores knownRestores, LongPredicate isLost) {
    this.knownRestores = knownRestores;
    this.state = state;
    this.set = set;
    this.isLost = isLost;
    runs = new ScheduledRuns(set.getReplicaSet());
    lastRunKey = runs.getPrefix();
    positionPrefix = new RecoveryNotes(set.getReplicaSet()).getPositionPrefix();
    lastPositionKey = positionPrefix;
    lastExceptionKey = set.getExceptionPrefix();
    lastVerdictKey = set.getVerdictPrefix();
  }

  boolean isFinished() {
    return lastVerdictKey == null;
  }

  /** Adds the next item to {@code chunk} if it is lost, and returns the bytes that it has read. */
  long readItem(ReportedWrites.Builder chunk) {
    if (!hasListedCatalog) {
      hasListedCatalog = true;
      chunk.addAllCatalogChanges(CatalogChanges.readChanges(state, isLost));
      chunk.addAllCatalogChanges(CatalogChanges.readIndexRegistrations(state, isLost));
      if (!knownRestores.restores().isEmpty()) {
        chunk.addCatalogChanges(knownRestores.createCatalogChange());
      }
      return 0;
    }
    if (lastExceptionKey != null) {
      return readExceptionRecord(chunk, lastExceptionKey);
    }
    if (lastPositionKey != null) {
      return readPosition(chunk, lastPositionKey);
    }
    return lastRunKey != null
        ? readScheduledRun(chunk, lastRunKey)
        : readSessionEnd(chunk, Objects.requireNonNull(lastVerdictKey));
  }

  /** Reads the exceptions and then the former CSNs, which follow them in the key order. */
  private long readExceptionRecord(ReportedWrites.Builder chunk, RecordKey afterKey) {
    RecordKey formerPrefix = set.createFormerCsnPrefix();
    boolean isFormerCsn = afterKey.startsWith(formerPrefix);
    List<Effect> next =
        state.scan(isFormerCsn ? formerPrefix : set.getExceptionPrefix(), afterKey, 1);
    if (next.isEmpty()) {
      lastExceptionKey = isFormerCsn ? null : formerPrefix;
      return 0;
    }
    Effect record = next.getFirst();
    lastExceptionKey = record.key();
    if (isLost.test(record.version())) {
      String id =
          isFormerCsn
              ? ValueNode.decode("id", record.getLiveValue()).getString()
              : reportException(chunk, record);
      chunk.addFormerCsns(
          FormerCsn.newBuilder().setCsn(SetRecords.getKeyNumber(record.key())).setExceptionId(id));
    }
    return record.getSizeBytes();
  }

  /**
   * Returns the exception's id. A duplicate has no verdict of its own, so only its exception shows
   * that it was lost.
   */
  private static String reportException(ReportedWrites.Builder chunk, Effect record) {
    ExceptionRecord exception = ExceptionRecord.decode(record.getLiveValue());
    if (exception.isOfDuplicate(record.version())) {
      chunk.addWrites(
          ReportedWrite.newBuilder()
              .setWrite(ByteString.copyFrom(exception.write().getEncoded()))
              .setOrderCsn(record.version())
              .setListedCsn(SetRecords.getKeyNumber(record.key())));
    }
    return exception.computeId();
  }

  private long readScheduledRun(ReportedWrites.Builder chunk, RecordKey afterKey) {
    Effect record =
        readNextRecord(
            runs.getPrefix(),
            afterKey,
            Effect::version,
            run -> chunk.addScheduledRuns(ScheduledRuns.decodeRun(run)));
    lastRunKey = record == null ? null : record.key();
    return record == null ? 0 : record.getSizeBytes();
  }

  private long readPosition(ReportedWrites.Builder chunk, RecordKey afterKey) {
    // A note that a later recovery retained has a newer version than the CSN that it names.
    Effect record =
        readNextRecord(
            positionPrefix,
            afterKey,
            note -> SetRecords.getKeyNumber(note.key()),
            note -> chunk.addPositions(RecoveryNotes.decodeNote(note)));
    lastPositionKey = record == null ? null : record.key();
    return record == null ? 0 : record.getSizeBytes();
  }

  /**
   * Returns the record after {@code afterKey}, and gives {@code onLost} the value of a lost one.
   */
  private @Nullable Effect readNextRecord(
      RecordKey prefix,
      RecordKey afterKey,
      ToLongFunction<Effect> getCsn,
      Consumer<byte[]> onLost) {
    List<Effect> next = state.scan(prefix, afterKey, 1);
    if (next.isEmpty()) {
      return null;
    }
    if (isLost.test(getCsn.applyAsLong(next.getFirst()))) {
      onLost.accept(next.getFirst().getLiveValue());
    }
    return next.getFirst();
  }

  private long readSessionEnd(ReportedWrites.Builder chunk, RecordKey afterKey) {
    Effect first = state.findCeiling(set.getVerdictPrefix(), afterKey);
    if (first == null) {
      lastVerdictKey = null;
      return 0;
    }
    SessionKey session = SetRecords.getKeySession(first.key());
    RecordKey endKey = set.createVerdictRunKey(session, Long.MAX_VALUE);
    lastVerdictKey = endKey.getSuccessor();
    Effect last = Objects.requireNonNull(state.findFloor(set.createSessionPrefix(session), endKey));
    VerdictRun run = VerdictRun.decode(SetRecords.getKeyNumber(last.key()), last.getLiveValue());
    if (!run.isExpired() && isLost.test(run.verdicts().getLast().csn())) {
      chunk.addSessionEnds(
          SessionEnd.newBuilder()
              .setSessionKey(ByteString.copyFrom(session.getEncoded()))
              .setSequence(run.lastSequence()));
    }
    return last.getSizeBytes();
  }
}
