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
    @Nullable ConflictScope conflictScope) {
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
