package io.oxbow.api;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A page of exceptions in CSN order. {@code next} is the following request's {@code after}. */
public record ExceptionsReply(List<Entry> exceptions, long next) {
  /**
   * A write that needs a supervisor's attention.
   *
   * @param causes empty if it is listed only because its verdict differs from its prediction
   */
  public record Entry(
      long csn,
      String principal,
      String session,
      long sequence,
      String site,
      String acceptedAt,
      @Nullable String procedure,
      @Nullable JsonNode args,
      Decision predicted,
      Decision verdict,
      List<Reason> causes) {}

  /** An outcome with its result or reason. */
  public record Decision(
      WriteReply.Outcome outcome, @Nullable JsonNode result, @Nullable Reason reason) {}
}
