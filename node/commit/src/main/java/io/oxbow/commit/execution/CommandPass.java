package io.oxbow.commit.execution;

import io.oxbow.api.ErrorCode;
import io.oxbow.commit.execution.CommandResult.DirectResult;
import io.oxbow.commit.execution.CommandResult.SectionResult;
import io.oxbow.commit.execution.CommandResult.Status;
import io.oxbow.commit.execution.DecodedSection.Source;
import io.oxbow.commit.execution.DecodedSection.StampedWrites;
import io.oxbow.commit.execution.records.WorkingSet;
import io.oxbow.commit.log.CommandFeature;
import io.oxbow.commit.state.SessionRecord;
import io.oxbow.engine.acceptance.WriteValidator;
import io.oxbow.engine.catalog.RestoreRecord;
import io.oxbow.engine.catalog.SiteRecord;
import io.oxbow.engine.record.Execution;
import io.oxbow.engine.write.SessionKey;
import io.oxbow.engine.write.VersionVector;
import io.oxbow.engine.write.WriteLink;
import io.oxbow.engine.write.WriteRefusedException;
import io.oxbow.replication.SetRecords;
import io.oxbow.replication.Verdict;
import io.oxbow.service.Refusal;
import io.oxbow.service.WriteResult;
import io.oxbow.service.WriteStatus;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One sequential run of a command: the rules of the commit order. A speculative pass runs on a
 * state that may be outdated, to discover keys and executions for later passes. {@link
 * ProvisionalPass} alone decides whether its verdicts can stand, so the rules here need not.
 */
final class CommandPass {
  private static final Logger LOG = LoggerFactory.getLogger(CommandPass.class);
  private final WorkingSet records;
  private final CommandWriteRunner runner;
  private final StepBudget steps;
  private final CommandSessions sessions;
  private final StoredRuns storedRuns;
  private final DecisionRecorder recorder;

  private final List<SectionResult> sectionResults = new ArrayList<>();
  private final List<DirectResult> directResults = new ArrayList<>();
  private List<DecodedSection> decodedSections = List.of();

  private long csn;
  private long maxCsn = Long.MAX_VALUE;
  private int verdictCount;
  private int duplicateCount;

  /** The running section's {@link SectionResult#visitedWriteCount}. */
  private int visitedWriteCount;

  CommandPass(
      WorkingSet records,
      CommandWriteRunner runner,
      StepBudget steps,
      CommandSessions sessions,
      StoredRuns storedRuns,
      DecisionRecorder recorder,
      long csn) {
    this.records = records;
    this.runner = runner;
    this.steps = steps;
    this.sessions = sessions;
    this.storedRuns = storedRuns;
    this.recorder = recorder;
    this.csn = csn;
  }

  /** Interrupts the section in which the CSN reaches {@code limit}. Only a restore does so. */
  void limitCsn(long limit) {
    maxCsn = limit;
  }

  DecisionRecorder getRecorder() {
    return recorder;
  }

  WorkingSet getRecords() {
    return records;
  }

  CommandSessions getSessions() {
    return sessions;
  }

  long getCsn() {
    return csn;
  }

  /**
   * Returns whether every section has completed, and {@code writeCount} writes got their verdicts.
   */
  boolean hasDecidedAll(long writeCount) {
    return verdictCount == writeCount
        && sectionResults.stream().allMatch(result -> result.status() == Status.COMPLETED);
  }

  /** Returns the next CSN, for effects that are no write's execution. */
  long takeCsn() {
    return ++csn;
  }

  /** Returns the next CSN, for a write that gets its verdict there. */
  long takeVerdictCsn() {
    verdictCount++;
    return ++csn;
  }

  void countDuplicate() {
    duplicateCount++;
  }

  boolean hasReachedMaxCsn() {
    return csn >= maxCsn;
  }

  /** Returns whether no further write of {@code replicaSet} may run in this command. */
  boolean isBudgetExhausted(String replicaSet) {
    return csn >= maxCsn || records.getBudget().isExhausted() || steps.isExhausted(replicaSet);
  }

  /** Returns null unless this is a final pass. */
  @Nullable GapWriter createGapWriter() {
    VerdictWriter verdicts = recorder.requestFinalVerdicts();
    return verdicts == null ? null : new GapWriter(records, verdicts);
  }

  CommandOutcome createOutcome(List<PendingWrite> writes) {
    return new CommandOutcome(
        csn,
        recorder.getCatalog(),
        verdictCount,
        duplicateCount,
        records.getStoreReadCount(),
        sectionResults,
        directResults,
        decodedSections,
        writes,
        Objects.requireNonNull(recorder.requestFinalVerdicts()).getDerivableRuns());
  }

