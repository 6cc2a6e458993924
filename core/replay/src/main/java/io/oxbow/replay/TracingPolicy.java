package io.oxbow.replay;

import java.util.List;

/**
 * Decides whether an append traces its counter. Tracing slows an execution down, and pays only if
 * the write is replayed. Owned by the view's thread.
 */
final class TracingPolicy {
  /** More than a connected site accepts between two rebases at its highest rate. */
  private static final long MIN_APPEND_COUNT = 16_384;

  private final HotKeyDetector hotKeys = new HotKeyDetector();
  private long appendCountSinceRemoval;
  private long replayCountAtRebase;
  private boolean hasLastRebaseReplayed;

  /** Returns true if the tail is contended, has a dominant key, or is growing without commits. */
  boolean isTracing() {
    return hasLastRebaseReplayed
        || appendCountSinceRemoval >= MIN_APPEND_COUNT
        || hotKeys.getHotKey() != null;
  }

  void recordAppend(List<KeyAccess> accesses) {
    hotKeys.recordAppend(accesses);
    appendCountSinceRemoval++;
  }

  /** {@code replayCount} is that of all rebases so far. */
  void recordRebase(long replayCount, boolean hasRemovedWrites) {
    hasLastRebaseReplayed = replayCount > replayCountAtRebase;
    replayCountAtRebase = replayCount;
    appendCountSinceRemoval = hasRemovedWrites ? 0 : appendCountSinceRemoval;
  }
}
