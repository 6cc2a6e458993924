package io.oxbow.commit.execution;

/** Ends a final pass that has installed writes from a hint which then proved wrong for them. */
final class PassRestart extends RuntimeException {
  private static final long serialVersionUID = 1;

  PassRestart() {
    super(null, null, /* enableSuppression= */ false, /* writableStackTrace= */ false);
  }
}
