package io.oxbow.api;

import com.fasterxml.jackson.databind.JsonNode;
import org.jspecify.annotations.Nullable;

/**
 * A write's prediction or verdict.
 *
 * @param csn present once the status is final
 * @param durability present while the status is tentative
 * @param reason present if the outcome is a conflict
 */
public record WriteReply(
    String session,
    long sequence,
    Status status,
    @Nullable Long csn,
    @Nullable Durability durability,
    Outcome outcome,
    @Nullable JsonNode result,
    @Nullable Reason reason) {
  public enum Status {
    TENTATIVE,
    COMMITTED,
    REJECTED
  }

  public enum Outcome {
    APPLIED,
    MERGED,
    CONFLICT,
    DEFERRED
  }

  public enum Durability {
    REPLICATED,
    SINGLE_DISK
  }

  public boolean hasVerdict() {
    return status != Status.TENTATIVE;
  }
}
