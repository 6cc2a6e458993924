package io.oxbow.site.request;

import io.oxbow.engine.record.Execution;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.write.VersionVector;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The keys that this node's last entries wrote. A read that none of them affects has the same
 * result in the view before them, so it need not wait until two disks hold them. Owned by the main
 * loop.
 */
public final class RecentAppends {
  private static final int MAX_ENTRIES = 32;
  private static final int MAX_KEYS_PER_ENTRY = 64;

  /**
   * One entry.
   *
   * @param before the published vector before the entry, which sorts after all of it
   * @param replayCount the view's count before the entry's first write. A replay may write other
   *     keys, and an append can run one, also of its own write.
   */
  private record Append(
      VersionVector before, VersionVector after, List<RecordKey> keys, long replayCount) {}

  /** Newest first. */
  private final ArrayDeque<Append> appends = new ArrayDeque<>();

  private final List<RecordKey> openKeys = new ArrayList<>();
  private boolean areOpenKeysComplete = true;
  private long openReplayCount = Long.MAX_VALUE;

  /** Adds a write to the open entry, before the view appends it. */
  void addWrite(Execution execution, long replayCount) {
    openReplayCount = Math.min(openReplayCount, replayCount);
    areOpenKeysComplete &=
        execution.getOutcome() != Outcome.DEFERRED
            && openKeys.size() + execution.getEffectCount() <= MAX_KEYS_PER_ENTRY;
    for (int index = 0; areOpenKeysComplete && index < execution.getEffectCount(); index++) {
      openKeys.add(execution.getEffectKey(index));
    }
  }

  /**
   * Closes the open entry, which took the published vector from {@code before} to {@code after}.
   */
  void closeEntry(VersionVector before, VersionVector after) {
    if (areOpenKeysComplete) {
      appends.addFirst(new Append(before, after, List.copyOf(openKeys), openReplayCount));
    }
    if (appends.size() > MAX_ENTRIES) {
      appends.removeLast();
    }
    openKeys.clear();
    areOpenKeysComplete = true;
    openReplayCount = Long.MAX_VALUE;
  }

  /**
   * Returns the newest vector that {@code isDurable} accepts and whose view has the same value of
   * {@code key} as that of {@code published}, or null if none is known.
   */
  @Nullable VersionVector findDurableVector(
      RecordKey key,
      VersionVector published,
      long replayCount,
      Predicate<VersionVector> isDurable) {
    VersionVector vector = published;
    for (Iterator<Append> iterator = appends.iterator(); !isDurable.test(vector); ) {
      Append append = iterator.hasNext() ? iterator.next() : null;
      // Entries that are not listed here, such as a peer's, leave a gap in the vectors.
      if (append == null
          || !append.after().dominates(vector)
          || append.replayCount() != replayCount
          || append.keys().contains(key)) {
        return null;
      }
      vector = append.before();
    }
    return vector;
  }
}
