package io.oxbow.site.pacing;

/**
 * Delays a replay of much of the tail, after a change of the catalog or the lineage, while commits
 * remove those writes faster than a replay would run them. A rebase cannot be abandoned and
 * publishes nothing until it ends, so it would outlast the drain. See
 * journal/bug-catalog-change-stalls-drain.md. Owned by the main loop.
 */
public final class FullReplayDelay {
  /** About the rate of a paced replay on a busy core. */
  private static final long REPLAYS_PER_MILLI = 10;

  /** A window in which the tail hardly drains adds a quarter to the replay's duration. */
  private static final long WINDOWS_PER_REPLAY = 4;

  /** A shorter tail is replayed before the drain's rate is known. */
  private static final long MIN_WRITE_COUNT = 4096;

  private final IntervalTimer windowTimer;

  /** The remaining writes at the start of the current window, or 0 without one. */
  private long windowStartCount;

  public FullReplayDelay(IntervalTimer windowTimer) {
    this.windowTimer = windowTimer;
  }

  /**
   * Returns whether the replay starts now, and otherwise arranges the timer's callback.
   *
   * @param writeCount the writes that the replay would run, or 0 if none is needed
   */
  public boolean checkDue(long writeCount) {
    if (writeCount < MIN_WRITE_COUNT) {
      reset();
      return true;
    }
    long windowMillis = writeCount / REPLAYS_PER_MILLI / WINDOWS_PER_REPLAY;
    if (isActive() && !windowTimer.checkDue(windowMillis)) {
      return false;
    }
    if (isActive()
        && windowStartCount - writeCount < windowTimer.getElapsedMillis() * REPLAYS_PER_MILLI) {
      return true;
    }
    windowStartCount = writeCount;
    windowTimer.restart();
    return windowTimer.checkDue(windowMillis);
  }

  /** Returns whether a replay has been delayed since the last {@link #reset}. */
  public boolean isActive() {
    return windowStartCount != 0;
  }

  public void reset() {
    windowStartCount = 0;
  }
}
