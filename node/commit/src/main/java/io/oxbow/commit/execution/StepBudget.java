package io.oxbow.commit.execution;

import io.oxbow.engine.write.Write;
import java.util.HashMap;
import java.util.Map;

/**
 * Bounds the evaluator steps that one replica set gets in one pass over a command. Admission
 * charges writes by their bytes, so only the steps that a write's bytes do not pay for count: its
 * <em>excess</em>. In the final pass they depend only on the log, so every member stops at the same
 * write. The constants are therefore part of the command format.
 */
final class StepBudget {
  /** A freight write costs about one step for each of its bytes. */
  private static final int STEPS_PER_BYTE = 16;

  private static final long MAX_EXCESS_STEPS = 1_000_000;

  private final boolean isEnforced;
  private final Map<String, Long> excessStepsBySet = new HashMap<>();

  StepBudget(boolean isEnforced) {
    this.isEnforced = isEnforced;
  }

  static long computeExcessSteps(Write write, long costSteps) {
    return Math.max(0, costSteps - (long) STEPS_PER_BYTE * write.getLength());
  }

  void chargeWrite(String replicaSet, long excessSteps) {
    if (excessSteps > 0) {
      excessStepsBySet.merge(replicaSet, excessSteps, Long::sum);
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
