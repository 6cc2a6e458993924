package io.oxbow.commit.archive;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The CSNs whose writes a restore undoes, as disjoint inclusive ranges. */
public record UndoneCsns(NavigableMap<Long, Long> lastByFirst) {
  private static final Pattern RANGE = Pattern.compile("([1-9]\\d{0,17})(?:-([1-9]\\d{0,17}))?");

  /**
   * Parses one or more ranges, each {@code CSN} or {@code FIRST-LAST}.
   *
   * @throws IllegalArgumentException if a range is malformed, or overlaps another
   */
  public static UndoneCsns parse(List<String> ranges) {
    NavigableMap<Long, Long> lastByFirst = new TreeMap<>();
    for (String range : ranges) {
      Matcher matcher = RANGE.matcher(range);
      if (!matcher.matches()) {
        throw new IllegalArgumentException("\"" + range + "\" is neither CSN nor FIRST-LAST");
      }
      long firstCsn = Long.parseLong(matcher.group(1));
      long lastCsn = matcher.group(2) == null ? firstCsn : Long.parseLong(matcher.group(2));
      Map.Entry<Long, Long> previous = lastByFirst.floorEntry(lastCsn);
      if (lastCsn < firstCsn || (previous != null && previous.getValue() >= firstCsn)) {
        throw new IllegalArgumentException("range " + range + " is empty or overlaps another");
      }
      lastByFirst.put(firstCsn, lastCsn);
    }
    return new UndoneCsns(lastByFirst);
  }

  long getFirstCsn() {
    return lastByFirst.firstKey();
  }

  /** Returns the first CSN of the range that contains {@code csn}, or null. */
  @Nullable Long findRange(long csn) {
    Map.Entry<Long, Long> range = lastByFirst.floorEntry(csn);
    return range == null || range.getValue() < csn ? null : range.getKey();
  }
}
