package io.oxbow.site;

import io.oxbow.api.ErrorCode;
import io.oxbow.engine.SessionKey;
import io.oxbow.engine.Write;
import io.oxbow.runtime.Metrics;
import io.oxbow.service.Refusal;
import io.oxbow.service.RequestContext;
import io.oxbow.service.Responder;
import io.oxbow.service.SessionToken;
import io.oxbow.service.SessionToken.Mark;
import io.oxbow.service.WriteResult;
import io.oxbow.service.WriteStatus;
import io.oxbow.service.WriteSubmission;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Collects the results of one request's writes, and sends them once two disks hold the writes and
 * any wait for their verdicts is over. Owned by the main loop.
 */
final class WriteReply {
  /** The counts of acknowledged writes. */
  record Counters(Metrics.Counter replicated, Metrics.Counter singleDisk, Metrics.Counter retries) {
    Counters(Metrics metrics) {
      this(
          metrics.getCounter("site_replicated_writes", "Writes acknowledged on two disks"),
          metrics.getCounter("site_single_disk_writes", "Writes acknowledged by a lone node"),
          metrics.getCounter("site_retried_writes", "Retries of writes that the node held"));
    }
  }

  private record Slot(SessionKey session, WriteSubmission submission) {
    long getSequence() {
      return submission.request().sequence();
    }
  }

  private final RequestSupport support;
  private final Counters counters;
  private final RequestContext context;
  private final long deadlineMillis;
  private final Responder<List<WriteResult>> responder;
  private final List<Slot> slots = new ArrayList<>();
  private final List<WriteResult> results = new ArrayList<>();
  private final Set<SessionKey> refusedSessions = new HashSet<>();

  /** The last sequence that each session was given a status for. */
  private final Map<SessionKey, Long> writtenSequences = new LinkedHashMap<>();

  private SessionToken token;
  private int remoteLookupCount;
  private boolean complete;

  WriteReply(
      RequestSupport support,
      Counters counters,
      RequestContext context,
      long waitMillis,
      Responder<List<WriteResult>> responder) {
    this.support = support;
    this.counters = counters;
    this.context = context;
    this.deadlineMillis = waitMillis == 0 ? Long.MIN_VALUE : getNowMillis() + waitMillis;
    this.responder = responder;
    this.token = context.token();
  }

  int getResultCount() {
    return results.size();
  }

  boolean isRefused(SessionKey session) {
    return !refusedSessions.isEmpty() && refusedSessions.contains(session);
  }

  void addResult(SessionKey session, WriteSubmission submission, WriteResult result) {
    slots.add(new Slot(session, submission));
    results.add(result);
    if (result instanceof WriteStatus status) {
      writtenSequences.merge(session, status.sequence(), Math::max);
    } else {
      refusedSessions.add(session);
    }
  }

  /** Adds what is {@code known} about the first copy of a write that was sent again. */
  void addRetry(SessionKey session, WriteSubmission submission, WriteResult known) {
    counters.retries().increment();
    addResult(session, submission, checkContent(submission, known));
  }

  /** Adds a retry of a write that committed through another site, whose verdict is not here. */
  void addRemoteRetry(SessionKey session, WriteSubmission submission) {
    int index = results.size();
    long sequence = submission.request().sequence();
    slots.add(new Slot(session, submission));
    results.add(Refusal.createWriteNotFound(sequence));
    remoteLookupCount++;
    support
        .commitGroup()
        .getWrite(
            new RequestContext(context.caller(), SessionToken.EMPTY),
            session.getSession(),
            sequence,
            0,
            Responders.create(
                (status, _) -> {
                  token = token.advanceCsn(status.csn());
                  finishRemoteRetry(index, checkContent(submission, status));
                },
                refusal ->
                    finishRemoteRetry(
                        index,
                        refusal.code() == ErrorCode.EXPIRED
                            ? refusal
                            : new Refusal(
                                ErrorCode.OUTCOME_UNKNOWN,
                                "the write has a verdict, which the commit group did not supply: "
                                    + refusal.message()))));
  }

  /** Starts the wait for durability. Every write must have its result. */
  void send() {
    complete = true;
    if (remoteLookupCount > 0) {
      return;
    }
    if (writtenSequences.isEmpty()) {
      responder.respond(results, token);
      return;
    }
    List<Mark> marks = new ArrayList<>(writtenSequences.size());
    writtenSequences.forEach((session, sequence) -> marks.add(new Mark(session, sequence, 0)));
    token = support.guarantees().issueWriteToken(token, marks);
    support.durability().awaitPublishedView(/* includeTentative= */ true, this::handleDurable);
  }

  private void finishRemoteRetry(int index, WriteResult result) {
    results.set(index, result);
    remoteLookupCount--;
    if (complete) {
      send();
    }
  }

  private void handleDurable(Durability.Level level) {
    for (int index = 0; index < results.size(); index++) {
      if (!(results.get(index) instanceof WriteStatus status) || !status.isTentative()) {
        continue;
      }
      boolean singleDisk = level != Durability.Level.REPLICATED;
      if (level == Durability.Level.PENDING
          || (singleDisk && slots.get(index).submission().minCopies() > 1)) {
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
    if (deadlineMillis == Long.MIN_VALUE) {
      responder.respond(results, token);
    } else {
      awaitVerdicts(new ArrayList<>(writtenSequences.entrySet()));
    }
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
    return support.replica().getSession(write.getKey()).getVerdictSequence() >= write.getValue();
  }

  private void respondWithVerdicts() {
    for (int index = 0; index < results.size(); index++) {
      Slot slot = slots.get(index);
      Session session = support.replica().getSession(slot.session());
      if (results.get(index) instanceof WriteStatus status
          && status.isTentative()
          && slot.getSequence() <= session.getVerdictSequence()) {
        WriteResult verdict = support.lookup().findWrite(session, slot.getSequence());
        results.set(index, verdict == null ? status : checkContent(slot.submission(), verdict));
      }
    }
    responder.respond(results, support.guarantees().issueReadToken(token, /* tentative= */ false));
  }

  private long getNowMillis() {
    return support.environment().getClock().getMonotonicMillis();
  }

  private static WriteResult checkContent(WriteSubmission submission, WriteResult known) {
    return known instanceof WriteStatus status
            && status.contentHash() != Write.computeContentHash(submission.request())
        ? Refusal.createSequenceReused(status.sequence())
        : known;
  }
}
