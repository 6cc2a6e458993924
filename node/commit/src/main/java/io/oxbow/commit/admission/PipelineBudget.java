package io.oxbow.commit.admission;

import io.oxbow.commit.settings.AdmissionSettings;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Bounds each lane's bytes that are proposed and not yet executed, which for backlog means by all
 * members but one. That one may lag by as much again, so that a pause of any single member, as for
 * a collection, does not stop the others. A live write waits behind the backlog in flight, so the
 * backlog's budget follows the delay that it adds: the latency of a round's first command, less the
 * base latency of rounds that had no backlog ahead of them. The network, the disks and the live
 * load are part of the base, and so do not reduce the budget. Owned by the main loop.
 */
final class PipelineBudget {
  /** The largest relative change of the budget in one round. */
  private static final double GAIN = 0.05;

  /** Exceeds the rounds in flight, so that a single pause of the process has no effect. */
  private static final int LATENCY_SAMPLE_COUNT = 8;

  private static final int BASE_SAMPLE_COUNT = 3;

  /**
   * The least interval between base samples. A stalled member empties the pipeline for many rounds,
   * whose latency would otherwise replace the base, and so raise the budget.
   */
  private static final long BASE_SAMPLE_INTERVAL_NANOS = 1_500_000_000;

  /**
   * One round takes at most this share of the budget. A round's commands are sent and synced
   * together, so a burst would delay its live commands. A probe takes a single block.
   */
  private static final double MAX_ROUND_SHARE = 0.4;

  /** After a probe, these rounds fill the pipeline again. Their low latency must not count. */
  private static final int REFILL_ROUND_COUNT = 4;

  /** After this long without a base sample, the backlog in flight drains to allow one. */
  private static final long PROBE_INTERVAL_NANOS = 2_000_000_000;

  /**
   * The backlog in flight is also limited to about what was executed in this time. That matters
   * only for members that are far slower than the least budget assumes, such as just after their
   * start.
   */
  private static final double THROUGHPUT_WINDOW_NANOS = 1e9;

  /**
   * {@link SlowMembers} may lag by this share of what they execute in that window. The hints of a
   * longer lag would not fit their stores, and without those they would fall further behind.
   */
  private static final double MAX_SLOW_LAG_SHARE = 0.2;

  /**
   * Busy networks and hosts raise a round's latency whatever the budget is. So while commands wait
   * at the pacing member for less than this share of the target, the allowance is larger by {@link
   * #SPARE_DELAY_FACTOR} times the difference.
   */
  private static final double EXECUTION_DELAY_SHARE = 0.75;

  private static final double SPARE_DELAY_FACTOR = 2;

  /**
   * In a storm, members that are starved of processors are slow whatever the budget is, and would
   * shrink it until the others idle. So while the second fastest member has time to spare, the
   * budget is at least this share of its upper bound. See journal/storm-order.md.
   */
  private static final double STORM_FLOOR_SHARE = 0.5;

  /** That floor is also at most this share of what was executed in the throughput window. */
  private static final double MAX_FLOOR_THROUGHPUT_SHARE = 0.25;

  /**
   * The state of the pipeline when a round began.
   *
   * @param isProbe backlog was held back for this round or just before it, so its latency does not
   *     reflect the budget
   */
  record Round(long startNanos, boolean hasBacklogAhead, boolean isProbe) {}

  private final AdmissionSettings settings;
  private final MinimumFilter latencyNanos = new MinimumFilter(LATENCY_SAMPLE_COUNT);
  private final MinimumFilter baseNanos = new MinimumFilter(BASE_SAMPLE_COUNT);
  private double budgetBytes;
  private long backlogBytes;

  /** Backlog that only members behind the pacing one have yet to execute. */
  private long laggingBytes;

  /** The executed backlog, decayed exponentially by {@link #THROUGHPUT_WINDOW_NANOS}. */
  private double recentBacklogBytes;

  /** The same for the slowest member. */
  private double recentSlowestBytes;

  private long lastRoundNanos;
  private long roundBacklogBytes;
  private double roundLimitBytes;
  private long liveBytes;
  private long lastBaseRoundNanos;
  private long nextBaseSampleNanos = Long.MIN_VALUE;
  private boolean isProbing;
  private int remainingRefillRoundCount;
  private boolean hasSlowMember;
  private double executionDelayNanos = Double.POSITIVE_INFINITY;
  private double fastMemberDelayNanos = Double.POSITIVE_INFINITY;

  /** Whether backlog has reached its budget since the last latency sample. */
  private boolean wasBudgetReached;

  PipelineBudget(AdmissionSettings settings) {
    this.settings = settings;
    this.budgetBytes = settings.minPipelineBytes();
  }

  /** Returns the backlog's budget, which is at least a fifth of all bytes in flight. */
  long getBudgetBytes() {
    double limitBytes = Math.max(recentBacklogBytes, settings.commandBytes());
    return Math.max(
        (long) Math.min(Math.max(budgetBytes, computeFloorBytes()), limitBytes), liveBytes / 4);
  }

  /** It is whole up to a delay of half of the target, and 0 from the target on. */
  private double computeFloorBytes() {
    double spareShare =
        Math.clamp(2 - 2 * fastMemberDelayNanos / (settings.targetLatencyMillis() * 1e6), 0, 1);
    return spareShare
        * Math.min(
            STORM_FLOOR_SHARE * settings.maxPipelineBytes(),
            MAX_FLOOR_THROUGHPUT_SHARE * recentBacklogBytes);
  }

