package io.oxbow.bench.load;

import io.oxbow.api.Problem;
import io.oxbow.api.WriteReply;
import io.oxbow.bench.http.HttpEndpoint;
import io.oxbow.bench.measure.LatencyKind;
import io.oxbow.bench.measure.LatencyRecorder;
import io.oxbow.bench.measure.LoadCounter;
import io.oxbow.bench.measure.WallClock;
import io.oxbow.bench.workload.WorkloadWrite;
import io.oxbow.checker.history.HistoryEvent;
import io.oxbow.client.core.OutgoingWrite;
import io.oxbow.client.core.Request;
import io.oxbow.client.core.StoredWrite;
import io.oxbow.client.http.HttpCodec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/**
 * Records the history, counters and latencies of one workload session, from issue through
 * acknowledgement to verdict. Owned by the site's loop.
 */
final class SessionRecorder implements ScannerTransport.Recorder {
  private static final long MIN_RECORDED_STALL_MICROS = 2_000_000;
  private static final long AUDIT_TIMEOUT_MILLIS = 100;

  private final SiteContext site;

  /** When each foreground write without a verdict was due, by sequence. */
  private final NavigableMap<Long, Long> scheduledMicros = new TreeMap<>();

  private final BitSet singleDiskSequences = new BitSet();

  private final BitSet bulkSequences = new BitSet();

  private int firstBulkSequence = -1;

  /** By sequence, a one-byte summary of what the scanner was told. */
  private byte[] predictions = new byte[64];

  private String session = "";
  private long issuedSequence;
  private long acknowledgedSequence;
  private long verdictCount;

  /** Since when the scanner has been waiting for a node to accept a write, or 0. */
  private long waitingMicros;

  SessionRecorder(SiteContext site) {
    this.site = site;
  }

  /** Returns the server-side session, which is empty before the first write. */
  String getSession() {
    return session;
  }

  long getIssuedSequence() {
    return issuedSequence;
  }

  long getAcknowledgedSequence() {
    return acknowledgedSequence;
  }

  long getVerdictCount() {
    return verdictCount;
  }

  /** Returns the first bulk write without a verdict, or -1. */
  long getFirstBulkSequence() {
    return firstBulkSequence;
  }

  /** Returns the sequence through which all writes have their verdicts. */
  @Override
  public long getAcknowledgeableSequence() {
    long firstPending = scheduledMicros.isEmpty() ? Long.MAX_VALUE : scheduledMicros.firstKey();
    return (firstBulkSequence < 0 ? firstPending : Math.min(firstPending, firstBulkSequence)) - 1;
  }

  void addBulkWrite(String serverSession, WorkloadWrite write) {
    addWrite(serverSession, write);
    bulkSequences.set((int) write.sequence());
    firstBulkSequence = firstBulkSequence < 0 ? (int) write.sequence() : firstBulkSequence;
  }

  void addForegroundWrite(String serverSession, WorkloadWrite write, long dueMicros) {
    addWrite(serverSession, write);
    scheduledMicros.put(write.sequence(), dueMicros);
    startWaiting();
  }

  void acceptAcknowledgement(long sequence, WriteReply reply) {
    if (reply.sequence() != sequence || !reply.session().equals(session)) {
      throw new LoadException(session + "/" + sequence + " was answered with " + reply);
    }
    if (sequence <= acknowledgedSequence) {
      return;
    }
    recordStall();
    acknowledgedSequence = sequence;
    waitingMicros = sequence < issuedSequence ? waitingMicros : 0;
    site.recordEvent(new HistoryEvent.Acknowledgement(session, sequence));
    site.worker().incrementCount(LoadCounter.ACKNOWLEDGED_WRITES);
    if (reply.durability() == WriteReply.Durability.SINGLE_DISK) {
      singleDiskSequences.set((int) sequence);
      site.worker().incrementCount(LoadCounter.SINGLE_DISK_WRITES);
    }
    if (sequence >= predictions.length) {
      predictions = Arrays.copyOf(predictions, Math.toIntExact(2 * sequence));
    }
    predictions[(int) sequence] = summarizeReply(reply);
    Long dueMicros = scheduledMicros.get(sequence);
    if (dueMicros != null) {
      site.recordLatency(LatencyKind.ACK, dueMicros);
    }
  }

