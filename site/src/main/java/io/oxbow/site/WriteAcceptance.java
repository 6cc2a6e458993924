package io.oxbow.site;

import io.oxbow.api.ErrorCode;
import io.oxbow.engine.Execution;
import io.oxbow.engine.Outcome;
import io.oxbow.engine.SessionKey;
import io.oxbow.engine.Write;
import io.oxbow.engine.WriteRefusedException;
import io.oxbow.engine.WriteRequest;
import io.oxbow.engine.WriteValidator;
import io.oxbow.engine.value.Values;
import io.oxbow.service.Refusal;
import io.oxbow.service.RequestContext;
import io.oxbow.service.SessionToken;
import io.oxbow.service.SessionToken.Mark;
import io.oxbow.service.WriteResult;
import io.oxbow.service.WriteStatus;
import io.oxbow.service.WriteSubmission;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Takes the writes of one request into the replica, in order. It yields the loop after each entry,
 * and waits briefly where a write needs something that is probably on its way from a peer. Owned by
 * the main loop.
 */
final class WriteAcceptance {
  /** How long a write waits for a rebase that concerns its session. */
  private static final long REBASE_WAIT_MILLIS = 5000;

  private final RequestSupport support;
  private final Replica replica;
  private final WriteValidator validator;
  private final RequestContext context;
  private final List<WriteSubmission> submissions;
  private final AcceptanceQueue queue;
  private final WriteReply reply;
  private final Map<String, SessionKey> sessionKeys = new HashMap<>();
  private boolean entryFull;
  private boolean blocked;

  /** Whether the request has used up its wait for missing writes. */
  private boolean waited;

  WriteAcceptance(
      RequestSupport support,
      WriteValidator validator,
      RequestContext context,
      List<WriteSubmission> submissions,
      AcceptanceQueue queue,
      WriteReply reply) {
    this.support = support;
    this.replica = support.replica();
    this.validator = validator;
    this.context = context;
    this.submissions = submissions;
    this.queue = queue;
    this.reply = reply;
  }

  /** Accepts writes until an entry is full or a write must wait. Only the queue calls it. */
  void acceptNextWrites() {
    blocked = false;
    entryFull = false;
    while (!blocked && !entryFull && reply.getResultCount() < submissions.size()) {
      WriteSubmission submission = submissions.get(reply.getResultCount());
      Session session = getSession(submission);
      if (reply.isRefused(session.getKey())) {
        reply.addResult(session.getKey(), submission, Refusal.createPredecessorRefused());
      } else if (isBlocked(session, submission)) {
        blocked = true;
      } else {
        acceptWrite(session, submission);
      }
    }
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
      reply.send();
    } else if (blocked) {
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
    boolean rebasing = !getSession(submission).isSettled(submission.request().sequence());
    support
        .waiters()
        .awaitView(
            rebasing ? REBASE_WAIT_MILLIS : support.settings().siteSessionWaitMillis(),
            () -> {
              boolean unblocked = !isBlocked(getSession(submission), submission);
              if (unblocked) {
                resumeLater();
              }
              return unblocked;
            },
            () -> {
              waited = true;
              if (rebasing) {
                reply.addResult(
                    getSession(submission).getKey(),
                    submission,
                    new Refusal(ErrorCode.OVERLOADED, "the session's writes are being replayed"));
              }
              queue.addRequest(this);
            });
  }

  private Session getSession(WriteSubmission submission) {
    return replica.getSession(
        sessionKeys.computeIfAbsent(
            submission.request().session(),
            name -> SessionKey.of(context.caller().principal(), name)));
  }

  private boolean isBlocked(Session session, WriteSubmission submission) {
    long sequence = submission.request().sequence();
    if (!session.isSettled(sequence)) {
      return true;
    }
    if (waited) {
      return false;
    }
    if (submission.writesFollowReads() && !isTokenCovered()) {
      return true;
    }
    return sequence > session.getLastSequence() + 1
        && (sequence > getTokenVerdictSequence(session) + 1 || isBehindToken());
  }

  private boolean isTokenCovered() {
    return support.guarantees().isCovered(context.token(), /* tentative= */ true);
  }

  private boolean isBehindToken() {
    return replica.getCsn() < context.token().csn();
  }

  private long getTokenVerdictSequence(Session session) {
    SessionToken token = context.token();
    Mark mark = token.findMark(session.getKey());
    return mark == null ? 0 : mark.verdictSequence();
  }

  private void acceptWrite(Session session, WriteSubmission submission) {
    long sequence = submission.request().sequence();
    if (sequence <= session.getLastSequence()) {
      // The first copy may be in the open entry, and look-ups read the log.
      queue.closeEntry();
      WriteResult known = support.lookup().findWrite(session, sequence);
      if (known != null) {
        reply.addRetry(session.getKey(), submission, known);
        return;
      }
      if (sequence <= session.getVerdictSequence()) {
        reply.addRemoteRetry(session.getKey(), submission);
        return;
      }
    }
    Refusal refusal = checkPreconditions(session, submission);
    reply.addResult(
        session.getKey(),
        submission,
        refusal != null ? refusal : executeWrite(session, submission.request()));
  }

  private @Nullable Refusal checkPreconditions(Session session, WriteSubmission submission) {
    long sequence = submission.request().sequence();
    long nextSequence = Math.max(session.getLastSequence(), getTokenVerdictSequence(session)) + 1;
    if (sequence > nextSequence) {
      return Refusal.createSequenceGap(sequence, nextSequence);
    }
    if (submission.minCopies() > 1 && support.durability().isAlone()) {
      return new Refusal(
          ErrorCode.INSUFFICIENT_COPIES,
          "min_copies is 2, and this node reaches no peer of its site",
          "min_copies",
          0);
    }
    return submission.writesFollowReads() && !isTokenCovered()
        ? Refusal.createSessionAhead()
        : null;
  }

  private WriteResult executeWrite(Session session, WriteRequest request) {
    Write write;
    try {
      write =
          validator.validate(
              replica.getPrefix().getCatalog(),
              request.withCsns(replica.getCsn(), 0),
              context.caller(),
              support.identity().siteName(),
              support.environment().getClock().getWallClockMillis());
    } catch (WriteRefusedException e) {
      return Refusal.fromException(e);
    }
    Execution execution =
        replica.predictWrite(
            mustDefer(session, request.sequence())
                ? write.withPrediction(Execution.DEFERRED)
                : write);
    byte[] reason = execution.getReason();
    if (reason != null && execution.isForbidden()) {
      return new Refusal(
          ErrorCode.FORBIDDEN, String.valueOf(Values.toJavaMap(reason).get("message")));
    }
    entryFull = queue.appendWrite(session, write, execution);
    return new WriteStatus(
        request.session(),
        request.sequence(),
        0,
        execution.getOutcome(),
        execution.getOutcome() == Outcome.CONFLICT ? reason : execution.getResult(),
        0,
        false);
  }

  /**
   * Returns whether running the write here could show it twice, since it committed through another
   * site, or show it without its predecessors, which committed beyond this node's prefix.
   */
  private boolean mustDefer(Session session, long sequence) {
    long lastSequence = session.getLastSequence();
    return sequence <= Math.max(lastSequence, getTokenVerdictSequence(session))
        || (sequence > lastSequence + 1 && isBehindToken());
  }
}
