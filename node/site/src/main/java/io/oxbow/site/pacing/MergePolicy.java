package io.oxbow.site.pacing;

/**
 * Decides when received writes that sort into the view's tail are inserted. Owned by the main loop.
 *
 * <p>An insertion may replay every write after it. While a peer streams a long tail, a rebase for
 * each block would therefore be quadratic. So the writes wait until they outnumber those that they
 * may replay, or until the stream ends.
 */
public final class MergePolicy {
  /** Live traffic adds fewer writes than this in {@link #STREAM_TIMEOUT_MILLIS}. */
  private static final long MIN_STREAM_WRITES = 1000;

  private static final long STREAM_TIMEOUT_MILLIS = 300;

  private long streamedWriteCount;
  private long streamIdleMillis;

  /** Whether the stream has advanced since the last tick, so that the next is not an idle one. */
  private boolean hasStreamAdvanced;

  /**
   * Returns whether the received writes enter the view now.
   *
   * @param receivedCount the writes that the view lacks
   * @param suffixCount the writes in the view that sort after the first of those
   */
  public boolean checkInsertionDue(long receivedCount, long suffixCount) {
    if (Math.abs(receivedCount - streamedWriteCount) >= MIN_STREAM_WRITES) {
      streamedWriteCount = receivedCount;
      streamIdleMillis = 0;
      hasStreamAdvanced = true;
    }
    boolean isDue =
        receivedCount < MIN_STREAM_WRITES
            || receivedCount >= suffixCount
            || streamIdleMillis >= STREAM_TIMEOUT_MILLIS;
    if (isDue) {
      streamedWriteCount = 0;
    }
    return isDue;
  }

  /** Returns whether so many writes await their insertion that it may take long. */
  public static boolean isLongMerge(long receivedCount, long maxInsertionCount) {
    return receivedCount >= Math.min(MIN_STREAM_WRITES, maxInsertionCount);
  }

  public void handleTick(long elapsedMillis) {
    streamIdleMillis += hasStreamAdvanced ? 0 : elapsedMillis;
    hasStreamAdvanced = false;
  }
}
