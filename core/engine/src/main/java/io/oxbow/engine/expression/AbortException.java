package io.oxbow.engine.expression;

import java.util.Map;

/** Ends an execution deterministically. The write is rejected with this code and message. */
public class AbortException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private final String code;
  private final transient Map<String, String> details;

  public AbortException(String code, String message) {
    this(code, message, Map.of());
  }

  public AbortException(String code, String message, Map<String, String> details) {
    super(message, null, false, false);
    this.code = code;
    this.details = details;
  }

  public static AbortException createLimitExceeded(String quantity, int limit) {
    return new AbortException("limit_exceeded", quantity + " exceeds the limit of " + limit);
  }

  public String getCode() {
    return code;
  }

  public Map<String, String> getDetails() {
    return details;
  }
}
