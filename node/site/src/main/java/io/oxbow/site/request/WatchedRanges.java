package io.oxbow.site.request;

import io.oxbow.engine.record.RecordKey;
import io.oxbow.service.ReadView;
import io.oxbow.site.replica.ViewChanges;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeMap;

/**
 * The recently changed keys of each watched prefix. A range lists a key once, at its last change,
 * and all its watchers share that list, so memory does not depend on their number or speed. A
 * watcher that is behind the start of the list scans the range again. Owned by the main loop.
 */
final class WatchedRanges implements ViewChanges.Listener {
  /** The changed keys of all ranges together, at about 250 bytes each. */
  static final int MAX_CHANGE_COUNT = 50_000;

  /** Beyond this many, a new range replaces the longest unused one that has no waiter. */
  private static final int MAX_RANGE_COUNT = 16_384;

  /** One prefix in one view. */
  static final class Range {
    private final RecordKey prefix;
    private final ReadView view;
    private final NavigableMap<Long, RecordKey> keysByPosition = new TreeMap<>();
    private final Set<Runnable> waiters = new LinkedHashSet<>();

    /** The list has every change after this position. */
    private long startPosition;

    private long usedMillis;

    private Range(RecordKey prefix, ReadView view, long startPosition) {
      this.prefix = prefix;
      this.view = view;
      this.startPosition = startPosition;
    }

    boolean hasAllChangesAfter(long position) {
      return position >= startPosition;
    }

    NavigableMap<Long, RecordKey> getChangesAfter(long position) {
      return keysByPosition.tailMap(position, false);
    }

    /** Runs {@code waiter} once, at the next change. It must not use the ranges. */
    void addWaiter(Runnable waiter) {
      waiters.add(waiter);
    }

    void removeWaiter(Runnable waiter) {
      waiters.remove(waiter);
    }

    private void wakeWaiters() {
      waiters.forEach(Runnable::run);
      waiters.clear();
    }
  }

  private record Change(Range range, RecordKey key) {}

  private final NavigableMap<RecordKey, Range> tentativeRanges = new TreeMap<>();
  private final NavigableMap<RecordKey, Range> committedRanges = new TreeMap<>();
  private final SequencedSet<Range> rangesByLastUse = new LinkedHashSet<>();

  /** Oldest first. */
  private final SequencedMap<Change, Long> positionsByChange = new LinkedHashMap<>();

  private long position;

  /** Returns the position of the last change of any range. */
  long getPosition() {
    return position;
  }

  int getRangeCount() {
    return rangesByLastUse.size();
  }

  int getChangeCount() {
    return positionsByChange.size();
  }

  /** Returns the range, which lists changes from now on if it is new. */
  Range openRange(RecordKey prefix, ReadView view, long nowMillis) {
    Range range = getRanges(view).get(prefix);
    if (range == null) {
      if (rangesByLastUse.size() >= MAX_RANGE_COUNT) {
        rangesByLastUse.stream()
            .filter(each -> each.waiters.isEmpty())
            .findFirst()
            .ifPresent(this::removeRange);
      }
      range = new Range(prefix, view, ++position);
      getRanges(view).put(prefix, range);
    }
    range.usedMillis = nowMillis;
    rangesByLastUse.addLast(range);
    return range;
  }

  void removeRangesUnusedSince(long millis) {
    rangesByLastUse.stream()
        .takeWhile(range -> range.usedMillis < millis)
        .filter(range -> range.waiters.isEmpty())
        .toList()
        .forEach(this::removeRange);
  }

  @Override
  public void onKeyChanged(RecordKey key, boolean isCommitted) {
    addToMatchingRanges(tentativeRanges, key);
    if (isCommitted) {
      addToMatchingRanges(committedRanges, key);
    }
  }

  @Override
  public void onAllKeysChanged() {
    position++;
    positionsByChange.clear();
    for (Range range : rangesByLastUse) {
      range.keysByPosition.clear();
      range.startPosition = position;
      range.wakeWaiters();
    }
  }

  private NavigableMap<RecordKey, Range> getRanges(ReadView view) {
    return view == ReadView.TENTATIVE ? tentativeRanges : committedRanges;
  }

  private void removeRange(Range range) {
    getRanges(range.view).remove(range.prefix);
    rangesByLastUse.remove(range);
    range.keysByPosition.values().forEach(key -> positionsByChange.remove(new Change(range, key)));
  }

  /** Visits the prefixes of {@code key}, longest first, with one look-up for each. */
  private void addToMatchingRanges(NavigableMap<RecordKey, Range> ranges, RecordKey key) {
    Map.Entry<RecordKey, Range> entry = ranges.floorEntry(key);
    while (entry != null && entry.getKey().hasSamePartition(key)) {
      RecordKey prefix = entry.getKey();
      if (key.startsWith(prefix)) {
        addChange(entry.getValue(), key);
        entry = ranges.lowerEntry(prefix);
      } else {
        // Any prefix of the key that sorts lower is no longer than what these two share.
        int sharedLength = Arrays.mismatch(key.getEncoded(), prefix.getEncoded());
        entry = ranges.floorEntry(RecordKey.wrap(Arrays.copyOf(key.getEncoded(), sharedLength)));
      }
    }
  }

  private void addChange(Range range, RecordKey key) {
    Long newPosition = ++position;
    Long previous = positionsByChange.putLast(new Change(range, key), newPosition);
    if (previous != null) {
      range.keysByPosition.remove(previous);
    }
    range.keysByPosition.put(newPosition, key);
    if (positionsByChange.size() > MAX_CHANGE_COUNT) {
      Map.Entry<Change, Long> oldest = positionsByChange.pollFirstEntry();
      oldest.getKey().range().keysByPosition.remove(oldest.getValue());
      oldest.getKey().range().startPosition = oldest.getValue();
    }
    range.wakeWaiters();
  }
}
