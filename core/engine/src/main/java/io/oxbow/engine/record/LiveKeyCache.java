package io.oxbow.engine.record;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Answers {@link RecordReader#listKeys} over a changing state, without passing the same deleted
 * rows again. A queue is read at its front, behind which all earlier deletions lie, so a plain
 * cursor would make its consumption quadratic. Site replay and the commit group both use this.
 *
 * <p>It holds disjoint intervals of keys, and <em>candidates</em>: a superset of the keys that have
 * a row there. A listing tests each candidate, and drops those without one. So the owner reports
 * only the keys that may gain a row, and may report too many. Owned by one thread.
 */
public final class LiveKeyCache {
  /** Bounds the candidates and the intervals together, to about 20 MB. */
  private static final int MAX_SIZE = 1 << 17;

  /** The candidates that one load takes beyond those needed, at first and in a known interval. */
  private static final int INITIAL_READ_AHEAD = 8;

  private static final int SEQUENTIAL_READ_AHEAD = 96;

  /** The state at the time of a listing. */
  public interface Source {
    /** Returns the first {@code limit} of some keys in the interval, among them all with a row. */
    List<RecordKey> listCandidates(RecordKey start, RecordKey end, int limit);

    /** Returns whether {@code key} has a row. If not, the cache forgets it. */
    boolean hasRow(RecordKey key);
  }

  private final NavigableMap<RecordKey, RecordKey> intervalEnds = new TreeMap<>();
  private final NavigableSet<RecordKey> candidates = new TreeSet<>();

  /** Returns the first {@code limit} keys of the union of ascending {@code lists}. */
  public static List<RecordKey> mergeKeys(List<List<RecordKey>> lists, int limit) {
    return lists.stream().flatMap(List::stream).sorted().distinct().limit(limit).toList();
  }

  public boolean isEmpty() {
    return intervalEnds.isEmpty();
  }

  public void clear() {
    intervalEnds.clear();
    candidates.clear();
  }

  /** Returns whether {@link #addKey} has an effect for {@code key}. */
  public boolean coversKey(RecordKey key) {
    return findIntervalEnd(key) != null;
  }

  /** Reports that {@code key} may have a row from now on. */
  public void addKey(RecordKey key) {
    if (coversKey(key)) {
      candidates.add(key);
      enforceSizeLimit();
    }
  }

  /** Returns the first {@code limit} keys in {@code [start, end)} that have a row. */
  public List<RecordKey> listKeys(RecordKey start, RecordKey end, int limit, Source source) {
    List<RecordKey> keys = new ArrayList<>();
    RecordKey position = start;
    while (keys.size() < limit && position.compareTo(end) < 0) {
      RecordKey knownEnd = findIntervalEnd(position);
      if (knownEnd == null) {
        int readAhead = position.equals(start) ? INITIAL_READ_AHEAD : SEQUENTIAL_READ_AHEAD;
        knownEnd = loadInterval(position, end, limit - keys.size() + readAhead, source);
      }
      Iterator<RecordKey> known =
          candidates.subSet(position, selectLesser(knownEnd, end)).iterator();
      while (keys.size() < limit && known.hasNext()) {
        RecordKey key = known.next();
        if (source.hasRow(key)) {
          keys.add(key);
        } else {
          known.remove();
        }
      }
      position = knownEnd;
    }
    enforceSizeLimit();
    return keys;
  }

  private @Nullable RecordKey findIntervalEnd(RecordKey key) {
    Map.Entry<RecordKey, RecordKey> interval = intervalEnds.floorEntry(key);
    return interval != null && key.compareTo(interval.getValue()) < 0 ? interval.getValue() : null;
  }

  /** Loads an interval from {@code start}, joins it to the preceding one, and returns its end. */
  private RecordKey loadInterval(RecordKey start, RecordKey maxEnd, int count, Source source) {
    RecordKey nextStart = intervalEnds.higherKey(start);
    RecordKey bound = nextStart == null ? maxEnd : selectLesser(nextStart, maxEnd);
    List<RecordKey> loaded = source.listCandidates(start, bound, count);
    candidates.addAll(loaded);
    RecordKey end = loaded.size() < count ? bound : loaded.getLast().getSuccessor();
    Map.Entry<RecordKey, RecordKey> previous = intervalEnds.lowerEntry(start);
    intervalEnds.put(
        previous != null && previous.getValue().equals(start) ? previous.getKey() : start, end);
    return end;
  }

  /** Keeps the empty front of each interval, which is the part that is costly to load again. */
  private void enforceSizeLimit() {
    if (candidates.size() + intervalEnds.size() <= MAX_SIZE) {
      return;
    }
    intervalEnds.replaceAll(
        (start, end) ->
            selectLesser(Objects.requireNonNullElse(candidates.ceiling(start), end), end));
    intervalEnds.entrySet().removeIf(interval -> interval.getKey().equals(interval.getValue()));
    candidates.clear();
    if (intervalEnds.size() > MAX_SIZE / 2) {
      intervalEnds.clear();
    }
  }

  private static RecordKey selectLesser(RecordKey first, RecordKey second) {
    return first.compareTo(second) <= 0 ? first : second;
  }
}
