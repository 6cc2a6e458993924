package io.oxbow.site.pacing;

/**
 * Decides how long each kind of a site node's background work may wait, so that it is done in
 * batches. It is a pure function of its arguments; an {@link IntervalTimer} enforces an interval.
 * journal/site-pacing.md has the gain of each rule.
 *
 * @param hedgeDelayMillis {@code site.hedge_delay_millis}
 * @param maxRebaseDelayMillis {@code site.max_rebase_delay_millis}
 */
public record PacingPolicy(long hedgeDelayMillis, long maxRebaseDelayMillis) {
  /** The interval of work that a later event, and no timer, makes due. */
  public static final long NEVER = Long.MAX_VALUE;

  /** Bounds the work that a node without clients has left to do when its first client arrives. */
  public static final int MAX_IDLE_LAG_WRITES = 512;

  /** Up to this sync latency, the disk counts as idle. */
  private static final double IDLE_SYNC_MILLIS = 1;

  private static final double FRAME_INTERVAL_PER_SYNC_MILLI = 5;
  private static final long MAX_DISK_INTERVAL_MILLIS = 25;
  private static final long MAX_BACKLOG_INTERVAL_MILLIS = 200;

  /** No tail drains faster, so waiting for its length at this rate delays no last verdict. */
  private static final long MAX_DRAINED_WRITES_PER_MILLI = 200;

  /** Holds replays to a tenth of the loop's time. */
  private static final long DELAY_PER_REPLAY_MILLI = 9;

  /** The same share, for the cheapest replays: those of resident writes by compiled code. */
  private static final long REPLAYS_PER_DELAY_MILLI = 20;

  /** Replays serve only reads and new writes, so a node without them waits this much longer. */
  private static final long UNUSED_VIEW_DELAY_FACTOR = 4;

  /** The same at a node without clients, while replays would be most of its next rebase. */
  private static final long IDLE_NODE_DELAY_FACTOR = 16;

  /** A replay costs about as much as the removal of this many committed writes. */
  private static final long REMOVALS_PER_REPLAY = 4;

  /** A shorter tail is replayed in less time than its watchers need to scan again. */
  private static final long MIN_COLLAPSE_WRITES = 4096;

  private static final long PEER_BATCH_INTERVAL_MILLIS = 100;

  /** Most syncs end within this multiple of their mean latency. */
  private static final double SYNC_LATENCY_FACTOR = 2;

  /** Above this share of late replies, the machines are busy, and the faster peer must count. */
  private static final double MAX_LATE_RATIO = 0.1;

  /** Makes the pause about a quarter of the slice's duration. */
  private static final long COST_STEPS_PER_PAUSE_MILLI = 500_000;

  /** A rebase replays without pauses for this long, and then takes half of the loop's time. */
  private static final long UNPACED_REPLAY_MILLIS = 500;

  /** With pauses of 1 ms, a drain of 80,000 writes a second still gets enough of the loop. */
  private static final long MAX_BUSY_NANOS = 800_000;

  /** A pause on an idle machine ends within this time of its deadline. */
  private static final long TIMER_SLACK_NANOS = 1_000_000;

  private static final long MAX_PAUSE_CREDIT_NANOS = 20_000_000;

  /** The replays of one rebase, and the time of the slices that ran them. */
  public record ReplayCost(long count, long millis) {}

  /**
   * Returns the least interval between two appends to the commit log. Each costs the site syncs, a
   * store write and a rebase, whatever its size. Frames wait only where their syncs would delay
   * acknowledgements, or while a backlog is still to be uploaded.
   */
  public long computeFrameIntervalMillis(Demand demand, double syncMillis, long unsentWriteCount) {
    if (demand.forbidsDelay()) {
      return 0;
    }
    long diskMillis = (long) (FRAME_INTERVAL_PER_SYNC_MILLI * (syncMillis - IDLE_SYNC_MILLIS));
    return Math.max(
        Math.min(diskMillis, MAX_DISK_INTERVAL_MILLIS),
        Math.min(unsentWriteCount / MAX_DRAINED_WRITES_PER_MILLI, MAX_BACKLOG_INTERVAL_MILLIS));
  }

  /**
   * Returns the least interval between two writes to the committed store. Frames that are applied
   * together write a hot key once. A node without clients applies them only at a tick.
   */
  public long computeApplyIntervalMillis(Demand demand, boolean isTick, long tailWriteCount) {
    if (demand.forbidsDelay()) {
      return 0;
    }
    return demand == Demand.NONE && !isTick
        ? NEVER
        : Math.min(tailWriteCount / MAX_DRAINED_WRITES_PER_MILLI, maxRebaseDelayMillis / 2);
  }

