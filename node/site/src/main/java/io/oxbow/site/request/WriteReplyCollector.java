package io.oxbow.site.request;

import io.oxbow.api.ErrorCode;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.write.SessionKey;
import io.oxbow.engine.write.Stamp;
import io.oxbow.engine.write.Write;
import io.oxbow.engine.write.WriteId;
import io.oxbow.engine.write.WriteLink;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.runtime.Metrics;
import io.oxbow.service.Refusal;
import io.oxbow.service.RequestContext;
import io.oxbow.service.Responder;
import io.oxbow.service.SessionToken;
import io.oxbow.service.SessionToken.Mark;
import io.oxbow.service.WriteHashes;
import io.oxbow.service.WriteResult;
import io.oxbow.service.WriteStatus;
import io.oxbow.service.WriteSubmission;
import io.oxbow.site.peer.Durability;
import io.oxbow.site.replica.SessionState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Collects the results of one request's writes, and sends them once two disks hold the writes and
 * any wait for their verdicts is over. Owned by the main loop.
 */
public final class WriteReplyCollector {
  /** The counts of acknowledged writes. */
  public record Counters(
      Metrics.Counter replicated, Metrics.Counter singleDisk, Metrics.Counter retries) {
    public Counters(Metrics metrics) {
      this(
          metrics.getCounter("site_replicated_writes", "Writes acknowledged on two disks"),
          metrics.getCounter("site_single_disk_writes", "Writes acknowledged by a lone node"),
          metrics.getCounter("site_retried_writes", "Retries of writes that the node held"));
    }
  }

  /** The site may be disconnected while a peer takes over this node's uplink. */
  private static final long FETCH_RETRY_MILLIS = 250;

  private static final long CONFIRMATION_POLL_MILLIS = 5;

  private final RequestSupport support;
  private final AcceptanceQueue queue;
  private final Counters counters;
  private final long startNanos;
  private final long deadlineMillis;
  private final RequestContext context;
  private final ReportedPredictions predictions;
  // One element of each for a write. An object for each would lengthen young collections.
  private final List<SessionKey> sessions = new ArrayList<>();
  private final List<WriteSubmission> submissions = new ArrayList<>();
  private final List<WriteResult> results = new ArrayList<>();
  private final Set<SessionKey> refusedSessions = new HashSet<>();

  /** The last sequence that each session was given a status for. */
  private final Map<SessionKey, Long> writtenSequences = new LinkedHashMap<>();

  /**
   * By index, the logged copy of each write whose result may have another prediction: a retry, a
   * withheld prediction, or an unattended conflict. The copy may leave the view before the reply.
   */
  private final Map<Integer, Write> loggedCopies = new LinkedHashMap<>();

  private Responder<List<WriteResult>> responder;
  private SessionToken token;
  private boolean delaysReadsUntilCommit;
  private boolean hasLocalResponse;

  /** Whether a write of {@link #loggedCopies} has got its verdict since its result was added. */
  private boolean hasNewVerdict;

  public WriteReplyCollector(
      RequestSupport support,
      AcceptanceQueue queue,
      Counters counters,
      RequestContext context,
      long waitMillis,
      Responder<List<WriteResult>> responder) {
    this.support = support;
    this.queue = queue;
    this.counters = counters;
    this.startNanos = support.tracer().getNowNanos();
    this.deadlineMillis = waitMillis == 0 ? Long.MIN_VALUE : getNowMillis() + waitMillis;
    this.context = context;
    this.predictions = new ReportedPredictions(support, context.caller());
    this.responder = CopiedVerdicts.wrapResponder(support, context, WriteResult.class, responder);
    this.token = context.token();
  }

  int getResultCount() {
    return results.size();
  }

  /** Returns whether an earlier write of {@code session}, or of the linked one, was refused. */
  boolean isRefused(SessionKey session, @Nullable WriteLink link) {
    return WriteLink.followsSession(refusedSessions, session, link);
  }

  /** Notes a write that neither the view nor the token's marks can include: one that is late. */
  void delayReadsUntilCommit() {
    delaysReadsUntilCommit = true;
  }

