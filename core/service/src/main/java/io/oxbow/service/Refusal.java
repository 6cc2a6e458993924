package io.oxbow.service;

import io.oxbow.api.ErrorCode;
import io.oxbow.engine.write.WriteId;
import io.oxbow.engine.write.WriteRefusedException;
import org.jspecify.annotations.Nullable;

/**
 * Why a request was not served. It had no effect, unless the code is {@code outcome_unknown}.
 *
 * @param field the offending field of the request
 * @param expectedSequence for {@code sequence_gap}, the first sequence to resend; for {@code
 *     outcome_unknown} about a decided write, the first one that is not decided; otherwise 0
 */
public record Refusal(ErrorCode code, String message, @Nullable String field, long expectedSequence)
    implements WriteResult {
  public Refusal(ErrorCode code, String message) {
    this(code, message, null, 0);
  }

  public static Refusal createIndexNotFound(String name) {
    return new Refusal(ErrorCode.NOT_FOUND, "there is no index " + name, "index", 0);
  }

  public static Refusal fromException(WriteRefusedException cause) {
    ErrorCode code =
        switch (cause.getKind()) {
          case INVALID ->
              cause.getCode().equals(ErrorCode.UNKNOWN_PROCEDURE.getCode())
                  ? ErrorCode.UNKNOWN_PROCEDURE
                  : ErrorCode.INVALID;
          case FORBIDDEN ->
              cause.getCode().equals(ErrorCode.VERSION_CLOSED.getCode())
                  ? ErrorCode.VERSION_CLOSED
                  : ErrorCode.FORBIDDEN;
          case TOO_LARGE -> ErrorCode.TOO_LARGE;
        };
    return new Refusal(code, String.valueOf(cause.getMessage()), cause.getField(), 0);
  }

  public static Refusal createReadForbidden(String site, String partition) {
    return new Refusal(
        ErrorCode.FORBIDDEN,
        "site " + site + " may not read partition " + partition,
        "partition",
        0);
  }

  public static Refusal createPredecessorRefused() {
    return new Refusal(
        ErrorCode.PREDECESSOR_REFUSED, "an earlier write of this session in the batch was refused");
  }

  public static Refusal createSessionAhead() {
    return new Refusal(
        ErrorCode.SESSION_AHEAD, "this node's view does not cover the session token yet");
  }

  public static Refusal createSequenceGap(long sequence, long expectedSequence) {
    return new Refusal(
        ErrorCode.SEQUENCE_GAP,
        "sequence " + sequence + " leaves a gap; resend from sequence " + expectedSequence,
        "sequence",
        expectedSequence);
  }

  public static Refusal createLinkGap(WriteId previous) {
    return new Refusal(
        ErrorCode.SEQUENCE_GAP,
        "previous names sequence "
            + previous.sequence()
            + " of session "
            + previous.session()
            + ", which this node lacks; resend it first",
        "previous",
        previous.sequence());
  }

  public static Refusal createSequenceReused(long sequence) {
    return new Refusal(
        ErrorCode.SEQUENCE_REUSED,
        "sequence " + sequence + " already belongs to a write with different content",
        "sequence",
        0);
  }

  public static Refusal createVerdictAmbiguous(long sequence) {
    return new Refusal(
        ErrorCode.SEQUENCE_REUSED,
        "another client uses this session, so the verdict of sequence %d may be another write's; resend the write to get its own"
            .formatted(sequence),
        "session",
        0);
  }

  public static Refusal createVerdictExpired(long sequence) {
    return new Refusal(
        ErrorCode.EXPIRED, "the verdict of sequence " + sequence + " is past its retention");
  }

  /** Answers a retry whose token shows the verdicts through {@code decidedSequence}. */
  public static Refusal createVerdictUnreachable(String message, long decidedSequence) {
    return new Refusal(ErrorCode.OUTCOME_UNKNOWN, message, null, decidedSequence + 1);
  }

  public static Refusal createWriteNotFound(long sequence) {
    return new Refusal(ErrorCode.NOT_FOUND, "this node holds no write with sequence " + sequence);
  }
}
