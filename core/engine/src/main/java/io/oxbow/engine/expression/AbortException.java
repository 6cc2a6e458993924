package io.oxbow.engine.expression;

/** Ends an execution deterministically. The write is rejected with this code and message. */
public class AbortException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private final String code;

  public AbortException(String code, String message) {
    super(message, null, false, false);
    this.code = code;
  }

  public static AbortException createLimitExceeded(String quantity, int limit) {
    return new AbortException("limit_exceeded", quantity + " exceeds the limit of " + limit);
  }

  public String getCode() {
    return code;
  }
}
