package io.oxbow.engine.expression;

import io.oxbow.runtime.MalformedDataException;
import java.util.Map;
import java.util.Objects;

/** Ends an execution deterministically. The write is rejected with this code and message. */
public class AbortException extends RuntimeException {
  /** The reason code of a write whose arguments, program or observed values do not decode. */
  public static final String MALFORMED_WRITE = "malformed_write";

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

  public static AbortException createMalformedWrite(MalformedDataException cause) {
    return new AbortException(MALFORMED_WRITE, Objects.requireNonNull(cause.getMessage()));
  }

  public String getCode() {
    return code;
  }

  public Map<String, String> getDetails() {
    return details;
  }
}
