package io.oxbow.commit.admission;

import io.oxbow.runtime.Clock;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * How far the members have executed. Each serves feeds, so a backlog that outran one would delay
 * its sites' live verdicts. Silent members do not count, nor does a single one that is far behind
 * although backlog has waited for it. Owned by the main loop.
 */
final class FollowerProgress {
  private static final long MAX_REPORT_AGE_MILLIS = 1_000;

  /** The lag at which backlog stops waiting for a single member. */
  private static final long MAX_LAG_MILLIS = 500;

  /** The CSNs that all members, and all but one, have executed. */
  record Progress(long slowestCsn, long secondSlowestCsn) {}

  private record Report(long csn, long timeMillis) {}

  private final Clock clock;
  private final NavigableMap<Long, Long> ownCsnByMillis = new TreeMap<>();
  private final Map<String, Report> reportsByMember = new HashMap<>();

  FollowerProgress(Clock clock) {
    this.clock = clock;
  }

  void recordOwnCsn(long csn) {
    long nowMillis = clock.getMonotonicMillis();
    ownCsnByMillis.put(nowMillis, csn);
    Long oldestMillis = ownCsnByMillis.floorKey(nowMillis - MAX_LAG_MILLIS);
    if (oldestMillis != null) {
      ownCsnByMillis.headMap(oldestMillis).clear();
    }
  }

  void recordReport(String member, long csn) {
    reportsByMember.put(member, new Report(csn, clock.getMonotonicMillis()));
  }

  void removeMember(String member) {
    reportsByMember.remove(member);
  }

  /** Returns whether {@code member} has recently reported, which it does only while it is ready. */
  boolean isReady(String member) {
    Report report = reportsByMember.get(member);
    return report != null && isRecent(report);
  }

  /** Returns the progress of the members that count; the maximum if there is none. */
  Progress findProgress() {
    long[] csns =
        reportsByMember.values().stream()
            .filter(this::isRecent)
            .mapToLong(Report::csn)
            .sorted()
            .toArray();
    int index = csns.length > 0 && isFarBehind(csns[0]) ? 1 : 0;
    return index < csns.length
        ? new Progress(csns[index], csns[Math.min(1, csns.length - 1)])
        : new Progress(Long.MAX_VALUE, Long.MAX_VALUE);
  }

  private boolean isRecent(Report report) {
    return clock.getMonotonicMillis() - report.timeMillis() <= MAX_REPORT_AGE_MILLIS;
  }

  private boolean isFarBehind(long csn) {
    Map.Entry<Long, Long> expected =
        ownCsnByMillis.floorEntry(clock.getMonotonicMillis() - MAX_LAG_MILLIS);
    return expected != null && csn < expected.getValue();
  }
}
