package io.oxbow.site.request;

import io.oxbow.api.ErrorCode;
import io.oxbow.engine.write.SessionKey;
import io.oxbow.engine.write.WriteId;
import io.oxbow.replication.Verdict;
import io.oxbow.service.Refusal;
import io.oxbow.service.RequestContext;
import io.oxbow.service.Responder;
import io.oxbow.service.Responders;
import io.oxbow.service.SessionStatus;
import io.oxbow.service.SessionToken;
import io.oxbow.service.WriteResult;
import io.oxbow.service.WriteStatus;
import io.oxbow.site.replica.PublishedView;
import io.oxbow.site.replica.SessionState;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * Answers questions about a session's writes. A site holds the verdicts of the writes that it
 * uploaded, and asks the commit group about those of a scanner from another site. Owned by the main
 * loop.
 */
public final class SessionReads {
  private final RequestSupport support;
  private final PublishedView published;

  public SessionReads(RequestSupport support) {
    this.support = support;
    this.published = support.published();
  }

  /** Replaces the marks beyond {@link SessionToken#MAX_MARKS} that the view holds by its vector. */
  public SessionToken compactToken(SessionToken token) {
    long uncommittedCount = token.marks().stream().filter(mark -> !mark.isCommitted()).count();
    return uncommittedCount > SessionToken.MAX_MARKS
        ? support.guarantees().issueWriteToken(token, List.of())
        : token;
  }

  public void getWrite(
      RequestContext context,
      SessionKey key,
      long sequence,
      long waitMillis,
      Responder<WriteStatus> client) {
    Responder<List<WriteStatus>> listResponder =
        wrapResponder(
            context,
            key,
            Responders.create(
                (statuses, token) -> client.respond(statuses.getFirst(), token), client::refuse));
    Responder<WriteStatus> responder =
        Responders.create(
            (status, token) -> listResponder.respond(List.of(status), token), client::refuse);
    // A write that was acknowledged elsewhere in the site is on its way here.
    boolean hasSeenVerdict = sequence <= context.token().getVerdictSequence(key);
    boolean expected =
        hasSeenVerdict || getWrittenSequence(context, key) >= sequence || waitMillis > 0;
    Runnable lookUp =
        hasSeenVerdict
            ? () -> respondWithWrite(context, key, sequence, waitMillis, responder)
            : () -> awaitVerdict(context, key, sequence, waitMillis, responder);
    support
        .waiters()
        .awaitView(
            expected || published.getSession(key).isInserting()
                ? support.settings().siteSessionWaitMillis()
                : 0,
            () -> {
              SessionState session = published.getSession(key);
              boolean known =
                  hasSeenVerdict
                      ? sequence <= session.getVerdictSequence()
                          || published.getCsn() >= context.token().csn()
                      : sequence <= session.getLastSequence() && !session.isInserting();
              if (known) {
                lookUp.run();
              }
              return known;
            },
            lookUp);
  }

  public void getSession(
      RequestContext context, SessionKey key, Responder<SessionStatus> responder) {
    Runnable respondLocally =
        () ->
            support.respondWhenDurable(
                describeSession(published.getSession(key), context),
                support.guarantees().issueVerdictToken(context.token(), key),
                /* tentative= */ true,
                responder);
    if (published.getSession(key).getPendingCount() > 0) {
      respondLocally.run();
      return;
    }
    // The session may have gone on at another site.
    support
        .commitGroup()
        .getSession(
            withoutToken(context),
            key.getSession(),
            Responders.create(
                (remote, remoteToken) -> {
                  long sequence = remote.verdictSequence();
                  if (sequence <= published.getSession(key).getLastSequence()) {
                    respondLocally.run();
                  } else {
                    responder.respond(remote, coverRemote(context, remoteToken, key, sequence));
                  }
                },
                _ -> respondLocally.run()));
  }

  public void listVerdicts(
      RequestContext context,
      SessionKey key,
      long afterSequence,
      int limit,
      long waitMillis,
      Responder<List<WriteStatus>> responder) {
    awaitVerdicts(
        context, key, afterSequence, limit, waitMillis, wrapResponder(context, key, responder));
  }