  /** Notes that {@code csn} covers the request's token, so that the next request need not ask. */
  void resolveToken(long csn) {
    token = token.resolveAt(csn);
  }

  void addResult(SessionKey session, WriteSubmission submission, WriteResult result) {
    sessions.add(session);
    submissions.add(submission);
    results.add(result);
    if (result instanceof WriteStatus status) {
      writtenSequences.merge(session, status.sequence(), Math::max);
    } else if (!isDecided((Refusal) result)) {
      refusedSessions.add(session);
    }
  }

  /** Adds the result of a write that was just appended as {@code logged}. */
  void addAcceptedWrite(
      SessionKey session, WriteSubmission submission, Write logged, WriteStatus status) {
    WriteStatus result = predictions.selectPrediction(submission, logged, status);
    boolean isWithheld =
        result.outcome() == Outcome.DEFERRED && logged.getPredictedOutcome() != Outcome.DEFERRED;
    if (isWithheld || (submission.isUnattended() && result.outcome() == Outcome.CONFLICT)) {
      loggedCopies.put(results.size(), logged);
    }
    addResult(session, submission, result);
  }

  /** Adds what is {@code known} about the first copy of a write that was sent again. */
  void addRetry(SessionKey session, WriteSubmission submission, WriteResult known) {
    counters.retries().increment();
    if (known instanceof WriteStatus status && !status.isTentative()) {
      coverVerdict(session, status);
    }
    WriteResult result = checkContent(submission, known);
    if (result instanceof WriteStatus status && status.isTentative()) {
      Stamp stamp = support.published().getSession(session).findStamp(status.sequence());
      Write logged = support.published().readWrite(Objects.requireNonNull(stamp));
      loggedCopies.put(results.size(), logged);
      result = predictions.selectPrediction(submission, logged, status);
    }
    addResult(session, submission, result);
  }

  /** Starts the waits that precede the reply. Every write must have its result. */
  void send() {
    if (writtenSequences.isEmpty()) {
      responder.respond(results, token);
      return;
    }
    List<Mark> marks = new ArrayList<>(writtenSequences.size());
    writtenSequences.forEach((session, sequence) -> marks.add(new Mark(session, sequence, 0)));
    token = support.guarantees().issueWriteToken(token, marks);
    addHashes();
    if (delaysReadsUntilCommit) {
      token = support.guarantees().requireCommitOfView(token);
    }
    confirmPredictions(getNowMillis() + support.settings().siteFailureTimeoutMillis());
  }

  /**
   * Gives the token's marks the hashes of the first and last writes, unless the client acknowledged
   * them.
   */
  private void addHashes() {
    Map<SessionKey, WriteHashes> hashesBySession = new HashMap<>();
    Map<SessionKey, Long> acknowledgedSequences = new HashMap<>();
    for (int index = 0; index < results.size(); index++) {
      SessionKey session = sessions.get(index);
      if (results.get(index) instanceof WriteStatus status
          && (!hashesBySession.containsKey(session)
              || writtenSequences.getOrDefault(session, 0L) - status.sequence()
                  < WriteHashes.MAX_COUNT)) {
        WriteRequest request = submissions.get(index).request();
        hashesBySession.merge(
            session,
            WriteHashes.of(request.sequence(), Write.computeContentHash(request)),
            WriteHashes::merge);
        acknowledgedSequences.merge(session, request.acknowledgedSequence(), Math::max);
      }
    }
    token =
        token.updateHashes(
            mark ->
                mark.hashes()
                    .merge(hashesBySession.getOrDefault(mark.session(), WriteHashes.EMPTY))
                    .dropThrough(acknowledgedSequences.getOrDefault(mark.session(), 0L)));
  }

