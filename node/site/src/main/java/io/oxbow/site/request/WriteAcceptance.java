package io.oxbow.site.request;

import io.oxbow.api.ErrorCode;
import io.oxbow.api.Protocol;
import io.oxbow.engine.acceptance.DeferredObservations;
import io.oxbow.engine.acceptance.FirstAcceptance;
import io.oxbow.engine.acceptance.WriteValidator;
import io.oxbow.engine.builtin.CredentialSelector;
import io.oxbow.engine.record.Execution;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.SessionKey;
import io.oxbow.engine.write.Write;
import io.oxbow.engine.write.WriteId;
import io.oxbow.engine.write.WriteRefusedException;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.replay.WriteRunner;
import io.oxbow.runtime.Clock;
import io.oxbow.service.Refusal;
import io.oxbow.service.RequestContext;
import io.oxbow.service.ValidationScope;
import io.oxbow.service.WriteResult;
import io.oxbow.service.WriteStatus;
import io.oxbow.service.WriteSubmission;
import io.oxbow.site.replica.PublishedView;
import io.oxbow.site.replica.SessionState;
import io.oxbow.site.replica.WriteAcceptor;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Takes the writes of one request into the replica, in order. It yields the loop after each entry,
 * and waits briefly where a write needs something that is probably on its way from a peer. Owned by
 * the main loop.
 */
public final class WriteAcceptance {
  /** Steps underestimate code that the JVM has not compiled yet, by a factor of 20 or more. */
  private static final long MAX_SLICE_NANOS = 4_000_000;

  private enum Wait {
    NONE,
    /** A rebase that inserts writes of the session. */
    REBASE,
    /** Writes or commits that the client knows of, and this node's view lacks. */
    VIEW,
    /** The commit group's answer about a write that looks decided. */
    REMOTE_VERDICT,
    /** Its answer about a write whose content this node refuses, and another may have accepted. */
    EARLIER_COPY
  }

  private final RequestSupport support;
  private final WriteAcceptor acceptor;
  private final PublishedView published;
  private final WriteValidator validator;
  private final RequestContext context;
  private final List<WriteSubmission> submissions;
  private final AcceptanceQueue queue;
  private final WriteReplyCollector reply;
  private final SessionOrder order;
  private final FollowedReads reads;
  private final RemoteVerdicts remoteVerdicts;

  /** Apart from {@link #remoteVerdicts}, since a write may look decided only after this look-up. */
  private final RemoteVerdicts earlierCopies;

  private boolean entryFull;

  /** What the next write waits for. */
  private Wait nextWait = Wait.NONE;

  /** Whether the request has used up its wait for missing writes. */
  private boolean waited;

  /** Whether the request has used up its wait for a rebase, and so goes without predictions. */
  private boolean waitedForRebase;

  /** Whether a binding conflict was predicted on a view that does not cover the token. */
  private boolean hasUncoveredConflict;

  public WriteAcceptance(
      RequestSupport support,
      WriteValidator validator,
      RequestContext context,
      List<WriteSubmission> submissions,
      AcceptanceQueue queue,
      WriteReplyCollector reply) {
    this.support = support;
    this.acceptor = queue.getAcceptor();
    this.published = support.published();
    this.validator = validator;
    this.context = context;
    this.submissions = submissions;
    this.queue = queue;
    this.reply = reply;
    order = new SessionOrder(published, context);
    reads = new FollowedReads(support, context, submissions);
    remoteVerdicts = new RemoteVerdicts(support, context);
    earlierCopies = new RemoteVerdicts(support, context);
  }

