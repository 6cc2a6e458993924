package io.oxbow.site.pacing;

/**
 * The pause after a costly slice of the main loop. An acknowledgement takes several turns of the
 * loop on two nodes, and without a pause each turn would wait for another costly write.
 */
public final class CostPacing {
  /** Makes the pause about a quarter of the slice's duration. */
  private static final long COST_STEPS_PER_PAUSE_MILLI = 500_000;

  private CostPacing() {}

  public static long computePauseMillis(long costSteps) {
    return costSteps / COST_STEPS_PER_PAUSE_MILLI;
  }
}
