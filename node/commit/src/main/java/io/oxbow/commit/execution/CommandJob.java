package io.oxbow.commit.execution;

import io.oxbow.commit.cache.FlushUnit;
import io.oxbow.commit.execution.records.MemoryBudget;
import io.oxbow.commit.execution.records.Predecessor;
import io.oxbow.commit.execution.records.Slot;
import io.oxbow.commit.execution.records.StoreFetcher;
import io.oxbow.commit.execution.records.WorkingSet;
import io.oxbow.commit.log.Command;
import io.oxbow.commit.state.AppliedState;
import io.oxbow.commit.state.CommitState;
import io.oxbow.engine.analysis.ArgumentKeys;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.executor.WriteExecutor;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.write.Write;
import io.oxbow.replication.state.Effect;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The execution of one command. A worker constructs it, which decodes the command and its hints,
 * and calls {@link #speculate}; the executor loop then calls {@link #commit} in log order.
 */
public final class CommandJob {
  /** A key may depend on an earlier read, so each batch of reads can uncover another. */
  private static final int MAX_SPECULATIVE_PASSES = 4;

  /** After this many restarted passes, a command is executed without its hints. */
  private static final int MAX_HINTED_PASSES = 8;

  /** For sizing only. */
  private static final int HINTED_WRITES_PER_EXECUTION = 8;

  private static final int SESSIONS_PER_SECTION = 32;
  private static final int KEYS_PER_SESSION = 4;
  private static final int KEYS_PER_WRITE = 2;
  private static final int MAX_EXPECTED_WRITES = 8192;

  private final CommitState state;
  private final long timeMillis;
  private final int formatVersion;
  private final WorkingSet records;
  private final CommandWriteRunner runner;
  private final Command command;

  /** By section index. A section with a hint is decoded only if that proves unusable. */
  private final @Nullable DecodedSection[] decodedSections;

  private final @Nullable HintedUpload[] hintedSections;
  private final List<PendingWrite> allWrites = new ArrayList<>();
  private final CommandSessions sessions;
  private final StoredRuns storedRuns;
  private final List<HintedUpload> hintedUploads = new ArrayList<>(0);
  private OptionalLong expectedStartCsn = OptionalLong.empty();
  private @Nullable ProvisionalPass provisional;

  /** Whether the command is in the log, as opposed to a block that is speculated for a hint. */
  private boolean isOrdered;

  private int speculativePassCount;
  private int speculativeExecutionCount;
  private int restartCount;

  public CommandJob(
      CommitState state,
      Command command,
      List<Predecessor> predecessors,
      MemoryBudget budget,
      WriteExecutor executor) {
    this(state, command, predecessors, budget, executor, Map.of());
  }

  /** {@code hints} are by the index of their section. */
  public CommandJob(
      CommitState state,
      Command command,
      List<Predecessor> predecessors,
      MemoryBudget budget,
      WriteExecutor executor,
      Map<Integer, LoadedHint> hints) {
    this.state = state;
    this.timeMillis = command.timeMillis();
    this.formatVersion = command.formatVersion();
    int expectedWrites = estimateExecutedWrites(command, hints.keySet());
    int expectedSessions =
        Math.min(expectedWrites, SESSIONS_PER_SECTION * command.sections().size());
    records =
        new WorkingSet(
            state,
            predecessors,
            budget,
            KEYS_PER_WRITE * expectedWrites + KEYS_PER_SESSION * expectedSessions);
    runner = new CommandWriteRunner(records, executor, expectedWrites, formatVersion);
    sessions = new CommandSessions(state, records, formatVersion, expectedSessions);
    storedRuns = new StoredRuns(state);
    this.command = command;
    decodedSections = new DecodedSection[command.sections().size()];
    hintedSections = new HintedUpload[decodedSections.length];
    for (int index = 0; index < decodedSections.length; index++) {
      LoadedHint hint = hints.get(index);
      if (hint == null) {
        var _ = getDecodedSection(index);
      } else {
        hintedUploads.add(
            new HintedUpload(
                command.sections().get(index),
                hint,
                records,
                runner,
                sessions,
                this::prepareWrite));
        hintedSections[index] = hintedUploads.getLast();
      }
    }
  }

  private static int estimateExecutedWrites(Command command, Set<Integer> hintedSectionIndexes) {
    long writeCount = 0;
    for (int index = 0; index < command.sections().size(); index++) {
      long declaredCount = command.sections().get(index).estimateCsnCount();
      writeCount +=
          hintedSectionIndexes.contains(index)
              ? declaredCount / HINTED_WRITES_PER_EXECUTION
              : declaredCount;
    }
    return (int) Math.min(MAX_EXPECTED_WRITES, writeCount);
  }

  /** Makes the speculation a {@link ProvisionalPass} that follows {@code csn}. */
  public void expectStartCsn(long csn) {
    isOrdered = true;
    if (ProvisionalPass.supportsCommand(command) && findAudit().isEmpty()) {
      expectedStartCsn = OptionalLong.of(csn);
    }
  }

  /** Runs the command against a recent state. {@code onSpeculated} may run on another thread. */
  public void speculate(StoreFetcher fetcher, Runnable onSpeculated) {
    records.requestBases(predictReadSlots());
    records.loadAssumedSlots(fetcher, _ -> runSpeculativePasses(fetcher, onSpeculated));
  }

  /** A write that runs before its record has been fetched must run again. */
  private List<Slot> predictReadSlots() {
    Catalog catalog = state.getApplied().catalog();
    List<Slot> slots = new ArrayList<>(KEYS_PER_WRITE * allWrites.size());
    sessions.collectSlots(slots);
    hintedUploads.forEach(upload -> upload.collectUnconfirmedSlots(slots));
    Consumer<RecordKey> addSlot = key -> slots.add(records.getSlot(key));
    for (DecodedSection section : decodedSections) {
      if (section != null) {
        for (List<PendingWrite> writes : section.listWriteGroups()) {
          for (PendingWrite pending : writes) {
            int startCount = slots.size();
            ArgumentKeys.predictReads(catalog, pending.write, addSlot);
            pending.predictedSlot = slots.size() > startCount ? slots.getLast() : null;
          }
        }
      }
    }
    return slots;
  }

  private void runSpeculativePasses(StoreFetcher fetcher, Runnable onSpeculated) {
    runSpeculativePass();
    records.loadAssumedSlots(
        fetcher,
        isPassUseful -> {
          if (isPassUseful && ++speculativePassCount < MAX_SPECULATIVE_PASSES) {
            runSpeculativePasses(fetcher, onSpeculated);
          } else {
            records.prepareCommit();
            if (isOrdered) {
              storedRuns.prefetchRuns(records.getBudget().getRemainingBytes());
            }
            speculativeExecutionCount = runner.getExecutionCount();
            onSpeculated.run();
          }
        });
  }

  private void runSpeculativePass() {
    AppliedState applied = state.getApplied();
    long startCsn = expectedStartCsn.orElse(applied.csn());
    CommandPass pass;
    long remainingBytes;
    do {
      remainingBytes = records.getBudget().getRemainingBytes();
      pass =
          createPass(/* hasVerdicts= */ expectedStartCsn.isPresent(), applied.catalog(), startCsn);
    } while (!tryRunPass(pass));
    long chargedBytes = remainingBytes - records.getBudget().getRemainingBytes();
    ProvisionalPass candidate =
        new ProvisionalPass(pass, applied.catalog(), startCsn, chargedBytes);
    provisional = candidate.isConfirmable(command) ? candidate : null;
  }

  /** Returns false if {@code pass} relied on a part of a hint that proved wrong. */
  private boolean tryRunPass(CommandPass pass) {
    if (records.getPass() > 0) {
      sessions.resetFinalPass();
      allWrites.forEach(pending -> pending.verdict = null);
    }
    hintedUploads.forEach(HintedUpload::startPass);
    List<DecodedSection> sections = new ArrayList<>(hintedSections.length);
    for (HintedUpload hinted : hintedSections) {
      sections.add(
          hinted != null && hinted.isUsable() ? hinted : getDecodedSection(sections.size()));
    }
    try {
      pass.run(sections);
      return true;
    } catch (PassRestart _) {
      if (++restartCount >= MAX_HINTED_PASSES) {
        hintedUploads.forEach(HintedUpload::disable);
      }
      return false;
    }
  }

  private CommandPass createPass(boolean hasVerdicts, Catalog catalog, long startCsn) {
    return new CommandPass(
        records,
        runner,
        new StepBudget(command),
        sessions,
        storedRuns,
        new DecisionRecorder(
            records,
            sessions,
            hasVerdicts
                ? new VerdictWriter(state, storedRuns, records, timeMillis, formatVersion)
                : null,
            catalog),
        startCsn);
  }

  public WorkingSet getRecords() {
    return records;
  }

  public int getExecutionCount() {
    return runner.getExecutionCount();
  }

  CommandWriteRunner getRunner() {
    return runner;
  }

  DecodedSection getDecodedSection(int index) {
    DecodedSection section = decodedSections[index];
    if (section == null) {
      section = DecodedSection.decode(command.sections().get(index), this::prepareWrite);
      decodedSections[index] = section;
    }
    return section;
  }

  /** Runs the final pass after the applied state, and adds its changes to {@code flushUnit}. */
  public CommandOutcome commit(FlushUnit flushUnit, ExecutionMetrics metrics) {
    return commitThrough(Long.MAX_VALUE, flushUnit, metrics);
  }

  /**
   * Like {@link #commit}, but a final pass leaves out what would get a CSN above {@code maxCsn}.
   */
  public CommandOutcome commitThrough(long maxCsn, FlushUnit flushUnit, ExecutionMetrics metrics) {
    records.endSpeculation();
    CommandPass pass;
    if (provisional != null
        && provisional.confirm(state.getApplied(), records, runner, hintedUploads)) {
      pass = provisional.pass();
      metrics.confirmedPasses().increment();
      metrics.rewrittenSessions().add(pass.getRecorder().getRewrittenSessionCount());
    } else {

      pass = runFinalPasses(maxCsn);
      metrics.finalPasses().increment();
    }
    metrics.installedWrites().add(countInstalledWrites());
    Optional<HintedUpload> audit = findAudit();
    if (audit.isPresent()) {
      Map<RecordKey, Effect> hintedEffects = records.copyEffects();
      hintedUploads.forEach(HintedUpload::disable);
      pass = runFinalPasses(maxCsn);
      HintAudit.findDifference(hintedEffects, records.copyEffects())
          .ifPresent(key -> reportDifference(key, audit.get()));
    }
    hintedUploads.forEach(upload -> reportDifference(upload.findContradictedKey(), upload));
    metrics.serialVerdictLookups().add(storedRuns.getSerialLookupCount());
    metrics.restartedPasses().add(restartCount);
    records.install(flushUnit);
    hintedUploads.forEach(upload -> upload.addToMetrics(metrics));

    metrics.executions().add(runner.getExecutionCount());
    metrics.serialExecutions().add(runner.getExecutionCount() - speculativeExecutionCount);

    CommandOutcome outcome = pass.createOutcome(allWrites);
    state.getCache().getCsnAddresses().addCommand(outcome.csn(), state.getCache().getEndAddress());
    return outcome;
  }

  /** Repeats the final pass until it has relied on no part of a hint that proved wrong. */
  private CommandPass runFinalPasses(long maxCsn) {
    AppliedState applied = state.getApplied();
    while (true) {
      records.getBudget().endSpeculation();
      CommandPass pass = createPass(/* hasVerdicts= */ true, applied.catalog(), applied.csn());
      pass.limitCsn(maxCsn);
      if (tryRunPass(pass)) {
        if (!records.getBudget().isExhausted() || countInstalledWrites() == 0) {
          return pass;
        }
        // Hints only bound their charges, and every member must stop at the same write.
        restartCount++;
        hintedUploads.forEach(HintedUpload::disable);
      }
    }
  }

  private int countInstalledWrites() {
    int count = 0;
    for (HintedUpload upload : hintedUploads) {
      count += upload.getInstalledWriteCount();
    }
    return count;
  }

  private Optional<HintedUpload> findAudit() {
    return hintedUploads.stream().filter(upload -> upload.isAudited).findFirst();
  }

  private void reportDifference(@Nullable RecordKey key, HintedUpload upload) {
    if (key != null) {
      state.getPeerDifferences().reportDifference(key, upload.preparerName);
    }
  }

  private PendingWrite prepareWrite(Write write) {
    PendingWrite pending = new PendingWrite(write, sessions.getSession(write.getSessionKey()));
    if (!allWrites.isEmpty()) {
      allWrites.getLast().next = pending;
    }
    allWrites.add(pending);
    return pending;
  }
}