  /**
   * Waits until {@code endMillis} for each withheld prediction to be confirmed by the site's other
   * nodes or to get its verdict, unless neither can happen.
   */
  private void confirmPredictions(long endMillis) {
    boolean isWaiting = false;
    for (Map.Entry<Integer, Write> copy : loggedCopies.entrySet()) {
      int index = copy.getKey();
      if (((WriteStatus) results.get(index)).outcome() != Outcome.DEFERRED) {
        continue;
      }
      SessionState session = support.published().getSession(sessions.get(index));
      WriteSubmission submission = submissions.get(index);
      WriteStatus confirmed =
          predictions.findConfirmedPrediction(submission, session, copy.getValue());
      if (confirmed != null) {
        results.set(index, confirmed);
      } else {
        isWaiting = isWaiting || predictions.canBeConfirmed(submission, session, copy.getValue());
      }
    }
    if (isWaiting && getNowMillis() < endMillis) {
      support
          .environment()
          .getMainLoop()
          .schedule(CONFIRMATION_POLL_MILLIS, () -> confirmPredictions(endMillis));
    } else {
      logPredictions();
      awaitDurability();
    }
  }

  private void logPredictions() {
    for (Map.Entry<Integer, Write> copy : loggedCopies.entrySet()) {
      int index = copy.getKey();
      WriteStatus status = (WriteStatus) results.get(index);
      SessionState session = support.published().getSession(sessions.get(index));
      long sequence = status.sequence();
      if (submissions.get(index).isUnattended() && session.holdsWrite(sequence)) {
        queue.logUnattendedCopy(session, copy.getValue());
        // A rejection is listed if any copy has no prediction.
        queue.logPrediction(session, copy.getValue(), status.withoutPrediction());
      }
      if (sequence <= session.getVerdictSequence()
          && support.lookup().findWrite(context.caller(), session, sequence) != null) {
        hasNewVerdict = true;
      } else if (session.holdsWrite(sequence)) {
        queue.logPrediction(session, copy.getValue(), status);
      } else {
        // The session's mark has expired too, so the view would run another copy.
        results.set(
            index,
            new Refusal(
                ErrorCode.OUTCOME_UNKNOWN, "the write was decided, and this node has no verdict"));
      }
    }
    queue.closeEntry();
  }

  private void awaitDurability() {
    long acceptedNanos = support.tracer().getNowNanos();
    long timestamp = support.published().getOwnTimestamp();
    support
        .durability()
        .awaitPublishedView(
            /* includeTentative= */ true,
            level -> {
              support.tracer().recordAcknowledgement(startNanos, acceptedNanos, timestamp);
              handleDurable(level);
            });
  }

  private void handleDurable(Durability.Level level) {
    for (int index = 0; index < results.size(); index++) {
      if (!(results.get(index) instanceof WriteStatus status) || !status.isTentative()) {
        continue;
      }
      boolean singleDisk = level != Durability.Level.REPLICATED;
      if (level == Durability.Level.PENDING
          || (singleDisk && submissions.get(index).minCopies() > 1)) {
        results.set(
            index,
            new Refusal(
                ErrorCode.OUTCOME_UNKNOWN,
                "the write was appended, but a second disk has not confirmed it"));
      } else {
        (singleDisk ? counters.singleDisk() : counters.replicated()).increment();
        results.set(index, status.withSingleDisk(singleDisk));
      }
    }
    if (deadlineMillis == Long.MIN_VALUE && hasNewVerdict) {
      respondWithVerdicts();
    } else if (deadlineMillis == Long.MIN_VALUE) {
      responder.respond(results, token);
    } else {
      responder = support.longPolls().registerPoll(responder, (_, _) -> fetchVerdicts());
      awaitVerdicts(listLastTentativeWrites());
    }
  }

  /** Also waits at the commit group. A refusal would withhold the writes' acknowledgements. */
  private void fetchVerdicts() {
    if (hasLocalResponse) {
      return;
    }
    Map<Integer, WriteId> idsByIndex = new LinkedHashMap<>();
    for (int index = 0; index < results.size(); index++) {
      if (results.get(index) instanceof WriteStatus status && status.isTentative()) {
        idsByIndex.put(index, submissions.get(index).request().getId());
      }
    }
    RemoteVerdicts remote = new RemoteVerdicts(support, context);
    remote.fetchResults(
        new LinkedHashSet<>(idsByIndex.values()),
        Math.max(0, deadlineMillis - getNowMillis()),
        () -> {
          if (idsByIndex.values().stream()
              .allMatch(id -> remote.findResult(id) instanceof WriteStatus)) {
            respondWithFetchedVerdicts(idsByIndex, remote);
          } else if (getNowMillis() + FETCH_RETRY_MILLIS < deadlineMillis) {
            support.environment().getMainLoop().schedule(FETCH_RETRY_MILLIS, this::fetchVerdicts);
          }
        });
  }

