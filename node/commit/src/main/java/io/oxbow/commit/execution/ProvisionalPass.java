package io.oxbow.commit.execution;

import io.oxbow.commit.state.AppliedState;
import io.oxbow.engine.Catalog;
import io.oxbow.engine.Execution;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/**
 * A speculative pass that has also written verdicts and sessions, from the CSN at which its command
 * was expected to start. It takes the place of the final pass if that would write the same, which
 * leaves the executor loop only the writes whose reads have changed.
 *
 * <p>The rules of the order depend on the CSN, the catalog, the records of sessions and origins,
 * and each write's verdict and effect keys. So the pass is confirmed if none of those differs.
 *
 * @param chargedBytes what the pass took from its {@link MemoryBudget}
 */
record ProvisionalPass(CommandPass pass, Catalog catalog, long startCsn, long chargedBytes) {

  /**
   * Brings the pass's effects up to date, or returns false if the command needs a final pass. It
   * follows {@link WorkingSet#endSpeculation}.
   */
  boolean confirm(
      AppliedState applied,
      WorkingSet records,
      CommandWriteRunner runner,
      List<HintedBlock> hintedBlocks) {
    if (applied.csn() != startCsn
        || !applied.catalog().equals(catalog)
        || records.hasChangedRuleBase()) {
      return false;
    }
    // Writes that run again are charged twice, so the total is at least that of a final pass.
    records.getBudget().chargeBytes(chargedBytes);
    return (!records.hasChangedBase() || repeatWrites(records, runner))
        && hintedBlocks.stream().allMatch(HintedBlock::confirmInstallation)
        && !records.getBudget().isExhausted();
  }

  private boolean repeatWrites(WorkingSet records, CommandWriteRunner runner) {
    List<CommandPass.ExecutedWrite> writes = pass.getExecutedWrites();
    writes.forEach(write -> runner.revertWrite(write.pending()));
    for (CommandPass.ExecutedWrite write : writes) {
      PendingWrite pending = write.pending();
      Execution previous = Objects.requireNonNull(pending.execution);
      List<String> partitions = pending.partitions;
      long excessSteps = pending.excessSteps;
      Execution execution = runner.run(pending, catalog, write.replicaSet(), write.csn());
      boolean isEquivalent =
          execution.equals(previous)
              || (hasSameVerdictAndKeys(execution, previous)
                  && Objects.equals(pending.partitions, partitions)
                  && pending.excessSteps == excessSteps
                  && !pending.hasRangeRead
                  && !records.hasRuleKeyInExecution());
      if (!isEquivalent || records.getBudget().isExhausted()) {
        return false;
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
