package io.oxbow.api;

import org.jspecify.annotations.Nullable;

/**
 * An {@code application/problem+json} body.
 *
 * @param code the {@link ErrorCode#getCode code}
 * @param field the offending field, such as {@code args.quantity}
 * @param expectedSequence for {@code sequence_gap}, the first sequence to resend; with {@code
 *     outcome_unknown}, all earlier sequences are decided
 * @param forkCsn for {@code history_forked}, the last CSN that the restore kept
 */
public record Problem(
    int status,
    String code,
    String detail,
    @Nullable String field,
    boolean retrySafe,
    @Nullable Long expectedSequence,
    @Nullable Long forkCsn) {
  public Problem(
      int status,
      String code,
      String detail,
      @Nullable String field,
      boolean retrySafe,
      @Nullable Long expectedSequence) {
    this(status, code, detail, field, retrySafe, expectedSequence, null);
  }

  public boolean hasCode(ErrorCode errorCode) {
    return errorCode.getCode().equals(code);
  }
}
