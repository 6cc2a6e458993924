package io.oxbow.commit.execution;

import io.oxbow.commit.execution.DecisionRecorder.DecidedWrite;
import io.oxbow.commit.execution.records.WorkingSet;
import io.oxbow.commit.log.Command;
import io.oxbow.commit.state.AppliedState;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.record.Execution;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * A speculative pass that has also written verdicts and sessions, from the CSN at which its command
 * was expected to start. It takes the place of the final pass if that would write the same, which
 * leaves the executor loop only the writes whose reads have changed.
 *
 * <p>The rules of the order depend on the CSN, the catalog, the records of sessions and origins,
 * and each write's verdict and effect keys. If only the last two differ, the verdicts of that
 * write's session are recorded again. Any other difference needs a final pass.
 *
 * @param chargedBytes what the pass took from its {@code MemoryBudget}
 */
record ProvisionalPass(CommandPass pass, Catalog catalog, long startCsn, long chargedBytes) {
  /** A longer chain of writes, each of which precedes the one that makes it stale, repeats all. */
  private static final int MAX_SWEEP_COUNT = 6;

  /** Returns whether a speculative pass over {@code command} should write verdicts. */
  static boolean supportsCommand(Command command) {
    return command.sections().stream()
        .allMatch(
            section ->
                section.kind() == Command.Kind.UPLOAD || section.kind() == Command.Kind.DIRECT);
  }

  /**
   * Returns whether the pass did nothing but give each write of {@code command} its first verdict,
   * under one catalog. Only that can be confirmed, so any other rule of the order needs no check of
   * its own.
   */
  boolean isConfirmable(Command command) {
    DecisionRecorder recorder = pass.getRecorder();
    return recorder.isProvisional()
        && pass.hasDecidedAll(command.estimateCsnCount())
        && recorder.getCatalog().equals(catalog)
        && !pass.getRecords().getBudget().isExhausted()
        && !pass.getRecords().getTable().hasRuleKeyInExecution();
  }

  /**
   * Brings the pass's effects up to date, or returns false if the command needs a final pass. It
   * follows {@link WorkingSet#endSpeculation}.
   */
  boolean confirm(
      AppliedState applied,
      WorkingSet records,
      CommandWriteRunner runner,
      List<HintedUpload> hintedUploads) {
    if (applied.csn() != startCsn
        || !applied.catalog().equals(catalog)
        || records.hasChangedRuleBase()) {
      return false;
    }
    // Writes that run again are charged twice, so the total is at least that of a final pass.
    records.getBudget().chargeBytes(chargedBytes);
    return (!records.hasChangedBase() || repeatStaleWrites(records, runner))
        && hintedUploads.stream().allMatch(HintedUpload::confirmInstallation)
        && !records.getBudget().isExhausted();
  }

  private boolean repeatStaleWrites(WorkingSet records, CommandWriteRunner runner) {
    List<DecidedWrite> writes = pass.getRecorder().getExecutedWrites();
    Set<SessionProgress> changedSessions = new LinkedHashSet<>();
    List<DecidedWrite> staleWrites = selectStaleWrites(writes, runner);
    boolean isRepeated =
        repeatWrites(staleWrites, records, runner, changedSessions)
            // A new execution may have reached a key of the other writes, and seen it too late.
            && (staleWrites.size() == writes.size()
                || !runner.hasReachedUnmarkedKey()
                || repeatWrites(writes, records, runner, changedSessions));
    return isRepeated && changedSessions.stream().allMatch(pass.getRecorder()::rewriteSession);
  }

  /**
   * Returns the writes that access a changed key, or share a key with another such write. No other
   * write accesses their keys, so they can be repeated alone.
   */
  private static List<DecidedWrite> selectStaleWrites(
      List<DecidedWrite> writes, CommandWriteRunner runner) {
    boolean[] isStale = new boolean[writes.size()];
    for (int sweepCount = 0; sweepCount < MAX_SWEEP_COUNT; sweepCount++) {
      boolean hasGrown = false;
      for (int index = 0; index < isStale.length; index++) {
        if (!isStale[index] && runner.spreadStaleness(writes.get(index).write())) {
          isStale[index] = true;
          hasGrown = true;
        }
      }
      if (!hasGrown) {
        return IntStream.range(0, isStale.length)
            .filter(index -> isStale[index])
            .mapToObj(writes::get)
            .toList();
      }
    }
    return writes;
  }

  /** Adds the sessions whose verdicts must be recorded again to {@code changedSessions}. */
  private boolean repeatWrites(
      List<DecidedWrite> writes,
      WorkingSet records,
      CommandWriteRunner runner,
      Set<SessionProgress> changedSessions) {
    writes.forEach(decided -> runner.revertWrite(decided.write()));
    for (DecidedWrite decided : writes) {
      PendingWrite pending = decided.write();
      Execution previous = Objects.requireNonNull(pending.execution);
      List<String> partitions = pending.partitions;
      long excessSteps = pending.excessSteps;
      boolean wasMispredicted = pending.mispredicted;
      Execution execution =
          runner.run(pending, catalog, decided.source().replicaSet(), decided.csn());
      if (records.getBudget().isExhausted()) {
        return false;
      }
      if (execution.equals(previous)) {
        continue;
      }
      if (!pending.hasRepeatableExecution()
          || pending.excessSteps != excessSteps
          || records.getTable().hasRuleKeyInExecution()
          || !catalog.withEffects(execution, decided.csn()).equals(catalog)) {
        return false;
      }
      if (!hasSameVerdictAndKeys(execution, previous)
          || pending.mispredicted != wasMispredicted
          || !Objects.equals(pending.partitions, partitions)) {
        changedSessions.add(pending.session);
      }
    }
    return true;
  }

  private static boolean hasSameVerdictAndKeys(Execution left, Execution right) {
    if (left.getOutcome() != right.getOutcome()
        || !Arrays.equals(left.getDetail(), right.getDetail())
        || !left.getCauses().isEmpty()
        || !right.getCauses().isEmpty()
        || left.getEffectCount() != right.getEffectCount()) {
      return false;
    }
    for (int index = 0; index < left.getEffectCount(); index++) {
      if (!left.getEffectKey(index).equals(right.getEffectKey(index))) {
        return false;
      }
    }
    return true;
  }
}
