package io.oxbow.checker.history;

/** How a write's execution ended. {@link #DEFERRED} is valid only as a prediction. */
public enum RecordedOutcome {
  APPLIED,
  MERGED,
  CONFLICT,
  DEFERRED
}
