package io.oxbow.commit.requests;

import io.oxbow.api.ErrorCode;
import io.oxbow.commit.admission.Admission;
import io.oxbow.commit.state.AppliedState;
import io.oxbow.commit.state.CommitState;
import io.oxbow.commit.state.MemberReadiness;
import io.oxbow.commit.state.StoredVerdicts;
import io.oxbow.engine.acceptance.WriteValidator;
import io.oxbow.engine.builtin.BuiltInProcedure;
import io.oxbow.engine.builtin.CredentialSelector;
import io.oxbow.engine.builtin.DeviceBlocks;
import io.oxbow.engine.builtin.FinalizeUpgrade;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.expression.ExecutionLimits;
import io.oxbow.engine.write.SessionKey;
import io.oxbow.engine.write.Write;
import io.oxbow.engine.write.WriteId;
import io.oxbow.engine.write.WriteLink;
import io.oxbow.engine.write.WriteRefusedException;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.runtime.ByteWriter;
import io.oxbow.runtime.Clock;
import io.oxbow.runtime.Environment;
import io.oxbow.service.DryRun;
import io.oxbow.service.Refusal;
import io.oxbow.service.RequestContext;
import io.oxbow.service.Responder;
import io.oxbow.service.Responders;
import io.oxbow.service.SessionToken;
import io.oxbow.service.ValidationScope;
import io.oxbow.service.WriteResult;
import io.oxbow.service.WriteStatus;
import io.oxbow.service.WriteSubmission;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Validates the writes that a commit node receives, and answers with verdicts. Main loop. */
public final class CommitWrites {
  /** Bounds the time for which one batch's preconditions hold the main loop. */
  private static final long MAX_VALIDATION_STEPS = ExecutionLimits.MAX_STEPS;

  private final Clock clock;
  private final RandomGenerator random;
  private final CommitState state;
  private final CommitReads reads;
  private final WriteForwarder forwarder;
  private final MemberReadiness readiness;

  private final WriteValidator validator = new WriteValidator();
  private final Set<ForwardedBatch> forwardedBatches =
      Collections.newSetFromMap(new IdentityHashMap<>());

  /** Writes that are on their way into the log. */
  private record ForwardedBatch(String principal, List<WriteRequest> requests) {}

  public CommitWrites(
      Environment environment,
      CommitState state,
      CommitReads reads,
      WriteForwarder forwarder,
      MemberReadiness readiness) {
    this.clock = environment.getClock();
    this.random = environment.getRandom();
    this.state = state;
    this.reads = reads;
    this.forwarder = forwarder;
    this.readiness = readiness;
  }

  public void submitWrites(
      RequestContext context,
      List<WriteSubmission> submissions,
      Responder<List<WriteResult>> responder) {
    if (!readiness.acceptsRequests()) {
      responder.refuse(ViewReads.createNotReady());
      return;
    }
    if (state.getApplied().catalog().getRestores().awaitsAuthorization()
        && !submissions.stream()
            .allMatch(
                submission ->
                    BuiltInProcedure.mayPrecedeResubmission(submission.request().procedure()))) {
      // The refusal is temporary, since a site may yet resubmit a copy of the write.
      responder.refuse(
          new Refusal(
              ErrorCode.NOT_READY,
              "the restore left a gap; until `oxbow admin confirm-gap` has ended, only catalog changes other than a site's retirement may commit"));
      return;
    }
    boolean followsReads = submissions.stream().anyMatch(WriteSubmission::writesFollowReads);
    if (!followsReads && context.token().csn() <= state.getApplied().csn()) {
      forwardWrites(context, submissions, responder);
      return;
    }
    // Without writes-follow-reads, the wait only lets the catalog reach what the client has seen.
    SessionToken awaited =
        followsReads ? context.token() : SessionToken.fromCsn(context.token().csn());
    reads.resolveToken(
        new RequestContext(context.caller(), awaited),
        new Responder<>() {
          @Override
          public void respond(Long csn, SessionToken token) {
            forwardWrites(context, submissions, responder);
          }

          @Override
          public void refuse(Refusal refusal) {
            if (followsReads) {
              responder.refuse(refusal);
            } else {
              forwardWrites(context, submissions, responder);
            }
          }
        });
  }

