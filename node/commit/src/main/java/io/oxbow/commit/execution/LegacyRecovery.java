package io.oxbow.commit.execution;

import io.oxbow.commit.execution.CommandResult.Status;
import io.oxbow.commit.execution.records.WorkingSet;
import io.oxbow.commit.state.SessionRecord;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.catalog.Histories;
import io.oxbow.engine.executor.LegacyRecoveryExecutor;
import io.oxbow.engine.record.ExceptionCause;
import io.oxbow.engine.record.Execution;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.write.Write;
import io.oxbow.replication.LegacyReportCodec;
import io.oxbow.replication.SetRecords;
import io.oxbow.replication.Verdict;
import io.oxbow.replication.VerdictCodec;
import io.oxbow.replication.wire.RecoveryStep;
import io.oxbow.replication.wire.ReportedWrite;
import io.oxbow.replication.wire.ReportedWrites;
import io.oxbow.replication.wire.StagedChunk;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A step of a recovery that release 0.2.0 to 0.6.0 logged, with the report that it stages or the
 * writes that it runs. No member proposes one. It is the only way into {@link
 * LegacyRecoveryWriter}, {@link LegacyRecoveryRules}, {@link StagedPositions} and {@link
 * StalledWrites}, whose effects must not change, because an archive or a Raft log may still hold
 * such a command.
 */
