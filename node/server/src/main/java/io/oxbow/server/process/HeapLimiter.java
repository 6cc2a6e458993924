package io.oxbow.server.process;

/**
 * Keeps a site node's heap near its live data. The serial collector of JDK 25 grows the old
 * generation up to the maximum heap size before it first collects it, and that maximum has to allow
 * for a day's tail. Runs on its own thread.
 */
public final class HeapLimiter {
  private static final long CHECK_INTERVAL_MILLIS = 500;

  /** The garbage that is always tolerated, which includes the young generation. */
  private static final long SLACK_BYTES = 64 << 20;

  /** Garbage that accumulates slowly is collected sooner, since those pauses are rare. */
  private static final long SLOW_SLACK_BYTES = 16 << 20;

  private static final long SLOW_INTERVAL_MILLIS = 300_000;

  /** About what a connected node holds, so that its first minutes need no collection. */
  private static final long INITIAL_LIVE_BYTES = 12 << 20;

  private HeapLimiter() {}

  public static void start() {
    Thread.ofPlatform().name("heap-limiter").daemon().start(HeapLimiter::limitHeap);
  }

  /** Collects when the heap has doubled, so that the pauses cost a constant share of allocation. */
  private static void limitHeap() {
    long liveBytes = INITIAL_LIVE_BYTES;
    long millisSinceCollection = 0;
    try {
      while (true) {
        Thread.sleep(CHECK_INTERVAL_MILLIS);
        millisSinceCollection += CHECK_INTERVAL_MILLIS;
        long slackBytes =
            millisSinceCollection < SLOW_INTERVAL_MILLIS ? SLACK_BYTES : SLOW_SLACK_BYTES;
        if (getUsedBytes() > 2 * liveBytes + slackBytes) {
          System.gc();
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