  long getInFlightBytes() {
    return backlogBytes + liveBytes;
  }

  long getBaseLatencyMillis() {
    return baseNanos.getMinimum() / 1_000_000;
  }

  boolean hasBacklogCapacity() {
    BacklogLimit limit = findBacklogLimit();
    return limit == null || limit == BacklogLimit.ROUND;
  }

  boolean hasBacklogCapacityInRound() {
    return findBacklogLimit() == null;
  }

  /** Returns null if the round may take more backlog. */
  @Nullable BacklogLimit findBacklogLimit() {
    long maxLaggingBytes =
        Math.max(
            getBudgetBytes(), hasSlowMember ? (long) (MAX_SLOW_LAG_SHARE * recentSlowestBytes) : 0);
    if (isProbing) {
      return BacklogLimit.PROBE;
    } else if (backlogBytes >= getBudgetBytes()) {
      return BacklogLimit.BUDGET;
    } else if (laggingBytes >= maxLaggingBytes) {
      return BacklogLimit.SLOWEST_MEMBER;
    }
    return roundBacklogBytes < roundLimitBytes ? null : BacklogLimit.ROUND;
  }

  boolean hasLiveCapacity() {
    return liveBytes < settings.maxPipelineBytes();
  }

  /** Call it before a round's proposals. */
  Round startRound(long nowNanos) {
    Round round = new Round(nowNanos, backlogBytes > 0, isProbing || remainingRefillRoundCount > 0);
    remainingRefillRoundCount =
        isProbing ? REFILL_ROUND_COUNT : Math.max(0, remainingRefillRoundCount - 1);
    double decay =
        StrictMath.exp(-Math.max(0, nowNanos - lastRoundNanos) / THROUGHPUT_WINDOW_NANOS);
    recentBacklogBytes *= decay;
    recentSlowestBytes *= decay;
    lastRoundNanos = nowNanos;
    if (backlogBytes == 0) {
      lastBaseRoundNanos = nowNanos;
    }
    roundBacklogBytes = 0;
    roundLimitBytes = isProbing ? 1 : MAX_ROUND_SHARE * getBudgetBytes();
    isProbing = nowNanos - lastBaseRoundNanos >= PROBE_INTERVAL_NANOS;
    return round;
  }

  void recordProposal(boolean isLive, long bytes) {
    addBytes(isLive, bytes);
    roundBacklogBytes += isLive ? 0 : bytes;
    wasBudgetReached |=
        roundBacklogBytes >= MAX_ROUND_SHARE * budgetBytes || backlogBytes >= budgetBytes;
  }

  void recordExecution(boolean isLive, long bytes) {
    addBytes(isLive, -bytes);
    recentBacklogBytes += isLive ? 0 : bytes;
  }

  void setHasSlowMember(boolean hasSlowMember) {
    this.hasSlowMember = hasSlowMember;
  }

  /** Sets the pacing member's recent time from a command's commit to its execution. */
  void setExecutionDelayMicros(int micros) {
    executionDelayNanos = 1e3 * micros;
  }

  /** Sets that time for the second fastest member, or {@link Integer#MAX_VALUE} without a storm. */
  void setFastMemberDelayMicros(int micros) {
    fastMemberDelayNanos = 1e3 * micros;
  }

  void addLaggingBytes(long bytes) {
    laggingBytes += bytes;
  }

  void releaseLaggingBytes(long bytes) {
    laggingBytes -= bytes;
    recentSlowestBytes += bytes;
  }

  /** Adjusts the budget when the first command of {@code round} has been executed. */
  void recordLatency(Round round, long nowNanos) {
    if (!round.hasBacklogAhead() && nowNanos >= nextBaseSampleNanos) {
      nextBaseSampleNanos = nowNanos + BASE_SAMPLE_INTERVAL_NANOS;
      baseNanos.addSample(nowNanos - round.startNanos());
    }
    if (round.isProbe()) {
      return;
    }
    latencyNanos.addSample(nowNanos - round.startNanos());
    // A drain's own contention raises the base, and so takes up to half of the allowance.
    double allowanceNanos = settings.targetLatencyMillis() * 1e6;
    double targetNanos =
        baseNanos.getMinimum()
            + Math.clamp(
                1.5 * allowanceNanos - baseNanos.getMinimum(), allowanceNanos / 2, allowanceNanos)
            + SPARE_DELAY_FACTOR
                * Math.max(0, EXECUTION_DELAY_SHARE * allowanceNanos - executionDelayNanos);
    double error = Math.max(-1, 1 - latencyNanos.getMinimum() / targetNanos);
    // Low latency says nothing about a budget that is not used.
    if (error < 0 || wasBudgetReached) {
      budgetBytes =
          Math.clamp(
              budgetBytes * (1 + GAIN * error),
              (double) settings.minPipelineBytes(),
              (double) settings.maxPipelineBytes());
    }
    wasBudgetReached = backlogBytes >= budgetBytes;
  }

  private void addBytes(boolean isLive, long bytes) {
    if (isLive) {
      liveBytes += bytes;
    } else {
      backlogBytes += bytes;
    }
  }

  /** The minimum of the most recent samples; 0 before the first. */
  private static final class MinimumFilter {
    private final long[] samples;
    private long sampleCount;

    MinimumFilter(int capacity) {
      samples = new long[capacity];
    }

    void addSample(long sample) {
      samples[(int) (sampleCount++ % samples.length)] = sample;
    }

    long getMinimum() {
      return Arrays.stream(samples).limit(sampleCount).min().orElse(0);
    }
  }
}
