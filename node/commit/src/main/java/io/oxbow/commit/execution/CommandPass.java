package io.oxbow.commit.execution;

import io.oxbow.api.ErrorCode;
import io.oxbow.commit.execution.CommandResult.DirectResult;
import io.oxbow.commit.execution.CommandResult.SectionResult;
import io.oxbow.commit.execution.CommandResult.Status;
import io.oxbow.commit.execution.DecodedSection.Source;
import io.oxbow.commit.execution.DecodedSection.StampedWrites;
import io.oxbow.commit.state.SessionRecord;
import io.oxbow.engine.Catalog;
import io.oxbow.engine.ExceptionCause;
import io.oxbow.engine.ExceptionResolution;
import io.oxbow.engine.Execution;
import io.oxbow.engine.IndexStep;
import io.oxbow.engine.Outcome;
import io.oxbow.engine.SiteRecord;
import io.oxbow.engine.VersionVector;
import io.oxbow.engine.WriteRefusedException;
import io.oxbow.engine.WriteValidator;
import io.oxbow.replication.SetRecords;
import io.oxbow.replication.Verdict;
import io.oxbow.replication.state.Effect;
import io.oxbow.service.Refusal;
import io.oxbow.service.WriteResult;
import io.oxbow.service.WriteStatus;
import java.util.ArrayList;
import java.util.Arrays;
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
 * One sequential run of a command: the rules of the commit order. A speculative pass only discovers
 * keys and executions for later passes; the final pass also writes the verdicts, as does a {@link
 * ProvisionalPass} until it meets something that only the final pass can decide.
 */
final class CommandPass {
  /**
   * A write that a provisional pass gave a verdict.
   *
   * @param isExecuted false if a hint or a rejected dependency decided it
   */
  record DecidedWrite(Source source, CommandWrite write, long csn, boolean isExecuted) {}

  private static final Logger LOG = LoggerFactory.getLogger(CommandPass.class);
  private static final ExceptionCause LATE_WRITE =
      ExceptionCause.create(
          "late_write", "the write ran after a later write had skipped it", Map.of());

  private final WorkingSet records;
  private final CommandWriteRunner runner;
  private final StepBudget steps;
  private final CommandSessions sessions;

  /** Null in a speculative pass that is not, or no longer, provisional. */
  private @Nullable VerdictWriter verdicts;

  private final List<DecidedWrite> executedWrites = new ArrayList<>();

  private final List<SectionResult> sectionResults = new ArrayList<>();
  private final List<DirectResult> directResults = new ArrayList<>();
  private List<DecodedSection> decodedSections = List.of();

  /** The hint of the block that is running, if it has one. */
  private @Nullable HintedBlock hint;

  private Catalog catalog;
  private long csn;
  private long maxCsn = Long.MAX_VALUE;
  private int verdictCount;
  private int duplicateCount;
  private int rewrittenSessionCount;

  CommandPass(
      WorkingSet records,
      CommandWriteRunner runner,
      StepBudget steps,
      CommandSessions sessions,
      @Nullable VerdictWriter verdicts,
      Catalog catalog,
      long csn) {
    this.records = records;
    this.runner = runner;
    this.steps = steps;
    this.sessions = sessions;
    this.verdicts = verdicts;
    this.catalog = catalog;
    this.csn = csn;
  }

  /** Interrupts the section in which the CSN reaches {@code limit}. Only a restore does so. */
  void limitCsn(long limit) {
    maxCsn = limit;
  }

  int getRewrittenSessionCount() {
    return rewrittenSessionCount;
  }

  boolean hasVerdicts() {
    return verdicts != null;
  }

  /** Returns the writes that a provisional pass has run, in order. */
  List<DecidedWrite> getExecutedWrites() {
    return executedWrites;
  }

  CommandOutcome createOutcome() {
    return new CommandOutcome(
        csn,
        catalog,
        verdictCount,
        duplicateCount,
        records.getStoreReadCount(),
        sectionResults,
        directResults,
        decodedSections,
        Objects.requireNonNull(verdicts).getDerivableRuns());
  }

