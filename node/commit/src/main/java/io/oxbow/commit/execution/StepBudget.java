package io.oxbow.commit.execution;

import io.oxbow.commit.log.Command;
import io.oxbow.commit.log.CommandFeature;
import io.oxbow.commit.state.SessionRecord;
import io.oxbow.engine.record.Execution;
import io.oxbow.engine.write.Write;
import io.oxbow.replication.Blocks;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Bounds the evaluator steps that one replica set gets in one pass over a command. Admission
 * charges writes by their bytes, so only the steps that a write's bytes do not pay for count: its
 * <em>excess</em>. The other work that the executor loop may do for a write is converted to steps.
 * In the final pass they depend only on the log, so every member stops at the same write. The
 * constants are therefore part of the command format.
 */
public final class StepBudget {
  public static final long MAX_EXCESS_STEPS = 1_000_000;

  /** A freight write costs about one step for each of its bytes. */
  private static final int STEPS_PER_BYTE = 16;

  /** A look-up in the cache or the store, or a put. */
  private static final int STEPS_PER_ACCESS = 64;

  /** A changed value is also copied to the cache, the feed, the retained log and the store. */
  private static final int CHANGED_BYTES_PER_STEP = 2;

  /** A hint carries no write with an excess, so an ordinary write's records must cause none. */
  private static final int FREE_RECORD_STEPS = 4096;

  /** A range read seeks in the store, unless an earlier one has read ahead. */
  private static final int STEPS_PER_RANGE_READ = 2048;

  /** A verdict's look-up in one replica set seeks its rows and its packs, and reads its floor. */
  private static final int STEPS_PER_VERDICT_LOOKUP = 6144;

  /**
   * A section's size also pays for this much of its writes' excess. Otherwise a few range reads or
   * duplicates among thousands of cheap writes would move a backlog to the costly lane.
   */
  private static final int SHARED_STEPS_PER_BYTE = 4;

  private final Command command;
  private final int commandVersion;
  private final boolean isEnforced;
  private final Map<String, Long> excessStepsBySet = new HashMap<>();

  /** What is left of the running section's shared steps. */
  private long sharedSteps;

  StepBudget(Command command) {
    this.command = command;
    commandVersion = command.formatVersion();
    isEnforced = CommandFeature.STEP_BUDGET.isEnabledIn(commandVersion);
  }

  static long computeExcessSteps(Write write, long costSteps) {
    return Math.max(0, costSteps - (long) STEPS_PER_BYTE * write.getLength());
  }

  /** Returns the steps that an execution costs besides its evaluation. */
  static long computeAccessSteps(
      int commandVersion, Execution execution, int readCount, int rangeReadCount) {
    if (!CommandFeature.SERIAL_WORK_STEPS.isEnabledIn(commandVersion)) {
      return 0;
    }
    long changedBytes = 0;
    for (int index = 0; index < execution.getEffectCount(); index++) {
      byte[] value = execution.getEffectValue(index);
      changedBytes += value == null ? 0 : value.length;
    }
    long recordSteps =
        (long) STEPS_PER_ACCESS * (readCount + execution.getEffectCount())
            + changedBytes / CHANGED_BYTES_PER_STEP;
    return Math.max(0, recordSteps - FREE_RECORD_STEPS)
        + (long) STEPS_PER_RANGE_READ * rangeReadCount;
  }

  void startSection(int index) {
    Command.Section section = command.sections().get(index);
    boolean hasSharedSteps =
        section.kind() == Command.Kind.UPLOAD
            && CommandFeature.SERIAL_WORK_STEPS.isEnabledIn(commandVersion);
    sharedSteps =
        hasSharedSteps ? SHARED_STEPS_PER_BYTE * Blocks.peekRawBytes(section.payload()) : 0;
  }

  void chargeWrite(String replicaSet, long excessSteps) {
    if (excessSteps > sharedSteps) {
      excessStepsBySet.merge(replicaSet, excessSteps - sharedSteps, Long::sum);
    }
    sharedSteps = Math.max(0, sharedSteps - excessSteps);
  }

  /** A duplicate looks for its verdict in its own replica set, and in those of {@code session}. */
  void chargeDuplicate(String replicaSet, Write write, SessionRecord session) {
    if (CommandFeature.SERIAL_WORK_STEPS.isEnabledIn(commandVersion)) {
      List<String> sets = session.getReplicaSets();
      long lookupCount = sets.size() + (sets.contains(replicaSet) ? 0L : 1L);
      chargeWrite(replicaSet, computeExcessSteps(write, STEPS_PER_VERDICT_LOOKUP * lookupCount));
    }
  }

  long getExcessSteps(String replicaSet) {
    return excessStepsBySet.getOrDefault(replicaSet, 0L);
  }

  boolean isExhausted(String replicaSet) {
    return isEnforced
        && !excessStepsBySet.isEmpty()
        && getExcessSteps(replicaSet) >= MAX_EXCESS_STEPS;
  }
}
