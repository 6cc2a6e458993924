package io.oxbow.api;

import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Why a request was not served. Only {@link #OUTCOME_UNKNOWN} may have had an effect. */
public enum ErrorCode {
  /** The request is malformed, or a field is unknown, missing, mistyped or out of range. */
  INVALID(400, false),
  /** The procedure, or that version of it, is not registered. */
  UNKNOWN_PROCEDURE(400, false),
  /** The bearer token is missing, malformed, expired, revoked or not valid at this site. */
  UNAUTHORIZED(401, false),
  /** The caller's role or site lacks the right. */
  FORBIDDEN(403, false),
  /** The write pins a procedure version that was superseded and is not kept open. */
  VERSION_CLOSED(403, false),
  NOT_FOUND(404, false),
  METHOD_NOT_ALLOWED(405, false),
  /** The node lacks the session's previous write. Resend from {@code expected_sequence}. */
  SEQUENCE_GAP(409, true),
  /** The session and sequence already name a write with different content. */
  SEQUENCE_REUSED(409, false),
  /** An earlier write of the same session in this batch was refused. */
  PREDECESSOR_REFUSED(409, true),
  /** The request's {@code validation_scope} is not the node's. Resend with the response's. */
  SCOPE_CHANGED(409, true),
  /** An operator's command does not apply to the current state. */
  FAILED_PRECONDITION(409, false),
  /** The verdict or the changes are past their retention. */
  EXPIRED(410, false),
  /** The cursor or session token names a commit after {@code fork_csn}, which a restore lost. */
  HISTORY_FORKED(410, false),
  TOO_LARGE(413, false),
  /** A rate, connection or in-flight limit was reached. Retry after {@code Retry-After}. */
  OVERLOADED(429, true),
  /** A defect in the node, met before the request had any effect. */
  INTERNAL(500, true),
  /** The node's view does not cover the session token yet. */
  SESSION_AHEAD(503, true),
  COMMIT_UNREACHABLE(503, true),
  NOT_READY(503, true),
  /** The write asked for {@code min_copies} 2, and the node reaches no peer. */
  INSUFFICIENT_COPIES(503, true),
  /** The write may have been accepted. Retry with the same session and sequence. */
  OUTCOME_UNKNOWN(504, true),
  DISK_FULL(507, true);

  private final String code = name().toLowerCase(Locale.ROOT);
  private final int httpStatus;
  private final boolean retrySafe;

  ErrorCode(int httpStatus, boolean retrySafe) {
    this.httpStatus = httpStatus;
    this.retrySafe = retrySafe;
  }

  /** Returns the stable {@code code} of the problem document. */
  public String getCode() {
    return code;
  }

  public int getHttpStatus() {
    return httpStatus;
  }

  /** Returns whether the identical request is safe to send again, and may then succeed. */
  public boolean isRetrySafe() {
    return retrySafe;
  }

  /** Returns the constant for {@code code}, or null if a newer server introduced it. */
  public static @Nullable ErrorCode findByCode(String code) {
    for (ErrorCode candidate : values()) {
      if (candidate.code.equals(code)) {
        return candidate;
      }
    }
    return null;
  }
}