  /** Takes the verdict of an acknowledged write, once. */
  void acceptVerdict(WriteReply verdict) {
    int sequence = (int) verdict.sequence();
    verdictCount++;
    endWaitForResend();
    site.worker().incrementCount(LoadCounter.VERDICTS);
    if (predictions[sequence] != summarizeReply(verdict)) {
      site.worker().incrementCount(LoadCounter.CHANGED_OUTCOMES);
    }
    if (sequence == firstBulkSequence) {
      firstBulkSequence = bulkSequences.nextSetBit(sequence + 1);
    }
    Long dueMicros = scheduledMicros.remove(verdict.sequence());
    if (dueMicros != null && site.kind() == ClientKind.CONNECTED) {
      site.recordLatency(LatencyKind.LIVE_VERDICT, dueMicros);
    }
  }

  void recordUnfinishedWrites(long nowMicros) {
    LatencyRecorder latency = site.worker().latency();
    scheduledMicros.forEach(
        (sequence, dueMicros) -> {
          if (sequence > acknowledgedSequence) {
            latency.recordUnfinished(site.name(), LatencyKind.ACK, dueMicros, nowMicros);
          }
          if (site.kind() == ClientKind.CONNECTED) {
            latency.recordUnfinished(site.name(), LatencyKind.LIVE_VERDICT, dueMicros, nowMicros);
          }
        });
  }

  /**
   * Records how long the session has waited for an acceptance, if that is long, and starts anew.
   */
  void recordStall() {
    if (waitingMicros == 0) {
      return;
    }
    long nowMicros = WallClock.getMicros();
    if (nowMicros - waitingMicros > MIN_RECORDED_STALL_MICROS
        && site.kind() != ClientKind.ROAMING) {
      site.recordEvent(
          new HistoryEvent.Stall(
              site.name(), session, acknowledgedSequence + 1, waitingMicros, nowMicros));
    }
    waitingMicros = nowMicros;
  }

  @Override
  public void recordSubmission(OutgoingWrite outgoing) {
    StoredWrite write = outgoing.write();
    if (write.sequence() <= acknowledgedSequence) {
      site.worker().incrementCount(LoadCounter.RESENT_WRITES);
      startWaiting();
    }
  }

  @Override
  public void recordAcceptance(StoredWrite write, WriteReply reply) {
    endWaitForResend();
  }

  @Override
  public void recordRefusal(int nodeIndex, StoredWrite write, Problem problem) {
    site.recordRefusal(nodeIndex, write.session(), write.sequence(), problem);
  }

  /**
   * Asks every node of the site for the write before the core resends it, since the resend would
   * hide its loss from the checker. One node that merely lags is no loss.
   */
  @Override
  public void auditMissingWrite(long sequence, Runnable deliver) {
    if (site.kind() == ClientKind.ROAMING || sequence > acknowledgedSequence) {
      deliver.run();
      return;
    }
    String path = HttpCodec.encodeRequest(new Request.GetWrite(session, sequence)).target();
    List<Integer> statuses = new ArrayList<>();
    for (HttpEndpoint endpoint : site.endpoints()) {
      endpoint.sendRequest(
          path,
          AUDIT_TIMEOUT_MILLIS,
          reply -> {
            statuses.add(reply.status());
            if (statuses.size() < site.endpoints().size()) {
              return;
            }
            if (statuses.stream().allMatch(status -> status == 404)) {
              boolean wasReplicated = !singleDiskSequences.get((int) sequence);
              site.recordEvent(
                  new HistoryEvent.MissingWrite(site.name(), session, sequence, wasReplicated));
            }
            deliver.run();
          });
    }
  }

  private void addWrite(String serverSession, WorkloadWrite write) {
    if (session.isEmpty() && site.kind() != ClientKind.ROAMING) {
      site.recordEvent(new HistoryEvent.SessionSite(serverSession, site.name(), false));
    }
    session = serverSession;
    issuedSequence = write.sequence();
    site.recordEvent(ApiMessages.toEvent(write, session));
  }

  private void startWaiting() {
    if (waitingMicros == 0) {
      waitingMicros = WallClock.getMicros();
    }
  }

  private void endWaitForResend() {
    if (acknowledgedSequence == issuedSequence) {
      recordStall();
      waitingMicros = 0;
    }
  }

  private static byte summarizeReply(WriteReply reply) {
    return switch (reply.outcome()) {
      case APPLIED -> 0;
      case CONFLICT -> 1;
      case DEFERRED -> 2;
      case MERGED -> (byte) (3 + Math.floorMod(Objects.hashCode(reply.result()), 251));
    };
  }
}
