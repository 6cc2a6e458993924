package io.oxbow.checker;

import io.oxbow.checker.CheckResult.Counter;
import io.oxbow.checker.history.HistoryEvent.Change;
import io.oxbow.checker.history.HistoryEvent.Prediction;
import io.oxbow.checker.history.HistoryEvent.Verdict;
import io.oxbow.checker.history.HistoryEvent.Write;
import io.oxbow.checker.history.RecordedOutcome;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Compares the verdicts of one write at a time with what its client was told.
 *
 * <p>A selecting call must commit with its predicted result, or be rejected for the loss of that
 * very pallet or slot. The model checks that it was indeed taken. So one foreign claim changes no
 * result but that of a call which had predicted the claimed pallet.
 */
final class PredictionCheck {
  private static final Set<String> SELECTING_PROCEDURES =
      Set.of("reserve_oldest_pallet", "book_next_slot");
  private static final Map<String, Object> WITHHELD = Map.of("withheld", true);

  private final CheckResult result;
  private final List<Prediction> predictions = new ArrayList<>();
  private final List<Verdict> verdicts = new ArrayList<>();
  private int submissionCount;

  PredictionCheck(CheckResult result) {
    this.result = result;
  }

  void addSubmission() {
    submissionCount++;
  }

  void addPrediction(Prediction prediction) {
    predictions.add(prediction);
  }

  void addVerdict(Verdict verdict) {
    verdicts.add(verdict);
  }

  /** Checks the events of {@code write}, and forgets them. */
  void finishWrite(Write write) {
    // An unanswered sending may have left a copy with any prediction, and so may a withheld choice.
    boolean isSelecting = SELECTING_PROCEDURES.contains(write.operation().procedure());
    boolean mayWithholdChoice =
        isSelecting
            && predictions.stream().anyMatch(each -> each.outcome() == RecordedOutcome.DEFERRED);
    boolean knowsAllCopies =
        submissionCount > 0 && predictions.size() == submissionCount && !mayWithholdChoice;
    Verdict complete =
        verdicts.stream().filter(verdict -> !isWithheld(verdict)).findFirst().orElse(null);
    for (Verdict verdict : verdicts) {
      Change change = verdict.change();
      if (change != null && isWithheld(verdict) && showsResult(change)) {
        result.addViolation(Check.CHANGE_IS_REPORTED, "only the result is withheld in " + verdict);
      }
      if (change != null && complete != null) {
        checkChange(change, complete, knowsAllCopies);
      }
    }
    if (complete != null
        && complete.change() != null
        && knowsAllCopies
        && isSelecting
        && predictions.stream().allMatch(each -> each.outcome() == RecordedOutcome.APPLIED)) {
      checkChoice(complete);
    }
    submissionCount = 0;
    predictions.clear();
    verdicts.clear();
  }

  private void checkChange(Change reported, Verdict verdict, boolean knowsAllCopies) {
    RecordedOutcome outcome = reported.predictedOutcome();
    boolean isCorrect;
    if (knowsAllCopies) {
      result.incrementCount(outcome == null ? Counter.UNCHANGED_RESULTS : Counter.CHANGED_RESULTS);
      isCorrect =
          predictions.stream()
              .map(prediction -> computeChange(prediction.outcome(), prediction.result(), verdict))
              .anyMatch(
                  expected ->
                      expected.equals(reported)
                          || reported.equals(new Change(expected.predictedOutcome(), WITHHELD)));
    } else {
      isCorrect =
          outcome == null
              || computeChange(outcome, reported.predictedResult(), verdict).equals(reported);
    }
    if (!isCorrect) {
      result.addViolation(
          Check.CHANGE_IS_REPORTED,
          "%s was reported with %s after %s".formatted(verdict, reported, predictions));
    }
  }

  private static Change computeChange(
      RecordedOutcome outcome, Map<String, Object> predictedResult, Verdict verdict) {
    boolean isAsPredicted =
        outcome == verdict.outcome()
            && (!verdict.isCommitted() || predictedResult.equals(verdict.detail()));
    return isAsPredicted || outcome == RecordedOutcome.DEFERRED
        ? Change.NONE
        : new Change(outcome, predictedResult);
  }

  private void checkChoice(Verdict verdict) {
    result.incrementCount(verdict.isCommitted() ? Counter.KEPT_CHOICES : Counter.LOST_CHOICES);
    if (predictions.stream()
        .noneMatch(prediction -> concernsChoice(verdict, prediction.result()))) {
      result.addViolation(Check.CHOICE_IS_KEPT, verdict + " follows " + predictions);
    }
  }

  private static boolean concernsChoice(Verdict verdict, Map<String, Object> choice) {
    if (verdict.isCommitted()) {
      return verdict.detail().equals(choice);
    }
    Map<?, ?> details = verdict.detail().get("details") instanceof Map<?, ?> map ? map : Map.of();
    return switch (String.valueOf(verdict.detail().get("code"))) {
      case "no_free_pallet", "no_free_slot" -> false;
      case "pallet_held", "unknown_pallet", "choice_unavailable", "pallet_quarantined" ->
          ("pallet/" + choice.get("pallet_id")).equals(details.get("key"));
      case "dock_unavailable" ->
          String.valueOf(choice.get("dock")).equals(details.get("dock"))
              && startsBeforeEnd(choice, details)
              && startsBeforeEnd(details, choice);
      default -> true;
    };
  }

  private static boolean startsBeforeEnd(Map<?, ?> first, Map<?, ?> second) {
    return Instant.parse(String.valueOf(first.get("start")))
        .isBefore(Instant.parse(String.valueOf(second.get("end"))));
  }

  private static boolean isWithheld(Verdict verdict) {
    return verdict.isWithheld() || verdict.mayHideDetail(verdict.detail());
  }

  private static boolean showsResult(Change change) {
    return !change.predictedResult().isEmpty() && !change.predictedResult().equals(WITHHELD);
  }
}
