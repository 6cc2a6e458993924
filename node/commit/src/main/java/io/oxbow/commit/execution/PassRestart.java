package io.oxbow.commit.execution;

/** Ends a pass that has relied on a part of a hint which then proved wrong. */
final class PassRestart extends RuntimeException {
  private static final long serialVersionUID = 1;

  PassRestart() {
    super(null, null, /* enableSuppression= */ false, /* writableStackTrace= */ false);
  }
}