  void run(List<DecodedSection> sections) {
    decodedSections = sections;
    records.startPass();
    for (DecodedSection section : sections) {
      steps.startSection(sectionResults.size());
      sectionResults.add(
          switch (section) {
            case DecodedSection.Upload upload ->
                measureSection(upload.source(), () -> runUpload(upload));
            case HintedUpload hinted ->
                measureSection(hinted.source, () -> hinted.runSection(this));
            case DecodedSection.Direct direct ->
                measureSection(direct.source(), () -> runDirect(direct));
            case SequentialSection sequential ->
                measureSection(sequential.getSource(), () -> sequential.runSection(this));
            case DecodedSection.Expiry expiry -> {
              if (csn < maxCsn) {
                MaintenanceSteps.runExpiry(records, sessions, recorder.getCatalog(), expiry, ++csn);
              }
              yield new SectionResult(Status.COMPLETED, 0);
            }
            case DecodedSection.Indexing indexing -> {
              if (csn < maxCsn) {
                recorder.setCatalog(
                    MaintenanceSteps.runIndexStep(
                        records, recorder.getCatalog(), indexing.step(), ++csn));
              }
              yield new SectionResult(Status.COMPLETED, 0);
            }
            case DecodedSection.Start start -> {
              RestoreRecord restore = start.record().createRestoreRecord();
              csn = restore.getStartCsn();
              recorder.setCatalog(
                  MaintenanceSteps.applyExecution(
                      records, recorder.getCatalog(), restore.createUpdate(), csn));
              yield new SectionResult(Status.COMPLETED, 0);
            }
            case DecodedSection.Inert _ -> new SectionResult(Status.COMPLETED, 0);
            case DecodedSection.Malformed malformed -> {
              logMalformed(malformed);
              yield new SectionResult(Status.SKIPPED, 0);
            }
          });
    }
    recorder.finishSessions();
  }

  private SectionResult measureSection(Source source, Supplier<Status> section) {
    long startSteps = steps.getExcessSteps(source.replicaSet());
    visitedWriteCount = 0;
    Status status = section.get();
    if (status == Status.INTERRUPTED && records.isSpeculating()) {
      records.markInterrupted(source.replicaSet());
    }
    return new SectionResult(
        status, steps.getExcessSteps(source.replicaSet()) - startSteps, visitedWriteCount);
  }

  /** Returns the status of a block that must not run after {@code base}, and otherwise null. */
  @Nullable Status checkBase(Source source, VersionVector base) {
    for (int index = 0; index < base.size(); index++) {
      boolean lacksPredecessor =
          readTimestamp(source, base.getOriginIdAt(index)) < base.getTimestampAt(index);
      if (!lacksPredecessor) {
        continue;
      }
      if (!records.isSpeculating()) {
        // A predecessor was lost or interrupted; these writes must not commit ahead of it.
        return Status.SKIPPED;
      }
      // A speculative pass may run before the command that holds the predecessor is applied.
      recorder.endProvisionalVerdicts();
      if (records.followsInterruption(source.replicaSet())) {
        // The final pass will skip the block, and later commands would wait for its speculation.
        return Status.INTERRUPTED;
      }
    }
    return null;
  }

  private Status runUpload(DecodedSection.Upload upload) {
    Source source = upload.source();
    Status refusal = checkBase(source, upload.base());
    if (refusal != null) {
      return refusal;
    }
    Map<Long, Long> committed = new LinkedHashMap<>();
    long startCsn = csn;
    Status status = Status.COMPLETED;
    int remainingEntryCount = upload.entries().size();
    for (StampedWrites entry : upload.entries()) {
      boolean isPartial =
          --remainingEntryCount == 0
              && upload.hasPartialEntry()
              && CommandFeature.PARTIAL_ENTRIES.isEnabledIn(sessions.getCommandVersion());
      long timestamp =
          committed.computeIfAbsent(entry.originId(), origin -> readTimestamp(source, origin));
      if (entry.timestamp() <= timestamp) {
        visitedWriteCount += entry.writes().size();
        continue;
      }
      SiteRecord foreignSite = entry.findForeignSite(source, recorder.getCatalog());
      if (foreignSite != null) {
        // A rejection would use up the ids of writes that their own replica set has yet to upload.
        status = Status.SKIPPED;
        logMalformed(
            new DecodedSection.Malformed(
                source, "it holds an entry of site " + foreignSite.name()));
        break;
      }
      long entryStartCsn = csn;
      if (!runEntry(source, entry)) {
        // If the whole block is proposed again, this entry's executed writes are duplicates.
        status = Status.INTERRUPTED;
        break;
      }
      if (isPartial) {
        markFirstCopies(source, entry, entryStartCsn);
      } else {
        committed.put(entry.originId(), entry.timestamp());
      }
    }

    if (csn > startCsn) {
      committed.forEach((originId, timestamp) -> writeTimestamp(source, originId, timestamp));
    }
    return status;
  }

