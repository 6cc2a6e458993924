package io.oxbow.bench.load;

import io.oxbow.bench.http.JsonObject;
import io.oxbow.bench.measure.LatencyKind;
import io.oxbow.bench.measure.LatencyRecorder;
import io.oxbow.bench.measure.LoadCounter;
import io.oxbow.bench.workload.WorkloadWrite;
import io.oxbow.checker.history.HistoryEvent.Acknowledgement;
import io.oxbow.checker.history.HistoryEvent.Verdict;
import io.oxbow.checker.history.Outcome;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The progress of one session's writes, from issue through acknowledgement to verdict. It keeps a
 * foreground write until its verdict, for resending. A bulk write is not kept, so the store alone
 * must preserve it. Owned by the site's loop.
 */
final class Outbox {
  private record Entry(WorkloadWrite write, long scheduledMicros) {}

  private final SiteContext site;
  private final NavigableMap<Long, Entry> entries = new TreeMap<>();
  private final BitSet singleDiskSequences = new BitSet();

  /** By sequence, a one-byte summary of what the scanner was told. */
  private byte[] predictions = new byte[64];

  private long issuedSequence;
  private long acknowledgedSequence;
  private long verdictSequence;

  Outbox(SiteContext site) {
    this.site = site;
  }

  long getIssuedSequence() {
    return issuedSequence;
  }

  long getAcknowledgedSequence() {
    return acknowledgedSequence;
  }

  long getVerdictSequence() {
    return verdictSequence;
  }

  boolean wasReplicated(long sequence) {
    return !singleDiskSequences.get((int) sequence);
  }

  boolean containsWrite(long sequence) {
    return entries.containsKey(sequence);
  }

  List<WorkloadWrite> getWrites(long firstSequence, int maxCount) {
    return entries.tailMap(firstSequence).values().stream()
        .limit(maxCount)
        .map(Entry::write)
        .toList();
  }

  void addBulkWrite(WorkloadWrite write) {
    issuedSequence = write.sequence();
    site.worker().history().accept(ApiMessages.toEvent(write));
  }

  void addForegroundWrite(WorkloadWrite write, long scheduledMicros) {
    addBulkWrite(write);
    entries.put(write.sequence(), new Entry(write, scheduledMicros));
  }

  /** Takes a node's successful answer to a submission, which may be a repeated one. */
  void acceptAcknowledgement(WorkloadWrite write, JsonObject status) {
    long sequence = write.sequence();
    if (status.getInteger("sequence") != sequence
        || !status.getText("session").equals(write.session())) {
      throw new LoadException(write + " was answered with " + status);
    }
    if (ApiMessages.isVerdict(status)) {
      site.worker().history().accept(ApiMessages.toVerdict(status, true));
    }
    if (sequence <= acknowledgedSequence) {
      return;
    }
    acknowledgedSequence = sequence;
    site.worker().history().accept(new Acknowledgement(write.session(), sequence));
    site.worker().incrementCount(LoadCounter.ACKNOWLEDGED_WRITES);
    if (status.getText("durability").equals("single_disk")) {
      singleDiskSequences.set((int) sequence);
      site.worker().incrementCount(LoadCounter.SINGLE_DISK_WRITES);
    }
    if (sequence >= predictions.length) {
      predictions = Arrays.copyOf(predictions, Math.toIntExact(2 * sequence));
    }
    predictions[(int) sequence] = summarizeStatus(status);
    Entry entry = entries.get(sequence);
    if (entry != null) {
      site.recordLatency(LatencyKind.ACK, entry.scheduledMicros());
    }
  }

  /** Records a verdict, and returns its CSN. Only the next one in sequence advances the session. */
  long acceptVerdict(JsonObject status) {
    Verdict verdict = ApiMessages.toVerdict(status, false);
    site.worker().history().accept(verdict);
    if (verdict.sequence() == verdictSequence + 1) {
      verdictSequence++;
      site.worker().incrementCount(LoadCounter.VERDICTS);
      if (verdictSequence <= acknowledgedSequence
          && predictions[(int) verdictSequence] != summarizeStatus(status)) {
        site.worker().incrementCount(LoadCounter.CHANGED_OUTCOMES);
      }
      Entry entry = entries.get(verdictSequence);
      if (entry != null && site.kind() == ClientKind.CONNECTED) {
        site.recordLatency(LatencyKind.LIVE_VERDICT, entry.scheduledMicros());
      }
    }
    return verdict.csn();
  }

  void recordUnfinishedWrites(long nowMicros) {
    LatencyRecorder latency = site.worker().latency();
    for (Entry entry : entries.tailMap(acknowledgedSequence, false).values()) {
      latency.recordUnfinished(site.name(), LatencyKind.ACK, entry.scheduledMicros(), nowMicros);
    }
    if (site.kind() == ClientKind.CONNECTED) {
      for (Entry entry : entries.tailMap(verdictSequence, false).values()) {
        latency.recordUnfinished(
            site.name(), LatencyKind.LIVE_VERDICT, entry.scheduledMicros(), nowMicros);
      }
    }
  }

  /** Drops the writes that have verdicts. Call it once a token proves that to any node. */
  void discardFinishedWrites() {
    entries.headMap(Math.min(verdictSequence, acknowledgedSequence), true).clear();
  }

  private static byte summarizeStatus(JsonObject status) {
    Outcome outcome = ApiMessages.getOutcome(status);
    return switch (outcome) {
      case APPLIED -> 0;
      case CONFLICT -> 1;
      case DEFERRED -> 2;
      case MERGED -> (byte) (3 + Math.floorMod(status.getObject("result").hashCode(), 251));
    };
  }
}
