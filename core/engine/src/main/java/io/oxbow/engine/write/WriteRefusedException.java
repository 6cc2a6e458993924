package io.oxbow.engine.write;

import io.oxbow.engine.record.Execution;
import io.oxbow.engine.value.InvalidFieldException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A request was not accepted and had no effect. The message is meant for the client. */
public final class WriteRefusedException extends Exception {
  private static final long serialVersionUID = 1L;

  /** The class of a refusal, which selects the HTTP status. */
  public enum Kind {
    /** HTTP 400. */
    INVALID,
    /** HTTP 403. */
    FORBIDDEN,
    /** HTTP 413. */
    TOO_LARGE
  }

  private final Kind kind;
  private final String code;
  private final @Nullable String field;

  public WriteRefusedException(Kind kind, String code, @Nullable String field, String message) {
    super(message, null, false, false);
    this.kind = kind;
    this.code = code;
    this.field = field;
  }

  public static WriteRefusedException createFrom(InvalidFieldException error) {
    String message = Objects.requireNonNull(error.getMessage());
    return error.isForbidden()
        ? new WriteRefusedException(Kind.FORBIDDEN, Execution.FORBIDDEN, error.getPath(), message)
        : new WriteRefusedException(
            Kind.INVALID, Execution.INVALID_ARGUMENT, error.getPath(), message);
  }

  public Kind getKind() {
    return kind;
  }

  /** Returns a stable code, such as {@code invalid}. */
  public String getCode() {
    return code;
  }

  /** Returns the path of the offending field, such as {@code args.lines[2].quantity}. */
  public @Nullable String getField() {
    return field;
  }
}
