package io.oxbow.commit.execution;

import io.oxbow.commit.execution.DecodedSection.Source;
import io.oxbow.commit.state.SessionRecord;
import io.oxbow.engine.Catalog;
import io.oxbow.engine.ExceptionCause;
import io.oxbow.engine.Execution;
import io.oxbow.engine.Outcome;
import io.oxbow.replication.Verdict;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Records what a {@link CommandPass} decides about each write: in its session, its verdict run, the
 * exceptions, the marks and the catalog. It has the owner of its pass.
 */
final class DecisionRecorder {
  /**
   * A write that a provisional pass gave a verdict.
   *
   * @param isExecuted false if a hint or a rejected dependency decided it
   */
  record DecidedWrite(Source source, CommandWrite write, long csn, boolean isExecuted) {}

  private static final ExceptionCause LATE_WRITE =
      ExceptionCause.create(
          "late_write", "the write ran after a later write had skipped it", Map.of());

  private final WorkingSet records;
  private final CommandSessions sessions;
  private final List<DecidedWrite> executedWrites = new ArrayList<>();

  /** Null in a speculative pass that is not, or no longer, provisional. */
  private @Nullable VerdictWriter verdicts;

  private Catalog catalog;
  private int rewrittenSessionCount;

  DecisionRecorder(
      WorkingSet records,
      CommandSessions sessions,
      @Nullable VerdictWriter verdicts,
      Catalog catalog) {
    this.records = records;
    this.sessions = sessions;
    this.verdicts = verdicts;
    this.catalog = catalog;
  }

  Catalog getCatalog() {
    return catalog;
  }

  void setCatalog(Catalog catalog) {
    this.catalog = catalog;
  }

  @Nullable VerdictWriter getVerdicts() {
    return verdicts;
  }

  int getRewrittenSessionCount() {
    return rewrittenSessionCount;
  }

  boolean hasVerdicts() {
    return verdicts != null;
  }

  /** Returns the writes that a provisional pass has run, in order. */
  List<DecidedWrite> getExecutedWrites() {
    return executedWrites;
  }

  /**
   * Records the verdicts of {@code session} again, after a provisional pass whose writes have been
   * repeated. Returns false, and leaves the pass unusable, if other writes would have to change.
   */
  boolean rewriteSession(SessionProgress session) {
    if (session.hasExternalDependency) {
      return false;
    }
    List<DecidedWrite> writes = List.copyOf(session.decidedWrites);
    sessions.revertSession(session);
    rewrittenSessionCount++;
    SessionRecord record = sessions.getRecord(session);
    for (DecidedWrite decided : writes) {
      switch (decided.write()) {
        case HintedWrite hinted -> {
          if (sessions.checkOwnDependencies(hinted) != null) {
            return false;
          }
          recordHintedWrite(decided.source(), hinted, record, decided.csn());
        }
        case PendingWrite pending -> {
          Execution rejection = sessions.checkDependencies(pending);
          if (decided.isExecuted() != (rejection == null)) {
            return false;
          }
          var _ = recordWrite(decided.source(), pending, record, rejection, decided.csn());
        }
      }
    }
    finishSessions();
    // A write may only now have reached its dependency on another session, whose record is ahead.
    return !records.getTable().hasRuleKeyInExecution() && !session.hasExternalDependency;
  }

  void finishSessions() {
    sessions.finishPass();
    if (verdicts != null) {
      verdicts.finishRuns();
    }
  }

  /** Makes a provisional pass continue as a merely speculative one. */
  void requireFinalPass() {
    if (records.isSpeculating()) {
      verdicts = null;
    }
  }

  void recordHintedWrite(Source source, HintedWrite write, SessionRecord record, long csn) {
    if (!record.isDecided(write.sequence)) {
      sessions.recordOutcome(write, write.shape.outcome(), csn);
    }
    if (verdicts != null) {
      HintedBlock block = write.block;
      sessions.markPartitions(write, write.shape.partitions(), block.catalog);
      sessions.markSharedPartitions(
          write.session,
          write.firstEffectIndex,
          write.endEffectIndex,
          block::getEffectKey,
          block.catalog,
          source.replicaSet());
      verdicts.addHintedVerdict(source, write, record, csn);
    }
  }

  /** Keeps what {@link #rewriteSession} needs, if the pass is provisional. */
  void noteDecision(Source source, CommandWrite write, long csn, boolean isExecuted) {
    if (verdicts != null && records.isSpeculating()) {
      DecidedWrite decided = new DecidedWrite(source, write, csn, isExecuted);
      write.session.decidedWrites.add(decided);
      if (isExecuted) {
        executedWrites.add(decided);
      }
    }
  }

  /** Records {@code rejection}, or without one the write's execution, in its session. */
  @Nullable Verdict recordWrite(
      Source source,
      PendingWrite pending,
      SessionRecord record,
      @Nullable Execution rejection,
      long csn) {
    boolean isLate =
        pending.sequence
            <= (pending.wasListedAsLost
                ? record.getLastDecidedSequence()
                : record.getHighWaterMark());
    Execution execution = rejection != null ? rejection : Objects.requireNonNull(pending.execution);
    sessions.markPartitions(pending, rejection == null ? pending.partitions : null, catalog);
    sessions.markSharedPartitions(
        pending.session,
        0,
        execution.getEffectCount(),
        execution::getEffectKey,
        catalog,
        source.replicaSet());
    if (rejection == null) {
      updateCatalog(pending, execution, csn);
    }
    sessions.recordVerdict(pending, execution, csn);
    if (verdicts == null) {
      return null;
    }
    if (execution.getOutcome() == Outcome.DEFERRED) {
      throw new IllegalStateException(
          "the write at CSN " + csn + " read a record whose body is missing");
    }
    Verdict verdict = verdicts.addVerdict(source, pending, record, execution, csn);
    verdicts.addScheduledRun(catalog, pending, execution, verdict);
    verdicts.addExceptions(
        source,
        pending,
        verdict,
        rejection == null
            ? pending.mispredicted
            : CommandWriteRunner.isMispredicted(pending.write, rejection),
        (isLate ? execution.withCause(LATE_WRITE) : execution).getCauses());
    return verdict;
  }

  private void updateCatalog(PendingWrite pending, Execution execution, long csn) {
    Catalog previousCatalog = catalog;
    catalog = catalog.withEffects(execution, csn);
    pending.changesCatalog = !catalog.equals(previousCatalog);
    if (pending.changesCatalog) {
      requireFinalPass();
    }
  }
}
