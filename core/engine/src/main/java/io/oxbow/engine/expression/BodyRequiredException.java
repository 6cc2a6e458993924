package io.oxbow.engine.expression;

/** Ends an execution on heads whose result may depend on a body. It runs again on whole records. */
public final class BodyRequiredException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  public BodyRequiredException() {
    super(null, null, false, false);
  }
}
