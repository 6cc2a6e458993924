package io.oxbow.server.process;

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

  private HeapLimiter() {}

  public static void start() {
    Thread.ofPlatform().name("heap-limiter").daemon().start(HeapLimiter::limitHeap);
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

  private static void limitHeap() {
    long previousLiveBytes = INITIAL_LIVE_BYTES;
    long liveBytes = INITIAL_LIVE_BYTES;
    long millisSinceCollection = 0;
    try {
      while (true) {
        Thread.sleep(CHECK_INTERVAL_MILLIS);
        millisSinceCollection += CHECK_INTERVAL_MILLIS;
        if (getUsedBytes()
            > computeLimitBytes(previousLiveBytes, liveBytes, millisSinceCollection)) {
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
