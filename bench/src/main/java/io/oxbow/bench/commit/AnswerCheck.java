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
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Runs every write through the checker's sequential model in CSN order, and compares the verdicts
 * and the records that the sites received with the model's. Each write stays within one partition,
 * and only its site writes a site's own, so those partitions have models of their own that run in
 * parallel. One thread calls its methods, except that several may check different partitions'
 * records.
 */
final class AnswerCheck {
  private static final int SHARED_WINDOW_CSN_COUNT = 1 << 18;

  private final BenchmarkReport report;

  /** The writes to shared partitions within this many CSNs are collected, and then sorted. */
  private final long windowCsnCount;

  private final ModelState sharedState = new ModelState();
  private final FreightModel sharedModel = new FreightModel(sharedState);
  private final Map<String, SiteHistory> sites = new LinkedHashMap<>();
  private final BitSet usedCsns = new BitSet();

  /** A write, its verdict, and whether the verdict of the write that it requires is a rejection. */
  private record JudgedWrite(
      String site, WorkloadWrite write, Verdict verdict, boolean isDependencyRejected) {
    String getPartition() {
      return String.valueOf(write.operation().arguments().get("partition"));
    }
  }

  /** One session's received verdicts that are not checked yet, and its rejected sequences. */
  private static final class Session {
    final Queue<Verdict> verdicts = new ArrayDeque<>();
    final BitSet rejectedSequences = new BitSet();
    long receivedSequence;
  }

  /** One site's writes in the order of their upload, which is also their commit order. */
  private static final class SiteHistory {
    final String name;
    final SetRecords records;
    final Iterator<WorkloadWrite> writes;
    final Iterator<ByteString> chunks;
    final Map<String, Session> sessions = new HashMap<>();
    final List<JudgedWrite> sharedWrites = new ArrayList<>();
    LongStream.Builder windowCsns = LongStream.builder();

    /** Null after the last write, when {@code finalDigest} replaces it. */
    @Nullable ModelState state = new ModelState();

    RecordDigest finalDigest = new RecordDigest();
    long remainingCount;
    long rejectedCount;
    long lastCsn;
    @Nullable JudgedWrite next;

    SiteHistory(
        String name, Iterator<WorkloadWrite> writes, Iterator<ByteString> chunks, long count) {
      this.name = name;
      this.records = new SetRecords(name);
      this.writes = writes;
      this.chunks = chunks;
      this.remainingCount = count;
    }

    Session getSession(String name) {
      return sessions.computeIfAbsent(name, _ -> new Session());
    }
  }

  /** Without many shared writes, each site is checked in one step, so few models are in memory. */
  AnswerCheck(BenchmarkReport report, boolean hasManySharedWrites) {
    this.report = report;
    this.windowCsnCount = hasManySharedWrites ? SHARED_WINDOW_CSN_COUNT : Integer.MAX_VALUE;
  }

  double getRejectedRatio() {
    return (double) sites.values().stream().mapToLong(site -> site.rejectedCount).sum()
        / usedCsns.cardinality();
  }

  void addSite(
      String name, Iterator<WorkloadWrite> writes, long writeCount, List<ByteString> setChunks) {
    SiteHistory site = new SiteHistory(name, writes, setChunks.iterator(), writeCount);
    site.next = readNextWrite(site);
    sites.put(name, site);
  }

  void checkVerdicts() {
    for (long endCsn = windowCsnCount;
        sites.values().stream().anyMatch(site -> site.next != null);
        endCsn += windowCsnCount) {
      checkWindow(endCsn);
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
    RecordDigest expected = getExpectedDigest(partition);
    if (digest.getDigest() != expected.getDigest()) {
      addViolation(
          "the %d records of %s differ from the model's %d"
              .formatted(digest.getRecordCount(), partition, expected.getRecordCount()));
    }
  }

  private RecordDigest getExpectedDigest(String partition) {
    SiteHistory owner = sites.get(partition);
    if (owner != null) {
      return owner.finalDigest;
    }
    synchronized (sharedState) {
      return sharedState.getDigest(partition);
    }
  }

  private void checkWindow(long endCsn) {
    List.copyOf(sites.values()).parallelStream().forEach(site -> checkOwnWrites(site, endCsn));
    List<JudgedWrite> sharedWrites = new ArrayList<>();
    for (SiteHistory site : sites.values()) {
      site.windowCsns.build().forEach(this::checkUnusedCsn);
      site.windowCsns = LongStream.builder();
      sharedWrites.addAll(site.sharedWrites);
      site.sharedWrites.clear();
    }
    sharedWrites.sort(Comparator.comparingLong(each -> each.verdict().csn()));
    sharedWrites.forEach(each -> checkVerdict(sharedModel, each));
  }

  private void checkOwnWrites(SiteHistory site, long endCsn) {
    ModelState state = site.state;
    if (state == null) {
      return;
    }
    FreightModel model = new FreightModel(state);
    for (JudgedWrite next;
        (next = site.next) != null && next.verdict().csn() < endCsn;
        site.next = readNextWrite(site)) {
      long csn = next.verdict().csn();
      if (csn <= site.lastCsn) {
        addViolation("CSN " + csn + " is out of the order of " + site.name);
      }
      site.lastCsn = csn;
      site.windowCsns.add(csn);
      if (next.getPartition().equals(site.name)) {
        checkVerdict(model, next);
      } else {
        site.sharedWrites.add(next);
      }
    }
    if (site.next == null) {
      site.finalDigest = state.getDigest(site.name);
      site.state = null;
    }
  }

  private void checkUnusedCsn(long csn) {
    if (usedCsns.get(Math.toIntExact(csn))) {
      addViolation("CSN " + csn + " is used twice");
    }
    usedCsns.set(Math.toIntExact(csn));
  }

  private void checkVerdict(FreightModel model, JudgedWrite judged) {
    WorkloadWrite write = judged.write();
    Verdict verdict = judged.verdict();
    Outcome outcome = Outcome.valueOf(verdict.outcome().name());
    HistoryEvent.Verdict actual =
        new HistoryEvent.Verdict(
            write.session(),
            verdict.sequence(),
            verdict.csn(),
            outcome != Outcome.CONFLICT,
            outcome,
            decodeMap(verdict.detail()),
            false);
    ModelResult expected =
        judged.isDependencyRejected()
            ? ModelResult.DEPENDENCY_REJECTED
            : model.executeOperation(
                write.operation(),
                new HistoryEvent.SessionSite(write.session(), judged.site(), false),
                actual);
    if (verdict.sequence() != write.sequence() || !expected.matchesVerdict(actual)) {
      addViolation(write + " got " + actual + ", expected " + expected);
    }
  }

  private synchronized void addViolation(String message) {
    report.addViolation(message);
  }

  private @Nullable JudgedWrite readNextWrite(SiteHistory site) {
    if (site.remainingCount-- == 0) {
      return null;
    }
    WorkloadWrite write = site.writes.next();
    Session session = site.getSession(write.session());
    while (session.verdicts.isEmpty() && site.chunks.hasNext()) {
      receiveVerdicts(site, site.chunks.next());
    }
    Verdict verdict = session.verdicts.poll();
    if (verdict == null) {
      addViolation(write + " has no verdict");
      return null;
    }
    if (verdict.outcome() == io.oxbow.engine.Outcome.CONFLICT) {
      session.rejectedSequences.set(Math.toIntExact(write.sequence()));
      site.rejectedCount++;
    }
    return new JudgedWrite(
        site.name,
        write,
        verdict,
        session.rejectedSequences.get(Math.toIntExact(write.requiredSequence())));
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
