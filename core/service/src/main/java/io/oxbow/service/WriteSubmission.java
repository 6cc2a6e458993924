package io.oxbow.service;

import io.oxbow.api.ErrorCode;
import io.oxbow.engine.Execution;
import io.oxbow.engine.FirstAcceptance;
import io.oxbow.engine.Write;
import io.oxbow.engine.WriteRequest;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A write and the options that concern only its acceptance. The server has already named a
 * one-write session where the client named none, and compiled any expressions.
 *
 * @param minCopies 2 if a node that is alone must refuse the write
 * @param writesFollowReads whether the write must follow everything that the token has read
 * @param readTokens the tokens at the write's first submission; covering them suffices for that
 * @param firstAcceptance what the acknowledgement of an earlier submission returned
 */
public record WriteSubmission(
    WriteRequest request,
    int minCopies,
    boolean writesFollowReads,
    Attempt attempt,
    @Nullable List<SessionToken> readTokens,
    @Nullable FirstAcceptance firstAcceptance) {
  /** The reason code of a copy that was sent as {@link Attempt#AFTER_CONFLICT}. */
  public static final String CONFLICT_REPORTED = "conflict_reported";

  private static final Execution REPORTED_CONFLICT =
      Execution.createConflict(
          CONFLICT_REPORTED,
          "the write was resent after a node had reported a binding conflict for it",
          Map.of());

  /** What the client says about earlier submissions of a write whose conflict is binding. */
  public enum Attempt {
    /** Any node at which the client's credential is valid may hold a copy. */
    UNKNOWN,
    /** No other node holds a copy. */
    FIRST,
    /** A node has reported a binding conflict, so this copy must be rejected too. */
    AFTER_CONFLICT
  }

  public WriteSubmission(WriteRequest request) {
    this(request, 1, false);
  }

  public WriteSubmission(WriteRequest request, int minCopies, boolean writesFollowReads) {
    this(request, minCopies, writesFollowReads, Attempt.UNKNOWN);
  }

  public WriteSubmission(
      WriteRequest request, int minCopies, boolean writesFollowReads, Attempt attempt) {
    this(request, minCopies, writesFollowReads, attempt, null);
  }

  public WriteSubmission(
      WriteRequest request,
      int minCopies,
      boolean writesFollowReads,
      Attempt attempt,
      @Nullable List<SessionToken> readTokens) {
    this(request, minCopies, writesFollowReads, attempt, readTokens, null);
  }

  public WriteSubmission withRequest(WriteRequest newRequest) {
    return new WriteSubmission(
        newRequest, minCopies, writesFollowReads, attempt, readTokens, firstAcceptance);
  }

  public WriteSubmission withoutReadTokens() {
    return new WriteSubmission(
        request, minCopies, writesFollowReads, attempt, null, firstAcceptance);
  }

  public WriteSubmission withAttempt(Attempt newAttempt) {
    return new WriteSubmission(
        request, minCopies, writesFollowReads, newAttempt, readTokens, firstAcceptance);
  }

  public WriteSubmission withFirstAcceptance(FirstAcceptance acceptance) {
    return new WriteSubmission(
        request, minCopies, writesFollowReads, attempt, readTokens, acceptance);
  }

  /** Returns whether a node has acknowledged a copy. An exception's retry is a new write. */
  public boolean wasAcknowledged() {
    return firstAcceptance != null && request.retry() == null;
  }

  /**
   * Returns the answer to a write whose content a node refuses with {@code refusal}, and for which
   * it has found no verdict. A client that names a {@link ValidationScope} tracks its own copies.
   */
  public Refusal qualifyRefusal(RequestContext context, Refusal refusal) {
    return wasAcknowledged() && context.validationScope() == null
        ? new Refusal(
            ErrorCode.OUTCOME_UNKNOWN,
            "the acknowledged copy of this write may still commit, and this node accepts no other: "
                + refusal.message())
        : refusal;
  }

  /** Returns {@code write}, the validated request, with any conflict that already binds it. */
  public Write bindReportedConflict(Write write) {
    return attempt == Attempt.AFTER_CONFLICT ? write.withPrediction(REPORTED_CONFLICT) : write;
  }
}