  /**
   * Accepts writes until an entry is full, a write must wait, or they have cost a slice. Only the
   * queue calls it.
   *
   * @param isOwnTurn whether no other request waits in this turn, so that costly procedures may run
   * @return the cost in evaluator steps
   */
  long acceptNextWrites(boolean isOwnTurn) {
    long costSteps = 0;
    Clock clock = support.environment().getClock();
    long startNanos = clock.getMonotonicNanos();
    nextWait = Wait.NONE;
    entryFull = false;
    while (nextWait == Wait.NONE
        && !entryFull
        && costSteps < WriteRunner.SLICE_COST_STEPS
        && reply.getResultCount() < submissions.size()) {
      WriteSubmission submission = submissions.get(reply.getResultCount());
      String procedure = submission.request().procedure();
      if (!isOwnTurn && queue.isCostly(procedure)) {
        break;
      }
      SessionState session = getSession(submission);
      if (reply.isRefused(session.getKey(), submission.request().link())) {
        reply.addResult(session.getKey(), submission, Refusal.createPredecessorRefused());
      } else if (!order.holdsPredecessor(session, submission.request())
          && hasEarlierVerdict(submission)) {
        // A resent backlog would otherwise get a sequence gap after each of its writes.
        addEarlierVerdict(session, submission);
      } else {
        nextWait = findWait(session, submission);
        if (nextWait == Wait.NONE) {
          long startSteps = getTotalCostSteps();
          acceptWrite(session, submission);
          long writeSteps = getTotalCostSteps() - startSteps;
          queue.recordCost(procedure, writeSteps);
          costSteps += writeSteps;
          if (clock.getMonotonicNanos() - startNanos >= MAX_SLICE_NANOS) {
            break;
          }
        }
      }
    }
    return costSteps;
  }

  SessionKey getNextSessionKey() {
    return SessionKey.of(
        context.caller().principal(), submissions.get(reply.getResultCount()).request().session());
  }

  private long getTotalCostSteps() {
    return validator.getTotalCostSteps() + acceptor.getTotalCostSteps();
  }

  int getRemainingWriteCount() {
    return submissions.size() - reply.getResultCount();
  }

  /**
   * Arranges for the reply, or for a blocked write, once the accepted ones are in the log.
   *
   * @return false if the request only needs another entry, which is up to the queue
   */
  boolean replyOrWait() {
    if (getRemainingWriteCount() == 0) {
      long coveringCsn = reads.findCoveringCsn(context.token());
      if (coveringCsn != 0) {
        reply.resolveToken(coveringCsn);
      }
      reply.send();
    } else if (nextWait == Wait.REMOTE_VERDICT) {
      fetchRemoteVerdicts();
    } else if (nextWait == Wait.EARLIER_COPY) {
      fetchEarlierCopies();
    } else if (nextWait != Wait.NONE) {
      awaitUnblocking(submissions.get(reply.getResultCount()));
    } else {
      return false;
    }
    return true;
  }

  private void resumeLater() {
    support.environment().getMainLoop().schedule(0, () -> queue.addRequest(this));
  }

  private void awaitUnblocking(WriteSubmission submission) {
    boolean rebasing = nextWait == Wait.REBASE;
    long timeoutMillis = support.settings().siteSessionWaitMillis();
    if (rebasing) {
      timeoutMillis = support.settings().siteRebaseWaitMillis() - published.getRebaseMillis();
    } else if (reads.lacksReads(submission)) {
      timeoutMillis = support.getTokenWaitMillis();
      reads.resolveTokens(submission);
    }
    support
        .waiters()
        .awaitView(
            timeoutMillis,
            () -> {
              boolean unblocked = findWait(getSession(submission), submission) == Wait.NONE;
              if (unblocked) {
                resumeLater();
              }
              return unblocked;
            },
            () -> {
              waited |= !rebasing;
              waitedForRebase |= rebasing;
              resumeLater();
            });
  }

  /** Looks up the next write, and with it the later ones that look decided. */
  private void fetchRemoteVerdicts() {
    Set<WriteId> ids = new LinkedHashSet<>();
    for (WriteSubmission submission :
        submissions.subList(reply.getResultCount(), submissions.size())) {
      if (ids.isEmpty()
          || support
              .lookup()
              .isVerdictRemote(
                  getSession(submission), submission.request().sequence(), context.token())) {
        ids.add(submission.request().getId());
      }
    }
    remoteVerdicts.fetchResults(ids, 0, () -> queue.addRequest(this));
  }

  /** Looks up all remaining writes, so that a batch of invalid ones takes one round trip. */
  private void fetchEarlierCopies() {
    Set<WriteId> ids = new LinkedHashSet<>();
    submissions.subList(reply.getResultCount(), submissions.size()).stream()
        .filter(this::mayHaveEarlierCopy)
        .forEach(submission -> ids.add(submission.request().getId()));
    earlierCopies.fetchResults(ids, 0, () -> queue.addRequest(this));
  }

  /** Returns whether the client may need to hear of a copy that another site has accepted. */
  private boolean mayHaveEarlierCopy(WriteSubmission submission) {
    WriteRequest request = submission.request();
    return SessionKey.isValidSession(request.session())
        && request.sequence() > 0
        && (submission.wasAcknowledged()
            || (context.validationScope() == null
                && !context.caller().sites().equals(List.of(support.identity().siteName()))));
  }