  /** Leaves {@link #results} alone, since the local wait may have passed them on already. */
  private void respondWithFetchedVerdicts(Map<Integer, WriteId> idsByIndex, RemoteVerdicts remote) {
    List<WriteResult> decided = new ArrayList<>(results);
    idsByIndex.forEach(
        (index, id) -> {
          WriteStatus verdict = (WriteStatus) Objects.requireNonNull(remote.findResult(id));
          coverVerdict(sessions.get(index), verdict);
          decided.set(index, checkContent(submissions.get(index), verdict));
        });
    responder.respond(decided, token);
  }

  private void coverVerdict(SessionKey session, WriteStatus verdict) {
    token = token.advanceCsn(verdict.csn()).withMark(new Mark(session, 0, verdict.sequence()));
  }

  /** A verdict that was fetched from the commit group may never reach this site's view. */
  private List<Map.Entry<SessionKey, Long>> listLastTentativeWrites() {
    Map<SessionKey, Long> sequences = new LinkedHashMap<>();
    for (int index = 0; index < results.size(); index++) {
      if (results.get(index) instanceof WriteStatus status && status.isTentative()) {
        sequences.merge(sessions.get(index), status.sequence(), Math::max);
      }
    }
    return new ArrayList<>(sequences.entrySet());
  }

  private void awaitVerdicts(List<Map.Entry<SessionKey, Long>> remaining) {
    while (!remaining.isEmpty() && hasVerdict(remaining.getLast())) {
      remaining.removeLast();
    }
    if (remaining.isEmpty()) {
      respondWithVerdicts();
      return;
    }
    Map.Entry<SessionKey, Long> awaited = remaining.getLast();
    support
        .waiters()
        .awaitVerdicts(
            awaited.getKey(),
            deadlineMillis - getNowMillis(),
            () -> {
              boolean decided = hasVerdict(awaited);
              if (decided) {
                awaitVerdicts(remaining);
              }
              return decided;
            },
            this::respondWithVerdicts);
  }

  private boolean hasVerdict(Map.Entry<SessionKey, Long> write) {
    return support.published().getSession(write.getKey()).getVerdictSequence() >= write.getValue();
  }

  private void respondWithVerdicts() {
    hasLocalResponse = true;
    for (int index = 0; index < results.size(); index++) {
      WriteSubmission submission = submissions.get(index);
      long sequence = submission.request().sequence();
      SessionState session = support.published().getSession(sessions.get(index));
      if (results.get(index) instanceof WriteStatus status
          && status.isTentative()
          && sequence <= session.getVerdictSequence()) {
        WriteResult verdict = support.lookup().findWrite(context.caller(), session, sequence);
        results.set(index, verdict == null ? status : checkContent(submission, verdict));
      }
    }
    responder.respond(results, support.guarantees().issueReadToken(token, /* tentative= */ false));
  }

  private long getNowMillis() {
    return support.environment().getClock().getMonotonicMillis();
  }

  /**
   * Returns whether only the verdict is unavailable, so that the session's next write may follow.
   */
  private static boolean isDecided(Refusal refusal) {
    return refusal.code() == ErrorCode.EXPIRED || refusal.code() == ErrorCode.OUTCOME_UNKNOWN;
  }

  private static WriteResult checkContent(WriteSubmission submission, WriteResult known) {
    return known instanceof WriteStatus status
            && status.contentHash() != Write.computeContentHash(submission.request())
        ? Refusal.createSequenceReused(status.sequence())
        : known;
  }
}