  /** Returns false if a budget ended before the entry did. */
  private boolean runEntry(Source source, StampedWrites entry) {
    if (csn >= maxCsn) {
      return false;
    }
    if (entry.writes().isEmpty()) {
      csn++;
    }
    long startCsn = csn;
    for (PendingWrite write : entry.writes()) {
      if (isBudgetExhausted(source.replicaSet())) {
        markFirstCopies(source, entry, startCsn);
        return false;
      }
      runStampedWrite(source, write);
      visitedWriteCount++;
    }
    return true;
  }

  /**
   * Each visited write of the unfinished {@code entry} has taken one CSN after {@code startCsn}.
   */
  private void markFirstCopies(Source source, StampedWrites entry, long startCsn) {
    // An earlier version keeps its effects, except at the fork point of a restore.
    if (sessions.getCommandVersion() < 3 && csn < maxCsn) {
      return;
    }
    VerdictWriter writer = recorder.requestFinalVerdicts();
    for (int index = 0; writer != null && startCsn + index < csn; index++) {
      // A duplicate's mark names no verdict, and is never read.
      writer.markFirstCopy(source, entry.writes().get(index).write, startCsn + index + 1);
    }
  }

  /** Gives a write of a block the next CSN. */
  void runStampedWrite(Source source, PendingWrite pending) {
    SessionRecord record = sessions.getRecord(pending.session);
    if (!record.isDecided(pending.sequence)) {
      executeWrite(source, pending, record, null);
      return;
    }
    csn++;
    duplicateCount++;
    steps.chargeDuplicate(source.replicaSet(), pending.write, record);
    // The verdict of a write that has run in this pass is in no stored run.
    boolean hasJustRun =
        pending.session.lastCsn != 0 && pending.sequence == record.getHighWaterMark();
    if (records.isSpeculating() && !hasJustRun) {
      storedRuns.expectLookup(source.replicaSet(), pending.session.key, pending.sequence);
      expectFirstVerdictLookups(pending, record);
    }
    VerdictWriter writer = recorder.requestFinalVerdicts();
    if (writer != null) {
      writer.addDuplicate(recorder.getCatalog(), source, pending, record, csn);
    }
  }

  private void expectFirstVerdictLookups(PendingWrite duplicate, SessionRecord record) {
    for (String replicaSet : record.getReplicaSets()) {
      storedRuns.expectLookup(replicaSet, duplicate.session.key, duplicate.sequence);
    }
  }

  private Status runDirect(DecodedSection.Direct direct) {
    List<WriteResult> results = new ArrayList<>(direct.writes().size());
    Set<SessionKey> refusedSessions = new HashSet<>();
    boolean followsLinks = CommandFeature.LINKED_REFUSALS.isEnabledIn(sessions.getCommandVersion());
    for (PendingWrite pending : direct.writes()) {
      if (csn >= maxCsn || steps.isExhausted(direct.source().replicaSet())) {
        // The pass that completes the batch reports the stored verdicts of its earlier writes.
        directResults.add(new DirectResult(direct.source().submitterId(), List.of()));
        return Status.INTERRUPTED;
      }
      WriteResult result =
          WriteLink.followsSession(
                  refusedSessions, pending.session.key, followsLinks ? pending.link : null)
              ? Refusal.createPredecessorRefused()
              : runDirectWrite(direct.source(), pending);
      if (result instanceof Refusal) {
        refusedSessions.add(pending.session.key);
      }
      visitedWriteCount =
          refusedSessions.isEmpty() ? visitedWriteCount + 1 : SectionResult.HAS_REFUSAL;
      if (result != null) {
        results.add(result);
      }
    }
    directResults.add(new DirectResult(direct.source().submitterId(), results));
    return Status.COMPLETED;
  }