  public void dryRunWrite(
      RequestContext context, WriteRequest request, Responder<DryRun> responder) {
    reads.dryRunWrite(context, request, clock.getWallClockMillis(), responder);
  }

  private void forwardWrites(
      RequestContext context,
      List<WriteSubmission> submissions,
      Responder<List<WriteResult>> responder) {
    forwardWrites(context, submissions, null, responder);
  }

  /**
   * Forwards the valid writes. An invalid one may be the retry of a write that an earlier catalog
   * or role allowed, so its first copy is looked up before it is refused.
   *
   * @param firstCopies the result of each write's first copy, or null before that look-up
   */
  private void forwardWrites(
      RequestContext context,
      List<WriteSubmission> submissions,
      @Nullable Function<WriteId, @Nullable WriteResult> firstCopies,
      Responder<List<WriteResult>> responder) {
    ByteWriter payload = new ByteWriter(256 * submissions.size());
    List<@Nullable WriteResult> localResults = new ArrayList<>(submissions.size());
    Set<String> refusedSessions = new HashSet<>();
    List<WriteRequest> forwarded = new ArrayList<>(submissions.size());
    long endCostSteps = validator.getTotalCostSteps() + MAX_VALIDATION_STEPS;
    Refusal scopeRefusal =
        ValidationScope.check(context, state.getApplied().catalog(), Catalog.HEADQUARTERS);
    for (WriteSubmission submission : submissions) {
      WriteRequest request = submission.request();
      WriteId previous = request.link() == null ? null : request.link().previous();
      WriteResult result =
          refusedSessions.contains(request.session())
                  || (previous != null && refusedSessions.contains(previous.session()))
              ? Refusal.createPredecessorRefused()
              : scopeRefusal;
      try {
        result = result != null ? result : appendWrite(context, submission, payload, endCostSteps);
      } catch (WriteRefusedException e) {
        if (firstCopies == null) {
          lookUpFirstCopies(context, submissions, responder);
          return;
        }
        result =
            answerInvalidWrite(
                request,
                firstCopies.apply(request.getId()),
                submission.qualifyRefusal(context, Refusal.fromException(e)));
      }
      localResults.add(result);
      if (result == null) {
        forwarded.add(request);
      } else if (result instanceof Refusal) {
        refusedSessions.add(request.session());
      }
    }
    long appliedCsn = state.getApplied().csn();
    if (forwarded.isEmpty()) {
      respond(context, localResults, List.of(), Long.MAX_VALUE, responder);
      return;
    }
    ForwardedBatch batch = new ForwardedBatch(context.caller().principal(), forwarded);
    forwardedBatches.add(batch);
    forwarder.submitBatch(
        payload.toByteArray(),
        forwarded.size(),
        results -> {
          forwardedBatches.remove(batch);
          respond(context, localResults, results, appliedCsn, responder);
        });
  }

  private void lookUpFirstCopies(
      RequestContext context,
      List<WriteSubmission> submissions,
      Responder<List<WriteResult>> responder) {
    // Collected before the read, since such a copy may commit just after it.
    Set<WriteId> forwardedIds = new HashSet<>();
    for (ForwardedBatch batch : forwardedBatches) {
      if (batch.principal().equals(context.caller().principal())) {
        batch.requests().forEach(request -> forwardedIds.add(request.getId()));
      }
    }
    reads.findLatestVerdicts(
        context,
        submissions.stream().map(submission -> submission.request().getId()).toList(),
        Responders.create(
            (verdicts, _) ->
                forwardWrites(
                    context,
                    submissions,
                    id ->
                        verdicts.containsKey(id) || !forwardedIds.contains(id)
                            ? verdicts.get(id)
                            : WriteForwarder.createOutcomeUnknown(),
                    responder),
            refusal -> forwardWrites(context, submissions, _ -> refusal, responder)));
  }

  private static WriteResult answerInvalidWrite(
      WriteRequest request, @Nullable WriteResult firstCopy, Refusal refusal) {
    if (firstCopy instanceof WriteStatus verdict
        && verdict.contentHash() != Write.computeContentHash(request)) {
      return Refusal.createSequenceReused(request.sequence());
    }
    return firstCopy == null ? refusal : firstCopy;
  }