  /** Returns a responder that passes on the statuses of the client's own writes. */
  private Responder<List<WriteStatus>> wrapResponder(
      RequestContext context, SessionKey key, Responder<List<WriteStatus>> client) {
    return CopiedVerdicts.wrapResponder(
        support,
        context,
        WriteStatus.class,
        Responders.create(
            (statuses, token) -> {
              Refusal ambiguity =
                  context.checkAmbiguousVerdicts(
                      statuses,
                      sequence ->
                          support
                              .lookup()
                              .findWrite(context.caller(), published.getSession(key), sequence));
              if (ambiguity != null) {
                client.refuse(ambiguity);
              } else {
                client.respond(statuses.stream().map(context::getOwnStatus).toList(), token);
              }
            },
            client::refuse));
  }

  private void awaitVerdicts(
      RequestContext context,
      SessionKey key,
      long afterSequence,
      int limit,
      long waitMillis,
      Responder<List<WriteStatus>> responder) {
    long deadlineMillis = getNowMillis() + waitMillis;
    Runnable respondEmpty = () -> responder.respond(List.of(), context.token());
    BiConsumer<LongConsumer, Consumer<Refusal>> listRemotely =
        (onEmpty, onRefusal) ->
            support
                .commitGroup()
                .listVerdicts(
                    withoutToken(context),
                    key.getSession(),
                    afterSequence,
                    limit,
                    0,
                    Responders.create(
                        (statuses, remoteToken) -> {
                          if (statuses.isEmpty()) {
                            onEmpty.accept(remoteToken.csn());
                          } else {
                            responder.respond(
                                statuses,
                                coverRemote(
                                    context, remoteToken, key, statuses.getLast().sequence()));
                          }
                        },
                        onRefusal));
    // The session may have gone on at another site. Waiting here is pointless if the token says so.
    // A stream whose token says otherwise spares the commit group a query for each idle interval.
    boolean mayBeElsewhere =
        published.getSession(key).getLastSequence() <= afterSequence
            && support.queries().isAvailable();
    boolean elsewhere = mayBeElsewhere && getWrittenSequence(context, key) > afterSequence;
    // A client that has verdicts which this site lacks must not be told that there are no more.
    boolean mustAsk =
        elsewhere
            || (waitMillis <= 0 && published.getSession(key).getLastSequence() < afterSequence);
    boolean askCommitGroup =
        mustAsk || (mayBeElsewhere && (waitMillis <= 0 || context.token().findMark(key) == null));
    support
        .waiters()
        .awaitVerdicts(
            key,
            elsewhere
                ? Math.min(waitMillis, support.settings().siteSessionWaitMillis())
                : waitMillis,
            () -> {
              long verdictSequence = published.getSession(key).getVerdictSequence();
              if (verdictSequence <= afterSequence) {
                return false;
              }
              List<Verdict> verdicts =
                  published.getPrefix().listVerdicts(key, afterSequence, verdictSequence, limit);
              if (verdicts.isEmpty()) {
                long csn = published.getCsn();
                listRemotely.accept(
                    remoteCsn -> {
                      // All have expired, unless the member lags. An immediate empty page would
                      // make a verdict stream spin, so the request waits for the next verdict.
                      if (remoteCsn >= csn) {
                        long remainingMillis = deadlineMillis - getNowMillis();
                        awaitVerdicts(
                            context, key, verdictSequence, limit, remainingMillis, responder);
                      } else {
                        respondEmpty.run();
                      }
                    },
                    responder::refuse);
              } else {
                String name = key.getSession();
                responder.respond(
                    verdicts.stream()
                        .map(verdict -> WriteStatus.fromVerdict(name, verdict))
                        .toList(),
                    support.guarantees().issueVerdictToken(context.token(), key));
              }
              return true;
            },
            () -> {
              if (askCommitGroup) {
                // Without evidence of a verdict, an unreachable group must not fail the request.
                listRemotely.accept(
                    _ -> respondEmpty.run(), mustAsk ? responder::refuse : _ -> respondEmpty.run());
              } else {
                respondEmpty.run();
              }
            });
  }

  private long getNowMillis() {
    return support.environment().getClock().getMonotonicMillis();
  }

  private void awaitVerdict(
      RequestContext context,
      SessionKey key,
      long sequence,
      long waitMillis,
      Responder<WriteStatus> responder) {
    Runnable respond = () -> respondWithWrite(context, key, sequence, waitMillis, responder);
    support
        .waiters()
        .awaitVerdicts(
            key,
            waitMillis,
            () -> {
              boolean pending = published.getSession(key).findStamp(sequence) != null;
              if (!pending) {
                respond.run();
              }
              return !pending;
            },
            respond);
  }

