package io.oxbow.api;

import com.fasterxml.jackson.databind.JsonNode;
import org.jspecify.annotations.Nullable;

/**
 * A write's prediction or verdict.
 *
 * @param csn present once the status is final
 * @param durability present while the status is tentative
 * @param reason present if the outcome is a conflict
 * @param conflictScope present while the status is tentative
 * @param observations in a tentative acknowledgement, opaque text that a retry should send
 */
public record WriteReply(
    String session,
    long sequence,
    Status status,
    @Nullable Long csn,
    @Nullable Durability durability,
    Outcome outcome,
    @Nullable JsonNode result,
    @Nullable Reason reason,
    @Nullable ConflictScope conflictScope,
    @Nullable String observations) {
  /** Creates a reply without observations. */
  public WriteReply(
      String session,
      long sequence,
      Status status,
      @Nullable Long csn,
      @Nullable Durability durability,
      Outcome outcome,
      @Nullable JsonNode result,
      @Nullable Reason reason,
      @Nullable ConflictScope conflictScope) {
    this(session, sequence, status, csn, durability, outcome, result, reason, conflictScope, null);
  }

  /** Who can make the verdict differ from the prediction. */
  public enum ConflictScope {
    /** Only this site, or an operator: the write depends only on partitions that the site owns. */
    SITE,
    /** Any site that may write what the write depends on. */
    FLEET
  }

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