  void run(List<DecodedSection> sections) {
    decodedSections = sections;
    records.startPass();
    for (DecodedSection section : sections) {
      if (!(section instanceof DecodedSection.Upload || section instanceof DecodedSection.Direct)) {
        requireFinalPass();
      }
      sectionResults.add(
          switch (section) {
            case DecodedSection.Upload upload ->
                measureSection(upload.source(), () -> runUpload(upload));
            case DecodedSection.Direct direct ->
                measureSection(direct.source(), () -> runDirect(direct));
            case DecodedSection.Recovery recovery ->
                measureSection(recovery.source(), () -> runRecovery(recovery));
            case DecodedSection.Expiry expiry -> {
              runExpiry(expiry);
              yield new SectionResult(Status.COMPLETED, 0);
            }
            case DecodedSection.Indexing indexing -> {
              runIndexStep(indexing.step());
              yield new SectionResult(Status.COMPLETED, 0);
            }
            case DecodedSection.Malformed malformed -> {
              logMalformed(malformed);
              yield new SectionResult(Status.SKIPPED, 0);
            }
          });
    }
    if (records.getBudget().isExhausted()) {
      requireFinalPass();
    }
    finishSessions();
    if (records.hasRuleKeyInExecution()) {
      requireFinalPass();
    }
  }

  /**
   * Records the verdicts of {@code session} again, after a provisional pass whose writes have been
   * repeated. Returns false, and leaves the pass unusable, if other writes would have to change.
   */
  boolean rewriteSession(SessionProgress session) {
    if (session.hasExternalDependency) {
      return false;
    }
    List<DecidedWrite> writes = List.copyOf(session.decidedWrites);
    sessions.revertSession(session);
    rewrittenSessionCount++;
    SessionRecord record = sessions.getRecord(session);
    for (DecidedWrite decided : writes) {
      switch (decided.write()) {
        case HintedWrite hinted -> {
          if (sessions.checkOwnDependencies(hinted) != null) {
            return false;
          }
          recordHintedWrite(decided.source(), hinted, record, decided.csn());
        }
        case PendingWrite pending -> {
          Execution rejection = sessions.checkDependencies(pending);
          if (decided.isExecuted() != (rejection == null)) {
            return false;
          }
          var _ = recordWrite(decided.source(), pending, record, rejection, decided.csn());
        }
      }
    }
    finishSessions();
    // A write may only now have reached its dependency on another session, whose record is ahead.
    return !records.hasRuleKeyInExecution() && !session.hasExternalDependency;
  }

  private void finishSessions() {
    sessions.finishPass();
    if (verdicts != null) {
      verdicts.finishRuns();
    }
  }

  /** Makes a provisional pass continue as a merely speculative one. */
  private void requireFinalPass() {
    if (records.isSpeculating()) {
      verdicts = null;
    }
  }

  private SectionResult measureSection(Source source, Supplier<Status> section) {
    long startSteps = steps.getExcessSteps(source.replicaSet());
    Status status = section.get();
    if (status == Status.INTERRUPTED && records.isSpeculating()) {
      requireFinalPass();
      records.markInterrupted(source.replicaSet());
    }
    return new SectionResult(status, steps.getExcessSteps(source.replicaSet()) - startSteps);
  }

  private Status runUpload(DecodedSection.Upload upload) {
    Source source = upload.source();
    VersionVector base = upload.base();
    for (int index = 0; index < base.size(); index++) {
      boolean lacksPredecessor =
          readTimestamp(source, base.getOriginIdAt(index)) < base.getTimestampAt(index);
      if (lacksPredecessor) {
        // A speculative pass may run before the command that holds the predecessor is applied.
        requireFinalPass();
      }
      if (lacksPredecessor && verdicts != null) {
        // A predecessor was lost or interrupted; these writes must not commit ahead of it.
        return Status.SKIPPED;
      }
      if (lacksPredecessor && records.followsInterruption(source.replicaSet())) {
        // The final pass will skip the block, and later commands would wait for its speculation.
        return Status.INTERRUPTED;
      }
    }
    hint = upload.hint();
    if (hint != null) {
      hint.startBlock();
    }
    boolean hasCoveredEntry = false;
    Map<Long, Long> committed = new LinkedHashMap<>();
    long startCsn = csn;
    Status status = Status.COMPLETED;
    for (StampedWrites entry : upload.entries()) {
      long timestamp =
          committed.computeIfAbsent(entry.originId(), origin -> readTimestamp(source, origin));
      if (entry.timestamp() <= timestamp) {
        hasCoveredEntry = true;
        requireFinalPass();
        continue;
      }
      SiteRecord foreignSite = findForeignSite(source, entry);
      if (foreignSite != null) {
        // A rejection would use up the ids of writes that their own replica set has yet to upload.
        status = Status.SKIPPED;
        requireFinalPass();
        logMalformed(
            new DecodedSection.Malformed(
                source, "it holds an entry of site " + foreignSite.name()));
        break;
      }
      if (!runEntry(source, entry)) {
        // The leader proposes the block again, and this entry's executed writes are then
        // duplicates.
        status = Status.INTERRUPTED;
        break;
      }
      committed.put(entry.originId(), entry.timestamp());
    }
    if (hint != null) {
      hint.finishBlock(/* isComplete= */ status == Status.COMPLETED && !hasCoveredEntry);
      hint = null;
    }
    if (csn > startCsn) {
      committed.forEach((originId, timestamp) -> writeTimestamp(source, originId, timestamp));
    }
    return status;
  }