  /** Returns whether the look-up has found the verdict of an earlier copy, or its expiry. */
  private boolean hasEarlierVerdict(WriteSubmission submission) {
    WriteResult earlier = earlierCopies.findResult(submission.request().getId());
    return earlier instanceof WriteStatus
        || (earlier instanceof Refusal absence && absence.code() == ErrorCode.EXPIRED);
  }

  private void addEarlierVerdict(SessionState session, WriteSubmission submission) {
    WriteResult earlier = earlierCopies.findResult(submission.request().getId());
    reply.addRetry(session.getKey(), submission, Objects.requireNonNull(earlier));
  }

  /** Refuses a write for its content, unless a copy of it has a verdict. */
  private void refuseContent(SessionState session, WriteSubmission submission, Refusal refusal) {
    WriteResult earlier = earlierCopies.findResult(submission.request().getId());
    if (earlier == null && mayHaveEarlierCopy(submission) && support.queries().isAvailable()) {
      nextWait = Wait.EARLIER_COPY;
    } else if (hasEarlierVerdict(submission)) {
      addEarlierVerdict(session, submission);
    } else if (!submitRefusedCall(session, submission, refusal)) {
      reply.addResult(session.getKey(), submission, submission.qualifyRefusal(context, refusal));
    }
  }

  /** Logs a refused call as deferred if its client asks for that, and returns the logged write. */
  private @Nullable Write logRefusedCall(
      SessionState session, WriteSubmission submission, Refusal refusal) {
    WriteRequest request = submission.request();
    FirstAcceptance acknowledged = submission.firstAcceptance();
    boolean isCopyLost =
        acknowledged != null && support.bindingConflicts().isCopyLost(acknowledged);
    Write write =
        (isCopyLost ? submission.withAttempt(WriteSubmission.Attempt.FIRST) : submission)
            .withRequest(
                request.withCsns(published.getCsn(), order.getAwaitedCsn(session, request)))
            .createRefusedCall(
                refusal,
                published.getPrefix().getCatalog(),
                context,
                support.identity().siteName(),
                support.environment().getClock().getWallClockMillis());
    if (write != null) {
      // The logged prediction stays deferred, since that lists a rejection.
      var _ = acceptor.predictWrite(write);
      entryFull =
          queue.appendWrite(
              session, write, Execution.DEFERRED, order.followsInsertion(session, request));
    }
    return write;
  }

  /** Acknowledges a refused call if it can be logged, and returns whether it has. */
  private boolean submitRefusedCall(
      SessionState session, WriteSubmission submission, Refusal refusal) {
    Write write = logRefusedCall(session, submission, refusal);
    if (write == null) {
      return false;
    }
    WriteRequest request = submission.request();
    reply.addAcceptedWrite(
        session.getKey(),
        submission,
        write,
        new WriteStatus(
            request.session(),
            request.sequence(),
            0,
            Outcome.DEFERRED,
            null,
            write.getContentHash(),
            /* singleDisk= */ false,
            /* hasSiteScope= */ false,
            null));
    return true;
  }

  private SessionState getSession(WriteSubmission submission) {
    return order.getSession(submission.request().session());
  }

  private Wait findWait(SessionState session, WriteSubmission submission) {
    WriteRequest request = submission.request();
    if (!waitedForRebase && order.followsInsertion(session, request)) {
      return Wait.REBASE;
    }
    if (waited) {
      return Wait.NONE;
    }
    boolean lacksToken =
        reads.lacksReads(submission) || (hasUncoveredConflict && !isTokenCovered());
    boolean lacksPredecessor =
        !order.holdsPredecessor(session, request)
            && (order.isBehindToken() || !context.showsPredecessorVerdict(request));
    boolean lacksVerdict =
        order.isBehindToken()
            && request.sequence() > session.getVerdictSequence()
            && request.sequence() <= context.token().getVerdictSequence(session.getKey());
    return lacksToken || lacksPredecessor || lacksVerdict ? Wait.VIEW : Wait.NONE;
  }

  private boolean isTokenCovered() {
    return reads.isCovered(context.token());
  }

