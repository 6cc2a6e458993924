package io.oxbow.commit.execution;

import io.oxbow.commit.execution.DecodedSection.Source;
import io.oxbow.commit.execution.records.WorkingSet;
import io.oxbow.commit.state.SessionRecord;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.record.ExceptionCause;
import io.oxbow.engine.record.Execution;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.write.WriteFeature;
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
  /** What {@link #rewriteSession} repeats. */
  sealed interface Decision permits DecidedWrite, HintedUpload.InstalledWrites {}

  /**
   * A write that a provisional pass gave a verdict.
   *
   * @param isExecuted false if a rejected dependency decided it
   */
  record DecidedWrite(Source source, PendingWrite write, long csn, boolean isExecuted)
      implements Decision {}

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

  /**
   * Returns the writer for anything but a write's first verdict. Such records depend on state that
   * nothing validates, so a speculative pass gets null, and is then no longer provisional.
   */
  @Nullable VerdictWriter requestFinalVerdicts() {
    endProvisionalVerdicts();
    return verdicts;
  }

  int getRewrittenSessionCount() {
    return rewrittenSessionCount;
  }

  boolean hasVerdicts() {
    return verdicts != null;
  }

  boolean isProvisional() {
    return verdicts != null && records.isSpeculating();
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
    List<Decision> decisions = List.copyOf(session.decisions);
    sessions.revertSession(session);
    rewrittenSessionCount++;
    SessionRecord record = sessions.getRecord(session);
    for (Decision decision : decisions) {
      boolean isRecorded =
          switch (decision) {
            case HintedUpload.InstalledWrites installed -> installed.recordVerdicts(this, record);
            case DecidedWrite decided -> recordAgain(decided, record);
          };
      if (!isRecorded) {
        return false;
      }
    }
    finishSessions();
    // A write may only now have reached its dependency on another session, whose record is ahead.
    return !records.getTable().hasRuleKeyInExecution() && !session.hasExternalDependency;
  }

  private boolean recordAgain(DecidedWrite decided, SessionRecord record) {
    Execution rejection = sessions.checkDependencies(decided.write());
    if (decided.isExecuted() != (rejection == null)) {
      return false;
    }
    var _ = recordWrite(decided.source(), decided.write(), record, rejection, decided.csn());
    return true;
  }

  void finishSessions() {
    sessions.finishPass();
    if (verdicts != null) {
      verdicts.finishRuns();
    }
  }

  /** Makes a provisional pass continue as a merely speculative one. */
  void endProvisionalVerdicts() {
    if (records.isSpeculating()) {
      verdicts = null;
    }
  }

  /** Records the verdict of a write that is installed. It has used the verdict's partitions. */
  void recordHintedVerdict(
      Source source, SessionProgress session, Verdict verdict, long acknowledgedSequence) {
    SessionRecord record = sessions.getRecord(session);
    if (!record.isDecided(verdict.sequence())) {
      sessions.recordOutcome(
          session, verdict.sequence(), acknowledgedSequence, verdict.outcome(), verdict.csn());
    }
    if (verdicts != null) {
      session.addPartitionsToMark(Objects.requireNonNull(verdict.partitions()));
      var _ = verdicts.appendVerdict(source, session, record, verdict);
    }
  }

  /** Follows {@link #recordHintedVerdict} for a write that is an exception. */
  void recordMisprediction(Source source, PendingWrite pending, Verdict verdict) {
    if (verdicts != null) {
      verdicts.addExceptions(source, pending, verdict, /* isMispredicted= */ true, List.of());
    }
  }

  /** Records {@code rejection}, or without one the write's execution, in its session. */
  @Nullable Verdict recordWrite(
      Source source,
      PendingWrite pending,
      SessionRecord record,
      @Nullable Execution rejection,
      long csn) {
    if (isProvisional()) {
      noteDecision(new DecidedWrite(source, pending, csn, /* isExecuted= */ rejection == null));
    }
    boolean isLate =
        pending.sequence
            <= (pending.wasListedAsLost
                ? record.getLastDecidedSequence()
                : record.getHighWaterMark());
    Execution execution = rejection != null ? rejection : Objects.requireNonNull(pending.execution);
    sessions.markPartitions(pending, rejection == null ? pending.partitions : null, catalog);
    sessions.markSharedPartitions(pending.session, execution, catalog, source.replicaSet());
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

  /** Keeps what {@link #rewriteSession} needs, or ends the provisional verdicts. */
  private void noteDecision(DecidedWrite decided) {
    PendingWrite pending = decided.write();
    if (!WriteFeature.OPEN_SEQUENCES.isEnabledIn(pending.formatVersion)
        || (decided.isExecuted() && !pending.hasRepeatableExecution())) {
      endProvisionalVerdicts();
      return;
    }
    pending.session.decisions.add(decided);
    if (decided.isExecuted()) {
      executedWrites.add(decided);
    }
  }

  private void updateCatalog(PendingWrite pending, Execution execution, long csn) {
    Catalog previousCatalog = catalog;
    catalog = catalog.withEffects(execution, csn);
    pending.changesCatalog = !catalog.equals(previousCatalog);
  }
}