  /** Returns a refusal if the batch has no room for the write, which a later request may have. */
  private @Nullable Refusal appendWrite(
      RequestContext context, WriteSubmission submission, ByteWriter payload, long endCostSteps)
      throws WriteRefusedException {
    if (validator.getTotalCostSteps() >= endCostSteps) {
      return new Refusal(
          ErrorCode.OVERLOADED,
          "checking the batch's earlier writes took " + MAX_VALIDATION_STEPS + " steps");
    }
    // A later CSN than the catalog's would close the version that this catalog resolves.
    AppliedState applied = state.getApplied();
    WriteRequest request =
        removeDecidedPredecessor(context, submission.request()).withCsns(applied.csn(), 0);
    Write write = validateWrite(applied.catalog(), context, submission.withRequest(request));
    if (payload.getLength() + Integer.BYTES + write.getLength() > Admission.MAX_SECTION_BYTES) {
      return new Refusal(
          payload.getLength() == 0 ? ErrorCode.TOO_LARGE : ErrorCode.OVERLOADED,
          "the batch exceeds " + Admission.MAX_SECTION_BYTES + " bytes");
    }
    payload.writeBytes(
        FinalizeUpgrade.addSecret(submission.bindReportedConflict(write), random).getEncoded());
    return null;
  }

  private Write validateWrite(Catalog catalog, RequestContext context, WriteSubmission submission)
      throws WriteRefusedException {
    long nowMillis = clock.getWallClockMillis();
    Refusal denial = submission.findSubmitterDenial(catalog, () -> DeviceBlocks.NONE);
    try {
      if (denial != null) {
        throw new WriteRefusedException(
            WriteRefusedException.Kind.FORBIDDEN, denial.code().getCode(), null, denial.message());
      }
      Write write =
          validator.validate(
              catalog,
              submission.request(),
              context.caller(),
              Catalog.HEADQUARTERS,
              nowMillis,
              submission.firstAcceptance());
      CredentialSelector.checkCall(write, context.isKnownName());
      WriteRefusedException closedVersion =
          submission.submitsOnRefusal() ? WriteValidator.findClosedVersion(catalog, write) : null;
      if (closedVersion != null) {
        throw closedVersion;
      }
      return submission.addExtensions(write);
    } catch (WriteRefusedException e) {
      Write refusedCall =
          (denial == null ? submission : submission.withSubmissionOnRefusal())
              .createRefusedCall(
                  Refusal.fromException(e), catalog, context, Catalog.HEADQUARTERS, nowMillis);
      if (refusedCall == null) {
        throw e;
      }
      return refusedCall;
    }
  }

  /** A predecessor whose verdict the client has must not block the write if a restore lost it. */
  private static WriteRequest removeDecidedPredecessor(
      RequestContext context, WriteRequest request) {
    if (!context.showsPredecessorVerdict(request)) {
      return request;
    }
    WriteLink link = request.link();
    return request.withLink(link == null ? WriteLink.FIRST : new WriteLink(null, link.skipped()));
  }

  /** A verdict up to {@code precedingCsn} is that of an earlier copy, which a site may have had. */
  private void respond(
      RequestContext context,
      List<@Nullable WriteResult> localResults,
      List<WriteResult> forwardedResults,
      long precedingCsn,
      Responder<List<WriteResult>> responder) {
    List<WriteResult> results = new ArrayList<>(localResults.size());
    Iterator<WriteResult> forwarded = forwardedResults.iterator();
    SessionToken token = context.token();
    Set<SessionKey> resentSessions = new HashSet<>();
    for (WriteResult localResult : localResults) {
      WriteResult result = localResult == null ? forwarded.next() : localResult;
      results.add(result);
      if (result instanceof WriteStatus status) {
        SessionKey session = SessionKey.of(context.caller().principal(), status.session());
        token =
            token
                .advanceCsn(status.csn())
                .withMark(new SessionToken.Mark(session, status.sequence(), status.sequence()));
        if (!token.hasSiteWrites()
            && status.csn() <= precedingCsn
            && resentSessions.add(session)
            && state.readView(
                view -> StoredVerdicts.readSession(view, session).hasSiteVerdicts())) {
          token = token.withSiteWrites();
        }
      }
    }
    responder.respond(results, token);
  }
}
