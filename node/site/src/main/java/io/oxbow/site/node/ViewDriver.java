package io.oxbow.site.node;

import io.oxbow.replay.WriteRunner;
import io.oxbow.runtime.Clock;
import io.oxbow.runtime.Environment;
import io.oxbow.runtime.EventLoop;
import io.oxbow.site.pacing.FullReplayDelay;
import io.oxbow.site.pacing.IntervalTimer;
import io.oxbow.site.pacing.PacingPolicy;
import io.oxbow.site.replica.FrameApplier;
import io.oxbow.site.replica.Replica;
import io.oxbow.site.request.RequestWaiters;
import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;

/**
 * Applies frames and advances a replica's view when {@link PacingPolicy} says so, in slices between
 * requests. Owned by the main loop.
 */
final class ViewDriver {
  /** A slice ends after this long or this many calls, so that requests get the loop. */
  private static final long SLICE_NANOS = 200_000;

  private static final int CALLS_PER_SLICE = 16;

  private final EventLoop mainLoop;
  private final Clock clock;
  private final Replica replica;
  private final FrameApplier applier;
  private final PacingPolicy policy;
  private final DemandMonitor demand;
  private final RequestWaiters waiters;
  private final int stepBudget;
  private final Runnable requestRound;
  private final LongPredicate isCsnStable;
  private final IntervalTimer applyTimer;
  private final IntervalTimer rebaseTimer;
  private final FullReplayDelay fullReplayDelay;

  private boolean sliceQueued;
  private boolean tickElapsed;

  /** The time that the running rebase has spent on replays, less its pauses. */
  private long unpausedReplayNanos;

  /** The time of the slices since the last pause, less the credit for its late end. */
  private long busyNanos;

  /** The time of the slices with any replay, since the last publication. */
  private long replayNanos;

  private long replayCountAtPublication;
  private PacingPolicy.ReplayCost lastRebaseReplays = new PacingPolicy.ReplayCost(0, 0);

  ViewDriver(Environment environment, Components parts, int stepBudget, Runnable requestRound) {
    this.mainLoop = environment.getMainLoop();
    this.clock = environment.getClock();
    this.replica = parts.replica;
    this.applier = parts.applier;
    this.policy = parts.policy;
    this.demand = parts.demand;
    this.waiters = parts.waiters;
    this.stepBudget = stepBudget;
    this.requestRound = requestRound;
    applyTimer = new IntervalTimer(environment, requestRound);
    rebaseTimer = new IntervalTimer(environment, requestRound);
    fullReplayDelay = new FullReplayDelay(new IntervalTimer(environment, requestRound));
    isCsnStable = parts.durability::isCsnStable;
  }

  void handleTick(long elapsedMillis) {
    tickElapsed = true;
    replica.handleTick(elapsedMillis);
  }

  /** Starts to apply the durable frames, if that is due. */
  void applyFrames() {
    if (applier.isQueueFull() && (fullReplayDelay.isActive() || isQueueCollapseDue())) {
      applier.collapseFullQueue();
    }
    if (applier.canApplyFrames()
        && (applier.hasFullBatch()
            || applyTimer.checkDue(
                policy.computeApplyIntervalMillis(
                    demand.getDemand(), tickElapsed, replica.getTail().getWriteCount())))) {
      applyTimer.restart();
      applier.applyNextFrames();
    }
  }

  /** Runs a slice now if one is due, and further ones until nothing is left to do. */
  void advanceView() {
    boolean isDue =
        applier.hasQueuedBatch()
            || policy.isViewDue(
                demand.getDemand(),
                tickElapsed && !applier.isApplying(),
                replica.getTail().countWritesAfter(replica.getPublishedVector()));
    tickElapsed = false;
    if (isDue && !sliceQueued) {
      runSlice();
    }
  }

  /** Makes up for the lag of a node without clients, before it serves its first request. */
  void appendReceivedEntries() {
    var _ = replica.appendReceivedEntries(PacingPolicy.MAX_IDLE_LAG_WRITES);
  }

