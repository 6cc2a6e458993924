package io.oxbow.commit.execution;

import io.oxbow.commit.execution.records.Slot;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.exception.RetryExecutor;
import io.oxbow.engine.executor.WriteExecutor;
import io.oxbow.engine.record.Execution;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.record.RecordReader;
import io.oxbow.engine.schedule.ScheduledCalls;
import io.oxbow.engine.write.Write;
import io.oxbow.engine.write.WriteFeature;
import io.oxbow.engine.write.WriteId;
import io.oxbow.engine.write.WriteLink;
import io.oxbow.replication.ResultChange;
import io.oxbow.replication.Verdict;
import io.oxbow.replication.VerdictDeltas;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A write of a command, with its latest execution, which {@link CommandWriteRunner} may reuse. */
final class PendingWrite {
  /** Runs a write in place of {@link WriteExecutor#execute}. */
  interface Rerun {
    Execution execute(WriteExecutor executor, Catalog catalog, RecordReader reader);
  }

  final Write write;
  final SessionProgress session;
  final long sequence;
  final long acknowledgedSequence;
  final long contentHash;
  final long[] requires;
  final int formatVersion;
  final List<WriteId> requiredIds;
  final @Nullable WriteLink link;

  /** Read while the write's bytes are in the processor's cache. */
  final byte @Nullable [] predictedResult;

  private final @Nullable Outcome predictedOutcome;

  /** The next write that its command has parsed. */
  @Nullable PendingWrite next;

  /** That of the last key which the write's arguments name. */
  @Nullable Slot predictedSlot;

  /** The last pass for which {@link CommandWriteRunner} has prefetched the write. */
  int prefetchedPass;

  @Nullable Execution execution;

  /** Set if the latest pass gave the write a verdict. */
  @Nullable Verdict verdict;

  /** The partitions that the detail of {@code execution} may show; null if unknown. */
  @Nullable List<String> partitions;

  /** The {@code Catalog.getIdentity} with which {@code execution} ran. */
  @Nullable Object catalogIdentity;

  /** The runner's log has the execution's reads from this index, and then its effects. */
  int accessIndex;

  int readCount;
  int accessEndIndex;

  /** Whether {@code execution} read a range, so that no later pass can validate and reuse it. */
  boolean hasRangeRead;

  /** See {@link StepBudget}. */
  long excessSteps;

  /** The catalog under which the write's site was last found to be in no other replica set. */
  @Nullable Catalog siteCatalog;

  boolean mispredicted;

  /** Whether a site reported the write after a restore. */
  boolean isResubmitted;

  /** Whether it is reported as one of the {@code LaterCopies}. */
  boolean isLaterCopy;

  /** Whether a resubmitted write's replica set had no exception at its previous verdict's CSN. */
  boolean wasUnlisted;

  /** Set if the write committed before a restore. */
  @Nullable Rerun rerun;

  /**
   * Whether its sequence is open because a gap lost it, and not because a later write passed it.
   */
  boolean wasListedAsLost;

  /** That of a repeated rejection without details, whose first copy had a prediction of its own. */
  private @Nullable ResultChange withheldChange;

  /** The verdict that a resubmitted write had in the lost history, if known. */
  @Nullable Verdict previousVerdict;

  /** The last pass that ran the write, as opposed to skipping it or rejecting it by a rule. */
  int runPass;

  /** Whether {@code execution} changed the catalog. */
  boolean changesCatalog;

  PendingWrite(Write write, SessionProgress session) {
    this.write = write;
    this.session = session;
    this.sequence = write.getSequence();
    this.acknowledgedSequence = write.getAcknowledgedSequence();
    this.contentHash = write.getContentHash();
    this.requires = write.getRequires();
    this.formatVersion = write.getFormatVersion();
    this.requiredIds = write.getRequiredIds();
    this.link = write.getLink();
    this.predictedResult = write.getPredictedResult();
    this.predictedOutcome = write.getPredictedOutcome();
    session.expectedVerdictBytes += Verdict.estimateBytes(predictedResult);
  }

  /** Like {@link ResultChange#compare}, but it reads the write's bytes only if it may have to. */
  @Nullable ResultChange findChange(Execution verdict) {
    ResultChange own = compareWithPrediction(verdict);
    return withheldChange == null ? own : ResultChange.selectChanged(own, withheldChange);
  }

  private @Nullable ResultChange compareWithPrediction(Execution verdict) {
    return WriteFeature.RESULT_CHANGES.isEnabledIn(formatVersion)
            && isPredictedSuccess(verdict.getOutcome(), verdict.getDetail())
        ? ResultChange.NONE
        : ResultChange.compare(write, verdict.getOutcome(), verdict.getDetail());
  }

  /** Returns whether the write was predicted to succeed with this outcome and result. */
  boolean isPredictedSuccess(Outcome outcome, byte @Nullable [] detail) {
    return outcome == predictedOutcome
        && (outcome == Outcome.APPLIED || outcome == Outcome.MERGED)
        && Arrays.equals(detail, predictedResult);
  }

  /**
   * Like {@link VerdictDeltas#repeatsPrediction}, but it reads the write's bytes only if it may
   * have to.
   */
  boolean repeatsPrediction(Outcome outcome, byte @Nullable [] detail) {
    return isPredictedSuccess(outcome, detail)
        || VerdictDeltas.repeatsPrediction(write, outcome, detail);
  }

  /** Returns whether {@code execution} is a decision that follows from its recorded reads alone. */
  boolean hasRepeatableExecution() {
    return execution != null && execution.getOutcome() != Outcome.DEFERRED && !hasRangeRead;
  }

  /** Makes the write run as one whose commit a gap has lost. */
  void markCommitted() {
    List<String> usedPartitions = previousVerdict == null ? null : previousVerdict.partitions();
    byte[] result = previousVerdict == null ? null : previousVerdict.detail();
    // A call that is scheduled again waits for another seal round, and so has another key.
    rerun =
        (executor, currentCatalog, reader) ->
            executor.executeCommitted(
                currentCatalog,
                ScheduledCalls.resolveScheduledCall(write, reader),
                usedPartitions,
                result,
                RetryExecutor.createResubmissionReader(write, reader));
    catalogIdentity = null;
  }

  /**
   * Makes {@link #previousVerdict} the write's execution and returns that, if it was a rejection.
   * Its client may have redone the work as another write. Returns null otherwise.
   */
  @Nullable Execution repeatRejection() {
    if (previousVerdict == null || previousVerdict.outcome() != Outcome.CONFLICT) {
      return null;
    }
    execution = Execution.createConflict(previousVerdict.getRepeatedReason());
    partitions = previousVerdict.partitions();
    if (isResubmitted && Verdict.isWithheld(Outcome.CONFLICT, previousVerdict.detail())) {
      withheldChange = previousVerdict.change();
    }
    catalogIdentity = null;
    return execution;
  }
}
