package io.oxbow.service;

import io.oxbow.api.ErrorCode;
import io.oxbow.api.Protocol;
import io.oxbow.engine.acceptance.FirstAcceptance;
import io.oxbow.engine.acceptance.WriteValidator;
import io.oxbow.engine.builtin.BuiltInProcedure;
import io.oxbow.engine.builtin.DeviceBlocks;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.record.Execution;
import io.oxbow.engine.write.Write;
import io.oxbow.engine.write.WriteExtension;
import io.oxbow.engine.write.WriteFeature;
import io.oxbow.engine.write.WriteRequest;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A write and the options that concern only its acceptance. The server has already named a
 * one-write session where the client named none, and compiled any expressions.
 *
 * @param minCopies 2 if a node that is alone must refuse the write
 * @param writesFollowReads whether the write must follow everything that the token has read
 * @param readTokens the tokens at the write's first submission; covering them suffices for that
 * @param firstAcceptance what the acknowledgement of an earlier submission returned
 * @param submitsOnRefusal whether a call that the node refuses is logged, to be rejected and listed
 * @param resendAgeMillis the time since the first submission, if a node may hold a copy; else 0
 * @param submitterId the credential with which its device took the write, unless that sends it
 */
public record WriteSubmission(
    WriteRequest request,
    int minCopies,
    boolean writesFollowReads,
    Attempt attempt,
    @Nullable List<SessionToken> readTokens,
    @Nullable FirstAcceptance firstAcceptance,
    boolean submitsOnRefusal,
    long resendAgeMillis,
    ConflictPolicy conflictPolicy,
    @Nullable String submitterId) {
  /** The reason code of a copy that was sent as {@link Attempt#AFTER_CONFLICT}. */
  public static final String CONFLICT_REPORTED = "conflict_reported";

  private static final Execution REPORTED_CONFLICT =
      Execution.createConflict(
          CONFLICT_REPORTED,
          "the write was resent after a node had reported a binding conflict for it",
          Map.of());

  /** What the client says about earlier submissions of a write. */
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

  public WriteSubmission(
      WriteRequest request,
      int minCopies,
      boolean writesFollowReads,
      Attempt attempt,
      @Nullable List<SessionToken> readTokens,
      @Nullable FirstAcceptance firstAcceptance) {
    this(
        request,
        minCopies,
        writesFollowReads,
        attempt,
        readTokens,
        firstAcceptance,
        false,
        0,
        ConflictPolicy.EXPLICIT,
        null);
  }

  public WriteSubmission withRequest(WriteRequest newRequest) {
    return new WriteSubmission(
        newRequest,
        minCopies,
        writesFollowReads,
        attempt,
        readTokens,
        firstAcceptance,
        submitsOnRefusal,
        resendAgeMillis,
        conflictPolicy,
        submitterId);
  }

  public WriteSubmission withoutReadTokens() {
    return new WriteSubmission(
        request,
        minCopies,
        writesFollowReads,
        attempt,
        null,
        firstAcceptance,
        submitsOnRefusal,
        resendAgeMillis,
        conflictPolicy,
        submitterId);
  }

  public WriteSubmission withAttempt(Attempt newAttempt) {
    return new WriteSubmission(
        request,
        minCopies,
        writesFollowReads,
        newAttempt,
        readTokens,
        firstAcceptance,
        submitsOnRefusal,
        resendAgeMillis,
        conflictPolicy,
        submitterId);
  }

  public WriteSubmission withFirstAcceptance(FirstAcceptance acceptance) {
    return new WriteSubmission(
        request,
        minCopies,
        writesFollowReads,
        attempt,
        readTokens,
        acceptance,
        submitsOnRefusal,
        resendAgeMillis,
        conflictPolicy,
        submitterId);
  }

  public WriteSubmission withResendAge(long ageMillis) {
    return new WriteSubmission(
        request,
        minCopies,
        writesFollowReads,
        attempt,
        readTokens,
        firstAcceptance,
        submitsOnRefusal,
        ageMillis,
        conflictPolicy,
        submitterId);
  }

  public WriteSubmission withSubmissionOnRefusal() {
    return new WriteSubmission(
        request,
        minCopies,
        writesFollowReads,
        attempt,
        readTokens,
        firstAcceptance,
        true,
        resendAgeMillis,
        conflictPolicy,
        submitterId);
  }

  public WriteSubmission withConflictPolicy(ConflictPolicy policy) {
    return new WriteSubmission(
        request,
        minCopies,
        writesFollowReads,
        attempt,
        readTokens,
        firstAcceptance,
        submitsOnRefusal,
        resendAgeMillis,
        policy,
        submitterId);
  }

  public WriteSubmission withSubmitterId(String credentialId) {
    return new WriteSubmission(
        request,
        minCopies,
        writesFollowReads,
        attempt,
        readTokens,
        firstAcceptance,
        submitsOnRefusal,
        resendAgeMillis,
        conflictPolicy,
        credentialId);
  }

  /** Returns the refusal of a write whose {@link #submitterId} is revoked or blocked, or null. */
  public @Nullable Refusal findSubmitterDenial(Catalog catalog, Supplier<DeviceBlocks> blocks) {
    return submitterId != null
            && (catalog.isCredentialRevoked(submitterId)
                || blocks.get().credentialIds().contains(submitterId))
        ? new Refusal(
            ErrorCode.FORBIDDEN,
            "the write was submitted with the token %s, which is revoked or blocked"
                .formatted(submitterId))
        : null;
  }

  /** Returns a signed write as it is submitted {@code ageMillis} after its signing. */
  public WriteSubmission toSignedDelivery(long ageMillis) {
    long totalMillis = resendAgeMillis + ageMillis;
    // As the clients do for their own resends.
    return withSubmissionOnRefusal()
        .withConflictPolicy(conflictPolicy.toUnattended())
        .withResendAge(
            totalMillis < Protocol.MIN_RESEND_AGE_MILLIS ? resendAgeMillis : totalMillis);
  }

  /** Returns the write that replaces {@code refusal}, or null if that stands. */
  public @Nullable Write createRefusedCall(
      Refusal refusal,
      Catalog catalog,
      RequestContext context,
      String site,
      long acceptTimeMillis) {
    // Another copy that may succeed must not lose its id to one that is certain to be rejected.
    boolean isOnlyCopy = attempt == Attempt.FIRST;
    boolean mayHaveValidCopy =
        firstAcceptance != null
            || attempt == Attempt.AFTER_CONFLICT
            || Protocol.RECORDS_FIELD.equals(refusal.field());
    // The refusal of an unattended built-in call would reach nobody, and block the later writes.
    String procedure = request.procedure();
    boolean isAttendedBuiltIn =
        procedure != null
            && BuiltInProcedure.find(procedure) != null
            && !conflictPolicy.isUnattended();
    if (!submitsOnRefusal || isAttendedBuiltIn || (mayHaveValidCopy && !isOnlyCopy)) {
      return null;
    }
    Execution rejection =
        Execution.createConflict(
            refusal.code().getCode(),
            refusal.message(),
            refusal.field() == null ? Map.of() : Map.of("field", refusal.field()));
    Write refused =
        WriteValidator.createRefusedCall(
            catalog,
            request,
            context.caller(),
            site,
            acceptTimeMillis,
            rejection,
            context.denial() != null,
            isOnlyCopy);
    return refused != null && isUnattended() ? markUnattended(refused) : refused;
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
    return attempt == Attempt.AFTER_CONFLICT && write.canBindConflict()
        ? write.withBindingConflict(REPORTED_CONFLICT)
        : write;
  }

  /** Returns whether the client takes a conflict of {@code copy} in the reply for final. */
  public boolean bindsConflict(Write copy) {
    return copy.isRejectOnPredictedConflict()
        || (conflictPolicy.isBinding() && copy.canBindConflict());
  }

  /** Returns {@code write}, the validated request, with the extensions that these options need. */
  public Write addExtensions(Write write) {
    Write marked = isUnattended() ? markUnattended(write) : write;
    return submitterId != null && write.hasFeature(WriteFeature.SUBMITTER_REVOCATIONS)
        ? marked.withExtension(
            WriteExtension.SUBMITTER, submitterId.getBytes(StandardCharsets.UTF_8))
        : marked;
  }

  /** Returns {@code write}, or a copy if it can take {@link WriteExtension#UNATTENDED}. */
  public static Write markUnattended(Write write) {
    return needsUnattendedMark(write)
        ? write.withExtension(WriteExtension.UNATTENDED, new byte[0])
        : write;
  }

  public static boolean needsUnattendedMark(Write write) {
    return write.hasFeature(WriteFeature.DEFAULT_BINDING_CONFLICTS)
        && write.findExtension(WriteExtension.UNATTENDED) == null;
  }

  /** Returns whether no worker has seen a prediction of the write, or will see one in time. */
  public boolean isUnattended() {
    return conflictPolicy.isUnattended()
        && firstAcceptance == null
        && attempt != Attempt.AFTER_CONFLICT;
  }
}
