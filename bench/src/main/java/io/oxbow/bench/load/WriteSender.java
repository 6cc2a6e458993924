package io.oxbow.bench.load;

import io.oxbow.bench.http.HttpEndpoint;
import io.oxbow.bench.http.HttpReply;
import io.oxbow.bench.http.JsonObject;
import io.oxbow.bench.measure.LoadCounter;
import io.oxbow.bench.measure.WallClock;
import io.oxbow.bench.workload.WorkloadWrite;
import io.oxbow.checker.history.HistoryEvent.MissingWrite;
import io.oxbow.checker.history.HistoryEvent.Refusal;
import io.oxbow.checker.history.HistoryEvent.Stall;
import java.util.ArrayList;
import java.util.List;

/**
 * Sends one session's foreground writes in order until each is acknowledged. One request is in
 * flight at a time; writes that become due meanwhile go together in the next. Owned by the site's
 * loop.
 */
final class WriteSender {
  private static final int MAX_BATCH_WRITES = 200;
  private static final long OVERLOAD_DELAY_MICROS = 100_000;
  private static final long MIN_RECORDED_STALL_MICROS = 2_000_000;
  private static final long AUDIT_TIMEOUT_MILLIS = 100;

  private final String session;
  private final SiteContext site;
  private final SessionRoute route;
  private final Outbox outbox;

  /** The first acknowledged write that the current node lacks, or 0. */
  private long resendSequence;

  private boolean isSending;
  private int failureCount;
  private long progressMicros;

  WriteSender(String session, SiteContext site, SessionRoute route, Outbox outbox) {
    this.session = session;
    this.site = site;
    this.route = route;
    this.outbox = outbox;
  }

  /** Records a node's refusal, and ends the run if no retry of the write can succeed. */
  static void recordRefusal(
      SiteContext site, int nodeIndex, WorkloadWrite write, JsonObject error) {
    if (!error.hasField("code")) {
      return;
    }
    String node = site.nodes().get(nodeIndex).name();
    site.worker().incrementCount(LoadCounter.REFUSED_WRITES);
    site.worker()
        .history()
        .accept(new Refusal(node, write.session(), write.sequence(), error.getText("code")));
    if (!error.isTrue("retry_safe")) {
      throw new LoadException(node + " refused " + write + " with " + error.fields());
    }
  }

  void startSending() {
    if (!isSending) {
      isSending = true;
      progressMicros = WallClock.getMicros();
      sendBatch();
    }
  }

  /** Records how long the session has gone without an acknowledgement, if that is long. */
  void recordStall() {
    long nowMicros = WallClock.getMicros();
    if (isSending
        && nowMicros - progressMicros > MIN_RECORDED_STALL_MICROS
        && site.kind() != ClientKind.ROAMING) {
      long sequence = outbox.getAcknowledgedSequence() + 1;
      site.worker()
          .history()
          .accept(new Stall(site.name(), session, sequence, progressMicros, nowMicros));
    }
    progressMicros = nowMicros;
  }

  /** Resends from {@code sequence}, which the session's node denied holding. */
  void resendWrites(long sequence) {
    if (!isSending) {
      isSending = true;
      progressMicros = WallClock.getMicros();
      auditAndResend(sequence);
    }
  }

  private void sendBatch() {
    long firstSequence = resendSequence > 0 ? resendSequence : outbox.getAcknowledgedSequence() + 1;
    List<WorkloadWrite> writes = outbox.getWrites(firstSequence, MAX_BATCH_WRITES);
    if (writes.isEmpty()) {
      resendSequence = 0;
      isSending = false;
      return;
    }
    route.sendHedgedRequest(
        ApiMessages.getWritePath(writes.size()),
        ApiMessages.encodeWrites(writes, _ -> outbox.getVerdictSequence()),
        failure -> {
          JsonObject result = ApiMessages.decodeResults(failure.reply(), writes.size()).getFirst();
          recordRefusal(site, failure.nodeIndex(), writes.getFirst(), result.getObject("error"));
        },
        attempt -> handleReply(attempt.nodeIndex(), writes, attempt.reply()));
  }

  private void handleReply(int nodeIndex, List<WorkloadWrite> writes, HttpReply reply) {
    List<JsonObject> results = ApiMessages.decodeResults(reply, writes.size());
    for (int index = 0; index < writes.size(); index++) {
      WorkloadWrite write = writes.get(index);
      if (results.get(index).hasField("error")) {
        handleError(nodeIndex, write, results.get(index).getObject("error"));
        return;
      }
      recordStall();
      failureCount = 0;
      if (write.sequence() <= outbox.getAcknowledgedSequence()) {
        site.worker().incrementCount(LoadCounter.RESENT_WRITES);
      }
      outbox.acceptAcknowledgement(write, results.get(index));
      resendSequence =
          write.sequence() < outbox.getAcknowledgedSequence() ? write.sequence() + 1 : 0;
    }
    sendBatch();
  }

  private void handleError(int nodeIndex, WorkloadWrite write, JsonObject error) {
    recordRefusal(site, nodeIndex, write, error);
    failureCount++;
    switch (error.getText("code")) {
      case "sequence_gap" -> auditAndResend(error.getInteger("expected_sequence"));
      case "overloaded" -> site.worker().scheduleTask(OVERLOAD_DELAY_MICROS, this::sendBatch);
      default -> {
        route.reportFailure(nodeIndex);
        route.scheduleRetry(failureCount, this::sendBatch);
      }
    }
  }

  /**
   * Asks every node of the site for the write before it is resent, since the resend would hide its
   * loss from the checker. One node that merely lags is no loss.
   */
  private void auditAndResend(long sequence) {
    if (site.kind() == ClientKind.ROAMING) {
      rewindSequence(sequence);
      return;
    }
    List<Integer> statuses = new ArrayList<>();
    for (HttpEndpoint endpoint : site.endpoints()) {
      endpoint.sendRequest(
          "/v1/writes/" + session + "/" + sequence,
          null,
          List.of(),
          AUDIT_TIMEOUT_MILLIS,
          reply -> {
            statuses.add(reply.status());
            if (statuses.size() < site.endpoints().size()) {
              return;
            }
            if (statuses.stream().allMatch(status -> status == 404)) {
              boolean wasReplicated = outbox.wasReplicated(sequence);
              site.worker()
                  .history()
                  .accept(new MissingWrite(site.name(), session, sequence, wasReplicated));
            }
            rewindSequence(sequence);
          });
    }
  }

  private void rewindSequence(long sequence) {
    if (outbox.containsWrite(sequence)) {
      resendSequence = sequence;
    } else {
      route.reportFailure(route.getNodeIndex());
    }
    route.scheduleRetry(failureCount, this::sendBatch);
  }
}
