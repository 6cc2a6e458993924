package io.oxbow.engine.expression;

/** A CEL error value. Unlike other aborts, {@code &&}, {@code ||} and quantifiers can absorb it. */
public final class EvaluationException extends AbortException {
  private static final long serialVersionUID = 1L;

  public EvaluationException(String message) {
    super("evaluation_error", message);
  }
}
