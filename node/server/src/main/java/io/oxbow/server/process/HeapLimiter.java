package io.oxbow.server.process;

import io.oxbow.runtime.EventLoop;
import java.util.function.BooleanSupplier;

/**
 * Keeps a site node's heap near its live data. The serial collector of JDK 25 grows the old
 * generation up to the maximum heap size before it first collects it, and that maximum has to allow
 * for a day's tail. Runs on its own thread.
 */
public final class HeapLimiter {
  /** A bulk load promotes up to 20 MB in this time. */
  private static final long CHECK_INTERVAL_MILLIS = 100;

  /** The garbage that is tolerated, which includes the young generation. */
  private static final long SLACK_BYTES = 72 << 20;

  /** The same for garbage that accumulates slowly, whose pauses are rare, or after a burst. */
  private static final long MIN_SLACK_BYTES = 28 << 20;

  private static final long SLOW_INTERVAL_MILLIS = 300_000;

  /** About what a connected node holds, so that its first minutes need no collection. */
  private static final long INITIAL_LIVE_BYTES = 12 << 20;

  /** The further garbage that a drain may add. One of 400,000 writes promotes up to 10 MB. */
  private static final long DRAIN_SLACK_BYTES = 32 << 20;

  /** A drain's last verdicts and the clients' reactions to them fall into this time. */
  private static final long DRAIN_END_MILLIS = 10_000;

  private static final long DRAIN_POLL_MILLIS = 250;

  private volatile boolean isDraining;

  private HeapLimiter() {}

  public static HeapLimiter start() {
    HeapLimiter limiter = new HeapLimiter();
    Thread.ofPlatform().name("heap-limiter").daemon().start(limiter::limitHeap);
    return limiter;
  }

  /**
   * Postpones a collection while {@code isDraining} is true. Call it on {@code loop}. A pause takes
   * 50 ms or more, and a drain leaves the requests no margin for one.
   */
  public void watchDrains(EventLoop loop, BooleanSupplier isDraining) {
    this.isDraining = isDraining.getAsBoolean();
    loop.schedule(DRAIN_POLL_MILLIS, () -> watchDrains(loop, isDraining));
  }

  /**
   * Returns the heap use at which to collect, from the live data after the last two collections.
   * The limit doubles with lasting data, so that the pauses cost a constant share of allocation. It
   * does not double with a queue that one collection happened to find full.
   */
  static long computeLimitBytes(
      long previousLiveBytes, long liveBytes, long millisSinceCollection) {
    long lastingBytes = Math.min(previousLiveBytes, liveBytes);
    long slackBytes = millisSinceCollection < SLOW_INTERVAL_MILLIS ? SLACK_BYTES : MIN_SLACK_BYTES;
    return Math.max(lastingBytes + Math.max(lastingBytes, slackBytes), liveBytes + MIN_SLACK_BYTES);
  }

  /** Returns whether to collect with {@code excessBytes} above the limit, which may be negative. */
  static boolean isCollectionDue(long excessBytes, long millisSinceDrain) {
    return excessBytes > (millisSinceDrain < DRAIN_END_MILLIS ? DRAIN_SLACK_BYTES : 0);
  }

  private void limitHeap() {
    long previousLiveBytes = INITIAL_LIVE_BYTES;
    long liveBytes = INITIAL_LIVE_BYTES;
    long millisSinceCollection = 0;
    long millisSinceDrain = DRAIN_END_MILLIS;
    try {
      while (true) {
        Thread.sleep(CHECK_INTERVAL_MILLIS);
        millisSinceCollection += CHECK_INTERVAL_MILLIS;
        millisSinceDrain = isDraining ? 0 : millisSinceDrain + CHECK_INTERVAL_MILLIS;
        long excessBytes =
            getUsedBytes() - computeLimitBytes(previousLiveBytes, liveBytes, millisSinceCollection);
        if (isCollectionDue(excessBytes, millisSinceDrain)) {
          System.gc();
          previousLiveBytes = liveBytes;
          liveBytes = getUsedBytes();
          millisSinceCollection = 0;
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private static long getUsedBytes() {
    return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
  }
}
