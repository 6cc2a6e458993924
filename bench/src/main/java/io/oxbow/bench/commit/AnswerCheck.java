package io.oxbow.bench.commit;

import com.google.protobuf.ByteString;
import io.oxbow.bench.report.BenchmarkReport;
import io.oxbow.bench.workload.WorkloadWrite;
import io.oxbow.checker.history.HistoryEvent;
import io.oxbow.checker.history.Outcome;
import io.oxbow.checker.history.RecordDigest;
import io.oxbow.checker.model.FreightModel;
import io.oxbow.checker.model.ModelResult;
import io.oxbow.checker.model.ModelState;
import io.oxbow.engine.RecordKey;
import io.oxbow.engine.value.Values;
import io.oxbow.replication.SetRecords;
import io.oxbow.replication.Verdict;
import io.oxbow.replication.VerdictRun;
import io.oxbow.replication.state.Effect;
import io.oxbow.replication.state.EffectChunks;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Runs every write through the checker's sequential model in CSN order, and compares the verdicts
 * and the records that the sites received with the model's. One thread uses it.
 */
final class AnswerCheck {
  private final BenchmarkReport report;
  private final ModelState state = new ModelState();
  private final FreightModel model = new FreightModel(state);
  private final PriorityQueue<SiteHistory> sites =
      new PriorityQueue<>(Comparator.comparingLong(site -> site.csn));
  private long rejectedCount;
  private long checkedCount;

  /** One session's received verdicts that are not checked yet, and its rejected sequences. */
  private static final class Session {
    final Queue<Verdict> verdicts = new ArrayDeque<>();
    final BitSet rejectedSequences = new BitSet();
    long receivedSequence;
  }

  /** One site's writes in the order of their upload, which is also their commit order. */
  private static final class SiteHistory {
    final SetRecords records;
    final Iterator<WorkloadWrite> writes;
    final Iterator<ByteString> chunks;
    final Map<String, Session> sessions = new HashMap<>();
    long remainingCount;
    @Nullable WorkloadWrite write;
    long csn;

    SiteHistory(
        SetRecords records,
        Iterator<WorkloadWrite> writes,
        Iterator<ByteString> chunks,
        long count) {
      this.records = records;
      this.writes = writes;
      this.chunks = chunks;
      this.remainingCount = count;
    }

    Session getSession(String name) {
      return sessions.computeIfAbsent(name, _ -> new Session());
    }
  }

  AnswerCheck(BenchmarkReport report) {
    this.report = report;
  }

  double getRejectedRatio() {
    return (double) rejectedCount / checkedCount;
  }

  void addSite(
      String name, Iterator<WorkloadWrite> writes, long writeCount, List<ByteString> setChunks) {
    queueNextWrite(new SiteHistory(new SetRecords(name), writes, setChunks.iterator(), writeCount));
  }

  void checkVerdicts() {
    long lastCsn = 0;
    for (SiteHistory site; (site = sites.poll()) != null; queueNextWrite(site)) {
      if (site.csn <= lastCsn) {
        report.addViolation("CSN " + site.csn + " is used twice or out of its site's order");
      }
      lastCsn = site.csn;
      if (site.write != null) {
        checkVerdict(site.write, site.getSession(site.write.session()));
      }
    }
  }

  /** Compares a partition as its chunks leave it with the model's. Call it after the verdicts. */
  void checkRecords(String partition, List<ByteString> chunks) {
    Map<RecordKey, Effect> records = new HashMap<>();
    chunks.forEach(
        chunk -> EffectChunks.decode(chunk).forEach(each -> records.put(each.key(), each)));
    RecordDigest digest = new RecordDigest();
    for (Effect record : records.values()) {
      if (!record.isDeletion()) {
        digest.addRecord(record.key().getKey(), decodeMap(record.value()));
      }
    }
    RecordDigest expected = state.getDigest(partition);
    if (digest.getDigest() != expected.getDigest()) {
      report.addViolation(
          "the %d records of %s differ from the model's %d"
              .formatted(digest.getRecordCount(), partition, expected.getRecordCount()));
    }
  }

  private void checkVerdict(WorkloadWrite write, Session session) {
    Verdict verdict = session.verdicts.remove();
    ModelResult expected =
        session.rejectedSequences.get(Math.toIntExact(write.requiredSequence()))
            ? ModelResult.DEPENDENCY_REJECTED
            : model.executeOperation(write.operation(), verdict.csn());
    Outcome outcome = Outcome.valueOf(verdict.outcome().name());
    boolean rejected = outcome == Outcome.CONFLICT;
    session.rejectedSequences.set(Math.toIntExact(write.sequence()), rejected);
    rejectedCount += rejected ? 1 : 0;
    checkedCount++;
    HistoryEvent.Verdict actual =
        new HistoryEvent.Verdict(
            write.session(),
            verdict.sequence(),
            verdict.csn(),
            !rejected,
            outcome,
            decodeMap(verdict.detail()),
            false);
    if (verdict.sequence() != write.sequence() || !expected.matchesVerdict(actual)) {
      report.addViolation(write + " got " + actual + ", expected " + expected);
    }
  }

  private void queueNextWrite(SiteHistory site) {
    if (site.remainingCount-- == 0) {
      return;
    }
    WorkloadWrite write = site.writes.next();
    Session session = site.getSession(write.session());
    while (session.verdicts.isEmpty() && site.chunks.hasNext()) {
      receiveVerdicts(site, site.chunks.next());
    }
    Verdict verdict = session.verdicts.peek();
    if (verdict == null) {
      report.addViolation(write + " has no verdict");
      return;
    }
    site.write = write;
    site.csn = verdict.csn();
    sites.add(site);
  }

  /** Frames may overlap, so a run can arrive twice. */
  private static void receiveVerdicts(SiteHistory site, ByteString chunk) {
    for (Effect effect : EffectChunks.decode(chunk)) {
      if (effect.key().startsWith(site.records.getVerdictPrefix())) {
        Session session = site.getSession(SetRecords.getKeySession(effect.key()).getSession());
        long lastSequence = SetRecords.getKeyNumber(effect.key());
        if (lastSequence > session.receivedSequence) {
          session.receivedSequence = lastSequence;
          session.verdicts.addAll(
              VerdictRun.decode(lastSequence, effect.getLiveValue()).verdicts());
        }
      }
    }
  }

  private static Map<String, Object> decodeMap(byte @Nullable [] value) {
    return value == null ? Map.of() : new HashMap<>(Values.toJavaMap(value));
  }
}
