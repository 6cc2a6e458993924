package io.oxbow.commit.revert;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The CSNs that an admin has chosen, as disjoint closed ranges. Immutable. */
final class CsnSelection {
  private static final Pattern RANGE = Pattern.compile("([1-9]\\d{0,17})(?:-([1-9]\\d{0,17}))?");

  private final NavigableMap<Long, Long> lastCsnsByFirst;

  private CsnSelection(NavigableMap<Long, Long> lastCsnsByFirst) {
    this.lastCsnsByFirst = lastCsnsByFirst;
  }

  /** Selects nothing if {@code throughCsn} does not exceed {@code afterCsn}. */
  static CsnSelection createInterval(long afterCsn, long throughCsn) {
    return new CsnSelection(
        new TreeMap<>(afterCsn < throughCsn ? Map.of(afterCsn + 1, throughCsn) : Map.of()));
  }

  /** Parses a list such as {@code 9120,9200-9300}, whose ranges may overlap. */
  static CsnSelection parse(String text) {
    NavigableMap<Long, Long> parsed = new TreeMap<>();
    for (String element : text.split(",", -1)) {
      Matcher matcher = RANGE.matcher(element.strip());
      if (!matcher.matches()) {
        throw new RevertException("csns must be CSNs and ranges, such as 9120,9200-9300");
      }
      long first = Long.parseLong(matcher.group(1));
      long last = matcher.group(2) == null ? first : Long.parseLong(matcher.group(2));
      if (last < first) {
        throw new RevertException("the range " + matcher.group() + " ends before it starts");
      }
      parsed.merge(first, last, Math::max);
    }
    NavigableMap<Long, Long> merged = new TreeMap<>();
    parsed.forEach(
        (first, last) -> {
          boolean overlaps = !merged.isEmpty() && merged.lastEntry().getValue() >= first;
          merged.merge(overlaps ? merged.lastKey() : first, last, Math::max);
        });
    return new CsnSelection(merged);
  }

  CsnSelection truncateAfter(long csn) {
    NavigableMap<Long, Long> ranges = new TreeMap<>(lastCsnsByFirst.headMap(csn, true));
    ranges.replaceAll((_, last) -> Math.min(last, csn));
    return new CsnSelection(ranges);
  }

  boolean isEmpty() {
    return lastCsnsByFirst.isEmpty();
  }

  long getFirstCsn() {
    return lastCsnsByFirst.firstKey();
  }

  long getLastCsn() {
    return lastCsnsByFirst.lastEntry().getValue();
  }

  /** Returns the first CSN of the range that contains {@code csn}, or 0. */
  long findRangeStart(long csn) {
    Map.Entry<Long, Long> range = lastCsnsByFirst.floorEntry(csn);
    return range != null && csn <= range.getValue() ? range.getKey() : 0;
  }

  List<Long> listRangeStarts() {
    return new ArrayList<>(lastCsnsByFirst.keySet());
  }
}