  private void acceptWrite(SessionState session, WriteSubmission submission) {
    long sequence = submission.request().sequence();
    boolean hasSeenVerdict = sequence <= context.token().getVerdictSequence(session.getKey());
    if ((hasSeenVerdict || SessionOrder.isOvertaken(session, submission.request()))
        && handleRetry(session, submission, hasSeenVerdict)) {
      return;
    }
    Refusal refusal = checkPreconditions(session, submission);
    if (refusal != null) {
      reply.addResult(session.getKey(), submission, refusal);
      return;
    }
    Refusal denial =
        context.denial() != null
            ? context.denial()
            : submission.findSubmitterDenial(
                published.getPrefix().getCatalog(), support.deviceBlocks()::readBlocks);
    if (denial != null) {
      refuseContent(session, submission.withSubmissionOnRefusal(), denial);
      return;
    }
    try {
      executeWrite(session, submission);
    } catch (WriteRefusedException e) {
      refuseContent(session, submission, Refusal.fromException(e));
    }
  }

  /** Returns false if no first copy is found, so that this one must be logged. */
  private boolean handleRetry(
      SessionState session, WriteSubmission submission, boolean hasSeenVerdict) {
    // The first copy may be in the open entry, and look-ups read the log.
    queue.closeEntry();
    WriteId id = submission.request().getId();
    boolean isRemote = support.lookup().isVerdictRemote(session, id.sequence(), context.token());
    WriteResult known = isRemote ? remoteVerdicts.findResult(id) : null;
    if (isRemote && known == null) {
      nextWait = Wait.REMOTE_VERDICT;
      return true;
    }
    if (known instanceof Refusal refusal && refusal.code() != ErrorCode.EXPIRED) {
      // A client that has seen the verdict must never be told that the write is tentative.
      boolean isUndecided = refusal.code() == ErrorCode.NOT_FOUND;
      known =
          hasSeenVerdict && !isUndecided
              ? Refusal.createVerdictUnreachable(
                  refusal.message(), context.token().getVerdictSequence(session.getKey()))
              : null;
      if (isUndecided) {
        reply.delayReadsUntilCommit();
      }
    }
    known =
        known != null
            ? known
            : support.lookup().findFirstCopy(context.caller(), session, id.sequence());
    if (submission.isUnattended()
        && known instanceof WriteStatus verdict
        && !verdict.isTentative()
        && verdict.outcome() != Outcome.APPLIED) {
      listUnseenVerdict(session, submission, verdict);
    }
    if (known != null) {
      reply.addRetry(session.getKey(), submission, known);
    }
    return known != null;
  }

  /** Logs a copy without a prediction, since the conflict or the merge has reached nobody. */
  private void listUnseenVerdict(
      SessionState session, WriteSubmission submission, WriteStatus verdict) {
    if (!verdict.isUnchanged()
        || !session.holdsWrite(verdict.sequence())
        || verdict.contentHash() != Write.computeContentHash(submission.request())) {
      return;
    }
    try {
      entryFull =
          queue.appendWrite(session, validateWrite(submission, 0), Execution.DEFERRED, false);
    } catch (WriteRefusedException e) {
      var _ = logRefusedCall(session, submission, Refusal.fromException(e));
    }
  }

  private @Nullable Refusal checkPreconditions(SessionState session, WriteSubmission submission) {
    Refusal otherScope =
        ValidationScope.check(
            context, published.getPrefix().getCatalog(), support.identity().siteName());
    if (otherScope != null) {
      return otherScope;
    }
    Refusal gap = order.checkPredecessor(session, submission.request());
    if (gap != null) {
      return gap;
    }
    if (submission.minCopies() > 1 && support.durability().isAlone()) {
      return new Refusal(
          ErrorCode.INSUFFICIENT_COPIES,
          "min_copies is 2, and this node reaches no peer of its site",
          "min_copies",
          0);
    }
    return reads.lacksReads(submission) ? Refusal.createSessionAhead() : null;
  }

