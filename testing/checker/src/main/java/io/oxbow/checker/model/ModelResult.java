package io.oxbow.checker.model;

import io.oxbow.checker.history.HistoryEvent.Verdict;
import io.oxbow.checker.history.RecordedOutcome;
import java.util.Map;

/**
 * The model's verdict on one write.
 *
 * @param detail the result, or a reason without its message
 */
public record ModelResult(RecordedOutcome outcome, Map<String, Object> detail) {
  /** The store's own reason, not a procedure's, so only its code is modelled. */
  public static final ModelResult DEPENDENCY_REJECTED = createRejection("dependency_rejected");

  /** Replaces the reason of a binding conflict in a copy that was sent after it was reported. */
  public static final ModelResult CONFLICT_REPORTED = createRejection("conflict_reported");

  /** The reason of a write whose site may not write its partition. */
  public static final ModelResult FORBIDDEN = createRejection("forbidden");

  static ModelResult createApplied(Map<String, Object> result) {
    return new ModelResult(RecordedOutcome.APPLIED, result);
  }

  static ModelResult createGranted(boolean isAsRequested, Map<String, Object> result) {
    return new ModelResult(
        isAsRequested ? RecordedOutcome.APPLIED : RecordedOutcome.MERGED, result);
  }

  static ModelResult createRejection(String code) {
    return new ModelResult(RecordedOutcome.CONFLICT, Map.of("code", code));
  }

  static ModelResult createRejection(String code, Map<String, Object> details) {
    return new ModelResult(RecordedOutcome.CONFLICT, Map.of("code", code, "details", details));
  }

  /** Returns whether the outcomes and the results are equal. A reason's message is ignored. */
  public boolean matchesVerdict(Verdict verdict) {
    if (verdict.mayHideDetail(detail)) {
      return outcome == verdict.outcome();
    }
    return outcome == verdict.outcome()
        && (outcome == RecordedOutcome.CONFLICT
            ? verdict.detail().entrySet().containsAll(detail.entrySet())
            : detail.equals(verdict.detail()));
  }
}
