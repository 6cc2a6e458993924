package io.oxbow.service;

import io.oxbow.api.ErrorCode;
import io.oxbow.engine.acceptance.FirstAcceptance;
import io.oxbow.engine.record.Execution;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.write.Write;
import io.oxbow.replication.CopyPredictions;
import io.oxbow.replication.ResultChange;
import io.oxbow.replication.Verdict;
import io.oxbow.replication.state.StateView;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * A write's prediction or verdict.
 *
 * @param csn the verdict's CSN, or 0 while the write is tentative
 * @param detail an encoded value: the reason if the outcome is a conflict, else the result
 * @param singleDisk whether only one disk is known to hold the tentative write
 * @param hasSiteScope whether the prediction depends only on partitions that its site owns
 * @param firstAcceptance what a retry of the tentative write should carry, if anything
 * @param change how a verdict differs from its prediction; null while tentative, or if unknown
 */
public record WriteStatus(
    String session,
    long sequence,
    long csn,
    Outcome outcome,
    byte @Nullable [] detail,
    long contentHash,
    boolean singleDisk,
    boolean hasSiteScope,
    @Nullable FirstAcceptance firstAcceptance,
    @Nullable ResultChange change)
    implements WriteResult {
  /** Creates a prediction. */
  public WriteStatus(
      String session,
      long sequence,
      long csn,
      Outcome outcome,
      byte @Nullable [] detail,
      long contentHash,
      boolean singleDisk,
      boolean hasSiteScope,
      @Nullable FirstAcceptance firstAcceptance) {
    this(
        session,
        sequence,
        csn,
        outcome,
        detail,
        contentHash,
        singleDisk,
        hasSiteScope,
        firstAcceptance,
        null);
  }

  /** Creates a verdict, or a prediction of fleet scope. */
  public WriteStatus(
      String session,
      long sequence,
      long csn,
      Outcome outcome,
      byte @Nullable [] detail,
      long contentHash,
      boolean singleDisk) {
    this(session, sequence, csn, outcome, detail, contentHash, singleDisk, false, null);
  }

  public static WriteStatus fromVerdict(String session, Verdict verdict) {
    return new WriteStatus(
        session,
        verdict.sequence(),
        verdict.csn(),
        verdict.outcome(),
        verdict.detail(),
        verdict.contentHash(),
        false,
        false,
        null,
        verdict.change());
  }

  /** Returns whether this is a verdict that is not known to contradict any prediction. */
  public boolean isUnchanged() {
    return ResultChange.NONE.equals(change);
  }

  /** Adds to {@code results} the {@link CopyPredictions} of {@code replicaSet}. */
  public static <T extends WriteResult> List<T> addCopyPredictions(
      List<T> results, Class<T> type, StateView state, String replicaSet, boolean showsResults) {
    NavigableSet<Long> csns = new TreeSet<>();
    for (T result : results) {
      if (result instanceof WriteStatus status && status.isUnchanged()) {
        csns.add(status.csn);
      }
    }
    Map<Long, ResultChange> changes = new CopyPredictions(replicaSet).readChanges(state, csns);
    if (changes.isEmpty()) {
      return results;
    }
    List<T> changed = new ArrayList<>(results);
    changed.replaceAll(
        result ->
            result instanceof WriteStatus status && changes.containsKey(status.csn)
                ? type.cast(status.addChange(changes.get(status.csn), showsResults))
                : result);
    return changed;
  }

  /** Returns this verdict with any change of the prediction of {@code copy}. */
  public WriteStatus compareWithCopy(Write copy) {
    ResultChange copyChange = ResultChange.compareCopy(copy, outcome, detail);
    if (!isUnchanged() || !copyChange.isChanged()) {
      return this;
    }
    // A withheld result may or may not equal the predicted one.
    boolean isUnknown =
        copyChange.predictedOutcome() == outcome && Verdict.isWithheld(outcome, detail);
    return withChange(isUnknown ? null : copyChange);
  }

  private WriteStatus addChange(ResultChange copyChange, boolean showsResult) {
    boolean isShown = showsResult && !Verdict.isWithheld(outcome, detail);
    return isUnchanged() ? withChange(isShown ? copyChange : copyChange.withholdResult()) : this;
  }

  WriteStatus withChange(@Nullable ResultChange newChange) {
    return new WriteStatus(
        session,
        sequence,
        csn,
        outcome,
        detail,
        contentHash,
        singleDisk,
        hasSiteScope,
        firstAcceptance,
        newChange);
  }

  public WriteStatus withConflict(byte[] reason) {
    return new WriteStatus(
        session,
        sequence,
        csn,
        Outcome.CONFLICT,
        reason,
        contentHash,
        singleDisk,
        hasSiteScope,
        firstAcceptance);
  }

  /** Returns this tentative status with the outcome {@code deferred}. */
  public WriteStatus withoutPrediction() {
    return new WriteStatus(
        session,
        sequence,
        csn,
        Outcome.DEFERRED,
        null,
        contentHash,
        singleDisk,
        /* hasSiteScope= */ false,
        firstAcceptance);
  }

  /** Returns this status with observations that give a retry no choice. */
  public WriteStatus withoutChoice() {
    return firstAcceptance == null
        ? this
        : withAcceptance(hasSiteScope, firstAcceptance.withoutChoice());
  }

  /** Returns this status with the facts that only its accepting site knows. */
  WriteStatus withAcceptance(boolean isSiteScope, @Nullable FirstAcceptance acceptance) {
    return new WriteStatus(
        session,
        sequence,
        csn,
        outcome,
        detail,
        contentHash,
        singleDisk,
        isSiteScope,
        acceptance,
        change);
  }

  public WriteStatus withSingleDisk(boolean value) {
    return value == singleDisk
        ? this
        : new WriteStatus(
            session,
            sequence,
            csn,
            outcome,
            detail,
            contentHash,
            value,
            hasSiteScope,
            firstAcceptance,
            change);
  }

  /**
   * Returns the status of another write with this id. Either may still commit first while this one
   * is tentative.
   */
  WriteStatus forOtherContent() {
    Execution execution =
        isTentative()
            ? Execution.DEFERRED
            : Execution.createConflict(
                ErrorCode.SEQUENCE_REUSED.getCode(),
                Refusal.createSequenceReused(sequence).message(),
                Map.of("csn", csn));
    return new WriteStatus(
        session,
        sequence,
        csn,
        execution.getOutcome(),
        execution.getDetail(),
        contentHash,
        singleDisk);
  }

  public boolean isTentative() {
    return csn == 0;
  }

  public boolean isRejected() {
    return csn != 0 && outcome == Outcome.CONFLICT;
  }
}