  private void runSlice() {
    sliceQueued = false;
    long initialReplayCount = getReplayCount();
    long startNanos = clock.getMonotonicNanos();
    long startCostSteps = replica.getTotalCostSteps();
    boolean busy;
    int callCount = 0;
    do {
      long csn = replica.getCsn();
      busy = replica.step(stepBudget, isCsnStable, this::checkRebaseDue);
      if (replica.getCsn() != csn) {
        handlePublication();
      }
    } while (busy
        && ++callCount < CALLS_PER_SLICE
        && replica.getTotalCostSteps() - startCostSteps < WriteRunner.SLICE_COST_STEPS
        && clock.getMonotonicNanos() - startNanos < SLICE_NANOS);
    long sliceNanos = clock.getMonotonicNanos() - startNanos;
    long replayCount = getReplayCount() - initialReplayCount;
    replayNanos += replayCount > 0 ? sliceNanos : 0;
    // Removing committed writes is never paced.
    unpausedReplayNanos += replayCount >= stepBudget ? sliceNanos : 0;
    busyNanos = busy ? busyNanos + sliceNanos : 0;
    if (busy) {
      sliceQueued = true;
      // Behind a full queue the node falls further behind with every pause.
      boolean isLagging = applier.isQueueFull();
      unpausedReplayNanos = isLagging ? 0 : unpausedReplayNanos;
      long pauseMillis =
          policy.computeSlicePauseMillis(
              demand.getDemand(),
              TimeUnit.NANOSECONDS.toMillis(unpausedReplayNanos),
              replica.getTotalCostSteps() - startCostSteps);
      unpausedReplayNanos -= TimeUnit.MILLISECONDS.toNanos(pauseMillis);
      // A large request would fill the pause with writes, which the rebase must then visit too.
      if (!isLagging && !demand.getDemand().forbidsDelay() && !waiters.hasLargeRequest()) {
        pauseMillis = Math.max(pauseMillis, PacingPolicy.computeBusyPauseMillis(busyNanos));
      }
      long deadlineNanos = startNanos + sliceNanos + TimeUnit.MILLISECONDS.toNanos(pauseMillis);
      mainLoop.schedule(
          pauseMillis, pauseMillis == 0 ? this::runSlice : () -> finishPause(deadlineNanos));
    }
  }

  private void finishPause(long deadlineNanos) {
    long creditNanos =
        PacingPolicy.computePauseCreditNanos(clock.getMonotonicNanos() - deadlineNanos);
    busyNanos = -creditNanos;
    unpausedReplayNanos -= creditNanos;
    runSlice();
  }

  private void handlePublication() {
    lastRebaseReplays =
        new PacingPolicy.ReplayCost(
            getReplayCount() - replayCountAtPublication,
            TimeUnit.NANOSECONDS.toMillis(replayNanos));
    replayCountAtPublication += lastRebaseReplays.count();
    replayNanos = 0;
    unpausedReplayNanos = 0;
    rebaseTimer.restart();
    fullReplayDelay.reset();
    // Held blocks, queued frames and replies may have been waiting for the new prefix.
    requestRound.run();
  }

  /** Returns whether the queued commits may enter a rebase now. */
  private boolean checkRebaseDue() {
    double replayRatio = replica.estimateReplayRatio();
    if (!fullReplayDelay.checkDue(
        replayRatio == 0 ? 0 : (long) (replayRatio * countRemainingWrites()))) {
      return false;
    }
    long remainingWriteCount = countRemainingWrites();
    long queuedWriteCount = replica.getTail().getWriteCount() - remainingWriteCount;
    return (applier.isQueueFull() && !isQueueCollapseDue())
        || PacingPolicy.isEarlyRebaseDue(
            lastRebaseReplays.count(), queuedWriteCount, remainingWriteCount)
        || rebaseTimer.checkDue(
            policy.computeRebaseIntervalMillis(
                demand.getDemand(), lastRebaseReplays, queuedWriteCount, remainingWriteCount));
  }

  private boolean isQueueCollapseDue() {
    long runningReplayCount = getReplayCount() - replayCountAtPublication;
    long remainingWriteCount = countRemainingWrites();
    return PacingPolicy.isQueueCollapseDue(
        Math.max(runningReplayCount, lastRebaseReplays.count()),
        replica.getTail().getWriteCount() - remainingWriteCount,
        remainingWriteCount);
  }

  private long countRemainingWrites() {
    return replica.getTail().countWritesAfter(applier.getLatestPrefix().getVector());
  }

  private long getReplayCount() {
    return replica.getView().getCounters().replayCount();
  }
}
