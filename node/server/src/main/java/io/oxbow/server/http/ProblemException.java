package io.oxbow.server.http;

import io.oxbow.api.ErrorCode;
import io.oxbow.service.Refusal;
import org.jspecify.annotations.Nullable;

/** Ends the handling of a request with a problem document, before it has had any effect. */
final class ProblemException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private final transient Refusal refusal;

  ProblemException(ErrorCode code, @Nullable String field, String message) {
    this(new Refusal(code, message, field, 0));
  }

  ProblemException(Refusal refusal) {
    super(refusal.message(), null, false, false);
    this.refusal = refusal;
  }

  static ProblemException createInvalid(@Nullable String field, String message) {
    return new ProblemException(ErrorCode.INVALID, field, message);
  }

  /** Shortens a client's text for use in a message. */
  static String quoteText(String text) {
    int maxLength = 100;
    return "'" + (text.length() <= maxLength ? text : text.substring(0, maxLength) + "...") + "'";
  }

  Refusal getRefusal() {
    return refusal;
  }
}
