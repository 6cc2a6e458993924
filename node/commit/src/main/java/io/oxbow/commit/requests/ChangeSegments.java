package io.oxbow.commit.requests;

import io.oxbow.engine.record.RecordKey;
import io.oxbow.service.ChangeWindow;
import io.oxbow.service.SiteChange;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Searches windows that have too many changes for one request. It caches the segments that it has
 * read, so a repeated request continues the search, and overlapping windows share it. Thread-safe.
 */
final class ChangeSegments {
  private static final int MAX_CACHED_CHANGE_COUNT = 100_000;

  /** Each site's last change in {@code window}, newest first. */
  record Segment(ChangeWindow window, List<SiteChange> lastChanges) {}

  /** The inner key is {@code beforeCsn}. */
  private final Map<RecordKey, NavigableMap<Long, Segment>> segmentsByKey = new HashMap<>();

  private int cachedChangeCount;

  /**
   * Returns each site's last change in {@code window}, or null once {@code isTimedOut} is true.
   *
   * @param readSegment reads a non-empty end of its argument, or returns null if the log lacks it
   */
  @Nullable List<SiteChange> searchWindow(
      ChangeWindow window,
      Function<ChangeWindow, @Nullable Segment> readSegment,
      BooleanSupplier isTimedOut) {
    Map<String, SiteChange> changesBySite = new LinkedHashMap<>();
    for (long beforeCsn = window.beforeCsn(); beforeCsn > window.afterCsn() + 1; ) {
      Segment segment = findSegment(new ChangeWindow(window.key(), window.afterCsn(), beforeCsn));
      boolean isCached = segment != null && segment.window().beforeCsn() == beforeCsn;
      if (segment == null || !isCached) {
        long afterCsn = segment == null ? window.afterCsn() : segment.window().beforeCsn() - 1;
        segment = readSegment.apply(new ChangeWindow(window.key(), afterCsn, beforeCsn));
        if (segment == null) {
          return List.of();
        }
        if (segment.window().afterCsn() > afterCsn) {
          addSegment(segment);
        }
      }
      segment.lastChanges().forEach(change -> changesBySite.putIfAbsent(change.site(), change));
      beforeCsn = segment.window().afterCsn() + 1;
      if (!isCached && beforeCsn > window.afterCsn() + 1 && isTimedOut.getAsBoolean()) {
        // One segment for all of it keeps the progress even if the cache was cleared meanwhile.
        addSegment(
            new Segment(
                new ChangeWindow(window.key(), beforeCsn - 1, window.beforeCsn()),
                List.copyOf(changesBySite.values())));
        return null;
      }
    }
    return List.copyOf(changesBySite.values());
  }

  /** Returns the newest cached segment that lies within {@code window}. */
  private synchronized @Nullable Segment findSegment(ChangeWindow window) {
    return segmentsByKey
        .getOrDefault(window.key(), new TreeMap<>())
        .subMap(window.afterCsn(), false, window.beforeCsn(), true)
        .descendingMap()
        .values()
        .stream()
        .filter(segment -> segment.window().afterCsn() >= window.afterCsn())
        .findFirst()
        .orElse(null);
  }

  private synchronized void addSegment(Segment segment) {
    if (cachedChangeCount >= MAX_CACHED_CHANGE_COUNT) {
      segmentsByKey.clear();
      cachedChangeCount = 0;
    }
    cachedChangeCount += 1 + segment.lastChanges().size();
    segmentsByKey
        .computeIfAbsent(segment.window().key(), _ -> new TreeMap<>())
        .put(segment.window().beforeCsn(), segment);
  }
}
