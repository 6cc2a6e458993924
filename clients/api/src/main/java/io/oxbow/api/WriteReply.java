package io.oxbow.api;

import com.fasterxml.jackson.annotation.JsonGetter;
import com.fasterxml.jackson.annotation.JsonInclude;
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
 * @param changed whether this is a verdict whose outcome or result differs from the acknowledgement
 * @param predicted what was acknowledged; present if and only if {@code changed}
 * @param unprotected whether this is a verdict that did not wait for the witnesses, so that the
 *     loss of headquarters could change it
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
    @Nullable String observations,
    boolean changed,
    @Nullable Prediction predicted,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean unprotected) {
  /** Creates a prediction, or a verdict that equals its prediction. */
  public WriteReply(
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
    this(
        session,
        sequence,
        status,
        csn,
        durability,
        outcome,
        result,
        reason,
        conflictScope,
        observations,
        false,
        null,
        false);
  }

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

  /** The outcome and result with which a site acknowledged a write. */
  public record Prediction(Outcome outcome, @Nullable JsonNode result) {}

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

  /**
   * Returns this verdict with {@code differing} as its {@link #predicted}, or unchanged for null.
   */
  public WriteReply withPredicted(@Nullable Prediction differing) {
    return new WriteReply(
        session,
        sequence,
        status,
        csn,
        durability,
        outcome,
        result,
        reason,
        conflictScope,
        observations,
        differing != null,
        differing,
        unprotected);
  }

  /** As in the API, only a verdict's JSON has the field. */
  @JsonGetter("changed")
  @Nullable Boolean getChangedField() {
    return hasVerdict() ? changed : null;
  }
}
