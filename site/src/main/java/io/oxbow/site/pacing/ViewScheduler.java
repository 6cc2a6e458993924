package io.oxbow.site.pacing;

import io.oxbow.replay.WriteRunner;
import io.oxbow.runtime.Clock;
import io.oxbow.runtime.Environment;
import io.oxbow.runtime.EventLoop;
import io.oxbow.site.SiteSettings;
import io.oxbow.site.peer.Durability;
import io.oxbow.site.replica.FrameApplier;
import io.oxbow.site.replica.Replica;
import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;

/**
 * Decides when a replica's view advances, and runs that work in slices between requests. Owned by
 * the main loop.
 *
 * <p>While a long tail drains, each rebase replays the writes that depend on records which other
 * sites keep changing, however few commits it brings. Starting rebases as fast as they finish would
 * take a whole core for the whole drain. So a rebase waits in proportion to the replays of the
 * previous one, and the frames of that interval share it.
 *
 * <p>A node without clients advances once a tick. It takes commits first, so it never executes the
 * writes that have committed by then.
 */
public final class ViewScheduler {
  /** A slice ends after this long or this many calls, so that requests get the loop. */
  private static final long SLICE_NANOS = 200_000;

  private static final int CALLS_PER_SLICE = 16;

  /**
   * Once a pass has spent this long on running writes again, it pauses as long as it works, so that
   * a hot key takes about half of the loop's time. Removing committed writes is never paced.
   */
  private static final long UNPACED_REPLAY_NANOS = 500_000_000;

  private static final long PAUSE_MILLIS = 1;

  /** A replay takes a few microseconds, so this holds replays to about a tenth of a core. */
  private static final long REPLAYS_PER_DELAY_MILLI = 20;

  /**
   * Replays serve only reads and new writes, so a node that gets neither waits this much longer.
   */
  private static final long UNUSED_VIEW_DELAY_FACTOR = 4;

  private static final long VIEW_USE_MILLIS = 10_000;

  /**
   * No tail drains faster than this, so frames that wait for the tail's length at this rate do not
   * delay its last verdict. Frames that are applied together write a hot key once.
   */
  private static final long MAX_DRAINED_WRITES_PER_MILLI = 200;

  /** Bounds the work that a node without clients has left to do when its first client arrives. */
  private static final int MAX_IDLE_LAG_WRITES = 512;

  /** What the scheduler needs from the node. */
  public interface Owner {
    boolean isReady();

    /** Returns whether the node has clients or is starting. */
    boolean isUrgent();

    /** Returns whether a request or a peer cannot continue until the view advances. */
    boolean isViewAwaited();

    void requestRound();
  }

  private final EventLoop mainLoop;
  private final Clock clock;
  private final Replica replica;
  private final FrameApplier applier;
  private final SiteSettings settings;
  private final Owner owner;
  private final LongPredicate mayPublishCsn;

  private boolean sliceQueued;
  private boolean tickElapsed;
  private long timerDeadlineMillis = Long.MAX_VALUE;
  private long lastApplyMillis;
  private long viewUseMillis;
  private long pauseDebtNanos = -UNPACED_REPLAY_NANOS;
  private long lastPublicationMillis;
  private long replayCountAtPublication;
  private long lastRebaseReplayCount;

  public ViewScheduler(
      Environment environment,
      Replica replica,
      FrameApplier applier,
      Durability durability,
      SiteSettings settings,
      Owner owner) {
    this.mainLoop = environment.getMainLoop();
    this.clock = environment.getClock();
    this.replica = replica;
    this.applier = applier;
    this.settings = settings;
    this.owner = owner;
    lastApplyMillis = clock.getMonotonicMillis();
    mayPublishCsn = csn -> durability.isCsnStable(csn) && checkRebaseDue();
  }

  /** Notes a request that reads records or submits writes. */
  public void markViewUsed() {
    viewUseMillis = VIEW_USE_MILLIS;
  }

  public void handleTick(long elapsedMillis) {
    tickElapsed = true;
    replica.handleTick(elapsedMillis);
    viewUseMillis = Math.max(0, viewUseMillis - elapsedMillis);
  }

