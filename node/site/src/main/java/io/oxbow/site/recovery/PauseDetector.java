package io.oxbow.site.recovery;

/**
 * Detects a main loop that hardly runs, as under back-to-back garbage collections. A single pause,
 * however long, is not a stall. Owned by the main loop.
 */
public final class PauseDetector {
  /** A tick that is this late is a pause, and this long without one ends a series of pauses. */
  public static final long PAUSE_MILLIS = 2000;

  static final int STALL_PAUSE_COUNT = 3;

  private long lastTickMillis;
  private long lastPauseEndMillis;
  private int pauseCount;

  public PauseDetector(long nowMillis) {
    lastTickMillis = nowMillis;
  }

  public void handleTick(long nowMillis, long tickMillis) {
    if (nowMillis - lastTickMillis >= tickMillis + PAUSE_MILLIS) {
      pauseCount++;
      lastPauseEndMillis = nowMillis;
    } else if (nowMillis - lastPauseEndMillis >= PAUSE_MILLIS) {
      pauseCount = 0;
    }
    lastTickMillis = nowMillis;
  }

  public boolean isStalled() {
    return pauseCount >= STALL_PAUSE_COUNT;
  }
}
