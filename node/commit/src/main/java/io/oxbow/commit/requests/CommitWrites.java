package io.oxbow.commit.requests;

import io.oxbow.api.ErrorCode;
import io.oxbow.commit.admission.Admission;
import io.oxbow.commit.state.CommitState;
import io.oxbow.commit.state.MemberReadiness;
import io.oxbow.engine.Catalog;
import io.oxbow.engine.RestoreRecord;
import io.oxbow.engine.SessionKey;
import io.oxbow.engine.Write;
import io.oxbow.engine.WriteLink;
import io.oxbow.engine.WriteRefusedException;
import io.oxbow.engine.WriteRequest;
import io.oxbow.engine.WriteValidator;
import io.oxbow.engine.expression.ExecutionLimits;
import io.oxbow.runtime.ByteWriter;
import io.oxbow.runtime.Clock;
import io.oxbow.service.DryRun;
import io.oxbow.service.Refusal;
import io.oxbow.service.RequestContext;
import io.oxbow.service.Responder;
import io.oxbow.service.SessionToken;
import io.oxbow.service.WriteResult;
import io.oxbow.service.WriteStatus;
import io.oxbow.service.WriteSubmission;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Validates the writes that a commit node receives, and answers with verdicts. Main loop. */
public final class CommitWrites {
  /** Bounds the time for which one batch's preconditions hold the main loop. */
  private static final long MAX_VALIDATION_STEPS = ExecutionLimits.MAX_STEPS;

  private final Clock clock;
  private final CommitState state;
  private final CommitReads reads;
  private final WriteForwarder forwarder;
  private final MemberReadiness readiness;
  private final WriteValidator validator = new WriteValidator();

  public CommitWrites(
      Clock clock,
      CommitState state,
      CommitReads reads,
      WriteForwarder forwarder,
      MemberReadiness readiness) {
    this.clock = clock;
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
    // Such a write would precede the older ones that a recovery runs, also those of its session.
    RestoreRecord restore = state.getApplied().catalog().getRestores().findLatest();
    if (restore != null && !restore.authorized() && !context.caller().isAdmin()) {
      responder.refuse(
          new Refusal(
              ErrorCode.NOT_READY,
              "only admins may write until the restored history is authorized"));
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
    ByteWriter payload = new ByteWriter(256 * submissions.size());
    List<@Nullable Refusal> refusals = new ArrayList<>(submissions.size());
    Set<String> refusedSessions = new HashSet<>();
    int forwardedCount = 0;
    long endCostSteps = validator.getTotalCostSteps() + MAX_VALIDATION_STEPS;
    for (WriteSubmission submission : submissions) {
      String session = submission.request().session();
      Refusal refusal =
          refusedSessions.contains(session)
              ? Refusal.createPredecessorRefused()
              : appendWrite(context, submission, payload, endCostSteps);
      refusals.add(refusal);
      if (refusal == null) {
        forwardedCount++;
      } else {
        refusedSessions.add(session);
      }
    }
    if (forwardedCount == 0) {
      respond(context, refusals, List.of(), responder);
    } else {
      forwarder.submitBatch(
          payload.toByteArray(),
          forwardedCount,
          results -> respond(context, refusals, results, responder));
    }
  }

  private @Nullable Refusal appendWrite(
      RequestContext context, WriteSubmission submission, ByteWriter payload, long endCostSteps) {
    if (validator.getTotalCostSteps() >= endCostSteps) {
      return new Refusal(
          ErrorCode.OVERLOADED,
          "checking the batch's earlier writes took " + MAX_VALIDATION_STEPS + " steps");
    }
    Write write;
    try {
      write =
          validator.validate(
              state.getApplied().catalog(),
              removeDecidedPredecessor(context, submission.request())
                  .withCsns(state.getApplied().csn(), 0),
              context.caller(),
              Catalog.HEADQUARTERS,
              clock.getWallClockMillis());
    } catch (WriteRefusedException e) {
      return Refusal.fromException(e);
    }
    if (payload.getLength() + Integer.BYTES + write.getLength() > Admission.MAX_SECTION_BYTES) {
      return new Refusal(
          ErrorCode.TOO_LARGE, "the batch exceeds " + Admission.MAX_SECTION_BYTES + " bytes");
    }
    payload.writeBytes(write.getEncoded());
    return null;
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

  private static void respond(
      RequestContext context,
      List<@Nullable Refusal> refusals,
      List<WriteResult> forwardedResults,
      Responder<List<WriteResult>> responder) {
    List<WriteResult> results = new ArrayList<>(refusals.size());
    Iterator<WriteResult> forwarded = forwardedResults.iterator();
    SessionToken token = context.token();
    for (Refusal refusal : refusals) {
      WriteResult result = refusal == null ? forwarded.next() : refusal;
      results.add(result);
      if (result instanceof WriteStatus status) {
        SessionKey session = SessionKey.of(context.caller().principal(), status.session());
        token =
            token
                .advanceCsn(status.csn())
                .withMark(new SessionToken.Mark(session, status.sequence(), status.sequence()));
      }
    }
    responder.respond(results, token);
  }
}