  /** Returns the site that accepted {@code entry}, if it is in another replica set. */
  private @Nullable SiteRecord findForeignSite(Source source, StampedWrites entry) {
    // The commands of release 0.1.0, which had no revisions, must reject such writes again.
    if (entry.writes().isEmpty() || catalog.getTopologyRevision() == 0) {
      return null;
    }
    if (entry.writes().getFirst() instanceof HintedWrite hinted
        && catalog.equals(hinted.block.catalog)) {
      return null;
    }
    PendingWrite first = entry.writes().getFirst().toPending();
    SiteRecord site =
        catalog.equals(first.siteCatalog) ? null : catalog.getAcceptingSite(first.write);
    if (site != null && !site.replicaSet().equals(source.replicaSet())) {
      return site;
    }
    first.siteCatalog = catalog;
    return null;
  }

  /** Returns false if a budget ended before the entry did. */
  private boolean runEntry(Source source, StampedWrites entry) {
    if (csn >= maxCsn) {
      return false;
    }
    if (entry.writes().isEmpty()) {
      csn++;
    }
    for (CommandWrite write : entry.writes()) {
      if (csn >= maxCsn
          || records.getBudget().isExhausted()
          || steps.isExhausted(source.replicaSet())) {
        return false;
      }
      if (!(write instanceof HintedWrite hinted && tryInstallWrite(source, hinted))) {
        runStampedWrite(source, write.toPending());
      }
    }
    return true;
  }

  /** Gives the write the next CSN and its hinted verdict, or returns false if it must run. */
  private boolean tryInstallWrite(Source source, HintedWrite write) {
    HintedBlock block = write.block;
    if (!block.isInstallable(write)) {
      return false;
    }
    if (!catalog.equals(block.catalog)) {
      requireFinalPass();
      block.discardAllComponents();
      return false;
    }
    SessionRecord record = sessions.getRecord(write.session);
    if (verdicts != null
        && (write.sequence <= record.getHighWaterMark()
            || sessions.checkOwnDependencies(write) != null)) {
      if (block.tryDiscardComponent(write.component)) {
        return false;
      }
      requireFinalPass();
    }
    verdictCount++;
    block.recordInstallation(write, ++csn);
    recordHintedWrite(source, write, record, csn);
    noteDecision(source, write, /* isExecuted= */ false);
    return true;
  }

  private void recordHintedWrite(
      Source source, HintedWrite write, SessionRecord record, long writeCsn) {
    if (!record.isDecided(write.sequence)) {
      sessions.recordOutcome(write, write.shape.outcome(), writeCsn);
    }
    if (verdicts != null) {
      if (write.shape.hasFlag(HintFormat.WRITE_NEEDS_MARKS)) {
        sessions.markPartitions(write, source.replicaSet());
      }
      verdicts.addHintedVerdict(source, write, record, writeCsn);
    }
  }

  private void noteDecision(Source source, CommandWrite write, boolean isExecuted) {
    if (verdicts != null && records.isSpeculating()) {
      DecidedWrite decided = new DecidedWrite(source, write, csn, isExecuted);
      write.session.decidedWrites.add(decided);
      if (isExecuted) {
        executedWrites.add(decided);
      }
    }
  }

