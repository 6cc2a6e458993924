package io.oxbow.bench.commit;

import io.oxbow.bench.load.ParallelTasks;
import io.oxbow.bench.report.BenchmarkReport;
import io.oxbow.bench.workload.PalletDetails;
import io.oxbow.bench.workload.WorkloadWrite;
import io.oxbow.checker.history.HistoryEvent;
import io.oxbow.checker.history.HistoryEvent.SessionSite;
import io.oxbow.checker.history.Operation;
import io.oxbow.checker.history.RecordDigest;
import io.oxbow.checker.history.RecordedOutcome;
import io.oxbow.checker.model.ModelResult;
import io.oxbow.checker.model.PartitionModel;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.value.Values;
import io.oxbow.replication.SetRecords;
import io.oxbow.replication.Verdict;
import io.oxbow.replication.VerdictRun;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Runs every write through the checker's sequential model in CSN order, and compares the verdicts
 * and the records that the sites received with the model's. Each partition has a model of its own,
 * so partitions are checked in parallel and few are in memory at a time. Thread-safe.
 */
final class AnswerCheck {
  /** A write's verdict, and whether the verdict of the write that it requires is a rejection. */
  private record DecidedWrite(
      Operation operation,
      SessionSite session,
      HistoryEvent.Verdict verdict,
      boolean isDependencyRejected) {}

  /**
   * A write that waits for its shared partition's check. Millions of decoded maps would keep the
   * collector busy.
   */
  private record EncodedWrite(long csn, Supplier<DecidedWrite> decoder) {
    static EncodedWrite encodeWrite(DecidedWrite write) {
      String procedure = write.operation().procedure();
      byte[] arguments = Values.fromJava(write.operation().arguments());
      SessionSite session = write.session();
      long sequence = write.verdict().sequence();
      long csn = write.verdict().csn();
      RecordedOutcome outcome = write.verdict().outcome();
      byte[] detail = Values.fromJava(write.verdict().detail());
      boolean isDependencyRejected = write.isDependencyRejected();
      return new EncodedWrite(
          csn,
          () ->
              new DecidedWrite(
                  new Operation(procedure, decodeMap(arguments)),
                  session,
                  createVerdict(session.session(), sequence, csn, outcome, detail),
                  isDependencyRejected));
    }
  }

  /** One session's received verdicts that are not checked yet, and its rejected sequences. */
  private static final class Session {
    /** By last sequence. Frames may overlap, so a run can arrive twice. */
    final NavigableMap<Long, byte[]> encodedRuns = new TreeMap<>();

    final Queue<Verdict> verdicts = new ArrayDeque<>();
    final BitSet rejectedSequences = new BitSet();

    @Nullable Verdict pollVerdict() {
      if (verdicts.isEmpty() && !encodedRuns.isEmpty()) {
        Map.Entry<Long, byte[]> run = encodedRuns.pollFirstEntry();
        verdicts.addAll(VerdictRun.decode(run.getKey(), run.getValue()).verdicts());
      }
      return verdicts.poll();
    }
  }

  private final BenchmarkReport report;
  private final LoadedStore store;
  private final Map<String, ChunkFile> chunkFiles;
  private final Map<String, Queue<EncodedWrite>> writesBySharedPartition =
      new ConcurrentHashMap<>();
  private final Map<String, Queue<DecidedWrite>> headquartersWritesBySite =
      new ConcurrentHashMap<>();
  private final BitSet usedCsns = new BitSet();
  private final LongAdder rejectedCount = new LongAdder();

  AnswerCheck(BenchmarkReport report, Map<String, ChunkFile> chunkFiles, LoadedStore store) {
    this.store = store;
    this.report = report;
    this.chunkFiles = chunkFiles;
  }

  synchronized double getRejectedRatio() {
    return rejectedCount.doubleValue() / usedCsns.cardinality();
  }

  /** Takes headquarters' writes in CSN order, before the checks. Each uses one site's partition. */
  void addHeadquartersWrite(WorkloadWrite write, HistoryEvent.Verdict verdict) {
    headquartersWritesBySite
        .computeIfAbsent(
            String.valueOf(write.operation().arguments().get("partition")),
            _ -> new ConcurrentLinkedQueue<>())
        .add(
            new DecidedWrite(
                write.operation(),
                new SessionSite(write.session(), Catalog.HEADQUARTERS, true),
                verdict,
                false));
  }

