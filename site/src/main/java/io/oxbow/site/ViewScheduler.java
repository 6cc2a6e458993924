package io.oxbow.site;

import io.oxbow.runtime.Clock;
import io.oxbow.runtime.Environment;
import io.oxbow.runtime.EventLoop;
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
 */
final class ViewScheduler {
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

  /** What the scheduler needs from the node. */
  interface Owner {
    boolean isReady();

    /** Returns whether a request or a peer cannot continue until the view advances. */
    boolean isViewAwaited();

    void onCommitsPublished();
  }

  private final EventLoop mainLoop;
  private final Clock clock;
  private final Replica replica;
  private final FrameApplier applier;
  private final SiteSettings settings;
  private final Owner owner;
  private final LongPredicate mayPublishCsn;

  private boolean sliceQueued;
  private boolean delayTimerSet;
  private long pauseDebtNanos = -UNPACED_REPLAY_NANOS;
  private long lastPublicationMillis;
  private long replayCountAtPublication;
  private long lastRebaseReplayCount;

  ViewScheduler(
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
    mayPublishCsn = csn -> durability.isCsnStable(csn) && checkRebaseDue();
  }

  /** Runs a slice now, unless one is queued, and further ones until nothing is left to do. */
  void advanceView() {
    if (!sliceQueued) {
      runSlice();
    }
  }

  private void runSlice() {
    sliceQueued = false;
    long initialReplayCount = getReplayCount();
    long startNanos = clock.getMonotonicNanos();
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
        && clock.getMonotonicNanos() - startNanos < SLICE_NANOS);
    if (getReplayCount() - initialReplayCount >= settings.siteReplaySteps()) {
      pauseDebtNanos += clock.getMonotonicNanos() - startNanos;
    }
    if (busy) {
      sliceQueued = true;
      long pauseMillis = owner.isReady() && pauseDebtNanos > 0 ? PAUSE_MILLIS : 0;
      pauseDebtNanos -= TimeUnit.MILLISECONDS.toNanos(pauseMillis);
      mainLoop.schedule(pauseMillis, this::runSlice);
    }
  }

  private void handlePublication() {
    lastRebaseReplayCount = getReplayCount() - replayCountAtPublication;
    replayCountAtPublication += lastRebaseReplayCount;
    lastPublicationMillis = clock.getMonotonicMillis();
    pauseDebtNanos = -UNPACED_REPLAY_NANOS;
    owner.onCommitsPublished();
  }

  /** Returns whether the queued commits may enter a rebase now, and otherwise sets a timer. */
  private boolean checkRebaseDue() {
    if (lastRebaseReplayCount < REPLAYS_PER_DELAY_MILLI
        || applier.isQueueFull()
        || !owner.isReady()
        || owner.isViewAwaited()) {
      return true;
    }
    // Only writes that stay in the tail can be replayed, so the end of a drain does not wait.
    long remainingWriteCount =
        replica.getTail().countWritesAfter(applier.getLatestPrefix().getVector());
    long delayMillis =
        Math.min(
            Math.min(lastRebaseReplayCount, remainingWriteCount) / REPLAYS_PER_DELAY_MILLI,
            settings.siteMaxRebaseDelayMillis());
    long remainingMillis = lastPublicationMillis + delayMillis - clock.getMonotonicMillis();
    if (remainingMillis > 0 && !delayTimerSet) {
      delayTimerSet = true;
      mainLoop.schedule(
          remainingMillis,
          () -> {
            delayTimerSet = false;
            advanceView();
          });
    }
    return remainingMillis <= 0;
  }

  private long getReplayCount() {
    return replica.getView().getCounters().replayCount();
  }
}