  /** Starts to apply the durable frames, if that is due. */
  public void applyFrames() {
    if (!applier.canApplyFrames()) {
      return;
    }
    long delayMillis =
        Math.min(
            replica.getTail().getWriteCount() / MAX_DRAINED_WRITES_PER_MILLI,
            settings.siteMaxRebaseDelayMillis() / 2);
    if (applier.hasFullBatch()
        || isDelayForbidden()
        || ((owner.isUrgent() || tickElapsed) && checkDeadline(lastApplyMillis + delayMillis))) {
      lastApplyMillis = clock.getMonotonicMillis();
      applier.applyNextFrames();
    }
  }

  /** Runs a slice now if one is due, and further ones until nothing is left to do. */
  public void advanceView() {
    boolean due =
        owner.isUrgent()
            || applier.hasQueuedBatch()
            || (tickElapsed && !applier.isApplying())
            || owner.isViewAwaited()
            || replica.getTail().countWritesAfter(replica.getPublishedVector())
                >= MAX_IDLE_LAG_WRITES;
    tickElapsed = false;
    if (due && !sliceQueued) {
      runSlice();
    }
  }

  /** Makes up for the lag of a node without clients, before it serves its first request. */
  public void appendReceivedEntries() {
    var _ = replica.appendReceivedEntries(MAX_IDLE_LAG_WRITES);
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
      busy = replica.step(settings.siteReplaySteps(), mayPublishCsn);
      if (replica.getCsn() != csn) {
        handlePublication();
      }
    } while (busy
        && ++callCount < CALLS_PER_SLICE
        && replica.getTotalCostSteps() - startCostSteps < WriteRunner.SLICE_COST_STEPS
        && clock.getMonotonicNanos() - startNanos < SLICE_NANOS);
    if (getReplayCount() - initialReplayCount >= settings.siteReplaySteps()) {
      pauseDebtNanos += clock.getMonotonicNanos() - startNanos;
    }
    if (busy) {
      sliceQueued = true;
      long pauseMillis = owner.isReady() && pauseDebtNanos > 0 ? PAUSE_MILLIS : 0;
      if (owner.isReady()) {
        pauseMillis += CostPacing.computePauseMillis(replica.getTotalCostSteps() - startCostSteps);
      }
      pauseDebtNanos -= TimeUnit.MILLISECONDS.toNanos(pauseMillis);
      mainLoop.schedule(pauseMillis, this::runSlice);
    }
  }

  private void handlePublication() {
    lastRebaseReplayCount = getReplayCount() - replayCountAtPublication;
    replayCountAtPublication += lastRebaseReplayCount;
    lastPublicationMillis = clock.getMonotonicMillis();
    pauseDebtNanos = -UNPACED_REPLAY_NANOS;
    // Held blocks, queued frames and replies may have been waiting for the new prefix.
    owner.requestRound();
  }

  /** Returns whether the queued commits may enter a rebase now. */
  private boolean checkRebaseDue() {
    if (lastRebaseReplayCount < REPLAYS_PER_DELAY_MILLI
        || applier.isQueueFull()
        || isDelayForbidden()) {
      return true;
    }
    // Only writes that stay in the tail can be replayed, so the end of a drain does not wait.
    long remainingWriteCount =
        replica.getTail().countWritesAfter(applier.getLatestPrefix().getVector());
    long factor = viewUseMillis > 0 ? 1 : UNUSED_VIEW_DELAY_FACTOR;
    long delayMillis =
        Math.min(
            factor
                * Math.min(
                    lastRebaseReplayCount / REPLAYS_PER_DELAY_MILLI,
                    settings.siteMaxRebaseDelayMillis()),
            remainingWriteCount / REPLAYS_PER_DELAY_MILLI);
    return checkDeadline(lastPublicationMillis + delayMillis);
  }

  private boolean isDelayForbidden() {
    return !owner.isReady() || owner.isViewAwaited();
  }

  /** Returns whether {@code deadlineMillis} has passed, and otherwise arranges a round for it. */
  private boolean checkDeadline(long deadlineMillis) {
    long remainingMillis = deadlineMillis - clock.getMonotonicMillis();
    if (remainingMillis > 0 && deadlineMillis < timerDeadlineMillis) {
      timerDeadlineMillis = deadlineMillis;
      mainLoop.schedule(
          remainingMillis,
          () -> {
            if (timerDeadlineMillis == deadlineMillis) {
              timerDeadlineMillis = Long.MAX_VALUE;
              owner.requestRound();
            }
          });
    }
    return remainingMillis <= 0;
  }

  private long getReplayCount() {
    return replica.getView().getCounters().replayCount();
  }
}