  private void runStampedWrite(Source source, PendingWrite pending) {
    SessionRecord record = sessions.getRecord(pending.session);
    if (!record.isDecided(pending.sequence)) {
      executeWrite(source, pending, record, null);
      return;
    }
    csn++;
    duplicateCount++;
    requireFinalPass();
    if (verdicts != null) {
      verdicts.addDuplicate(catalog, source, pending, record, csn);
    }
  }

  private Status runDirect(DecodedSection.Direct direct) {
    List<WriteResult> results = new ArrayList<>(direct.writes().size());
    Set<SessionProgress> refusedSessions = new HashSet<>();
    for (PendingWrite pending : direct.writes()) {
      if (csn >= maxCsn || steps.isExhausted(direct.source().replicaSet())) {
        // The pass that completes the batch reports the stored verdicts of its earlier writes.
        return Status.INTERRUPTED;
      }
      WriteResult result =
          refusedSessions.contains(pending.session)
              ? Refusal.createPredecessorRefused()
              : runDirectWrite(direct.source(), pending);
      if (result instanceof Refusal) {
        refusedSessions.add(pending.session);
      }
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
    if (record.isDecided(pending.sequence)) {
      requireFinalPass();
    }
    if (!record.isDecided(pending.sequence)) {
      WriteRefusedException closedVersion =
          WriteValidator.findClosedVersion(catalog, pending.write);
      if (closedVersion != null) {
        return Refusal.fromException(closedVersion);
      }
      Refusal gap = sessions.checkPredecessor(pending);
      if (gap != null) {
        return gap;
      }
      verdict = executeWrite(source, pending, record, null);
    } else if (verdicts != null) {
      duplicateCount++;
      verdict = verdicts.findFirstVerdict(pending, record);
      if (verdict == null) {
        return Refusal.createVerdictExpired(pending.sequence);
      }
      if (verdict.contentHash() != pending.contentHash) {
        return Refusal.createSequenceReused(pending.sequence);
      }
    }
    return verdict == null
        ? null
        : WriteStatus.fromVerdict(pending.session.key.getSession(), verdict);
  }

  /** Runs reported writes until a budget ends. The others stay staged, for the next step. */
  private Status runRecovery(DecodedSection.Recovery recovery) {
    RecoveryWriter writer =
        verdicts == null ? null : new RecoveryWriter(records, verdicts, recovery.step());
    for (DecodedSection.RecoveredWrite recovered : recovery.writes()) {
      if (csn >= maxCsn
          || records.getBudget().isExhausted()
          || steps.isExhausted(recovered.source().replicaSet())) {
        break;
      }
      PendingWrite pending = recovered.pending();
      SessionRecord record = sessions.getRecord(pending.session);
      if (record.isDecided(pending.sequence)) {
        csn++;
        duplicateCount++;
        if (writer != null) {
          writer.addDuplicate(catalog, recovered, record, csn);
        }
      } else if (writer != null && writer.tryPostponeWrite(recovered, csn + 1)) {
        csn++;
      } else {
        Verdict verdict =
            executeWrite(recovered.source(), pending, record, recovered.findRejection());
        if (writer != null && verdict != null) {
          writer.addExecution(recovered, verdict);
        }
      }
    }
    if (csn >= maxCsn) {
      return Status.INTERRUPTED;
    }
    csn++;
    if (writer != null) {
      catalog = writer.finishStep(recovery.stagedWrites(), catalog, csn);
    }
    return Status.COMPLETED;
  }

  /**
   * Gives the write the next CSN, and returns its verdict in the final pass.
   *
   * @param rejection if not null, takes the place of the write's execution
   */
  private @Nullable Verdict executeWrite(
      Source source, PendingWrite pending, SessionRecord record, @Nullable Execution rejection) {
    csn++;
    verdictCount++;
    if (pending.formatVersion == 1 && !pending.isRecovered) {
      // The rule under which release 0.1.0 logged its commands.
      requireFinalPass();
      record.rejectThrough(pending.sequence - 1);
    }
    Execution ruling = rejection != null ? rejection : sessions.checkDependencies(pending);
    if (ruling == null) {
      Execution execution = runner.run(pending, catalog, source.replicaSet(), csn);
      if (hint != null) {
        runner.reportAccesses(pending, execution, hint);
      }
      steps.chargeWrite(source.replicaSet(), pending.excessSteps);
      if (execution.getOutcome() == Outcome.DEFERRED || pending.hasRangeRead) {
        requireFinalPass();
      }
    }
    Verdict verdict = recordWrite(source, pending, record, ruling, csn);
    noteDecision(source, pending, /* isExecuted= */ ruling == null);
    return verdict;
  }

  /** Records {@code rejection}, or without one the write's execution, in its session. */
  private @Nullable Verdict recordWrite(
      Source source,
      PendingWrite pending,
      SessionRecord record,
      @Nullable Execution rejection,
      long writeCsn) {
    boolean isLate = pending.sequence <= record.getHighWaterMark();
    Execution execution = rejection != null ? rejection : Objects.requireNonNull(pending.execution);
    if (rejection == null && !execution.equals(pending.ordinaryExecution)) {
      updateMarksAndCatalog(source, pending, execution, writeCsn);
    }
    sessions.recordVerdict(pending, execution, writeCsn);
    if (verdicts == null) {
      return null;
    }
    if (execution.getOutcome() == Outcome.DEFERRED) {
      throw new IllegalStateException(
          "the write at CSN " + writeCsn + " read a record whose body is missing");
    }
    Verdict verdict = verdicts.addVerdict(source, pending, record, execution, writeCsn);
    verdicts.addExceptions(
        source,
        pending,
        verdict,
        rejection == null
            ? pending.mispredicted
            : CommandWriteRunner.isMispredicted(pending.write, rejection),
        (isLate ? execution.withCause(LATE_WRITE) : execution).getCauses());
    return verdict;
  }

  private void updateMarksAndCatalog(
      Source source, PendingWrite pending, Execution execution, long writeCsn) {
    boolean isMarked =
        sessions.markPartitions(pending.session, execution, catalog, source.replicaSet());
    Catalog previousCatalog = catalog;
    catalog = catalog.withEffects(execution, writeCsn);
    pending.changesCatalog = !catalog.equals(previousCatalog);
    if (pending.changesCatalog) {
      requireFinalPass();
    } else if (!isMarked) {
      pending.ordinaryExecution = execution;
    }
  }

  private void runExpiry(DecodedSection.Expiry expiry) {
    if (csn >= maxCsn) {
      return;
    }
    csn++;
    for (Effect replacement : expiry.replacements()) {
      if (ExceptionResolution.isExceptionOrResolutionKey(replacement.key())) {
        expireException(replacement);
        continue;
      }
      records.write(records.getSlot(replacement.key()), csn, replacement.value());
      if (replacement.value() != null) {
        sessions.expireMarks(replacement.key(), csn);
      }
    }
  }

  /** Deletes an exception, unless it was reopened after the leader saw {@code resolution}. */
  private void expireException(Effect resolution) {
    Slot slot = records.getSlot(resolution.key());
    if (Arrays.equals(records.readNow(slot), resolution.value())) {
      records.write(slot, csn, null);
      records.write(records.getSlot(SetRecords.toExceptionKey(resolution.key())), csn, null);
    }
  }

  private void runIndexStep(IndexStep step) {
    if (csn >= maxCsn) {
      return;
    }
    csn++;
    Execution execution = step.execute(catalog, key -> records.readNow(records.getSlot(key)));
    for (int index = 0; index < execution.getEffectCount(); index++) {
      records.write(
          records.getSlot(execution.getEffectKey(index)), csn, execution.getEffectValue(index));
    }
    catalog = catalog.withEffects(execution, csn);
  }

  private void logMalformed(DecodedSection.Malformed malformed) {
    if (verdicts != null) {
      LOG.warn(
          "skipped a malformed submission of replica set {}: {}",
          malformed.source().replicaSet(),
          malformed.problem());
    }
  }

  private long readTimestamp(Source source, long originId) {
    byte[] value =
        records.readNow(records.getRuleSlot(source.setRecords().createOriginKey(originId)));
    return value == null ? 0 : SetRecords.decodeTimestamp(value);
  }

  private void writeTimestamp(Source source, long originId, long timestamp) {
    byte[] value = SetRecords.encodeTimestamp(timestamp);
    records.write(records.getRuleSlot(source.setRecords().createOriginKey(originId)), csn, value);
    records.write(records.getRuleSlot(SessionRecord.createOriginKey(originId)), csn, value);
  }
}
