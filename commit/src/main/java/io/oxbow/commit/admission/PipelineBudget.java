package io.oxbow.commit.admission;

import io.oxbow.commit.settings.AdmissionSettings;

/**
 * Bounds the bytes that are proposed and not yet executed. A live write waits behind all of them,
 * so the bound follows the measured latency, and with it whichever stage is the slowest: it shrinks
 * multiplicatively above the target latency and grows below it. Owned by the main loop.
 */
final class PipelineBudget {
  /** The share by which the budget changes while one budget's worth of bytes completes. */
  private static final double STEP_RATIO = 0.25;

  private final AdmissionSettings settings;
  private long budgetBytes;
  private long inFlightBytes;

  PipelineBudget(AdmissionSettings settings) {
    this.settings = settings;
    this.budgetBytes = settings.minPipelineBytes();
  }

  long getBudgetBytes() {
    return budgetBytes;
  }

  long getInFlightBytes() {
    return inFlightBytes;
  }

  boolean hasBacklogCapacity() {
    return inFlightBytes < budgetBytes;
  }

  /** The live lane has a reserve beyond the budget, so that it never waits for backlog's share. */
  boolean hasLiveCapacity() {
    return inFlightBytes < budgetBytes + settings.maxPipelineBytes();
  }

  void recordProposal(long bytes) {
    inFlightBytes += bytes;
  }

  void recordExecution(long bytes, long latencyMillis) {
    long stepBytes = (long) Math.ceil(bytes * STEP_RATIO);
    if (latencyMillis > settings.targetLatencyMillis()) {
      budgetBytes = Math.max(settings.minPipelineBytes(), budgetBytes - stepBytes);
    } else if (2 * inFlightBytes >= budgetBytes) {
      // Low latency says nothing about a budget that is mostly unused.
      budgetBytes = Math.min(settings.maxPipelineBytes(), budgetBytes + stepBytes);
    }
    inFlightBytes -= bytes;
  }
}