  private void respondWithWrite(
      RequestContext context,
      SessionKey key,
      long sequence,
      long waitMillis,
      Responder<WriteStatus> responder) {
    SessionState session = published.getSession(key);
    // A client that has seen the verdict must never be told that the write is tentative.
    boolean isStale =
        sequence > session.getVerdictSequence()
            && sequence <= context.token().getVerdictSequence(key);
    WriteResult result =
        isStale ? null : support.lookup().findWrite(context.caller(), session, sequence);
    switch (result) {
      case Refusal refusal -> responder.refuse(refusal);
      case WriteStatus status -> {
        SessionToken token = support.guarantees().issueVerdictToken(context.token(), key);
        if (status.isTentative()) {
          // The durability in the status is current only after the wait.
          support.respondWhenDurable(
              status,
              token,
              /* tentative= */ true,
              Responders.create(
                  (held, issued) -> {
                    WriteStatus current =
                        support
                            .lookup()
                            .findPrediction(context.caller(), published.getSession(key), sequence);
                    responder.respond(
                        held.withSingleDisk(
                            held.singleDisk() && current != null && current.singleDisk()),
                        issued);
                  },
                  responder::refuse));
        } else {
          responder.respond(status, token);
        }
      }
      case null -> {
        if (session.findStamp(sequence) != null && session.isInserting()) {
          // After session_ahead, a client would resend all its pending writes.
          responder.refuse(
              new Refusal(ErrorCode.OVERLOADED, "a rebase is inserting the session's writes"));
        } else {
          lookUpRemotely(context, key, sequence, waitMillis, responder);
        }
      }
    }
  }

  private void lookUpRemotely(
      RequestContext context,
      SessionKey key,
      long sequence,
      long waitMillis,
      Responder<WriteStatus> responder) {
    long decidedSequence =
        Math.max(
            published.getSession(key).getVerdictSequence(),
            context.token().getVerdictSequence(key));
    WriteId id = new WriteId(key.getSession(), sequence);
    RemoteVerdicts remote = new RemoteVerdicts(support, context);
    remote.fetchResults(
        Set.of(id),
        waitMillis,
        () -> {
          switch (Objects.requireNonNull(remote.findResult(id))) {
            case WriteStatus verdict ->
                responder.respond(
                    verdict,
                    coverRemote(context, SessionToken.fromCsn(verdict.csn()), key, sequence));
            case Refusal refusal
                when sequence <= decidedSequence || refusal.code() == ErrorCode.EXPIRED ->
                responder.refuse(refusal);
            // The client then sends the write again, which is safe.
            case Refusal _ -> responder.refuse(Refusal.createWriteNotFound(sequence));
          }
        });
  }

  /** Describes the session without the tentative writes whose verdicts the token shows. */
  private SessionStatus describeSession(SessionState session, RequestContext context) {
    long verdictSequence =
        Math.max(
            session.getVerdictSequence(), context.token().getVerdictSequence(session.getKey()));
    List<WriteStatus> pending = new ArrayList<>();
    int firstIndex = session.countPendingThrough(verdictSequence);
    int pendingCount = session.getPendingCount() - firstIndex;
    List<Long> sequences = session.listPendingSequences(firstIndex + SessionStatus.MAX_PENDING);
    long detailBytes = 0;
    for (long sequence : sequences.subList(firstIndex, sequences.size())) {
      if (detailBytes >= SessionStatus.MAX_PENDING_BYTES) {
        break;
      }
      WriteStatus status = support.lookup().findPrediction(context.caller(), session, sequence);
      if (status != null) {
        pending.add(context.getOwnStatus(status));
        detailBytes += status.detail() == null ? 0 : status.detail().length;
      }
    }
    return new SessionStatus(
        Math.max(session.getLastSequence(), verdictSequence) + 1,
        verdictSequence,
        pendingCount,
        pending);
  }

  private static long getWrittenSequence(RequestContext context, SessionKey key) {
    SessionToken.Mark mark = context.token().findMark(key);
    return mark == null ? 0 : mark.writtenSequence();
  }

  private static RequestContext withoutToken(RequestContext context) {
    return new RequestContext(context.caller(), SessionToken.EMPTY);
  }

  private static SessionToken coverRemote(
      RequestContext context, SessionToken remoteToken, SessionKey key, long verdictSequence) {
    return context
        .token()
        .advanceCsn(remoteToken.csn())
        .withSiteWrites()
        .withMark(new SessionToken.Mark(key, 0, verdictSequence));
  }
}
