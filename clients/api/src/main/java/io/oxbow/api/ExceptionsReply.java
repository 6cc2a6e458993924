package io.oxbow.api;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A page of exceptions in CSN order. {@code next} is the following request's {@code after}. */
public record ExceptionsReply(List<Entry> exceptions, long next, boolean hasMore) {
  /**
   * A write that needs a supervisor's attention.
   *
   * @param csn the CSN at which it was listed, which is after {@code verdictCsn} for a duplicate
   * @param id identifies the write and its outcome, on every list and after a restore
   * @param digest of its position and state
   * @param causes empty if it is listed only because its verdict differs from its prediction
   * @param replicaSet whose list it is on; {@code site} accepted the write
   * @param retryable whether the answering node can retry it
   * @param tentative whether the write that resolved or reopened it has yet to commit
   * @param resolution null while it is open
   */
  public record Entry(
      long csn,
      String id,
      long verdictCsn,
      String digest,
      String principal,
      String session,
      long sequence,
      String site,
      String acceptedAt,
      @Nullable String procedure,
      @Nullable JsonNode args,
      Decision predicted,
      Decision verdict,
      List<Reason> causes,
      String replicaSet,
      String code,
      Explanation explanation,
      boolean retryable,
      boolean tentative,
      @Nullable Resolution resolution) {}

  /** An exception in plain words. */
  public record Explanation(
      String told, String happened, @Nullable String winningSite, List<String> goods) {}

  /** Who dealt with an exception. {@code retrySession} is that of the repeated write, if any. */
  public record Resolution(
      String principal,
      String site,
      String resolvedAt,
      String note,
      @Nullable String retrySession) {}

  /** An outcome with its result or reason. */
  public record Decision(
      WriteReply.Outcome outcome, @Nullable JsonNode result, @Nullable Reason reason) {}
}
