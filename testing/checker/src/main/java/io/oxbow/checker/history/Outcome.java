package io.oxbow.checker.history;

/** How a write's execution ended. {@link #DEFERRED} is valid only as a prediction. */
public enum Outcome {
  APPLIED,
  MERGED,
  CONFLICT,
  DEFERRED
}