  /** Returns the write's result, which a speculative pass may not know. */
  private @Nullable WriteResult runDirectWrite(Source source, PendingWrite pending) {
    if (records.getBudget().isExhausted()) {
      return new Refusal(
          ErrorCode.OVERLOADED, "earlier writes used all of admission.command_memory_bytes");
    }
    SessionRecord record = sessions.getRecord(pending.session);
    pending.session.hasExternalDependency = true;
    Verdict verdict = null;
    if (!record.isDecided(pending.sequence)) {
      WriteRefusedException closedVersion =
          WriteValidator.findClosedVersion(recorder.getCatalog(), pending.write);
      if (closedVersion != null) {
        return Refusal.fromException(closedVersion);
      }
      Refusal gap = sessions.checkPredecessor(pending);
      if (gap != null) {
        return gap;
      }
      verdict = executeWrite(source, pending, record, null);
    } else {
      VerdictWriter writer = recorder.requestFinalVerdicts();
      if (writer == null) {
        expectFirstVerdictLookups(pending, record);
        return null;
      }
      duplicateCount++;
      verdict = writer.findFirstVerdict(pending, record);
      if (verdict == null) {
        return Refusal.createVerdictExpired(pending.sequence);
      }
      if (verdict.contentHash() != pending.contentHash) {
        return Refusal.createSequenceReused(pending.sequence);
      }
      if (writer.tryListUnattendedDuplicate(
          recorder.getCatalog(), source, pending, record, verdict, csn + 1)) {
        csn++;
      }
    }
    return verdict == null
        ? null
        : WriteStatus.fromVerdict(pending.session.key.getSession(), verdict);
  }

  /**
   * Gives the write the next CSN, and returns its verdict in the final pass.
   *
   * @param rejection if not null, takes the place of the write's execution
   */
  @Nullable Verdict executeWrite(
      Source source, PendingWrite pending, SessionRecord record, @Nullable Execution rejection) {
    return pending.sequence > record.getHighWaterMark()
        ? decideWrite(source, pending, record, rejection)
        : executeLateWrite(source, pending, record, rejection);
  }

  /** A write with an open sequence may have been listed as lost, with its former verdict. */
  private @Nullable Verdict executeLateWrite(
      Source source, PendingWrite pending, SessionRecord record, @Nullable Execution rejection) {
    GapWriter gaps = createGapWriter();
    List<GapWriter.LostWrite> listings =
        gaps == null ? List.of() : gaps.findLostWrites(pending, record);
    if (gaps == null || listings.isEmpty()) {
      return decideWrite(source, pending, record, rejection);
    }
    pending.wasListedAsLost = true;
    pending.previousVerdict =
        Objects.requireNonNullElse(pending.previousVerdict, listings.getFirst().previous());
    pending.markCommitted();
    Verdict verdict =
        Objects.requireNonNull(
            decideWrite(
                source,
                pending,
                record,
                rejection != null ? rejection : pending.repeatRejection()));
    listings.forEach(lost -> gaps.replaceLostWrite(lost, pending, record, verdict));
    return verdict;
  }

  private @Nullable Verdict decideWrite(
      Source source,
      PendingWrite pending,
      SessionRecord record,
      @Nullable Execution givenRejection) {
    var _ = takeVerdictCsn();
    if (pending.formatVersion == 1 && !pending.isResubmitted) {
      // The rule under which release 0.1.0 logged its commands.
      record.rejectThrough(pending.sequence - 1);
    }
    Execution rejection =
        givenRejection != null ? givenRejection : sessions.checkDependencies(pending);
    if (rejection == null) {
      var _ = runner.run(pending, recorder.getCatalog(), source.replicaSet(), csn);

      steps.chargeWrite(source.replicaSet(), pending.excessSteps);
    }
    return recorder.recordWrite(source, pending, record, rejection, csn);
  }

  private void logMalformed(DecodedSection.Malformed malformed) {
    if (!records.isSpeculating()) {
      LOG.warn(
          "skipped a malformed submission of replica set {}: {}",
          malformed.source().replicaSet(),
          malformed.problem());
    }
  }

  long readTimestamp(Source source, long originId) {
    byte[] value =
        records.readNow(
            records.getTable().getRuleSlot(source.setRecords().createOriginKey(originId)));
    return value == null ? 0 : SetRecords.decodeTimestamp(value);
  }

  void writeTimestamp(Source source, long originId, long timestamp) {
    byte[] value = SetRecords.encodeTimestamp(timestamp);
    records.write(
        records.getTable().getRuleSlot(source.setRecords().createOriginKey(originId)), csn, value);
    records.write(
        records.getTable().getRuleSlot(SessionRecord.createOriginKey(originId)), csn, value);
  }
}
