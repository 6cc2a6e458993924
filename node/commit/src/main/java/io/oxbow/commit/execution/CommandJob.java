package io.oxbow.commit.execution;

import io.oxbow.commit.cache.Generation;
import io.oxbow.commit.log.Command;
import io.oxbow.commit.log.CommandFeature;
import io.oxbow.commit.state.AppliedState;
import io.oxbow.commit.state.CommitState;
import io.oxbow.engine.Catalog;
import io.oxbow.engine.RecordKey;
import io.oxbow.engine.Write;
import io.oxbow.engine.WriteExecutor;
import io.oxbow.replication.Entry;
import io.oxbow.replication.state.Effect;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The execution of one command. A worker constructs it, which decodes the command and its hints,
 * and calls {@link #speculate}; the executor loop then calls {@link #commit} in log order.
 */
final class CommandJob {
  /** A key may depend on an earlier read, so each batch of reads can uncover another. */
  private static final int MAX_SPECULATIVE_PASSES = 4;

  /** After this many final passes, a command is executed without its hints. */
  private static final int MAX_HINTED_PASSES = 8;

  /** For sizing only. */
  private static final int COMPRESSED_BYTES_PER_WRITE = 24;

  private static final int HINTED_WRITES_PER_EXECUTION = 8;
  private static final int KEYS_PER_WRITE = 2;
  private static final int MAX_EXPECTED_WRITES = 8192;

  private final CommitState state;
  private final long timeMillis;
  private final int formatVersion;
  private final WorkingSet records;
  private final CommandWriteRunner runner;
  private final List<DecodedSection> sections = new ArrayList<>();
  private final List<PendingWrite> allWrites = new ArrayList<>();
  private final CommandSessions sessions;
  private final List<HintedBlock> hintedBlocks = new ArrayList<>(0);
  private OptionalLong expectedStartCsn = OptionalLong.empty();
  private @Nullable ProvisionalPass provisional;
  private int speculativePassCount;
  private int speculativeExecutionCount;
  private int restartCount;

  CommandJob(
      CommitState state,
      Command command,
      List<Predecessor> predecessors,
      MemoryBudget budget,
      WriteExecutor executor) {
    this(state, command, predecessors, budget, executor, Map.of());
  }

  /** {@code hints} are by the index of their section. */
  CommandJob(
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
    records = new WorkingSet(state, predecessors, budget, KEYS_PER_WRITE * expectedWrites);
    runner = new CommandWriteRunner(records, executor, expectedWrites, formatVersion);
    sessions = new CommandSessions(state, records, formatVersion);
    for (Command.Section section : command.sections()) {
      LoadedHint hint = hints.get(sections.size());
      sections.add(
          DecodedSection.decode(
              section,
              this::prepareWrite,
              entries -> hint == null ? null : openHint(hint, entries)));
    }
    sessions.loadCachedRecords();
  }

  private static int estimateExecutedWrites(Command command, Set<Integer> hintedSectionIndexes) {
    long bytes = 0;
    for (int index = 0; index < command.sections().size(); index++) {
      int payloadBytes = command.sections().get(index).payload().length;
      bytes +=
          hintedSectionIndexes.contains(index)
              ? payloadBytes / HINTED_WRITES_PER_EXECUTION
              : payloadBytes;
    }
    return (int) Math.min(MAX_EXPECTED_WRITES, bytes / COMPRESSED_BYTES_PER_WRITE);
  }

  /** Makes the speculation a {@link ProvisionalPass} that follows {@code csn}. */
  void expectStartCsn(long csn) {
    if (hintedBlocks.stream().allMatch(block -> block.audit == null)) {
      expectedStartCsn = OptionalLong.of(csn);
    }
  }

  /** Runs the command against a recent state. {@code onSpeculated} may run on another thread. */
  void speculate(StoreFetcher fetcher, Runnable onSpeculated) {
    runSpeculativePass();
    records.loadAssumedSlots(
        fetcher,
        isPassUseful -> {
          if (isPassUseful && ++speculativePassCount < MAX_SPECULATIVE_PASSES) {
            speculate(fetcher, onSpeculated);
          } else {
            records.prepareCommit();
            speculativeExecutionCount = runner.getExecutionCount();
            onSpeculated.run();
          }
        });
  }

  private void runSpeculativePass() {
    if (speculativePassCount > 0) {
      clearVerdicts();
    }
    AppliedState applied = state.getApplied();
    long startCsn = expectedStartCsn.orElse(applied.csn());
    long remainingBytes = records.getBudget().getRemainingBytes();
    hintedBlocks.forEach(block -> block.startPass(/* isFinal= */ false));
    CommandPass pass =
        createPass(/* hasVerdicts= */ expectedStartCsn.isPresent(), applied.catalog(), startCsn);
    pass.run(sections);
    long chargedBytes = remainingBytes - records.getBudget().getRemainingBytes();
    provisional =
        pass.getRecorder().hasVerdicts()
            ? new ProvisionalPass(pass, applied.catalog(), startCsn, chargedBytes)
            : null;
  }

  private CommandPass createPass(boolean hasVerdicts, Catalog catalog, long startCsn) {
    return new CommandPass(
        records,
        runner,
        new StepBudget(CommandFeature.STEP_BUDGET.isEnabledIn(formatVersion)),
        sessions,
        new DecisionRecorder(
            records,
            sessions,
            hasVerdicts ? new VerdictWriter(state, records, timeMillis, formatVersion) : null,
            catalog),
        startCsn);
  }

  WorkingSet getRecords() {
    return records;
  }

  CommandWriteRunner getRunner() {
    return runner;
  }

  /** Returns the writes of a section in order, or none unless it is a well-formed block. */
  List<PendingWrite> listWrites(int sectionIndex) {
    List<PendingWrite> writes = new ArrayList<>();
    if (sections.get(sectionIndex) instanceof DecodedSection.Upload upload) {
      upload
          .entries()
          .forEach(entry -> entry.writes().forEach(write -> writes.add(write.toPending())));
    }
    return writes;
  }

  /** Runs the final pass after the applied state, and adds its changes to {@code generation}. */
  CommandOutcome commit(Generation generation, ExecutionMetrics metrics) {
    return commitThrough(Long.MAX_VALUE, generation, metrics);
  }

  /**
   * Like {@link #commit}, but a final pass leaves out what would get a CSN above {@code maxCsn}.
   */
  CommandOutcome commitThrough(long maxCsn, Generation generation, ExecutionMetrics metrics) {
    records.endSpeculation();
    if (provisional == null || records.hasChangedBase()) {
      runner.prefetchExecutions(allWrites);
    }
    CommandPass pass;
    if (provisional != null
        && provisional.confirm(state.getApplied(), records, runner, hintedBlocks)) {
      pass = provisional.pass();
      metrics.confirmedPasses().increment();
      metrics.rewrittenSessions().add(pass.getRecorder().getRewrittenSessionCount());
    } else {
      hintedBlocks.forEach(HintedBlock::prefetchResults);
      resetFinalPass();
      pass = runFinalPasses(maxCsn);
      metrics.finalPasses().increment();
    }
    metrics.installedWrites().add(countInstalledWrites());
    Optional<HintAudit> audit =
        hintedBlocks.stream().map(block -> block.audit).filter(Objects::nonNull).findFirst();
    if (audit.isPresent()) {
      Map<RecordKey, Effect> hintedEffects = records.copyEffects();
      hintedBlocks.forEach(HintedBlock::disable);
      resetFinalPass();
      pass = runFinalPasses(maxCsn);
      audit.get().checkEffects(hintedEffects, records.copyEffects());
    }
    metrics.restartedPasses().add(restartCount);
    records.install(generation);
    hintedBlocks.forEach(block -> metrics.hintedReads().add(block.getSavedReadCount()));

    metrics.executions().add(runner.getExecutionCount());
    metrics.serialExecutions().add(runner.getExecutionCount() - speculativeExecutionCount);

    CommandOutcome outcome = pass.createOutcome();
    state.getCache().getCsnAddresses().addCommand(outcome.csn(), state.getCache().getEndAddress());
    return outcome;
  }

  /** Repeats the final pass until it has relied on no part of a hint that proved wrong. */
  private CommandPass runFinalPasses(long maxCsn) {
    AppliedState applied = state.getApplied();
    while (true) {
      CommandPass pass = createPass(/* hasVerdicts= */ true, applied.catalog(), applied.csn());
      pass.limitCsn(maxCsn);
      hintedBlocks.forEach(block -> block.startPass(/* isFinal= */ true));
      boolean isBudgetUncertain;
      try {
        pass.run(sections);
        // Hints only bound their charges, and every member must stop at the same write.
        isBudgetUncertain = records.getBudget().isExhausted() && countInstalledWrites() > 0;
        if (!isBudgetUncertain) {
          return pass;
        }
      } catch (PassRestart _) {
        isBudgetUncertain = false;
      }
      if (++restartCount >= MAX_HINTED_PASSES || isBudgetUncertain) {
        hintedBlocks.forEach(HintedBlock::disable);
      }
      resetFinalPass();
    }
  }

  private void resetFinalPass() {
    records.getBudget().endSpeculation();
    clearVerdicts();
  }

  private void clearVerdicts() {
    sessions.resetFinalPass();
    allWrites.forEach(pending -> pending.verdict = null);
    hintedBlocks.forEach(block -> block.writes.forEach(HintedWrite::clearVerdicts));
  }

  private int countInstalledWrites() {
    int count = 0;
    for (HintedBlock block : hintedBlocks) {
      count += block.getInstalledWriteCount();
    }
    return count;
  }

  /** A hint counts only the well-formed writes, so it does not fit a block with others. */
  private @Nullable HintDecoder openHint(LoadedHint hint, List<Entry> entries) {
    if (entries.isEmpty()
        || hint.input().readVarint() != entries.stream().mapToLong(Entry::writeCount).sum()) {
      return null;
    }
    HintDecoder decoder = new HintDecoder(hint, entries.getFirst().buffer(), records, sessions);
    hintedBlocks.add(decoder.getBlock());
    return decoder;
  }

  private PendingWrite prepareWrite(Write write) {
    allWrites.add(new PendingWrite(write, sessions.getSession(write.getSessionKey())));
    return allWrites.getLast();
  }
}