  /**
   * Returns the least interval between a publication and the next rebase onto commits. In a drain,
   * each rebase replays the writes that depend on contended records, however few commits it brings.
   * A node without clients waits longest, but only until the removals would cost as much as the
   * replays, so the rebase that its first request starts takes at most twice as long.
   *
   * @param lastReplays the replays of the previous rebase
   * @param queuedWriteCount the writes that the queued commits remove from the tail
   * @param remainingWriteCount the writes that will stay in the tail, which alone can be replayed
   */
  public long computeRebaseIntervalMillis(
      Demand demand, ReplayCost lastReplays, long queuedWriteCount, long remainingWriteCount) {
    if (demand.forbidsDelay()) {
      return 0;
    }
    long factor = demand == Demand.RECORDS ? 1 : UNUSED_VIEW_DELAY_FACTOR;
    if (demand == Demand.NONE && queuedWriteCount < REMOVALS_PER_REPLAY * lastReplays.count()) {
      factor = IDLE_NODE_DELAY_FACTOR;
    }
    long delayMillis =
        Math.max(
            lastReplays.count() / REPLAYS_PER_DELAY_MILLI,
            lastReplays.millis() * DELAY_PER_REPLAY_MILLI);
    return Math.min(
        factor * Math.min(delayMillis, maxRebaseDelayMillis),
        remainingWriteCount / REPLAYS_PER_DELAY_MILLI);
  }

  /**
   * Returns whether a rebase starts before its interval has elapsed, because it removes at least
   * half of the tail. The removals that follow a drain's last commit delay its end, and this keeps
   * them few.
   *
   * @param replayCount the replays of the previous rebase
   * @param queuedWriteCount the writes that the queued commits remove from the tail
   * @param remainingWriteCount the writes that will stay in the tail after the queued commits
   */
  public static boolean isEarlyRebaseDue(
      long replayCount, long queuedWriteCount, long remainingWriteCount) {
    return queuedWriteCount >= Math.max(remainingWriteCount, REMOVALS_PER_REPLAY * replayCount);
  }

  /**
   * Returns whether a full queue of commits drops its changes to make room for more. The next
   * rebase must then read every key of the tail. Otherwise each rebase removes at most one queue of
   * commits, so a drain that replays any fixed share of the tail each time is quadratic. Replays
   * that do not outnumber the removed writes add up to at most the tail's length.
   *
   * @param replayCount the replays of the running rebase or the previous one, whichever has more
   * @param queuedWriteCount the writes that the queued commits remove from the tail
   * @param remainingWriteCount the writes that will stay in the tail after the queued commits
   */
  public static boolean isQueueCollapseDue(
      long replayCount, long queuedWriteCount, long remainingWriteCount) {
    return remainingWriteCount >= MIN_COLLAPSE_WRITES
        && replayCount
            >= Math.min(remainingWriteCount / 2, Math.max(queuedWriteCount, MIN_COLLAPSE_WRITES));
  }

  /**
   * Returns whether received writes enter the view now. A node without clients takes them only at a
   * tick and after the commits, so it never executes the writes that have committed by then.
   */
  public boolean isViewDue(Demand demand, boolean isTick, long unpublishedWriteCount) {
    return demand != Demand.NONE || isTick || unpublishedWriteCount >= MAX_IDLE_LAG_WRITES;
  }

  /**
   * Returns the least interval between two batches for a peer that no reply needs.
   *
   * @param lateRatio the moving share of replies that outlasted the hedge timeout
   */
  public long computePeerIntervalMillis(boolean isReplyWaiting, double lateRatio) {
    return hedgeDelayMillis == 0 || (isReplyWaiting && lateRatio > MAX_LATE_RATIO)
        ? 0
        : PEER_BATCH_INTERVAL_MILLIS;
  }

  /**
   * Returns how long a reply waits for one peer before all get its write. It counts from when the
   * own sync is usually over, since more syncs would only slow disks that share a device.
   */
  public long computeHedgeTimeoutMillis(double syncMillis) {
    return hedgeDelayMillis == 0
        ? NEVER
        : (long) (SYNC_LATENCY_FACTOR * syncMillis) + hedgeDelayMillis;
  }

  /**
   * Returns the pause after a slice of work on the view.
   *
   * @param replayMillis the time that the running rebase has spent on replays, less its pauses
   */
  public long computeSlicePauseMillis(Demand demand, long replayMillis, long costSteps) {
    return demand == Demand.NOT_READY
        ? 0
        : (replayMillis > UNPACED_REPLAY_MILLIS ? 1 : 0) + computeCostPauseMillis(costSteps);
  }

  /**
   * Returns the pause after {@code busyNanos} of uninterrupted background work on the loop. The
   * kernel takes a shared core from a thread that never sleeps for several ticks in a row, while a
   * thread that wakes gets it at once. See journal/heal-latency.md.
   */
  public static long computeBusyPauseMillis(long busyNanos) {
    return busyNanos >= MAX_BUSY_NANOS ? 1 : 0;
  }

  /**
   * Returns how much work on the view needs no pause, after one that ended {@code delayNanos} late.
   * On an overloaded machine a pause of 1 ms lasts several, which would leave a rebase a small part
   * of the loop's time. See journal/site-heal.md.
   */
  public static long computePauseCreditNanos(long delayNanos) {
    return Math.clamp(delayNanos - TIMER_SLACK_NANOS, 0, MAX_PAUSE_CREDIT_NANOS);
  }

  /**
   * Returns the pause after evaluating {@code costSteps}. An acknowledgement takes several turns of
   * the loop on two nodes, and without a pause each turn would wait for another costly write.
   */
  public static long computeCostPauseMillis(long costSteps) {
    return costSteps / COST_STEPS_PER_PAUSE_MILLI;
  }
}