  private void executeWrite(SessionState session, WriteSubmission submission)
      throws WriteRefusedException {
    WriteRequest request = submission.request();
    // The view may include an earlier copy whose marks have expired.
    boolean mayBeExpired =
        submission.resendAgeMillis() > support.settings().retentionVerdictMillis()
            && !order.hasUnexpiredPredecessor(session, request, queue::closeEntry);
    Write write =
        submission.bindReportedConflict(
            validateWrite(submission, mayBeExpired ? 0 : order.getAwaitedCsn(session, request)));
    boolean isBound = write.getBindingReason() != null;
    // Below a later sequence, the view might show the write twice or out of order.
    boolean isOvertaken = SessionOrder.isOvertaken(session, request);
    if (mayBeExpired && !isOvertaken && !isBound) {
      // If the view has an earlier copy, this one never runs. Otherwise it needs its observations.
      byte[] observed = acceptor.predictWrite(write).getObserved();
      write = observed == null ? write : write.withObserved(observed);
    }
    Execution execution =
        acceptor.predictWrite(
            (isOvertaken || mayBeExpired) && !isBound
                ? write.withPrediction(Execution.DEFERRED)
                : write);
    boolean followsInsertion = order.followsInsertion(session, request);
    if (followsInsertion) {
      // The view lacks a predecessor, so that execution only gave its cost and observations.
      execution = deferExecution(write, execution);
    }
    byte[] reason = execution.getReason();
    if (reason != null && execution.isForbidden()) {
      String message = String.valueOf(Values.toJavaMap(reason).get("message"));
      refuseContent(
          session,
          submission,
          new Refusal(ErrorCode.FORBIDDEN, message, Protocol.RECORDS_FIELD, 0));
      return;
    }
    // A conflict may bind only if the view includes everything that the client has done and seen.
    if (reason != null && submission.bindsConflict(write) && !isBound) {
      hasUncoveredConflict = !isTokenCovered();
      if (hasUncoveredConflict && !waited) {
        nextWait = Wait.VIEW;
        return;
      }
      boolean lacksEarlierWrite =
          hasUncoveredConflict
              || order.hasDeferredPredecessor(session, request)
              || order.skipsDecidedWrite(session, request, queue::closeEntry);
      if (lacksEarlierWrite) {
        long awaitedCsn =
            Math.max(context.token().csn(), order.getPredecessorsAwaitedCsn(session, request));
        write =
            validateWrite(submission, Math.max(awaitedCsn, published.getCsn()))
                .withPrediction(deferExecution(write, execution));
      } else if (request.rejectOnPredictedConflict() || submission.firstAcceptance() == null) {
        // By default, a copy does not overturn an acknowledged one, which may have been granted.
        write = write.withBindingConflict(execution);
        isBound = true;
      }
      // The view appends its last prediction, and closing an entry may have run a dry run.
      execution = acceptor.predictWrite(write);
      if (lacksEarlierWrite && execution.getOutcome() == Outcome.CONFLICT) {
        execution = Execution.DEFERRED;
      }
    }
    if (execution.getChoice() != null
        && new ReportedPredictions(support, context.caller())
            .hasUnconfirmableChoice(submission, write, execution)) {
      write = write.withWithheldPrediction();
      // The view appends its last prediction, whose scope depends on that.
      execution = acceptor.predictWrite(write);
    }
    Write predicted = isBound ? write : write.withPrediction(execution);
    entryFull = queue.appendWrite(session, write, execution, followsInsertion);
    if (predicted.getBindingReason() != null
        && submission.attempt() == WriteSubmission.Attempt.UNKNOWN) {
      // Another copy may commit first. The reply has the conflict once that is ruled out.
      execution = Execution.DEFERRED;
    }
    reply.addAcceptedWrite(
        session.getKey(),
        submission,
        predicted,
        new WriteStatus(
            request.session(),
            request.sequence(),
            0,
            execution.getOutcome(),
            execution.getDetail(),
            write.getContentHash(),
            /* singleDisk= */ false,
            execution.getOutcome() != Outcome.DEFERRED && published.hasSiteScope(write),
            FirstAcceptance.fromWrite(published.getPrefix().getCatalog(), predicted)));
  }

  private Execution deferExecution(Write write, Execution execution) {
    return DeferredObservations.deferExecution(
        published.getPrefix().getCatalog(), write, execution);
  }

  private Write validateWrite(WriteSubmission submission, long awaitedCsn)
      throws WriteRefusedException {
    Write write =
        validator.validate(
            published.getPrefix().getCatalog(),
            submission.request().withCsns(published.getCsn(), awaitedCsn),
            context.caller(),
            support.identity().siteName(),
            support.environment().getClock().getWallClockMillis(),
            submission.firstAcceptance());
    CredentialSelector.checkCall(write, context.isKnownName());
    write = submission.addExtensions(write);
    // A peer may get the write before the commits that it follows.
    return submission.writesFollowReads() ? reads.markFollower(write) : write;
  }
}
