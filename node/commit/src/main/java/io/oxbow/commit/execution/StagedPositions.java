package io.oxbow.commit.execution;

import io.oxbow.commit.execution.LegacyRecovery.RecoveredWrite;
import io.oxbow.commit.execution.records.WorkingSet;
import io.oxbow.commit.state.LegacyRecoveryRecords;
import io.oxbow.commit.state.SessionRecord;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.write.SessionKey;
import io.oxbow.engine.write.Write;
import io.oxbow.engine.write.WriteId;
import io.oxbow.replication.LegacyReportCodec;
import io.oxbow.replication.wire.RecoveryStep;
import io.oxbow.replication.wire.ReportedWrite;
import io.oxbow.replication.wire.StagedPosition;
import org.jspecify.annotations.Nullable;

/**
 * Records where each write is staged, and moves a write behind its predecessor. A node can only
 * estimate the CSN of an expired verdict, and the estimates of two nodes need not keep a session's
 * order. Owned by the final pass of one recovery step.
 */
final class StagedPositions {
  /** Bounds the search for a predecessor across sequences that no node has reported. */
  private static final int MAX_GAP_LENGTH = 64;

  private final WorkingSet records;
  private final LegacyRecoveryRecords keys;
  private final boolean isEnabled;

  /** The lowest key to which this step has moved a write. */
  private @Nullable RecordKey firstMovedKey;

  StagedPositions(WorkingSet records, RecoveryStep step) {
    this.records = records;
    keys = new LegacyRecoveryRecords(step.getGeneration());
    isEnabled = step.getRecordsPositions();
  }

  void stageWrite(ReportedWrite report, long csn) {
    write(keys.createStagedKey(report), csn, report.toByteArray());
    if (hasPosition(report)) {
      StagedPosition position =
          StagedPosition.newBuilder()
              .setOrderCsn(report.getOrderCsn())
              .setSortKey(LegacyRecoveryRecords.createSortKey(report))
              .setEstimated(isEstimated(report))
              .build();
      write(createPositionKey(report), csn, position.toByteArray());
    }
  }

  void unstageWrite(ReportedWrite report, long csn) {
    write(keys.createStagedKey(report), csn, null);
    if (hasPosition(report)) {
      write(createPositionKey(report), csn, null);
    }
  }

  /** Stages the write again behind its predecessor if that sorts later, and returns true. */
  boolean tryMoveWrite(RecoveredWrite recovered, SessionRecord session, long csn) {
    ReportedWrite report = recovered.report();
    // The archive has the exact order, whatever a site estimates for its copy of the predecessor.
    StagedPosition predecessor =
        hasPosition(report) && !report.getArchived() ? findPredecessor(recovered, session) : null;
    // Two verdicts show the order in which their writes ran, even if that was not the session's.
    if (predecessor == null || !(predecessor.getEstimated() || isEstimated(report))) {
      return false;
    }
    ReportedWrite moved =
        report.toBuilder()
            .setOrderCsn(predecessor.getOrderCsn())
            .setPredecessorSortKey(predecessor.getSortKey())
            .build();
    RecordKey movedKey = keys.createStagedKey(moved);
    if (movedKey.compareTo(keys.createStagedKey(report)) <= 0) {
      return false;
    }
    unstageWrite(report, csn);
    stageWrite(moved, csn);
    if (firstMovedKey == null || movedKey.compareTo(firstMovedKey) < 0) {
      firstMovedKey = movedKey;
    }
    return true;
  }

  /** Returns whether a moved write precedes {@code report}, so that the step has to end. */
  boolean followsMovedWrite(ReportedWrite report) {
    return firstMovedKey != null && keys.createStagedKey(report).compareTo(firstMovedKey) >= 0;
  }

  private @Nullable StagedPosition findPredecessor(RecoveredWrite recovered, SessionRecord record) {
    PendingWrite pending = recovered.pending();
    SessionKey session = pending.session.key;
    WriteId linked = pending.link == null ? null : pending.link.previous();
    if (linked != null && !linked.session().equals(session.getSession())) {
      return readPosition(session.withSession(linked.session()), linked.sequence());
    }
    long lastSequence = linked == null ? pending.sequence - 1 : linked.sequence();
    long firstSequence =
        Math.max(1, lastSequence - (isEstimated(recovered.report()) ? MAX_GAP_LENGTH : 0));
    StagedPosition position = null;
    for (long sequence = lastSequence; position == null && sequence >= firstSequence; sequence--) {
      position = record.isDecided(sequence) ? null : readPosition(session, sequence);
    }
    return position;
  }

  private @Nullable StagedPosition readPosition(SessionKey session, long sequence) {
    byte[] stored =
        records.readNow(records.getSlot(keys.createStagedPositionKey(session, sequence)));
    return stored == null
        ? null
        : LegacyRecoveryRecords.decodeValue(StagedPosition.parser(), stored);
  }

  /** A tentative copy sorts last, and the other two kinds never take their sequence. */
  private boolean hasPosition(ReportedWrite report) {
    return isEnabled
        && report.hasOrderCsn()
        && report.getListedCsn() == 0
        && !report.getReusesSequence();
  }

  private static boolean isEstimated(ReportedWrite report) {
    return LegacyReportCodec.hasExpiredVerdict(report) || !report.getPredecessorSortKey().isEmpty();
  }

  private RecordKey createPositionKey(ReportedWrite report) {
    Write write = Write.wrap(report.getWrite().toByteArray());
    return keys.createStagedPositionKey(write.getSessionKey(), write.getSequence());
  }

  private void write(RecordKey key, long version, byte @Nullable [] value) {
    records.write(records.getSlot(key), version, value);
  }
}