record LegacyRecovery(
    Source source,
    RecoveryStep step,
    ReportedWrites staged,
    List<RecoveredWrite> writes,
    @Nullable LegacyRecoveryRules rules)
    implements SequentialSection {

  /** A write that a site reported, with the verdict that it had, if known. */
  record RecoveredWrite(
      Source source,
      PendingWrite pending,
      ReportedWrite report,
      @Nullable Verdict previousVerdict) {
    /**
     * Returns the rejection that replaces the write's execution, or null. A former rejection is
     * repeated as its latest execution, since its client may have redone the work as another write.
     */
    @Nullable Execution findRejection() {
      if (report.getUndone()) {
        return Execution.createConflict(
            "undone",
            "an admin undid the write in a restore",
            Map.of("previous_csn", report.getOrderCsn()));
      }
      if (previousVerdict == null && report.getWasRejected()) {
        return Execution.createConflict(
            "rejected_before_restore",
            "the write had been rejected before a restore, and its reason has expired",
            Map.of());
      }
      if (previousVerdict == null || previousVerdict.outcome() != Outcome.CONFLICT) {
        return null;
      }
      pending.execution =
          addChangeCause(
              Execution.createConflict(Objects.requireNonNull(previousVerdict.detail())));
      pending.partitions = previousVerdict.partitions();
      return pending.execution;
    }

    /** Returns the result of the commit that this undo or an earlier one took back, or null. */
    byte @Nullable [] findUndoneResult() {
      if (report.getUndone()) {
        return Objects.requireNonNull(previousVerdict).detail();
      }
      return report.getUndoneResult().isEmpty() ? null : report.getUndoneResult().toByteArray();
    }

    String getReportingSet() {
      return report.getKeeperSet().isEmpty() ? source.replicaSet() : report.getKeeperSet();
    }

    /** Keeps the write listed if an earlier recovery changed its verdict. */
    Execution addChangeCause(Execution execution) {
      return report.getChangeCause().isEmpty()
          ? execution
          : execution.withCause(new ExceptionCause(null, report.getChangeCause().toByteArray()));
    }
  }

  static LegacyRecovery decode(
      Source source, RecoveryStep step, Function<Write, PendingWrite> prepare) {
    ReportedWrites staged =
        step.hasStage() ? decodeChunk(step.getStage()) : ReportedWrites.getDefaultInstance();
    Map<String, Source> sourcesBySet = new HashMap<>();
    List<RecoveredWrite> writes = new ArrayList<>();
    for (ReportedWrite report : step.getReplay().getWritesList()) {
      PendingWrite pending = prepare.apply(Write.wrap(report.getWrite().toByteArray()));
      pending.isResubmitted = true;
      pending.isLaterCopy = report.getLaterCopy();
      pending.wasUnlisted = report.getUnlisted();
      pending.previousVerdict = VerdictCodec.decodeVerdict(pending.sequence, report.getVerdict());
      writes.add(
          new RecoveredWrite(
              sourcesBySet.computeIfAbsent(
                  report.getReplicaSet(), set -> new Source(set, new SetRecords(set), 0)),
              pending,
              report,
              pending.previousVerdict));
    }
    LegacyRecoveryRules rules = step.hasRules() ? new LegacyRecoveryRules(step.getRules()) : null;
    if (rules != null) {
      writes.forEach(rules::prepareWrite);
    }
    return new LegacyRecovery(source, step, staged, writes, rules);
  }

  @Override
  public Source getSource() {
    return source;
  }

  @Override
  public List<PendingWrite> listWrites() {
    return writes.stream().map(RecoveredWrite::pending).toList();
  }

  /** Runs reported writes until a budget ends. The others stay staged, for the next step. */
  @Override
  public Status runSection(CommandPass pass) {
    WorkingSet records = pass.getRecords();
    CommandSessions sessions = pass.getSessions();
    DecisionRecorder recorder = pass.getRecorder();
    VerdictWriter finalVerdicts = recorder.requestFinalVerdicts();
    LegacyRecoveryWriter writer =
        finalVerdicts == null ? null : new LegacyRecoveryWriter(records, finalVerdicts, step);
    StalledWrites stalled = new StalledWrites(step.getRules());
    int visitedCount = 0;
    for (RecoveredWrite recovered : writes) {
      if (pass.isBudgetExhausted(recovered.source().replicaSet())
          || (rules != null && recorder.getCatalog().hasUnreadyIndex())
          || (writer != null && writer.getPositions().followsMovedWrite(recovered.report()))) {
        break;
      }
      visitedCount++;
      PendingWrite pending = recovered.pending();
      SessionRecord record = sessions.getRecord(pending.session);
      boolean isHeld =
          rules != null
              && !record.isDecided(pending.sequence)
              && rules.isHeld(recovered, sessions, stalled);
      if (writer != null
          && !record.isDecided(pending.sequence)
          && writer.tryPostponeWrite(recovered, record, pass.getCsn() + 1)) {
        var _ = pass.takeCsn();
        if (recovered.report().getPostponed()) {
          // Its new position may be among this step's remaining writes.
          break;
        }
      } else if (writer != null
          && !record.isDecided(pending.sequence)
          && writer.getPositions().tryMoveWrite(recovered, record, pass.getCsn() + 1)) {
        var _ = pass.takeCsn();
      } else if (recovered.report().getListedCsn() != 0 && !isHeld) {
        var _ = pass.takeCsn();
        if (writer != null) {
          writer.addListedDuplicate(recorder.getCatalog(), recovered, record, pass.getCsn());
        }
      } else if (record.isDecided(pending.sequence)) {
        var _ = pass.takeCsn();
        pass.countDuplicate();
        if (writer != null) {
          writer.addDuplicate(recorder.getCatalog(), recovered, record, pass.getCsn());
        }
      } else if (isHeld) {
        stalled.addWrite(recovered);
      } else {
        if (rules != null) {
          record.suspendGapLimit();
        }
        Verdict verdict =
            pass.executeWrite(recovered.source(), pending, record, recovered.findRejection());
        if (writer != null && verdict != null) {
          writer.addExecution(recorder.getCatalog(), recovered, verdict);
        }
        if (rules != null) {
          reserveUndoneVersion(pass, recovered);
        }
      }
    }
    if (pass.hasReachedMaxCsn()) {
      return Status.INTERRUPTED;
    }
    var _ = pass.takeCsn();
    if (writer != null) {
      writer.recordProgress(visitedCount, stalled);
      recorder.setCatalog(writer.finishStep(staged, recorder.getCatalog(), pass.getCsn()));
    }
    return Status.COMPLETED;
  }

  private static void reserveUndoneVersion(CommandPass pass, RecoveredWrite undone) {
    WorkingSet records = pass.getRecords();
    DecisionRecorder recorder = pass.getRecorder();
    long csn = pass.getCsn();
    Execution reservation =
        LegacyRecoveryExecutor.reserveUndoneVersion(
            recorder.getCatalog(), undone.pending().write, undone.findUndoneResult());
    if (reservation != null) {
      records.write(
          records.getSlot(reservation.getEffectKey(0)), csn, reservation.getEffectValue(0));
      recorder.setCatalog(recorder.getCatalog().withEffects(reservation, csn));
    }
  }

  /** Returns the chunk's report, in which the scheduled runs are writes of headquarters. */
  private static ReportedWrites decodeChunk(StagedChunk chunk) {
    ReportedWrites reported = LegacyReportCodec.decompressWrites(chunk.getChunk());
    ReportedWrites.Builder staged = reported.toBuilder().clearWrites().clearScheduledRuns();
    for (ReportedWrite report : reported.getWritesList()) {
      staged.addWrites(moveBehindArchive(assignReplicaSet(report, chunk.getReplicaSet()), chunk));
    }
    for (ReportedWrite report : reported.getScheduledRunsList()) {
      staged.addWrites(
          moveBehindArchive(assignReplicaSet(report, Catalog.HEADQUARTERS), chunk)
              .setKeeperSet(chunk.getReplicaSet()));
    }
    return staged.build();
  }

  /** Keeps a site's copy from running before the archived one, which alone may be undone. */
  private static ReportedWrite.Builder moveBehindArchive(
      ReportedWrite.Builder write, StagedChunk chunk) {
    if (!chunk.hasArchivedGeneration() || !write.hasOrderCsn()) {
      return write;
    }
    int generation = chunk.getArchivedGeneration();
    boolean hasExpired = LegacyReportCodec.hasExpiredVerdict(write);
    if (!hasExpired && Histories.getGeneration(write.getOrderCsn()) >= generation) {
      return write;
    }
    // An expired write is older than those that the archive lacks and whose verdicts remain.
    long orderCsn =
        hasExpired && chunk.hasLastArchivedCsn()
            ? Math.max(write.getOrderCsn(), chunk.getLastArchivedCsn())
            : Histories.getStartCsn(generation + 1) - 1;
    return write
        .setReportedOrderCsn(Math.max(1, write.getOrderCsn()))
        .setOrderCsn(orderCsn)
        .setPostponed(true);
  }

  /** Also clears the fields that only the commit group may set. */
  private static ReportedWrite.Builder assignReplicaSet(ReportedWrite report, String replicaSet) {
    return report.toBuilder()
        .setReplicaSet(replicaSet)
        .clearUndone()
        .clearPostponed()
        .clearArchived()
        .clearPredecessorSortKey()
        .clearKeeperSet()
        .clearUndoneResult();
  }
}
