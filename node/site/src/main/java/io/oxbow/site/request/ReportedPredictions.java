package io.oxbow.site.request;

import io.oxbow.engine.acceptance.FirstAcceptance;
import io.oxbow.engine.catalog.ProcedureRecord;
import io.oxbow.engine.record.Execution;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.write.Caller;
import io.oxbow.engine.write.Write;
import io.oxbow.engine.write.WriteExtension;
import io.oxbow.engine.write.WriteFeature;
import io.oxbow.service.WriteStatus;
import io.oxbow.service.WriteSubmission;
import io.oxbow.service.WriteSubmission.Attempt;
import io.oxbow.site.replica.SessionState;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Decides which prediction the reply to a submission may have. A worker acts on a conflict and on a
 * choice, and each is stored in one copy of the write. So the reply is {@code deferred} unless that
 * copy, or one that agrees with it, is certain to commit first. Owned by the main loop.
 */
final class ReportedPredictions {
  private final RequestSupport support;
  private final Caller caller;

  ReportedPredictions(RequestSupport support, Caller caller) {
    this.support = support;
    this.caller = caller;
  }

  /**
   * Returns what the reply may say of {@code status}, the prediction of {@code logged}, at once.
   */
  WriteStatus selectPrediction(WriteSubmission submission, Write logged, WriteStatus status) {
    byte[] bindingReason = logged.getBindingReason();
    if (bindingReason != null) {
      // A client that already knows of the conflict needs neither a confirmation nor a prediction.
      return switch (submission.attempt()) {
        case AFTER_CONFLICT -> status.withConflict(bindingReason);
        case FIRST -> status;
        case UNKNOWN -> mayHaveCopyAtAnotherSite(submission) ? status.withoutPrediction() : status;
      };
    }
    boolean isConflict = status.outcome() == Outcome.CONFLICT;
    boolean isChoiceFixed = isChoiceFixed(submission, logged);
    WriteStatus shown = isChoiceFixed ? status : status.withoutChoice();
    return (isConflict ? submission.bindsConflict(logged) : !isChoiceFixed)
        ? shown.withoutPrediction()
        : shown;
  }

  /**
   * Returns whether {@code first}, the first execution of {@code write}, makes a choice that only
   * the verdict can confirm, and changes a guarded record.
   */
  boolean hasUnconfirmableChoice(WriteSubmission submission, Write write, Execution first) {
    byte[] choice = first.getChoice();
    return choice != null
        && first.isSuccess()
        && write.hasFeature(WriteFeature.CONFIRMED_CHOICES)
        && write.findExtension(WriteExtension.GUARDED_KEYS) == null
        && !rulesOutOtherChoices(submission, choice)
        && !canFindAllCopies(submission)
        && changesGuardedRecord(first);
  }

  private boolean changesGuardedRecord(Execution execution) {
    return support.published().getPrefix().getCatalog().getGuards().stream()
        .anyMatch(guard -> execution.copyEffects().keySet().stream().anyMatch(guard::coversKey));
  }

  /** Returns the withheld prediction of {@code logged} if other copies are now ruled out. */
  @Nullable WriteStatus findConfirmedPrediction(
      WriteSubmission submission, SessionState session, Write logged) {
    WriteStatus current = findWithheldPrediction(session, logged);
    if (current == null || mayHaveCopyAtAnotherSite(submission)) {
      return null;
    }
    // The look-up itself withholds a binding conflict.
    boolean isConfirmed =
        logged.getBindingReason() != null
            ? current.outcome() == Outcome.CONFLICT
            : !logged.isPredictionWithheld()
                && hasOneChoice(session, logged)
                && support
                    .bindingConflicts()
                    .precedesUnknownCopies(
                        caller, Objects.requireNonNull(session.findStamp(logged.getSequence())));
    return isConfirmed ? current : null;
  }

  /** Returns whether the withheld prediction of {@code logged} can be confirmed or decided soon. */
  boolean canBeConfirmed(WriteSubmission submission, SessionState session, Write logged) {
    if (findWithheldPrediction(session, logged) == null) {
      return false;
    }
    boolean hasEqualCopies =
        logged.getBindingReason() != null
            ? !session.hasOtherCopy(logged.getSequence())
            : !logged.isPredictionWithheld() && hasOneChoice(session, logged);
    return support.queries().isAvailable() || (hasEqualCopies && canFindAllCopies(submission));
  }

  private boolean canFindAllCopies(WriteSubmission submission) {
    return !mayHaveCopyAtAnotherSite(submission)
        && support.bindingConflicts().canFindAllCopies(caller);
  }

  /** The token that submitted the write may be valid at other sites than the caller's. */
  private static boolean mayHaveCopyAtAnotherSite(WriteSubmission submission) {
    return submission.submitterId() != null;
  }

  /** Returns the view's prediction if it has the binding conflict or the choice of the write. */
  private @Nullable WriteStatus findWithheldPrediction(SessionState session, Write logged) {
    long sequence = logged.getSequence();
    if (logged.getBindingReason() != null) {
      return support.lookup().hasBindingConflict(session, sequence)
          ? support.lookup().findPrediction(caller, session, sequence)
          : null;
    }
    WriteStatus current =
        logged.findExtension(WriteExtension.CHOICE) == null
            ? null
            : support.lookup().findPrediction(caller, session, sequence);
    return current != null && isSuccess(current.outcome()) ? current : null;
  }

  /** Returns whether every copy that this node knows of has the choice of {@code logged}. */
  private boolean hasOneChoice(SessionState session, Write logged) {
    byte[] choice = logged.findExtension(WriteExtension.CHOICE);
    return logged.getFirstSite().equals(logged.getSite())
        && support
            .published()
            .listUncommittedCopies(session.getKey(), logged.getSequence())
            .stream()
            .allMatch(copy -> Arrays.equals(choice, copy.findExtension(WriteExtension.CHOICE)));
  }

  /** Returns whether the write makes no choice, or its client has ruled out a different one. */
  private boolean isChoiceFixed(WriteSubmission submission, Write logged) {
    if (!logged.hasFeature(WriteFeature.CONFIRMED_CHOICES)) {
      return true;
    }
    byte[] choice = logged.findExtension(WriteExtension.CHOICE);
    if (choice == null) {
      // A copy that was not predicted to succeed chooses again in each execution.
      return isSuccess(logged.getPredictedOutcome()) || !canChoose(logged);
    }
    return !logged.isPredictionWithheld() && rulesOutOtherChoices(submission, choice);
  }

  private static boolean rulesOutOtherChoices(WriteSubmission submission, byte[] choice) {
    FirstAcceptance acknowledged = submission.firstAcceptance();
    return submission.attempt() == Attempt.FIRST
        || (acknowledged != null && Arrays.equals(choice, acknowledged.choice()));
  }

  private boolean canChoose(Write write) {
    ProcedureRecord record = support.published().getPrefix().getCatalog().getProcedure(write);
    return record != null && record.procedure().keepsChoice();
  }

  private static boolean isSuccess(@Nullable Outcome outcome) {
    return outcome == Outcome.APPLIED || outcome == Outcome.MERGED;
  }
}
