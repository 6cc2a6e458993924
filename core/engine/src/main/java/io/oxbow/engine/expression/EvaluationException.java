package io.oxbow.engine.expression;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A CEL error value. Unlike other aborts, {@code &&}, {@code ||} and quantifiers can absorb it. */
public final class EvaluationException extends AbortException {
  private static final long serialVersionUID = 1L;
  public static final String CODE = "evaluation_error";
  private static final int NO_VALUE = -1;

  private final int offendingValue;
  private transient @Nullable Object statement;

  public EvaluationException(String message) {
    this(message, NO_VALUE);
  }

  /** {@code offendingValue} is a reference into the frame. */
  EvaluationException(String message, int offendingValue) {
    super(CODE, message);
    this.offendingValue = offendingValue;
  }

  public EvaluationException(String message, Map<String, String> details) {
    super(CODE, message, details);
    offendingValue = NO_VALUE;
  }

  /** Returns the reference of the value that has the wrong type or lacks a field, or -1. */
  public int getOffendingValue() {
    return offendingValue;
  }

  /** Returns the innermost statement that the error has ended, if any. */
  public @Nullable Object getStatement() {
    return statement;
  }

  /** Notes that the error has ended {@code endedStatement}, and returns this. */
  public EvaluationException addStatement(Object endedStatement) {
    statement = statement == null ? endedStatement : statement;
    return this;
  }
}
