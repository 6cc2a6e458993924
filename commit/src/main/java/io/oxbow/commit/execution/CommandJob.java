package io.oxbow.commit.execution;

import io.oxbow.commit.cache.Generation;
import io.oxbow.commit.state.AppliedState;
import io.oxbow.commit.state.CommitState;
import io.oxbow.engine.Write;
import io.oxbow.engine.WriteExecutor;
import java.util.ArrayList;
import java.util.List;

/**
 * The execution of one command. A worker constructs it, which decodes the command, loads its hints,
 * and calls {@link #speculate}; the executor loop then calls {@link #commit} in log order.
 */
final class CommandJob {
  /** A key may depend on an earlier read, so each batch of reads can uncover another. */
  private static final int MAX_SPECULATIVE_PASSES = 4;

  /** For sizing only. */
  private static final int COMPRESSED_BYTES_PER_WRITE = 24;

  private static final int KEYS_PER_WRITE = 2;
  private static final int MAX_EXPECTED_WRITES = 8192;

  private final CommitState state;
  private final long timeMillis;
  private final int formatVersion;
  private final WorkingSet records;
  private final WriteRunner runner;
  private final List<DecodedSection> sections = new ArrayList<>();
  private final List<PendingWrite> allWrites = new ArrayList<>();
  private final CommandSessions sessions;
  private final List<HintAudit> audits = new ArrayList<>(0);
  private int speculativePassCount;
  private int speculativeExecutionCount;

  CommandJob(
      CommitState state,
      Command command,
      List<Predecessor> predecessors,
      MemoryBudget budget,
      WriteExecutor executor) {
    this.state = state;
    this.timeMillis = command.timeMillis();
    this.formatVersion = command.formatVersion();
    int payloadBytes = command.sections().stream().mapToInt(each -> each.payload().length).sum();
    int expectedWrites = Math.min(MAX_EXPECTED_WRITES, payloadBytes / COMPRESSED_BYTES_PER_WRITE);
    records = new WorkingSet(state, predecessors, budget, KEYS_PER_WRITE * expectedWrites);
    runner = new WriteRunner(records, executor, expectedWrites);
    sessions = new CommandSessions(state, records);
    for (Command.Section section : command.sections()) {
      sections.add(DecodedSection.decode(section, this::prepareWrite));
    }
    sessions.loadCachedRecords();
  }

  /** Runs the command against a recent state. {@code onSpeculated} may run on another thread. */
  void speculate(StoreFetcher fetcher, Runnable onSpeculated) {
    AppliedState applied = state.getApplied();
    new CommandPass(
            records,
            runner,
            new StepBudget(/* isEnforced= */ formatVersion > 1),
            sessions,
            null,
            applied.catalog(),
            applied.csn())
        .run(sections);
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

  WorkingSet getRecords() {
    return records;
  }

  WriteRunner getRunner() {
    return runner;
  }

  /** Returns the writes of a section in order, or none unless it is a well-formed block. */
  List<PendingWrite> listWrites(int sectionIndex) {
    List<PendingWrite> writes = new ArrayList<>();
    if (sections.get(sectionIndex) instanceof DecodedSection.Upload upload) {
      upload.entries().forEach(entry -> writes.addAll(entry.writes()));
    }
    return writes;
  }

  void addAudit(HintAudit audit) {
    audits.add(audit);
  }

  /** Runs the final pass after the applied state, and adds its changes to {@code generation}. */
  CommandOutcome commit(Generation generation, ExecutionMetrics metrics) {
    return commitThrough(Long.MAX_VALUE, generation, metrics);
  }

  /** Like {@link #commit}, but leaves out what would get a CSN above {@code maxCsn}. */
  CommandOutcome commitThrough(long maxCsn, Generation generation, ExecutionMetrics metrics) {
    AppliedState applied = state.getApplied();
    records.endSpeculation();
    runner.prefetchExecutions(allWrites);
    VerdictWriter verdicts = new VerdictWriter(state, records, timeMillis, formatVersion);
    CommandPass pass =
        new CommandPass(
            records,
            runner,
            new StepBudget(/* isEnforced= */ formatVersion > 1),
            sessions,
            verdicts,
            applied.catalog(),
            applied.csn());
    pass.limitCsn(maxCsn);
    pass.run(sections);
    audits.forEach(audit -> audit.checkCommittedValues(records));
    records.install(generation);
    metrics.hintedReads().add(records.getHintedReadCount());

    metrics.executions().add(runner.getExecutionCount());
    metrics.serialExecutions().add(runner.getExecutionCount() - speculativeExecutionCount);

    return pass.createOutcome();
  }

  private PendingWrite prepareWrite(Write write) {
    allWrites.add(new PendingWrite(write, sessions.getSession(write.getSessionKey())));
    return allWrites.getLast();
  }
}