  /** Checks a site's partition, and collects the site's writes to shared ones. */
  void checkSite(String site, WriteSources.Source writes, long writeCount) {
    Map<String, Session> sessionsByServerName = readSessions(site);
    Map<String, Session> sessions = new HashMap<>();
    PartitionModel model = new PartitionModel(site, store);
    LongStream.Builder csns = LongStream.builder();
    Queue<DecidedWrite> foreignWrites =
        headquartersWritesBySite.getOrDefault(site, new ArrayDeque<>());
    LongConsumer checkForeignWritesBefore =
        csn -> {
          while (!foreignWrites.isEmpty() && foreignWrites.element().verdict().csn() < csn) {
            csns.add(foreignWrites.element().verdict().csn());
            checkVerdict(model, foreignWrites.remove());
          }
        };
    for (long index = 0; index < writeCount; index++) {
      WorkloadWrite write = writes.nextWrite();
      Session session =
          sessions.computeIfAbsent(
              write.session(),
              name ->
                  sessionsByServerName.getOrDefault(
                      BlockSource.getServerSession(name), new Session()));
      DecidedWrite decided = findVerdict(site, write, session);
      if (decided == null) {
        addViolation(write + " has no verdict");
        return;
      }
      checkForeignWritesBefore.accept(decided.verdict().csn());
      csns.add(decided.verdict().csn());
      for (String partition : model.listPartitions(write.operation())) {
        if (partition.equals(site)) {
          checkVerdict(model, decided);
        } else {
          writesBySharedPartition
              .computeIfAbsent(partition, _ -> new ConcurrentLinkedQueue<>())
              .add(EncodedWrite.encodeWrite(decided));
        }
      }
    }
    checkForeignWritesBefore.accept(Long.MAX_VALUE);
    if (sessionsByServerName.values().stream().anyMatch(session -> session.pollVerdict() != null)) {
      addViolation(site + " received a verdict of a write that it never sent");
    }
    checkCsns(site, csns.build().toArray());
    checkRecords(site, model);
  }

  /** Call it after {@link #checkSite} of every site. */
  void checkSharedPartitions() {
    ParallelTasks.runOnProcessors(
        new TreeMap<>(writesBySharedPartition).entrySet(),
        writes -> {
          PartitionModel model = new PartitionModel(writes.getKey(), store);
          writes.getValue().stream()
              .sorted(Comparator.comparingLong(EncodedWrite::csn))
              .forEachOrdered(write -> checkVerdict(model, write.decoder().get()));
          checkRecords(writes.getKey(), model);
        });
  }

  private Map<String, Session> readSessions(String site) {
    SetRecords records = new SetRecords(site);
    Map<String, Session> sessions = new HashMap<>();
    getChunkFile(records.getPartition())
        .visitEffects(
            effect -> {
              if (effect.key().startsWith(records.getVerdictPrefix()) && !effect.isDeletion()) {
                sessions
                    .computeIfAbsent(
                        SetRecords.getKeySession(effect.key()).getSession(), _ -> new Session())
                    .encodedRuns
                    .putIfAbsent(SetRecords.getKeyNumber(effect.key()), effect.getLiveValue());
              }
            });
    return sessions;
  }

  private @Nullable DecidedWrite findVerdict(String site, WorkloadWrite write, Session session) {
    Verdict verdict = session.pollVerdict();
    if (verdict == null || verdict.sequence() != write.sequence()) {
      return null;
    }
    RecordedOutcome outcome = RecordedOutcome.valueOf(verdict.outcome().name());
    if (outcome == RecordedOutcome.CONFLICT) {
      session.rejectedSequences.set(Math.toIntExact(write.sequence()));
      rejectedCount.increment();
    }
    return new DecidedWrite(
        write.operation(),
        new SessionSite(write.session(), site, false),
        createVerdict(
            write.session(), verdict.sequence(), verdict.csn(), outcome, verdict.detail()),
        session.rejectedSequences.get(Math.toIntExact(write.requiredSequence())));
  }

  private void checkVerdict(PartitionModel model, DecidedWrite decided) {
    ModelResult expected =
        decided.isDependencyRejected()
            ? ModelResult.DEPENDENCY_REJECTED
            : model.executeOperation(decided.operation(), decided.session(), decided.verdict());
    if (expected != null && !expected.matchesVerdict(decided.verdict())) {
      addViolation(decided.operation() + " got " + decided.verdict() + ", expected " + expected);
    }
  }

  private synchronized void checkCsns(String site, long[] csns) {
    long lastCsn = 0;
    for (long csn : csns) {
      if (csn <= lastCsn || usedCsns.get(Math.toIntExact(csn))) {
        addViolation("CSN " + csn + " of " + site + " is used twice, or is not after " + lastCsn);
      }
      usedCsns.set(Math.toIntExact(csn));
      lastCsn = csn;
    }
  }

  private void checkRecords(String partition, PartitionModel model) {
    RecordDigest digest = new RecordDigest();
    getChunkFile(partition)
        .visitFinalRecords(
            store::findBody,
            (key, value) ->
                model.addIfChanged(
                    digest,
                    key.getKey(),
                    value == null
                        ? null
                        : PalletDetails.summarizeRecord(key.getKey(), decodeMap(value))));
    RecordDigest expected = model.getDigest();
    if (digest.getDigest() != expected.getDigest()) {
      addViolation(
          "the %d changed records of %s differ from the model's %d"
              .formatted(digest.getRecordCount(), partition, expected.getRecordCount()));
    }
  }

  private ChunkFile getChunkFile(String partition) {
    return Objects.requireNonNull(chunkFiles.get(partition), partition);
  }

  private synchronized void addViolation(String message) {
    report.addViolation(message);
  }

  private static HistoryEvent.Verdict createVerdict(
      String session, long sequence, long csn, RecordedOutcome outcome, byte @Nullable [] detail) {
    return new HistoryEvent.Verdict(
        session,
        sequence,
        csn,
        outcome != RecordedOutcome.CONFLICT,
        outcome,
        decodeMap(detail),
        false);
  }

  private static Map<String, Object> decodeMap(byte @Nullable [] value) {
    return value == null ? Map.of() : Collections.unmodifiableMap(Values.toJavaMap(value));
  }
}
